#pragma once

#include <map>
#include <memory>

#include "merger/ids/id_index.h"
#include "merger/tiers.h"
#include "schema/id_transfer_messages.h"

namespace storylog {

// Copies the id files of other mergers into this merger's IdIndex.
//
// A copy claims the range of its source, so it enters the index only once all pages have arrived, in order. The source
// may lack the ids of abandoned segments, so a catalog record that is newer than the source is applied first.
class IdFileCopier {
 public:
  IdFileCopier(Tiers& tiers, IdIndex& index);

  // Succeeds if it has raised the slice's get_indexed_through. A slice may have one call at a time.
  void copy_files(IdSlice slice, const Callback<void>& callback);
  // Returns whether the slice waits for a copy that takes longer than a lookup may.
  bool has_long_transfer(IdSlice slice) const;

 private:
  struct Source {
    NodeRecord merger;
    std::vector<ListedIdFile> id_files;
  };
  struct Transfer;
  using TransferPointer = std::shared_ptr<Transfer>;

  // Yields the first live merger to answer that it has a file that contains `start`.
  void find_source(IdSlice slice, Timestamp start, const Callback<Source>& callback);
  void copy_file(IdSlice slice, const NodeRecord& merger, const ListedIdFile& id_file, const Callback<void>& callback);
  // Writes `page` while it fetches the next one.
  void continue_transfer(const TransferPointer& transfer, const SharedBytes& page);
  void fetch_page(const TransferPointer& transfer, int attempt_count, const Callback<void>& callback);
  void finish_transfer(const TransferPointer& transfer, const Result<void>& transferred);

  Tiers& tiers_;
  IdIndex& index_;
  std::map<IdSlice, uint64_t> remaining_block_counts_;  // Of the running transfers.
  std::unique_ptr<WorkerPool> write_pool_;
};

}  // namespace storylog
