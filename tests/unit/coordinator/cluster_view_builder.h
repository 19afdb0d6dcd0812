#pragma once

#include <string>

#include "coordinator/balancer/partition_planner.h"

namespace storylog {

// Builds a ClusterView in which the keepers carry out every placement at once.
class ClusterViewBuilder {
 public:
  static constexpr Duration kReplaceAfter = 45s;

  ClusterView& get_view() { return view_; }
  NodeView& get_keeper(int index) { return view_.nodes[get_name(index)]; }
  static std::string get_name(int index) { return fmt::format("keeper-{}", index); }

  // By default, each keeper has a machine of its own.
  void add_keeper(int index, const std::string& zone = "", const std::string& machine = "") {
    const std::string name = get_name(index);
    get_keeper(index).status = {
        .node = {.name = name, .address = name + ":1", .zone = zone, .machine = machine.empty() ? name : machine},
        .is_live = true};
  }

  void start_keepers(int keeper_count) {
    for (int index = 0; index < keeper_count; ++index) add_keeper(index);
    apply_all_plans();
  }

  void stop_keeper(int index, Duration absent_for) {
    NodeView& keeper = get_keeper(index);
    keeper.status.is_live = false;
    keeper.status.absent_for = absent_for;
    keeper.load = {};
  }

  std::vector<PartitionRecord> plan_changes() const { return plan_partitions(view_, kReplaceAfter, 25); }

  // Returns the number of changed records.
  size_t apply_plan() {
    const std::vector<PartitionRecord> changes = plan_changes();
    for (const PartitionRecord& partition : changes) view_.partitions[partition.id] = partition;
    activate_epochs();
    return changes.size();
  }

  void apply_all_plans() {
    while (apply_plan() > 0) {
    }
  }

  // Gives each partition an epoch of one live assignee per machine, which have all caught up.
  void activate_epochs() {
    for (auto& [name, node] : view_.nodes) node.load = {};
    for (auto& [id, partition] : view_.partitions) {
      EpochRecord epoch{.number = {++partition.last_claimed_epoch.value}};
      std::set<std::string> machines;
      for (const NodeEndpoint& assignee : partition.assignees) {
        if (!view_.is_live(assignee.name) || !machines.insert(view_.nodes[assignee.name].status.node.machine).second)
          continue;
        view_.nodes[assignee.name].load.partitions.push_back({id, epoch.number, epoch.members.empty(), true});
        epoch.members.push_back({assignee});
      }
      if (!epoch.members.empty()) partition.epochs = {epoch};
    }
  }

 private:
  ClusterView view_;
};

}  // namespace storylog
