#pragma once

#include <functional>
#include <map>

#include "keeper/append/checked_append.h"
#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"

namespace storylog::keeper {

// Registers the ids of a leader's appends with their stories' id owners. One owner serves all of a story's shards, so
// the appends of a shard share requests. Exists from start_leading to stop_leading.
class IdRegistrar {
 public:
  // Receives null once the append's check is done, and otherwise the rejection for its writer.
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
    Duration bound_lead{};
    Timestamp expired_through;

    auto operator<=>(const QueueKey&) const = default;
  };

  struct Waiter {
    IdCheck* check = nullptr;
    CallbackScope::Observer lifetime;
    Completion on_done;
    uint32_t id_count = 0;
  };

  struct Queue {
    std::vector<Waiter> waiters;
    size_t event_count = 0;
    size_t pending_request_count = 0;
    MonotonicTime last_send_time;
    MonotonicTime next_send_time = MonotonicTime::max();
    std::unique_ptr<Timer> timer;
  };

  Queue& get_queue(const QueueKey& key);
  void flush_queue(const QueueKey& key);
  void send_request(const QueueKey& key, std::vector<Waiter> waiters, bool may_defer);
  void handle_reply(const QueueKey& key, std::vector<Waiter> waiters, Timestamp bound,
                    const Result<RegisterIdsReply>& reply);
  void refresh_owner_route(PartitionId partition);

  PartitionContext& partition_;
  Runtime& runtime_;
  std::map<QueueKey, Queue> queues_;
  MonotonicTime next_route_refresh_time_;
  PeriodicTimer cleanup_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
