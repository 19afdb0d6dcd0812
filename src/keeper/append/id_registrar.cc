#include "keeper/append/id_registrar.h"

#include "client/session.h"
#include "core/coverage.h"
#include "keeper/rejections.h"
#include "keeper/route_refresh.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRequestTimeout = 4s;  // Above that of the owner's requests to a merger.
constexpr Duration kTickLinger = 2ms;     // The writers of a tick send at about the same time.
constexpr size_t kFlushEventCount = 1024;
constexpr size_t kMaxSeparateRequestCount = 8;  // For the deferred appends of one reply.

// Returns the time between a shard's requests that keeps the owner at about 4,000 a second, if all shards are as wide.
Duration compute_request_interval(HashRange range) {
  const auto shard_count = static_cast<int64_t>((uint64_t{1} << 32) / (uint64_t{range.last} - range.first + 1));
  return std::clamp<Duration>(shard_count * 250us, 1ms, 8ms);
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

IdRegistrar::Queue& IdRegistrar::get_queue(const QueueKey& key) {
  Queue& queue = queues_[key];
  if (!queue.timer) queue.timer = runtime_.create_timer();
  return queue;
}

void IdRegistrar::register_ids(const StoredShard& shard, CheckedAppend& append, const CallbackScope& scope,
                               Completion on_done) {
  const AppendCall& call = append.get_call();
  const QueueKey key{call.request.shard, call.request.id_owner.value(), append.get_bound_lead(),
                     append.get_id_check().get_expired_through()};
  Queue& queue = get_queue(key);
  queue.waiters.push_back({&append.get_id_check(), scope.create_observer(), std::move(on_done)});
  queue.event_count += call.event_count;
  if (queue.event_count >= kFlushEventCount) return flush_queue(key);

  const MonotonicTime now = runtime_.get_monotonic_time();
  MonotonicTime send_time = now;
  // Any delay shortens the acceptance window of a supplied timestamp.
  if ((call.request.waits_for_tick || queue.pending_request_count > 0) && !append.has_supplied_timestamp()) {
    send_time = std::max(now + (call.request.waits_for_tick ? kTickLinger : 0ms),
                         queue.last_send_time + compute_request_interval(shard.record.shard.hash_range));
  }
  if (send_time >= queue.next_send_time) return;
  queue.next_send_time = send_time;
  queue.timer->start(send_time - now, [this, key] { flush_queue(key); });
}

void IdRegistrar::flush_queue(const QueueKey& key) {
  Queue& queue = queues_.at(key);
  queue.event_count = 0;
  queue.last_send_time = runtime_.get_monotonic_time();
  queue.next_send_time = MonotonicTime::max();
  send_request(key, std::exchange(queue.waiters, {}), true);
  queue.timer->cancel();
}

void IdRegistrar::send_request(const QueueKey& key, std::vector<Waiter> waiters, bool may_defer) {
  std::erase_if(waiters, [](const Waiter& waiter) { return waiter.lifetime.expired(); });
  const StoredShard* shard = partition_.state.find_open_shard(key.shard);
  if (waiters.empty() || shard == nullptr) return;
  const ShardRecord& record = shard->record;
  const Timestamp bound = record.get_window_end(partition_.log.advance_clock()) + key.bound_lead;
  RegisterIdsRequest request{.story = record.story.id,
                             .owner = key.owner,
                             .shard = record.shard.get_reference(),
                             .range = {record.get_closed_through(partition_.state.get_clock()), bound},
                             .trim_point = shard->ids->get_trim_point(),
                             .expired_through = std::max(key.expired_through, shard->ids->get_expired_through())};
  for (Waiter& waiter : waiters) {
    waiter.id_count = waiter.check->append_unregistered_ids(request.fingerprints);
    if (may_defer && waiters.size() > 1) request.id_counts.push_back(waiter.id_count);
  }
  ++queues_.at(key).pending_request_count;
  Session& session = partition_.keeper.session;
  if (session.find_route(key.owner.partition) == nullptr) refresh_owner_route(key.owner.partition);
  auto on_reply = [this, key, bound, waiters = std::move(waiters)](const Result<RegisterIdsReply>& reply) mutable {
    --queues_.at(key).pending_request_count;
    handle_reply(key, std::move(waiters), bound, reply);
  };
  session.call_leader(key.owner.partition, std::move(request), kRequestTimeout, scope_.bind(std::move(on_reply)));
}

void IdRegistrar::handle_reply(const QueueKey& key, std::vector<Waiter> waiters, Timestamp bound,
                               const Result<RegisterIdsReply>& reply) {
  if (!reply) refresh_owner_route(key.owner.partition);
  const std::optional<Rejection> rejection = find_append_rejection(reply);
  std::array<std::vector<Waiter>, kMaxSeparateRequestCount + 1> deferred_groups;
  size_t separate_count = 0;
  uint32_t end_index = 0;
  for (size_t index = 0; index < waiters.size(); ++index) {
    Waiter& waiter = waiters[index];
    const uint32_t first_index = std::exchange(end_index, end_index + waiter.id_count);
    if (waiter.lifetime.expired()) continue;
    if (rejection) {
      waiter.on_done(&*rejection);
    } else if (const auto deferral = reply->deferred_appends.find(index); deferral != reply->deferred_appends.end()) {
      STORYLOG_COVER("ids.registration_deferred");
      const bool is_separate = deferral->second == Deferral::kSeparately;
      deferred_groups[is_separate ? 1 + separate_count++ % kMaxSeparateRequestCount : 0].push_back(std::move(waiter));
    } else {
      waiter.check->finish_registration(*reply, first_index, bound);
      waiter.on_done(nullptr);
    }
  }
  for (std::vector<Waiter>& group : deferred_groups) {
    if (!group.empty()) send_request(key, std::move(group), false);
  }
}

void IdRegistrar::refresh_owner_route(PartitionId partition) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now < next_route_refresh_time_) return;
  next_route_refresh_time_ = now + 50ms;
  refresh_route(partition_.keeper, partition, scope_);
}

}  // namespace storylog::keeper
