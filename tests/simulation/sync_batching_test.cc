// Counts the WAL batches of keepers whose entries take milliseconds to reach each other.
#include <gtest/gtest.h>

#include <list>

#include "schema/protocol/tick.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

struct SyncBatchingTest : testing::Test {
  SyncBatchingTest() {
    simulator.run_for(10s);
    simulator.get_network().get_faults().latency = {500us, 2500us};
    for (Host& host : cluster.get_hosts()) host.machine.get_disk().get_faults().job_latency = {1ms, 3ms};
    while (writers.size() < 60)
      writers.emplace_back(session, fmt::format("c/{}", writers.size()), StoryWriterOptions{.waits_for_tick = true});
    run_writers(2s);
  }

  // Each batch raises the sequence number of the progress file, which follows the checksum of its first slot.
  uint64_t count_batches() {
    uint64_t batch_count = 0;
    for (Host& host : cluster.get_hosts()) {
      for (const auto& [path, content] : host.machine.get_disk().take_snapshot().files) {
        if (path.ends_with("/wal_progress")) batch_count += load_value<uint64_t>(content.data() + sizeof(uint64_t));
      }
    }
    return batch_count;
  }

  void append_event(StoryWriter& writer, std::vector<Duration>& latencies) {
    writer.append_event({.payload = "x"}, [&, start_time = simulator.get_time()](const AppendResult& result) {
      EXPECT_TRUE(result);
      latencies.push_back(simulator.get_time() - start_time);
    });
  }

  void run_writers(Duration duration) {
    for (Duration time = 0s; time < duration; time += kShortTick) {
      for (StoryWriter& writer : writers) append_event(writer, tick_latencies);
      simulator.run_for(kShortTick);
    }
  }

  Simulator simulator;
  const Scenario scenario{.keeper_count = 6,
                          .coordinator_count = 1,
                          .merger_count = 2,
                          .node_options = {.data_directory = "/data", .keeper = {.min_tick = kLongTick}}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("writers"), cluster.get_coordinators()};
  std::vector<Duration> tick_latencies;
  std::vector<Duration> blocking_latencies;
  std::list<StoryWriter> writers;
};

Duration find_median(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() / 2);
}

TEST_F(SyncBatchingTest, OneBatchTakesTheEntriesOfAllPartitionsOfAKeeper) {
  constexpr Duration kDuration = 3s;
  const uint64_t initial_count = count_batches();
  run_writers(kDuration);
  const double batches_per_tick =
      1.0 * (count_batches() - initial_count) / scenario.keeper_count / (kDuration / kLongTick);
  EXPECT_GT(batches_per_tick, 0.9);
  EXPECT_LT(batches_per_tick, 2.1);  // A tick has two slots.
}

TEST_F(SyncBatchingTest, BlockingAppendWaitsForNoOtherEntry) {
  StoryWriter blocking_writer(session, "c/0", {});
  for (int index = 0; index < 200; ++index) {
    append_event(blocking_writer, blocking_latencies);
    run_writers(kLongTick);
    simulator.run_for(100us);  // Tries every phase of the tick.
  }
  // Four hops, and a sync that may follow another one.
  EXPECT_LT(find_median(blocking_latencies), 4 * 1500us + 3ms);
}

}  // namespace
}  // namespace storylog::simulation
