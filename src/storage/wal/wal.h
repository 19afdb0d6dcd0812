#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/bytes.h"
#include "runtime/callback_scope.h"
#include "runtime/runtime.h"
#include "storage/wal/wal_file_pool.h"
#include "storage/wal/wal_format.h"
#include "storage/wal/wal_progress.h"

namespace storylog {

// Where a record's payload is stored. A file is kept for as long as a location refers to it.
struct WalLocation {
  std::shared_ptr<WalFile> file;
  uint64_t payload_offset = 0;
};

// The write-ahead log that all partitions of a keeper share. Records appended while a sync is in progress are
// written and synced together. A full disk delays syncs; any other write or sync error ends the process.
class Wal {
 public:
  // `payload` is valid during the call.
  using RecordHandler = std::function<void(const WalRecord&, WalLocation, std::string_view payload)>;

  struct RecordWithPayload {
    WalRecord record;
    SharedBytes payload;
  };

  // A file ends at `file_size_bytes`, or after `max_file_age`.
  Wal(Runtime& runtime, std::string directory, ClusterId cluster, IncarnationId incarnation, uint64_t file_size_bytes,
      Duration max_file_age);

  // Syncs the existing files and reports their intact records in order, then calls `on_recovered`. No other method
  // may be called before that.
  void recover_records(RecordHandler on_record, Task on_recovered);

  // Returns whether recovery found a corrupted record that `writer` had synced after the one at `location`, which may
  // be empty to mean any record. Damage at the end of a file looks like a torn write; only the progress shows that.
  bool has_corruption_after(IncarnationId writer, const WalLocation& location) const;
  const WalProgress& get_progress() const { return progress_; }

  // Requires that the payload fields of `record` describe `payload`.
  WalLocation append_record(const WalRecord& record, SharedBytes payload);

  // Writes the records into a file of their own, without delaying the appended ones, and yields their locations once
  // it is durable. Requires that no record has an epoch. A failure has no effect.
  void write_compacted_file(std::vector<RecordWithPayload> records, Callback<std::vector<WalLocation>> callback);

  // Calls `on_synced` once every record appended so far is durable. Calls keep their order.
  void wait_for_sync(Task on_synced);

  // Ends all writing, and records that, so that a copy of the files counts as whole. Later waits for a sync never end.
  // Requires a finished recovery. It also works on a full disk.
  void stop_writing(Task on_stopped);

  // Waits for a sync, and fails if a file was then deleted or truncated by another process.
  void verify_files(Callback<void> callback);

  // Returns for how long the sync in progress has been running, or zero.
  Duration get_sync_delay() const;
  // Returns the longest duration among the syncs that finished in the last one or two seconds of activity.
  Duration get_peak_sync_duration() const { return std::max(peak_sync_durations_[0], peak_sync_durations_[1]); }
  uint64_t get_size_bytes() const { return files_.get_size_bytes(); }

  // Recycles or deletes the files that no location refers to, except the one being written, which it ends if that is
  // too old. Periodic calls therefore erase every unreferenced record, even if nothing is appended.
  void collect_unreferenced_files();
  // Deletes every file, and cancels the writes that wait for disk space. Their waiters still run. Requires that no
  // record is needed. Has no effect while a disk operation is in progress, so call it periodically.
  void discard_all_records();
  // Deletes the files that wait to be reused, if that frees at least `min_bytes`.
  void delete_spare_files(uint64_t min_bytes) { files_.try_delete_spare_files(min_bytes); }
  // Lets the next batch wait for further records, but for no longer than any `delay` that was set for it. Without a
  // call, a batch starts at the end of the loop iteration. Requires that a record or a waiter was just added.
  void set_max_batch_delay(Duration delay);
  // Sets whether the next file may be written ahead with zeros. It may by default.
  void set_preallocation(bool is_enabled) { is_preallocation_enabled_ = is_enabled; }

 private:
  struct FileWrite {
    std::shared_ptr<WalFile> file;
    uint64_t offset = 0;
    std::vector<SharedBytes> buffers;
    bool needs_sync = true;
  };
  struct Batch {
    std::vector<FileWrite> writes;
    std::vector<Task> waiters;
    std::optional<MonotonicTime> start_deadline;
    std::string progress_slot;  // Stored after the syncs, and before any waiter runs.
  };
  enum class WriteOutcome { kSynced, kDiskFull };

  void recover_file(size_t file_index, RecordHandler on_record, Task on_recovered);
  void start_next_file();
  void start_file_write();
  void append_header(const WalRecord& record);
  void append_bytes(SharedBytes bytes);
  void schedule_batch();
  void start_batch_if_due();
  void submit_active_batch();
  void finish_active_batch(const Result<WriteOutcome>& outcome);
  void prepare_next_file(const FileWrite& write);
  void record_sync_duration();
  static Result<WriteOutcome> classify_write_error(const Error& error);
  // Runs on the writer thread.
  Result<WriteOutcome> write_and_sync(const FileWrite& write) const;

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string directory_;
  const ClusterId cluster_;
  const IncarnationId incarnation_;
  const uint64_t file_size_bytes_;
  const Duration max_file_age_;
  WalFilePool files_;
  WalProgress progress_;
  std::vector<std::shared_ptr<WalFile>> recovering_files_;
  std::map<IncarnationId, std::pair<uint64_t, uint64_t>> corruption_ends_;  // File number and offset, by writer.
  std::shared_ptr<WalFile> current_file_;
  MonotonicTime file_end_time_ = MonotonicTime::max();  // The maximum while the current file is empty.
  uint64_t file_sync_count_ = 0;                        // Of the file that was written last.
  Batch queued_batch_;
  Batch active_batch_;  // Read by the writer thread while a job is submitted.
  bool is_batch_scheduled_ = false;
  bool is_stopped_ = false;
  bool is_preallocation_enabled_ = true;
  bool may_have_records_ = true;
  std::optional<MonotonicTime> sync_start_time_;
  std::array<Duration, 2> peak_sync_durations_{};  // Of the current interval and the previous one.
  MonotonicTime peak_interval_end_;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> retry_timer_;
  CallbackScope scope_;
  std::unique_ptr<WorkerPool> writer_;
};

}  // namespace storylog
