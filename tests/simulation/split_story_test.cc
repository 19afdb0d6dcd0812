// Caller-chosen ids on a story with several shards, with default settings.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <list>

#include "core/operation_id.h"
#include "schema/keeper_control_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/tick.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "chronicle/story";
constexpr uint32_t kShardCount = 12;

struct SplitStoryTest : testing::Test {
  SplitStoryTest() {
    simulator.run_for(10s);
    call_coordinator(CreateStoryRequest{kStory});
    call_coordinator(ReshardStoryRequest{kStory, kShardCount});
    simulator.run_for(2s);
    layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
    while (writers.size() < 60) writers.emplace_back(session, kStory, StoryWriterOptions{.waits_for_tick = true});
    run_writers(1s, 3ms);
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    EXPECT_TRUE(reply.value()) << reply->error().message;
    return **reply;
  }

  std::string get_leader(const ShardDescriptor& shard) const {
    return session.find_route(shard.partition)->keepers.front().name;
  }

  // Each writer appends one id per `interval`. Returns the sorted latencies.
  std::vector<Duration> run_writers(Duration duration, Duration interval,
                                    std::optional<bool> expects_duplicates = false) {
    std::vector<Duration> latencies;
    const size_t first_id = next_id;
    for (const Timestamp end = simulator.get_time() + duration; simulator.get_time() < end;
         simulator.run_for(interval)) {
      for (StoryWriter& writer : writers) {
        writer.append_event({.payload = payload, .operation_id = std::to_string(next_id++)},
                            [&, start = simulator.get_time()](const AppendResult& result) {
                              latencies.push_back(simulator.get_time() - start);
                              ASSERT_TRUE(result) << result.error().message;
                              if (expects_duplicates) {
                                EXPECT_EQ(result->duplicate, *expects_duplicates);
                              }
                            });
      }
    }
    simulator.run_until([&] { return latencies.size() == next_id - first_id; });
    std::ranges::sort(latencies);
    return latencies;
  }

  Simulator simulator;
  const Scenario scenario{.keeper_count = kShardCount,
                          .coordinator_count = 1,
                          .merger_count = 2,
                          .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("writer"), cluster.get_coordinators()};
  StoryLayout layout;
  std::list<StoryWriter> writers;
  size_t next_id = 0;
  std::string payload;
};

TEST_F(SplitStoryTest, AppendLatencyIsLowWithoutFurtherWarmUp) { EXPECT_LT(run_writers(1s, 3ms).back() / 1ms, 30); }

TEST_F(SplitStoryTest, OwnerGetsOneRegistrationPerShardAndSlot) {
  constexpr Duration kInterval = 1500us;  // At 3 ms, a keeper that happens to have only one writer has no tick.
  EXPECT_LT(run_writers(1s, kInterval).back() / 1ms, 30);
  const std::string owner = get_leader(layout.shards.front());
  const uint64_t request_count = simulator.get_network().get_request_count(owner);
  EXPECT_LT(run_writers(1s, kInterval).back() / 1ms, 30);
  // The keeper also receives the entries of two other partitions.
  EXPECT_LT(simulator.get_network().get_request_count(owner) - request_count,
            (kShardCount + 3) * (1s / kMinSlotInterval));
}

TEST_F(SplitStoryTest, ShardThatCannotReachTheOwnerUsesItsFollowers) {
  const ShardDescriptor& owner = layout.shards.front();
  const auto has_replica = [&](const ShardDescriptor& shard, const std::string& keeper) {
    return std::ranges::count(session.find_route(shard.partition)->keepers, keeper, &NodeEndpoint::name) > 0;
  };
  // Without the link between two replicas, a failover could replace one of the leaders.
  const auto shard = std::ranges::find_if(layout.shards, [&](const ShardDescriptor& other) {
    return !has_replica(other, get_leader(owner)) && !has_replica(owner, get_leader(other));
  });
  ASSERT_NE(shard, layout.shards.end());
  // The random ids of the other writers may all select other shards.
  WriterId writer_id{1};
  while (!shard->hash_range.contains(compute_writer_hash(writer_id))) ++writer_id.value;
  writers.emplace_back(session, kStory, StoryWriterOptions{.waits_for_tick = true, .writer_id = writer_id});
  run_writers(100ms, 3ms);
  simulator.get_network().cut_link(get_leader(*shard), get_leader(owner));
  simulator.get_network().cut_link(get_leader(owner), get_leader(*shard));
  const auto is_one_probe_timeout = testing::AllOf(testing::Gt(300), testing::Lt(500));
  EXPECT_THAT(run_writers(1s, 100ms).back() / 1ms, is_one_probe_timeout);
  EXPECT_LT(run_writers(3 * NodeHealth::kSuspicionDuration, 100ms).back() / 1ms, 50);

  // The owner must ask the other shards for the originals of these ids.
  next_id -= writers.size();
  writers.reverse();
  EXPECT_THAT(run_writers(100ms, 100ms, true).back() / 1ms, is_one_probe_timeout);
}

// See journal/bugs/paused-id-owner-slows-hot-story.md.
TEST_F(SplitStoryTest, KnownIssueSlowFollowerDelaysAllShardsWhileTheIdOwnersKeeperIsPaused) {
  const auto measure_median_ms = [this] {
    const std::vector<Duration> latencies = run_writers(500ms, 20ms, std::nullopt);
    return latencies[latencies.size() / 2] / 1.0ms;
  };
  const double normal_median_ms = measure_median_ms();
  const ShardDescriptor& owner = layout.shards.front();
  cluster.get_host(get_leader(owner)).process->pause();
  run_writers(1s, 20ms, std::nullopt);
  EXPECT_LT(measure_median_ms(), 2 * normal_median_ms);

  const PartitionRoute route = call_coordinator(GetRouteRequest{owner.partition});
  cluster.get_host(route.keepers.at(1).name).machine.get_disk().get_faults().job_latency = {10ms, 40ms};
  run_writers(2s, 20ms, std::nullopt);
  const double median_ms = measure_median_ms();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(median_ms, 2 * normal_median_ms), "median_ms");
}

TEST_F(SplitStoryTest, HandoffReachesTheSuccessorsLeaderThroughItsFollowers) {
  const ShardDescriptor source = layout.shards.back();
  const ShardDescriptor successor{
      {source.id.value + 1}, layout.shards[kShardCount / 2].partition, source.hash_range, true};
  const std::string source_leader = get_leader(source);
  const std::string successor_leader = get_leader(successor);
  simulator.get_network().cut_link(source_leader, successor_leader);
  simulator.get_network().cut_link(successor_leader, source_leader);
  std::optional<Result<ControlReply>> reply;
  session.call_leader(source.partition, HandOffShardRequest{source.partition, source.id, {successor}}, 5s,
                      [&](Result<ControlReply> result) { reply = std::move(result); });
  simulator.run_until([&] { return reply.has_value(); });
  EXPECT_TRUE(reply.value()) << reply->error().message;
}

// Writers at the rate and event size of a hot story, on a slow network.
struct SplitStoryStallTest : SplitStoryTest {
  SplitStoryStallTest() {
    simulator.get_network().get_faults().latency = {2ms, 5ms};
    for (Host& host : cluster.get_hosts()) host.process->set_utilization(0.96);  // It selects the long tick.
    payload.assign(1000, 'x');
    run_writers(3s, 20ms);
  }

  // Returns the longest latency of an append. A resent one may be a duplicate of its first attempt.
  Duration measure_failover_stall(const ShardDescriptor& shard) {
    SimulatedProcess* leader = cluster.get_host(get_leader(shard)).process;
    session.schedule_task(200ms, [leader] { leader->pause(); });
    return run_writers(1s, 4ms, std::nullopt).back();
  }
};

TEST_F(SplitStoryStallTest, EndsSoonAfterFailoverOfIdOwner) {
  EXPECT_LT(measure_failover_stall(layout.shards.front()) / 1ms, 400);
}

TEST_F(SplitStoryStallTest, EndsSoonAfterHandoffsOfAllShards) {
  session.call_coordinator(ReshardStoryRequest{kStory, 2 * kShardCount}, 10s, [](const auto&) {});
  EXPECT_LT(run_writers(1s, 4ms).back() / 1ms, 200);
  EXPECT_THAT(call_coordinator(ResolveStoryRequest{kStory}).layout.shards, testing::SizeIs(2 * kShardCount));
}

TEST_F(SplitStoryStallTest, EndsSoonAfterFailoverOfAnotherShard) {
  EXPECT_LT(measure_failover_stall(layout.shards.back()) / 1ms, 400);
}

}  // namespace
}  // namespace storylog::simulation
