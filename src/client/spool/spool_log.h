#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "client/spool/lock_file.h"
#include "client/spool/refusal_file.h"
#include "client/spool/spool_format.h"

namespace storylog::client {

constexpr std::string_view kSpoolHeaderSuffix = ".spool";
constexpr std::string_view kSpoolNewHeaderSuffix = ".new";
constexpr std::string_view kSpoolDoneSuffix = ".done";
constexpr std::string_view kSpoolSyncedSuffix = ".synced";
constexpr std::string_view kSpoolOriginSuffix = ".origin";
constexpr std::string_view kSpoolSegmentSuffix = ".events";
constexpr std::string_view kSpoolMarkerSuffix = ".sent";
constexpr std::string_view kSpoolRetainedSuffix = ".events.refused";

// Returns the text with which the names of a story's spool files start.
std::string get_spool_name_prefix(std::string_view story_path);

// The unsent events that a sender may have stored.
struct AttemptedRange {
  uint64_t end_offset = 0;
  Timestamp id_horizon;  // See SpoolHeader.
};

// What a listing has found of the log of a writer that has ended.
struct EndedLogFiles {
  std::string name;
  SpoolHeader header;  // Reconstructed if the header file is damaged. Its sent offset accounts for the other files.
  std::map<uint64_t, uint64_t> segment_sizes;  // By start offset.
  std::optional<uint64_t> marker_offset;
  uint64_t sequence = 0;
  bool may_have_synced_events = false;  // An empty header file is then damage, and no result of a power loss.
  std::shared_ptr<const LockFile> directory;
};

// One writer's events on disk: a header file and a sequence of segment files, addressed by offsets that count from the
// writer's first event. Thread-safe. Every call may block on the disk. Destruction removes no file.
//
// An appended event survives the end of the process at once, and a power loss after sync_files.
//
// The log follows a rename of its directory. A running writer creates its open files again if they are removed.
class SpoolLog {
 public:
  enum class Acquisition {
    kAcquired,
    kAdvancing,  // Another sender has the log, and has sent events since the previous call.
    kBusy,       // Another sender has the log.
    kRemoved,
  };

  // The log of a new writer, which has no files before append_event. Its name sorts after `previous_sequence`.
  SpoolLog(std::string directory, std::string story_path, uint64_t previous_sequence,
           std::optional<ClaimHolder> claim = std::nullopt);
  // The log of a writer that has ended. Call try_acquire before sending it.
  SpoolLog(std::string directory, const EndedLogFiles& files);

  // Returns a log without files whose offsets continue those of this one, to which no event may be appended afterwards.
  // Its name sorts after this log's, and after `previous_sequence`.
  std::shared_ptr<SpoolLog> create_successor(uint64_t previous_sequence) const;

  // Makes this object the only sender of an ended writer's log. Fails with kOutcomeUnknown, which is final, if its
  // files were removed and nothing shows that it was sent.
  Result<Acquisition> try_acquire();
  // Fails if try_acquire has found the header damaged. The events can be sent nevertheless.
  Result<void> check_header() const;
  // Returns whether try_acquire or read_chunk has failed for a removed file of an ended log, while get_directory has a
  // copy of that log. They keep failing with kUnavailable until ignore_copy is called.
  bool needs_copy() const { return needs_copy_; }
  void ignore_copy();

  const std::string& get_directory() const { return directory_; }
  const std::string& get_story_path() const { return header_.story_path; }
  const std::optional<ClaimHolder>& get_claim() const { return header_.claim; }
  StoryId get_story_id() const;
  // That of an ended log is known once it is acquired.
  SpoolOrigin get_origin() const;
  std::string get_header_path() const;
  std::string get_refusal_path() const;
  uint64_t get_end_offset() const { return end_offset_; }
  uint64_t get_sent_offset() const { return sent_offset_; }
  uint64_t get_unsent_bytes() const;

  // Requires a valid event with an operation id. After a failure, the log does not contain the event.
  Result<void> append_event(const EventView& event, Timestamp retry_horizon = kNoIdHorizon);
  // Releases the descriptor of the segment that accepts events.
  void close_segment();
  // Reads from `offset`, which must be below the end offset, to the end of one segment or to `max_offset`. A segment
  // with damage is kept under a name that ends in ".damaged". Only one thread may call it.
  Result<SpoolChunk> read_chunk(uint64_t offset, uint64_t max_offset = UINT64_MAX);

  AttemptedRange get_attempted_range() const;
  uint64_t get_attempt_limit() const;
  // If the acquired log is a copy, and has events above its attempt limit, returns the earliest time at which a sender
  // of the original can have stored one of them.
  std::optional<Timestamp> find_original_horizon() const;
  // Must precede each request, and returns whether that may be sent. Otherwise a power loss could leave a header that
  // denies the attempt, and the caller must first run a job from create_header_sync. That sync also serves the later
  // requests of an ended log through `planned_offset`. A running writer replaces its attempt limit with a cached one,
  // which spares its later requests the sync.
  bool record_attempt(const AttemptedRange& range, uint64_t planned_offset = 0);
  // Returns a job for any thread that syncs the recorded attempts. It may outlive the log.
  Task create_header_sync() const;
  // Records that no attempt has stored an event above `offset`, or will do so.
  void forget_attempts(uint64_t offset);
  // Sets the attempt limit to the end of the attempted range, so that a later sender takes the other events for new.
  void limit_attempts();

  // `refusals` are those of one chunk. If the disk does not take their lines, their segment is kept until it does.
  void save_refusals(const Refusals& refusals);
  // These two ignore a failed write of the header, which only causes events to be sent again.
  void save_story_id(StoryId story, const SpoolOrigin& origin = {});
  void save_sent_offset(uint64_t offset);
  // Fails with kUnavailable for lack of a descriptor, and otherwise with kDataLoss. After the disk has failed a write,
  // it keeps failing until the events concerned are sent.
  Result<void> sync_files();
  // Returns such a lasting failure, without a sync.
  Result<void> check_writes() const;
  // Unless the log has a copy, fails with kDataLoss if a closed segment with unsent events was removed, and like
  // try_acquire for a log that is not acquired.
  Result<void> check_segments();
  // Removes the files if every event is sent, and returns whether it did. append_event then creates new ones. The
  // header of an ended log gets kSpoolDoneSuffix instead, for the other senders that have listed it.
  bool try_remove_files();
  // Fails if try_remove_files has left refused events to a later sender, for lack of disk space.
  Result<void> check_refusals() const;
  // Leaves the files to other senders. No event may be appended afterwards, but an ended log may be acquired again.
  void release_locks();

 private:
  struct Segment {
    uint64_t end_offset = 0;
    bool is_damaged = false;
    Refusals unsaved_refusals;
  };

  struct FailedSync {
    uint64_t end_offset = 0;  // The disk may lack any byte below it.
    Error error;
  };

  // These require `mutex_`.
  std::string get_file_path(uint64_t offset, std::string_view suffix) const;
  std::map<uint64_t, Segment>::iterator find_segment(uint64_t offset);
  Result<void> create_header(int remaining_retry_count = 3);
  bool locate_header();
  void locate_listed_directory();
  bool has_copy() const;
  bool is_listed_header_missing() const;
  Result<void> check_listed_header() const;
  Result<Acquisition> classify_missing_header();
  Result<void> check_original_files();
  bool is_segment_missing(uint64_t start_offset) const;
  Result<void> restore_files(int remaining_retry_count = 3);
  Result<void> restore_open_segment();
  Result<void> confirm_segment_loss(uint64_t start_offset);
  bool has_unsaved_refusal() const;
  Result<void> write_header();
  void write_origin();
  Result<void> create_segment();
  Result<void> remove_sent_segments();
  Result<void> remove_first_segment();
  void remove_file(const std::filesystem::path& path, const std::filesystem::path& new_path);
  void remove_header();
  void move_marker(uint64_t offset);
  Result<void> sync_unsent_events(std::unique_lock<std::mutex>& lock);

  const std::string directory_;
  const std::shared_ptr<const LockFile> listed_directory_;  // Null unless `has_ended_`.
  const bool may_have_synced_events_ = false;
  const bool has_ended_;   // The writer had ended before this object was created.
  std::mutex sync_mutex_;  // Precedes `mutex_`. Of two concurrent syncs, only one would learn of a failed write.
  mutable std::mutex mutex_;
  SpoolHeader header_;
  SpoolOrigin origin_;
  uint64_t original_file_id_ = 0;  // Of the header that the writer has created. Zero if unknown.
  RefusalFile refusal_file_;
  uint64_t sequence_ = 0;
  std::string base_path_;  // Of the files, without a suffix.
  // Reads and syncs share the open files, so that they need neither `mutex_` nor a further descriptor.
  std::shared_ptr<LockFile> header_file_;
  std::shared_ptr<LockFile> open_segment_;  // The last segment, while it accepts events.
  std::map<uint64_t, Segment> segments_;    // By start offset.
  std::optional<uint64_t> marker_offset_;
  std::optional<uint64_t> cache_id_;           // Of a running writer's header file. See find_cache_id.
  std::optional<Timestamp> original_horizon_;  // Set if the acquired log is a copy.
  FailedSync failed_sync_;
  Result<void> header_result_;   // After a failure, the header file is not written.
  Result<void> refusal_result_;  // Of the last try_remove_files.
  bool has_lost_all_segments_ = false;
  std::atomic<bool> needs_copy_ = false;
  bool is_copy_ignored_ = false;
  int read_failure_count_ = 0;
  std::string frame_;
  std::atomic<uint64_t> sent_offset_ = 0;
  std::atomic<uint64_t> end_offset_ = 0;
  uint64_t synced_offset_ = 0;
  uint64_t attempted_offset_ = 0;  // See AttemptedRange. At most the attempt limit.
  uint64_t restored_file_count_ = 0;
  // These count the header's changes that a request must not precede.
  uint64_t header_change_count_ = 0;
  const std::shared_ptr<std::atomic<uint64_t>> synced_change_count_ = std::make_shared<std::atomic<uint64_t>>(0);
};

}  // namespace storylog::client
