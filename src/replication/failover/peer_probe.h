#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "replication/failover/membership.h"
#include "replication/replica_state.h"

namespace storylog {

// Asks several keepers for their status in parallel, and adopts any newer partition record that they know.
// Each reply schedules an update of the replica.
class PeerProbe {
 public:
  struct Peer {
    NodeEndpoint node;
    std::optional<ProbeReply> reply;
  };

  PeerProbe(ReplicaState& state, const std::vector<NodeEndpoint>& nodes) : state_(state), pending_count_(nodes.size()) {
    for (const NodeEndpoint& node : nodes) {
      peers_.push_back({node});
      send_request(peers_.size() - 1, /*may_retry=*/true);
    }
  }

  // In the order of `nodes`.
  const std::vector<Peer>& get_peers() const { return peers_; }
  // Returns whether every keeper has replied or failed.
  bool is_finished() const { return pending_count_ == 0; }

 private:
  void send_request(size_t index, bool may_retry) {
    ReplicationContext& context = state_.context;
    const Duration timeout = context.options.failover_timeout + context.link_delay;
    const auto on_reply =
        scope_.bind([=, this, deadline = context.get_monotonic_time() + timeout](Result<ProbeReply> reply) {
          // What has reset the leader's connection may have reset this one, and only a new one shows that it is dead.
          const bool was_reset = !reply && reply.error().code == ErrorCode::kOutcomeUnknown &&
                                 state_.context.get_monotonic_time() < deadline;
          if (was_reset && may_retry) return send_request(index, /*may_retry=*/false);
          --pending_count_;
          state_.schedule_update();
          if (!reply || reply->node_name != peers_[index].node.name) return;
          state_.key.adopt_version(reply->version);
          peers_[index].reply = std::move(*reply);
        });
    const ProbeRequest request{state_.key.get_version()};
    const bool is_member = find_member(get_active_epoch(state_.key.get_record()), state_.get_node_name()) != nullptr;
    // See Reconfiguration::may_be_unreachable and must_defer_to_peers.
    const bool must_test_address = !is_member || context.has_missed_commits();
    const NodeEndpoint& node = peers_[index].node;
    must_test_address ? context.control_rpc.call(node.address, request, timeout, on_reply)
                      : context.call_keeper(node, request, timeout, on_reply);
  }

  ReplicaState& state_;
  std::vector<Peer> peers_;
  size_t pending_count_;
  CallbackScope scope_;
};

}  // namespace storylog
