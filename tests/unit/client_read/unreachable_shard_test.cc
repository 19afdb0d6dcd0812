// Replays during which a shard without a leader stops answering.
#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

class UnreachableShardTest : public ReadTest {
 protected:
  void set_keeper_lag(Duration lag) {
    for (FakeNode& keeper : cluster.keepers) keeper.lag = lag;
  }

  void wait_for_first_event_page() {
    ASSERT_TRUE(simulator.run_until([&] {
      return std::ranges::any_of(cluster.keepers, [](const FakeNode& keeper) { return keeper.sent_bytes > 0; });
    }));
  }

  void finish_without_keepers(const RecordedRead& read) {
    for (FakeNode& keeper : cluster.keepers) keeper.error = Error{ErrorCode::kUnavailable, "injected error"};
    wait_until_finished(read);
  }
};

TEST_F(UnreachableShardTest, LaggingRegistryKeepsItsCachedRangeFinal) {
  append_events(50);
  simulator.run_for(kWindow);
  model.trim_story("c/s");
  expect_complete(*run_replay({}, {"c"}));
  cluster.stall_log();
  set_keeper_lag(100ms);
  const auto read = start_read(ReplayOptions{.end = simulator.get_time(), .wait = 0ms}, {"c"});
  simulator.run_for(500ms);
  ASSERT_EQ(read->final_events, model.list_events("c/s"));
  finish_without_keepers(*read);
  EXPECT_FALSE(read->verdict.value().complete);
  EXPECT_GT(read->verdict->complete_through, read->final_events.back().timestamp);
}

TEST_F(UnreachableShardTest, LastFailsIfAPageHasOmittedEventsForUnreachableOnes) {
  append_events(50);
  cluster.stall_log();
  set_keeper_lag(100ms);
  const auto read = start_read(ReplayOptions{.end = simulator.get_time(), .wait = 0ms, .page_bytes = 1, .last = 5});
  simulator.run_for(500ms);
  set_keeper_lag(0ms);
  wait_for_first_event_page();
  finish_without_keepers(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(UnreachableShardTest, FailsIfOnlyALaggingReplicaHasReportedTheEndOfTheFinalEvents) {
  for (int index = 0; index < 5; ++index) model.append_event("c/s");
  simulator.run_for(50ms);
  cluster.stall_log();
  const auto read = start_read(ReplayOptions{.end = simulator.get_time(), .wait = 0ms, .page_bytes = 1});
  wait_for_first_event_page();
  set_keeper_lag(100ms);
  simulator.run_for(500ms);
  finish_without_keepers(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace storylog
