#include "simulation/harness/simulation.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "core/serialization.h"
#include "metadata/keys.h"
#include "simulation/harness/accepted_loss_check.h"
#include "simulation/harness/fault_injector.h"
#include "simulation/harness/history_checker.h"
#include "support/recursive_hash.h"

namespace storylog::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr uint64_t kSmallLimitsSeedInterval = 16;

}  // namespace

SimulationReport run_simulation(uint64_t seed) {
  Simulator simulator(seed);
  Scenario scenario = draw_scenario(simulator.get_random());
  if (seed % kSmallLimitsSeedInterval == 0) draw_small_limits(simulator.get_random(), scenario);
  Simulation simulation(simulator, scenario);
  SimulationReport report = simulation.make_report(simulation.run_all_phases());
  if (!report.violations.empty() || scenario.exceeds_fault_model || !simulator.get_random().draw_bool(0.3))
    return report;
  if (const Result<void> checked = check_retries_after_accepted_loss(simulator, simulation.get_cluster(), scenario);
      !checked)
    report.violations.push_back("accepted loss: " + checked.error().message);
  return report;
}

Simulation::Simulation(Simulator& simulator, Scenario scenario)
    : simulator_(simulator), scenario_(std::move(scenario)), cluster_(simulator_, scenario_, workload_) {
  STORYLOG_LOG(kInfo, "keepers={} coordinators={} mergers={} archive={} zones={}", scenario_.keeper_count,
               scenario_.coordinator_count, scenario_.merger_count, scenario_.has_archive, scenario_.zone_count);
  if (scenario_.retention && !scenario_.temporary_story.empty())
    cutoff_checker_.emplace(simulator_, cluster_, scenario_.temporary_story);
}

Result<void> Simulation::run_all_phases() {
  if (scenario_.zone_count > 0) {
    // A zone is a failure domain only once its nodes have registered, and the cluster is healthy.
    const auto is_registered = [this](const Host& host) {
      return !host.role || simulator_.get_metadata().get_key(make_node_key(host.get_name()));
    };
    simulator_.run_until([&] { return std::ranges::all_of(cluster_.get_hosts(), is_registered); }, kRecoveryTimeout);
    if (Result<void> repaired = wait_for_repair(); !repaired) return repaired;
  }
  run_fault_phase();
  if (scenario_.exceeds_fault_model) return recover_from_loss();
  for (size_t index = 1; index < scenario_.fault_phase_count; ++index) {
    if (Result<void> replaced = replace_disks(); !replaced) return replaced;
    if (Result<void> progressed = wait_for_progress(); !progressed) return progressed;
    if (Result<void> repaired = wait_for_repair(); !repaired) return repaired;
    run_fault_phase();
  }
  if (Result<void> replaced = replace_disks(); !replaced) return replaced;
  if (Result<void> progressed = wait_for_progress(); !progressed) return progressed;
  return run_final_phase();
}

Result<void> Simulation::replace_disks() {
  if (!simulator_.run_until([&] { return !operator_.is_replacing_node(); }, kRecoveryTimeout))
    return Error{ErrorCode::kUnavailable, "the removal of a node does not finish"};
  for (int count = simulator_.get_random().draw_choice({0, 0, 2, 6}); count > 0; --count) {
    if (Result<void> repaired = wait_for_repair(); !repaired) return repaired;
    operator_.damage_random_disk();
  }
  return {};
}

Result<void> Simulation::wait_for_repair() {
  return operator_.wait_for_repair(kRecoveryTimeout,
                                   scenario_.has_archive ? scenario_.node_options.merger.archive_grace : 0s);
}

void Simulation::run_fault_phase() {
  SeededRandom& random = simulator_.get_random();
  simulator_.run_for(random.draw_duration({300ms, 3s}));
  operator_.save_disks();
  FaultInjector injector(simulator_, scenario_, cluster_, operator_);
  const Timestamp end_time = simulator_.get_time() + scenario_.fault_phase_duration;
  while (simulator_.get_time() < end_time) {
    injector.inject_random_fault();
    // A short interval aims the next fault at the recovery from this one.
    simulator_.run_for(random.draw_duration({0ms, random.draw_bool(0.3) ? 250ms : scenario_.max_fault_interval}));
  }
  STORYLOG_CHECK(simulator_.run_until([&] { return !injector.has_active_faults(); }, FaultInjector::kMaxFaultDuration));
  STORYLOG_LOG(kInfo, "all faults have healed");
  // A recovery of etcd may wait for tiers.archive_grace, in addition to kRecoveryTimeout.
  if (scenario_.has_archive) {
    simulator_.run_until([&] { return !operator_.get_metadata_loss().is_recovering(); },
                         scenario_.node_options.merger.archive_grace);
  }
}

void Simulation::read_remaining_data() {
  workload_.history.last_read_time = simulator_.get_time();
  simulator_.run_for(5s);
  for (const std::string& story : scenario_.stories) std::ignore = replay_stories({story}, {.timeout = 1s});
  workload_.end_timestamp = Timestamp();
  if (workload_.history.may_lose_data) read_repeated_events();
}

Result<void> Simulation::run_final_phase() {
  if (Result<void> drained = drain_clients(); !drained) return drained;
  simulator_.run_for(1s);  // Writer-supplied timestamps can lie in the future.
  if (Result<void> moved = wait_for_lowest_tier(); !moved) return moved;
  Result<void> replayed = replay_all_stories({.wait = kRecoveryTimeout, .timeout = kRecoveryTimeout / 2});
  workload_.history.has_final_replay = replayed.has_value();
  if (!replayed) return replayed;
  Session& session = cluster_.get_host("client-0").client->context.session;
  if (Result<void> listed = check_final_listings(simulator_, session, workload_.history); !listed) return listed;
  return workload_.claim_loads.check_loads(simulator_, session, workload_.history);
}

SimulationReport Simulation::make_report(const Result<void>& recovered) {
  if (!recovered) read_remaining_data();
  SimulationReport report{check_history(workload_.history), compute_history_hash()};
  std::ranges::copy(cluster_.get_unexpected_exits(), std::back_inserter(report.violations));
  std::ranges::copy(operator_.check_removals(), std::back_inserter(report.violations));
  std::ranges::copy(operator_.get_disk_checker().list_violations(), std::back_inserter(report.violations));
  if (cutoff_checker_) std::ranges::copy(cutoff_checker_->get_violations(), std::back_inserter(report.violations));
  if (!recovered) report.violations.push_back("recovery: " + recovered.error().message);
  return report;
}

Result<void> Simulation::wait_for_clients(std::string_view failure,
                                          const std::function<bool(const SimulatedClient&)>& predicate) {
  for (const Host& host : cluster_.get_hosts()) {
    const auto is_satisfied = [&] { return host.role || (host.process->is_alive() && predicate(*host.client)); };
    if (!simulator_.run_until(is_satisfied, kRecoveryTimeout))
      return make_error(ErrorCode::kUnavailable, "{} {}", host.get_name(), failure);
  }
  return {};
}

Result<void> Simulation::wait_for_progress() {
  const Timestamp healing_time = simulator_.get_time();
  Result<void> appended = wait_for_clients("cannot append to every story", [&](const SimulatedClient& client) {
    return client.appends.get_progress_time() > healing_time;
  });
  if (!appended) return appended;
  return wait_for_clients("cannot complete a replay", [&](const SimulatedClient& client) {
    return client.reads.get_progress_time() > healing_time;
  });
}

Result<void> Simulation::drain_clients() {
  STORYLOG_LOG(kInfo, "ending the workload");
  workload_.end_timestamp = std::ranges::max_element(workload_.history.appends, {}, &AppendCall::timestamp)->timestamp;
  Result<void> drained = wait_for_clients("has an append that never returns", [](const SimulatedClient& client) {
    return client.appends.get_pending_count() + client.leases.get_pending_count() == 0;
  });
  if (!drained) return drained;
  return wait_for_clients("has a read that never finishes",
                          [](const SimulatedClient& client) { return client.reads.get_pending_count() == 0; });
}

Result<void> Simulation::wait_for_lowest_tier() {
  const size_t required_merger_count = scenario_.has_drains ? 3 : 2;
  if (scenario_.merger_count < required_merger_count) return {};
  const ReplayOptions options{.end = workload_.end_timestamp.value_or(Timestamp{}),
                              .tier = scenario_.has_archive ? Tier::kArchive : Tier::kMerged};
  // An upload is published only after its grace period, and damage that is found at its end costs another one.
  const Duration publication_delay = 2 * scenario_.node_options.merger.archive_grace;
  const Timestamp deadline = simulator_.get_time() + kRecoveryTimeout + publication_delay;
  while (true) {
    const Result<void> replayed = replay_all_stories(options);
    if (replayed) return {};
    if (simulator_.get_time() > deadline)
      return make_error(ErrorCode::kUnavailable, "in the lowest tier, {}", replayed.error().message);
    simulator_.run_for(2s);
  }
}

Result<void> Simulation::replay_all_stories(const ReplayOptions& options) {
  std::vector<std::string> stories = scenario_.stories;
  std::erase_if(stories, [&](const std::string& story) { return workload_.history.may_remove_events(story); });
  return replay_stories(stories, options);
}

Result<void> Simulation::replay_stories(const std::vector<std::string>& stories, const ReplayOptions& options) {
  const RecordedRead read(cluster_.get_host("client-0").client->context, stories, options);
  simulator_.run_until([&] { return read.is_finished(); }, kRecoveryTimeout);
  if (read.is_complete()) return {};
  return make_error(ErrorCode::kUnavailable, "the final replay failed: {}",
                    read.get_call().error.value_or(Error{.message = "it is incomplete"}));
}

uint64_t Simulation::compute_history_hash() const {
  const History& history = workload_.history;
  const uint64_t claim_hash = hash_recursively(history.leases, hash_recursively(history.claims, 0));
  return hash_recursively(history.reads, hash_recursively(history.appends, claim_hash));
}

}  // namespace storylog::simulation
