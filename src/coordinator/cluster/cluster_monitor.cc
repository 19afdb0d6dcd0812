#include "coordinator/cluster/cluster_monitor.h"

#include <algorithm>
#include <functional>

#include "coordinator/cluster/load_averages.h"
#include "metadata/keys.h"
#include "metadata/merger_ranking.h"
#include "metadata/partition_route.h"
#include "metadata/placement.h"
#include "runtime/concurrent_loop.h"
#include "schema/clock_messages.h"
#include "schema/liveness_messages.h"
#include "schema/merger_peer_messages.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kQueryTimeout = 500ms;  // Below the timeout of a client's first attempt.

// After this time, the other coordinators have noticed a crash too.
bool is_unreachable_merger(const NodeStatus& status) {
  return status.node.role == NodeRole::kMerger && !status.is_live && status.absent_for >= kPollInterval * 3 / 2;
}

// Each overload returns whether the node answered.
bool apply_reply(NodeView& node, Result<KeeperLoad> load) {
  const bool has_answered = load.has_value();
  node.load = has_answered ? std::move(*load) : KeeperLoad{};
  return has_answered;
}

// The last status is kept, so that a merger can be removed after it was drained and stopped.
bool apply_reply(NodeView& node, const Result<MergerStatus>& status) {
  node.merger_status.write_delay = {};
  if (!status) return false;
  node.merger_status = *status;
  // Release 0.5.0 does not say which drain it answers.
  if (!status->drain_revision) node.merger_status.drain_revision = node.state_revision;
  return true;
}

bool apply_reply(const NodeView& node, const Result<GetTimeReply>& reply) {
  return reply && reply->node_name == node.status.node.name;
}

}  // namespace

ClusterMonitor::ClusterMonitor(const NodeContext& node, Session& session)
    : runtime_(node.runtime),
      own_name_(node.self.name),
      session_(session),
      nodes_(runtime_, node.metadata, kNodePrefix, std::bind_front(&ClusterMonitor::apply_node_record, this)),
      node_states_(runtime_, node.metadata, kNodeStatePrefix,
                   [this](const NodeStateRecord* previous, const NodeStateRecord* current) {
                     apply_node_state((current != nullptr ? current : previous)->name);
                   }),
      partitions_(runtime_, node.metadata, kPartitionPrefix,
                  std::bind_front(&ClusterMonitor::apply_partition_record, this)) {
  node.server.register_handler<FindLiveMergersRequest>(
      [this](const FindLiveMergersRequest& request, const Responder<FindLiveMergersReply>& responder) {
        FindLiveMergersReply reply;
        for (const auto& [name, peer] : view_.nodes) {
          if (peer.status.is_live && std::ranges::count(request.mergers, peer.status.node.incarnation) > 0)
            reply.mergers.push_back(peer.status.node.incarnation);
        }
        responder.send_reply(reply);
      });
}

bool ClusterMonitor::is_loaded() const {
  return nodes_.is_loaded() && node_states_.is_loaded() && partitions_.is_loaded() &&
         std::ranges::all_of(polls_, [](const auto& entry) { return entry.second.has_result; });
}

void ClusterMonitor::refresh_view(const Callback<void>& callback) {
  const auto refresh_cache = [this](size_t index, const Callback<void>& on_done) {
    if (index == 0) return nodes_.refresh_records(on_done);
    index == 1 ? node_states_.refresh_records(on_done) : partitions_.refresh_records(on_done);
  };
  run_operations(runtime_, 3, 3, scope_.bind(refresh_cache), scope_.bind([=, this](const Result<void>& refreshed) {
    refreshed ? wait_for_first_polls(runtime_.get_monotonic_time(), callback) : callback(refreshed);
  }));
}

void ClusterMonitor::wait_for_first_polls(MonotonicTime call_time, const Callback<void>& callback) {
  const auto is_awaited = [&](const auto& entry) {
    return !entry.second.has_result && entry.second.registration_time <= call_time;
  };
  if (std::ranges::none_of(polls_, is_awaited)) return callback({});
  session_.schedule_task(10ms, scope_.bind([=, this] { wait_for_first_polls(call_time, callback); }));
}

void ClusterMonitor::confirm_unreachable(const NodeRecord& node, const Callback<void>& callback) {
  std::vector<NodeStatus> coordinators = get_coordinators();
  std::erase_if(coordinators,
                [this](const NodeStatus& other) { return !other.is_live || other.node.name == own_name_; });
  const auto ask_coordinator = [this, coordinators, node](size_t index, const Callback<void>& on_done) {
    const NodeRecord& coordinator = coordinators[index].node;
    const auto on_reply = [on_done, node, name = coordinator.name](const Result<FindLiveMergersReply>& reply) {
      if (!reply || reply->mergers.empty()) return on_done({});
      on_done(make_error(ErrorCode::kUnavailable,
                         "node {:?} still answers {}, so it cannot be declared lost; stop it first", node.name, name));
    };
    session_.get_rpc_client().call(coordinator.address, FindLiveMergersRequest{{node.incarnation}}, kQueryTimeout,
                                   on_reply);
  };
  run_operations(runtime_, coordinators.size(), SIZE_MAX, scope_.bind(ask_coordinator), scope_.bind(callback));
}

bool ClusterMonitor::have_run_concurrently(const std::string& first_name, const std::string& second_name) const {
  const PollState& first = polls_.at(first_name);
  const PollState& second = polls_.at(second_name);
  return first.answered_send_time >= second.registration_time && second.answered_send_time >= first.registration_time;
}

void ClusterMonitor::apply_node_record(const NodeRecord* previous, const NodeRecord* current) {
  const std::string& name = (current != nullptr ? current : previous)->name;
  polls_.erase(name);
  view_.nodes.erase(name);
  if (current != nullptr) {
    NodeView& node = view_.nodes[name];
    node.status.node = *current;
    polls_[name].registration_time = runtime_.get_monotonic_time();
    poll_node(node, polls_[name]);
  }
  apply_node_state(name);
}

void ClusterMonitor::apply_node_state(const std::string& name) {
  const NodeStateRecord* record = node_states_.find_record(make_node_state_key(name));
  const NodeState state = record != nullptr ? record->state : NodeState::kActive;
  view_.lost_nodes.erase(name);
  if (const auto node = view_.nodes.find(name); node != view_.nodes.end()) {
    node->second.status.state = state == NodeState::kDraining ? state : NodeState::kActive;
    if (record != nullptr) node->second.removed_disks = record->removed_disks;
    node->second.state_revision = node_states_.get_stored_record(make_node_state_key(name)).revision;
    node->second.is_drain_recorded =
        record != nullptr && record->drained_incarnation == node->second.status.node.incarnation;
  } else if (state == NodeState::kLost || state == NodeState::kRemoved) {
    view_.lost_nodes.insert(name);
  }
  discard_derived_state();
}

void ClusterMonitor::apply_partition_record(const PartitionRecord* previous, const PartitionRecord* current) {
  if (current != nullptr) {
    view_.partitions[current->id] = *current;
    session_.update_route(make_partition_route(*current));
  } else {
    view_.partitions.erase(previous->id);
  }
  load_model_.reset();
}

void ClusterMonitor::poll_nodes(Duration keeper_interval, KeeperAllowances allowances) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration elapsed_time = now - std::exchange(last_poll_time_, now);
  update_load_averages(view_, elapsed_time);
  for (auto& [name, node] : view_.nodes) {
    PollState& poll = polls_.at(name);
    node.status.absent_for = now - poll.first_failure_time.value_or(now);
    node.excluded_for = node.is_excluded() ? node.excluded_for + std::min(elapsed_time, kPollInterval) : 0s;
    const Duration interval = node.status.node.role == NodeRole::kKeeper ? keeper_interval : kPollInterval;
    if (poll.is_pending || (node.status.is_live && now - poll.send_time < interval)) continue;
    const bool has_allowances = allowances.contains(name);
    poll_node(node, poll, {has_allowances, std::move(allowances[name])});
  }
  query_coordinators();
  discard_derived_state();
}

// A merger that accepts connections and can open none is live, but can neither poll nor call its standby.
void ClusterMonitor::delegate_polling(const NodeView& merger) {
  for (const PartitionId partition : merger.merger_status.unlisted_partitions) {
    for (const NodeStatus* standby : sort_mergers(StoryId{partition.value}, get_mergers())) {
      if (!standby->is_live || standby->node.name == merger.status.node.name ||
          share_failure_domain(get_merger_failure_domain(), standby->node, merger.status.node))
        continue;
      session_.get_rpc_client().notify(standby->node.address, DelegatePollingRequest{partition});
      break;
    }
  }
}

void ClusterMonitor::query_coordinators() {
  FindLiveMergersRequest request;
  for (const auto& [name, node] : view_.nodes) {
    if (is_unreachable_merger(node.status)) request.mergers.push_back(node.status.node.incarnation);
  }
  for (const auto& [name, node] : view_.nodes) {
    if (node.status.node.role != NodeRole::kCoordinator || name == own_name_) continue;
    PollState& poll = polls_.at(name);
    if (request.mergers.empty()) poll.live_mergers.clear();
    if (request.mergers.empty() || runtime_.get_monotonic_time() < poll.next_query_time) continue;
    poll.next_query_time = MonotonicTime::max();
    const auto on_reply = [this, &poll](Result<FindLiveMergersReply> reply) {
      poll.live_mergers = reply ? std::move(reply->mergers) : std::vector<IncarnationId>();
      poll.next_query_time = runtime_.get_monotonic_time() + kPollInterval / 2;
      announced_mergers_.reset();
    };
    session_.get_rpc_client().call(node.status.node.address, request, kPollTimeout, poll.scope.bind(on_reply));
  }
}

const std::vector<NodeStatus>& ClusterMonitor::get_announced_mergers() {
  if (announced_mergers_) return *announced_mergers_;
  for (NodeStatus& merger : announced_mergers_.emplace(get_mergers())) {
    const auto reaches_merger = [&](const auto& entry) {
      return std::ranges::count(entry.second.live_mergers, merger.node.incarnation) > 0;
    };
    if (!is_unreachable_merger(merger) || std::ranges::none_of(polls_, reaches_merger)) continue;
    merger.is_live = true;
    merger.absent_for = {};
  }
  return *announced_mergers_;
}

template <typename Request>
void ClusterMonitor::send_poll(NodeView& node, PollState& poll, const Request& request) {
  poll.is_pending = true;
  poll.send_time = runtime_.get_monotonic_time();
  const auto on_reply = [this, &node, &poll](Result<typename Request::Reply> reply) {
    finish_poll(node, poll, apply_reply(node, std::move(reply)) && !view_.has_stalled_disk(node));
    if (node.status.is_live) delegate_polling(node);
  };
  session_.get_rpc_client().call(node.status.node.address, request, kPollTimeout, poll.scope.bind(on_reply));
}

void ClusterMonitor::poll_node(NodeView& node, PollState& poll, const GetKeeperLoadRequest& keeper_request) {
  const NodeRole role = node.status.node.role;
  const std::string& name = node.status.node.name;
  if (role == NodeRole::kKeeper)
    return send_poll(node, poll, GetKeeperLoadRequest{keeper_request.has_allowances, keeper_request.allowances, name});
  if (role == NodeRole::kMerger) return send_poll(node, poll, GetMergerStatusRequest{name});
  send_poll<GetTimeRequest>(node, poll);
}

void ClusterMonitor::finish_poll(NodeView& node, PollState& poll, bool is_live) {
  if (node.status.is_live != is_live) {
    const char* failure = view_.has_stalled_disk(node) ? "stalled by its disk" : "not answering";
    STORYLOG_LOG(kInfo, "node={} is {}", node.status.node.name, is_live ? "live" : failure);
    discard_derived_state();
  }
  poll.is_pending = false;
  poll.has_result = true;
  node.status.is_live = is_live;
  if (is_live) {
    poll.answered_send_time = poll.send_time;
    poll.first_failure_time.reset();
    node.status.absent_for = {};
  } else if (!poll.first_failure_time) {
    // Absence does not count from the last answer, since this process may have been paused.
    poll.first_failure_time = runtime_.get_monotonic_time();
  }
}

LoadModel& ClusterMonitor::get_load_model() {
  if (!load_model_) load_model_.emplace(view_, runtime_.generate_random());
  return *load_model_;
}

FailureDomain ClusterMonitor::get_merger_failure_domain() {
  if (!merger_failure_domain_) merger_failure_domain_ = view_.get_failure_domain(NodeRole::kMerger);
  return *merger_failure_domain_;
}

const std::vector<NodeStatus>& ClusterMonitor::list_nodes(NodeRole role) {
  const auto [entry, is_new] = nodes_by_role_.try_emplace(role);
  if (!is_new) return entry->second;
  for (const auto& [name, node] : view_.nodes) {
    if (node.status.node.role == role) entry->second.push_back(node.status);
  }
  return entry->second;
}

void ClusterMonitor::discard_derived_state() {
  load_model_.reset();
  nodes_by_role_.clear();
  merger_failure_domain_.reset();
  announced_mergers_.reset();
}

}  // namespace storylog
