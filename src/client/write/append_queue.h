#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "client/write/append_batch.h"
#include "client/write/shard_map.h"

namespace storylog::client {

struct AppendQueueOptions {
  bool is_ordered = true;
  std::optional<Duration> shared_timeout;  // See StoryWriterOptions::shares_deadline.
  std::function<bool(ErrorCode)> should_stop;
  WriterId writer;
};

// What a batch needs to leave BatchState::kUnrouted.
struct StoryRoute {
  StoryId story;
  const ShardMap& shards;
  MonotonicTime now;
  Timestamp cluster_time;  // At `now`.
};

// The batches of one shard.
struct ShardCounts {
  ShardId shard;
  size_t batch_count = 0;
  size_t in_flight_count = 0;
  size_t in_flight_bytes = 0;
  uint32_t queued_event_count = 0;
  uint32_t offered_event_count = 0;  // Routed since the last attempt.
  uint64_t stored_end_index = 0;     // Above that of each event that has its result and may have been stored.
};

struct FinishedAppend {
  // What a later call needs to append a failed event again.
  struct Failure {
    std::string record;
    Timestamp retry_horizon;
  };

  AppendCallback callback;
  AppendResult result;
  uint64_t index = 0;
  size_t size_bytes = 0;
  std::unique_ptr<Failure> failure;  // Only with PendingAppend::reports_failure.
};

// All events of one writer, from their append until their result. An event keeps its position and only changes its
// BatchState, so a retry or a handoff cannot reorder it. Performs no I/O, reads no clock and runs no callback.
//
// Invariants:
// - Routed batches precede unrouted ones, and those precede held ones.
// - In an ordered queue, each run's keeper-stamped events are in call order. An event is in flight only if all earlier
//   ones of its run are in flight to the same shard, which stamps a writer's requests in order.
// - With a shared timeout, all events that are not held have one deadline from the first keeper-stamped one on.
// Otherwise an event could be stored after
//   an earlier one has timed out, and no retry could restore their order.
class AppendQueue {
 public:
  using Iterator = std::list<AppendBatch>::iterator;

  enum class State : uint8_t {
    kOpen,
    kDraining,   // An event with the shared deadline has timed out. Only those with unanswered attempts may be sent.
    kStopped,    // Nothing may be sent.
    kCancelled,  // Like kStopped, but final.
  };

  explicit AppendQueue(AppendQueueOptions options) : options_(std::move(options)) {}

  // Without `tick_time`, the earlier events stop waiting for their ticks too.
  void add_event(const EventView& event, PendingAppend&& append, MonotonicTime now, Duration timeout,
                 TickTime tick_time);
  void add_batch(AppendBatch&& batch, MonotonicTime now, Duration timeout, TickTime tick_time);
  // Reports an event that is not added. It may be invalid.
  void refuse_event(const EventView& event, PendingAppend&& append, const Error& error);
  // Returns whether an event that is added at `now` would be held.
  bool holds_events(MonotonicTime now) const;
  // Returns the local deadline of the last event that is not held.
  MonotonicTime get_deadline() const { return deadline_; }
  // Gives the held events a deadline, if all earlier events have results.
  void release_held_batches(MonotonicTime now);

  // Makes the added events stop waiting for their ticks.
  void flush_events() { flushed_index_ = next_index_; }
  bool waits_for_tick(const AppendBatch& batch) const {
    return batch.tick_time && batch.appends.front().index >= flushed_index_;
  }

  // Returns null if there is none.
  const AppendBatch* find_first_unrouted() const;
  bool has_unrouted_timestamp() const;
  void route_batches(const StoryRoute& route);
  // Routes the batches of `shard` again. None may be in flight. Those that have timed out fail, and those whose
  // unanswered attempts went to another story fail with `deletion_error`.
  void reroute_batches(ShardId shard, const StoryRoute& route, const Error& deletion_error);

  // Lists the shards that have batches.
  const std::vector<ShardCounts>& list_shards() const { return shards_; }
  ShardCounts get_counts(ShardId shard) const;
  // These two return nullopt if there is no such batch.
  std::optional<Iterator> find_batch(uint64_t id);
  // Returns the batch that may be sent to `shard` next, after adding the later events that may share its request.
  // After a step of the cluster time, there is none until all attempts have ended, and the deadlines are extended.
  std::optional<Iterator> select_batch(ShardId shard, MonotonicTime now);
  // Lists the first queued batches of `shard` that cannot grow.
  std::vector<Iterator> list_closed_batches(ShardId shard);
  // See AppendBatch::take_tail.
  void split_batch(Iterator batch, size_t max_bytes, size_t max_count);
  // Queues a batch without events behind `batch`.
  void add_empty_batch(Iterator batch);

  // Requires a batch that is sealed or empty.
  void start_attempt(Iterator batch, uint64_t sequence);
  // The attempt stays in DeliveryState::unanswered_attempt_count.
  void end_attempt(Iterator batch);
  void end_attempts(ShardId shard);
  // Finishes the events of a queued batch, except those that must be sent again. The deferred ones keep the batch's id.
  // Requires outcomes for exactly its events, and `timeout_error` if one is kDeadlinePassed. Returns the highest keeper
  // stamp that the outcomes name, or the epoch.
  Timestamp apply_outcomes(Iterator batch, const AppendReply& reply, const std::optional<Error>& timeout_error,
                           MonotonicTime now);

  // An event with an unanswered attempt gets kOutcomeUnknown instead of `error`.
  void fail_batch(Iterator batch, const Error& error);
  // Fails the batches of `shard` that have timed out at `now`. ShardId() stands for the unrouted ones.
  void expire_batches(ShardId shard, MonotonicTime now, const Error& error);

  State get_state() const { return state_; }
  bool can_send() const { return state_ == State::kOpen || state_ == State::kDraining; }
  void stop_sending();
  void cancel_appends();
  // Fails the events that the state allows no further attempt. It must precede the attempts after any failure.
  void fail_remaining_events();

  struct Results {
    std::vector<FinishedAppend> appends;
    // Set if the queue had left State::kOpen. It is the error for an event that was not sent for that reason.
    std::optional<Error> stop_error;
  };
  // Outside State::kOpen, it returns nothing until the queue is empty, and then all results in call order. Unless the
  // queue is cancelled, that opens it again.
  Results take_results();

 private:
  // Returns the last batch if `size_bytes` more may join it, and otherwise adds an empty one.
  AppendBatch& prepare_last_batch(size_t size_bytes, MonotonicTime now, Duration timeout, TickTime tick_time);
  bool is_deadline_fixed() const;
  void select_deadline(MonotonicTime now, Duration timeout);
  Iterator insert_batch(Iterator position, AppendBatch&& batch);
  Iterator erase_batch(Iterator batch);
  ShardCounts& find_counts(ShardId shard);
  void generate_ids(AppendBatch& batch, Timestamp cluster_time);
  void assign_shards(Iterator batch, const ShardMap& shards);
  void queue_batch(Iterator batch, ShardId shard);
  bool try_merge_batch(Iterator batch, Iterator later_batch);
  bool can_extend_deadline(const AppendBatch& batch, Timestamp latest_unanswered_deadline) const;
  void mark_overtaken_batches(ShardId shard);
  Timestamp find_latest_unanswered_deadline(ShardId shard) const;
  bool has_early_deadline(const AppendBatch& batch, const AppendReply& reply, MonotonicTime now) const;
  void extend_deadlines();
  void finish_event(const EventView& event, PendingAppend& append, const DeliveryState& delivery, size_t size_bytes,
                    AppendResult&& result);
  void handle_failure(ErrorCode code);

  const AppendQueueOptions options_;
  State state_ = State::kOpen;
  Error stop_error_;  // See Results.

  std::list<AppendBatch> batches_;
  std::vector<ShardCounts> shards_;
  std::vector<FinishedAppend> finished_appends_;
  uint64_t next_index_ = 0;
  uint64_t flushed_index_ = 0;  // The batches that start below it wait for no tick.
  uint64_t last_batch_id_ = 0;
  uint32_t generated_id_count_ = 0;

  MonotonicTime deadline_;
  MonotonicTime deadline_reuse_limit_;
  AppendDeadline routed_deadline_;  // Of the last batch that was routed.
  // Cluster time minus monotonic time, after a reply has shown that the deadlines in cluster time are too early.
  std::optional<Duration> new_clock_offset_;
};

}  // namespace storylog::client
