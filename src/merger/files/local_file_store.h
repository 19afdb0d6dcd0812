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
  bool is_verified = false;  // This process has verified the checksum of its content.
  MonotonicTime opened_at;
  std::optional<MonotonicTime> archiving_started_at;  // Set if the target of its latest move is the archive.
  MonotonicTime scrubbed_at;
  MonotonicTime reviewed_at;  // When the entries were last compared with the catalog.
  MonotonicTime retry_at;     // Maintenance leaves the file alone until then.
};

// The bytes of an archive object that is in its grace period. The catalog does not name it. See UploadVerifier.
struct UploadCopy {
  MonotonicTime grace_start;  // No earlier than the last upload that this merger knows of.
  MonotonicTime checked_at;
  bool is_suspect = false;   // A reader has found the object missing or damaged.
  bool is_verified = false;  // This process has checked its checksum.
  // Of the other holder. While that process runs, it has the copy or has found the object intact after its period.
  IncarnationId partner;
  int failure_count = 0;  // Of consecutive checks.
  // The mergers that may be uploading the object again, each with the time of its latest announcement.
  std::map<DiskId, MonotonicTime> uploaders;
  std::string successor_key;      // Of the rewritten object to which the period applies, if the original is gone.
  bool is_blocked = false;        // The object must be uploaded again, but no other machine has taken a copy.
  bool may_be_published = false;  // So no keeper may have its events.
  // When to read the catalog, if `may_be_published` is only an assumption.
  MonotonicTime publication_check_time = MonotonicTime::max();
};

// Keeps this merger's copies of segment files, and serves other mergers' requests for them.
class LocalFileStore {
 public:
  // Reads the tables of the existing files before it returns.
  LocalFileStore(const MergerContext& context, const MergerDirectory& mergers);

  const std::map<SegmentFileId, LocalFile>& get_files() const { return files_; }
  bool is_empty() const { return files_.empty() && unreadable_files_.empty() && upload_copies_.empty(); }
  // Returns null if the file is absent. The pointer is valid until control returns to the event loop.
  LocalFile* find_file(SegmentFileId file);
  // Schedules the repair of `file`, if it is present.
  void mark_degraded(SegmentFileId file, std::string_view cause);

  bool is_low_on_space() const;
  // Returns the age of the oldest unfinished call of write_part, or zero.
  Duration get_write_delay() const;

  void write_part(const WriteFilePartRequest& request, const SharedBytes& attachment, const Callback<void>& callback);

  // As in SegmentDirectory. read_ranges is kOverloaded while the disk is far behind.
  void read_ranges(SegmentFileId file, std::vector<ByteRange> ranges, const Callback<std::string>& callback);
  void verify_file(SegmentFileId file, const Callback<SegmentFileTable>& callback);
  void list_stored_files(const Callback<std::vector<SegmentFileId>>& callback);
  void remove_file(SegmentFileId file);

  // read_ranges serves these too. Both callbacks get kDataLoss if the copy is missing, the second also if it is
  // damaged.
  const std::map<SegmentFileId, UploadCopy>& get_upload_copies() const { return upload_copies_; }
  UploadCopy* find_upload_copy(SegmentFileId file);
  void get_upload_size(SegmentFileId file, const Callback<uint64_t>& callback);
  void read_upload_copy(SegmentFileId file, const Callback<EncodedFile>& callback);
  void remove_upload_copy(SegmentFileId file);

 private:
  void register_handlers();
  void finish_table_load(SegmentFileId file, Result<SegmentFileTable> table);
  void reload_table(SegmentFileId file);
  void add_file(SegmentFileTable table);
  Result<void> validate_disk(DiskId disk) const;
  bool is_receiving_file(SegmentFileId file) const;
  Result<void> admit_part(const WriteFilePartRequest& request, uint64_t size_bytes);
  Result<void> store_part(const WriteFilePartRequest& request, std::string_view attachment) const;  // Blocks.
  const SegmentDirectory& get_directory(bool is_upload_copy) const {
    return is_upload_copy ? upload_directory_ : directory_;
  }
  void restart_grace_period(UploadCopy& copy, const WriteFilePartRequest& request) const;
  Result<SegmentFileTable> commit_file(const WriteFilePartRequest& request) const;  // Blocks.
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
  std::map<SegmentFileId, UploadCopy> upload_copies_;
  std::map<SegmentFileId, LocalFile> files_;
  std::set<SegmentFileId> unreadable_files_;  // An I/O error prevents loading their tables.
  std::map<PartialFile, MonotonicTime> last_part_times_;
  std::multiset<MonotonicTime> read_start_times_;     // Of the unfinished calls of read_from_disk.
  std::multiset<MonotonicTime> write_start_times_;    // Likewise for write_part.
  LruCache<SegmentFileId, std::string> small_files_;  // Their verified content.
  RequestCoalescer<SegmentFileId, std::string> small_file_reads_;
  uint64_t available_bytes_ = UINT64_MAX;
  bool is_polling_disk_ = false;
  PeriodicTimer poll_timer_;
  std::unique_ptr<WorkerPool> read_pool_;
  std::unique_ptr<WorkerPool> write_pool_;
  // The merger is not healthy without their results, so they must not wait behind reads or writes.
  std::unique_ptr<WorkerPool> verification_pool_;
  std::unique_ptr<WorkerPool> listing_pool_;
};

}  // namespace storylog
