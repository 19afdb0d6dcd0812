#include "simulation/harness/scenario.h"

namespace storylog::simulation {
namespace {

// Keeps the default of `setting` half of the time.
template <typename T>
void vary_setting(SeededRandom& random, T& setting, std::initializer_list<std::type_identity_t<T>> alternatives) {
  if (random.draw_bool()) setting = random.draw_choice(alternatives);
}

NodeOptions draw_node_options(SeededRandom& random) {
  NodeOptions options{.data_directory = "/data"};
  ReplicationOptions& replication = options.keeper.replication;
  vary_setting(random, replication.close_interval, {10ms, 20ms});
  vary_setting(random, replication.failover_timeout, {120ms, 500ms});
  vary_setting(random, replication.follower_timeout, {500ms});
  vary_setting(random, replication.leader_return_delay, {300ms, 1s});
  vary_setting(random, replication.cache_bytes, {kKiB, 64 * kKiB});
  vary_setting(random, replication.wal_file_bytes, {16 * kKiB, 256 * kKiB});
  vary_setting(random, replication.catch_up_bytes_per_second, {kMiB});
  vary_setting(random, options.keeper.append_queue_bytes, {64 * kKiB});
  vary_setting(random, options.keeper.snapshot_interval, {200ms, 2s});
  vary_setting(random, options.keeper.snapshot_interval_bytes, {16 * kKiB});
  vary_setting(random, options.coordinator.acceptance_window, {2ms, 200ms});
  vary_setting(random, options.coordinator.replace_after, {2s, 5s});
  options.merger.merge_after = random.draw_choice<Duration>({100ms, 500ms, 2s, 5s});
  options.merger.archive_after = random.draw_choice<Duration>({500ms, 3s, 30s});
  vary_setting(random, options.merger.repair_after, {2s});
  vary_setting(random, options.merger.collect_interval, {1s});
  vary_setting(random, options.merger.scrub_interval, {3s});
  vary_setting(random, options.keeper.tombstone_retention, {1s});
  vary_setting(random, options.keeper.id_filter_bytes, {1, 256});
  vary_setting(random, options.keeper.id_run_interval, {1s});
  vary_setting(random, options.keeper.commit_backlog_bytes, {8 * kKiB});
  return options;
}

}  // namespace

Scenario draw_scenario(SeededRandom& random) {
  std::vector<std::string> stories = {"alpha/one", "alpha/two", "beta/one", "alpha/three", "beta/two"};
  stories.resize(random.draw_integer(1, stories.size()));
  // A read of many shards uses other requests than a narrow one.
  const size_t extra_story_count = random.draw_bool(0.12) ? 20 : 0;
  for (size_t index = 0; index < extra_story_count; ++index) stories.push_back(fmt::format("alpha/extra-{}", index));
  Scenario scenario{
      .keeper_count = random.draw_choice<size_t>({2, 3, 3, 3, 4, 5}),
      .coordinator_count = random.draw_integer(1, 3),
      .merger_count = random.draw_choice<size_t>({0, 2, 2, 3, 3}),
      .client_count = random.draw_integer(2, 4),
      .has_archive = random.draw_bool(0.7),
      .node_options = draw_node_options(random),
      .stories = stories,
      .temporary_story = stories.size() > 1 && random.draw_bool(0.3) ? stories[1] : "",
      .max_append_interval = extra_story_count > 0 ? 100ms : random.draw_choice<Duration>({30ms, 100ms, 1s}),
      .max_read_interval = random.draw_choice<Duration>({200ms, 1s}),
      .max_payload_bytes = random.draw_choice<size_t>({32, 300, 4000}),
      .has_resharding = random.draw_bool(),
      .has_drains = random.draw_bool(0.3),
      .fault_phase_duration = random.draw_duration({5s, 25s}),
      .max_fault_interval = random.draw_choice<Duration>({400ms, 2s, 5s})};
  // A few long runs with little load reach the maintenance that takes minutes, such as compaction.
  if (extra_story_count == 0 && random.draw_bool(0.04)) {
    scenario.fault_phase_duration = 160s;
    scenario.max_append_interval = 1s;
    scenario.max_read_interval = 3s;
    scenario.max_fault_interval = 10s;
  }
  return scenario;
}

}  // namespace storylog::simulation
