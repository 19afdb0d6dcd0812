#include "coordinator/stories/creation_delegator.h"

#include "core/coverage.h"
#include "core/hash.h"
#include "core/names.h"
#include "runtime/post_result.h"
#include "schema/clock_messages.h"

namespace storylog {
namespace {

// Taking over from a creator that is only busy would add to its delay, so a probe tells it from one that is paused.
constexpr Duration kDelegationTimeout = 2500ms;
constexpr Duration kProbeDelay = 30ms;
constexpr Duration kExclusionDuration = 3s;  // Until the polls of the ClusterMonitor have failed too.
constexpr size_t kMaxRunningCountPerChronicle = 1024;
constexpr size_t kMaxPendingCountPerChronicle = 32'768;

}  // namespace

// Rendezvous hashing.
const NodeRecord& CreationDelegator::find_creator(std::string_view path) {
  const uint64_t seed = compute_hash64(get_chronicle_name(path));
  const NodeRecord* creator = &context_.node.self;
  const MonotonicTime now = context_.node.runtime.get_monotonic_time();
  for (const NodeStatus& coordinator : context_.cluster.get_coordinators()) {
    if (now < creators_[coordinator.node.address].excluded_until) continue;
    if (coordinator.is_live && compute_hash64(coordinator.node.name, seed) < compute_hash64(creator->name, seed)) {
      creator = &coordinator.node;
    }
  }
  return *creator;
}

void CreationDelegator::send_request(const DelegateCreationRequest& request, const Callback<void>& callback) {
  const Address address = find_creator(request.path).address;
  Creator& creator = creators_[address];
  creator.pending_delegations[++last_request_number_] = {request, callback};
  if (address != context_.node.self.address) schedule_probe(address);
  context_.session.get_rpc_client().call(
      address, request, kDelegationTimeout,
      scope_.bind(std::bind_front(&CreationDelegator::handle_reply, this, std::ref(creator), last_request_number_,
                                  context_.node.runtime.get_monotonic_time())));
}

void CreationDelegator::handle_reply(Creator& creator, uint64_t request_number, MonotonicTime send_time,
                                     const Result<DelegateCreationReply>& reply) {
  const MonotonicTime now = context_.node.runtime.get_monotonic_time();
  if (reply) {
    creator.reply_time = now;
    creator.excluded_until = {};
    context_.stories.observe_story(reply->record, reply->revision);
  } else {
    STORYLOG_COVER("coordinator.delegation_failed");
  }
  const auto pending = creator.pending_delegations.extract(request_number);
  if (!pending) return;
  const auto& [request, callback] = pending.mapped();
  if (reply) return callback({});
  if (is_refusal(reply.error())) return callback(reply.error());
  // A creator that finishes other stories is busy. Its own timeouts bound the repetitions.
  const bool is_busy = now - send_time >= kDelegationTimeout && creator.reply_time > send_time;
  is_busy ? send_request(request, callback) : callback(reply.error());
}

void CreationDelegator::schedule_probe(const Address& address) {
  Creator& creator = creators_[address];
  if (creator.pending_delegations.empty() || std::exchange(creator.is_probing, true)) return;
  const Duration timeout = creator.probe_timeout.get_timeout(context_.node.runtime.get_monotonic_time());
  const auto on_reply = [this, &creator, address, timeout](const Result<GetTimeReply>& reply) {
    creator.is_probing = false;
    const MonotonicTime now = context_.node.runtime.get_monotonic_time();
    if (reply || now - creator.reply_time < timeout) return schedule_probe(address);
    creator.excluded_until = now + kExclusionDuration;
    creator.probe_timeout.record_failover(now);
    for (const auto& [number, delegation] : std::exchange(creator.pending_delegations, {}))
      send_request(delegation.request, delegation.callback);
  };
  context_.session.schedule_task(kProbeDelay, scope_.bind([this, address, timeout, on_reply] {
    context_.session.get_rpc_client().call(address, GetTimeRequest{}, timeout, scope_.bind(on_reply));
  }));
}

void CreationDelegator::delegate_creation(const DelegateCreationRequest& request, Callback<void> on_finished) {
  // A chronicle's creations wait for its registry, which therefore must not queue behind them.
  const std::string name =
      is_registry_path(request.path) ? request.path : std::string(get_chronicle_name(request.path));
  auto& queue = queues_.try_emplace(name, kMaxRunningCountPerChronicle).first->second;
  if (queue.get_requests().size() >= kMaxPendingCountPerChronicle) {
    return post_result(context_.node.runtime, scope_.bind(std::move(on_finished)),
                       make_error(ErrorCode::kOverloaded, "chronicle {:?} has {} pending story creations", name,
                                  kMaxPendingCountPerChronicle));
  }
  const auto erase_empty_queue = [this, name] {
    const auto entry = queues_.find(name);
    if (entry != queues_.end() && entry->second.get_requests().empty()) queues_.erase(entry);
  };
  // Only first appends share a request, because the result of an explicit creation depends on its arguments.
  const std::string key = request.settings ? fmt::format("{} {}", request.path, ++last_request_number_) : request.path;
  queue.join_request(
      key, std::bind_front(&CreationDelegator::send_request, this, request),
      [this, &queue, erase_empty_queue, on_finished = std::move(on_finished)](const Result<void>& result) {
        if (queue.get_requests().empty()) context_.node.runtime.post_task(scope_.bind(erase_empty_queue));
        on_finished(result);
      });
}

}  // namespace storylog
