// A client whose cached layout has a removed shard continues while the coordinators are unreachable.
#include "client/claims/claim_call.h"
#include "client/read/range_reader.h"
#include "keeper/peer_lookup.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/read_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class CoordinatorOutageTest : public TierCluster {
 protected:
  // Leaves `client_` with the layout and the routes from before the split.
  void split_story(Duration tombstone_retention) {
    scenario_.keeper_count = 9;
    scenario_.node_options.keeper.tombstone_retention = tombstone_retention;
    start_cluster();
    client_ = std::make_unique<Session>(simulator_.start_process("idle-client"), cluster_->get_coordinators());
    ASSERT_TRUE(append_event());
    ASSERT_EQ(count_events("project", Now{}), 1);
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(ReshardStoryRequest{kStoryPath, 4}, 30s, callback);
    }));
  }

  void remove_first_shard() {
    ASSERT_NO_FATAL_FAILURE(split_story(2s));
    const ShardDescriptor shard = layout_.shards.at(0);
    const auto query_shard = [&](auto callback) {
      session_->call_leader(shard.partition, ResolveNowRequest{shard.partition, shard.id}, 1s, callback);
    };
    for (int round = 0; wait_for_result<ResolveNowReply>(query_shard); ++round, simulator_.run_for(1s))
      ASSERT_LT(round, 300);
  }

  void start_outage() { simulator_.get_network().isolate_machine("coordinator-0"); }

  AppendResult append_event() {
    std::optional<AppendResult> result;
    StoryWriter writer(*client_, kStoryPath, {.timeout = 5s});
    writer.append_event({}, [&](AppendResult appended) { result = std::move(appended); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  void expect_appends() {
    for (size_t index = 0; index < kAppendCount; ++index) {
      const AppendResult result = append_event();
      ASSERT_TRUE(result) << result.error().message;
    }
  }

  // Returns nothing unless the replay is complete.
  std::optional<size_t> count_events(const std::string& source, TimeBound end) {
    RangeReader reader(*client_, std::vector{source}, ReplayOptions{.end = end, .wait = 30s});
    for (size_t event_count = 0;;) {
      const auto batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      EXPECT_TRUE(batch) << batch.error().message;
      if (!batch) return std::nullopt;
      event_count += batch->events.size();
      if (batch->verdict) return batch->verdict->complete ? std::optional(event_count) : std::nullopt;
    }
  }

  static constexpr size_t kAppendCount = 32;
  std::unique_ptr<Session> client_;
};

TEST_F(CoordinatorOutageTest, AppendsReplaceARemovedShard) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  ASSERT_NO_FATAL_FAILURE(expect_appends());
  EXPECT_EQ(count_events(kStoryPath, Now{}), kAppendCount + 1);
}

TEST_F(CoordinatorOutageTest, ReplayOfAChronicleUntilNowReplacesARemovedShard) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  EXPECT_EQ(count_events("project", Now{}), 1);
}

TEST_F(CoordinatorOutageTest, ReplayOfAClosedRangeReplacesARemovedShard) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  EXPECT_EQ(count_events(kStoryPath, simulator_.get_time()), 1);
}

TEST_F(CoordinatorOutageTest, ClaimReplacesARemovedShard) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  for (const std::string owner : {"first", "second"}) {
    std::optional<ClaimResult> result;
    const ClaimCall operation(*client_, {kStoryPath, {"job", owner}},
                              [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    simulator_.run_until([&] { return result.has_value(); });
    ASSERT_TRUE(result.value()) << result->error().message;
    EXPECT_EQ(result.value()->won, owner == "first");
  }
}

TEST_F(CoordinatorOutageTest, LookupsSkipAFailedKeeper) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  simulator_.get_network().isolate_machine(client_->find_route(layout_.shards.at(0).partition)->keepers.at(0).name);
  expect_appends();
}

TEST_F(CoordinatorOutageTest, SuccessorsRoutesNeedNoMetadataStore) {
  ASSERT_NO_FATAL_FAILURE(split_story(1h));
  simulator_.run_for(5s);
  start_outage();
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  expect_appends();
}

TEST_F(CoordinatorOutageTest, AppendsReplaceARemovedShardWithoutTheMetadataStore) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  start_outage();
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  ASSERT_NO_FATAL_FAILURE(expect_appends());
  EXPECT_EQ(count_events(kStoryPath, Now{}), kAppendCount + 1);
}

TEST_F(CoordinatorOutageTest, KeeperFindsEveryRouteWithoutTheMetadataStore) {
  ASSERT_NO_FATAL_FAILURE(split_story(1h));
  const auto listing = wait_for_result<ListMergersReply>([&](auto callback) { session_->list_mergers(10s, callback); });
  ASSERT_EQ(listing->partitions.size(), scenario_.keeper_count);
  start_outage();
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  const Address keeper = client_->find_route(layout_.shards.at(0).partition)->keepers.at(0).address;
  for (const PartitionId partition : listing->partitions) {
    const auto route = wait_for_result<PartitionRoute>([&](auto callback) {
      client_->get_rpc_client().call(keeper, GetRouteRequest{.partition = partition, .allows_lookup = true}, 1s,
                                     callback);
    });
    ASSERT_TRUE(route) << route.error().message;
    EXPECT_EQ(route->partition, partition);
  }
}

TEST_F(CoordinatorOutageTest, KeepersDoNotListTheShardsOfAnotherPath) {
  ASSERT_NO_FATAL_FAILURE(split_story(1h));
  const Address keeper = client_->find_route(layout_.shards.at(0).partition)->keepers.at(0).address;
  start_outage();
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  for (const std::string path : {kStoryPath, "other/story"}) {
    const auto reply = wait_for_result<GetShardsReply>([&](auto callback) {
      client_->get_rpc_client().call(keeper, GetShardsRequest{path, layout_.story.id}, 5s, callback);
    });
    EXPECT_EQ(reply.has_value(), path == kStoryPath);
  }
}

TEST(PeerLookupTest, SelectsShardsThatCoverEveryHashOnce) {
  const auto make_shard = [](uint64_t id, HashRange range, bool routes_by_writer = true) {
    return ShardDescriptor{ShardId{id}, PartitionId{1}, range, routes_by_writer};
  };
  const ShardDescriptor low = make_shard(1, {0, 99});
  const ShardDescriptor high = make_shard(2, {100, UINT32_MAX});
  const ShardDescriptor successor = make_shard(3, {0, 49});
  EXPECT_EQ(keeper::select_covering_shards({high, successor, low, high}), (std::vector{low, high}));
  EXPECT_EQ(keeper::select_covering_shards({successor, high}), std::nullopt);
  EXPECT_EQ(keeper::select_covering_shards({make_shard(4, {0, 99}, false), high}), std::nullopt);
  EXPECT_EQ(keeper::select_covering_shards({}), std::nullopt);
}

TEST_F(CoordinatorOutageTest, ShardsOfARecreatedStoryAreNotAdopted) {
  ASSERT_NO_FATAL_FAILURE(remove_first_shard());
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
  }));
  ASSERT_TRUE(wait_for_result<CreateStoryRequest::Reply>(
      [&](auto callback) { session_->call_coordinator(CreateStoryRequest{kStoryPath}, 30s, callback); }));
  start_outage();
  const AppendResult result = append_event();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace storylog::simulation
