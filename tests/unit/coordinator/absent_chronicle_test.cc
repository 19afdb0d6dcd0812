// A coordinator's confirmation that a chronicle has no story below a time is final.
#include "core/running_time.h"
#include "metadata/keys.h"
#include "metadata/unknown_time.h"
#include "schema/protocol/membership_messages.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class AbsentChronicleTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(3); }

  void record_recovery() {
    const UnknownTimeRecord record{.ranges = {{simulator_.get_time() - 1s, simulator_.get_time()}}};
    ASSERT_TRUE(
        simulator_.get_metadata().commit_transaction({.writes = {{kUnknownTimeKey, serialize_versioned(record)}}}));
    stop_node("coordinator-0", 1s);
    simulator_.run_for(10s);
  }

  // As a coordinator whose clock is ahead by `lead` would do.
  void advance_running_time(Duration lead) {
    const std::string value = serialize_versioned(RunningTime{.end = simulator_.get_time() + lead});
    ASSERT_TRUE(simulator_.get_metadata().commit_transaction(
        {.writes = {{kRunningTimeKey, value}, {kAppliedRunningTimeKey, value}}}));
  }

  std::optional<Timestamp> confirm_absence() { return call_coordinator(ConfirmAbsenceRequest{"lab/"})->empty_through; }
};

TEST_F(AbsentChronicleTest, IsNotConfirmedWithoutARecovery) {
  EXPECT_THAT(call_coordinator(ConfirmAbsenceRequest{"lab/"}), FailsWith(ErrorCode::kNotFound));
}

TEST_F(AbsentChronicleTest, NoStoryIsCreatedBelowAConfirmedTimeThatIsAheadOfTheClock) {
  ASSERT_NO_FATAL_FAILURE(record_recovery());
  ASSERT_NO_FATAL_FAILURE(advance_running_time(3s));
  simulator_.run_for(1s);
  const std::optional<Timestamp> empty_through = confirm_absence();
  ASSERT_GT(empty_through, simulator_.get_time() + 1s);
  ASSERT_THAT(append_event("lab/run", "first"), Succeeds());
  EXPECT_GE(read_story_record("lab/run").story.created_at, empty_through);
  EXPECT_EQ(confirm_absence(), std::nullopt);
}

// Some of the creations overlap a change of the running time.
TEST_F(AbsentChronicleTest, CreationsSucceedWhileTheRunningTimeChanges) {
  ASSERT_NO_FATAL_FAILURE(record_recovery());
  for (int index = 0; index < 40; ++index) {
    const std::string chronicle = fmt::format("lab-{}", index);
    send_request(0, ResolveStoryRequest{chronicle + "/first", /*creates_if_missing=*/true});
    simulator_.run_for(index * 250us);
    ASSERT_NO_FATAL_FAILURE(advance_running_time(0s));
    const Timestamp running_time_end = simulator_.get_time();
    const bool is_absent = !read_story_record(chronicle + "/").story.id;
    ASSERT_THAT(append_event(chronicle + "/second", "first"), Succeeds());
    if (is_absent) {
      EXPECT_GE(read_story_record(chronicle + "/").story.created_at, running_time_end);
    }
  }
}

}  // namespace
}  // namespace storylog
