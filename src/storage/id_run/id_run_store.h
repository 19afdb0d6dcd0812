#pragma once

#include <span>
#include <string>
#include <vector>

#include "schema/id_messages.h"
#include "storage/id_run/id_run_part.h"

namespace storylog {

IdRunPartReference make_part_reference(const IdRun& run, size_t part_index);

// Returns the newest runs of `runs` if they are due to be merged, which keeps O(log n) runs for n ids; else none.
std::span<const IdRun> plan_id_run_merge(std::span<const IdRun> runs);

// The id runs in an object store. Blocking and thread-safe.
//
// A run is named by its time range and is derived from the segments of that range, so the store needs no catalog and
// mergers need no coordination: any covering set of runs is correct. A run that turns out to be damaged is deleted,
// which shortens the chain until that range is indexed again, and the operation fails with kUnavailable.
class IdRunStore {
 public:
  explicit IdRunStore(ObjectStore& store);

  // Returns the longest gap-free chain from `expired_through` on.
  Result<IdRunChain> load_chain(StoryId story, Timestamp expired_through) const;

  // `locations` are those of all indexed events in [start, end), in any order and possibly repeated.
  Result<void> write_run(StoryId story, Timestamp start, Timestamp end, std::vector<IdLocation> locations) const;
  // Writes one run for the unexpired part of consecutive runs of a chain, holding one part of each in memory.
  Result<void> merge_runs(std::span<const IdRun> runs, Timestamp expired_through) const;
  // Deletes the runs that are expired or lie within a longer one.
  Result<void> delete_obsolete_runs(StoryId story, Timestamp expired_through) const;

  // Appends the locations whose key is in the sorted `keys`.
  Result<void> find_keys(const IdRun& run, std::span<const IdKey> keys, std::vector<IdLocation>& matches) const;
  Result<std::vector<IdLocation>> read_locations(const IdRunPartReference& part) const;
  Result<std::string> read_filter(const IdRunPartReference& part) const;

  // Returns the stories that may have runs.
  Result<std::vector<StoryId>> list_stories() const;

 private:
  struct StoredObject {
    ObjectInfo info;
    Timestamp start;
    Timestamp end;
    bool is_descriptor = false;  // It is written last, so it proves that the run is complete.
  };

  std::string make_run_prefix(StoryId story, Timestamp start, Timestamp end) const;
  std::string make_part_key(const IdRunPartReference& part) const;
  IdRunPartReader open_part(const IdRunPartReference& part) const;
  Result<std::vector<StoredObject>> list_objects(StoryId story) const;
  Result<IdRun> read_descriptor(const StoredObject& object) const;
  Result<void> write_part(IdRun& run, std::span<const IdLocation> locations) const;
  Result<void> write_descriptor(const IdRun& run) const;
  Error handle_read_error(const IdRunPartReference& run, const Error& error) const;

  ObjectStore& store_;
  const std::string prefix_;
  const std::string story_list_prefix_;
};

}  // namespace storylog
