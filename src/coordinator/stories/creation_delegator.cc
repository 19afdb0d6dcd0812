#include "coordinator/stories/creation_delegator.h"

#include "core/coverage.h"
#include "core/hash.h"
#include "core/names.h"
#include "schema/clock_messages.h"

namespace storylog {
namespace {

// Taking over from a creator that is only busy would add to its delay, so a probe tells it from one that is paused.
constexpr Duration kDelegationTimeout = 2500ms;
constexpr Duration kProbeDelay = 30ms;
constexpr Duration kProbeTimeout = 150ms;
constexpr Duration kExclusionDuration = 3s;  // Until the polls of the ClusterMonitor have failed too.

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
  creator.pending_callbacks[++last_request_number_] = callback;
  schedule_probe(address);
  const auto on_reply = [this, &creator, number = last_request_number_](const Result<DelegateCreationReply>& reply) {
    if (reply) {
      creator.reply_time = context_.node.runtime.get_monotonic_time();
      context_.stories.observe_story(reply->record, reply->revision);
    } else {
      STORYLOG_COVER("coordinator.delegation_failed");
    }
    const bool exceeds_quota = !reply && reply.error().code == ErrorCode::kQuotaExceeded;
    if (const auto pending = creator.pending_callbacks.extract(number))
      pending.mapped()(exceeds_quota ? reply.error() : Result<void>());
  };
  context_.session.get_rpc_client().call(address, request, kDelegationTimeout, scope_.bind(on_reply));
}

void CreationDelegator::schedule_probe(const Address& address) {
  Creator& creator = creators_[address];
  if (creator.pending_callbacks.empty() || std::exchange(creator.is_probing, true)) return;
  const auto on_reply = [this, &creator, address](const Result<GetTimeReply>& reply) {
    creator.is_probing = false;
    const MonotonicTime now = context_.node.runtime.get_monotonic_time();
    if (reply || now - creator.reply_time < kProbeTimeout) return schedule_probe(address);
    creator.excluded_until = now + kExclusionDuration;
    for (const auto& [number, callback] : std::exchange(creator.pending_callbacks, {})) callback({});
  };
  context_.session.schedule_task(kProbeDelay, scope_.bind([this, address, on_reply] {
    context_.session.get_rpc_client().call(address, GetTimeRequest{}, kProbeTimeout, scope_.bind(on_reply));
  }));
}

void CreationDelegator::delegate_creation(const DelegateCreationRequest& request, Callback<void> on_finished) {
  requests_.join_request(request.path, std::bind_front(&CreationDelegator::send_request, this, request),
                         std::move(on_finished));
}

}  // namespace storylog
