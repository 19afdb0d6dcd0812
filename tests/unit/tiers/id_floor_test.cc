// Replays during which events expire, and whose operation ids may be used again.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "merger/catalog/catalog_rebuild.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class IdFloorTest : public TierCluster {
 protected:
  IdFloorTest() { options_.collect_interval = 1h; }

  AppendResult try_append(const NewEvent& event) {
    std::optional<AppendResult> result;
    writer_->append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  Timestamp store_event(std::optional<std::string_view> operation_id, std::string_view payload) {
    const AppendResult result = try_append({.payload = payload, .operation_id = operation_id});
    EXPECT_TRUE(result && !result->duplicate) << (result ? "a duplicate" : result.error().message);
    if (!result) return {};
    end_ = result->timestamp + 1ns;
    return result->timestamp;
  }

  // Stores an event with the id "reused", and reads it in a replay whose range stays open for `open_duration`.
  void start_open_replay(Duration open_duration, ReplayOptions options = {}, const std::string& source = kStoryPath) {
    store_event("reused", "first");
    options.end = Now{open_duration};
    options.wait = 30min;
    reader_.emplace(*session_, std::vector{source}, options);
    ASSERT_TRUE(read_events(1));
    ASSERT_THAT(payloads_, ElementsAre("first"));
  }

  // Reads until the verdict, or until `payloads_` has `max_count` elements.
  Result<void> read_events(size_t max_count = SIZE_MAX) {
    while (payloads_.size() < max_count) {
      const auto batch = wait_for_result<EventBatch>([&](auto callback) { reader_.value().read_batch(callback); });
      if (!batch) return batch.error();
      for (const Event& event : batch->events) payloads_.emplace_back(event.payload);
      if (!batch->verdict) continue;
      verdict_ = *batch->verdict;
      EXPECT_TRUE(verdict_.complete);
      break;
    }
    return {};
  }

  void set_retention(Duration retention) {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(SetRetentionRequest{kStoryPath, retention}, 10s, callback);
    }));
  }

  void wait_for_expiry() {
    const auto fetch_layout = [&](auto callback) { session_->fetch_story_layout({kStoryPath}, 10s, callback); };
    while (wait_for_result<StoryLayout>(fetch_layout)->expired_through < end_) simulator_.run_for(100ms);
  }

  void reuse_id() {
    wait_for_expiry();
    store_event("reused", "second");
  }

  void wait_until_published() {
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
    simulator_.run_for(4s);  // The keepers trim the events.
  }

  void wait_for_deletion() {
    while (get_catalog_record().expired_through < end_) simulator_.run_for(1s);
    simulator_.run_for(2min);  // The mergers' cached catalog records follow.
  }

  void expect_reuse_error() {
    const Result<void> result = read_events();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kExpired);
    EXPECT_THAT(result.error().message, HasSubstr("may have been used again"));
    EXPECT_THAT(payloads_, testing::Not(testing::Contains("second")));
  }

  // Returns a session that has cached the story's layout, and reaches no coordinator.
  Session& make_cut_off_session() {
    cut_off_session_.emplace(simulator_.start_process("reader"), cluster_->get_coordinators());
    reader_.emplace(*cut_off_session_, std::vector<std::string>{kStoryPath}, ReplayOptions{});
    EXPECT_TRUE(read_events());
    payloads_.clear();
    simulator_.get_network().cut_link("reader", "coordinator-0");
    return *cut_off_session_;
  }

  std::optional<Session> cut_off_session_;
  std::optional<RangeReader> reader_;
  std::vector<std::string> payloads_;
  Verdict verdict_;
};

TEST_F(IdFloorTest, RetryOfAnExpiredEventGetsTheOriginalTimestamp) {
  start_cluster({.retention = 2s});
  const Timestamp timestamp = store_event("reused", "first");
  wait_for_expiry();
  const AppendResult retry = try_append({.payload = "first", .operation_id = "reused"});
  ASSERT_TRUE(retry);
  EXPECT_TRUE(retry->duplicate);
  EXPECT_EQ(retry->timestamp, timestamp);
}

TEST_F(IdFloorTest, ReuseRaisesTheFloorJustAboveTheOriginal) {
  start_cluster({.retention = 2s});
  const Timestamp timestamp = store_event("reused", "first");
  store_event("later", "later");
  reuse_id();
  wait_until_published();
  EXPECT_EQ(get_catalog_record().ids_expired_through, timestamp + 1ns);
  EXPECT_TRUE(try_append({.payload = "later", .operation_id = "later"})->duplicate);
}

TEST_F(IdFloorTest, ArchivedExtentsKeepTheFloor) {
  start_cluster({.retention = 2s});
  const Timestamp timestamp = store_event("reused", "first");
  reuse_id();
  wait_until_archived();
  StoredFiles files;
  for (const Extent& extent : get_catalog_record().extents) {
    files.add_file({.file = extent.file, .entries = {{layout_.story.id, extent}}});
  }
  const CatalogRecord rebuilt = rebuild_catalog_record(layout_.story.id, {}, files, LogState::kLost, Timestamp::min());
  EXPECT_EQ(rebuilt.ids_expired_through, timestamp + 1ns);
}

TEST_F(IdFloorTest, MergersDeleteEventsTenCollectIntervalsAfterTheirExpiry) {
  options_.collect_interval = 5s;
  start_cluster({.retention = 2s});
  store_event("reused", "first");
  wait_for_expiry();
  simulator_.run_for(45s);
  EXPECT_LT(get_catalog_record().expired_through, end_);
  simulator_.run_for(25s);
  EXPECT_GE(get_catalog_record().expired_through, end_);
}

TEST_F(IdFloorTest, ReplayReturnsNewIdsAndEndsAtAReusedOne) {
  start_cluster({.retention = 5s});
  start_open_replay(1min);
  wait_for_expiry();
  store_event("new", "new");
  ASSERT_TRUE(read_events(2));
  reuse_id();
  expect_reuse_error();
  EXPECT_THAT(payloads_, ElementsAre("first", "new"));
}

TEST_F(IdFloorTest, ReplayEndsAtAnIdThatIsReusedLongAfterItsExpiry) {
  start_cluster({.retention = 5s});
  start_open_replay(5min);
  simulator_.run_for(2min);
  reuse_id();
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayEndsAtAnIdThatALaterRetentionHasFreedInTheKeeperTier) {
  options_.merge_after = 1min;
  start_cluster();
  start_open_replay(20s);
  set_retention(2s);
  reuse_id();
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayAfterADowntimeEndsAtAReusedId) {
  start_cluster({.retention = 20s});
  simulator_.run_for(30s);
  for (Host& host : cluster_->get_hosts()) {
    host.process->kill();
    host.restart_time = simulator_.get_time() + 5min;
  }
  simulator_.run_for(5min + 5s);
  start_open_replay(1min);
  reuse_id();
  expect_reuse_error();
}

TEST_F(IdFloorTest, ChronicleReplayEndsAtAReusedIdWithoutACoordinator) {
  start_cluster();
  start_open_replay(20s, {}, "project");
  set_retention(2s);
  wait_for_expiry();
  simulator_.get_network().cut_link("client", "coordinator-0");
  store_event("new", "new");
  ASSERT_TRUE(read_events(2));
  store_event("reused", "second");
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayEndsAtAnIdThatASuccessorReuses) {
  start_cluster({.retention = 5s});
  start_open_replay(1min);
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(ReshardStoryRequest{kStoryPath, 3}, 10s, callback);
  }));
  reuse_id();
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayOfTheMergedTierEndsAtAReusedId) {
  options_.archive_after = 1h;
  start_cluster({.retention = 10s});
  store_event("reused", "first");
  wait_until_published();
  reader_.emplace(*session_, std::vector<std::string>{kStoryPath},
                  ReplayOptions{.end = Now{1min}, .wait = 5min, .tier = Tier::kMerged});
  ASSERT_TRUE(read_events(1));
  // The source would otherwise find the new event while it is in the keeper tier.
  simulator_.get_network().cut_link("client", "merger-0");
  simulator_.get_network().cut_link("client", "merger-1");
  simulator_.get_network().cut_link("client", "merger-2");
  set_retention(1s);
  reuse_id();
  wait_until_published();
  simulator_.get_network().heal_all();
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayEndsAtAnIdWhoseEventTheMergersHaveDeleted) {
  options_.collect_interval = 1s;
  start_cluster({.retention = 2s});
  start_open_replay(5min);
  wait_for_deletion();
  store_event("reused", "second");
  expect_reuse_error();
}

TEST_F(IdFloorTest, ReplayReturnsGeneratedIdsAfterTheMergersHaveDeletedItsEarlierEvents) {
  options_.collect_interval = 1s;
  start_cluster({.retention = 2s});
  store_event(std::nullopt, "first");
  reader_.emplace(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.end = Now{3min}, .wait = 5min});
  ASSERT_TRUE(read_events(1));
  wait_for_deletion();
  store_event(std::nullopt, "new");
  EXPECT_TRUE(read_events());
  EXPECT_THAT(payloads_, ElementsAre("first", "new"));
}

TEST_F(IdFloorTest, ReuseOfAnIdThatTheReplayHasNotFetchedIsNoError) {
  start_cluster({.retention = 5s});
  ASSERT_TRUE(try_append({.payload = "filtered", .kind = "other", .operation_id = "filtered"}));
  start_open_replay(20s, {.filter = {.kinds = {""}}});
  wait_for_expiry();
  store_event("filtered", "new");
  EXPECT_TRUE(read_events());
  EXPECT_THAT(payloads_, ElementsAre("first", "new"));
}

// The buffers are small, so the replay fetches most of its pages after the reuse.
TEST_F(IdFloorTest, SlowReplayOfAClosedRangeIsCompleteDespiteALaterReuse) {
  constexpr size_t kEventCount = 600;
  start_cluster({.retention = 30s});
  store_event("reused", "first");
  append_events(kEventCount, 100 * kKiB);
  reader_.emplace(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.page_bytes = 64 * kKiB});
  ASSERT_TRUE(read_events(1));
  reuse_id();
  wait_until_published();
  EXPECT_TRUE(read_events());
  EXPECT_EQ(payloads_.size(), 1 + kEventCount);
}

TEST_F(IdFloorTest, DefaultStartMovesToTheFloorIfTheLayoutIsOutdated) {
  start_cluster();
  store_event("reused", "first");
  Session& session = make_cut_off_session();
  set_retention(2s);
  store_event("later", "later");
  reuse_id();
  cut_keepers_from_metadata();
  reader_.emplace(session, std::vector<std::string>{kStoryPath}, ReplayOptions{});
  ASSERT_TRUE(read_events());
  EXPECT_THAT(payloads_, ElementsAre("later", "second"));
  EXPECT_THAT(verdict_.skipped_stories, ElementsAre(kStoryPath));
}

TEST_F(IdFloorTest, ReplayHasNoIdTwiceIfItIsReusedWhileNowIsResolved) {
  start_cluster();
  store_event("reused", "first");
  Session& session = make_cut_off_session();
  SimulatedNetwork& network = simulator_.get_network();
  network.heal_all();
  reader_.emplace(session, std::vector<std::string>{kStoryPath}, ReplayOptions{.timeout = 1min});
  for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) network.cut_link("reader", keeper);
  std::optional<Result<EventBatch>> first_batch;
  reader_.value().read_batch([&](Result<EventBatch> batch) { first_batch = std::move(batch); });
  simulator_.run_for(500ms);
  set_retention(2s);
  reuse_id();
  set_retention(1h);
  // A follower that has yet to apply the floor may return "first", after which the replay is EXPIRED.
  simulator_.run_for(500ms);
  network.heal_all();
  simulator_.run_until([&] { return first_batch.has_value(); });
  ASSERT_TRUE(first_batch.value());
  for (const Event& event : first_batch.value()->events) payloads_.emplace_back(event.payload);
  ASSERT_TRUE(first_batch.value()->verdict || read_events());
  EXPECT_THAT(payloads_, ElementsAre("second"));
}

TEST_F(IdFloorTest, ReplayHasNoIdTwiceIfAFollowerMayLackTheFloor) {
  start_cluster();
  store_event("reused", "first");
  Session& session = make_cut_off_session();
  SimulatedNetwork& network = simulator_.get_network();
  network.heal_all();
  reader_.emplace(session, std::vector<std::string>{kStoryPath}, ReplayOptions{.timeout = 1min});
  for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) network.cut_link("reader", keeper);
  std::optional<Result<EventBatch>> first_batch;
  reader_.value().read_batch([&](Result<EventBatch> batch) { first_batch = std::move(batch); });
  simulator_.run_for(500ms);
  set_retention(2s);
  reuse_id();
  set_retention(1h);
  network.heal_all();
  simulator_.run_until([&] { return first_batch.has_value(); });
  ASSERT_TRUE(first_batch.value());
  for (const Event& event : first_batch.value()->events) payloads_.emplace_back(event.payload);
  const Result<void> result = first_batch.value()->verdict ? Result<void>() : read_events();
  EXPECT_TRUE(result || result.error().code == ErrorCode::kExpired);
  EXPECT_THAT(payloads_, ElementsAre(result ? "second" : "first"));
}

TEST_F(IdFloorTest, ExplicitStartBelowTheFloorIsExpiredIfTheLayoutIsOutdated) {
  start_cluster();
  const Timestamp start = store_event("reused", "first");
  Session& session = make_cut_off_session();
  set_retention(2s);
  reuse_id();
  cut_keepers_from_metadata();
  reader_.emplace(session, std::vector<std::string>{kStoryPath}, ReplayOptions{.start = start});
  // After EXPIRED, only a coordinator can rule out that the path names a new story.
  session_->schedule_task(3s, [this] { simulator_.get_network().heal_all(); });
  const Result<void> result = read_events();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
  EXPECT_THAT(payloads_, IsEmpty());
}

// Each id is used again as soon as its event has expired.
TEST_F(IdFloorTest, DefaultReplaysSucceedWhileIdsAreReusedContinuously) {
  start_cluster({.retention = 2s});
  size_t stored_count = 0;
  for (int round = 0; round < 200; ++round) {
    for (int id = 0; id < 20; ++id) {
      writer_->append_event({.payload = fmt::format("{} {}", id, round), .operation_id = std::to_string(id)},
                            [&](const AppendResult& result) { stored_count += result.has_value() ? 1 : 0; });
    }
    payloads_.clear();
    reader_.emplace(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{});
    ASSERT_TRUE(read_events());
    std::set<std::string> ids;
    for (const std::string& payload : payloads_) ASSERT_TRUE(ids.insert(payload.substr(0, payload.find(' '))).second);
    simulator_.run_for(97ms);
  }
  simulator_.run_for(5s);
  EXPECT_GT(stored_count, 100);
}

}  // namespace
}  // namespace storylog::simulation
