#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/write/append_batch.h"
#include "client/write/append_target.h"
#include "client/write/batch_compressor.h"
#include "client/write/congestion_window.h"

namespace storylog::client {

// Sends one writer's events to one shard in order: batches and pipelines them, and after a rejection or a failover
// resends from the first unanswered batch (go-back-N). It keeps each event until it is answered or has expired.
class ShardSender {
 public:
  // Its functions may add events to a sender or take them, but must not destroy one.
  class Owner {
   public:
    virtual ~Owner() = default;

    // Returns a request to `shard` with the writer's id, its next sequence number, the id owner, and `deadline` or an
    // earlier one.
    virtual AppendRequest create_request(const ShardDescriptor& shard, Timestamp deadline) = 0;
    // Returns the tick of the last reply that was passed to handle_outcomes.
    virtual Duration get_tick() const = 0;
    // Returns whether the unsent batches may be sent now. Otherwise the owner calls send_batches once they may.
    virtual bool prepare_requests() = 0;
    // Returns why prepare_requests fails, if that can make events time out.
    virtual std::optional<Error> get_wait_cause() const = 0;
    // Precedes each request, and is otherwise like prepare_requests. It must not use a sender.
    virtual bool accept_attempt(const DeliveryState& delivery) = 0;
    // The outcomes of `reply` cover exactly the events of `batch`, and none is a refusal or a deferral. `timeout_error`
    // is set if any is kDeadlinePassed.
    virtual void handle_outcomes(AppendBatch batch, const AppendReply& reply,
                                 const std::optional<Error>& timeout_error) = 0;
    virtual void handle_failure(AppendBatch batch, const Error& error) = 0;
    // The sender has a shard end, and sends nothing more.
    virtual void handle_shard_end() = 0;
    virtual void handle_id_owner_end(ShardId id_owner, const ShardEnd& end) = 0;
    // The shard has been unusable for a while, so it may have ended long ago and been removed.
    // Or the keeper has refused the id horizon, so the retention that later writers start from may be outdated.
    virtual void refresh_layout() = 0;
    // A keeper does not know the shard or its id owner, which is not open yet or was removed.
    virtual void handle_unknown_shard() = 0;
  };

  // `id_lookback` applies until a reply has one; see AppendReply.
  ShardSender(Session& session, Owner& owner, const ShardDescriptor& shard, Duration id_lookback);

  // Queues the event, and returns whether it needs a send_batches call. Otherwise it is sent at its tick.
  // Without `tick_time`, the earlier events stop waiting too.
  bool add_event(const EventView& event, PendingAppend&& append, const DeliveryState& delivery, TickTime tick_time);
  // From the next send_batches call on, no added event waits for a tick, here or on the keeper.
  void flush_events();
  void send_batches();
  // Fails the batches that have timed out at `now`.
  void expire_batches(MonotonicTime now);

  // Stops sending, as if the shard had ended and were its own successor.
  void stop_sending();
  // Set once the shard has ended and no reply is awaited.
  const std::optional<ShardEnd>& get_shard_end() const { return shard_end_; }
  // Removes all batches, in order. Requires a shard end.
  std::list<AppendBatch> take_batches() { return std::exchange(batches_, {}); }

 private:
  using BatchIterator = std::list<AppendBatch>::iterator;

  struct Attempt {
    uint64_t batch_id = 0;
    uint64_t sequence = 0;
    MonotonicTime send_time;
    ShardId id_owner;
  };

  void start_batch(const DeliveryState& delivery);
  bool waits_for_tick(const AppendBatch& batch) const { return batch.tick_time && batch.id > flushed_batch_id_; }
  MonotonicTime get_tick_time(const AppendBatch& batch) const;
  MonotonicTime get_send_time(const AppendBatch& batch) const;
  void start_tick_timer(MonotonicTime expiry);
  bool can_pipeline_batch(const AppendBatch& batch) const;
  void compress_in_background(AppendBatch& batch);
  Timestamp prepare_delivery(DeliveryState& delivery, MonotonicTime now) const;
  void send_batch(AppendBatch& batch, Timestamp min_timestamp, MonotonicTime now);
  void observe_reply(const Attempt& attempt, const AppendReply& reply);
  void handle_reply(const Attempt& attempt, const Result<AppendReply>& reply);
  void handle_refusals(BatchIterator batch, const Attempt& attempt, AppendReply reply,
                       const std::optional<Error>& timeout_error);
  void handle_error(BatchIterator batch, const Error& error);
  bool try_raise_id_horizon(AppendBatch& batch) const;
  void handle_rejection(BatchIterator batch, const Attempt& attempt, const Rejection& rejection);
  void start_recovery(Error error, Duration min_delay);
  void finish_recovery();
  void resend_batches();
  void end_attempt(AppendBatch& batch);
  AppendBatch remove_batch(BatchIterator batch);
  void check_progress();
  void check_layout(MonotonicTime now);
  // Names the last reason for which an attempt failed.
  Error make_timeout_error() const;

  Session& session_;
  Owner& owner_;
  ShardDescriptor shard_;
  AppendTarget target_;
  BatchCompressor compressor_;

  std::list<AppendBatch> batches_;  // Unless `is_recovering_`, those in flight come first.
  uint64_t batch_count_ = 0;
  uint64_t flushed_batch_id_ = 0;      // This batch and the earlier ones wait for no tick.
  uint32_t offered_event_count_ = 0;   // Since the last request.
  uint32_t backlog_event_count_ = 0;   // In batches that are not in flight.
  size_t max_event_count_ = SIZE_MAX;  // Of a request.
  size_t in_flight_count_ = 0;
  size_t in_flight_bytes_ = 0;
  CongestionWindow congestion_window_;
  bool is_window_limited_ = false;  // The congestion window delayed or split the last batch that was due.
  uint64_t last_sequence_ = 0;
  MonotonicTime last_progress_time_;
  Timestamp closed_through_;  // Of the shard, according to its replies.
  Duration id_lookback_;
  bool is_clock_suspect_ = false;  // A keeper may have refused a `min_timestamp` from the estimated cluster time.

  // An attempt failed. Nothing is sent until the others are answered and `retry_timer_` has expired.
  bool is_recovering_ = false;
  RetryBackoff backoff_;
  std::optional<Error> last_error_;                        // Since the last successful attempt.
  std::optional<MonotonicTime> next_layout_refresh_time_;  // Set while attempts fail.
  bool has_reported_unknown_shard_ = false;                // Since the last acknowledgement.
  std::optional<ShardEnd> reported_shard_end_;
  std::optional<ShardEnd> shard_end_;

  MonotonicTime last_tick_time_;  // Of the last request that was sent at a tick.
  size_t late_reply_count_ = 0;   // Consecutive replies that arrived after the next tick.
  MonotonicTime tick_timer_expiry_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> progress_timer_;  // Pending while there are batches.
  CallbackScope scope_;
};

}  // namespace storylog::client
