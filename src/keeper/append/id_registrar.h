#pragma once

#include <deque>
#include <functional>
#include <map>

#include "keeper/append/checked_append.h"
#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"

namespace storylog::keeper {

// Registers the ids of a leader's appends with their stories' id owners. One owner serves all of a story's shards, so
// the appends of a shard share requests, and few of their ids are in flight at once. Exists from start_leading to
// stop_leading.
class IdRegistrar {
 public:
  // Receives null once the append's check is done, and otherwise the rejection for its events without an original.
  using Completion = std::function<void(const Rejection*)>;

  explicit IdRegistrar(PartitionContext& partition);

  // The check of `append` is at IdStep::kRegister. Destroying `scope` cancels the call, and must precede the
  // destruction of `append`. `on_done` may never run if the shard ends.
  void register_ids(const StoredShard& shard, CheckedAppend& append, const CallbackScope& scope, Completion on_done);

 private:
  // What the appends of one request have in common.
  struct QueueKey {
    ShardId shard;
    ShardReference owner;
    Timestamp expired_through;

    auto operator<=>(const QueueKey&) const = default;
  };

  struct Waiter {
    CheckedAppend* append = nullptr;
    CallbackScope::Observer lifetime;
    Completion on_done;
    uint32_t id_count = 0;
  };

  struct Queue {
    std::deque<Waiter> waiters;
    size_t pending_request_count = 0;
    size_t pending_id_count = 0;  // Of the requests that the owner answers without a lookup.
    Duration latency{};           // A decaying maximum over such requests.
    MonotonicTime last_send_time;
    MonotonicTime next_send_time = MonotonicTime::max();  // In the past while `pending_id_count` is at its limit.
    std::unique_ptr<Timer> timer;
  };

  struct PendingRequest {
    QueueKey key;
    std::vector<Waiter> waiters;
    Timestamp bound;
    MonotonicTime send_time;
    size_t deferrable_id_count = 0;
  };

  MonotonicTime choose_send_time(const Queue& queue, const StoredShard& shard, const CheckedAppend& append) const;
  void flush_queue(QueueKey key);
  void send_request(const QueueKey& key, std::vector<Waiter> waiters, bool may_defer);
  void handle_reply(PendingRequest& request, const Result<RegisterIdsReply>& reply);
  void finish_appends(PendingRequest& request, const Result<RegisterIdsReply>& reply, Duration latency);
  void refresh_owner_route(PartitionId partition);

  PartitionContext& partition_;
  Runtime& runtime_;
  std::map<QueueKey, Queue> queues_;
  MonotonicTime next_route_refresh_time_;
  PeriodicTimer cleanup_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
