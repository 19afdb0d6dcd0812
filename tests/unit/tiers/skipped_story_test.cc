// Reads of several stories, of which some have expired or are deleted.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "schema/protocol/admin_messages.h"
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

  void append_event(const std::string& path, const std::string& payload, const std::string& operation_id = "id",
                    std::optional<Timestamp> timestamp = {}) {
    StoryWriter writer(*session_, path, {});
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
      writer.append_event({.payload = payload, .operation_id = operation_id, .timestamp = timestamp},
                          [callback](const AppendResult& result) {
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

  void recreate_story(const std::string& path, const std::string& payload) {
    ASSERT_TRUE(wait_for_result<CreateStoryRequest::Reply>(
        [&](auto callback) { session_->call_coordinator(CreateStoryRequest{path}, 10s, callback); }));
    session_->invalidate_story(path);
    append_event(path, payload, payload);
  }

  // Gives kStoryPath a long window, an event with a stamp, and one that is 10 s ahead.
  void start_cluster_with_future_event() {
    start_cluster({.acceptance_window = 12s});
    append_event(kOtherPath, "other");
    append_event(kStoryPath, "stamped");
    append_event(kStoryPath, "future", "future", session_->estimate_cluster_time() + 10s);
  }

  // Returns the payloads that `follow` yields until its complete_through passes the current time, or its error.
  std::vector<std::string> follow_until_now(RangeReader& follow) {
    const Timestamp end = session_->estimate_cluster_time() + 100ms;
    std::vector<std::string> payloads;
    while (true) {
      const Result<EventBatch> batch = read_batch(follow);
      if (!batch) return {batch.error().message};
      for (const Event& event : batch->events) payloads.emplace_back(event.payload);
      if (batch->complete_through > end) return payloads;
    }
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

TEST_F(SkippedStory, AFollowOfAListReturnsEachStoryThatIsCreatedAgain) {
  const std::string third_path = "project/third";
  start_cluster();
  append_event(kStoryPath, "first");
  append_event(kOtherPath, "other");
  append_event(third_path, "third");
  RangeReader follow(*session_, {kStoryPath, kOtherPath, third_path}, FollowOptions{.skip_expired = true});
  ASSERT_THAT(follow_until_now(follow), ElementsAre("first", "other", "third"));
  for (const std::string& path : std::vector<std::string>{kStoryPath, kStoryPath, kOtherPath, third_path}) {
    delete_story(path);
    append_event("project/unlisted", "unlisted", path);
    ASSERT_THAT(follow_until_now(follow), ElementsAre());
    recreate_story(path, "new");
    ASSERT_THAT(follow_until_now(follow), ElementsAre("new"));
  }
}

TEST_F(SkippedStory, APausedFollowOfAListContinuesIfOneStoryExistsAtAllTimes) {
  start_cluster();
  append_event(kStoryPath, "first");
  append_event(kOtherPath, "other");
  SimulatedProcess& process = simulator_.start_process("follower");
  Session& session = process.emplace<Session>(process, cluster_->get_coordinators());
  RangeReader follow(session, std::vector<std::string>{kStoryPath, kOtherPath}, FollowOptions{.skip_expired = true});
  ASSERT_THAT(follow_until_now(follow), ElementsAre("first", "other"));
  process.pause();
  delete_story(kStoryPath);
  recreate_story(kStoryPath, "new");
  simulator_.run_for(1s);
  delete_story(kOtherPath);
  simulator_.run_for(1s);
  process.resume();
  EXPECT_THAT(follow_until_now(follow), ElementsAre("new"));
  delete_story(kStoryPath);
  EXPECT_THAT(follow_until_now(follow), ElementsAre(testing::HasSubstr("was deleted")));
}

TEST_F(SkippedStory, AFollowOfAListEndsWhenAllItsStoriesAreDeleted) {
  start_cluster();
  append_event(kStoryPath, "first");
  append_event(kOtherPath, "other");
  RangeReader follow(*session_, std::vector<std::string>{kStoryPath, kOtherPath}, FollowOptions{.skip_expired = true});
  ASSERT_THAT(follow_until_now(follow), ElementsAre("first", "other"));
  delete_story(kStoryPath);
  delete_story(kOtherPath);
  EXPECT_THAT(follow_until_now(follow), ElementsAre(testing::HasSubstr("was deleted")));
}

TEST_F(SkippedStory, RunningFollowsOmitTheFutureEventsOfADeletedStory) {
  start_cluster_with_future_event();
  // The future event then lies in a predecessor.
  ASSERT_TRUE(wait_for_result<ReshardStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(ReshardStoryRequest{kStoryPath, 3}, 10s, callback);
  }));
  RangeReader chronicle_follow(*session_, std::vector<std::string>{"project"}, FollowOptions{});
  RangeReader list_follow(*session_, std::vector<std::string>{kStoryPath, kOtherPath},
                          FollowOptions{.skip_expired = true});
  ASSERT_TRUE(read_batch(chronicle_follow) && read_batch(list_follow));
  simulator_.run_for(500ms);
  append_event(kStoryPath, "skewed", "skewed", session_->estimate_cluster_time() + 200ms);
  delete_story(kStoryPath);
  const Timestamp start = session_->estimate_cluster_time() + 50ms;
  for (RangeReader* follow : {&chronicle_follow, &list_follow})
    EXPECT_THAT(follow_until_now(*follow), ElementsAre("other", "stamped", "skewed"));
  append_event(kOtherPath, "later", "later");
  simulator_.run_for(15s);
  for (RangeReader* follow : {&chronicle_follow, &list_follow})
    EXPECT_THAT(follow_until_now(*follow), ElementsAre("later"));
  EXPECT_THAT(run_replay({"project"}, {.start = start}).payloads, ElementsAre("later"));
}

TEST_F(SkippedStory, ADeletedFutureEventDoesNotShortenTheResultOfLast) {
  start_cluster_with_future_event();
  RangeReader reader(*session_, std::vector<std::string>{"project"},
                     ReplayOptions{.start = Timestamp(), .end = Now{15s}, .wait = 1min, .last = 1});
  std::optional<Result<EventBatch>> batch;
  reader.read_batch([&](Result<EventBatch> result) { batch = std::move(result); });
  simulator_.run_for(500ms);
  delete_story(kStoryPath);
  ASSERT_TRUE(simulator_.run_until([&] { return batch.has_value(); }, 1min));
  ASSERT_FALSE(*batch);
  EXPECT_EQ(batch->error().code, ErrorCode::kExpired);
}

// The supplied timestamp stands for the stamp of a keeper whose clock is ahead.
TEST_F(SkippedStory, AReplayThatStartsAfterNowReportsAStoryWhoseDeletionIsPending) {
  start_cluster({.acceptance_window = 12s});
  const Timestamp start = session_->estimate_cluster_time() + 200ms;
  append_event(kStoryPath, "ahead", "ahead", start + 250ms);
  session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 10s, [](const Result<EmptyReply>&) {});
  simulator_.run_for(50ms);
  RangeReader reader(*session_, std::vector<std::string>{"project"}, ReplayOptions{.start = start});
  const Result<Verdict> verdict = read_remainder(reader).verdict;
  ASSERT_FALSE(verdict);
  EXPECT_EQ(verdict.error().code, ErrorCode::kExpired);
}

TEST_F(SkippedStory, AFollowOfAListReturnsAStoryThatWasDeletedAtItsStart) {
  start_cluster();
  append_event(kStoryPath, "deleted");
  append_event("elsewhere/story", "other");
  delete_story(kStoryPath);
  RangeReader follow(*session_, std::vector<std::string>{kStoryPath, "elsewhere/story"},
                     FollowOptions{.skip_expired = true});
  ASSERT_THAT(follow_until_now(follow), ElementsAre("other"));
  recreate_story(kStoryPath, "new");
  append_event("elsewhere/story", "last", "last");
  EXPECT_THAT(follow_until_now(follow), ElementsAre("new", "last"));
}

TEST_F(SkippedStory, AnOpenReplayOfAListReturnsAStoryThatIsCreatedAgain) {
  start_cluster();
  append_event(kStoryPath, "deleted");
  append_event(kOtherPath, "other");
  RangeReader reader(*session_, std::vector<std::string>{kStoryPath, kOtherPath},
                     ReplayOptions{.end = Now{4s}, .skip_expired = true});
  ASSERT_TRUE(read_batch(reader));
  delete_story(kStoryPath);
  recreate_story(kStoryPath, "new");
  const Outcome outcome = read_remainder(reader);
  expect_skipped(outcome, kStoryPath);
  EXPECT_THAT(outcome.payloads, testing::Contains("new"));
}

TEST_F(SkippedStory, AnExpiredReplayWithoutACoordinatorKeepsTheCachedLayouts) {
  options_.merge_after = 1min;
  start_cluster({.retention = 5s});
  append_event(kOtherPath, "other");
  simulator_.run_for(7s);
  append_event(kStoryPath, "retained");
  ASSERT_THAT(run_replay({kStoryPath, kOtherPath}).payloads, ElementsAre("other", "retained"));
  simulator_.get_network().cut_link("client", "coordinator-0");
  ASSERT_FALSE(run_replay({kStoryPath, kOtherPath}, {.start = Timestamp(), .timeout = 1s}).verdict);
  EXPECT_THAT(run_replay({kStoryPath, kOtherPath}).payloads, ElementsAre("other", "retained"));
}

TEST_F(SkippedStory, AReplayWithoutACoordinatorDiscardsOnlyTheLayoutOfADeletedStory) {
  options_.merge_after = 1min;
  start_cluster();
  append_event(kStoryPath, "deleted");
  append_event(kOtherPath, "other");
  simulator_.run_for(1s);
  const Timestamp end = session_->estimate_cluster_time();
  delete_story(kStoryPath);
  simulator_.get_network().cut_link("client", "coordinator-0");
  ASSERT_FALSE(run_replay({kStoryPath, kOtherPath}, {.timeout = 1s}).verdict);
  EXPECT_THAT(run_replay({kOtherPath}).payloads, ElementsAre("other"));
  EXPECT_FALSE(run_replay({kStoryPath}, {.end = end, .timeout = 1s}).verdict);
}

TEST_F(SkippedStory, AReplayWithAnOutdatedLayoutDoesNotReturnAnIdTwice) {
  options_.merge_after = 1min;
  start_cluster();
  append_event(kStoryPath, "first");
  simulator_.run_for(3s);
  ASSERT_THAT(run_replay({"project"}).payloads, ElementsAre("first"));
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(SetRetentionRequest{kStoryPath, 2s}, 10s, callback);
  }));
  append_event(kStoryPath, "second");
  simulator_.get_network().cut_link("client", "coordinator-0");
  cut_keepers_from_metadata();
  for (const std::string source : {"project", kStoryPath}) {
    session_->invalidate_story(kStoryPath);
    session_->cache_layout(kStoryPath, layout_);
    const Outcome outcome = run_replay({source}, {.timeout = 2s});
    EXPECT_THAT(outcome.payloads, ElementsAre("second")) << source;
    ASSERT_TRUE(outcome.verdict) << source;
    EXPECT_THAT(outcome.verdict->skipped_stories, ElementsAre(kStoryPath)) << source;
  }
  simulator_.get_network().heal_all();
  EXPECT_TRUE(run_replay({kStoryPath}).verdict);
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
