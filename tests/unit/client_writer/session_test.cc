#include "client/session.h"

#include <gtest/gtest.h>

#include "unit/client_writer/fake_cluster.h"

namespace storylog {
namespace {

struct SessionTest : ::testing::Test, FakeCluster {
  template <typename T>
  static Callback<T> store_result(std::optional<Result<T>>& slot) {
    return [&slot](Result<T> result) {
      EXPECT_FALSE(slot) << "the callback ran twice";
      slot.emplace(std::move(result));
    };
  }

  Session& session = start_session();
  std::array<std::optional<Result<StoryLayout>>, 3> layouts;
  std::optional<Result<ResolveNowReply>> leader_reply;
};

TEST_F(SessionTest, SharesAndCachesResolutions) {
  session.resolve_story({"a/b"}, 1s, store_result(layouts[0]));
  session.resolve_story({"a/b"}, 1s, store_result(layouts[1]));
  simulator.run_for(1s);
  session.resolve_story({"a/b"}, 1s, store_result(layouts[2]));
  simulator.run_for(1s);
  for (const auto& layout : layouts) EXPECT_EQ(layout.value()->story.path, "a/b");
  EXPECT_EQ(resolve_count, 1);
}

TEST_F(SessionTest, GivesAResolutionThatJoinsAnotherItsWholeTimeout) {
  coordinator->pause();
  session.resolve_story({"a/b"}, 1s, store_result(layouts[0]));
  simulator.run_for(900ms);
  session.resolve_story({"a/b"}, 1s, store_result(layouts[1]));
  simulator.run_for(500ms);
  coordinator->resume();
  simulator.run_for(1s);
  EXPECT_EQ(layouts[0].value().error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(layouts[1].value());
}

TEST_F(SessionTest, DoesNotReportAStaleNotFoundToAResolutionThatJoinsAnother) {
  reshard_story(0);
  session.resolve_story({"a/b"}, 1s, store_result(layouts[0]));
  ASSERT_TRUE(simulator.run_until([&] { return resolve_count == 1; }));
  reshard_story(1);
  session.resolve_story({"a/b"}, 1s, store_result(layouts[1]));
  session.resolve_story({"a/b"}, 1s, store_result(layouts[2]));
  simulator.run_for(1s);
  EXPECT_EQ(layouts[0].value().error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(layouts[1].value() && layouts[2].value());
  EXPECT_EQ(resolve_count, 2);
}

TEST_F(SessionTest, SkipsUnresponsiveCoordinators) {
  keepers[0]->pause();
  keepers[1]->kill();
  for (auto& layout : layouts) {
    Session other_session(session.get_runtime(), {"keeper-0:1", "keeper-1:1", "coordinator:1"});
    other_session.resolve_story({"a/b"}, 2s, store_result(layout));
    simulator.run_for(2s);
    EXPECT_TRUE(layout.value());
  }
}

TEST_F(SessionTest, HedgesALookupAndThenAvoidsThePausedCoordinator) {
  keepers[0]->pause();
  for (int index = 0; index < 10; ++index) {  // Each session starts with a random coordinator.
    Session other_session(session.get_runtime(), {"keeper-0:1", "coordinator:1"});
    for (const Duration timeout : {30ms, 10ms}) {
      layouts[0].reset();
      other_session.fetch_story_layout({"a/b"}, timeout, store_result(layouts[0]));
      simulator.run_for(10s);
      EXPECT_TRUE(layouts[0].value());
    }
  }
  EXPECT_EQ(resolve_count, 20);
}

TEST_F(SessionTest, UnansweredLastAttemptDoesNotHideAnEarlierError) {
  Session other_session(session.get_runtime(), {"keeper-0:1"});
  other_session.resolve_story({"a/b"}, 1s, store_result(layouts[0]));
  simulator.run_for(200ms);
  keepers[0]->pause();
  simulator.run_for(1s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "no reply", layouts[0].value().error().message);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "has another role", layouts[0].value().error().message);
}

TEST_F(SessionTest, KeepsTheNewestRoute) {
  session.update_route({PartitionId{1}, Epoch{5}, {{"new"}}});
  session.update_route({PartitionId{1}, Epoch{4}, {{"old"}}});
  EXPECT_EQ(session.find_route(PartitionId{1})->keepers.front().name, "new");
}

TEST_F(SessionTest, LeaderCallFollowsAFailoverFromAPausedLeader) {
  keepers[0]->pause();
  session.call_leader(PartitionId{1}, ResolveNowRequest{}, 5s, store_result(leader_reply));
  simulator.run_for(200ms);
  ASSERT_FALSE(leader_reply);
  elect_leader(1);
  simulator.run_for(5ms);
  EXPECT_TRUE(leader_reply.value());
  keepers[0]->resume();
  simulator.run_for(10s);
}

TEST_F(SessionTest, LeaderCallRetriesRelayedRejectionsUntilItsTimeout) {
  simulator.get_network().cut_link("client", "keeper-0");
  reject_request = [](const AppendRequest&) { return Rejection{RejectionReason::kWrongKeeper, "does not lead"}; };
  std::optional<Result<AppendReply>> reply;
  session.call_leader(PartitionId{1}, AppendRequest{}, 10s, store_result(reply));
  simulator.run_for(9s);
  requests.clear();
  simulator.run_for(990ms);
  EXPECT_FALSE(reply);
  EXPECT_FALSE(requests.empty());
  simulator.run_for(20ms);
  EXPECT_EQ(reply.value().error().code, ErrorCode::kUnavailable);
}

TEST_F(SessionTest, LeaderCallTimesOutAsUnavailable) {
  keepers[0]->pause();
  session.call_leader(PartitionId{1}, ResolveNowRequest{}, 2s, store_result(leader_reply));
  simulator.run_for(2100ms);
  EXPECT_EQ(leader_reply.value().error().code, ErrorCode::kUnavailable);
}

// In a busy event loop, each iteration handles replies that repeat the route, and then runs the due timers.
TEST_F(SessionTest, RepeatedRouteDoesNotPostponeItsWaiters) {
  constexpr int kMaxUpdateCount = 100;
  session.resolve_story({"a/b"}, 1s, store_result(layouts[0]));
  simulator.run_for(1s);
  PartitionRoute route = layouts[0].value()->routes.at(0);
  bool is_done = false;
  session.wait_for_newer_route(route.partition, route.epoch, 10s, [&] { is_done = true; });

  ++route.epoch.value;
  int update_count = 0;
  const std::unique_ptr<Timer> timer = session.get_runtime().create_timer();
  std::function<void()> repeat_update = [&] {
    if (is_done || ++update_count == kMaxUpdateCount) return;
    timer->start(0ms, repeat_update);
    session.update_route(route);
  };
  repeat_update();
  simulator.run_for(1s);
  EXPECT_TRUE(is_done);
  EXPECT_LE(update_count, 2);
}

}  // namespace
}  // namespace storylog
