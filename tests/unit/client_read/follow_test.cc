#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

class FollowTest : public ReadTest {
 protected:
  std::unique_ptr<RecordedRead> start_idle_follow(std::vector<std::string> sources = {"c/s"}) {
    auto read = start_read(FollowOptions{}, std::move(sources));
    simulator.run_for(1s);
    return read;
  }

  size_t count_requests_in_one_second() {
    const size_t initial_count = cluster.count_keeper_requests();
    simulator.run_for(1s);
    return cluster.count_keeper_requests() - initial_count;
  }

  void expect_prompt_delivery(const RecordedRead& read, Duration event_interval = 37ms) {
    for (size_t event_count = 1; event_count <= 20; ++event_count) {
      model.append_event("c/s");
      ASSERT_TRUE(simulator.run_until([&] { return read.final_events.size() == event_count; }, kWindow + 6ms));
      simulator.run_for(event_interval);
    }
  }

  void create_stories(int story_count) {
    for (int index = 0; index < story_count; ++index) model.create_story(fmt::format("c/idle-{}", index));
  }

  std::vector<std::unique_ptr<RecordedRead>> start_separate_follows(int story_count) {
    create_stories(story_count);
    std::vector<std::unique_ptr<RecordedRead>> reads;
    for (int index = 0; index < story_count; ++index) {
      reads.push_back(start_read(FollowOptions{}, {fmt::format("c/idle-{}", index)}));
      simulator.run_for(1ms);
    }
    return reads;
  }
};

TEST_F(FollowTest, ReportsIdleProgressWithFewRequests) {
  model.replace_shards("c/s", 0, 1, 4);
  const auto read = start_idle_follow();
  EXPECT_LE(count_requests_in_one_second(), 4 * 13);
  EXPECT_LE(read->get_longest_freeze(), 100ms);
}

TEST_F(FollowTest, DeliversAnEventOnceItIsFinalDespiteLowRateShards) {
  model.replace_shards("c/s", 0, 1, 4);
  expect_prompt_delivery(*start_idle_follow());
}

TEST_F(FollowTest, BusyFollowKeepsThePageIntervalOnAllShards) {
  model.replace_shards("c/s", 0, 1, 8);
  for (FakeNode& keeper : cluster.keepers) keeper.page_interval = 40ms;
  const auto read = start_idle_follow();
  const auto append_for_one_second = [&] {
    for (int index = 0; index < 100; ++index, simulator.run_for(10ms)) model.append_event("c/s");
    return cluster.count_keeper_requests();
  };
  const size_t initial_count = append_for_one_second();
  EXPECT_LE(append_for_one_second() - initial_count, 8 * 26);
  simulator.run_for(kWindow + 40ms);
  EXPECT_EQ(read->final_events.size(), 200);
}

TEST_F(FollowTest, PageIntervalDoesNotDelayRareEvents) {
  model.replace_shards("c/s", 0, 1, 4);
  for (FakeNode& keeper : cluster.keepers) keeper.page_interval = 40ms;
  expect_prompt_delivery(*start_idle_follow(), 157ms);
}

TEST_F(FollowTest, FollowsAWideChronicleWithOneRequestPerPartition) {
  create_stories(500);
  const auto read = start_idle_follow({"c"});
  EXPECT_LE(count_requests_in_one_second(), (StoryModel::kPartitionCount + 1) * 13);
  expect_prompt_delivery(*read);
  EXPECT_LE(read->get_longest_freeze(), 100ms);
}

TEST_F(FollowTest, SeparateIdleFollowsShareOneRequestPerPartition) {
  const auto idle_reads = start_separate_follows(300);
  const auto read = start_idle_follow();
  EXPECT_LE(count_requests_in_one_second(), StoryModel::kPartitionCount * 13);
  expect_prompt_delivery(*read);
  for (const auto& idle_read : idle_reads) EXPECT_LE(idle_read->get_longest_freeze(), 100ms);
}

TEST_F(FollowTest, FollowsThatShareAFeedKeepTheirOwnTimeouts) {
  const auto idle_reads = start_separate_follows(20);
  const auto read = start_read(FollowOptions{.timeout = 2s});
  simulator.run_for(1s);
  for (const FakeNode& keeper : cluster.keepers) keeper.process->pause();
  simulator.run_for(4s);
  for (const FakeNode& keeper : cluster.keepers) keeper.process->resume();
  simulator.run_for(1s);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
  for (const auto& idle_read : idle_reads) {
    EXPECT_GT(idle_read->marks.back().complete_through, simulator.get_time() - 200ms);
  }
}

TEST_F(FollowTest, FetchesNothingFromTheKeepersWhileItReadsFromTheMergers) {
  append_events(400);
  model.trim_story("c/s");
  for (const FakeNode& merger : cluster.mergers) merger.process->pause();
  const auto read = start_read(FollowOptions{.start = Timestamp()});
  simulator.run_for(100ms);
  EXPECT_EQ(count_requests_in_one_second(), 0);
  for (const FakeNode& merger : cluster.mergers) merger.process->resume();
  EXPECT_TRUE(simulator.run_until([&] { return read->final_events.size() == 400; }, 1s));
}

TEST_F(FollowTest, ReadsABacklogFromAFastReplicaAndThenReturnsToTheLeader) {
  append_events(2000);
  auto& keepers = cluster.keepers;
  keepers[0].page_delay = keepers[1].page_delay = 80ms;
  const auto read = start_read(FollowOptions{.start = Timestamp(), .page_bytes = 4096});
  EXPECT_TRUE(simulator.run_until([&] { return read->final_events.size() == 2000; }, 400ms));
  keepers[0].page_delay = 0ms;
  simulator.run_for(1s);
  const size_t leader_request_count = keepers[0].request_count;
  const size_t request_count = count_requests_in_one_second();
  EXPECT_EQ(keepers[0].request_count - leader_request_count, request_count);
}

TEST_F(FollowTest, LeavesAPausedOrLaggingReplica) {
  create_stories(20);
  for (FakeNode& keeper : cluster.keepers) {
    simulator.run_for(10s);
    const auto read = start_idle_follow({"c"});
    keeper.process->pause();
    simulator.run_for(12s);
    keeper.process->resume();
    keeper.lag = 2s;
    simulator.run_for(12s);
    EXPECT_LE(read->get_longest_freeze(), 160ms);
    EXPECT_GT(read->marks.back().complete_through, simulator.get_time() - 200ms);
    keeper.lag = 0s;
  }
}

TEST_F(FollowTest, ChangesReplicasAfterItsNewestSubscriptionsHaveEnded) {
  const auto read = start_idle_follow({"c"});
  create_stories(20);
  simulator.run_for(1s);
  for (int index = 0; index < 20; ++index) model.delete_story(fmt::format("c/idle-{}", index));
  simulator.run_for(1s);
  cluster.keepers[0].process->pause();
  simulator.run_for(1s);
  EXPECT_GT(read->marks.back().complete_through, simulator.get_time() - 200ms);
}

TEST_F(FollowTest, LeavesALaggingReplicaWhileTheSessionSuspectsAllKeepers) {
  model.replace_shards("c/s", 0, 1, 8);
  for (FakeNode& lagging_keeper : cluster.keepers) {
    const auto read = start_idle_follow();
    for (const FakeNode& keeper : cluster.keepers) {
      session.get_node_health().mark_suspect(keeper.endpoint.name, session.get_runtime().get_monotonic_time());
    }
    for (; lagging_keeper.lag < 1s; lagging_keeper.lag += 1ms) simulator.run_for(4ms);
    EXPECT_GT(read->marks.back().complete_through, simulator.get_time() - 200ms);
    lagging_keeper.lag = 0s;
  }
}

TEST_F(FollowTest, ContinuesAsSoonAsAFailoverEnds) {
  model.replace_shards("c/s", 0, 1, 8);
  const auto read = start_idle_follow();
  cluster.keepers[0].process->pause();
  cluster.stall_log();
  simulator.run_for(300ms);
  cluster.resume_log();
  simulator.run_for(10ms);
  EXPECT_GT(read->marks.back().complete_through, simulator.get_time() - kWindow - 15ms);
}

TEST_F(FollowTest, FailsIfAllReplicasAreSilentForTheTimeout) {
  const auto read = start_read(FollowOptions{.timeout = 2s});
  for (const FakeNode& keeper : cluster.keepers) keeper.process->pause();
  wait_until_finished(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(FollowTest, ReportsNothingBeforeAFutureStart) {
  const Timestamp start = simulator.get_time() + 300ms;
  const auto read = start_read(FollowOptions{.start = start});
  append_events(400);
  simulator.run_for(100ms);
  EXPECT_GE(read->marks.at(0).complete_through, start);
  EXPECT_EQ(read->final_events, model.list_events("c/s", start));
}

TEST_F(FollowTest, EndsWhenItsStoryIsDeletedButNotWhenAChronicleMemberIs) {
  const auto story_read = start_idle_follow();
  const auto chronicle_read = start_idle_follow({"c"});
  append_events(3);
  model.delete_story("c/s");
  model.create_story("c/next");
  append_events(2, "c/next");
  simulator.run_for(1s);
  EXPECT_EQ(story_read->get_error_code(), ErrorCode::kExpired);
  EXPECT_EQ(chronicle_read->get_error_code(), std::nullopt);
  EXPECT_THAT(chronicle_read->final_events, testing::SizeIs(5));
}

TEST_F(FollowTest, RejectsADamagedCursor) {
  const std::string cursor = make_cursor(simulator.get_time());
  std::string modified_cursor = cursor;
  modified_cursor[8] = cursor[8] == '0' ? '1' : '0';
  for (const std::string& invalid_cursor :
       {std::string(), std::string("text"), cursor.substr(1), cursor + "00", modified_cursor}) {
    const auto read = start_read(FollowOptions{.cursor = invalid_cursor});
    wait_until_finished(*read);
    EXPECT_EQ(read->get_error_code(), ErrorCode::kInvalidArgument) << invalid_cursor;
  }
}

}  // namespace
}  // namespace storylog
