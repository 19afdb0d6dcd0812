#include "client/admin_operations.h"
#include "client/write/story_writer.h"
#include "coordinator/stories/story_record.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class StoryLifecycleTest : public ClusterFixture {
 protected:
  // Kills the only coordinator `delay` after it has recorded the request. No client repeats the request.
  template <typename Request>
  void interrupt_operation(const Request& request, Duration delay) {
    const std::string previous = serialize(read_story_record(request.path));
    send_request(0, request);
    ASSERT_TRUE(simulator_.run_until([&] { return serialize(read_story_record(request.path)) != previous; }));
    simulator_.run_for(delay);
    stop_node("coordinator-0", 0s);
    ASSERT_TRUE(wait_until([&] { return is_settled(read_story_record(request.path)); }));
    ASSERT_TRUE(wait_until_ready(scenario_.keeper_count));
  }

  template <typename Request>
  void send_to_all_coordinators(const Request& request) {
    for (size_t index = 0; index < scenario_.coordinator_count; ++index) send_request(index, request);
  }
};

TEST_F(StoryLifecycleTest, FirstAppendCreatesStoryAndChronicle) {
  start_cluster(3);
  EXPECT_THAT(replay_operation_ids("lab/sweep"), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(replay_operation_ids("lab"), FailsWith(ErrorCode::kNotFound));
  ASSERT_THAT(append_event("lab/sweep", "a"), Succeeds());
  ASSERT_THAT(append_event("lab/probe", "b"), Succeeds());
  expect_operation_ids("lab", {"a", "b"});
}

TEST_F(StoryLifecycleTest, BalancerFinishesOperationsInterruptedAtAnyStep) {
  start_cluster(4);
  for (Duration delay = 0ms; delay <= 30ms; delay += 3ms) {
    SCOPED_TRACE(format_duration(delay));
    const std::string path = "lab/" + format_duration(delay);
    interrupt_operation(CreateStoryRequest{path}, delay);
    const Timestamp timestamp = *append_event(path, "a");
    for (const uint32_t shard_count : {4, 1}) {
      interrupt_operation(ReshardStoryRequest{path, shard_count}, delay);
      EXPECT_EQ(read_story_record(path).shards.size(), shard_count);
      EXPECT_EQ(*append_event(path, "a"), timestamp);
    }
    expect_operation_ids(path, {"a"});
    interrupt_operation(DeleteStoryRequest{path, read_story_record(path).story.id}, delay);
    EXPECT_GT(read_story_record(path).deleted_at, timestamp);
  }
}

TEST_F(StoryLifecycleTest, RacingCoordinatorsAgreeDespiteAmbiguousCommits) {
  start_cluster(4, 3);
  simulator_.get_metadata().get_faults() = {
      .error_probability = 0.1, .lost_reply_probability = 0.3, .late_commit_probability = 0.5};
  std::vector<std::string> operation_ids;
  for (int index = 0; index < 10; ++index) {
    const std::string path = fmt::format("lab/story-{}", index);
    send_to_all_coordinators(ResolveStoryRequest{path, true});
    for (const uint32_t shard_count : {5, 2}) {
      ASSERT_THAT(append_event(path, operation_ids.emplace_back(std::to_string(shard_count))), Succeeds());
      send_to_all_coordinators(ReshardStoryRequest{path, shard_count});
      ASSERT_THAT(call_coordinator(ReshardStoryRequest{path, shard_count}), Succeeds());
    }
  }
  expect_operation_ids("lab", operation_ids);
}

TEST_F(StoryLifecycleTest, BurstOfCreationsOnAllCoordinatorsNeedsFewTransactions) {
  start_cluster(4, 3);
  simulator_.run_for(2s);
  std::vector<std::string> paths(1000);
  for (size_t index = 0; index < paths.size(); ++index) {
    paths[index] = fmt::format("lab/story-{}", index);
    send_to_all_coordinators(ResolveStoryRequest{paths[index], true});
  }
  for (const std::string& path : paths) ASSERT_TRUE(wait_until([&] { return is_active(read_story_record(path)); }));
  const MetadataTraffic& traffic = simulator_.get_metadata().get_traffic().at("stories");
  EXPECT_LT(traffic.read_count + traffic.transaction_count, 100U);
}

TEST_F(StoryLifecycleTest, BurstOfCreationsNeedsFewRequestsWithSlowEtcdAndSlowCoordinators) {
  start_cluster(4, 5);
  simulator_.run_for(2s);
  simulator_.get_metadata().get_faults() = {.latency = {10ms, 80ms}, .lost_reply_probability = 0.2};
  std::vector<std::string> paths(3000);
  for (size_t index = 0; index < paths.size(); ++index) {
    paths[index] = fmt::format("lab/story-{}", index);
    send_to_all_coordinators(ResolveStoryRequest{paths[index], true});
  }
  for (size_t pause_index = 0; pause_index < 15; ++pause_index) {
    SimulatedProcess& process = *cluster_->get_host(fmt::format("coordinator-{}", pause_index % 5)).process;
    process.pause();
    simulator_.run_for(300ms);
    process.resume();
  }
  const auto is_created = [this](const std::string& path) { return is_active(read_story_record(path)); };
  EXPECT_EQ(std::ranges::count_if(paths, is_created), std::ssize(paths));
  const MetadataTraffic& traffic = simulator_.get_metadata().get_traffic().at("stories");
  EXPECT_LT(traffic.transaction_count, paths.size() / 10);
  EXPECT_LT(traffic.read_count, paths.size() / 10);
}

TEST_F(StoryLifecycleTest, LookupsOfMissingStoriesShareTheirReads) {
  start_cluster(3);
  for (int index = 0; index < 1000; ++index) send_request(0, ResolveStoryRequest{fmt::format("lab/story-{}", index)});
  EXPECT_THAT(call_coordinator(ResolveStoryRequest{"lab/last"}), FailsWith(ErrorCode::kNotFound));
  const auto& traffic = simulator_.get_metadata().get_traffic();
  EXPECT_LT(traffic.at("stories").read_count + traffic.at("last_creation").read_count, 20U);
}

TEST_F(StoryLifecycleTest, CoordinatorWithALaggingCacheFindsANewStory) {
  start_cluster(3, 3);
  for (int index = 0; index < 30; ++index) {
    const std::string path = fmt::format("lab/story-{}", index);
    simulator_.get_metadata().break_watches();
    send_request(0, CreateStoryRequest{path});
    ASSERT_TRUE(simulator_.run_until([&] { return read_story_record(path).story.path == path; }));
    const auto resolve_story = [&](auto callback) {
      session_->get_rpc_client().call(cluster_->get_coordinators().at(1), ResolveStoryRequest{path}, kTimeout,
                                      callback);
    };
    EXPECT_THAT(wait_for_callback<ResolveStoryReply>(resolve_story), Succeeds());
  }
}

TEST_F(StoryLifecycleTest, CreatesStoryWhileItsCreatorIsPaused) {
  start_cluster(3, 3);  // The mirrors of the other two suffice.
  simulator_.run_for(2s);
  cluster_->get_host("coordinator-1").process->pause();
  for (int index = 0; index < 16; ++index) send_request(0, ResolveStoryRequest{fmt::format("lab-{}/s", index), true});
  simulator_.run_for(1s);
  for (int index = 0; index < 16; ++index) {
    EXPECT_TRUE(is_active(read_story_record(fmt::format("lab-{}/s", index))));
  }
}

TEST_F(StoryLifecycleTest, OnlyExplicitCreationReusesDeletedName) {
  start_cluster(3);
  const Timestamp timestamp = *append_event("lab/sweep", "old");
  const StoryId old_story = read_story_record("lab/sweep").story.id;
  ASSERT_THAT(delete_story("lab/sweep"), Succeeds());
  EXPECT_THAT(append_event("lab/sweep", "late"), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(replay_operation_ids("lab/sweep"), FailsWith(ErrorCode::kExpired));

  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep"}), Succeeds());
  ASSERT_THAT(append_event("lab/sweep", "new"), Succeeds());
  expect_operation_ids("lab/sweep", {"new"});
  expect_operation_ids("lab", {"new"}, {.start = timestamp, .skip_expired = true});
  EXPECT_THAT(replay_operation_ids("lab/sweep", {.start = timestamp}), FailsWith(ErrorCode::kExpired));
  EXPECT_THAT(replay_operation_ids("lab", {.start = timestamp}), FailsWith(ErrorCode::kExpired));
  EXPECT_TRUE(call_coordinator(GetStoryRequest{old_story})->status.is_deleted);
  EXPECT_FALSE(call_coordinator(GetStoryRequest{read_story_record("lab/sweep").story.id})->status.is_deleted);
}

TEST_F(StoryLifecycleTest, DeletionAppliesBeforeASuppliedTimestampInTheFuture) {
  scenario_.node_options.keeper.max_timestamp_lead = 1h;  // As before version 0.5.0.
  start_cluster(3);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep", {.acceptance_window = 1h}}), Succeeds());
  const Timestamp timestamp = *append_event("lab/sweep", "deleted");
  ASSERT_THAT(append_event("lab/other", "retained"), Succeeds());
  StoryWriter writer(*session_, "lab/sweep", {});
  bool is_stored = false;
  writer.append_event({.timestamp = timestamp + 2min},
                      [&](const AppendResult& result) { is_stored = result.has_value(); });
  ASSERT_TRUE(wait_until([&] { return is_stored; }));
  ASSERT_THAT(delete_story("lab/sweep"), Succeeds());

  expect_operation_ids("lab", {"retained"});
  EXPECT_THAT(replay_operation_ids("lab", {.start = timestamp}), FailsWith(ErrorCode::kExpired));
  const StoryRecord record = read_story_record("lab/sweep");
  ASSERT_EQ(record.state, StoryState::kDeleted);
  EXPECT_TRUE(call_coordinator(GetStoryStatusesRequest{{record.story.id}, true})->statuses.at(0).is_deleted);
  EXPECT_GT(record.deleted_at, timestamp);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep"}), Succeeds());
  session_->invalidate_story("lab/sweep");
  ASSERT_THAT(append_event("lab/sweep", "new"), Succeeds());
  simulator_.run_for(130s);
  expect_operation_ids("lab", {"retained", "new"});
  expect_operation_ids("lab/sweep", {"new"});
}

TEST_F(StoryLifecycleTest, RestartedCoordinatorFinishesTheDeletionOfAStoryWithAFutureTimestamp) {
  scenario_.node_options.keeper.max_timestamp_lead = 1h;  // As before version 0.5.0.
  start_cluster(3);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep", {.acceptance_window = 1h}}), Succeeds());
  const Timestamp timestamp = *append_event("lab/sweep", "deleted");
  ASSERT_THAT(append_event("lab/other", "retained"), Succeeds());
  StoryWriter writer(*session_, "lab/sweep", {});
  bool is_stored = false;
  writer.append_event({.timestamp = timestamp + 2min},
                      [&](const AppendResult& result) { is_stored = result.has_value(); });
  ASSERT_TRUE(wait_until([&] { return is_stored; }));
  storylog::delete_story(*session_, "lab/sweep", 200ms, [](const Result<void>&) {});
  simulator_.run_for(300ms);
  ASSERT_EQ(read_story_record("lab/sweep").state, StoryState::kDeleting);
  expect_operation_ids("lab", {"retained"});
  EXPECT_THAT(replay_operation_ids("lab", {.start = timestamp}), FailsWith(ErrorCode::kExpired));
  const StoryId story = read_story_record("lab/sweep").story.id;
  EXPECT_TRUE(call_coordinator(GetStoryStatusesRequest{{story}, true})->statuses.at(0).is_deleted);

  stop_node("coordinator-0", 90s);  // The next one finds ended shards, and no tombstone.
  simulator_.run_for(89s);
  ASSERT_EQ(read_story_record("lab/sweep").state, StoryState::kDeleting);
  ASSERT_TRUE(wait_until([&] { return read_story_record("lab/sweep").state == StoryState::kDeleted; }, 1min));
  EXPECT_GT(read_story_record("lab/sweep").deleted_at, timestamp);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep"}), Succeeds());
  simulator_.run_for(40s);
  expect_operation_ids("lab", {"retained"});
}

TEST_F(StoryLifecycleTest, ChronicleIsReadableAfterDeletingAStoryWithAFutureTimestamp) {
  scenario_.node_options.keeper.max_timestamp_lead = 1h;  // As before version 0.5.0.
  start_cluster(3);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep", {.acceptance_window = 1h}}), Succeeds());
  const Timestamp supplied_timestamp = *append_event("lab/sweep", "deleted") + 2min;
  StoryWriter writer(*session_, "lab/sweep", {});
  bool is_stored = false;
  writer.append_event({.timestamp = supplied_timestamp},
                      [&](const AppendResult& result) { is_stored = result.has_value(); });
  ASSERT_TRUE(wait_until([&] { return is_stored; }));
  ASSERT_THAT(delete_story("lab/sweep"), Succeeds());
  const Result<Timestamp> start = append_event("lab/other", "later");
  ASSERT_THAT(start, Succeeds());

  expect_operation_ids("lab", {"later"}, {.start = *start, .skip_expired = true});
  expect_operation_ids("lab", {"later"}, {.start = *start});
  expect_operation_ids("lab", {}, {.start = Now{}});
}

TEST_F(StoryLifecycleTest, UnknownStoryIdIsNotReportedAsDeleted) {
  start_cluster(3);
  EXPECT_THAT(call_coordinator(GetStoryRequest{StoryId{7}}), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(call_coordinator(GetStoryStatusesRequest{{StoryId{7}}})->statuses, testing::IsEmpty());
}

TEST_F(StoryLifecycleTest, ExpiredRangeStaysExpiredWhenRetentionIsTurnedOff) {
  start_cluster(3);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep", {.retention = 5s}}), Succeeds());
  const Timestamp timestamp = *append_event("lab/sweep", "old");
  EXPECT_EQ(call_coordinator(ResolveStoryRequest{"lab/sweep"})->layout.expired_through, Timestamp());
  simulator_.run_for(6s);
  ASSERT_THAT(append_event("lab/sweep", "new"), Succeeds());
  ASSERT_THAT(call_coordinator(SetRetentionRequest{"lab/sweep", 0s}), Succeeds());
  simulator_.run_for(6s);
  session_->invalidate_story("lab/sweep");
  EXPECT_THAT(replay_operation_ids("lab/sweep", {.start = timestamp}), FailsWith(ErrorCode::kExpired));
  expect_operation_ids("lab/sweep", {"new"});
}

TEST_F(StoryLifecycleTest, MergesIdleShardsUnlessPinnedOrExpected) {
  scenario_.node_options.coordinator.merge_after = 2s;
  start_cluster(4);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/expected", {.expected_events_per_second = 50'000}}), Succeeds());
  for (const char* path : {"lab/pinned", "lab/automatic"}) {
    ASSERT_THAT(append_event(path, "a"), Succeeds());
    ASSERT_THAT(call_coordinator(ReshardStoryRequest{path, 4}), Succeeds());
  }
  ASSERT_THAT(call_coordinator(ReshardStoryRequest{"lab/automatic"}), Succeeds());
  simulator_.run_for(5s);
  EXPECT_EQ(read_story_record("lab/expected").shards.size(), 3U);
  EXPECT_EQ(read_story_record("lab/pinned").shards.size(), 4U);
  EXPECT_EQ(read_story_record("lab/automatic").shards.size(), 1U);
}

TEST_F(StoryLifecycleTest, ListsStoriesOfOneChronicleAcrossPages) {
  constexpr size_t kStoryCount = 1100;
  start_cluster(3);
  size_t created_count = 0;
  for (size_t index = 0; index < kStoryCount; ++index) {
    session_->call_coordinator(CreateStoryRequest{fmt::format("lab/{}", index)}, kTimeout,
                               [&](const Result<StorySummary>& summary) { created_count += summary ? 1 : 0; });
  }
  ASSERT_TRUE(wait_until([&] { return created_count == kStoryCount; }));
  ASSERT_THAT(append_event("lab2/other", "a"), Succeeds());
  std::vector<std::string> paths;
  for (std::optional<std::string> token = ""; token;) {
    const Page<StorySummary> page = *call_coordinator(ListStoriesRequest{"lab", *token});
    for (const StorySummary& story : page.items) paths.push_back(story.path);
    token = page.next_token;
  }
  EXPECT_EQ(paths.size(), kStoryCount);
  EXPECT_EQ(std::ranges::adjacent_find(paths, std::greater_equal()), paths.end());
  EXPECT_EQ(call_coordinator(ListChroniclesRequest{})->items.at(0).story_count, kStoryCount);
}

TEST_F(StoryLifecycleTest, ResolvesExistingStoryWithoutMetadataStore) {
  start_cluster(3);
  ASSERT_THAT(append_event("lab/sweep", "a"), Succeeds());
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  EXPECT_THAT(call_coordinator(ResolveStoryRequest{"lab/other"}), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(call_coordinator(ResolveStoryRequest{"lab/sweep"}), Succeeds());
}

}  // namespace
}  // namespace storylog
