#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "client/spool/lock_file.h"
#include "client/spool/spool_format.h"

namespace storylog::client {

constexpr std::string_view kSpoolHeaderSuffix = ".spool";
constexpr std::string_view kSpoolSegmentSuffix = ".events";

// Returns the text with which the names of a story's spool files start.
std::string get_spool_name_prefix(std::string_view story_path);

// One writer's events on disk: a header file and a sequence of segment files, addressed by offsets that count from the
// writer's first event. Thread-safe. Every call may block on the disk. Destruction removes no file.
//
// An appended event survives the end of the process at once, and a power loss after sync_files.
class SpoolLog {
 public:
  enum class Acquisition {
    kAcquired,
    kAdvancing,  // Another sender has the log, and has sent events since the previous call.
    kBusy,       // Another sender has the log.
    kRemoved,
  };

  // The log of a new writer, which has no files before append_event. Its name sorts after `previous_sequence`.
  SpoolLog(std::string directory, std::string story_path, uint64_t previous_sequence);
  // The log `name` of a writer that has ended. Call add_segment for each segment file, and then try_acquire.
  SpoolLog(std::string directory, const std::string& name, SpoolHeader header);

  void add_segment(uint64_t start_offset, uint64_t size_bytes);
  // Makes this object the only sender of an ended writer's log.
  Result<Acquisition> try_acquire();

  const std::string& get_story_path() const { return header_.story_path; }
  StoryId get_story_id() const;
  std::string get_header_path() const;
  std::string get_refusal_path() const;
  uint64_t get_end_offset() const { return end_offset_; }
  uint64_t get_sent_offset() const { return sent_offset_; }
  uint64_t get_unsent_bytes() const;

  // Requires a valid event with an operation id. After a failure, the log does not contain the event.
  Result<void> append_event(const EventView& event);
  // Reads from `offset`, which must be below the end offset, to the end of one segment. A segment with damage is
  // copied to a file whose name ends in ".damaged".
  Result<SpoolChunk> read_chunk(uint64_t offset);

  Result<void> save_refusals(std::string_view lines) const;
  // These two ignore a failed write of the header, which only causes events to be sent again.
  void save_story_id(StoryId story);
  void save_sent_offset(uint64_t offset);
  // Only one thread may call it.
  Result<void> sync_files();
  // Removes the files if every event is sent, and returns whether it did. append_event then creates new ones.
  bool try_remove_files();
  // Leaves the files to other senders. No event may be appended afterwards.
  void release_locks();

 private:
  // These require `mutex_`.
  std::string get_segment_path(uint64_t start_offset) const;
  Result<void> create_header();
  Result<void> write_header();
  Result<void> create_segment();
  void remove_sent_segments();

  const std::string directory_;
  mutable std::mutex mutex_;
  SpoolHeader header_;
  uint64_t sequence_ = 0;
  std::string base_path_;  // Of the files, without a suffix.
  std::unique_ptr<LockFile> header_file_;
  std::map<uint64_t, uint64_t> segments_;  // End offsets by start offset.
  FileDescriptor open_segment_;            // The last segment, while it accepts events.
  std::string frame_;
  std::atomic<uint64_t> sent_offset_ = 0;
  std::atomic<uint64_t> end_offset_ = 0;
  uint64_t synced_offset_ = 0;
};

}  // namespace storylog::client
