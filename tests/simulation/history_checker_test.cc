#include "simulation/harness/history_checker.h"

#include <gmock/gmock.h>

#include "core/operation_id.h"

namespace storylog::simulation {
namespace {

// Starts from a valid history of two appends and two reads, the second of which is the final one.
struct HistoryCheckerTest : testing::Test {
  HistoryCheckerTest() {
    ReadCall read{.sources = {"c"}, .call_time = make_timestamp(5), .complete_through = make_timestamp(3)};
    for (const uint32_t number : {1, 2}) {
      const StoredEvent event{make_timestamp(number), "c/s", std::to_string(number), {.payload_hash = number}};
      history.appends.push_back({.story = event.story,
                                 .operation_id = event.operation_id,
                                 .content = event.content,
                                 .ordered_writer = 1,
                                 .return_time = event.timestamp,
                                 .error = std::nullopt,
                                 .timestamp = event.timestamp});
      read.events.push_back({event});
    }
    history.reads = {read, read};
    history.has_final_replay = true;
  }

  void expect_violation(const std::string& guarantee) const {
    EXPECT_THAT(check_history(history), testing::Contains(testing::StartsWith(guarantee)));
  }

  History history;
};

TEST_F(HistoryCheckerTest, AcceptsValidHistory) { EXPECT_THAT(check_history(history), testing::IsEmpty()); }

TEST_F(HistoryCheckerTest, DetectsLostEvent) {
  history.reads[1].events.pop_back();
  expect_violation("durable");
}

TEST_F(HistoryCheckerTest, DetectsLostEventWithoutFinalReplay) {
  history.has_final_replay = false;
  EXPECT_THAT(check_history(history), testing::IsEmpty());
  for (ReadCall& read : history.reads) read.events.pop_back();
  expect_violation("final");
}

TEST_F(HistoryCheckerTest, DetectsRetryWithOtherTimestamp) {
  history.appends.emplace_back(history.appends[0]).timestamp = make_timestamp(4);
  expect_violation("exactly once");
}

TEST_F(HistoryCheckerTest, AcceptsAnExpiredIdThatALaggingKeeperStoresAgain) {
  history.retentions["c/s"] = std::chrono::seconds(8);
  history.total_clock_lag = std::chrono::seconds(8);
  const AppendCall original = history.appends[0];
  AppendCall& reuse = history.appends.emplace_back(original);
  reuse.content.payload_hash = 3;
  reuse.timestamp = reuse.return_time = original.timestamp + std::chrono::seconds(2);
  expect_violation("exactly once");

  // The call returns after the original has expired, and the keeper's clock is 8 s behind.
  reuse.return_time = original.timestamp + std::chrono::seconds(10);
  EXPECT_THAT(check_history(history), testing::IsEmpty());

  ReadCall& replay = history.reads[0];
  replay.events.push_back({{reuse.timestamp, reuse.story, reuse.operation_id, reuse.content}});
  expect_violation("exactly once");
  replay.verdict = Verdict();
  expect_violation("exactly once");
  replay = history.reads[1];

  // A late reply alone excuses nothing.
  history.total_clock_lag = {};
  expect_violation("exactly once");
}

TEST_F(HistoryCheckerTest, AcceptsExpiredOnlyForAPassedGeneratedIdThatMayHaveBeenDropped) {
  history.retentions["c/s"] = 20s;
  AppendCall& call = history.appends.emplace_back(AppendCall{.story = "c/s",
                                                             .operation_id = format_generated_id({Timestamp(1s)}),
                                                             .content = {.payload_hash = 3},
                                                             .return_time = Timestamp(30s),
                                                             .error = Error{ErrorCode::kExpired, ""}});
  expect_violation("error");
  call.has_passed_id = true;
  EXPECT_THAT(check_history(history), testing::IsEmpty());
  call.return_time = Timestamp(2s);
  expect_violation("error");
}

TEST_F(HistoryCheckerTest, AcceptsAResentEventTwiceOnlyWithADeletionInBetween) {
  history.deleted_stories["c/s"] = Timestamp(10s);
  history.recreated_stories.insert("c/s");
  AppendCall& call = history.appends[1];
  call.is_resent = true;
  call.timestamp = Timestamp(20s);
  history.deletions = {{"c/s", Timestamp(10s), Timestamp(11s)}};
  EXPECT_THAT(check_history(history), testing::IsEmpty());
  history.deletions = {{"c/s", Timestamp(30s), Timestamp(31s)}};
  expect_violation("exactly once");
}

TEST_F(HistoryCheckerTest, DetectsAReplayWithBothEventsOfAnExpiredId) {
  history.retentions["c/s"] = std::chrono::seconds(8);
  const AppendCall original = history.appends[0];
  AppendCall& reuse = history.appends.emplace_back(original);
  reuse.content.payload_hash = 3;
  reuse.timestamp = reuse.return_time = original.timestamp + std::chrono::seconds(10);
  ReadCall& read = history.reads[0];
  read.events.push_back({{reuse.timestamp, reuse.story, reuse.operation_id, reuse.content}});
  expect_violation("exactly once");
  read.is_follow = true;
  EXPECT_THAT(check_history(history), testing::IsEmpty());
}

TEST_F(HistoryCheckerTest, AcceptsAnOmissionAtTheDefaultStartOfAChronicleOnlyIfItIsReported) {
  ReadCall& read = history.reads[0];
  read.events.erase(read.events.begin());
  history.deleted_stories["c/s"] = make_timestamp(7);
  expect_violation("final");
  read.skip_times["c/s"] = make_timestamp(6);
  expect_violation("final");
  read.skip_times["c/s"] = make_timestamp(8);
  EXPECT_THAT(check_history(history), testing::IsEmpty());

  history.deleted_stories.clear();
  history.retentions["c/s"] = std::chrono::seconds(8);
  expect_violation("final");
  read.return_time = Timestamp(std::chrono::seconds(9));
  EXPECT_THAT(check_history(history), testing::IsEmpty());
  read.skip_times.clear();
  expect_violation("final");
}

TEST_F(HistoryCheckerTest, AcceptsTheRegistryAsTheReportOfADeletedStoryOnly) {
  ReadCall& read = history.reads[0];
  read.events.erase(read.events.begin());
  read.skip_times["c/"] = make_timestamp(8);
  expect_violation("final");
  history.deleted_stories["c/s"] = make_timestamp(9);
  expect_violation("final");
  history.deleted_stories["c/s"] = make_timestamp(7);
  EXPECT_THAT(check_history(history), testing::IsEmpty());
}

TEST_F(HistoryCheckerTest, DetectsMisorderedRead) {
  std::swap(history.reads[0].events[0], history.reads[0].events[1]);
  expect_violation("one order");
}

TEST_F(HistoryCheckerTest, DetectsEventMissingFromCompleteRange) {
  history.reads[0].events.pop_back();
  expect_violation("final");
}

TEST_F(HistoryCheckerTest, RequiresExactlyTheSelectedEvents) {
  const std::vector<ReadEvent> events = history.reads[0].events;
  for (const EventSelection& selection :
       {EventSelection{SelectionMode::kLast, 1}, EventSelection{SelectionMode::kLatest},
        EventSelection{SelectionMode::kOperationIds, 0, {"2"}}}) {
    ReadCall& read = history.reads[0];
    read.selection = selection;
    read.verdict = Verdict{.complete = true, .end = read.complete_through, .complete_through = read.complete_through};
    read.events = {events[1]};
    EXPECT_THAT(check_history(history), testing::IsEmpty());
    for (const std::vector<ReadEvent>& wrong_events : {events, {events[0]}, {}}) {
      read.events = wrong_events;
      EXPECT_THAT(check_history(history), testing::Not(testing::IsEmpty()));
    }
  }
}

TEST_F(HistoryCheckerTest, AcceptsAnOmissionOnlyInAListedLostRange) {
  history.may_lose_data = true;
  history.reads[0].skips_lost = true;
  history.reads[0].events.pop_back();
  history.reads[0].lost_ranges = {{"c/s", make_timestamp(1), make_timestamp(2)}};
  expect_violation("final");
  history.reads[0].lost_ranges[0].end = make_timestamp(3);
  EXPECT_THAT(check_history(history), testing::IsEmpty());
}

TEST_F(HistoryCheckerTest, DetectsStoredRefusal) {
  history.appends[0].error = Error{ErrorCode::kOverloaded};
  expect_violation("refused means absent");
}

TEST_F(HistoryCheckerTest, DetectsReorderedWriter) {
  std::swap(history.appends[0], history.appends[1]);
  expect_violation("writer order");
}

TEST_F(HistoryCheckerTest, AcceptsALaterPredecessorOnlyIfItWasUnansweredAndItsSuccessorIsLost) {
  std::swap(history.appends[0], history.appends[1]);
  history.may_lose_data = true;
  expect_violation("writer order");
  ReadCall probe{.sources = {"c/s"}, .call_time = make_timestamp(5)};
  probe.start = make_timestamp(1);
  probe.end = make_timestamp(2);
  probe.error = Error{ErrorCode::kDataLoss};
  history.reads.insert(history.reads.begin(), probe);
  EXPECT_THAT(check_history(history), testing::Not(testing::Contains(testing::StartsWith("writer order"))));
  std::swap(history.appends[0].return_time, history.appends[1].return_time);
  expect_violation("writer order");
}

TEST_F(HistoryCheckerTest, DetectsStaleNow) {
  const Timestamp end = make_timestamp(2);
  history.reads[0].events.pop_back();
  history.reads[0].complete_through = end;
  history.reads[0].verdict = Verdict{.complete = true, .end = end, .complete_through = end};
  expect_violation("end=now");
}

TEST_F(HistoryCheckerTest, DetectsSecondClaimWinner) {
  for (const char* owner : {"first", "second"})
    history.claims.push_back({"c/s", "1", owner, ClaimOutcome{true, owner, make_timestamp(1)}});
  expect_violation("one winner");
}

}  // namespace
}  // namespace storylog::simulation
