#pragma once

#include <deque>
#include <list>
#include <mutex>
#include <set>

#include "client/spool/backlog_sender.h"
#include "client/spool/spool_listing.h"
#include "client/spool/spool_monitor.h"
#include "client/threaded/client_loop.h"
#include "client/threaded/event_buffer.h"

namespace storylog {

// Application threads append events to a spool log, and the client's spool loop sends them from there, after the
// backlog of the story's ended writers. Thread-safe.
//
// If a later writer finds a new backlog, the buffer continues in a successor log, so that this backlog lies between the
// earlier and the later events, both for its sender and on the disk. Offsets continue across these logs.
//
// The buffer is active while it has files or a backlog. It then has senders and a timer, and keeps itself alive.
class SpoolBuffer final : public std::enable_shared_from_this<SpoolBuffer>, client::SpoolObserver {
 public:
  SpoolBuffer(std::shared_ptr<client::ClientLoop> client_loop, std::string story_path, std::string directory,
              WriterOptions options);
  ~SpoolBuffer() override;

  // Must precede all other calls but create_handle. After a failure, the handles' check_open, add_event and
  // take_failures return it.
  Result<void> open_directory();
  // Makes later events wait for the logs of the writers that have ended since the directory was last listed.
  void refresh_backlog();

  // Returns the reference for one writer. Once no writer has one, the files are closed as soon as they are sent.
  // The handle reports only later losses of the backlog, so its creation should precede the listing.
  std::shared_ptr<EventBuffer> create_handle();

 private:
  class CloseHook;
  class Handle;

  using ResultReceiver = EventBuffer::ResultReceiver;

  // The part of a handle that its unsent events keep alive.
  struct HandleState {
    uint64_t id = 0;                        // In the failure log.
    std::atomic<size_t> failure_bytes = 0;  // Of its events there.
    uint64_t backlog_loss_count = 0;        // The buffer's at the handle's creation or last report. Requires `mutex_`.
  };

  // Consecutive events of one handle.
  struct HandleRange {
    uint64_t end_offset = 0;
    std::shared_ptr<HandleState> handle;
  };

  struct PendingResult {
    uint64_t end_offset = 0;
    std::string operation_id;
    ResultReceiver receiver;
  };

  struct FlushWaiter {
    uint64_t end_offset = 0;
    Duration deadline{};  // See SpoolMonitor::compute_flush_deadline.
    Task task;
  };

  using LogList = std::vector<std::shared_ptr<client::SpoolLog>>;

  struct QueuedLog {
    LogList backlog;  // It is sent before `log`.
    uint64_t backlog_bytes = 0;
    std::shared_ptr<client::SpoolLog> log;
  };

  bool is_full() const;
  Result<void> queue_backlog(const client::SpoolListing& listing);
  Result<void> write_event(const NewEvent& event, ResultReceiver& receiver, const std::shared_ptr<HandleState>& handle);
  FlushResult take_failures(HandleState& handle);
  void request_flush();
  bool has_capacity() const { return !is_full() || has_timed_out_; }
  void notify_on_capacity(const Task& task);
  // During an outage, `task` runs once the events are synced to the disk.
  void notify_when_flushed(Task task);
  void discard_unobserved_results();

  // These functions are for the loop's thread.
  void activate_buffer();
  void send_events();
  bool can_start_next_log() const;
  void start_next_log();
  bool try_close_log();
  void update_backlog_bytes();
  void propagate_story_id();
  LogList list_own_logs() const;
  LogList list_ended_logs() const;
  void add_flush_waiter(Task task);
  void end_write();
  void deactivate_if_sent();
  MonotonicTime get_monotonic_time() const { return loop_->get_session().get_runtime().get_monotonic_time(); }
  void check_progress();
  void sync_delayed_events();
  void finish_sync(const Result<void>& result);
  void record_sync_result(const Result<void>& result);
  void log_failure(const client::SpooledEvent& event, const AppendError& error);
  void discard_sent_ranges();
  void run_waiters();
  void confirm_outage();
  void resolve_spooled_results(bool includes_futures);
  std::optional<ResultReceiver> take_receiver(uint64_t end_offset);
  void deliver_result(ResultReceiver receiver, AppendResult result);
  void handle_close();
  bool is_sending_backlog() const { return backlog_sender_ && !backlog_sender_->is_finished(); }
  bool has_sent_through(uint64_t offset) const;
  AppendError make_spooled_error(std::string operation_id) const;

  void handle_result(const client::SpoolLog& log, const client::SpooledEvent& event, AppendResult result) override;
  void handle_progress() override;
  void handle_retry(const Error& error) override;
  void handle_skipped_data(const Error& error) override;

  const std::shared_ptr<client::ClientLoop> client_loop_;  // Has the failure log, and runs the callbacks.
  const std::shared_ptr<client::ClientLoop> loop_;
  const uint64_t id_;  // On `loop_`, and in the failure log.
  const std::string story_path_;
  const std::string directory_;
  const WriterOptions options_;
  const WriterId writer_id_;
  Result<void> open_result_;

  std::atomic<size_t> handle_count_ = 0;
  std::atomic<uint64_t> backlog_bytes_ = 0;
  std::atomic<uint64_t> sent_offset_ = 0;           // Of `log_`.
  std::atomic<uint64_t> end_offset_ = 0;            // Of `last_log_`.
  std::atomic<bool> has_timed_out_ = false;         // The spool has been full, without progress, for the timeout.
  std::atomic<Duration> clock_offset_{Duration()};  // Cluster time minus wall time.

  std::mutex mutex_;
  std::shared_ptr<client::SpoolLog> last_log_;  // Receives the events. Null if the directory is unusable.
  std::set<std::string> listed_log_paths_;      // Of the ended logs in the last queued listing.
  std::deque<PendingResult> pending_results_;
  std::deque<HandleRange> handle_ranges_;  // They cover the unsent events.
  size_t retained_result_count_ = 0;       // By the last discard_unobserved_results.
  size_t pending_callback_count_ = 0;
  uint32_t generated_id_count_ = 0;
  bool is_send_posted_ = false;
  std::optional<Error> blocking_error_;  // Prevents all sending, and is not an outage.
  std::optional<Error> sync_error_;      // Since the last progress. The next sync repeats it if it still applies.
  Error backlog_loss_;                   // The last removal of a listed log.
  std::atomic<uint64_t> backlog_loss_count_ = 0;

  // Only the loop uses these.
  std::shared_ptr<client::SpoolLog> log_;  // The oldest of this buffer's logs.
  std::deque<QueuedLog> queued_logs_;      // Its successors.
  std::shared_ptr<SpoolBuffer> active_self_;
  std::unique_ptr<client::BacklogSender> backlog_sender_;
  std::unique_ptr<client::LogSender> sender_;  // Exists only after the backlog is sent.
  std::unique_ptr<Timer> check_timer_;
  std::optional<client::ClientLoop::PendingWrite> write_;
  std::list<FlushWaiter> flush_waiters_;
  std::vector<Task> capacity_waiters_;
  client::SpoolMonitor monitor_{options_.timeout};
  MonotonicTime next_sync_time_;
  uint64_t previous_end_offset_ = 0;  // Of the log, when next_sync_time_ was set.
  bool is_syncing_ = false;
  std::optional<ErrorCode> reported_sync_code_;  // Of the last notice about a sync, until a sync succeeds.
  bool is_outage_reported_ = false;
  bool has_new_acknowledgement_ = false;
  std::set<ErrorCode> reported_refusals_;
};

}  // namespace storylog
