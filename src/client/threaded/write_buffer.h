#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "client/threaded/client_loop.h"
#include "client/threaded/event_buffer.h"
#include "client/write/deadline_group.h"
#include "client/write/story_writer.h"

namespace storylog {

// Hands events from application threads to a StoryWriter on the client's loop, many per wake-up. Thread-safe.
// From then on only the StoryWriter holds an event's bytes. The buffer stays alive until its events have results.
//
// If an event of an ordered writer times out, all later ones fail with it. They enter the failure log together and in
// call order, and no event is accepted until they are taken from there, so that resending them keeps the order.
class WriteBuffer final : public EventBuffer, public std::enable_shared_from_this<WriteBuffer> {
 public:
  WriteBuffer(std::shared_ptr<client::ClientLoop> loop, std::string story_path, WriterOptions options,
              bool waits_for_tick);
  ~WriteBuffer() override;

  // Passes every failure to `callback`. Requires an unordered buffer.
  void add_direct_event(const NewEvent& event, Duration timeout, AppendCallback callback);

  AddResult add_event(const NewEvent& event, ResultReceiver& receiver) override;
  void record_unknown_outcome(const std::string& operation_id, Completion<AppendResult>& completion) override;
  FlushResult take_failures() override;
  void request_flush() override;
  bool has_capacity() const override { return buffered_bytes_ <= options_.max_buffered_bytes; }
  void notify_on_capacity(Task task) override;
  void notify_when_flushed(Task task) override;

 private:
  struct BufferedAppend {
    ResultReceiver receiver;
    Duration timeout{};
    Timestamp retry_horizon;
  };

  // The events of one hand-over. Once it is sealed, the loop uses its events without the lock.
  struct Submission {
    std::shared_ptr<WriteBuffer> buffer;
    std::string records;  // Until it is submitted.
    std::vector<BufferedAppend> appends;
    bool is_sealed = false;
    bool is_urgent = false;  // It waits for no tick, and the loop will learn that.
    client::ClientLoop::PendingWrite write = 0;
    size_t size_bytes = 0;
    size_t finished_count = 0;
    uint64_t first_index = 0;         // Of its events, among all that the StoryWriter has received.
    std::vector<Task> flush_waiters;  // They wait for this submission and all earlier ones.
  };

  AddResult buffer_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver);
  Result<void> open_submission();
  void post_wait();
  void log_failure(FailedEvent failure);

  // These functions are for the loop's thread.
  StoryWriter& get_writer();
  void start_submission(Submission& submission);
  void handle_tick(MonotonicTime tick_time);
  void flush_events();
  void submit_events(Submission& submission, client::TickTime tick_time);
  std::optional<MonotonicTime> join_deadline_group();
  void dispatch_held_submissions();
  void dispatch_events(Submission& submission, std::optional<MonotonicTime> deadline, client::TickTime tick_time);
  void fail_remaining_events();
  void begin_wait();
  void check_wait(uint64_t previous_finished_count);
  void finish_append(Submission& submission, BufferedAppend& append, AppendResult result);
  void finish_submission(Submission& submission);

  const std::shared_ptr<client::ClientLoop> loop_;
  const uint64_t id_;
  const std::string story_path_;
  const WriterOptions options_;
  const bool waits_for_tick_;

  // Only the loop uses these. A submission stays open until the tick, so that its later events need no wake-up.
  Submission* delayed_submission_ = nullptr;
  client::TaskId tick_task_;
  MonotonicTime last_tick_time_;   // At which events were submitted.
  StoryWriter* writer_ = nullptr;  // Owned by the loop.
  client::DeadlineGroup deadline_group_;
  std::list<Submission*> held_submissions_;  // Sealed, and waiting for the next deadline group.
  uint64_t dispatched_count_ = 0;            // Of the events that the StoryWriter has received.
  uint64_t finished_count_ = 0;
  std::optional<Error> timeout_error_;                // Set from a timeout until fail_remaining_events.
  std::list<FailedEvent> unindexed_failures_;         // Timed out, in the order in which their callbacks will run.
  std::map<uint64_t, FailedEvent> indexed_failures_;  // Timed out, by the index of the event.
  std::vector<Task> deferred_waiters_;                // They must find those failures in the log.
  bool is_wait_checked_ = false;                      // check_wait is scheduled.
  std::optional<uint64_t> reported_finished_count_;   // Its value at the last notice about a wait.

  std::mutex mutex_;
  std::list<Submission> submissions_;
  std::atomic<size_t> buffered_bytes_ = 0;
  std::vector<Task> capacity_waiters_;

  std::mutex unknown_id_mutex_;
  std::set<std::string> unknown_ids_;  // Of the resent events that an earlier attempt may have stored.
};

}  // namespace storylog
