// The delay that a handoff adds to the appends and follows of a busy story, on slow machines.
#include <gmock/gmock.h>

#include <list>

#include "coordinator/balancer/shard_planner.h"
#include "schema/keeper_control_messages.h"
#include "schema/keeper_peer_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/read_messages.h"
#include "simulation/freeze_meter.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "chronicle/story";
constexpr size_t kKeeperCount = 12;
constexpr size_t kWriterCount = 40;
constexpr Duration kAppendInterval = 20ms;

struct HandoffDelays {
  std::vector<Duration> append_latencies;  // Sorted.
  Duration longest_freeze{};
  Duration duration{};  // From the request to its reply.
};

// Each writer has its own session, so it knows no route to a successor.
class HandoffLatencyTest : public testing::Test {
 protected:
  HandoffLatencyTest() {
    simulator_.run_for(10s);
    call_coordinator(CreateStoryRequest{kStory});
    source_ = call_coordinator(ResolveStoryRequest{kStory}).layout.shards.front();
    for (size_t index = 0; index < kWriterCount; ++index) {
      sessions_.emplace_back(client_process_, cluster_.get_coordinators());
      writers_.emplace_back(sessions_.back(), kStory, StoryWriterOptions{.waits_for_tick = true});
    }
    simulator_.get_network().get_faults().latency = {1ms, 3ms};
    set_sync_latency({5ms, 30ms});
    for (Host* keeper : list_hosts(NodeRole::kKeeper)) keeper->process->set_utilization(0.96);  // For the long tick.
  }

  std::vector<Host*> list_hosts(NodeRole role) {
    std::vector<Host*> hosts;
    for (Host& host : cluster_.get_hosts()) {
      if (host.role == role) hosts.push_back(&host);
    }
    return hosts;
  }

  void set_sync_latency(DurationRange latency) {
    for (Host* keeper : list_hosts(NodeRole::kKeeper)) keeper->machine.get_disk().get_faults().job_latency = latency;
  }

  // Returns the sorted latencies of the appends.
  std::vector<Duration> run_writers(Duration duration) {
    std::vector<Duration> latencies;
    size_t pending_count = 0;
    for (const Timestamp end = simulator_.get_time() + duration; simulator_.get_time() < end;) {
      for (StoryWriter& writer : writers_) {
        ++pending_count;
        writer.append_event({.operation_id = std::to_string(next_id_++)},
                            [&, start = simulator_.get_time()](const AppendResult& result) {
                              --pending_count;
                              latencies.push_back(simulator_.get_time() - start);
                              ASSERT_TRUE(result) << result.error().message;
                              EXPECT_FALSE(result->duplicate);
                            });
        simulator_.run_for(kAppendInterval / kWriterCount);
      }
    }
    simulator_.run_until([&] { return pending_count == 0; });
    std::ranges::sort(latencies);
    return latencies;
  }

  // Hands the story's shard off to `successor_count` other partitions while the writers run.
  HandoffDelays measure_handoff(size_t successor_count, Duration duration) {
    std::vector<PartitionId> partitions = call_coordinator(ListMergersRequest{}).partitions;
    std::erase(partitions, source_.partition);
    partitions.resize(successor_count);
    HandOffShardRequest request{source_.partition, source_.id, divide_shard(source_, partitions)};
    assign_shard_ids(request.successors, client_process_);
    for (ShardDescriptor& successor : request.successors) successor.routes_by_writer = successor_count > 1;

    Session reader_session(client_process_, cluster_.get_coordinators());
    const FreezeMeter freeze_meter(simulator_, reader_session, kStory);
    run_writers(200ms);
    HandoffDelays delays;
    session_.call_leader(source_.partition, request, duration,
                         [&, start = simulator_.get_time()](const Result<ControlReply>& reply) {
                           EXPECT_TRUE(reply) << reply.error().message;
                           delays.duration = simulator_.get_time() - start;
                         });
    delays.append_latencies = run_writers(duration);
    delays.longest_freeze = freeze_meter.get_longest_freeze();
    EXPECT_GT(delays.duration, 0s);
    return delays;
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session_.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator_.run_until([&] { return reply.has_value(); });
    EXPECT_TRUE(reply.value()) << reply->error().message;
    return **reply;
  }

  Simulator simulator_;
  const Scenario scenario_{.keeper_count = kKeeperCount,
                           .coordinator_count = 1,
                           .merger_count = 2,
                           .node_options = {.data_directory = "/data", .coordinator = {.max_utilization = 1}}};
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  SimulatedProcess& client_process_ = simulator_.start_process("writer");
  Session session_{client_process_, cluster_.get_coordinators()};
  ShardDescriptor source_;
  std::list<Session> sessions_;
  std::list<StoryWriter> writers_;
  size_t next_id_ = 0;
};

// The keeper has trimmed some of the story's ids.
class HandoffOfTrimmedShardTest : public HandoffLatencyTest, public testing::WithParamInterface<size_t> {
 protected:
  HandoffOfTrimmedShardTest() { run_writers(9s); }
};

TEST_P(HandoffOfTrimmedShardTest, AppendsDoNotWaitForSlowMergers) {
  for (const Host* merger : list_hosts(NodeRole::kMerger))
    simulator_.get_network().set_link_faults(merger->get_name(), {.delay = 150ms});
  const std::vector<Duration> latencies = measure_handoff(GetParam(), 2500ms).append_latencies;
  // The false positives of the filters still need a merger.
  EXPECT_LT(latencies[latencies.size() * 98 / 100] / 1ms, 250);
}

TEST_P(HandoffOfTrimmedShardTest, HandoffEndsWhileTheMergersArePaused) {
  for (const Host* merger : list_hosts(NodeRole::kMerger)) {
    merger->process->pause();
    session_.schedule_task(3s, [process = merger->process] { process->resume(); });
  }
  EXPECT_LT(measure_handoff(GetParam(), 3s).duration / 1ms, GetParam() > 1 ? 800 : 2300);
}

INSTANTIATE_TEST_SUITE_P(SuccessorCounts, HandoffOfTrimmedShardTest, testing::Values(1, kKeeperCount - 1));

TEST_F(HandoffLatencyTest, SplitFreezesAFollowForAboutOneSlowCommit) {
  set_sync_latency({20ms, 90ms});
  run_writers(2s);
  EXPECT_LT(measure_handoff(kKeeperCount - 1, 1500ms).longest_freeze / 1ms, 180);
}

TEST_F(HandoffLatencyTest, RequestsForASuccessorThatDoesNotOpenAreHeldOnlyOnce) {
  const StoryLayout layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
  const ShardDescriptor successor{{source_.id.value + 1}, source_.partition};
  const auto measure_call = [&]<typename Request>(const Request& request, bool expects_rejection) {
    const Timestamp start = simulator_.get_time();
    std::optional<Result<typename Request::Reply>> reply;
    session_.get_rpc_client().call(layout.routes.front().keepers.front().address, request, 1s,
                                   [&](Result<typename Request::Reply> result) { reply = std::move(result); });
    simulator_.run_until([&] { return reply.has_value(); });
    EXPECT_EQ(reply.value()->rejection.has_value(), expects_rejection);
    return (simulator_.get_time() - start) / 1ms;
  };
  measure_call(TransferShardRequest{layout.story, successor, simulator_.get_time() + kShardOpenTimeout, true}, false);
  const ReadShardRequest read{.partition = successor.partition, .shard = successor.id, .end = Timestamp::max()};
  EXPECT_THAT(measure_call(read, true), testing::AllOf(testing::Ge(200), testing::Lt(250)));
  EXPECT_LT(measure_call(read, true), 20);
}

}  // namespace
}  // namespace storylog::simulation
