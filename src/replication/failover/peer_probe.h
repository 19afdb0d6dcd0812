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

  PeerProbe(ReplicaState& state, const std::vector<NodeEndpoint>& nodes) : pending_count_(nodes.size()) {
    const ProbeRequest request{state.key.get_version()};
    const Duration timeout = state.context.options.failover_timeout;
    const bool is_member = find_member(get_active_epoch(state.key.get_record()), state.get_node_name()) != nullptr;
    // See Reconfiguration::may_be_unreachable and must_defer_to_peers.
    const bool must_test_address = !is_member || state.context.has_missed_commits();
    for (const NodeEndpoint& node : nodes) {
      const auto on_reply = scope_.bind([this, &state, index = peers_.size()](Result<ProbeReply> reply) {
        --pending_count_;
        state.schedule_update();
        if (!reply || reply->node_name != peers_[index].node.name) return;
        state.key.adopt_version(reply->version);
        peers_[index].reply = std::move(*reply);
      });
      must_test_address ? state.context.control_rpc.call(node.address, request, timeout, on_reply)
                        : state.context.call_keeper(node, request, timeout, on_reply);
      peers_.push_back({node});
    }
  }

  // In the order of `nodes`.
  const std::vector<Peer>& get_peers() const { return peers_; }
  // Returns whether every keeper has replied or failed.
  bool is_finished() const { return pending_count_ == 0; }

 private:
  std::vector<Peer> peers_;
  size_t pending_count_;
  CallbackScope scope_;
};

}  // namespace storylog
