#include "simulation/harness/scenario.h"

namespace storylog::simulation {
namespace {

constexpr size_t kLargePayloadBytes = 128 * kKiB;

// Keeps the default of `setting` half of the time.
template <typename T>
void vary_setting(SeededRandom& random, T& setting, std::initializer_list<std::type_identity_t<T>> alternatives) {
  if (random.draw_bool()) setting = random.draw_choice(alternatives);
}

NodeOptions draw_node_options(SeededRandom& random) {
  NodeOptions options{.data_directory = "/data"};
  ReplicationOptions& replication = options.keeper.replication;
  vary_setting(random, options.keeper.min_tick, {20ms, 10ms, 1us});
  vary_setting(random, replication.failover_timeout, {120ms, 500ms});
  vary_setting(random, replication.follower_timeout, {500ms});
  vary_setting(random, replication.leader_return_delay, {300ms, 1s});
  vary_setting(random, replication.cache_bytes, {kKiB, 64 * kKiB});
  vary_setting(random, replication.wal_file_bytes, {16 * kKiB, 256 * kKiB});
  vary_setting(random, replication.catch_up_bytes_per_second, {kMiB});
  vary_setting(random, options.keeper.append_queue_bytes, {64 * kKiB});
  vary_setting(random, options.keeper.snapshot_interval, {200ms, 2s});
  replication.max_wal_file_age = options.keeper.snapshot_interval * 3;
  options.keeper.dictionary_bytes = 64;
  options.keeper.dictionary_lifetime = options.keeper.snapshot_interval * 5;
  vary_setting(random, options.keeper.snapshot_interval_bytes, {16 * kKiB});
  vary_setting(random, options.coordinator.acceptance_window, {2ms, 200ms});
  vary_setting(random, options.coordinator.replace_after, {2s, 5s});
  options.merger.merge_after = random.draw_choice<Duration>({100ms, 500ms, 2s, 5s});
  options.merger.archive_after = random.draw_choice<Duration>({100ms, 500ms, 3s, 30s});
  options.merger.archive_grace =
      random.draw_bool(0.1) ? options.merger.archive_grace : random.draw_choice<Duration>({200ms, 1s, 2s, 5s, 15s});
  options.merger.permanent_pack_bytes = random.draw_choice<uint64_t>({1, 4 * kKiB, 64 * kKiB, 32 * kMiB});
  options.merger.replaced_pack_grace_count = random.draw_choice({0, 0, 1, 30});
  vary_setting(random, options.merger.read_slice_bytes, {kKiB, 16 * kKiB});
  vary_setting(random, options.merger.repair_after, {2s});
  vary_setting(random, options.merger.collect_interval, {1s});
  vary_setting(random, options.merger.scrub_interval, {3s});
  options.merger.retirement_interval_count = 4;
  vary_setting(random, options.keeper.tombstone_retention, {1s});
  vary_setting(random, options.keeper.id_filter_bytes, {1, 256});
  vary_setting(random, options.merger.min_sliced_id_count, {1, 200});
  options.merger.ids_per_second_per_slice = random.draw_choice({1, 20});
  vary_setting(random, options.keeper.commit_backlog_bytes, {8 * kKiB});
  vary_setting(random, options.coordinator.merge_after, {2s});
  // No simulation runs this long, so the checker requires every event, whatever the clocks show.
  vary_setting(random, options.coordinator.retention, {1h, 7 * 24h});
  return options;
}

// Keepers are on at least two machines, and so are mergers unless they can store segments in the archive.
void draw_machines(SeededRandom& random, Scenario& scenario) {
  scenario.has_machine_labels = random.draw_bool();
  scenario.keeper_count = random.draw_integer(3, 6);
  const size_t machine_count = random.draw_integer(2, 3);
  const auto place_hosts = [&](NodeRole role, size_t host_count, size_t min_machine_count) {
    for (size_t index = 0; index < host_count; ++index) {
      const size_t machine_index = index < min_machine_count ? index : random.draw_integer(0, machine_count - 1);
      scenario.machine_names[fmt::format("{}-{}", get_role_name(role), index)] =
          fmt::format("machine-{}", machine_index);
    }
  };
  place_hosts(NodeRole::kKeeper, scenario.keeper_count, 2);
  place_hosts(NodeRole::kMerger, scenario.merger_count, scenario.has_archive ? 0 : 2);
  place_hosts(NodeRole::kCoordinator, scenario.coordinator_count, 0);
}

// A drain of a zone's only keeper would be a lasting problem. The replacement of a node still drains it.
void draw_zones(SeededRandom& random, Scenario& scenario) {
  scenario.zone_count = random.draw_choice<size_t>({3, 3, 3, 4});
  scenario.keeper_count = random.draw_integer(scenario.zone_count + 1, 7);
  if (scenario.merger_count > 0) scenario.merger_count = random.draw_integer(2, 5);
  scenario.coordinator_count = random.draw_integer(1, 4);
  scenario.has_drains = false;
}

void add_stories(Scenario& scenario, size_t story_count) {
  for (size_t index = 0; index < story_count; ++index) scenario.stories.push_back(fmt::format("alpha/extra-{}", index));
}

// Each of these workloads costs several times as much as an ordinary one, so they are rare and never combined.
void draw_special_workload(SeededRandom& random, Scenario& scenario) {
  if (random.draw_bool(0.12)) {
    // A read of 16 shards uses other requests than a narrow one, and one of over 128 queues its requests.
    add_stories(scenario, random.draw_bool(0.1) ? 140 : 20);
    scenario.max_append_interval = 100ms;
    scenario.max_read_interval = 1s;
  } else if (random.draw_bool(0.04)) {
    // Reaches the maintenance that takes minutes, such as compaction.
    scenario.fault_phase_count = 1;
    scenario.fault_phase_duration = 160s;
    scenario.has_permanent_follows = false;
    scenario.max_append_interval = 1s;
    scenario.max_read_interval = 3s;
    scenario.max_fault_interval = 10s;
  } else if (random.draw_bool(0.06)) {
    // Fills several blocks and chunks of a segment, with many events or with large ones.
    scenario.has_hot_story = random.draw_bool(0.7);
    scenario.max_payload_bytes = scenario.has_hot_story ? 100 : kLargePayloadBytes;
    scenario.max_append_interval = 150ms;
    scenario.max_read_interval = 2s;
    scenario.fault_phase_count = 1;
    scenario.fault_phase_duration = 5s;
    scenario.max_fault_interval = 1s;
  }
}

}  // namespace

Scenario draw_scenario(SeededRandom& random) {
  std::vector<std::string> stories = {"alpha/one", "alpha/two", "beta/one", "alpha/three", "beta/two"};
  const bool has_retention = random.draw_bool(0.25);
  stories.resize(random.draw_integer(has_retention ? 2 : 1, stories.size()));
  Scenario scenario{
      .keeper_count = random.draw_choice<size_t>({2, 3, 3, 3, 4, 5}),
      .coordinator_count = random.draw_integer(1, 3),
      .merger_count = random.draw_choice<size_t>({0, 2, 2, 3, 3}),
      .client_count = random.draw_integer(2, 4),
      .has_archive = random.draw_bool(0.7),
      .node_options = draw_node_options(random),
      .stories = stories,
      .temporary_story = has_retention || (stories.size() > 1 && random.draw_bool(0.35)) ? stories[1] : "",
      .has_recreation = random.draw_bool(),
      .max_append_interval = random.draw_choice<Duration>({30ms, 100ms, 1s}),
      .max_read_interval = random.draw_choice<Duration>({200ms, 1s}),
      .max_payload_bytes = random.draw_choice<size_t>({32, 300, 4000}),
      .has_permanent_follows = random.draw_bool(0.3),
      .has_resharding = random.draw_bool(),
      .has_drains = random.draw_bool(0.3),
      .fault_phase_count = random.draw_choice<size_t>({1, 1, 1, 2}),
      .fault_phase_duration = random.draw_duration({3s, 20s}),
      .max_fault_interval = random.draw_choice<Duration>({400ms, 400ms, 2s, 5s}),
      .exceeds_fault_model = random.draw_bool(0.08)};
  if (has_retention) {
    scenario.retention = random.draw_choice<Duration>({1s, 1s, 3s, 8s});
    vary_setting(random, scenario.node_options.merger.collect_interval, {200ms});  // Deletes files within the run.
  }
  if (random.draw_bool(0.4)) scenario.contended_story_count = scenario.temporary_story.empty() ? 1 : 2;
  if (random.draw_bool(0.2)) scenario.keeper_utilization = 0.55;
  vary_setting(random, scenario.network_latency.max, {1ms, 3ms});
  vary_setting(random, scenario.merger_job_latency.max, {10ms, 40ms});
  draw_special_workload(random, scenario);
  if (random.draw_bool(0.4)) draw_machines(random, scenario);
  if (scenario.node_options.coordinator.acceptance_window == 0s && random.draw_bool(0.8))
    scenario.supplied_timestamp_delay = random.draw_duration({0s, scenario.fault_phase_duration * 3 / 2});
  scenario.has_leases = random.draw_bool();
  if (scenario.machine_names.empty() && random.draw_bool(0.3)) draw_zones(random, scenario);
  scenario.has_summaries = random.draw_bool();
  vary_setting(random, scenario.node_options.merger.evict_ids_after, {1s, 1s, 4s});
  return scenario;
}

void draw_small_limits(SeededRandom& random, Scenario& scenario) {
  // The workload must fit while the mergers work, or the cluster would rightly never be healthy.
  scenario.merger_count = std::max<size_t>(scenario.merger_count, 3);
  scenario.has_hot_story = false;
  scenario.stories.resize(std::min<size_t>(scenario.stories.size(), 8));
  scenario.fault_phase_duration = std::min<Duration>(scenario.fault_phase_duration, 20s);
  scenario.max_append_interval = std::max<Duration>(scenario.max_append_interval, 100ms);
  scenario.max_payload_bytes = std::min<size_t>(scenario.max_payload_bytes, 300);
  MergerOptions& merger = scenario.node_options.merger;
  merger.merge_after = std::min<Duration>(merger.merge_after, 500ms);
  merger.archive_grace = std::min<Duration>(merger.archive_grace, 1s);

  KeeperOptions& keeper = scenario.node_options.keeper;
  keeper.snapshot_interval = std::min<Duration>(keeper.snapshot_interval, 500ms);
  keeper.replication.max_wal_file_age = keeper.snapshot_interval * 3;
  vary_setting(random, keeper.claim_table_bytes, {kKiB, 8 * kKiB});
  vary_setting(random, keeper.claim_nonce_count, {4, 32});
  vary_setting(random, keeper.append_queue_bytes, {4 * kKiB, 16 * kKiB});
  vary_setting(random, keeper.commit_backlog_bytes, {256, 2 * kKiB});
  vary_setting(random, keeper.max_queue_delay, {20ms});
  if (random.draw_bool()) {
    keeper.index_bytes = random.draw_choice({48 * kKiB, 96 * kKiB}) * scenario.client_count / 2;
    keeper.min_shared_index_bytes = 0;
  }
  if (random.draw_bool()) {
    keeper.max_snapshot_bytes = random.draw_choice({kKiB, 2 * kKiB}) * (scenario.stories.size() + 3);
    keeper.tombstone_retention = 1s;
  }
  // The snapshots of an hour's tombstones would fill such a disk.
  if (random.draw_bool() && keeper.tombstone_retention == 1s) {
    scenario.keeper_disk_bytes = random.draw_choice({2 * kMiB, 4 * kMiB});
    keeper.replication.wal_file_bytes = 16 * kKiB;
    keeper.snapshot_interval_bytes = 16 * kKiB;
  }
}

}  // namespace storylog::simulation
