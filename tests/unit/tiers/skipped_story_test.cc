// Reads of several stories, of which some have expired or are deleted.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "schema/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;

class SkippedStory : public TierCluster {
 protected:
  static constexpr const char* kOtherPath = "project/other";

  struct Outcome {
    std::vector<std::string> payloads;
    Result<Verdict> verdict = Verdict();
  };

  void append_event(const std::string& path, const std::string& payload) {
    StoryWriter writer(*session_, path, {});
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
      writer.append_event({.payload = payload, .operation_id = "id"}, [callback](const AppendResult& result) {
        callback(result ? Result<void>() : Error{result.error().code, result.error().message});
      });
    }));
  }

  void delete_story(const std::string& path) {
    const StoryId story = wait_for_result<StoryLayout>([&](auto callback) {
                            session_->fetch_story_layout({path}, 10s, callback);
                          })->story.id;
    ASSERT_TRUE(wait_for_result<EmptyReply>([&](auto callback) {
      session_->call_coordinator(DeleteStoryRequest{path, story}, 10s, callback);
    }));
  }

  Result<EventBatch> read_batch(RangeReader& reader) {
    return wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
  }

  Outcome read_remainder(RangeReader& reader) {
    Outcome outcome;
    while (true) {
      const Result<EventBatch> batch = read_batch(reader);
      if (!batch) return {outcome.payloads, batch.error()};
      for (const Event& event : batch->events) outcome.payloads.emplace_back(event.payload);
      if (batch->verdict) return {outcome.payloads, *batch->verdict};
    }
  }

  Outcome run_replay(std::vector<std::string> sources, ReplayOptions options = {}) {
    RangeReader reader(*session_, std::move(sources), std::move(options));
    return read_remainder(reader);
  }

  static void expect_skipped(const Outcome& outcome, const std::string& path) {
    ASSERT_TRUE(outcome.verdict) << outcome.verdict.error().message;
    EXPECT_TRUE(outcome.verdict->complete);
    EXPECT_THAT(outcome.verdict->skipped_stories, ElementsAre(path));
  }
};

TEST_F(SkippedStory, DefaultStartOfAChronicleSkipsExpiredEvents) {
  start_cluster({.retention = 1s});
  append_event(kStoryPath, "expired");
  append_event(kOtherPath, "retained");
  simulator_.run_for(3s);
  const Outcome outcome = run_replay({"project"});
  expect_skipped(outcome, kStoryPath);
  EXPECT_THAT(outcome.payloads, ElementsAre("retained"));
  EXPECT_EQ(run_replay({"project"}, {.start = Timestamp()}).verdict.error().code, ErrorCode::kExpired);

  RangeReader follow(*session_, std::vector<std::string>{"project"}, FollowOptions{});
  Result<EventBatch> batch = read_batch(follow);
  while (batch && batch->events.empty()) batch = read_batch(follow);
  ASSERT_TRUE(batch) << batch.error().message;
  EXPECT_EQ(batch->events.front().payload, "retained");
}

TEST_F(SkippedStory, SkipExpiredListsANamedStoryThatIsDeleted) {
  start_cluster();
  append_event(kStoryPath, "deleted");
  append_event(kOtherPath, "retained");
  delete_story(kStoryPath);
  const Outcome outcome = run_replay({kStoryPath, kOtherPath}, {.skip_expired = true});
  expect_skipped(outcome, kStoryPath);
  EXPECT_THAT(outcome.payloads, ElementsAre("retained"));
  expect_skipped(run_replay({kStoryPath}, {.skip_expired = true}), kStoryPath);
  EXPECT_EQ(run_replay({kStoryPath, kOtherPath}).verdict.error().code, ErrorCode::kExpired);
  // No source could prove that this range has closed.
  EXPECT_EQ(run_replay({kStoryPath}, {.end = Now{1h}, .skip_expired = true}).verdict.error().code, ErrorCode::kExpired);
}

TEST_F(SkippedStory, SkipExpiredContinuesAfterADeletionWhileAnotherStoryRemains) {
  start_cluster();
  append_event(kStoryPath, "deleted");
  append_event(kOtherPath, "retained");
  simulator_.run_for(100ms);
  const ReplayOptions options{.end = Now{3s}, .skip_expired = true};
  RangeReader list_reader(*session_, std::vector<std::string>{kStoryPath, kOtherPath}, options);
  RangeReader story_reader(*session_, std::vector<std::string>{kStoryPath}, options);
  ASSERT_TRUE(read_batch(list_reader) && read_batch(story_reader));
  delete_story(kStoryPath);
  EXPECT_EQ(read_remainder(story_reader).verdict.error().code, ErrorCode::kExpired);
  expect_skipped(read_remainder(list_reader), kStoryPath);
}

TEST_F(SkippedStory, AChronicleReplayWithoutACoordinatorOmitsAStoryThatWasDeletedAfterItsEnd) {
  options_.merge_after = 1min;
  start_cluster();
  append_event(kOtherPath, "deleted");
  append_event(kStoryPath, "kept");
  simulator_.run_for(1s);
  const Timestamp end = session_->estimate_cluster_time();
  ASSERT_THAT(run_replay({"project"}, {.end = end}).payloads, ElementsAre("deleted", "kept"));
  delete_story(kOtherPath);
  simulator_.get_network().cut_link("client", "coordinator-0");

  const Outcome outcome = run_replay({"project"}, {.end = end});
  ASSERT_TRUE(outcome.verdict) << outcome.verdict.error().message;
  EXPECT_THAT(outcome.payloads, ElementsAre("kept"));
  EXPECT_THAT(outcome.verdict->skipped_stories, ElementsAre(kOtherPath));

  const Outcome failure = run_replay({"project"}, {.start = Timestamp(), .end = end});
  ASSERT_FALSE(failure.verdict);
  EXPECT_EQ(failure.verdict.error().code, ErrorCode::kExpired);
  EXPECT_THAT(run_replay({"project"}).payloads, ElementsAre("kept"));
}

TEST_F(SkippedStory, AReplayAcrossAnExpiryDoesNotReturnAnIdTwice) {
  start_cluster({.retention = 5s});
  append_event(kStoryPath, "first");
  simulator_.run_for(3s);
  RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.end = Now{5s}, .wait = 10s});
  ASSERT_EQ(read_batch(reader)->events.size(), 1);
  simulator_.run_for(3s);
  append_event(kStoryPath, "second");
  const Outcome outcome = read_remainder(reader);
  EXPECT_EQ(outcome.payloads.size(), 0);
  ASSERT_FALSE(outcome.verdict);
  EXPECT_EQ(outcome.verdict.error().code, ErrorCode::kExpired);
  EXPECT_THAT(run_replay({kStoryPath}).payloads, ElementsAre("second"));
}

TEST_F(SkippedStory, AReplayAcrossAnExpirySucceedsIfNoIdIsReused) {
  start_cluster({.retention = 5s});
  append_event(kStoryPath, "first");
  simulator_.run_for(3s);
  RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.end = Now{5s}, .wait = 10s});
  ASSERT_EQ(read_batch(reader)->events.size(), 1);
  simulator_.run_for(3s);
  append_events(3);
  const Outcome outcome = read_remainder(reader);
  EXPECT_EQ(outcome.payloads.size(), 3);
  EXPECT_TRUE(outcome.verdict);
}

TEST_F(SkippedStory, AReplayAcrossAShortenedRetentionDoesNotReturnAnIdTwice) {
  start_cluster();
  append_event(kStoryPath, "first");
  simulator_.run_for(3s);
  RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, ReplayOptions{.end = Now{5s}, .wait = 10s});
  ASSERT_EQ(read_batch(reader)->events.size(), 1);
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(SetRetentionRequest{kStoryPath, 2s}, 10s, callback);
  }));
  append_event(kStoryPath, "second");
  const Outcome outcome = read_remainder(reader);
  ASSERT_FALSE(outcome.verdict);
  EXPECT_EQ(outcome.verdict.error().code, ErrorCode::kExpired);
}

}  // namespace
}  // namespace storylog::simulation
