// The default acceptance window, which is narrow until a story's first supplied timestamp.
#include <gmock/gmock.h>

#include "schema/protocol/admin_messages.h"
#include "schema/protocol/read_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;

constexpr const char* kStory = "chronicle/story";

struct StoryWindowTest : testing::Test {
  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    STORYLOG_CHECK(reply.value().has_value(), "{}", reply->error());
    return **reply;
  }

  AppendResult append_event(const NewEvent& event) {
    std::optional<AppendResult> result;
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    return result.value();
  }

  // Returns what the leader of each shard reports.
  std::vector<Duration> list_open_durations() {
    const StoryLayout layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
    std::vector<Duration> durations;
    for (const ShardDescriptor& shard : layout.shards) {
      session.call_leader(shard.partition, ReadShardRequest{shard.partition, shard.id}, 10s,
                          [&](const Result<ReadShardReply>& reply) { durations.push_back(reply->open_duration); });
    }
    simulator.run_until([&] { return durations.size() == layout.shards.size(); });
    return durations;
  }

  Simulator simulator;
  Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("client"), cluster.get_coordinators()};
  StoryWriter writer{session, kStory, {}};
};

TEST_F(StoryWindowTest, SuppliedTimestampWidensAllShardsAndTheirSuccessors) {
  ASSERT_TRUE(append_event({}));
  call_coordinator(ReshardStoryRequest{kStory, 3});
  EXPECT_THAT(list_open_durations(), ElementsAre(0ms, 0ms, 0ms));

  ASSERT_TRUE(append_event({.timestamp = session.estimate_cluster_time() + 10ms}));
  simulator.run_for(500ms);
  EXPECT_THAT(list_open_durations(), ElementsAre(15ms, 15ms, 15ms));
  call_coordinator(ReshardStoryRequest{kStory, 1});
  EXPECT_THAT(list_open_durations(), ElementsAre(15ms));
}

TEST_F(StoryWindowTest, AcceptsAFirstTimestampThatNoEntryHasClosed) {
  ASSERT_TRUE(append_event({}));
  simulator.run_for(1s);
  ASSERT_TRUE(append_event({}));
  simulator.run_for(10ms);
  EXPECT_TRUE(append_event({.timestamp = session.estimate_cluster_time() - 5ms}));
}

TEST_F(StoryWindowTest, StoryThatASuppliedTimestampCreatesStartsWide) {
  std::ignore = append_event({.timestamp = simulator.get_time()});
  std::optional<Result<StoryLayout>> cached_layout;
  session.resolve_story({kStory}, 1s, [&](Result<StoryLayout> layout) { cached_layout = std::move(layout); });
  simulator.run_until([&] { return cached_layout.has_value(); });
  EXPECT_FALSE(cached_layout.value()->story.is_window_narrow);
}

TEST_F(StoryWindowTest, ExplicitWindowIsNeverNarrow) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 15ms}});
  EXPECT_THAT(list_open_durations(), ElementsAre(15ms));
}

TEST_F(StoryWindowTest, ExplicitWindowWidensAnExistingStory) {
  ASSERT_TRUE(append_event({}));
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 15ms}});
  EXPECT_THAT(list_open_durations(), ElementsAre(15ms));
}

}  // namespace
}  // namespace storylog::simulation
