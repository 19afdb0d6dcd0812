#include "keeper/append/id_registrar.h"

#include "client/session.h"
#include "core/coverage.h"
#include "keeper/rejections.h"
#include "keeper/route_refresh.h"
#include "schema/protocol/tick.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRequestTimeout = 4s;  // Above that of the owner's requests to a merger.
// Compared with a decaying maximum, which is 20 to 45 ms for a busy owner on small machines.
constexpr Duration kSlowOwnerLatency = 60ms;
constexpr size_t kRequestEventCount = 2048;  // No further append joins a request of this size.
constexpr size_t kSmallAppendEventCount = 16;
// Over all shards of a story. The owner must process that many well within the timeout of a failover.
constexpr size_t kMaxPendingIdCount = 49152;
constexpr size_t kMaxSeparateRequestCount = 8;  // For the deferred appends of one reply.

// Returns the number of the story's shards, if all are as wide as this one.
uint32_t estimate_shard_count(const StoredShard& shard) {
  constexpr uint64_t kMaxCount = 32;
  const HashRange range = shard.record.shard.hash_range;
  return std::min((uint64_t{1} << 32) / (uint64_t{range.last} - range.first + 1), kMaxCount);
}

// All shards send just before a slot of the owner, which logs their registrations in one entry.
struct SendSchedule {
  Duration interval;   // Between the slots that are used.
  Duration slot_lead;  // The time that a request has to reach the owner.
};

SendSchedule select_send_schedule(Duration tick, uint32_t shard_count, Duration owner_latency) {
  if (tick < kLongTick) {
    // This limits the owner to about 5,000 requests a second.
    Duration interval = get_slot_interval(tick);
    while (interval < shard_count * 200us) interval *= 2;
    return {interval, 800us};
  }
  if (owner_latency < kSlowOwnerLatency) return {kLongTick / 2, 2500us};
  return {kLongTick, 6ms};
}

std::optional<Rejection> find_append_rejection(const Result<RegisterIdsReply>& reply) {
  if (reply && !reply->rejection) return reply->append_rejection;
  if (reply) {
    STORYLOG_COVER("ids.owner_ended");
    return Rejection{.reason = RejectionReason::kIdOwnerEnded,
                     .message = reply->rejection->message,
                     .shard_end = reply->rejection->shard_end};
  }
  Rejection rejection = make_unavailable_rejection("cannot register operation ids: " + reply.error().message);
  if (reply.error().code == ErrorCode::kNotFound) rejection.reason = RejectionReason::kIdOwnerEnded;
  if (reply.error().code == ErrorCode::kOverloaded) rejection.reason = RejectionReason::kOverloaded;
  return rejection;
}

}  // namespace

IdRegistrar::IdRegistrar(PartitionContext& partition)
    : partition_(partition), runtime_(partition.keeper.node.runtime), cleanup_timer_(runtime_, 10s, [this] {
        std::erase_if(queues_, [](const auto& entry) {
          return entry.second.waiters.empty() && entry.second.pending_request_count == 0;
        });
      }) {}

void IdRegistrar::register_ids(const StoredShard& shard, CheckedAppend& append, const CallbackScope& scope,
                               Completion on_done) {
  const AppendRequest& request = append.get_call().request;
  const QueueKey key{request.shard, request.id_owner.value(), append.get_id_check().get_expired_through()};
  Queue& queue = queues_[key];
  queue.waiters.push_back({&append, scope.create_observer(), std::move(on_done)});
  const MonotonicTime send_time = choose_send_time(queue, shard, append);
  if (send_time >= queue.next_send_time) return;
  queue.next_send_time = send_time;
  if (!queue.timer) queue.timer = runtime_.create_timer();
  queue.timer->start(std::max(send_time - runtime_.get_monotonic_time(), 0ns), [this, key] { flush_queue(key); });
}

MonotonicTime IdRegistrar::choose_send_time(const Queue& queue, const StoredShard& shard,
                                            const CheckedAppend& append) const {
  const AppendCall& call = append.get_call();
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (!call.request.waits_for_tick) {
    // This interval limits the owner to about 4,000 requests a second.
    const MonotonicTime paced_time =
        queue.last_send_time + std::max<Duration>(estimate_shard_count(shard) * 250us, 1ms);
    // Any delay shortens the acceptance window of a supplied timestamp.
    const bool is_urgent = queue.pending_request_count == 0 || call.event_count > kSmallAppendEventCount ||
                           append.has_supplied_timestamp();
    return is_urgent ? now : std::max(now, paced_time);
  }
  const SendSchedule schedule =
      select_send_schedule(partition_.keeper.tick_selector.get_tick(), estimate_shard_count(shard), queue.latency);
  return now + compute_slot_delay(partition_.keeper.node.clock.get_time() + schedule.slot_lead, schedule.interval);
}

void IdRegistrar::flush_queue(QueueKey key) {
  Queue& queue = queues_.at(key);
  queue.timer->cancel();
  const StoredShard* shard = partition_.state.find_open_shard(key.shard);
  if (shard == nullptr) queue.waiters.clear();
  while (shard != nullptr && !queue.waiters.empty()) {
    if (queue.pending_id_count >= kMaxPendingIdCount / estimate_shard_count(*shard)) return;
    std::vector<Waiter> waiters;
    size_t event_count = 0;
    for (; !queue.waiters.empty() && event_count < kRequestEventCount; queue.waiters.pop_front()) {
      if (queue.waiters.front().lifetime.expired()) continue;
      event_count += waiters.emplace_back(std::move(queue.waiters.front())).append->get_call().event_count;
    }
    queue.last_send_time = runtime_.get_monotonic_time();
    const bool may_defer = waiters.size() > 1 || event_count > kSmallAppendEventCount;
    send_request(key, std::move(waiters), may_defer);
  }
  queue.next_send_time = MonotonicTime::max();
}

void IdRegistrar::send_request(const QueueKey& key, std::vector<Waiter> waiters, bool may_defer) {
  std::erase_if(waiters, [](const Waiter& waiter) { return waiter.lifetime.expired(); });
  const StoredShard* shard = partition_.state.find_open_shard(key.shard);
  if (waiters.empty() || shard == nullptr) return;
  const ShardRecord& record = shard->record;
  RegisterIdsRequest request{.story = record.story.id,
                             .owner = key.owner,
                             .shard = record.shard.get_reference(),
                             .trim_point = shard->ids->get_trim_point(),
                             .expired_through = std::max(key.expired_through, shard->ids->get_expired_through()),
                             .waits_for_tick = true};
  Duration bound_lead{};
  for (Waiter& waiter : waiters) {
    waiter.id_count = waiter.append->get_id_check().append_unregistered_ids(request.fingerprints);
    if (may_defer) request.id_counts.push_back(waiter.id_count);
    bound_lead = std::max(bound_lead, waiter.append->get_bound_lead());
    request.waits_for_tick &= waiter.append->get_call().request.waits_for_tick;
  }
  Queue& queue = queues_.at(key);
  // A bound that passes before the reply would double the load of an owner that is slow already. The limit leaves a
  // margin for the offset between the two clocks.
  bound_lead = std::min(bound_lead + 4 * queue.latency, kMaxBoundLead - 1s);
  request.range = {record.get_closed_through(partition_.state.get_clock()),
                   record.get_window_end(partition_.log.advance_clock()) + bound_lead};
  PendingRequest pending{key, std::move(waiters), request.range.end, runtime_.get_monotonic_time(),
                         may_defer ? request.fingerprints.size() / sizeof(IdFingerprint) : 0};
  ++queue.pending_request_count;
  queue.pending_id_count += pending.deferrable_id_count;
  Session& session = partition_.keeper.session;
  if (session.find_route(key.owner.partition) == nullptr) refresh_owner_route(key.owner.partition);
  session.call_leader(key.owner.partition, std::move(request), kRequestTimeout,
                      scope_.bind(std::bind_front(&IdRegistrar::handle_reply, this, std::move(pending))));
}

void IdRegistrar::handle_reply(PendingRequest& request, const Result<RegisterIdsReply>& reply) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration latency = now - request.send_time;
  Queue& queue = queues_.at(request.key);
  --queue.pending_request_count;
  queue.pending_id_count -= request.deferrable_id_count;
  if (latency < queue.latency) {
    queue.latency -= (queue.latency - latency) / 8;
  } else if (request.deferrable_id_count > 0) {
    queue.latency = latency;
  }
  if (!reply) refresh_owner_route(request.key.owner.partition);
  finish_appends(request, reply, latency);
  if (queue.next_send_time <= now) flush_queue(request.key);
}

void IdRegistrar::finish_appends(PendingRequest& request, const Result<RegisterIdsReply>& reply, Duration latency) {
  const std::optional<Rejection> rejection = find_append_rejection(reply);
  std::array<std::vector<Waiter>, kMaxSeparateRequestCount + 1> deferred_groups;
  size_t separate_count = 0;
  uint32_t end_index = 0;
  for (size_t index = 0; index < request.waiters.size(); ++index) {
    Waiter& waiter = request.waiters[index];
    const uint32_t first_index = std::exchange(end_index, end_index + waiter.id_count);
    if (waiter.lifetime.expired()) continue;
    if (rejection) {
      // The owner has registered no id, but its originals are valid.
      if (reply && !reply->originals.empty())
        waiter.append->get_id_check().finish_registration(*reply, first_index, Timestamp());
      waiter.on_done(&*rejection);
    } else if (const auto deferral = reply->deferred_appends.find(index); deferral != reply->deferred_appends.end()) {
      STORYLOG_COVER("ids.registration_deferred");
      const bool is_separate = deferral->second == Deferral::kSeparately;
      deferred_groups[is_separate ? 1 + separate_count++ % kMaxSeparateRequestCount : 0].push_back(std::move(waiter));
    } else {
      waiter.append->get_id_check().finish_registration(*reply, first_index, request.bound);
      waiter.append->set_registration_latency(latency);
      waiter.on_done(nullptr);
    }
  }
  for (std::vector<Waiter>& group : deferred_groups) {
    if (!group.empty()) send_request(request.key, std::move(group), false);
  }
}

void IdRegistrar::refresh_owner_route(PartitionId partition) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now < next_route_refresh_time_) return;
  next_route_refresh_time_ = now + 50ms;
  refresh_route(partition_.keeper, partition, scope_);
}

}  // namespace storylog::keeper
