// Replays of more events than a ReusedIdDetector remembers, which expire while the range is open.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/read/range_reader.h"
#include "core/coverage.h"
#include "schema/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class ReusedIdTest : public TierCluster {
 protected:
  // These exceed the detector's limits for a story with a retention, and for one without.
  static constexpr size_t kExpiringEventCount = 401'000;
  static constexpr size_t kRetainedEventCount = 201'000;
  static constexpr size_t kNewEventCount = 12'000;  // More than one lookup takes.

  // The operation ids are the numbers from `first_id` on, unless `generates_ids_` is set.
  void append_ids(size_t first_id, size_t count) {
    size_t stored_count = 0;
    for (size_t id = first_id; id < first_id + count; ++id) {
      const std::string operation_id = std::to_string(id);
      writer_->append_event(generates_ids_ ? NewEvent() : NewEvent{.operation_id = operation_id},
                            [&](const AppendResult& result) {
                              ASSERT_TRUE(result && !result->duplicate);
                              end_ = std::max(end_, result->timestamp + 1ns);
                              ++stored_count;
                            });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return stored_count == count; }));
  }

  // Stores `event_count` events and reads them, in a replay whose range stays open for `open_duration`.
  void start_replay(const std::string& source, size_t event_count, Duration open_duration) {
    append_ids(0, event_count);
    reader_.emplace(*session_, std::vector{source}, ReplayOptions{.end = Now{open_duration}, .wait = 5min});
    ASSERT_TRUE(read_events(event_count));
    ASSERT_EQ(read_count_, event_count);
  }

  // Reads until the verdict, or until `read_count_` reaches `max_count`.
  Result<void> read_events(size_t max_count = SIZE_MAX) {
    while (read_count_ < max_count) {
      const auto batch = wait_for_result<EventBatch>([&](auto callback) { reader_.value().read_batch(callback); });
      if (!batch) return batch.error();
      read_count_ += batch->events.size();
      if (!batch->verdict) continue;
      EXPECT_TRUE(batch->verdict->complete);
      break;
    }
    return {};
  }

  void wait_for_expiry() {
    const auto fetch_layout = [&](auto callback) { session_->fetch_story_layout({kStoryPath}, 10s, callback); };
    while (wait_for_result<StoryLayout>(fetch_layout)->expired_through < end_) simulator_.run_for(100ms);
  }

  void shorten_retention() {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(SetRetentionRequest{kStoryPath, 2s}, 10s, callback);
    }));
    wait_for_expiry();
  }

  void wait_for_deletion(Timestamp end) {
    while (get_catalog_record().expired_through < end) simulator_.run_for(1s);
    simulator_.run_for(2min);  // The mergers' cached catalog records follow.
  }

  // Returns the simulated duration of a complete replay of all `event_count` events, from its first batch on.
  std::chrono::milliseconds measure_replay_duration(size_t event_count) {
    read_count_ = 0;
    reader_.emplace(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.end = end_});
    EXPECT_TRUE(read_events(1));
    const Timestamp start_time = simulator_.get_time();
    EXPECT_TRUE(read_events());
    EXPECT_EQ(read_count_, event_count);
    return std::chrono::ceil<std::chrono::milliseconds>(simulator_.get_time() - start_time);
  }

  static uint64_t get_lookup_count() { return get_coverage_counts().at("read.reused_id_lookup"); }

  void expect_reuse_error(size_t id) {
    const Result<void> result = read_events();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kExpired);
    EXPECT_THAT(result.error().message, testing::HasSubstr(fmt::format("\"{}\" was used again", id)));
  }

  std::optional<RangeReader> reader_;
  size_t read_count_ = 0;
  bool generates_ids_ = false;
};

TEST_F(ReusedIdTest, ReplayReturnsNewIdsAndEndsAtAReusedOne) {
  options_.collect_interval = 1min;
  start_cluster({.retention = 10s});
  start_replay(kStoryPath, kExpiringEventCount, 20s);
  wait_for_expiry();
  append_ids(kExpiringEventCount, kNewEventCount);
  ASSERT_TRUE(read_events(kExpiringEventCount + kNewEventCount));
  append_ids(kExpiringEventCount - 1, 1);
  expect_reuse_error(kExpiringEventCount - 1);
  EXPECT_EQ(read_count_, kExpiringEventCount + kNewEventCount);
}

// The retained range is longer than the retention at first, and shrinks during the replay.
TEST_F(ReusedIdTest, ReplayAfterADowntimeEndsAtAReusedId) {
  options_.collect_interval = 1min;
  start_cluster({.retention = 20s});
  simulator_.run_for(30s);
  for (Host& host : cluster_->get_hosts()) {
    host.process->kill();
    host.restart_time = simulator_.get_time() + 5min;
  }
  simulator_.run_for(5min + 5s);
  start_replay(kStoryPath, kExpiringEventCount, 40s);
  wait_for_expiry();
  append_ids(kExpiringEventCount - 1, 1);
  expect_reuse_error(kExpiringEventCount - 1);
}

TEST_F(ReusedIdTest, NoticesAnIdThatAShorterRetentionHasFreedInTheKeeperTier) {
  options_.merge_after = 1min;
  options_.collect_interval = 1min;
  start_cluster();
  start_replay(kStoryPath, kRetainedEventCount, 10s);
  shorten_retention();
  append_ids(kRetainedEventCount - 1, kNewEventCount);
  expect_reuse_error(kRetainedEventCount - 1);
}

TEST_F(ReusedIdTest, ChronicleReplayChecksIdsWithoutACoordinator) {
  options_.collect_interval = 1min;
  start_cluster();
  start_replay("project", kRetainedEventCount, 20s);
  shorten_retention();
  simulator_.get_network().cut_link("client", "coordinator-0");
  append_ids(kRetainedEventCount, kNewEventCount);
  ASSERT_TRUE(read_events(kRetainedEventCount + kNewEventCount));
  append_ids(kRetainedEventCount - 1, 1);
  expect_reuse_error(kRetainedEventCount - 1);
}

TEST_F(ReusedIdTest, ReplayEndsBeforeAnIdWhoseEventTheMergersMayHaveDeleted) {
  start_cluster();
  start_replay(kStoryPath, kRetainedEventCount, 3min);
  shorten_retention();
  wait_for_deletion(end_);
  append_ids(kRetainedEventCount - 1, 1);
  const Result<void> result = read_events();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
  EXPECT_THAT(result.error().message, testing::HasSubstr("to check that no operation_id was used again"));
  EXPECT_EQ(read_count_, kRetainedEventCount);
  EXPECT_GT(get_lookup_count(), 0);
}

// See journal/bugs/id-twice-in-one-replay.md.
TEST_F(ReusedIdTest, KnownIssueReplayReturnsANewIdAfterTheMergersHaveDeletedItsEarlierEvents) {
  start_cluster();
  start_replay(kStoryPath, kRetainedEventCount, 3min);
  shorten_retention();
  wait_for_deletion(end_);
  append_ids(kRetainedEventCount, 1);
  const Result<void> result = read_events(kRetainedEventCount + 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result) << result.error().message, "too many events");
}

TEST_F(ReusedIdTest, NewGeneratedIdsNeedNoDeletedEvents) {
  generates_ids_ = true;
  start_cluster();
  start_replay(kStoryPath, kRetainedEventCount, 3min);
  shorten_retention();
  wait_for_deletion(end_);
  append_ids(0, kNewEventCount);
  ASSERT_TRUE(read_events(kRetainedEventCount + kNewEventCount));
  EXPECT_TRUE(read_events());
}

TEST_F(ReusedIdTest, EventsThatExpireAfterTheRangeHasClosedNeedNoLookup) {
  start_cluster({.retention = 4min});
  start_replay(kStoryPath, kRetainedEventCount, 200s);
  const Timestamp first_end = end_;
  simulator_.run_for(3min);
  append_ids(kRetainedEventCount, 1);
  wait_for_deletion(first_end);
  EXPECT_TRUE(read_events());
  EXPECT_EQ(read_count_, kRetainedEventCount + 1);
}

TEST_F(ReusedIdTest, StoryWithoutRetentionNeedsNoLookupsWithoutACoordinator) {
  constexpr size_t kLaterEventCount = 400'000;
  start_cluster();
  append_ids(0, kExpiringEventCount);
  simulator_.run_for(2s);
  append_ids(kExpiringEventCount, kLaterEventCount);
  simulator_.run_for(30s);
  const uint64_t lookup_count = get_lookup_count();
  const auto duration = measure_replay_duration(kExpiringEventCount + kLaterEventCount);
  simulator_.get_network().cut_link("client", "coordinator-0");
  EXPECT_LT(measure_replay_duration(kExpiringEventCount + kLaterEventCount).count(), 2 * duration.count());
  EXPECT_EQ(get_lookup_count(), lookup_count);
}

}  // namespace
}  // namespace storylog::simulation
