#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/spool/spool_log.h"
#include "client/write/story_writer.h"

namespace storylog::client {

// Learns what happens to the events of spool logs. No function may destroy the sender that calls it.
class SpoolObserver {
 public:
  virtual ~SpoolObserver() = default;

  // Runs in the log's order. An error is final, and its event is in the file of refused events.
  virtual void handle_result(const SpoolLog& log, const SpooledEvent& event, AppendResult result) = 0;
  // Follows each series of results, and the end of each log.
  virtual void handle_progress() = 0;
  // The sender will try again. Unless `error` is retryable, that succeeds only after a user has removed the cause.
  virtual void handle_retry(const Error& error) = 0;
  // Some data will not be sent, and stays in the directory.
  virtual void handle_skipped_data(const Error& error) = 0;
};

// Returns what a log records of the cluster to which `session` is connected.
SpoolOrigin describe_origin(const Session& session);

// Sends the events of one log in order, retrying without limit, and records its progress in the log.
//
// After each start or restart, it first sends the events that may have been stored, with the log's id horizon. The
// others wait for their results, so a long outage does not extend that horizon to events that were never sent.
class LogSender {
 public:
  enum class SkipReason {
    kOtherStory,    // The story whose id the log has was deleted, or the path resolves to another.
    kOutdatedCopy,  // The log is a copy, and the story may have dropped the ids that its original has stored.
  };

  // With `on_skip`, it stops for any SkipReason and calls that function, which must not destroy it.
  LogSender(Session& session, WorkerPool& sync_pool, SpoolLog& log, SpoolObserver& observer,
            std::function<void(SkipReason)> on_skip = {});

  // Starts to send the events that the log has gained.
  void send_events();
  // Also makes them stop waiting for a tick.
  void flush_events();
  // Returns whether a request waits for the disk.
  bool is_syncing() const { return is_syncing_; }

 private:
  struct PendingChunk {
    SpoolChunk chunk;
    std::vector<std::optional<AppendResult>> results;
    uint64_t first_index = 0;  // Of its first event, in the call order of `writer_`.
    size_t reported_count = 0;
    Timestamp id_horizon = kNoIdHorizon;  // No attempt has stamped an event below it. An earlier chunk's is no higher.
  };

  uint64_t get_send_limit() const;
  // Returns false if `chunk` needs a new writer, which must wait for the results of the earlier chunks.
  bool align_writer(const SpoolChunk& chunk);
  void send_chunk(SpoolChunk chunk);
  bool accept_attempt(Timestamp lowest_stamp, uint64_t end_index);
  uint64_t find_attempted_offset() const;
  bool accept_story(const StoryLayout& layout);
  bool is_outdated_copy(const StoryLayout& layout) const;
  void skip_log(SkipReason reason);
  void schedule_report();
  void report_results();
  Result<void> report_chunk_results(PendingChunk& pending);
  void schedule_retry(const Error& error);

  Session& session_;
  WorkerPool& sync_pool_;
  SpoolLog& log_;
  SpoolObserver& observer_;
  const std::function<void(SkipReason)> on_skip_;
  const bool requires_story_;  // It sends only to the story whose id the log has.
  std::unique_ptr<StoryWriter> writer_;
  std::optional<Error> stop_cause_;  // The error at which `writer_` stopped.
  std::deque<PendingChunk> chunks_;
  uint64_t read_offset_;
  uint64_t event_count_ = 0;    // Of `writer_`.
  AttemptedRange retry_range_;  // Before `writer_` was created.
  const std::unique_ptr<Timer> retry_timer_;
  std::optional<WriterId> id_generator_;  // The writer in the first generated id that was read.
  bool has_chosen_id_ = false;            // A caller-chosen id was read.
  bool is_writer_aligned_ = false;        // `writer_` routes caller-chosen ids like those of `id_generator_`.
  bool has_result_ = false;               // `writer_` has obtained a final result.
  bool is_skipped_ = false;
  bool is_report_scheduled_ = false;
  bool is_syncing_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::client
