#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/lru_cache.h"
#include "merger/files/archive.h"
#include "merger/files/segment_directory.h"
#include "merger/merger_directory.h"
#include "runtime/periodic_timer.h"
#include "runtime/request_coalescer.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// Up to this content size, the number of disk jobs decides what a file costs. Such a file is therefore written in one
// part, and is read and cached whole, so that its segments share one read.
constexpr uint64_t kMaxWholeFileBytes = 256 * kKiB;

struct LocalFile {
  SegmentFileTable table;          // Without the entries that are known to be obsolete.
  bool is_degraded = false;        // This copy or the other one is damaged or missing.
  bool has_deleted_story = false;  // Its bytes stay in the content until the file is rewritten.
  bool was_move_attempted = false;
  bool is_overdue = false;     // Its stories' owners are packing it, which this merger's cached records do not show.
  bool is_review_due = false;  // The owners say that they have packed all of it.
  bool is_verified = false;    // This process has verified the checksum of its content.
  MonotonicTime opened_at;
  MonotonicTime scrubbed_at;
  MonotonicTime reviewed_at;  // When the entries were last compared with the catalog.
  MonotonicTime retry_at;     // Maintenance leaves the file alone until then.
};

// Keeps this merger's copies of segment files, and serves other mergers' requests for them.
class LocalFileStore {
 public:
  // Reads the tables of the existing files before it returns.
  LocalFileStore(const MergerContext& context, const MergerDirectory& mergers);

  const std::map<SegmentFileId, LocalFile>& get_files() const { return files_; }
  // Returns whether it has no file, and no admitted write can add one.
  bool is_empty() const {
    return files_.empty() && unreadable_files_.empty() && upload_copies_.empty() && write_start_times_.empty();
  }
  // Returns null if the file is absent. The pointer is valid until control returns to the event loop.
  LocalFile* find_file(SegmentFileId file);
  // Schedules the repair of `file`, if it is present.
  void mark_degraded(SegmentFileId file, std::string_view cause);

  bool is_low_on_space() const;
  // Returns whether the recent rate of writes would use up the free space before a new pack could free any.
  bool is_filling_up() const;
  // Returns the age of the oldest unfinished call of write_part, or zero.
  Duration get_write_delay() const;

  void write_part(const WriteFilePartRequest& request, const SharedBytes& attachment, const Callback<void>& callback);

  // As in SegmentDirectory. read_ranges is kOverloaded while the disk is far behind.
  void read_ranges(SegmentFileId file, std::vector<ByteRange> ranges, const Callback<std::string>& callback);
  void verify_file(SegmentFileId file, const Callback<SegmentFileTable>& callback);
  void list_stored_files(const Callback<std::vector<SegmentFileId>>& callback);
  void remove_file(SegmentFileId file);

  // As in SegmentDirectory and StoredPrefix. The writes of one prefix must not overlap.
  void create_prefix(const Callback<std::shared_ptr<StoredPrefix>>& callback);
  void open_prefix(const Extent& extent, const Callback<std::shared_ptr<StoredPrefix>>& callback);
  void write_prefix(const std::shared_ptr<StoredPrefix>& prefix, std::string bytes, const Callback<void>& callback);
  void read_prefix(const StoredPrefixPointer& prefix, ByteRange range, const Callback<std::string>& callback);

  // The copies of archive objects that a release before 0.5.0 has left. read_ranges serves these too.
  const std::set<SegmentFileId>& get_upload_copies() const { return upload_copies_; }
  // Yields the table and the size of the copy, or kDataLoss if the table is damaged.
  void load_upload_table(SegmentFileId file, const Callback<std::pair<SegmentFileTable, uint64_t>>& callback);
  void remove_upload_copy(SegmentFileId file);

 private:
  void register_handlers();
  void finish_table_load(SegmentFileId file, Result<SegmentFileTable> table);
  void reload_table(SegmentFileId file);
  void add_file(SegmentFileTable table);
  Result<void> validate_disk(DiskId disk) const;
  bool is_receiving_file(SegmentFileId file) const;
  Result<void> reserve_space(uint64_t size_bytes);
  Result<void> admit_part(const WriteFilePartRequest& request, uint64_t size_bytes);
  void add_committed_file(const WriteFilePartRequest& request, SegmentFileTable table, std::string_view attachment);
  void read_small_file(const SegmentFileTable& table, const std::vector<ByteRange>& ranges,
                       const Callback<std::string>& callback);
  void read_from_disk(SegmentFileId file, std::vector<ByteRange> ranges, const Callback<std::string>& callback);
  void serve_ranges(const ReadFileRangesRequest& request, const Responder<EmptyReply>& responder);
  void poll_disk();

  const MergerContext& context_;
  const MergerDirectory& mergers_;
  const SegmentDirectory directory_;
  const SegmentDirectory upload_directory_;
  std::set<SegmentFileId> upload_copies_;
  std::map<SegmentFileId, LocalFile> files_;
  std::set<SegmentFileId> unreadable_files_;  // An I/O error prevents loading their tables.
  std::map<PartialFile, MonotonicTime> last_part_times_;
  std::multiset<MonotonicTime> read_start_times_;     // Of the unfinished calls of read_from_disk.
  std::multiset<MonotonicTime> write_start_times_;    // Likewise for write_part.
  LruCache<SegmentFileId, std::string> small_files_;  // Their verified content.
  RequestCoalescer<SegmentFileId, std::string> small_file_reads_;
  uint64_t available_bytes_ = UINT64_MAX;
  uint64_t admitted_bytes_ = 0;        // Since the last poll of the disk.
  double write_bytes_per_second_ = 0;  // A moving average.
  bool is_polling_disk_ = false;
  PeriodicTimer poll_timer_;
  std::unique_ptr<WorkerPool> read_pool_;
  std::unique_ptr<WorkerPool> write_pool_;
  // The merger is not healthy without their results, so they must not wait behind reads or writes.
  std::unique_ptr<WorkerPool> verification_pool_;
  std::unique_ptr<WorkerPool> listing_pool_;
};

}  // namespace storylog
