#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/session.h"
#include "coordinator/balancer/load_model.h"
#include "coordinator/cluster/cluster_view.h"
#include "metadata/record_cache.h"
#include "role/node_context.h"

namespace storylog {

using KeeperAllowances = std::map<std::string, std::vector<QuotaAllowance>>;  // By keeper name.

// Keeps a ClusterView, and the routes of `session`, up to date: watches the node and partition records, and polls
// every registered node. A node is live if it answered its last poll, unless it is a merger with a stalled disk.
class ClusterMonitor {
 public:
  ClusterMonitor(const NodeContext& node, Session& session);

  // Polls the nodes that are not live, or were last polled at least their interval ago. Call it several times a second.
  // The poll of a keeper delivers its element of `allowances`, if there is one.
  void poll_nodes(Duration keeper_interval, KeeperAllowances allowances);

  // Returns whether the records are loaded, and the first poll of every node has ended.
  bool is_loaded() const;

  // Succeeds once the view has every record that was committed before the call, and every node's first poll has ended.
  void refresh_view(const Callback<void>& callback);

  // Yields kUnavailable if `node` is live according to another coordinator that answers in time.
  void confirm_unreachable(const NodeRecord& node, const Callback<void>& callback);

  // Returns whether both registered nodes have answered a poll that was sent after both had registered.
  bool have_run_concurrently(const std::string& first_name, const std::string& second_name) const;

  const ClusterView& get_view() const { return view_; }
  const RecordCache<NodeRecord>& get_node_records() const { return nodes_; }
  const RecordCache<NodeStateRecord>& get_node_states() const { return node_states_; }
  RecordCache<PartitionRecord>& get_partition_records() { return partitions_; }

  // These are computed at most once between two calls of poll_nodes, unless a node appears or disappears.
  LoadModel& get_load_model();
  const std::vector<NodeStatus>& get_mergers() { return list_nodes(NodeRole::kMerger); }
  const std::vector<NodeStatus>& get_coordinators() { return list_nodes(NodeRole::kCoordinator); }
  FailureDomain get_merger_failure_domain();
  // Like get_mergers, but one that only another coordinator reaches is live too. Clients and other nodes get this list,
  // so that one coordinator's bad link neither hides a merger from them nor makes them disagree.
  const std::vector<NodeStatus>& get_announced_mergers();

 private:
  struct PollState {
    MonotonicTime registration_time;  // When this coordinator received the node's record.
    MonotonicTime send_time;
    std::optional<MonotonicTime> answered_send_time;  // The `send_time` of the last poll that found the node live.
    std::optional<MonotonicTime> first_failure_time;
    bool is_pending = false;
    bool has_result = false;
    // Of a coordinator: which of the mergers that do not answer this one are live there.
    std::vector<IncarnationId> live_mergers;
    MonotonicTime next_query_time;
    CallbackScope scope;
  };

  void apply_node_record(const NodeRecord* previous, const NodeRecord* current);
  void apply_node_state(const std::string& name);
  void apply_partition_record(const PartitionRecord* previous, const PartitionRecord* current);
  void poll_node(NodeView& node, PollState& poll, const GetKeeperLoadRequest& keeper_request = {});
  template <typename Request>
  void send_poll(NodeView& node, PollState& poll, const Request& request = {});
  void finish_poll(NodeView& node, PollState& poll, bool is_live);
  void wait_for_first_polls(MonotonicTime call_time, const Callback<void>& callback);
  void query_coordinators();
  void delegate_polling(const NodeView& merger);
  const std::vector<NodeStatus>& list_nodes(NodeRole role);
  void discard_derived_state();

  Runtime& runtime_;
  std::string own_name_;
  Session& session_;
  ClusterView view_;
  std::map<std::string, PollState> polls_;
  MonotonicTime last_poll_time_ = runtime_.get_monotonic_time();
  std::optional<LoadModel> load_model_;
  std::map<NodeRole, std::vector<NodeStatus>> nodes_by_role_;
  std::optional<std::vector<NodeStatus>> announced_mergers_;
  std::optional<FailureDomain> merger_failure_domain_;
  RecordCache<NodeRecord> nodes_;
  RecordCache<NodeStateRecord> node_states_;
  RecordCache<PartitionRecord> partitions_;
  CallbackScope scope_;
};

}  // namespace storylog
