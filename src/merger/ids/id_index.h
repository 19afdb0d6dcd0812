#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "merger/merger_context.h"
#include "runtime/periodic_timer.h"
#include "storage/id_file/id_file_directory.h"

namespace storylog {

// What a merger has of one slice. The files of a copy stay on the disk, so a worker thread may read them.
struct IdSliceState {
  std::vector<IdFilePointer> id_files;  // Ascending in both start and end. They may overlap or leave gaps.
  // From the newest catalog record that this process has seen.
  Timestamp expired_through;
  std::optional<Timestamp> lost_through;  // Absent until it has seen one.
  uint8_t story_slice_bits = 0;
  uint64_t abandonment_count = 0;
  std::vector<TimeRange> loss_bounds;

  // Returns whether an indexed event at `timestamp` may have become part of a lost range, which frees its id.
  bool may_be_lost(Timestamp timestamp) const;
  // Returns the time below which the files have every unexpired, indexed id.
  Timestamp get_indexed_through() const;
};

// Keeps this merger's id files: adds, compacts and removes them.
//
// An id file is derived from the published segments of its range, so any files that cover a range are correct, and
// mergers need no coordination. Removing a file only lowers get_indexed_through.
//
// A slice's newest ids are buffered in memory for up to a minute, because creating a file for each small segment costs
// more than indexing it. After a restart they are read again, from segments that are not archived yet.
class IdIndex {
 public:
  // Lists the existing files before it returns.
  explicit IdIndex(const MergerContext& context);
  ~IdIndex() { directory_.cancel_writes(); }

  const IdFileDirectory& get_directory() const { return directory_; }
  IdSliceState get_state(IdSlice slice) const;
  // These list only what has id files.
  std::vector<IdSlice> list_slices(StoryId story) const;
  std::set<StoryId> list_stories() const;
  bool is_empty() const { return id_files_.empty(); }

  // Removes the story's files that are expired or have too few slice bits. `record` may be stale.
  void apply_record(StoryId story, const CatalogRecord& record);
  // `draft` has a slice, a range and the id sections of that range.
  void add_ids(IdFileDirectory::Draft draft, const Callback<void>& callback);
  // `id_file` is complete in get_directory.
  void add_file(const IdFilePointer& id_file);
  // `id_file` is complete in the archive.
  void add_evicted_file(const IdFilePointer& id_file);
  // Makes a slice that is searched for most new ids keep fewer files, at the cost of more writes.
  void count_searched_ids(IdSlice slice, size_t id_count);
  // Call it after a read of the slice's files has failed.
  void remove_damaged_files(IdSlice slice);
  void remove_slice(IdSlice slice);

  // The stories whose ids could not be indexed, or were found damaged, since the last take_failed_stories.
  void mark_failed(StoryId story) { failed_stories_.insert(story); }
  std::set<StoryId> take_failed_stories() { return std::exchange(failed_stories_, {}); }

 private:
  void write_file(WorkerPool& pool, IdFileDirectory::Draft draft, uint64_t reserve_bytes,
                  const Callback<void>& callback);
  // Extends `draft` backwards over the buffered file that ends at its start, and over a small file if it `is_written`.
  void add_preceding_files(IdFileDirectory::Draft& draft, bool is_written) const;
  void write_ids(IdFileDirectory::Draft draft, const Callback<void>& callback);
  void schedule_flush(IdSlice slice);
  void flush_due_slices();
  void remove_obsolete_files(IdSlice slice);
  // Passes the files to `predicate` from the newest to the oldest.
  void remove_files_if(IdSlice slice, const std::function<bool(const IdFile&)>& predicate);
  void start_compaction(IdSlice slice);
  void delete_unused_files();

  const MergerContext& context_;
  IdFileDirectory directory_;
  std::map<IdSlice, std::vector<IdFilePointer>> id_files_;  // No vector is empty.
  std::map<StoryId, IdSliceState> story_states_;            // Without files.
  std::map<IdSlice, size_t> searched_id_counts_;            // Since the slice's last compaction was planned.
  std::multimap<IdSlice, Timestamp> compaction_ends_;       // Of the compactions in progress.
  std::vector<IdFilePointer> removed_files_;                // Each is deleted once nothing else refers to it.
  std::set<StoryId> failed_stories_;
  std::map<IdSlice, MonotonicTime> flush_times_;  // Of the slices with a buffered file.
  PeriodicTimer timer_;
  std::unique_ptr<WorkerPool> write_pool_;
  std::unique_ptr<WorkerPool> compaction_pool_;
  std::unique_ptr<WorkerPool> large_compaction_pool_;
};

}  // namespace storylog
