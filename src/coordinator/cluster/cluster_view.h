#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "metadata/placement.h"
#include "replication/failover/membership.h"
#include "schema/coordinator_messages.h"
#include "schema/keeper_control_messages.h"
#include "schema/merger_messages.h"

namespace storylog {

constexpr size_t kAssigneeCount = 3;
constexpr size_t kMinAssigneeCount = 2;

// Exponential moving averages of a keeper's reports. See update_load_averages.
struct LoadAverages {
  double utilization = 0;  // Without stolen time.
  double work_rate = 0;
  double stolen_share = 0;
  double backlog_seconds = 0;  // How long events wait in the writers because of this keeper.
  // These omit the reports in which the keeper's own load was high.
  double normal_stolen_share = 0;
  double normal_latency_seconds = 0;  // The timer delay plus the commit latency.
};

struct NodeView {
  NodeStatus status;
  KeeperLoad load;  // Empty unless the node is a live keeper.
  LoadAverages averages;
  Duration remaining_slow_time{};
  Revision state_revision;         // Of its NodeStateRecord.
  bool is_drain_recorded = false;  // NodeStateRecord::drained_incarnation is the registered one.
  MergerStatus merger_status;
  std::vector<DiskId> removed_disks;  // See NodeStateRecord.
  Duration excluded_for{};            // For how long is_excluded has held.

  // Returns whether the node is a keeper that lacks disk space or memory, and all partitions run without it.
  bool is_excluded() const {
    return !load.back_pressure_cause.empty() && std::ranges::none_of(load.partitions, &PartitionLoad::is_caught_up);
  }
  // Returns whether the node is a keeper that would be much slower than the others at the same load.
  bool is_slow() const { return remaining_slow_time > 0s; }
  // Returns whether the node is a keeper that may get more partitions.
  bool is_available_keeper() const {
    return status.node.role == NodeRole::kKeeper && status.is_live && status.state == NodeState::kActive;
  }
};

// A leader measures its load anew in each epoch, so the last earlier measurement applies until that has settled.
struct SettledLoad {
  Epoch epoch;
  Duration epoch_age{};  // For how long the leader has reported `epoch`.
  double work_rate = 0;
};

// What one coordinator knows of the nodes and partitions. Any part may be stale.
struct ClusterView {
  std::map<std::string, NodeView, std::less<>> nodes;  // The registered ones.
  std::set<std::string, std::less<>> lost_nodes;       // Removed or declared lost, and not registered again.
  std::map<PartitionId, PartitionRecord> partitions;
  std::map<PartitionId, SettledLoad> settled_loads;  // See update_load_averages.

  const NodeView* find_node(std::string_view name) const;
  NodeRecordList list_node_records() const;
  // See select_failure_domain. The zone is established while it is the failure domain of any partition.
  FailureDomain get_failure_domain(NodeRole role = NodeRole::kKeeper) const;
  bool is_live(std::string_view name) const;
  // Returns whether the node is a merger whose disk has stalled while that of a live one has not.
  bool has_stalled_disk(const NodeView& node) const;

  // Returns whether the leader of the partition's active epoch is live, and has not restarted.
  bool has_live_leader(const PartitionRecord& partition) const;
  // Returns the report of the partition's live leader, or null.
  const PartitionLoad* find_leader_load(const PartitionRecord& partition) const;
  // Returns whether the keeper is a member of the partition's active epoch and reports that it has the whole log.
  bool is_caught_up(const PartitionRecord& partition, std::string_view keeper_name) const;
  // Returns whether the node is draining, and nothing depends on its disk any more.
  bool is_drained(const NodeView& node) const;
};

}  // namespace storylog
