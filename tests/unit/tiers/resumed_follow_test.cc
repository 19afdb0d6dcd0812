// A follow with the default start resumes below a story's cutoff if, and only if, it has missed no event.
#include <gtest/gtest-spi.h>

#include "client/read/range_reader.h"
#include "client/read/read_position.h"
#include "coordinator/stories/membership_service.h"
#include "core/serialization.h"
#include "metadata/retention.h"
#include "schema/protocol/admin_messages.h"
#include "simulator/seeded_random.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

constexpr Duration kRetention = 1min;

// The fixture's story has the retention. The first event of the other story precedes all of its events.
class ExpiredResumptionTest : public TierCluster, public testing::WithParamInterface<bool> {
 protected:
  static constexpr const char* kOtherPath = "project/other";

  void SetUp() override {
    start_cluster({.retention = kRetention});
    append_to_other_story();
    append_events(3);
  }

  void append_to_other_story() {
    bool is_stored = false;
    StoryWriter writer(*session_, kOtherPath, {});
    writer.append_event({}, [&](const AppendResult& result) { is_stored = result.has_value(); });
    ASSERT_TRUE(simulator_.run_until([&] { return is_stored; }));
  }

  // Returns the cursor of the first event, which must be one of the other story.
  Result<std::string> read_first_cursor(FollowOptions options = {}) {
    using Sources = std::vector<std::string>;
    RangeReader reader(*session_, GetParam() ? Sources{"project"} : Sources{kStoryPath, kOtherPath},
                       std::move(options));
    while (true) {
      const auto batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      if (!batch) return batch.error();
      if (batch->events.empty()) continue;
      EXPECT_EQ(batch->events.front().story, kOtherPath);
      return make_cursor(batch->events.front());
    }
  }

  std::optional<ErrorCode> resume_follow(const std::string& cursor) {
    append_to_other_story();
    const Result<std::string> next_cursor = read_first_cursor({.cursor = cursor});
    return next_cursor ? std::nullopt : std::optional(next_cursor.error().code);
  }

  void set_retention(Duration retention) {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(SetRetentionRequest{.path = kStoryPath, .retention = retention}, 30s, callback);
    }));
  }

  // Has the effect of a restore on the story's record.
  void suspend_retention(Timestamp expired_through = {}) {
    const std::string key = make_story_key(kStoryPath);
    auto record = *deserialize_versioned<StoryRecord>(simulator_.get_metadata().get_key(key).value().value);
    record.is_retention_suspended = true;
    record.expired_through = std::max(record.expired_through, expired_through);
    simulator_.get_metadata().put_key(key, serialize_versioned(record));
  }

  // Requires that the story's events have already expired, so that the follow cannot miss one.
  void expect_unnecessary_expiry(const std::string& cursor) {
    const std::optional<ErrorCode> error_code = resume_follow(cursor);
    ASSERT_EQ(error_code.value_or(ErrorCode::kExpired), ErrorCode::kExpired);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_code, std::nullopt), "error_code");
  }

  void wait_until_deleted(Timestamp timestamp) {
    for (int round = 0; get_catalog_record().expired_through < timestamp; ++round, simulator_.run_for(10s))
      ASSERT_LT(round, 100);
  }
};

TEST_P(ExpiredResumptionTest, SkipsAnIdleStoryEvenAfterItsFilesWereDeleted) {
  append_to_other_story();
  simulator_.run_for(kRetention + 10s);
  const std::string cursor = *read_first_cursor();
  simulator_.run_for(5s);
  EXPECT_EQ(resume_follow(cursor), std::nullopt);
  ASSERT_NO_FATAL_FAILURE(wait_until_deleted(end_));
  simulator_.run_for(3 * kRetention);
  const std::string later_cursor = *read_first_cursor({.cursor = cursor});
  EXPECT_EQ(resume_follow(later_cursor), std::nullopt);
}

TEST_P(ExpiredResumptionTest, SkipsTheExpiredEventsOfAStoryThatHasRetainedOnes) {
  append_to_other_story();
  simulator_.run_for(kRetention + 10s);
  append_events(1);
  const std::string cursor = *read_first_cursor();
  simulator_.run_for(5s);
  EXPECT_EQ(resume_follow(cursor), std::nullopt);
}

TEST_P(ExpiredResumptionTest, FailsIfAnEventHasExpiredSinceTheFollowBegan) {
  simulator_.run_for(kRetention - 3s);
  const std::string cursor = *read_first_cursor();
  simulator_.run_for(10s);
  EXPECT_EQ(resume_follow(cursor), ErrorCode::kExpired);
  ASSERT_NO_FATAL_FAILURE(wait_until_deleted(end_));
  EXPECT_EQ(resume_follow(cursor), ErrorCode::kExpired);
}

TEST_P(ExpiredResumptionTest, FailsIfAShorterRetentionHasExpiredAnEventSince) {
  simulator_.run_for(20s);
  const std::string cursor = *read_first_cursor();
  set_retention(5s);
  EXPECT_EQ(resume_follow(cursor), ErrorCode::kExpired);
}

TEST_P(ExpiredResumptionTest, FailsIfTheEndOfASuspensionHasExpiredAnEventSince) {
  suspend_retention();
  simulator_.run_for(kRetention + 10s);
  const std::string cursor = *read_first_cursor();
  ASSERT_TRUE(wait_for_result<EmptyReply>(
      [&](auto callback) { session_->call_coordinator(AcceptStoryLossRequest{kStoryPath}, 30s, callback); }));
  simulator_.run_for(2s);
  EXPECT_EQ(resume_follow(cursor), ErrorCode::kExpired);
}

TEST_P(ExpiredResumptionTest, SkipsEventsThatHadExpiredBeforeTheRetentionWasRemoved) {
  simulator_.run_for(kRetention + 10s);
  set_retention(0s);
  simulator_.run_for(2s);
  EXPECT_EQ(resume_follow(*read_first_cursor()), std::nullopt);
}

TEST_P(ExpiredResumptionTest, CursorWithoutARunningTimeFailsAsBefore) {
  simulator_.run_for(kRetention + 10s);
  const std::string cursor = *read_first_cursor();
  const FollowOrigin released_origin{decode_follow_origin(cursor).deleted_through};
  EXPECT_EQ(resume_follow(encode_cursor(*decode_cursor(cursor), released_origin)), ErrorCode::kExpired);
}

// For the next three tests, see journal/bugs/resumed-follow-unnecessary-expiry.md.
TEST_P(ExpiredResumptionTest, KnownIssueSkipsEventsThatHadExpiredBeforeARecentChangeOfTheRetention) {
  simulator_.run_for(kRetention + 10s);
  set_retention(0s);
  expect_unnecessary_expiry(*read_first_cursor());
}

TEST_P(ExpiredResumptionTest, KnownIssueSkipsEventsThatHadExpiredBeforeASuspension) {
  simulator_.run_for(kRetention + 10s);
  suspend_retention(end_);
  simulator_.run_for(5s);
  expect_unnecessary_expiry(*read_first_cursor());
}

TEST_P(ExpiredResumptionTest, KnownIssueSkipsExpiredEventsIfOnlyAKeeperConfirmedTheLayouts) {
  ASSERT_TRUE(read_first_cursor());  // Caches the layouts.
  simulator_.run_for(kRetention + 10s);
  SimulatedProcess& coordinator = *cluster_->get_host("coordinator-0").process;
  coordinator.pause();
  const std::string cursor = *read_first_cursor();
  coordinator.resume();
  simulator_.run_for(5s);
  ASSERT_TRUE(read_first_cursor());  // It still asks a keeper too, whose reply may be the first.
  simulator_.run_for(5s);
  ASSERT_EQ(resume_follow(*read_first_cursor()), std::nullopt);
  expect_unnecessary_expiry(cursor);
}

INSTANTIATE_TEST_SUITE_P(ListAndChronicle, ExpiredResumptionTest, testing::Bool());

// The histories have enough gaps that later runs move them.
TEST(EarlierCutoffTest, NeverExceedsTheCutoffOfItsTime) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SeededRandom random(seed);
    RunningTime running_time{.end = Timestamp(1h)};
    StoryRecord record{.story = {.created_at = running_time.end}, .state = StoryState::kActive, .retention = 100s};
    std::vector<std::pair<Timestamp, Timestamp>> cutoffs;  // With the end of their running time.
    for (int step = 0; step < 600; ++step) {
      const Timestamp end = running_time.end + std::chrono::seconds(random.draw_integer(1, 5));
      random.draw_integer(0, 3) == 0 ? running_time.add_gap(end) : running_time.add_run(end);
      cutoffs.emplace_back(end, apply_retention(record, running_time));
      if (random.draw_integer(0, 99) == 0) {
        record.cutoff_at_retention_change = record.expired_through = cutoffs.back().second;
        record.retention_changed_at = end;
        record.retention = std::chrono::seconds(random.draw_integer(1, 200));
      } else {
        ASSERT_EQ(compute_earlier_cutoff(record, running_time, end), cutoffs.back().second);
      }
      for (const auto& [earlier_end, cutoff] : cutoffs)
        ASSERT_LE(compute_earlier_cutoff(record, running_time, earlier_end), cutoff) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace storylog::simulation
