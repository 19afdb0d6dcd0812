#pragma once

#include "schema/protocol/admin_messages.h"
#include "simulation/harness/disk_checker.h"
#include "simulation/harness/metadata_loss.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

enum class DiskChange { kNone, kWipe, kRollBack, kFlipBit };

// Administers the cluster from a machine that no fault targets.
class ClusterOperator {
 public:
  ClusterOperator(Simulator& simulator, SimulatedCluster& cluster);

  // Adds a node with the role of `host`, and removes `host` with kRemove or kRemoveLost. The disk of `host` is
  // discarded as soon as that kind of removal allows. The removed node may then restart, with any disk.
  void replace_node(Host& host, NodeChange change);
  bool is_replacing_node() const { return is_replacing_node_; }

  void add_merger() { cluster_.start_host(NodeRole::kMerger); }
  // Drains `host`, or cancels its drain, and ignores the outcome.
  void change_drain(const Host& host, NodeChange change);
  // Repeats the cancellation until it succeeds, or the removal of `host` begins.
  void cancel_drain(const Host& host);

  MetadataLoss& get_metadata_loss() { return metadata_loss_; }
  const DiskChecker& get_disk_checker() const { return disk_checker_; }

  // Runs the simulation until the cluster reports no problem. From then on, earlier damage to a disk no
  // longer counts against the fault model.
  Result<void> wait_for_repair(Duration timeout, Duration archive_grace = {});
  std::vector<std::string> fetch_problems();
  bool are_active_mergers_on_one_machine() const;

  void reopen_partition(PartitionId partition);
  void accept_story_loss(const std::string& story);
  // Without its marker, an archive counts as unmounted.
  void restore_archive_marker();
  // Runs each `partition reopen` that the status names, until it reports no problem with a partition.
  Result<void> reopen_partitions(Duration timeout);
  bool is_reopening_advised();

  // Takes the copies to which DiskChange::kRollBack returns. Without a copy, it leaves an empty disk.
  void save_disks();
  // Cuts the power of `host`, changes its disk, and starts it again at once.
  void restart_with_disk(Host& host, DiskChange change);
  // Does that to one keeper or merger.
  void damage_random_disk();

  // Returns a violation for each removed node that is registered.
  std::vector<std::string> check_removals() const;

 private:
  void remove_node(Host& host, NodeChange change);
  void cancel_other_drains(const Host& removed_host);
  bool has_cold_start_majority() const;
  // Runs `clock accept-jump` on each coordinator that waits for the cluster time, but only if at least half of the
  // keepers' machines, and of the keepers and mergers, cannot return. Otherwise the cluster must start without it.
  void accept_cold_start();

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Session session_;
  MetadataLoss metadata_loss_{simulator_, cluster_};
  DiskChecker disk_checker_{simulator_, cluster_};
  bool is_replacing_node_ = false;
  std::vector<std::string> removed_nodes_;
  std::map<std::string, DiskImage> saved_disks_;  // By host name.
};

}  // namespace storylog::simulation
