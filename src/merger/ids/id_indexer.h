#pragma once

#include "merger/ids/id_archive.h"
#include "merger/ids/id_file_copier.h"
#include "merger/ids/id_section_reader.h"

namespace storylog {

// Extends this merger's IdIndex with the id sections of new segments, and with other mergers' id files. It reads
// archived id sections only if neither a merger nor the archive has an id file with their ids.
//
// Serves IndexIdsRequest, always within kIdRequestTimeout. The attachment of the reply is an array with the Timestamp
// through which each slice is indexed.
class IdIndexer {
 public:
  IdIndexer(Tiers& tiers, IdSectionReader& sections, IdIndex& index, IdArchive& archive);

  // Succeeds once the slice is indexed through the published `end`. Starts no further step after `deadline`,
  // and waits at most kIdRequestTimeout longer for a running one.
  // `extents` are some consecutive ones from the catalog. If they contain the missing range, the catalog is not read.
  void extend_index(IdSlice slice, Timestamp end, MonotonicTime deadline, const Callback<void>& callback,
                    const std::vector<Extent>& extents = {});
  bool has_long_transfer(IdSlice slice) const { return copier_.has_long_transfer(slice); }

 private:
  void run_steps(IdSlice slice, Timestamp end, MonotonicTime deadline, const Callback<void>& callback,
                 const std::vector<Extent>& extents = {});
  Error record_failure(IdSlice slice);
  void index_slices(const IndexIdsRequest& request, const Responder<IndexIdsReply>& responder);
  void send_index_progress(const IndexIdsRequest& request, const Responder<IndexIdsReply>& responder) const;
  // Returns the segments among `extents` that one step indexes next, which may be none.
  std::vector<Extent> select_segments(IdSlice slice, std::span<const Extent> extents) const;
  void run_rebuild_step(IdSlice slice, const Callback<void>& callback);
  void index_listed_segments(IdSlice slice, const Callback<void>& callback);
  void index_segments(IdSlice slice, const std::vector<Extent>& segments, const Callback<void>& callback);

  Tiers& tiers_;
  IdSectionReader& sections_;
  IdIndex& index_;
  IdArchive& archive_;
  IdFileCopier copier_{tiers_, index_};
  // A slice has one step at a time. Those for new segments never queue behind a rebuild, which can take minutes.
  RequestCoalescer<IdSlice, void> update_steps_;
  RequestCoalescer<IdSlice, void> rebuild_steps_;
};

}  // namespace storylog
