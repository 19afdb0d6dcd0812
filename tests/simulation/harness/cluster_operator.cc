#include "simulation/harness/cluster_operator.h"

#include "client/admin_operations.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "merger/files/archive_marker.h"
#include "metadata/keys.h"
#include "schema/clock_messages.h"

namespace storylog::simulation {
namespace {

constexpr std::string_view kReopenCommand = "`storylog partition reopen ";
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kStatusInterval = 20ms;

void decommission_host(Host& host) {
  host.machine.cut_power();
  host.restart_time = Timestamp::max();
}

// Runs `task` at once if etcd has the record of `node_name`, or else when it appears.
void run_after_registration(Simulator& simulator, Session& session, const std::string& node_name, Task task) {
  if (simulator.get_metadata().get_key(make_node_key(node_name))) return task();
  session.schedule_task(kStatusInterval, [&simulator, &session, node_name, task = std::move(task)] {
    run_after_registration(simulator, session, node_name, task);
  });
}

}  // namespace

ClusterOperator::ClusterOperator(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator),
      cluster_(cluster),
      session_(simulator.start_process("operator"), cluster.get_coordinators()) {}

void ClusterOperator::replace_node(Host& host, NodeChange change) {
  STORYLOG_LOG(kInfo, "replacing {} with is_lost={}", host.get_name(), change == NodeChange::kRemoveLost);
  cluster_.get_workload().removed_nodes.insert(host.get_name());
  cluster_.start_host(host.role, simulator_.get_random().draw_bool() ? &host : nullptr, host.zone);
  const Task start_removal = [this, &host, change] {
    is_replacing_node_ = true;
    remove_node(host, change);
  };
  if (change != NodeChange::kRemoveLost) return start_removal();
  host.disk_damage = DiskDamage::kReplaced;
  decommission_host(host);
  // A node that is lost before it registers needs no removal, unless its pending registration still commits.
  run_after_registration(simulator_, session_, host.get_name(), start_removal);
}

void ClusterOperator::remove_node(Host& host, NodeChange change) {
  change_node(session_, {host.get_name(), change}, kRequestTimeout, [this, &host, change](const Result<void>& removed) {
    if (!removed) {
      STORYLOG_LOG(kInfo, "cannot remove {} yet: {}", host.get_name(), removed.error());
      if (removed.error().code == ErrorCode::kInvalidArgument) cancel_other_drains(host);
      session_.schedule_task(200ms, [this, &host, change] { remove_node(host, change); });
      return;
    }
    STORYLOG_LOG(kInfo, "removed {}", host.get_name());
    change == NodeChange::kRemove ? STORYLOG_COVER("operator.node_removed") : STORYLOG_COVER("operator.node_lost");
    decommission_host(host);
    removed_nodes_.push_back(host.get_name());
    if (simulator_.get_random().draw_bool(0.7))
      restart_with_disk(
          host, simulator_.get_random().draw_choice({DiskChange::kNone, DiskChange::kWipe, DiskChange::kRollBack}));
    is_replacing_node_ = false;
  });
}

void ClusterOperator::change_drain(const Host& host, NodeChange change) {
  if (cluster_.get_workload().removed_nodes.contains(host.get_name())) return;
  STORYLOG_LOG(kInfo, "changing node={} to is_draining={}", host.get_name(), change == NodeChange::kDrain);
  change_node(session_, {host.get_name(), change}, kRequestTimeout, [change](const Result<void>& changed) {
    if (changed && change == NodeChange::kDrain) STORYLOG_COVER("operator.merger_drained");
  });
}

void ClusterOperator::cancel_drain(const Host& host) {
  if (cluster_.get_workload().removed_nodes.contains(host.get_name())) return;
  const auto on_cancelled = [this, &host](const Result<void>& cancelled) {
    if (!cancelled) session_.schedule_task(200ms, [this, &host] { cancel_drain(host); });
  };
  change_node(session_, {host.get_name(), NodeChange::kCancelDrain}, kRequestTimeout, on_cancelled);
}

void ClusterOperator::save_disks() {
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role) saved_disks_[host.get_name()] = host.machine.get_disk().take_snapshot();
  }
}

void ClusterOperator::restart_with_disk(Host& host, DiskChange change) {
  STORYLOG_LOG(kInfo, "restarting {} with disk_change={}", host.get_name(), static_cast<int>(change));
  host.machine.cut_power();
  host.restart_time = simulator_.get_time();
  SimulatedDisk& disk = host.machine.get_disk();
  if (change == DiskChange::kWipe) disk.wipe();
  if (change == DiskChange::kRollBack) disk.restore_snapshot(saved_disks_[host.get_name()]);
  if (change == DiskChange::kFlipBit) disk.flip_random_bit("/", std::nullopt);
  if (change != DiskChange::kNone) host.disk_damage = DiskDamage::kReplaced;
}

void ClusterOperator::damage_random_disk() {
  std::vector<Host*> hosts;
  for (Host& host : cluster_.get_hosts()) {
    const bool is_removed = cluster_.get_workload().removed_nodes.contains(host.get_name());
    if (host.role && host.role != NodeRole::kCoordinator && !is_removed) hosts.push_back(&host);
  }
  STORYLOG_COVER("operator.disk_damaged_when_healthy");
  SeededRandom& random = simulator_.get_random();
  Host& host = *random.draw_element(hosts);
  restart_with_disk(host, random.draw_choice({DiskChange::kWipe, DiskChange::kRollBack, DiskChange::kFlipBit}));
}

std::vector<std::string> ClusterOperator::check_removals() const {
  std::vector<std::string> violations;
  for (const std::string& name : removed_nodes_) {
    if (simulator_.get_metadata().get_key(make_node_key(name)))
      violations.push_back("removal: " + name + " joined again");
  }
  return violations;
}

// The coordinator refuses a removal that would leave too few active nodes.
void ClusterOperator::cancel_other_drains(const Host& removed_host) {
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role != removed_host.role || &host == &removed_host) continue;
    session_.call_coordinator(ChangeNodeRequest{host.get_name(), NodeChange::kCancelDrain}, kRequestTimeout,
                              [](const Result<ChangeNodeReply>&) {});
  }
}

bool ClusterOperator::are_active_mergers_on_one_machine() const {
  std::set<std::string> machines;
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role != NodeRole::kMerger || host.restart_time == Timestamp::max()) continue;
    const auto state = simulator_.get_metadata().get_key(make_node_state_key(host.get_name()));
    if (!state || deserialize_versioned<NodeStateRecord>(state->value)->state == NodeState::kActive)
      machines.insert(host.machine_name);
  }
  return machines.size() < 2;
}

Result<void> ClusterOperator::wait_for_repair(Duration timeout, Duration archive_grace) {
  const Timestamp deadline = simulator_.get_time() + timeout;
  // Mergers on one machine publish an upload only after its grace period, and a later segment of the same story cannot
  // be repaired before it is published.
  Duration publication_delay{};
  while (true) {
    std::vector<std::string> problems;
    // The status covers only registered nodes, so it cannot show that a node was damaged before it joined.
    for (const Host& host : cluster_.get_hosts()) {
      const std::string& name = host.get_name();
      if (host.role && host.disk_damage != DiskDamage::kNone && !cluster_.get_workload().removed_nodes.contains(name) &&
          !simulator_.get_metadata().get_key(make_node_key(name)))
        problems.push_back(name + " has a damaged disk and has not joined the cluster");
    }
    if (problems.empty()) problems = fetch_problems();
    if (problems.empty()) break;
    if (are_active_mergers_on_one_machine()) {
      publication_delay = archive_grace;
      // Unpublished data accumulates, and each further drain would restart an ever longer repair.
      cluster_.get_workload().are_drains_suspended = true;
    }
    for (const std::string& problem : problems) {
      if (simulator_.get_time() > deadline + (problem.starts_with("node merger-") ? publication_delay : 0s))
        return Error{ErrorCode::kUnavailable, problem};
    }
    simulator_.run_for(kStatusInterval);
  }
  cluster_.get_workload().are_drains_suspended = false;
  STORYLOG_LOG(kInfo, "the cluster reports no problem");
  for (Host& host : cluster_.get_hosts()) {
    if (host.disk_damage == DiskDamage::kNone) continue;
    STORYLOG_COVER("operator.disk_repaired");
    host.disk_damage = DiskDamage::kNone;
  }
  return {};
}

void ClusterOperator::reopen_partition(PartitionId partition) {
  session_.call_coordinator(ReopenPartitionRequest{partition}, kRequestTimeout,
                            [](const Result<ReopenPartitionReply>&) {});
}

void ClusterOperator::restore_archive_marker() {
  if (const std::optional<KeyValue> entry = simulator_.get_metadata().get_key(kArchiveKey))
    simulator_.get_object_store().get_objects().try_emplace(
        deserialize_versioned<ArchiveRecord>(entry->value)->marker_key);
}

bool ClusterOperator::has_cold_start_majority() const {
  std::set<std::string> registered_machines;
  std::set<std::string> surviving_machines;
  int registered_count = 0;
  int surviving_count = 0;
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kCoordinator || !simulator_.get_metadata().get_key(make_node_key(host.get_name())))
      continue;
    const bool survives = host.restart_time != Timestamp::max();
    ++registered_count;
    surviving_count += survives ? 1 : 0;
    if (host.role != NodeRole::kKeeper) continue;
    registered_machines.insert(host.machine_name);
    if (survives) surviving_machines.insert(host.machine_name);
  }
  return 2 * surviving_count > registered_count || registered_machines.empty() ||
         2 * surviving_machines.size() > registered_machines.size();
}

void ClusterOperator::accept_cold_start() {
  if (has_cold_start_majority()) return;
  RpcClient& client = session_.get_rpc_client();
  for (const Address& address : cluster_.get_coordinators()) {
    client.call(address, GetTimeRequest{}, kRequestTimeout, [&client, address](const Result<GetTimeReply>& reply) {
      if (!reply || reply->is_synchronized) return;
      client.call(address, AcceptClockJumpRequest{}, kRequestTimeout, [](const Result<AcceptClockJumpReply>&) {});
    });
  }
}

void ClusterOperator::accept_story_loss(const std::string& story) {
  cluster_.get_workload().history.accepted_loss_stories.insert(story);
  session_.call_coordinator(AcceptStoryLossRequest{story}, kRequestTimeout, [](const Result<EmptyReply>&) {});
}

bool ClusterOperator::is_reopening_advised() {
  return std::ranges::any_of(
      fetch_problems(), [](const std::string& problem) { return problem.find(kReopenCommand) != std::string::npos; });
}

Result<void> ClusterOperator::reopen_partitions(Duration timeout) {
  for (const Timestamp deadline = simulator_.get_time() + timeout;; simulator_.run_for(10 * kStatusInterval)) {
    accept_cold_start();
    std::vector<std::string> problems = fetch_problems();
    std::erase_if(problems, [](const std::string& problem) {
      return !problem.starts_with("partition ") && !problem.starts_with("request to a coordinator");
    });
    if (problems.empty()) return {};
    if (simulator_.get_time() > deadline) return make_error(ErrorCode::kUnavailable, "{}", fmt::join(problems, "; "));
    for (const std::string& problem : problems) {
      const size_t offset = problem.find(kReopenCommand);
      if (offset == std::string::npos) continue;
      STORYLOG_COVER("operator.partition_reopened");
      STORYLOG_LOG(kInfo, "following the advice: {}", problem);
      reopen_partition({std::stoull(problem.substr(offset + kReopenCommand.size()))});
    }
  }
}

std::vector<std::string> ClusterOperator::fetch_problems() {
  std::optional<std::vector<std::string>> problems;
  const Revision request_revision = simulator_.get_metadata().get_revision();
  session_.call_coordinator(GetClusterStatusRequest{}, kRequestTimeout, [&](const Result<ClusterStatus>& status) {
    if (status && !cluster_.get_workload().history.may_lose_data) disk_checker_.check_status(*status, request_revision);
    problems = status ? status->problems : std::vector{status.error().message};
  });
  simulator_.run_until([&] { return problems.has_value(); });
  return problems.value();
}

}  // namespace storylog::simulation
