#include "coordinator/stories/creation_delegator.h"

#include "core/coverage.h"
#include "core/hash.h"
#include "core/names.h"
#include "schema/clock_messages.h"

namespace storylog {
namespace {

// Taking over from a creator that is only busy would add to its delay, so a probe tells it from one that is paused.
constexpr Duration kDelegationTimeout = 2500ms;
constexpr Duration kProbeDelay = 200ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kExclusionDuration = 3s;  // Until the polls of the ClusterMonitor have failed too.

}  // namespace

// Rendezvous hashing.
const NodeRecord& CreationDelegator::find_creator(std::string_view path) {
  const uint64_t seed = compute_hash64(get_chronicle_name(path));
  const NodeRecord* creator = &context_.node.self;
  const bool is_silence_recent = context_.node.runtime.get_monotonic_time() - silence_time_ < kExclusionDuration;
  for (const NodeStatus& coordinator : context_.cluster.get_coordinators()) {
    if (is_silence_recent && coordinator.node.address == silent_creator_) continue;
    if (coordinator.is_live && compute_hash64(coordinator.node.name, seed) < compute_hash64(creator->name, seed)) {
      creator = &coordinator.node;
    }
  }
  return *creator;
}

void CreationDelegator::send_request(const DelegateCreationRequest& request, const Callback<void>& callback) {
  const Address address = find_creator(request.path).address;
  const auto finish_once = [callback, is_finished = std::make_shared<bool>()] {
    if (!std::exchange(*is_finished, true)) callback({});
  };
  const auto send_probe = [this, address](Callback<GetTimeReply> on_reply) {
    context_.session.get_rpc_client().call(address, GetTimeRequest{}, kProbeTimeout, std::move(on_reply));
  };
  const std::shared_ptr<Timer> probe_timer = context_.node.runtime.create_timer();
  probe_timer->start(kProbeDelay, scope_.bind([=, this] {
    probes_.join_request(address, send_probe, [=, this](const Result<GetTimeReply>& reply) {
      if (reply) return;
      silent_creator_ = address;
      silence_time_ = context_.node.runtime.get_monotonic_time();
      finish_once();
    });
  }));
  const auto on_reply = [=, this](const Result<DelegateCreationReply>& reply) {
    probe_timer->cancel();
    if (reply) {
      context_.stories.observe_story(reply->record, reply->revision);
    } else {
      STORYLOG_COVER("coordinator.delegation_failed");
    }
    finish_once();
  };
  context_.session.get_rpc_client().call(address, request, kDelegationTimeout, scope_.bind(on_reply));
}

void CreationDelegator::delegate_creation(const DelegateCreationRequest& request, Task on_finished) {
  requests_.join_request(request.path, std::bind_front(&CreationDelegator::send_request, this, request),
                         [on_finished = std::move(on_finished)](const Result<void>& /*result*/) { on_finished(); });
}

}  // namespace storylog
