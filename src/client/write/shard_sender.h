#pragma once

#include <optional>

#include "client/write/append_queue.h"
#include "client/write/append_target.h"
#include "client/write/batch_compressor.h"
#include "client/write/congestion_window.h"

namespace storylog::client {

// Sends the batches that an AppendQueue has for one shard: pipelines them in order, and after a rejection or a failover
// resends from the first unanswered one (go-back-N). It holds no event and no timer.
class ShardSender {
 public:
  // None of its functions may use a sender or the queue.
  class Owner {
   public:
    virtual ~Owner() = default;

    // Makes the owner call check_progress and send_batches, and report the queue's results, in a later task.
    virtual void schedule_step() = 0;
    // Returns a request to `shard` with the writer's id, its next sequence number, the id owner, and `deadline` or an
    // earlier one.
    virtual AppendRequest create_request(const ShardDescriptor& shard, Timestamp deadline) = 0;
    // The tick of the last acknowledgement of any shard.
    virtual Duration get_tick() const = 0;
    virtual void set_tick(Duration tick) = 0;
    // Returns whether the queued batches may be sent now. Otherwise the owner calls send_batches once they may.
    virtual bool prepare_requests() = 0;
    // Returns why prepare_requests fails, if that can make events time out.
    virtual std::optional<Error> get_wait_cause() const = 0;
    // Returns why create_request lowers the deadline, if it does.
    virtual std::optional<Error> get_refusal() const = 0;
    // If so, a request waits until its connection is open.
    virtual bool records_attempts() const = 0;
    // Precedes each request, and is otherwise like prepare_requests.
    virtual bool accept_attempt(const AppendBatch& batch, const DeliveryState& delivery) = 0;
    virtual void handle_id_owner_end(ShardId id_owner, const ShardEnd& end) = 0;
    // The shard has been unusable for a while, so it may have ended long ago and been removed.
    // Or the keeper has refused the id horizon, so the retention that later writers start from may be outdated.
    virtual void refresh_layout() = 0;
    // A keeper does not know the shard or its id owner, which is not open yet or was removed.
    virtual void handle_unknown_shard() = 0;
    // Runs if a keeper defers events because of their request's stamp bound.
    virtual void handle_reached_bound() = 0;
  };

  // `window_floor` must outlive the sender. `id_lookback` applies until a reply has one; see AppendReply.
  ShardSender(Session& session, Owner& owner, AppendQueue& queue, WindowFloor& window_floor,
              const ShardDescriptor& shard, Duration id_lookback);

  // Fails the batches that have timed out, and looks into a silent keeper, unless it has done so recently.
  void check_progress(MonotonicTime now);
  void expire_batches(MonotonicTime now);
  // Returns when this function and check_progress are next due.
  MonotonicTime send_batches(MonotonicTime now);

  // Stops sending, as if the shard had ended and were its own successor.
  void stop_sending();
  // Stops sending, as if the shard had been deleted with its story.
  void abandon_shard();
  // Returns null until the shard has ended and no reply is awaited.
  const ShardEnd* find_shard_end() const;

 private:
  using BatchIterator = AppendQueue::Iterator;

  enum class State : uint8_t {
    kSending,
    kRecovering,  // An attempt failed. Nothing is sent until the others are answered and `retry_time_` has passed.
    kEnding,      // Final.
  };

  struct Attempt {
    uint64_t batch_id = 0;
    uint64_t sequence = 0;
    MonotonicTime send_time;
    ShardId id_owner;
  };

  ShardCounts get_counts() const { return queue_.get_counts(shard_.id); }
  bool has_late_replies() const;
  MonotonicTime get_tick_time(const AppendBatch& batch) const;
  MonotonicTime get_send_time(const AppendBatch& batch) const;
  void flush_waiting_request();
  MonotonicTime send_due_batches(MonotonicTime now);
  bool prepare_connection();
  bool can_pipeline_batch(const AppendBatch& batch) const;
  void compress_in_background(AppendBatch& batch);
  Timestamp prepare_delivery(DeliveryState& delivery, MonotonicTime now) const;
  void send_batch(BatchIterator position, Timestamp min_timestamp, MonotonicTime now);
  void observe_reply(const Attempt& attempt, const AppendReply& reply);
  void handle_reply(const Attempt& attempt, const Result<AppendReply>& reply);
  void handle_outcomes(BatchIterator batch, const Attempt& attempt, const AppendReply& reply, TickTime tick_time);
  void handle_error(BatchIterator batch, const Error& error);
  bool try_raise_id_horizon(AppendBatch& batch) const;
  void handle_rejection(BatchIterator batch, const Attempt& attempt, const Rejection& rejection);
  void start_recovery(Error error, Duration min_delay);
  void resend_batches();
  void check_layout(MonotonicTime now);
  // Names the last reason for which an attempt failed.
  Error make_timeout_error() const;

  Session& session_;
  Owner& owner_;
  AppendQueue& queue_;
  const ShardDescriptor shard_;
  AppendTarget target_;
  BatchCompressor compressor_;

  State state_ = State::kSending;
  MonotonicTime retry_time_;  // In kRecovering.
  ShardEnd shard_end_;        // In kEnding.

  size_t max_event_count_ = SIZE_MAX;     // Of a request.
  size_t max_searched_count_ = SIZE_MAX;  // Of all requests in flight. See handle_rejection.
  CongestionWindow congestion_window_;
  bool is_window_limited_ = false;  // The congestion window delayed or split the last batch that was due.
  uint64_t last_sequence_ = 0;
  MonotonicTime last_progress_time_;
  MonotonicTime check_time_ = MonotonicTime::max();  // Of check_progress, while the shard has batches.
  Timestamp closed_through_;                         // Of the shard, according to its replies.
  Duration id_lookback_;
  bool is_clock_suspect_ = false;  // A keeper may have refused a `min_timestamp` from the estimated cluster time.

  Address connecting_address_;  // A request to it is opening the connection.
  Address answered_address_;    // That request has had a final reply or error, and no batch has been sent since.

  RetryBackoff backoff_;
  bool is_retrying_ = false;         // An attempt has failed since the last acknowledgement or change of the target.
  std::optional<Error> last_error_;  // Since the last successful attempt.
  std::optional<MonotonicTime> next_layout_refresh_time_;  // Set while attempts fail.
  bool has_reported_unknown_shard_ = false;                // Since the last acknowledgement.

  MonotonicTime last_tick_time_;  // Of the last request that was sent at a tick.
  uint64_t tick_batch_id_ = 0;    // That of the last request, if the keeper may hold it for the entry of its tick.
  size_t late_reply_count_ = 0;   // Consecutive replies that arrived after the next tick.
  CallbackScope scope_;
};

}  // namespace storylog::client
