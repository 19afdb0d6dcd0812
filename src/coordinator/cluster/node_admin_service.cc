#include "coordinator/cluster/node_admin_service.h"

#include <algorithm>

#include "coordinator/change_counts.h"
#include "coordinator/cluster/cluster_status.h"
#include "coordinator/cluster/machine_checks.h"
#include "core/names.h"
#include "metadata/keys.h"
#include "metadata/machine.h"

namespace storylog {
namespace {

bool is_active_peer(const NodeStatus& other, const NodeRecord& node) {
  return other.node.role == node.role && other.node.name != node.name && other.is_live &&
         other.state == NodeState::kActive;
}

// Every event needs two keepers, and every segment two mergers.
Result<void> validate_drain(const ClusterView& view, const NodeRecord& node) {
  const auto remaining_count =
      std::ranges::count_if(view.nodes, [&](const auto& entry) { return is_active_peer(entry.second.status, node); });
  const int required_count = node.role == NodeRole::kCoordinator ? 1 : 2;
  if (remaining_count >= required_count) return validate_remaining_machines(view, node);
  return make_error(ErrorCode::kInvalidArgument,
                    "draining node {:?} would leave {} live and active {}s; the minimum is {}", node.name,
                    remaining_count, get_role_name(node.role), required_count);
}

// A node counts as live until its poll fails. If its machine reboots and a second node registers before that, their
// boot ids differ. Checks the two nodes on whose machines list_drain_conditions relies. The client retries the error.
Result<void> confirm_remaining_machines(const ClusterMonitor& cluster, const NodeRecord& node) {
  if (node.role == NodeRole::kCoordinator) return {};
  const NodeRecord* first = nullptr;
  for (const auto& [name, other] : cluster.get_view().nodes) {
    if (!is_active_peer(other.status, node)) continue;
    if (first == nullptr) first = &other.status.node;
    if (is_same_machine(*first, other.status.node)) continue;
    const bool has_labels = !first->machine.empty() && !other.status.node.machine.empty();
    if (has_labels || cluster.have_run_concurrently(first->name, name)) break;
    return make_error(ErrorCode::kUnavailable,
                      "cannot drain node {:?} yet: no poll has confirmed that {:?} and {:?} are on different machines",
                      node.name, first->name, name);
  }
  return {};
}

// A drained coordinator still serves, so it is needed again if the active ones have failed since.
Result<void> validate_removal(const ClusterView& view, const NodeRecord& node) {
  return node.role == NodeRole::kCoordinator ? validate_drain(view, node) : Result<void>();
}

Result<NodeState> choose_node_state(const ClusterMonitor& cluster, const NodeView& node, NodeChange change) {
  const ClusterView& view = cluster.get_view();
  const NodeStatus& status = node.status;
  switch (change) {
    case NodeChange::kReadmit:
      break;
    case NodeChange::kCancelDrain:
      return NodeState::kActive;
    case NodeChange::kRemoveLost:
      if (!status.is_live) return NodeState::kLost;
      return make_error(ErrorCode::kInvalidArgument, "node {:?} is live, so it cannot be declared lost",
                        status.node.name);
    case NodeChange::kDrain:
    case NodeChange::kRemove:
      if (status.state == NodeState::kActive) {
        if (auto valid = validate_drain(view, status.node); !valid) return valid.error();
        if (auto confirmed = confirm_remaining_machines(cluster, status.node); !confirmed) return confirmed.error();
      } else if (change == NodeChange::kRemove) {
        if (auto valid = validate_removal(view, status.node); !valid) return valid.error();
      }
      return change == NodeChange::kRemove && view.is_drained(node) ? NodeState::kRemoved : NodeState::kDraining;
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown node change {}", static_cast<int>(change));
}

using NodeStateChange = std::function<bool(NodeStateRecord&, Transaction&)>;

// Returns conditions on the states of enough active nodes to justify validate_drain: the first two, the first on
// another machine, and the first in another zone. Concurrent drains therefore cannot each count on the other's node.
std::vector<Transaction::Condition> list_drain_conditions(const ClusterMonitor& cluster, const NodeRecord& node) {
  std::vector<Transaction::Condition> conditions;
  const NodeRecord* first = nullptr;
  bool has_second_machine = false;
  bool has_second_zone = false;
  size_t node_count = 0;
  for (const auto& [name, other] : cluster.get_view().nodes) {
    if (!is_active_peer(other.status, node)) continue;
    if (first == nullptr) first = &other.status.node;
    const bool adds_machine = !has_second_machine && !is_same_machine(*first, other.status.node);
    const bool adds_zone = !has_second_zone && first->zone != other.status.node.zone;
    if (node_count >= 2 && !adds_machine && !adds_zone) continue;
    ++node_count;
    has_second_machine |= adds_machine && first != &other.status.node;
    has_second_zone |= adds_zone;
    const std::string state_key = make_node_state_key(name);
    const std::string node_key = make_node_key(name);
    conditions.push_back({state_key, cluster.get_node_states().get_stored_record(state_key).revision});
    conditions.push_back({node_key, cluster.get_node_records().get_stored_record(node_key).revision});
  }
  return conditions;
}

// The same transaction unregisters a removed or lost node. It requires the registration on which the decision rests,
// so a delayed change can neither undo a removal nor apply to a later start of the node. That the node is drained holds
// only for the state record that the view has.
NodeStateChange make_state_change(const ClusterMonitor& cluster, const NodeStatus& status, NodeState state,
                                  bool removes_node) {
  const std::string node_key = make_node_key(status.node.name);
  const ClusterView& view = cluster.get_view();
  // A stopped merger cannot report this to another coordinator, or to this one after a restart.
  const bool is_drained_merger =
      status.node.role == NodeRole::kMerger && view.is_drained(view.nodes.at(status.node.name));
  const bool needs_drain = state == NodeState::kRemoved || (is_drained_merger && state == NodeState::kDraining);
  const NodeStateRecord* cached = cluster.get_node_states().find_record(make_node_state_key(status.node.name));
  const uint64_t cached_change_count = cached != nullptr ? cached->change_count : 0;
  return [=, revision = cluster.get_node_records().get_stored_record(node_key).revision,
          drain_conditions = list_drain_conditions(cluster, status.node)](NodeStateRecord& record,
                                                                          Transaction& transaction) {
    const bool is_draining = record.state == NodeState::kDraining;
    if (state == NodeState::kActive && !is_draining) return false;
    if (needs_drain && record.change_count != cached_change_count) return false;
    if (!is_draining && state != NodeState::kLost) {
      if (status.state == NodeState::kDraining) return false;  // The view is outdated, so no drain was validated.
      transaction.conditions = drain_conditions;
    }
    const std::string previous_bytes = serialize(record);
    record.state = state;
    record.is_removal_pending = removes_node && state == NodeState::kDraining;
    const bool records_drain = is_drained_merger && is_draining && state == NodeState::kDraining;
    record.drained_incarnation = records_drain ? status.node.incarnation : IncarnationId();
    if (record.is_removal()) {
      record.is_readmitted = false;
      if (std::ranges::count(record.removed_disks, status.node.disk) == 0)
        record.removed_disks.push_back(status.node.disk);
      transaction.writes.push_back({node_key, std::nullopt});
    }
    transaction.conditions.push_back({node_key, revision});
    return serialize(record) != previous_bytes;
  };
}

// Sets whether a removed node may register again.
NodeStateChange make_admission_change(bool is_readmitted) {
  return [is_readmitted](NodeStateRecord& record, Transaction& transaction) {
    if (!record.is_removal() || record.is_readmitted == is_readmitted) return false;
    record.is_readmitted = is_readmitted;
    if (!is_readmitted) transaction.conditions.push_back({make_node_key(record.name), Revision{}});
    return true;
  };
}

// Creates no record for a name that is not registered.
RecordMutation<NodeStateRecord> make_mutation(const std::string& name, bool is_registered, const ChangeGuard& guard,
                                              const NodeStateChange& change) {
  return [=](std::optional<NodeStateRecord>& record, Transaction& transaction) {
    NodeStateRecord changed = record.value_or(NodeStateRecord{name});
    const auto apply_change = [&](NodeStateRecord& copy) {
      const bool is_changed = change(copy, transaction);
      if (!is_changed) transaction = {};
      return is_changed;
    };
    if ((!record && !is_registered) || !guard.apply_change(changed, apply_change)) return false;
    record = std::move(changed);
    return true;
  };
}

// Returns a drained node whose removal was requested, or null.
const NodeView* find_removable_node(const ClusterMonitor& cluster) {
  const ClusterView& view = cluster.get_view();
  for (const auto& [name, node] : view.nodes) {
    if (!view.is_drained(node) || !validate_removal(view, node.status.node)) continue;
    const NodeStateRecord* record = cluster.get_node_states().find_record(make_node_state_key(name));
    if (record != nullptr && record->is_removal_pending) return &node;
  }
  return nullptr;
}

}  // namespace

NodeAdminService::NodeAdminService(CoordinatorContext& context) : context_(context) {
  context.register_view_handler<ChangeNodeRequest>(std::bind_front(&NodeAdminService::handle_request, this));
  // Like the status, it reports this coordinator's observations, which operators need most while etcd is down.
  context.node.server.register_handler<ListNodesRequest>(
      [this](ListNodesRequest, const Responder<ListNodesReply>& responder) {
        constexpr Duration kRefreshTimeout = 500ms;
        const Task send_reply = scope_.bind([this, responder, is_sent = std::make_shared<bool>()] {
          if (!std::exchange(*is_sent, true)) responder.send_reply({describe_nodes(context_.cluster.get_view())});
        });
        context_.session.schedule_task(kRefreshTimeout, send_reply);
        context_.cluster.refresh_view([send_reply](const Result<void>& /*refreshed*/) { send_reply(); });
      });
}

// The cached partitions may be older than the cached drain. The next round repeats a failed removal.
void NodeAdminService::finish_removals() {
  if (is_removing_ || find_removable_node(context_.cluster) == nullptr) return;
  is_removing_ = true;
  context_.cluster.refresh_view(scope_.bind([this](const Result<void>& refreshed) {
    const NodeView* node = refreshed ? find_removable_node(context_.cluster) : nullptr;
    is_removing_ = node != nullptr;
    if (!is_removing_) return;
    const std::string& name = node->status.node.name;
    const NodeStateChange change = make_state_change(context_.cluster, node->status, NodeState::kRemoved, true);
    update_record<NodeStateRecord>(context_.node.metadata, scope_, make_node_state_key(name),
                                   make_mutation(name, true, ChangeGuard(std::nullopt), change),
                                   [this](const Result<StoredRecord<NodeStateRecord>>&) { is_removing_ = false; });
  }));
}

// The client retries the error, because the other coordinators may only be about to notice the node's failure.
void NodeAdminService::handle_request(const ChangeNodeRequest& request, const Responder<ChangeNodeReply>& responder) {
  const NodeView* node = context_.cluster.get_view().find_node(request.name);
  if (request.change != NodeChange::kRemoveLost || node == nullptr || node->status.is_live)
    return change_node(request, responder);
  const auto on_confirmed = [=, this, incarnation = node->status.node.incarnation](const Result<void>& confirmed) {
    if (!confirmed) return responder.send_error(confirmed.error());
    const NodeView* current = context_.cluster.get_view().find_node(request.name);
    if (current == nullptr || current->status.node.incarnation == incarnation) return change_node(request, responder);
    responder.send_error(make_error(ErrorCode::kUnavailable, "node {:?} has just restarted", request.name));
  };
  context_.cluster.confirm_unreachable(node->status.node, scope_.bind(on_confirmed));
}

void NodeAdminService::change_node(const ChangeNodeRequest& request, const Responder<ChangeNodeReply>& responder) {
  if (auto valid = validate_name("node name", request.name); !valid) return responder.send_error(valid.error());
  using Stored = Result<StoredRecord<NodeStateRecord>>;
  const ClusterView& view = context_.cluster.get_view();
  const NodeView* node = view.find_node(request.name);
  const auto update_state = [&](const NodeStateChange& change,
                                const Callback<StoredRecord<NodeStateRecord>>& callback) {
    const ChangeGuard guard(request.change_count);
    update_record<NodeStateRecord>(context_.node.metadata, scope_, make_node_state_key(request.name),
                                   make_mutation(request.name, node != nullptr, guard, change),
                                   guard.guard_callback(callback));
  };
  if (node == nullptr || request.change == NodeChange::kReadmit) {
    const Error not_found = make_error(ErrorCode::kNotFound, "node {:?} is not registered", request.name);
    if (request.change == NodeChange::kDrain || request.change == NodeChange::kCancelDrain)
      return responder.send_error(not_found);
    const auto on_updated = [responder, not_found, is_registered = node != nullptr](const Stored& stored) {
      if (!stored) return responder.send_error(stored.error());
      const bool is_removed = stored->record && stored->record->is_removal();
      is_registered || is_removed ? responder.send_reply({.is_finished = true}) : responder.send_error(not_found);
    };
    return update_state(make_admission_change(request.change == NodeChange::kReadmit), on_updated);
  }
  const Result<NodeState> state = choose_node_state(context_.cluster, *node, request.change);
  if (!state) return responder.send_error(state.error());
  const ChangeNodeReply reply{.is_finished = *state != NodeState::kDraining || view.is_drained(*node)};
  update_state(make_state_change(context_.cluster, node->status, *state, request.change == NodeChange::kRemove),
               [=](const Stored& stored) {
                 if (!stored) return responder.send_error(stored.error());
                 if (*state == NodeState::kActive || (stored->record && stored->record->state == *state))
                   return responder.send_reply(reply);
                 responder.send_error(
                     make_error(ErrorCode::kUnavailable, "the state of node {:?} has just changed", request.name));
               });
}

}  // namespace storylog
