#include "client/spool/backlog_sender.h"

#include <gtest/gtest.h>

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
    sender.emplace(session, list_spool(directory.get_path(), "")->ended_logs, /*is_forced=*/false, *this);
  }

  void handle_result(const SpoolLog&, const SpooledEvent&, AppendResult result) override { EXPECT_TRUE(result); }
  void handle_progress() override {}
  void handle_retry(const Error&) override {}
  void handle_skipped_data(const Error&) override {}

  const TemporaryDirectory directory;
  Session& session = start_session();
  std::optional<BacklogSender> sender;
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

}  // namespace
}  // namespace storylog::client
