#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "client/threaded/client_loop.h"
#include "client/threaded/event_buffer.h"
#include "client/write/story_writer.h"

namespace storylog {

// Lets application threads fill the batches of a StoryWriter on the client's loop, many events per wake-up.
// Thread-safe. The buffer stays alive until its events have results.
//
// If an event of an ordered writer times out, all later ones fail with it. They enter the failure log together and in
// call order, and no event is accepted until the failures are taken, so that resending them keeps the order. That holds
// for events with callbacks too, which do not enter the log.
class WriteBuffer final : public EventBuffer, public std::enable_shared_from_this<WriteBuffer> {
 public:
  WriteBuffer(std::shared_ptr<client::ClientLoop> loop, std::string story_path, WriterOptions options,
              bool waits_for_tick);
  ~WriteBuffer() override;

  // Passes every failure to `callback`. Requires an unordered buffer. An event with an operation id can wait for a
  // lookup, which delays the later requests of its StoryWriter, so it gets a buffer of its own if one is available.
  void add_direct_event(const NewEvent& event, Duration timeout, AppendCallback callback);

  FlushResult add_event(const NewEvent& event, ResultReceiver& receiver) override;
  void record_unknown_outcome(const std::string& operation_id, Completion<AppendResult>& completion) override;
  FlushResult take_failures() override;
  void request_flush() override;
  bool has_capacity() const override { return buffered_bytes_ <= options_.max_buffered_bytes; }
  void notify_on_capacity(Task task) override;
  void notify_when_flushed(Task task) override;

 private:
  // The events of one hand-over. Once it is sealed, the loop uses it without the lock, except for `flush_waiters`.
  struct Submission {
    enum class State : uint8_t {
      kOpen,
      kUrgent,  // It is open, and the loop will submit it before the tick.
      kSealed,
    };

    std::shared_ptr<WriteBuffer> buffer;
    Duration timeout{};
    State state = State::kOpen;
    client::AppendBatch batch;  // Until the StoryWriter takes it.
    std::vector<ResultReceiver> receivers;
    std::optional<Error> error;  // A stop of the writer has failed the events of `batch`.
    client::ClientLoop::PendingWrite write = 0;
    size_t size_bytes = 0;
    size_t finished_count = 0;
    std::vector<Task> flush_waiters;  // They wait for this submission and all earlier ones.
  };

  FlushResult buffer_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver);
  FlushResult buffer_isolated_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver);
  Result<void> open_submission(Duration timeout);
  void post_wait();
  void log_failure(FailedEvent failure);

  // These functions are for the loop's thread.
  StoryWriter& get_writer();
  void start_submission(Submission& submission);
  void delay_busy_submission(Submission& submission, client::TickTime tick_time);
  void handle_tick(MonotonicTime tick_time);
  void flush_events();
  void submit_events(Submission& submission, client::TickTime tick_time);
  void fail_submission(Submission& submission);
  void handle_stop(const Error& error);
  void begin_wait();
  void check_wait(uint64_t previous_finished_count);
  void finish_append(Submission& submission, size_t index, AppendResult&& result);
  void finish_submission(Submission& submission);

  const std::shared_ptr<client::ClientLoop> loop_;
  const uint64_t id_;
  const std::string story_path_;
  const WriterOptions options_;
  const bool waits_for_tick_;

  // Only the loop uses these. A submission stays open until the tick, so that its later events need no wake-up.
  Submission* delayed_submission_ = nullptr;
  client::TaskId tick_task_;
  MonotonicTime last_tick_time_;         // At which events were submitted.
  StoryWriter* writer_ = nullptr;        // Owned by the loop.
  size_t pending_submission_count_ = 0;  // Submitted, and not finished.
  bool was_last_batch_large_ = false;
  uint64_t finished_count_ = 0;
  std::vector<FailedEvent> stopped_events_;          // Until handle_stop.
  bool is_wait_checked_ = false;                     // check_wait is scheduled.
  std::optional<uint64_t> reported_finished_count_;  // Its value at the last notice about a wait.

  std::mutex mutex_;
  std::list<Submission> submissions_;
  std::optional<Error> stop_error_;  // From handle_stop until the failures are taken.
  bool has_callback_event_ = false;  // Otherwise the failure log alone blocks the events after a stop.
  std::atomic<size_t> buffered_bytes_ = 0;
  std::vector<Task> capacity_waiters_;

  std::mutex isolation_mutex_;  // Precedes the `mutex_` of the isolated buffers.
  std::vector<std::shared_ptr<WriteBuffer>> isolated_buffers_;
  std::atomic<bool> has_timed_out_ = false;  // A keeper may still hold the request, and the later ones behind it.

  std::mutex unknown_id_mutex_;
  std::set<std::string> unknown_ids_;  // Of the resent events that an earlier attempt may have stored.
};

}  // namespace storylog
