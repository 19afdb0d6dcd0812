#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "client/threaded/client_loop.h"
#include "client/write/story_writer.h"

namespace storylog {

// Hands events from application threads to a StoryWriter on the client's loop, many per wake-up. Thread-safe.
// From then on only the StoryWriter holds an event's bytes. The buffer stays alive until its events have results.
class WriteBuffer : public std::enable_shared_from_this<WriteBuffer> {
 public:
  // The failure of an event that has a completion also goes to the client's failure log.
  using ResultReceiver = std::variant<AppendCallback, std::shared_ptr<Completion<AppendResult>>>;

  WriteBuffer(std::shared_ptr<client::ClientLoop> loop, std::string story_path, const WriterOptions& options,
              bool waits_for_tick);
  ~WriteBuffer();

  const WriterOptions& get_options() const { return options_; }
  // Returns true for the first call only.
  bool record_first_use() { return !is_used_.test() && !is_used_.test_and_set(); }

  // Buffers `event` regardless of capacity. Moves from `receiver` only on success.
  Result<void> add_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver);
  // Passes every failure to `callback`.
  void add_event(const NewEvent& event, Duration timeout, AppendCallback callback);
  FlushResult take_failures();
  // Makes the buffered events stop waiting for a tick.
  void request_flush();

  bool has_capacity() const { return buffered_bytes_ <= options_.max_buffered_bytes; }
  // These request a flush. In a forked child, they run `task` at once.
  void notify_on_capacity(Task task);
  void notify_when_flushed(Task task);

 private:
  struct BufferedAppend {
    ResultReceiver receiver;
    Duration timeout{};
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
    std::vector<Task> flush_waiters;  // They wait for this submission and all earlier ones.
  };

  Result<void> open_submission();

  // These functions are for the loop's thread.
  StoryWriter& get_writer();
  void start_submission(Submission& submission);
  void handle_tick(MonotonicTime tick_time);
  void flush_events();
  void submit_events(Submission& submission, client::TickTime tick_time);
  void finish_append(Submission& submission, BufferedAppend& append, AppendResult result);
  void finish_submission(Submission& submission);

  const std::shared_ptr<client::ClientLoop> loop_;
  const uint64_t id_;
  const std::string story_path_;
  const WriterOptions options_;
  const bool waits_for_tick_;
  std::atomic_flag is_used_;

  // Only the loop uses these. A submission stays open until the tick, so that its later events need no wake-up.
  Submission* delayed_submission_ = nullptr;
  client::TaskId tick_task_;
  MonotonicTime last_tick_time_;   // At which events were submitted.
  StoryWriter* writer_ = nullptr;  // Owned by the loop.

  std::mutex mutex_;
  std::list<Submission> submissions_;
  std::atomic<size_t> buffered_bytes_ = 0;
  std::vector<Task> capacity_waiters_;
};

// Describes the failure of an event that was never buffered.
AppendError make_refusal(const NewEvent& event, const Error& error);
FailedEvent make_failed_event(const EventView& event, AppendError error);

}  // namespace storylog
