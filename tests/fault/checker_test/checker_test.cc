// Each test builds the history that a cluster with one defect would produce.
#include "fault/checker/checker.h"

#include <gmock/gmock.h>

#include <deque>

#include "fault/recorder/recording_client.h"

namespace storylog::fault {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kRecorderId = 7;
constexpr int64_t kEnd = 100;

class CheckerTest : public testing::Test {
 protected:
  static AppendRecord make_append(int64_t call_index, std::string story, std::string operation_id, int64_t timestamp) {
    return {.type = AppendType::kChosenId,
            .content_id = make_content_id(kRecorderId, call_index, false, 0),
            .story = std::move(story),
            .operation_id = std::move(operation_id),
            .timestamp = make_timestamp(timestamp)};
  }

  Event make_event(const AppendRecord& append) {
    const Content& content = contents_.emplace_back(make_content(append.content_id));
    if (append.type == AppendType::kClaim)
      return {append.timestamp, append.story, append.operation_id, "claim", "", content.payload};
    return {append.timestamp, append.story, append.operation_id, content.kind, content.run_id, content.payload};
  }

  // Returns the last batch of a replay that ends at kEnd.
  EventBatch make_batch(const std::vector<AppendRecord*>& appends, int64_t complete_through = kEnd) {
    EventBatch batch{.complete_through = make_timestamp(complete_through)};
    for (const AppendRecord* append : appends) {
      batch.events.emplace_back(make_event(*append)).provisional = append->timestamp >= batch.complete_through;
    }
    batch.verdict = {
        .complete = complete_through == kEnd, .end = make_timestamp(kEnd), .complete_through = batch.complete_through};
    if (complete_through < kEnd) batch.verdict->closes_at = make_timestamp(kEnd + 15);
    return batch;
  }

  ReadRecord& add_read(const EventBatch& batch, const ReadRequest& request = {.paths = "c"}) {
    ReadRecord& read = reads_.emplace_back(ReadRecord{request});
    add_batch(read, batch, kRecorderId);
    return read;
  }

  ReadRecord& add_follow(const std::vector<AppendRecord*>& appends, int64_t complete_through) {
    EventBatch batch = make_batch(appends, complete_through);
    batch.verdict.reset();
    return add_read(batch, {.type = ReadType::kFollow, .paths = "c"});
  }

  // Adds a call with the id and timestamp of first_.
  AppendRecord& add_call_with_first_id(AppendType type) {
    AppendRecord& call = other_appends_.emplace_back(make_append(9, first_.story, first_.operation_id, 10));
    call.type = type;
    call.is_duplicate = true;
    if (call.is_retry()) call.content_id = first_.content_id;
    if (type == AppendType::kConflict) call.error = ErrorCode::kOperationIdConflict;
    return call;
  }

  // Makes first_ a winning claim.
  AppendRecord& add_losing_claim() {
    AppendRecord& claim = add_call_with_first_id(AppendType::kClaim);
    first_.type = AppendType::kClaim;
    first_.has_won = true;
    first_.claim_owner = claim.claim_owner = first_.content_id;
    return claim;
  }

  Report check_history() {
    History history{.appends = {first_, second_, third_, fourth_}, .reads = {reads_.begin(), reads_.end()}};
    history.appends.insert(history.appends.end(), other_appends_.begin(), other_appends_.end());
    for (const auto& [story, appends] : stored_) {
      ReadRecord read{{.type = ReadType::kFinal, .paths = story}};
      add_batch(read, make_batch(appends), kRecorderId);
      history.reads.push_back(read);
    }
    return check_histories({&history, 1});
  }

  // Omits the coverage check, which such a small history always fails.
  std::vector<std::string_view> list_failed_checks() {
    std::vector<std::string_view> checks;
    for (const auto& [check, violations] : check_history().violations) {
      if (check != kCoverage) checks.push_back(check);
    }
    return checks;
  }

  // In the promised order. The last three differ only in the tiebreak, where "é" is above "z".
  AppendRecord first_ = make_append(1, "c/a", "x", 10);
  AppendRecord second_ = make_append(2, "c/a", "z", 20);
  AppendRecord third_ = make_append(3, "c/a", "é", 20);
  AppendRecord fourth_ = make_append(4, "c/b", "a", 20);
  std::map<std::string, std::vector<AppendRecord*>> stored_ = {{"c/a", {&first_, &second_, &third_}},
                                                               {"c/b", {&fourth_}}};
  const std::vector<AppendRecord*> all_ = {&first_, &second_, &third_, &fourth_};
  std::deque<AppendRecord> other_appends_;
  std::deque<ReadRecord> reads_;
  std::deque<Content> contents_;
};

TEST_F(CheckerTest, AcceptsCompleteIncompleteAndInterruptedReads) {
  add_read(make_batch(all_)).prior_append_count = 4;
  add_read(make_batch({&first_, &second_, &fourth_}, 15)).prior_append_count = 2;
  ReadRecord& follow = add_follow({&first_}, 20);
  add_batch(follow, {.events = {make_event(second_)}}, kRecorderId);
  follow.error = ErrorCode::kUnavailable;
  EXPECT_THAT(list_failed_checks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsEitherResultOfUnknownOutcome) {
  third_.error = fourth_.error = ErrorCode::kOutcomeUnknown;
  stored_["c/b"].clear();
  EXPECT_THAT(list_failed_checks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsCorrectRetryAndConflict) {
  add_call_with_first_id(AppendType::kStoredRetry);
  add_call_with_first_id(AppendType::kConflict);
  EXPECT_THAT(list_failed_checks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsClaimWithOneWinner) {
  add_losing_claim();
  EXPECT_THAT(list_failed_checks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsRaceWithOneStoredEvent) {
  first_.type = AppendType::kRacedCopy;
  first_.error = ErrorCode::kUnavailable;
  add_call_with_first_id(AppendType::kRacedCopy).content_id = first_.content_id;
  add_call_with_first_id(AppendType::kRacedId).error = ErrorCode::kOperationIdConflict;
  EXPECT_THAT(list_failed_checks(), IsEmpty());
}

TEST_F(CheckerTest, DetectsTwoFirstAcknowledgements) {
  AppendRecord& copy = add_call_with_first_id(AppendType::kRacedCopy);
  copy.content_id = first_.content_id;
  copy.is_duplicate = false;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kExactlyOnce));
}

TEST_F(CheckerTest, DetectsStoredEventWhoseCopiesWereAllRefused) {
  AppendRecord& copy = add_call_with_first_id(AppendType::kRacedCopy);
  copy.content_id = first_.content_id;
  first_.error = copy.error = ErrorCode::kUnavailable;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kRefusedMeansAbsent));
}

TEST_F(CheckerTest, DetectsLostAcknowledgedEvent) {
  stored_["c/b"].clear();
  EXPECT_THAT(list_failed_checks(), ElementsAre(kDurable));
}

TEST_F(CheckerTest, DetectsLostProvisionalEvent) {
  fourth_.error = ErrorCode::kOutcomeUnknown;
  add_read(make_batch(all_, 15));
  stored_["c/b"].clear();
  EXPECT_THAT(list_failed_checks(), ElementsAre(kDurable));
}

TEST_F(CheckerTest, DetectsEventStoredTwice) {
  AppendRecord copy = fourth_;
  copy.timestamp += Duration(1);
  stored_["c/b"].push_back(&copy);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kExactlyOnce));
}

TEST_F(CheckerTest, DetectsRetryWithNewTimestamp) {
  add_call_with_first_id(AppendType::kStoredRetry).timestamp += Duration(1);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kExactlyOnce));
}

TEST_F(CheckerTest, DetectsRetryNotMarkedAsDuplicate) {
  add_call_with_first_id(AppendType::kStoredRetry).is_duplicate = false;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kExactlyOnce));
}

TEST_F(CheckerTest, DetectsRetryRefusedForItsAge) {
  add_call_with_first_id(AppendType::kStoredRetry).error = ErrorCode::kOutsideAcceptanceWindow;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kValidErrors));
}

TEST_F(CheckerTest, DetectsAcknowledgedConflict) {
  add_call_with_first_id(AppendType::kConflict).error = kSuccess;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kExactlyOnce));
}

TEST_F(CheckerTest, DetectsWrongOperationIdTiebreak) {
  add_read(make_batch({&first_, &third_, &second_, &fourth_}));
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneOrder));
}

TEST_F(CheckerTest, DetectsWrongStoryTiebreak) {
  add_read(make_batch({&first_, &fourth_, &second_, &third_}));
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneOrder));
}

TEST_F(CheckerTest, DetectsUnsortedProvisionalEvents) {
  add_read(make_batch({&second_, &first_}, 5));
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneOrder));
}

TEST_F(CheckerTest, DetectsEventMissingFromCompleteReplay) {
  add_read(make_batch({&first_, &second_, &third_}));
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsEventRepeatedInReplay) {
  add_read(make_batch({&first_, &first_, &second_, &third_, &fourth_}));
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsEventMissingBelowProgressMark) {
  add_follow({&first_}, 21);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsEventDeliveredAfterItsProgressMark) {
  add_batch(add_follow({}, 11), {.events = {make_event(first_)}}, kRecorderId);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsCursorThatRepeatsItsEvent) {
  add_follow({&third_, &fourth_}, 30).start_after = second_.content_id;
  ASSERT_THAT(list_failed_checks(), IsEmpty());
  add_follow({&second_, &third_, &fourth_}, 30).start_after = second_.content_id;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsIgnoredKindFilter) {
  add_read(make_batch(all_)).kind = "claim";
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsIgnoredRunIdFilter) {
  add_read(make_batch(all_)).run_key = get_run_key(first_.content_id) + 1;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsOpenEventNotMarkedAsProvisional) {
  EventBatch batch = make_batch({&first_}, 10);
  batch.events[0].provisional = false;
  add_read(batch);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
}

TEST_F(CheckerTest, DetectsOpenRangeMarkedComplete) {
  add_read(make_batch({&first_}, 15)).is_complete = true;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOpenRangesMarked));
}

TEST_F(CheckerTest, DetectsOpenRangeWithoutClosingTime) {
  add_read(make_batch(all_, 15)).closes_at = kNoTimestamp;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOpenRangesMarked));
}

TEST_F(CheckerTest, DetectsProvisionalEventInFollow) {
  add_follow(all_, 15);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOpenRangesMarked));
}

TEST_F(CheckerTest, DetectsChangedSuppliedTimestamp) {
  first_.supplied_timestamp = first_.timestamp - Duration(1);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kNoSilentReordering));
}

TEST_F(CheckerTest, DetectsEventStoredOutsideWindow) {
  first_.type = AppendType::kOutsideWindow;
  first_.supplied_timestamp = first_.timestamp;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kNoSilentReordering));
}

TEST_F(CheckerTest, DetectsStoredEventThatWasRefused) {
  first_.error = ErrorCode::kUnavailable;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kRefusedMeansAbsent));
}

TEST_F(CheckerTest, DetectsStampNotLaterThanObservedOne) {
  second_.observed_timestamp = second_.timestamp;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kWriterOrder));
}

TEST_F(CheckerTest, DetectsReorderedCallsOfOrderedWriter) {
  first_.ordered_writer_id = second_.ordered_writer_id = 1;
  ASSERT_THAT(list_failed_checks(), IsEmpty());
  std::swap(first_.content_id, second_.content_id);
  EXPECT_THAT(list_failed_checks(), ElementsAre(kWriterOrder));
}

TEST_F(CheckerTest, DetectsAcknowledgedEventMissingFromOpenRange) {
  add_read(make_batch({&first_, &third_}, 15)).prior_append_count = 2;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kReadYourWrites));
}

TEST_F(CheckerTest, DetectsNowBelowAcknowledgedStamp) {
  ReadRecord& read = add_read(make_batch({&first_}));
  read.verdict_end = read.complete_through = second_.timestamp;
  read.prior_append_count = 2;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kReadYourWrites));
}

TEST_F(CheckerTest, DetectsSecondWinner) {
  add_losing_claim().has_won = true;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneWinner));
}

TEST_F(CheckerTest, DetectsClaimWithoutWinner) {
  add_losing_claim();
  first_.has_won = false;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneWinner));
}

TEST_F(CheckerTest, DetectsWrongClaimOwner) {
  add_losing_claim().claim_owner = second_.content_id;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kOneWinner));
}

TEST_F(CheckerTest, DetectsExistingStoryNotFound) {
  add_follow({}, 0).error = ErrorCode::kNotFound;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kValidErrors));
}

TEST_F(CheckerTest, DetectsDataLossError) {
  add_follow({}, 0).error = ErrorCode::kDataLoss;
  EXPECT_THAT(list_failed_checks(), ElementsAre(kNoDataLoss));
}

TEST_F(CheckerTest, DetectsChangeOfAnyField) {
  for (auto field : {&Event::story, &Event::operation_id, &Event::kind, &Event::run_id, &Event::payload}) {
    EventBatch batch = make_batch(all_);
    (batch.events[0].*field).remove_suffix(1);
    reads_.clear();
    add_read(batch);
    EXPECT_THAT(list_failed_checks(), ElementsAre(kFinal));
  }
}

TEST_F(CheckerTest, RejectsRunThatDidTooLittle) {
  EXPECT_THAT(check_history().violations[kCoverage].examples, Contains("too few cases of: chosen id"));
  EXPECT_TRUE(check_histories({}).violations.contains(kCoverage));
}

TEST_F(CheckerTest, RejectsRunWithoutFinalRead) {
  fourth_.error = ErrorCode::kUnavailable;
  stored_.erase("c/b");
  EXPECT_THAT(check_history().violations[kCoverage].examples, Contains(HasSubstr("no final read of c/b")));
}

}  // namespace
}  // namespace storylog::fault
