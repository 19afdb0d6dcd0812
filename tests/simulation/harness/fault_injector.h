#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {

// Injects overlapping faults, of a random subset of kinds, each of which heals by itself. Unless the scenario exceeds
// the fault model, the damaged disks of each role are in one failure domain.
class FaultInjector {
 public:
  // Every fault heals by the injector's own timers within this time, whatever the cluster does.
  static constexpr Duration kMaxFaultDuration = 66s;

  // Every host must have been started.
  FaultInjector(Simulator& simulator, const Scenario& scenario, SimulatedCluster& cluster,
                ClusterOperator& cluster_operator);

  void inject_random_fault();
  // Deletes or corrupts a random object, which exceeds the fault model. Ignores its arguments.
  void damage_archive(Host& host, Duration duration);
  bool has_active_faults() const { return active_fault_count_ > 0; }

 private:
  struct FaultKind {
    std::string_view name;
    void (FaultInjector::*inject)(Host& host, Duration duration);
  };

  void schedule_healing(Duration duration, Task heal);
  void delay_restart(Host& host, Duration duration);

  void kill_process(Host& host, Duration duration);
  void pause_process(Host& host, Duration duration);
  void overload_cpu(Host& host, Duration duration);
  void steal_cpu(Host& host, Duration duration);
  void hand_off_first_shard(Host& host, Duration duration);
  void cut_power(Host& host, Duration duration);
  void cut_cluster_power(Host& host, Duration duration);

  void isolate_host(Host& host, Duration duration);
  void cut_random_links(Host& host, Duration duration);
  void reset_connections(Host& host, Duration duration);
  void stall_connections(Host& host, Duration duration);
  void degrade_link(Host& host, Duration duration);
  void slow_all_links(Host& host, Duration duration);
  void delay_messages(Host& host, Duration duration);
  void lose_and_repeat_messages(Host& host, Duration duration);

  void degrade_disk(Host& host, Duration duration);
  void fill_disk(Host& host, Duration duration);
  bool may_damage_disk(const Host& host) const;
  void damage_disk(Host& host, Duration duration);
  void damage_log_ends(Host& host, Duration duration);
  void lose_keepers(Host& host, Duration duration);
  void reopen_partition(Host& host, Duration duration);
  void replace_node(Host& host, Duration duration);

  // With zones, these faults strike the whole zone of `host`.
  std::vector<Host*> list_machine_hosts(const Host& host) const;
  void kill_machine(Host& host, Duration duration);
  void pause_machine(Host& host, Duration duration);
  void cut_machine_power(Host& host, Duration duration);
  void isolate_machine(Host& host, Duration duration);
  bool may_damage_machine(const Host& host) const;
  void wipe_machine(Host& host, Duration duration);
  void roll_back_machine(Host& host, Duration duration);

  void step_wall_clock(Host& host, Duration duration);
  void step_wall_clocks(const std::set<SimulatedMachine*>& machines, Duration duration, Task heal);
  void restart_cluster_with_wrong_clocks(Host& host, Duration duration);
  void restart_isolated_coordinator(Host& host, Duration duration);
  void change_clock_rate(Host& host, Duration duration);

  void degrade_metadata(Host& host, Duration duration);
  // Cuts one coordinator or merger from etcd alone, for much longer than `duration`, while the mergers change.
  void cut_node_from_metadata(Host& host, Duration duration);
  void change_mergers(Duration duration);
  void destroy_metadata(Host& host, Duration duration);
  void degrade_archive(Host& host, Duration duration);
  void cut_archive_power(Host& host, Duration duration);

  Simulator& simulator_;
  SeededRandom& random_;
  SimulatedNetwork& network_;
  std::deque<Host>& hosts_;
  History& history_;
  ClusterOperator& operator_;
  const Scenario& scenario_;
  std::vector<FaultKind> enabled_kinds_;
  std::map<std::string, DiskImage> old_disks_;  // By host name.
  size_t active_fault_count_ = 0;
  bool has_replaced_node_ = false;
  bool has_cut_node_from_metadata_ = false;
  bool is_wall_clock_stepped_ = false;
};

}  // namespace storylog::simulation
