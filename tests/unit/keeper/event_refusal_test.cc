// A cause that refuses some events of a request leaves the outcomes of the others unchanged.
#include "schema/index_space_notice.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Pair;
using enum AppendStatus;

class EventRefusalTest : public KeeperFixture {
 protected:
  void SetUp() override {
    KeeperFixture::SetUp();
    original_timestamp_ = append_events({{"stored"}}).at(0).second;
  }

  void start_back_pressure() {
    send_request_to_leader(BackPressureNotice{kFirstPartition, "the disk is full", story_.path});
    simulator_.run_for(10ms);
  }

  void report_full_index() {
    send_request_to_leader(IndexSpaceNotice{kFirstPartition, "keeper-1"});
    simulator_.run_for(10ms);
  }

  void report_loss() {
    const StoryWatermark watermark{story_.id, story_.created_at, false, simulator_.get_time()};
    ASSERT_THAT(call_leader(kFirstPartition, TrimStoriesRequest{kFirstPartition, {watermark}}), IsAccepted());
  }

  // Appends the stored event between two new ones, and expects that only those have `status`.
  AppendReply expect_refused_around_duplicate(const AppendRequest& request, AppendStatus status) {
    const AppendReply reply = *wait_for_reply(send_append(request, {{"first"}, {"stored"}, {"last"}}));
    EXPECT_THAT(list_outcomes(reply),
                ElementsAre(Pair(status, _), Pair(kDuplicate, original_timestamp_), Pair(status, _)));
    return reply;
  }

  Timestamp original_timestamp_;

 private:
  void send_request_to_leader(const auto& notice) {
    notifier_.notify(partitions_.at(kFirstPartition).route.keepers.front().address, notice);
  }

  RpcClient notifier_{simulator_.start_process("notifier")};
};

TEST_F(EventRefusalTest, QuotaRefusesOnlyNewEvents) {
  ASSERT_TRUE(call_leader(kFirstPartition, GetKeeperLoadRequest{true, {{"chronicle", 1000, 1000, "the quota"}}}));
  EXPECT_EQ(expect_refused_around_duplicate(make_append_request(), kRefused).refusal->code, ErrorCode::kQuotaExceeded);
  EXPECT_THAT(try_append({{"first"}}), IsError(ErrorCode::kQuotaExceeded));
  EXPECT_THAT(read_final_ids(), ElementsAre("stored"));
}

TEST_F(EventRefusalTest, StampBoundDefersOnlyNewEventsUntilTheDeadline) {
  AppendRequest request = make_append_request();
  request.stamp_bound = simulator_.get_time();
  EXPECT_EQ(expect_refused_around_duplicate(request, kDeferred).deferral->reason, RejectionReason::kStampBoundReached);
  request = make_append_request();
  request.deadline = simulator_.get_time();
  request.stamp_bound = request.deadline;
  expect_refused_around_duplicate(request, kDeadlinePassed);
  EXPECT_THAT(read_final_ids(), ElementsAre("stored"));
}

TEST_F(EventRefusalTest, NearlyFullIndexDefersASuffixOfABurst) {
  report_full_index();
  const AppendReply reply = *wait_for_reply(send_append(make_append_request(), make_events("burst", 1000)));
  ASSERT_THAT(reply.outcomes, ElementsAre(testing::Field(&AppendOutcome::status, kStored),
                                          testing::Field(&AppendOutcome::status, kDeferred)));
  EXPECT_THAT(reply.deferral->message, testing::HasSubstr("keeper.memory_bytes on keeper-1"));
  simulator_.run_for(500ms);
  EXPECT_THAT(append_events(make_events("later", 1000)), testing::Each(Pair(kStored, _)));
}

TEST_F(EventRefusalTest, StampBoundAppliesToThePrefixBeforeDeferredEvents) {
  report_full_index();
  AppendRequest request = make_append_request();
  request.stamp_bound = simulator_.get_time();
  EXPECT_THAT(wait_for_reply(send_append(request, make_events("burst", 1000))),
              IsRejected(RejectionReason::kStampBoundReached));
  EXPECT_THAT(read_final_ids(), ElementsAre("stored"));
}

TEST_F(EventRefusalTest, StampBoundAppliesToTheStampsAndNotToTheClock) {
  const auto append_fenced = [this](Duration min_lead, Timestamp timestamp) {
    AppendRequest request = make_append_request();
    request.min_timestamp = simulator_.get_time() + min_lead;
    request.stamp_bound = simulator_.get_time() + 50ms;
    return wait_for_reply(send_append(request, {{"fenced", timestamp}}));
  };
  EXPECT_THAT(append_fenced(50ms - 1ns, kUnstamped), IsRejected(RejectionReason::kStampBoundReached));
  EXPECT_THAT(append_fenced(0ms, simulator_.get_time()), IsError(ErrorCode::kInvalidArgument));
  EXPECT_THAT(list_outcomes(*append_fenced(10ms, kUnstamped)), ElementsAre(Pair(kStored, _)));
}

TEST_F(EventRefusalTest, BackPressureDefersOnlyNewEventsAndNoLaterRequestOvertakesThem) {
  start_back_pressure();
  const AppendRequest request = make_append_request();
  EXPECT_EQ(expect_refused_around_duplicate(request, kDeferred).deferral->message, "the disk is full");
  simulator_.run_for(500ms);
  AppendRequest pipelined_request = make_append_request();
  pipelined_request.previous_sequence = request.sequence;
  EXPECT_THAT(wait_for_reply(send_append(pipelined_request, {{"later"}})), IsRejected(RejectionReason::kOutOfSequence));
  EXPECT_THAT(read_final_ids(), ElementsAre("stored"));
}

TEST_F(EventRefusalTest, BackPressureAtTheIdOwnerDefersOnlyNewEvents) {
  constexpr ShardDescriptor kOwner{ShardId{101}, kFirstPartition, kLowerHalf, true};
  constexpr ShardDescriptor kRemote{ShardId{102}, kSecondPartition, kUpperHalf, true};
  ASSERT_THAT(call_leader(kFirstPartition, HandOffShardRequest{kFirstPartition, kShard.id, {kOwner, kRemote}}),
              IsAccepted());
  AppendRequest request = make_append_request(kRemote);
  while (!kUpperHalf.contains(compute_writer_hash(request.writer))) ++request.writer.value;
  request.id_owner = kOwner.get_reference();
  start_back_pressure();
  EXPECT_EQ(expect_refused_around_duplicate(request, kDeferred).deferral->reason, RejectionReason::kOverloaded);
}

TEST_F(EventRefusalTest, FailedLookupDefersOnlyEventsWithoutAKnownOriginal) {
  id_files_.has_false_positives = true;
  id_files_.is_reachable = false;
  expect_refused_around_duplicate(make_append_request(), kDeferred);
  EXPECT_THAT(read_final_ids(), ElementsAre("stored"));
}

TEST_F(EventRefusalTest, LostRangeDefersOnlyNewIdsUntilTheWaitForItsPublicationEnds) {
  report_loss();
  expect_refused_around_duplicate(make_append_request(), kDeferred);
  simulator_.run_for(31s);
  EXPECT_THAT(append_events({{"stored"}, {"new"}}), ElementsAre(Pair(kDuplicate, _), Pair(kStored, _)));
}

TEST_F(EventRefusalTest, RefusesOnlyTheKindsAndIdsOfClaims) {
  const Result<AppendReply> reply = try_append({{"stored"},
                                                {.operation_id = "job", .kind = "claim"},
                                                {.operation_id = "stored", .kind = "claim-renewal"},
                                                {format_finish_id("job")},
                                                {.operation_id = "claim/job", .kind = "claims"}});
  EXPECT_THAT(list_outcomes(*reply), ElementsAre(Pair(kDuplicate, _), Pair(kClaimRefused, _), Pair(kClaimRefused, _),
                                                 Pair(kClaimRefused, _), Pair(kStored, _)));
  EXPECT_EQ(reply->claim_refusal->code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace storylog::keeper
