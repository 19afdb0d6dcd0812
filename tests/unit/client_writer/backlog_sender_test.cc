#include "client/spool/backlog_sender.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "client/spool/spool_listing.h"
#include "support/temporary_directory.h"
#include "unit/client_writer/fake_cluster.h"

namespace storylog::client {
namespace {

// The session has the story's layout, and the coordinator is paused.
struct BacklogSenderTest : ::testing::Test, FakeCluster, SpoolObserver {
  static constexpr const char* kStoryPath = "lab/run";

  void SetUp() override {
    bool is_resolved = false;
    session.resolve_story({kStoryPath}, 1s,
                          [&](const Result<StoryLayout>& layout) { is_resolved = layout.has_value(); });
    ASSERT_TRUE(simulator.run_until([&] { return is_resolved; }));
    coordinator->pause();
  }

  void send_ended_logs(size_t log_count, StoryId story) {
    for (size_t index = 0; index < log_count; ++index) {
      SpoolLog log(directory.get_path(), kStoryPath, list_spool(directory.get_path(), "")->highest_sequence);
      log.save_story_id(story);
      ASSERT_TRUE(log.append_event({kUnstamped, std::to_string(index), "", "", "payload"}));
    }
    sender.emplace(session, *sync_pool, list_spool(directory.get_path(), "")->ended_logs, /*is_forced=*/false, *this);
  }

  void handle_result(const SpoolLog&, const SpooledEvent&, AppendResult result) override { EXPECT_TRUE(result); }
  void handle_progress() override {}
  void handle_retry(const Error&) override {}
  void handle_skipped_data(const Error& error) override { error_codes.push_back(error.code); }

  const TemporaryDirectory directory;
  Session& session = start_session();
  const std::unique_ptr<WorkerPool> sync_pool = session.get_runtime().create_worker_pool("sync", 1);
  std::optional<BacklogSender> sender;
  std::vector<ErrorCode> error_codes;
};

TEST_F(BacklogSenderTest, SendsTheLogsOfACachedStoryWithoutACoordinator) {
  send_ended_logs(5, story_id);
  simulator.run_for(2s);
  EXPECT_TRUE(sender->is_finished());
  ASSERT_EQ(events.size(), 5);
  for (size_t index = 0; index < events.size(); ++index) EXPECT_EQ(events[index].operation_id, std::to_string(index));
}

TEST_F(BacklogSenderTest, KeepsTheLogsOfACachedStoryThatWasDeleted) {
  reshard_story(0);
  send_ended_logs(2, story_id);
  simulator.run_for(10s);
  coordinator->resume();
  ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
  EXPECT_EQ(list_spool(directory.get_path(), "")->ended_logs.size(), 2);
}

TEST_F(BacklogSenderTest, DoesNotSkipALogBecauseOfAnOutdatedCache) {
  reshard_story(0);
  ++story_id.value;
  reshard_story(1);
  send_ended_logs(1, story_id);
  simulator.run_for(10s);
  coordinator->resume();
  ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
  EXPECT_EQ(events.size(), 1);
}

TEST_F(BacklogSenderTest, SkipsTheLogOfAnotherStoryOnceAKeeperConfirmsTheCachedOne) {
  serves_shard_lookups = true;
  send_ended_logs(2, StoryId{story_id.value + 1});
  simulator.run_for(2s);
  EXPECT_TRUE(sender->is_finished());
  EXPECT_EQ(error_codes, std::vector(2, ErrorCode::kNotFound));
  EXPECT_EQ(list_spool(directory.get_path(), "")->ended_logs.size(), 2);
  EXPECT_TRUE(events.empty());
}

TEST_F(BacklogSenderTest, DoesNotSkipALogOfTheStoryThatAKeeperReports) {
  serves_shard_lookups = true;
  reshard_story(0);
  ++story_id.value;
  reshard_story(1);
  send_ended_logs(1, story_id);
  simulator.run_for(10s);
  coordinator->resume();
  ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
  EXPECT_EQ(events.size(), 1);
}

TEST_F(BacklogSenderTest, SendsToARestoredClusterOnlyAtAnAddressOfTheOriginal) {
  coordinator->resume();
  session.update_route({.cluster = ClusterId{1}});
  const SpoolOrigin own_origin = describe_origin(session);
  ASSERT_TRUE(own_origin.cluster);
  const ClusterId original_cluster{own_origin.cluster.value + 1};
  for (const auto& [operation_id, origin] : std::map<std::string, SpoolOrigin>{
           {"alias", {own_origin.cluster, {"other:1"}}},
           {"rehearsal", {original_cluster, {"other:1"}}},
           {"restore", {original_cluster, {"other:1", own_origin.coordinators.front()}}}}) {
    SpoolLog log(directory.get_path(), kStoryPath, list_spool(directory.get_path(), "")->highest_sequence);
    ASSERT_TRUE(log.append_event({kUnstamped, operation_id, "", "", "payload"}));
    log.save_story_id(story_id, origin);
  }
  sender.emplace(session, *sync_pool, list_spool(directory.get_path(), "")->ended_logs, /*is_forced=*/false, *this);
  ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[1].operation_id, "restore");
  EXPECT_EQ(error_codes, std::vector{ErrorCode::kNotFound});
  EXPECT_EQ(list_spool(directory.get_path(), "")->ended_logs.size(), 1);
}

// Each attempt times out after 2 min, and the sender then restarts.
TEST_F(BacklogSenderTest, ALongOutageGivesARetryHorizonOnlyToTheEventsThatWereSent) {
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  drops_request = [](const AppendRequest&) { return true; };
  const Timestamp start_time = get_cluster_time();
  for (const char* operation_id : {"sent", "unsent-1", "unsent-2"}) {
    ASSERT_TRUE(log.append_event({kUnstamped, operation_id, "", "", "payload"}));
    log_sender.flush_events();
    simulator.run_for(3min);
  }
  requests.clear();
  drops_request = {};
  ASSERT_TRUE(simulator.run_until([&] { return log.get_unsent_bytes() == 0; }, 5min));
  ASSERT_EQ(events.size(), 3);
  ASSERT_EQ(requests.front().retry_horizons.size(), 1);
  EXPECT_LE(requests.front().retry_horizons.at(0), start_time);
  EXPECT_GE(requests.front().retry_horizons.at(0), start_time - 1s);
  EXPECT_TRUE(requests.back().retry_horizons.empty());
}

// A writer of a story with a retention has had one acknowledgement.
struct KilledWriterTest : BacklogSenderTest {
  void SetUp() override {
    retention = 1h;
    log_sender.emplace(session, *sync_pool, log, *this);
    append_event("acknowledged");
    simulator.run_for(1s);
    ASSERT_EQ(log.get_unsent_bytes(), 0);
  }

  void append_event(const std::string& operation_id, Timestamp timestamp = kUnstamped) {
    ASSERT_TRUE(log.append_event({timestamp, operation_id, "", "", "payload"}));
    log_sender->flush_events();
  }

  void kill_writer() {
    log_sender.reset();
    log.release_locks();
  }

  // A new file invalidates a cached limit, as a reboot does.
  void replace_header_with_copy() {
    const std::string copy_path = fmt::format("{}/copy", std::string(directory.get_path()));
    std::filesystem::copy_file(log.get_header_path(), copy_path);
    std::filesystem::rename(copy_path, log.get_header_path());
  }

  void flush_spool(bool is_forced) {
    requests.clear();
    sender.emplace(session, *sync_pool, list_spool(directory.get_path(), "")->ended_logs, is_forced, *this);
    ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
  }

  SpoolLog log{directory.get_path(), kStoryPath, 0};
  std::optional<LogSender> log_sender;
};

TEST_F(KilledWriterTest, KnownIssueOnlyItsSentEventsHaveARetryHorizonAfterAReboot) {
  drops_request = [](const AppendRequest&) { return true; };
  for (const char* operation_id : {"sent", "unsent-1", "unsent-2"}) {
    append_event(operation_id);
    simulator.run_for(100ms);
  }
  kill_writer();
  replace_header_with_copy();
  drops_request = {};
  flush_spool(/*is_forced=*/false);
  ASSERT_EQ(events.size(), 4);
  EXPECT_FALSE(requests.front().retry_horizons.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(requests.back().retry_horizons.empty()), "retry_horizons");
}

TEST_F(KilledWriterTest, ItsOriginalFilesAreSentAfterTheRetention) {
  append_event("unsent");
  kill_writer();
  simulator.run_for(2h);
  flush_spool(/*is_forced=*/false);
  EXPECT_EQ(events.size(), 2);
}

TEST_F(KilledWriterTest, ACopyThatIsOlderThanTheRetentionNeedsForce) {
  append_event("unsent");
  kill_writer();
  ASSERT_TRUE(list_spool(directory.get_path(), ""));  // Converts the cached limit, which is invalid in a copy.
  replace_header_with_copy();
  simulator.run_for(2h);
  flush_spool(/*is_forced=*/false);
  EXPECT_EQ(error_codes, std::vector{ErrorCode::kExpired});
  EXPECT_TRUE(requests.empty());
  flush_spool(/*is_forced=*/true);
  ASSERT_EQ(events.size(), 2);
  EXPECT_TRUE(requests.back().retry_horizons.empty());
}

TEST_F(KilledWriterTest, ASuppliedTimestampAfterKeeperStampedEventsWaitsForNoSync) {
  constexpr size_t kBurstCount = 1000;
  for (size_t index = 0; index < kBurstCount; ++index)
    ASSERT_TRUE(log.append_event({kUnstamped, std::to_string(index), "", "", std::string(kKiB, 'x')}));
  append_event("supplied", get_cluster_time());
  ASSERT_TRUE(simulator.run_until([&] { return log_sender->is_syncing() || log.get_unsent_bytes() == 0; }));
  EXPECT_FALSE(log_sender->is_syncing());
  EXPECT_EQ(events.size(), kBurstCount + 2);
  EXPECT_EQ(log.get_attempt_limit(), kNoAttemptLimit);
}

TEST_F(BacklogSenderTest, SendsABacklogInPartsIfTheSearchForAllItsIdsTimesOut) {
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  max_searchable_count = 10;
  for (int index = 0; index < 50; ++index)
    ASSERT_TRUE(log.append_event({kUnstamped, std::to_string(index), "", "", "payload"}));
  log_sender.flush_events();
  simulator.run_for(1min);
  ASSERT_EQ(events.size(), 50);
  for (size_t index = 0; index < events.size(); ++index) EXPECT_EQ(events[index].operation_id, std::to_string(index));
}

TEST_F(BacklogSenderTest, StartsWithOneEventIfItsGeneratedIdIsOld) {
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  max_searchable_count = 1;
  for (uint32_t index = 0; index < 2; ++index) {
    const std::string id = format_generated_id({get_cluster_time() - 1min, WriterId{7}, index});
    ASSERT_TRUE(log.append_event({kUnstamped, id, "", "", "payload"}));
  }
  log_sender.flush_events();
  simulator.run_for(1s);
  EXPECT_EQ(events.size(), 2);
}

TEST_F(BacklogSenderTest, SendsLargerPartsOfABacklogEvenIfRepliesAreSlow) {
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  commit_delay = 1200ms;
  for (uint32_t index = 0; index < 200; ++index) {
    const std::string id = format_generated_id({get_cluster_time() - 1min, WriterId{7}, index});
    ASSERT_TRUE(log.append_event({kUnstamped, id, "", "", "payload"}));
  }
  log_sender.flush_events();
  simulator.run_for(20s);
  EXPECT_EQ(events.size(), 200);
}

TEST_F(BacklogSenderTest, KeepsAnEventWhoseIdCannotBeCheckedUntilTheLossIsRepaired) {
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  has_unreadable_range = true;
  ASSERT_TRUE(log.append_event({kUnstamped, "id", "", "", "payload"}));
  log_sender.flush_events();
  simulator.run_for(5s);
  has_unreadable_range = false;
  simulator.run_for(5s);
  EXPECT_EQ(events.size(), 1);
}

// The parameter is the number of events that are in flight when the log gets its first generated id.
struct MixedIdTest : BacklogSenderTest, ::testing::WithParamInterface<uint32_t> {};

TEST_P(MixedIdTest, BatchesBothFormsOfIdOnASplitStory) {
  constexpr uint32_t kEventCount = 300;
  coordinator->resume();
  routes_by_writer = true;
  reshard_story(64);
  SpoolLog log(directory.get_path(), kStoryPath, 0);
  LogSender log_sender(session, *sync_pool, log, *this);
  std::vector<std::string> operation_ids;
  for (uint32_t index = 0; index < kEventCount; ++index) {
    if (index == GetParam()) log_sender.flush_events();
    const bool is_generated = index >= GetParam() && index % 2 == 0;
    operation_ids.push_back(is_generated ? format_generated_id({get_cluster_time(), WriterId{7}, index})
                                         : fmt::format("chosen-{}", index));
    ASSERT_TRUE(log.append_event({kUnstamped, operation_ids.back(), "", "run", "payload"}));
  }
  log_sender.flush_events();
  ASSERT_TRUE(simulator.run_until([&] { return log.get_unsent_bytes() == 0; }));
  ASSERT_EQ(events.size(), kEventCount);
  for (size_t index = 0; index < kEventCount; ++index) EXPECT_EQ(events[index].operation_id, operation_ids[index]);
  EXPECT_LE(requests.size(), 10);
}

INSTANTIATE_TEST_SUITE_P(EarlierEventCounts, MixedIdTest, ::testing::Values(0, 5));

// The sender has acquired the first of two logs, and both have followed a rename of the spool. A copy has its path.
struct SpoolCopyTest : BacklogSenderTest {
  static constexpr size_t kLogEventCount = 10;

  void SetUp() override {
    BacklogSenderTest::SetUp();
    const std::string payload(kSpoolSegmentBytes / 4, 'x');
    std::filesystem::create_directory(path);
    for (const size_t first_index : {size_t{0}, kLogEventCount}) {
      SpoolLog log(path, kStoryPath, list_spool(path, "")->highest_sequence);
      log.save_story_id(story_id);
      for (size_t index = first_index; index < first_index + kLogEventCount; ++index)
        ASSERT_TRUE(log.append_event({kUnstamped, std::to_string(index), "", "", payload}));
    }
    sender.emplace(session, *sync_pool, list_spool(path, "")->ended_logs, /*is_forced=*/false, *this);
    simulator.run_for(100ms);
    std::filesystem::rename(path, renamed_path);
    std::filesystem::copy(renamed_path, path);
    ASSERT_TRUE(sender->get_logs().front()->check_segments());
  }

  void expect_stored_events(size_t event_count) {
    coordinator->resume();
    ASSERT_TRUE(simulator.run_until([&] { return sender->is_finished(); }));
    ASSERT_EQ(events.size(), event_count);
    for (size_t index = 0; index < events.size(); ++index) EXPECT_EQ(events[index].operation_id, std::to_string(index));
  }

  static std::set<std::filesystem::path> list_segments(const std::string& spool_path) {
    std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(spool_path), {});
    std::erase_if(paths, [](const auto& entry) { return entry.extension() != kSpoolSegmentSuffix; });
    return paths;
  }

  const std::string path = std::filesystem::path(directory.get_path()) / "spool";
  const std::string renamed_path = path + ".renamed";
};

TEST_F(SpoolCopyTest, SendsTheCopyAfterTheOriginalIsRemoved) {
  std::filesystem::remove_all(renamed_path);
  for (const auto& log : sender->get_logs()) EXPECT_TRUE(log->check_segments());
  expect_stored_events(2 * kLogEventCount);
  EXPECT_TRUE(error_codes.empty());
  for (const auto& entry : std::filesystem::directory_iterator(path))
    EXPECT_EQ(entry.path().extension(), kSpoolDoneSuffix);
}

TEST_F(SpoolCopyTest, SendsTheCopyDuringTheRemovalOfTheOriginal) {
  std::filesystem::remove(*std::next(list_segments(renamed_path).begin()));
  expect_stored_events(2 * kLogEventCount);
  EXPECT_TRUE(error_codes.empty());
}

TEST_F(SpoolCopyTest, ReportsTheEventsThatTheCopyLacks) {
  std::filesystem::remove_all(renamed_path);
  std::filesystem::remove(*list_segments(path).rbegin());
  expect_stored_events(2 * kLogEventCount - 2);
  EXPECT_EQ(error_codes, std::vector{ErrorCode::kDataLoss});
}

}  // namespace
}  // namespace storylog::client
