#pragma once

#include <map>
#include <set>

#include "merger/ids/id_index.h"
#include "merger/tiers.h"
#include "storage/id_file/id_objects.h"

namespace storylog {

// Lists, writes and reads the archive's copies of id files. Requires a configured archive.
//
// Invariant: a copy claims only a range whose events are in the archive, so no recovery changes that range without
// marking it as lost. A copy that is missing, damaged or unreadable leaves the index, which is then rebuilt.
class IdArchive {
 public:
  struct Listing {
    std::vector<ArchivedIdFile> files;
    CatalogRecordPointer record;  // It is newer than the files, which may lack the ids of abandoned segments.
  };
  // For each evicted file, a buffered one with its locations of some keys.
  using Matches = std::map<IdFilePointer, IdFilePointer>;

  IdArchive(Tiers& tiers, IdIndex& index);

  // Applies the listing's record to the index.
  void list_files(StoryId story, const Callback<Listing>& callback);
  // Adds copies to the index as evicted files. Succeeds if that has raised the slice's get_indexed_through.
  void adopt_files(IdSlice slice, const Callback<void>& callback);
  // Uploads the local `id_file` as a copy that claims only its range below `end`.
  void upload_file(const IdFilePointer& id_file, Timestamp end, const Callback<void>& callback);
  // Replaces the evicted `id_file` in the index by a local one.
  void download_file(const IdFilePointer& id_file, const Callback<void>& callback);
  // Searches the evicted `id_files` concurrently for the sorted `keys`. Starts no request after `deadline`.
  void find_keys(const std::vector<IdFilePointer>& id_files, std::vector<IdKey> keys, MonotonicTime deadline,
                 const Callback<Matches>& callback);

 private:
  struct Blocks {
    std::vector<IdLocation> locations;  // Those in the file's range.
    std::optional<IdKey> overflow_key;  // The next block may have keys from this one on whose home is an earlier block.
  };
  struct ReadFailures {
    int count = 0;
    MonotonicTime next_count_time = MonotonicTime::min();
  };

  void read_blocks(const IdFilePointer& id_file, IdBlockRange range, const Callback<Blocks>& callback);
  void handle_read_failure(const IdFilePointer& id_file, const std::string& key, const Error& error);
  void discard_copy(const IdFilePointer& id_file, const std::string& key);
  // Appends to `matches` the locations of those `keys` whose home blocks are in `range`.
  void search_blocks(const IdFilePointer& id_file, IdBlockRange range, std::span<const IdKey> keys,
                     std::vector<IdLocation>& matches, const Callback<void>& callback);
  void download_blocks(const IdFilePointer& id_file, const std::shared_ptr<PendingIdFile>& file, uint64_t first_index,
                       const Callback<void>& callback);

  Tiers& tiers_;
  IdIndex& index_;
  std::set<uint64_t> discarded_nonces_;                // The deletion of their damaged objects may have failed.
  std::map<std::string, ReadFailures> read_failures_;  // By key, since its last successful read.
  std::unique_ptr<WorkerPool> write_pool_;
};

}  // namespace storylog
