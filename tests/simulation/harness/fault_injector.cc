#include "simulation/harness/fault_injector.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "simulator/log_damage.h"

namespace storylog::simulation {
namespace {

// The events of most scenarios are small, so only links far below 20 Mbit/s give them slow transfers.
uint64_t draw_link_rate(SeededRandom& random) { return random.draw_choice<uint64_t>({50'000, 300'000, 2'500'000}); }

}  // namespace

FaultInjector::FaultInjector(Simulator& simulator, const Scenario& scenario, SimulatedCluster& cluster,
                             ClusterOperator& cluster_operator)
    : simulator_(simulator),
      random_(simulator.get_random()),
      network_(simulator.get_network()),
      hosts_(cluster.get_hosts()),
      history_(cluster.get_workload().history),
      operator_(cluster_operator),
      scenario_(scenario) {
  const auto add_kind = [this](size_t weight, FaultKind kind) {
    if (random_.draw_bool(0.6)) enabled_kinds_.insert(enabled_kinds_.end(), weight, kind);
  };
  while (enabled_kinds_.empty()) {
    add_kind(4, {"kill_process", &FaultInjector::kill_process});
    add_kind(4, {"pause_process", &FaultInjector::pause_process});
    add_kind(4, {"cut_power", &FaultInjector::cut_power});
    add_kind(1, {"cut_cluster_power", &FaultInjector::cut_cluster_power});
    add_kind(3, {"isolate_host", &FaultInjector::isolate_host});
    add_kind(3, {"cut_random_links", &FaultInjector::cut_random_links});
    add_kind(2, {"reset_connections", &FaultInjector::reset_connections});
    add_kind(2, {"stall_connections", &FaultInjector::stall_connections});
    add_kind(1, {"delay_messages", &FaultInjector::delay_messages});
    add_kind(1, {"lose_and_repeat_messages", &FaultInjector::lose_and_repeat_messages});
    add_kind(4, {"degrade_disk", &FaultInjector::degrade_disk});
    add_kind(2, {"degrade_link", &FaultInjector::degrade_link});
    add_kind(1, {"slow_all_links", &FaultInjector::slow_all_links});
    add_kind(2, {"fill_disk", &FaultInjector::fill_disk});
    add_kind(4, {"damage_disk", &FaultInjector::damage_disk});
    add_kind(3, {"damage_log_ends", &FaultInjector::damage_log_ends});
    add_kind(1, {"step_wall_clock", &FaultInjector::step_wall_clock});
    add_kind(1, {"restart_cluster_with_wrong_clocks", &FaultInjector::restart_cluster_with_wrong_clocks});
    add_kind(1, {"restart_isolated_coordinator", &FaultInjector::restart_isolated_coordinator});
    add_kind(2, {"change_clock_rate", &FaultInjector::change_clock_rate});
    add_kind(2, {"degrade_metadata", &FaultInjector::degrade_metadata});
    add_kind(1, {"degrade_archive", &FaultInjector::degrade_archive});
    add_kind(3, {"cut_archive_power", &FaultInjector::cut_archive_power});
    add_kind(1, {"replace_node", &FaultInjector::replace_node});
  }
  if (!scenario.machine_names.empty() || scenario.zone_count > 0) {
    add_kind(3, {"kill_machine", &FaultInjector::kill_machine});
    add_kind(3, {"pause_machine", &FaultInjector::pause_machine});
    add_kind(3, {"cut_machine_power", &FaultInjector::cut_machine_power});
    add_kind(3, {"isolate_machine", &FaultInjector::isolate_machine});
    add_kind(3, {"wipe_machine", &FaultInjector::wipe_machine});
    add_kind(3, {"roll_back_machine", &FaultInjector::roll_back_machine});
  }
  if (!scenario.exceeds_fault_model) add_kind(1, {"destroy_metadata", &FaultInjector::destroy_metadata});
  if (scenario.merger_count > 0) add_kind(2, {"cut_node_from_metadata", &FaultInjector::cut_node_from_metadata});
  add_kind(scenario.has_hot_story ? 16 : 1, {"overload_cpu", &FaultInjector::overload_cpu});
  add_kind(1, {"steal_cpu", &FaultInjector::steal_cpu});
  if (scenario.contended_story_count > 0) add_kind(8, {"hand_off_first_shard", &FaultInjector::hand_off_first_shard});
  if (scenario_.exceeds_fault_model) {
    enabled_kinds_.insert(enabled_kinds_.end(), 8, {"damage_disk", &FaultInjector::damage_disk});
    add_kind(4, {"lose_keepers", &FaultInjector::lose_keepers});
    add_kind(3, {"reopen_partition", &FaultInjector::reopen_partition});
    add_kind(2, {"damage_archive", &FaultInjector::damage_archive});
  }
}

void FaultInjector::inject_random_fault() {
  const FaultKind& kind = random_.draw_element(enabled_kinds_);
  Host* host = &random_.draw_element(hosts_);
  if (host->role != NodeRole::kKeeper) host = &random_.draw_element(hosts_);  // Favors keepers.
  const Duration duration = random_.draw_duration({0ms, random_.draw_choice<Duration>({100ms, 500ms, 500ms, 2s, 8s})});
  STORYLOG_LOG(kInfo, "fault={} host={} duration={}", kind.name, host->get_name(), duration);
  (this->*kind.inject)(*host, duration);
}

void FaultInjector::schedule_healing(Duration duration, Task heal) {
  ++active_fault_count_;
  simulator_.schedule_task(duration, [this, heal = std::move(heal)] {
    heal();
    --active_fault_count_;
  });
}

void FaultInjector::delay_restart(Host& host, Duration duration) {
  host.restart_time = std::max(host.restart_time, simulator_.get_time() + duration);
  schedule_healing(duration, [] {});
}

void FaultInjector::kill_process(Host& host, Duration duration) {
  host.process->kill();
  delay_restart(host, duration);
}

void FaultInjector::pause_process(Host& host, Duration duration) {
  host.process->pause();
  schedule_healing(duration, [process = host.process] { process->resume(); });
}

// The host only reports the load, which lengthens its tick and makes the balancer split and move its shards.
void FaultInjector::overload_cpu(Host& host, Duration duration) {
  host.process->set_utilization(0.95);
  schedule_healing(duration + 1s, [process = host.process,
                                   utilization = host.role == NodeRole::kKeeper ? scenario_.keeper_utilization : 0] {
    process->set_utilization(utilization);
  });
}

// The balancer then takes the leaders away from a keeper.
void FaultInjector::steal_cpu(Host& host, Duration duration) {
  host.process->set_stolen_share(0.5);
  schedule_healing(std::max<Duration>(duration, 3s), [process = host.process] { process->set_stolen_share(0); });
}

void FaultInjector::cut_power(Host& host, Duration duration) {
  host.machine.cut_power();
  delay_restart(host, duration);
}

void FaultInjector::cut_cluster_power(Host& /*host*/, Duration duration) {
  STORYLOG_COVER("fault.cluster_power_loss");
  if (history_.has_clock_jumps) ++history_.restart_from_saved_time_count;
  for (Host& host : hosts_) {
    if (!host.role) continue;
    cut_power(host, random_.draw_duration({0ms, duration}));
    ++host.boot_count;
  }
}

void FaultInjector::isolate_host(Host& host, Duration duration) {
  network_.isolate_machine(host.get_name());
  schedule_healing(duration, [this, &host] { network_.reconnect_machine(host.get_name()); });
}

void FaultInjector::cut_random_links(Host& host, Duration duration) {
  std::vector<std::string> peers = {SimulatedMetadata::kMachineName};
  for (const Host& peer : hosts_) peers.push_back(peer.get_name());
  const auto cut_at_random = [&](const std::string& source, const std::string& target) {
    if (!random_.draw_bool(0.3)) return;
    STORYLOG_LOG(kInfo, "cutting the link from {} to {}", source, target);
    network_.cut_link(source, target);
    schedule_healing(duration, [this, source, target] { network_.heal_link(source, target); });
  };
  for (const std::string& peer : peers) {
    cut_at_random(host.get_name(), peer);
    cut_at_random(peer, host.get_name());
  }
}

void FaultInjector::reset_connections(Host& host, Duration /*duration*/) {
  network_.reset_connections(host.get_name(), 0.7);
}

void FaultInjector::stall_connections(Host& host, Duration duration) {
  network_.stall_connections(host.get_name(), random_.draw_bool(0.2) ? 24h : duration, 0.5);
  schedule_healing(duration, [] {});
}

void FaultInjector::degrade_link(Host& host, Duration duration) {
  const Duration delay = random_.draw_duration({10ms, 150ms});
  const uint64_t bytes_per_second = draw_link_rate(random_);
  network_.set_link_faults(host.get_name(), random_.draw_choice<LinkFaults>({
                                                {.delay = delay},
                                                {.delay = delay},
                                                {.incoming_loss_probability = 0.3},
                                                {.drops_connection_attempts = true},
                                                {.max_write_bytes = 1400},
                                                {.bytes_per_second = bytes_per_second},
                                                {.delay = delay, .bytes_per_second = bytes_per_second},
                                            }));
  schedule_healing(duration + 1s, [this, &host] { network_.set_link_faults(host.get_name(), {}); });
}

void FaultInjector::slow_all_links(Host& /*host*/, Duration duration) {
  const LinkFaults faults{.delay = random_.draw_choice<Duration>({0ms, 10ms, 75ms}),
                          .bytes_per_second = draw_link_rate(random_)};
  for (Host& host : hosts_) {
    network_.set_link_faults(host.get_name(), faults);
    schedule_healing(duration + 1s, [this, &host] { network_.set_link_faults(host.get_name(), {}); });
  }
}

void FaultInjector::delay_messages(Host& /*host*/, Duration duration) {
  network_.get_faults().delay_probability = random_.draw_choice({0.005, 0.1});
  schedule_healing(duration, [this] { network_.get_faults() = {.latency = scenario_.network_latency}; });
}

void FaultInjector::lose_and_repeat_messages(Host& /*host*/, Duration duration) {
  network_.get_faults().loss_probability = random_.draw_choice({0.0, 0.01, 0.1});
  network_.get_faults().duplication_probability = random_.draw_choice({0.0, 0.01, 0.1});
  schedule_healing(duration, [this] { network_.get_faults() = {.latency = scenario_.network_latency}; });
}

void FaultInjector::degrade_disk(Host& host, Duration duration) {
  SimulatedDisk& disk = host.machine.get_disk();
  const DiskFaults faults = random_.draw_choice<DiskFaults>({
      {.job_latency = {1ms, 100ms}},
      {.job_latency = {60ms, 90ms}},
      {.is_hung = true},
      {.error_probability = 0.02},
      {.sync_error_probability = 0.2},
      {.capacity_bytes = disk.get_used_bytes() + random_.draw_choice({kKiB, 64 * kMiB})},
  });
  STORYLOG_LOG(kInfo, "disk has is_hung={} error_probability={} capacity_bytes={}", faults.is_hung,
               faults.error_probability, faults.capacity_bytes);
  disk.get_faults() = faults;
  if (faults.error_probability + faults.sync_error_probability > 0 || disk.get_space().available_bytes <= kKiB)
    host.may_terminate = true;
  schedule_healing(duration, [&disk, &host] { disk.get_faults() = host.healthy_disk; });
}

// Leaves less than node.disk_reserve_bytes, but enough for every write.
void FaultInjector::fill_disk(Host& host, Duration duration) {
  DiskFaults& faults = host.machine.get_disk().get_faults();
  faults.max_available_bytes = 400 * kMiB;
  schedule_healing(duration, [&faults] { faults.max_available_bytes = UINT64_MAX; });
}

bool FaultInjector::may_damage_disk(const Host& host) const {
  if (host.role == NodeRole::kCoordinator && operator_.get_metadata_loss().is_recovering()) return false;
  return scenario_.exceeds_fault_model || std::ranges::none_of(hosts_, [&](const Host& peer) {
           return peer.get_failure_domain() != host.get_failure_domain() && peer.role == host.role &&
                  peer.disk_damage != DiskDamage::kNone;
         });
}

void FaultInjector::damage_disk(Host& host, Duration duration) {
  if (!may_damage_disk(host)) return;
  SimulatedDisk& disk = host.machine.get_disk();
  // Nothing can detect that all remaining copies were rolled back.
  if (!scenario_.exceeds_fault_model && !old_disks_.contains(host.get_name()) && random_.draw_bool()) {
    STORYLOG_LOG(kInfo, "saving the disk for a later rollback");
    DiskImage& image = old_disks_[host.get_name()] = disk.take_snapshot();
    if (random_.draw_bool()) image.birth_times.clear();
    return schedule_healing(duration, [this, &host] { damage_disk(host, random_.draw_duration({0ms, 1s})); });
  }
  cut_power(host, duration);
  host.disk_damage = std::max(host.disk_damage, DiskDamage::kReplaced);
  // Corruption of a WAL's last write looks like a torn write, and so is a rollback too.
  const auto log_prefix = scenario_.exceeds_fault_model ? std::optional<std::string_view>("/data/wal/") : std::nullopt;
  if (const auto old_disk = old_disks_.extract(host.get_name())) {
    STORYLOG_COVER("fault.old_disk");
    STORYLOG_LOG(kInfo, "rolling back the disk of {}", host.get_name());
    disk.restore_snapshot(old_disk.mapped());
  } else if (random_.draw_bool()) {
    STORYLOG_COVER("fault.empty_disk");
    STORYLOG_LOG(kInfo, "wiping the disk of {}", host.get_name());
    disk.wipe();
  } else if (disk.flip_random_bit("/", log_prefix)) {
    STORYLOG_COVER("fault.corrupt_disk");
    host.disk_damage = DiskDamage::kCorrupted;
    STORYLOG_LOG(kInfo, "flipped a bit on the disk of {}", host.get_name());
  }
}

// Beyond the fault model, it damages the logs of most keepers at the same instant.
void FaultInjector::damage_log_ends(Host& host, Duration duration) {
  for (Host& keeper : hosts_) {
    const bool is_selected = &keeper == &host || (scenario_.exceeds_fault_model && random_.draw_bool(0.8));
    if (!is_selected || keeper.role != NodeRole::kKeeper || !may_damage_disk(keeper)) continue;
    SimulatedDisk& disk = keeper.machine.get_disk();
    if (!disk.find_file("/data/wal_progress")) continue;
    STORYLOG_COVER("fault.damaged_log_end");
    kill_process(keeper, duration);
    keeper.disk_damage = DiskDamage::kCorrupted;
    damage_log_end(disk, "/data/wal", random_);
  }
}

void FaultInjector::lose_keepers(Host& /*host*/, Duration /*duration*/) {
  if (std::exchange(has_replaced_node_, true)) return;
  const double probability = random_.draw_choice({0.6, 1.0});
  // NOLINTNEXTLINE(modernize-loop-convert): each replacement appends a host, which invalidates iterators.
  for (size_t index = 0, host_count = hosts_.size(); index < host_count; ++index) {
    if (hosts_[index].role == NodeRole::kKeeper && random_.draw_bool(probability))
      operator_.replace_node(hosts_[index], NodeChange::kRemoveLost);
  }
}

// The reopening then overlaps with other faults.
void FaultInjector::reopen_partition(Host& /*host*/, Duration /*duration*/) {
  for (uint64_t partition = 1; partition <= scenario_.keeper_count; ++partition)
    operator_.reopen_partition({partition});
}

void FaultInjector::replace_node(Host& host, Duration /*duration*/) {
  if (!host.role || host.role == NodeRole::kCoordinator || host.restart_time == Timestamp::max()) return;
  if (operator_.get_metadata_loss().is_recovering() || std::exchange(has_replaced_node_, true)) return;
  operator_.replace_node(host,
                         may_damage_disk(host) && random_.draw_bool() ? NodeChange::kRemoveLost : NodeChange::kRemove);
}

// One wall clock at a time, because wrong clocks on most hosts decide the time at which a stopped cluster starts.
void FaultInjector::step_wall_clock(Host& host, Duration duration) {
  if (std::exchange(is_wall_clock_stepped_, true)) return;
  const auto step = random_.draw_choice<Duration>({-8h, -1s, -10ms, 10ms, 1s, 8h});
  host.machine.get_clock().step_wall_time(step);
  schedule_healing(duration, [this, &host, step] {
    host.machine.get_clock().step_wall_time(-step);
    is_wall_clock_stepped_ = false;
  });
}

void FaultInjector::change_clock_rate(Host& host, Duration duration) {
  const double rate = random_.draw_choice({0.0, 0.0, 0.9, 1.1, 1.5});
  STORYLOG_LOG(kInfo, "clock has rate={}", rate);
  host.machine.get_clock().set_rate(rate);
  if (host.role && rate < 1) history_.total_clock_lag += std::chrono::ceil<Duration>(duration * (1 - rate));
  schedule_healing(duration, [&host] { host.machine.get_clock().set_rate(1); });
  if (rate == 0 && random_.draw_bool()) pause_process(host, duration);  // A suspended virtual machine.
}

void FaultInjector::degrade_metadata(Host& /*host*/, Duration duration) {
  SimulatedMetadata& metadata = simulator_.get_metadata();
  metadata.get_faults() = random_.draw_choice<MetadataFaults>({
      {.latency = {1ms, 300ms}},
      {.is_stalled = true, .late_commit_probability = 0.5},
      {.error_probability = 0.3, .lost_reply_probability = 0.5, .late_commit_probability = 0.7},
  });
  if (random_.draw_bool()) metadata.break_watches();
  schedule_healing(duration, [&metadata, drops_changes = random_.draw_bool()] {
    metadata.compact_history();
    if (drops_changes) metadata.drop_unsent_changes();
    metadata.get_faults() = {};
  });
}

// A coordinator's disk may hold the only copy of a change that was made while the others were unreachable.
void FaultInjector::destroy_metadata(Host& /*host*/, Duration duration) {
  const auto is_damaged_coordinator = [](const Host& host) {
    return host.role == NodeRole::kCoordinator && host.disk_damage != DiskDamage::kNone;
  };
  if (std::ranges::any_of(hosts_, is_damaged_coordinator)) return;
  operator_.get_metadata_loss().destroy_metadata(duration, scenario_.has_archive);
}

void FaultInjector::degrade_archive(Host& /*host*/, Duration duration) {
  simulator_.get_object_store().set_error_probability(random_.draw_choice({0.2, 1.0}));
  schedule_healing(duration, [this] { simulator_.get_object_store().set_error_probability(0); });
}

void FaultInjector::cut_archive_power(Host& host, Duration duration) {
  simulator_.get_object_store().cut_power();
  if (random_.draw_bool()) degrade_archive(host, duration);
}

void FaultInjector::damage_archive(Host& /*host*/, Duration /*duration*/) {
  std::map<std::string, std::string>& objects = simulator_.get_object_store().get_objects();
  if (objects.empty()) return;
  auto& [key, content] = random_.draw_element(objects);
  STORYLOG_COVER("fault.damaged_archive");
  STORYLOG_LOG(kInfo, "damaging object={}", key);
  if (content.empty() || random_.draw_bool(0.3)) {
    objects.erase(objects.find(key));
  } else {
    random_.draw_element(content) ^= 1;
  }
}

}  // namespace storylog::simulation
