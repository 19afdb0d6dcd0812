#include "simulation/harness/simulated_cluster.h"

#include "core/coverage.h"
#include "metadata/keys.h"
#include "node/node.h"

namespace storylog::simulation {
namespace {

Address make_address(const std::string& host_name) { return host_name + ":7400"; }

}  // namespace

SimulatedCluster::SimulatedCluster(Simulator& simulator, const Scenario& scenario, WorkloadState& workload)
    : simulator_(simulator), scenario_(scenario), workload_(workload) {
  simulator.get_network().get_faults().latency = scenario.network_latency;
  add_hosts(NodeRole::kCoordinator, scenario.coordinator_count);
  for (const Host& host : hosts_) coordinators_.push_back(make_address(host.get_name()));
  add_hosts(NodeRole::kKeeper, scenario.keeper_count);
  add_hosts(NodeRole::kMerger, scenario.merger_count);
  add_hosts(std::nullopt, scenario.client_count);
  restart_ended_processes();
  write_back_archive();
}

// A merger's clock may run 1.5 times as fast.
void SimulatedCluster::write_back_archive() {
  simulator_.get_object_store().write_back();
  simulator_.schedule_task(scenario_.node_options.merger.archive_grace * 3 / 5, [this] { write_back_archive(); });
}

SimulatedCluster::~SimulatedCluster() {
  for (Host& host : hosts_) host.machine.kill_processes(0);
}

void SimulatedCluster::start_host(std::optional<NodeRole> role, const Host* neighbor, const std::string& zone) {
  add_hosts(role, 1);
  if (!zone.empty()) hosts_.back().zone = zone;
  if (neighbor != nullptr) {
    hosts_.back().machine_name = neighbor->machine_name;
    hosts_.back().boot_count = neighbor->boot_count;
  }
  start_process(hosts_.back());
}

void SimulatedCluster::add_hosts(std::optional<NodeRole> role, size_t host_count) {
  const size_t first_index = std::ranges::count(hosts_, role, &Host::role);
  for (size_t index = first_index; index < first_index + host_count; ++index) {
    SimulatedMachine& machine =
        simulator_.get_machine(fmt::format("{}-{}", role ? get_role_name(*role) : "client", index));
    SeededRandom& random = simulator_.get_random();
    machine.get_clock().step_wall_time(random.draw_duration({-5ms, 5ms}));
    machine.get_clock().set_rate(random.draw_real(0.9999, 1.0001));
    if (role == NodeRole::kMerger) machine.get_disk().get_faults().job_latency = scenario_.merger_job_latency;
    if (role == NodeRole::kKeeper) machine.get_disk().get_faults().capacity_bytes = scenario_.keeper_disk_bytes;
    const auto shared = scenario_.machine_names.find(machine.get_name());
    hosts_.push_back(
        {.machine = machine,
         .role = role,
         .machine_name = shared != scenario_.machine_names.end() ? shared->second : machine.get_name(),
         .zone = role && scenario_.zone_count > 0 ? fmt::format("zone-{}", index % scenario_.zone_count) : "",
         .restart_time = simulator_.get_time() + random.draw_duration({0ms, 200ms})});
  }
}

void SimulatedCluster::restart_ended_processes() {
  for (Host& host : hosts_) {
    if (simulator_.get_time() < host.restart_time || (host.role && are_node_starts_suspended_)) continue;
    if (host.process != nullptr) {
      if (host.process->is_alive()) continue;
      if (const std::optional<Error>& error = host.process->get_termination_error()) handle_termination(host, *error);
    }
    if (host.restart_time != Timestamp::max()) start_process(host);
  }
  simulator_.schedule_task(20ms, [this] { restart_ended_processes(); });
}

void SimulatedCluster::handle_termination(Host& host, const Error& error) {
  if (error.message.find("was removed") != std::string::npos && workload_.removed_nodes.contains(host.get_name())) {
    STORYLOG_COVER("operator.removed_node_refused");
    host.restart_time = Timestamp::max();
    return;
  }
  const bool is_data_loss = error.code == ErrorCode::kDataLoss;
  // A node that had not registered when etcd was lost may come too late for the recovery.
  const bool is_unregistered = !simulator_.get_metadata().get_key(make_node_key(host.get_name()));
  if (is_data_loss && (host.disk_damage != DiskDamage::kNone || (host.may_terminate && is_unregistered)))
    return host.machine.get_disk().wipe();  // As an operator would.
  if (is_data_loss || !host.may_terminate)
    unexpected_exits_.push_back(fmt::format("exit: {} ended with {}", host.get_name(), error));
}

void SimulatedCluster::start_process(Host& host) {
  SimulatedProcess& process = host.machine.start_process();
  host.process = &process;
  if (!host.role) {
    auto& session = process.emplace<Session>(process, coordinators_);
    host.client = &process.emplace<SimulatedClient>(simulator_, session, scenario_, workload_);
    return;
  }
  if (host.role == NodeRole::kKeeper) process.set_utilization(scenario_.keeper_utilization);
  NodeOptions options = scenario_.node_options;
  options.role = *host.role;
  options.name = host.get_name();
  options.zone = host.zone;
  if (!host.zone.empty()) options.coordinator.etcd_zones = {"zone-0", "zone-1", "zone-2"};
  options.boot_id = fmt::format("{}/{}", host.machine_name, host.boot_count);
  if (scenario_.has_machine_labels) options.machine = host.machine_name;
  options.keeper.claim_load_observer = std::bind_front(&ClaimLoadChecker::record_load, &workload_.claim_loads);
  options.listen_address = make_address(host.get_name());
  const auto open_archive = [this](ClusterId) {
    return scenario_.has_archive ? &simulator_.get_object_store() : nullptr;
  };
  host.node = &process.emplace<Node>(process, process.get_metadata(), open_archive, std::move(options));
  host.node->guard_metadata(process.get_metadata(), [&process] {
    process.terminate_process({ErrorCode::kUnavailable, "restart"});
  });
}

}  // namespace storylog::simulation
