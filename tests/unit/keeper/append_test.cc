#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Pair;
using enum AppendStatus;

class KeeperAppendTest : public KeeperFixture {
 protected:
  AppendRequest make_pipelined_request(const AppendRequest& previous_request) {
    AppendRequest request = make_append_request();
    request.previous_sequence = previous_request.sequence;
    return request;
  }
};

TEST_F(KeeperAppendTest, StampsABatchConsecutivelyInRequestOrder) {
  const Timestamp start = simulator_.get_time();
  const AppendReply reply = *try_append({{"c"}, {"b"}, {"a"}});
  ASSERT_EQ(reply.outcomes.size(), 1);
  EXPECT_EQ(reply.outcomes[0].count, 3);
  EXPECT_GT(reply.outcomes[0].timestamp, start);
  EXPECT_THAT(read_final_ids(), ElementsAre("c", "b", "a"));
}

TEST_F(KeeperAppendTest, DetectsDuplicatesAndConflictsInsideOneBatch) {
  const auto outcomes = append_events({{"a"}, {"a"}, {.operation_id = "a", .payload = "other"}, {"b"}});
  const Timestamp stamp = outcomes.at(0).second;
  EXPECT_THAT(outcomes, ElementsAre(Pair(kStored, stamp), Pair(kDuplicate, stamp), Pair(kConflict, stamp),
                                    Pair(kStored, stamp + 1ns)));
  EXPECT_THAT(read_final_ids(), ElementsAre("a", "b"));
}

TEST_F(KeeperAppendTest, KeepsSuppliedTimestampsOnlyInsideTheWindow) {
  const Timestamp now = simulator_.get_time();
  EXPECT_THAT(append_events({{"early", now - 2 * kWindow},
                             {"future", now + 10ms},
                             {"stamped"},
                             {"late", Timestamp::max()},
                             {"past", now - 5ms}}),
              ElementsAre(Pair(kTimestampTooEarly, _), Pair(kStored, now + 10ms), Pair(kStored, _),
                          Pair(kTimestampTooLate, _), Pair(kStored, now - 5ms)));
  EXPECT_THAT(read_final_ids(), ElementsAre("past", "stamped", "future"));
}

TEST_F(KeeperAppendTest, ChecksDuplicatesBeforeTheWindowDeadlineAndClock) {
  const Timestamp timestamp = simulator_.get_time();
  append_events({{"a", timestamp}});
  simulator_.run_for(1s);
  AppendRequest request = make_append_request();
  request.deadline = timestamp;
  request.min_timestamp = Timestamp::max();
  EXPECT_THAT(list_outcomes(*wait_for_reply(send_append(request, {{"a", timestamp}, {"b"}}))),
              ElementsAre(Pair(kDuplicate, timestamp), Pair(kDeadlinePassed, _)));
  EXPECT_THAT(read_final_ids(), ElementsAre("a"));
}

TEST_F(KeeperAppendTest, SendsNoOutcomeOfADeposedLeader) {
  partitions_[kFirstPartition].is_commit_paused = true;
  const auto responses = {send_append(make_append_request(), {{"a"}}), send_append(make_append_request(), {{"a"}}),
                          send_append(make_append_request(), {{"refused", Timestamp()}})};
  simulator_.run_for(100ms);
  change_leader(kFirstPartition, 0, false);
  for (const auto& response : responses) EXPECT_THAT(wait_for_reply(response), IsError(ErrorCode::kOutcomeUnknown));
  EXPECT_THAT(append_events({{"a"}}), ElementsAre(Pair(kStored, _))) << "the reservation must be dropped";
  EXPECT_THAT(read_final_ids(), ElementsAre("a"));
}

TEST_F(KeeperAppendTest, KnowsIdsThatCommittedAfterTheLeaderWasDeposed) {
  partitions_[kFirstPartition].is_commit_paused = true;
  send_append(make_append_request(), {{"a"}});
  simulator_.run_for(20ms);
  change_leader(kFirstPartition, 1);
  const auto outcomes = append_events({{"a"}});
  EXPECT_THAT(outcomes, ElementsAre(Pair(kDuplicate, _)));
  change_leader(kFirstPartition, 0);
  EXPECT_EQ(append_events({{"a"}}), outcomes);
}

TEST_F(KeeperAppendTest, RejectsRequestsBehindAGapAndStaleRequests) {
  const AppendRequest lost_request = make_append_request();
  const AppendRequest second_request = make_pipelined_request(lost_request);
  for (const AppendRequest& request : {second_request, make_pipelined_request(second_request)}) {
    EXPECT_THAT(wait_for_reply(send_append(request, {{"a"}})), IsRejected(RejectionReason::kOutOfSequence));
  }
  append_events({{"b"}});
  EXPECT_THAT(wait_for_reply(send_append(lost_request, {{"c"}})), IsRejected(RejectionReason::kOutOfSequence));
  EXPECT_THAT(read_final_ids(), ElementsAre("b"));
}

TEST_F(KeeperAppendTest, HoldsOnlyTheWriterWhoseMinTimestampIsAhead) {
  AppendRequest held_request = make_append_request();
  held_request.min_timestamp = simulator_.get_time() + 100ms;
  const auto held_response = send_append(held_request, {{"held"}});
  send_append(make_pipelined_request(held_request), {{"behind"}});
  AppendRequest other_request = make_append_request();
  other_request.writer = WriterId{2};
  send_append(other_request, {{"other"}});
  EXPECT_THAT(list_outcomes(*wait_for_reply(held_response)),
              ElementsAre(Pair(kStored, Gt(held_request.min_timestamp))));
  EXPECT_THAT(read_final_ids(), ElementsAre("other", "held", "behind"));
}

TEST_F(KeeperAppendTest, RejectsAHoldThatIsTooLongOrOutlastsTheLeader) {
  AppendRequest request = make_append_request();
  request.min_timestamp = Timestamp::max();
  EXPECT_THAT(wait_for_reply(send_append(request, {{"a"}})), IsRejected(RejectionReason::kUnavailable));
  request.min_timestamp = simulator_.get_time() + 100ms;
  const auto response = send_append(request, {{"a"}});
  simulator_.run_for(20ms);
  change_leader(kFirstPartition, 1);
  EXPECT_THAT(wait_for_reply(response), IsRejected(RejectionReason::kWrongKeeper));
  simulator_.run_for(200ms);
  EXPECT_THAT(read_final_ids(), IsEmpty());
}

TEST_F(KeeperAppendTest, StampsNoEventBelowTheShardFloor) {
  story_.created_at = simulator_.get_time() + 100ms;
  EXPECT_GE(append_events({{"a"}}, create_story(2)).at(0).second, story_.created_at);
}

TEST_F(KeeperAppendTest, FollowerNamesTheLeader) {
  AppendRequest request = make_append_request();
  const Result<AppendReply> reply = wait_for_reply(send_request(1, request, encode_events({{"a"}})));
  ASSERT_THAT(reply, IsRejected(RejectionReason::kWrongKeeper));
  EXPECT_EQ(reply->rejection->route.value().keepers.at(0).name, "keeper-0");
  EXPECT_THAT(wait_for_reply(send_request(0, request, encode_events({{"b"}}))), IsAccepted());
  EXPECT_THAT(read_final_ids(), ElementsAre("b"));
}

TEST_F(KeeperAppendTest, StoresNothingOfAnInvalidRequest) {
  const SharedBytes valid_records = encode_events({{"a"}, {"b"}});
  const TestEvent largest_event{.operation_id = "large", .payload = std::string(kMaxPayloadBytes, 'x')};
  for (const SharedBytes& records :
       {valid_records.substr(0, valid_records.size() - 1), encode_events({{"a"}, {""}}),
        encode_events({{"a"}, {"\xff"}}), encode_events({{std::string(kMaxNameBytes + 1, 'a')}}),
        encode_events({largest_event, largest_event}), encode_events(make_events("a", kMaxAppendEventCount + 1))}) {
    EXPECT_THAT(wait_for_reply(send_request(0, make_append_request(), records)), IsError(ErrorCode::kInvalidArgument));
  }
  EXPECT_THAT(read_final_ids(), IsEmpty());
}

TEST_F(KeeperAppendTest, RefusesAMisroutedRequest) {
  const ShardDescriptor shard{ShardId{2}, kFirstPartition, kLowerHalf};
  EXPECT_THAT(try_append({{"a"}}, shard), IsRejected(RejectionReason::kShardNotOpen));
  ASSERT_THAT(call_leader(kFirstPartition, CreateShardRequest{story_, shard}), IsAccepted());
  EXPECT_THAT(try_append(make_events("a", 1, kUpperHalf), shard), IsError(ErrorCode::kInvalidArgument));
  EXPECT_THAT(wait_for_reply(send_request(0, make_append_request({shard.id, PartitionId{9}}))),
              IsRejected(RejectionReason::kWrongKeeper));
}

TEST_F(KeeperAppendTest, FindsTrimmedOriginalsWithConcurrentLookupsAndKeepsWriterOrder) {
  const auto originals = append_events({{"a"}});
  const Timestamp watermark = publish_events();
  trim_story(kFirstPartition, watermark);
  id_files_.has_false_positives = true;
  const AppendRequest first_request = make_append_request();
  const AppendRequest second_request = make_pipelined_request(first_request);
  const auto first_response = send_append(first_request, {{"a"}, {"z"}});
  send_append(second_request, {{"y"}, {"z"}});
  simulator_.run_for(5ms);
  id_files_.has_false_positives = false;
  const Timestamp start = simulator_.get_time();
  EXPECT_THAT(wait_for_reply(send_append(make_pipelined_request(second_request), {{"x"}})), IsAccepted());
  EXPECT_LT(simulator_.get_time() - start, id_files_.lookup_delay * 3 / 2);
  EXPECT_EQ(list_outcomes(*wait_for_reply(first_response)).at(0), convert_to_duplicates(originals).at(0));

  ReadShardRequest read_request = make_read_request();
  read_request.position.timestamp = watermark;
  simulator_.run_for(3 * kWindow);
  const auto page = send_read(read_request);
  ASSERT_THAT(wait_for_reply(page), IsAccepted());
  EXPECT_THAT(list_ids(page->attachment), ElementsAre("z", "y", "x"));
}

TEST_F(KeeperAppendTest, RejectsAFailedLookupAndEverythingBehindIt) {
  append_events({{"a"}});
  trim_story(kFirstPartition, publish_events());
  id_files_.is_reachable = false;
  const AppendRequest request = make_append_request();
  const auto response = send_append(request, {{"a"}});
  EXPECT_THAT(wait_for_reply(send_append(make_pipelined_request(request), {{"b"}})),
              IsRejected(RejectionReason::kOutOfSequence));
  EXPECT_THAT(wait_for_reply(response), IsRejected(RejectionReason::kUnavailable));
}

TEST_F(KeeperAppendTest, FindsAnOriginalThatWasStoredAndTrimmedDuringASlowLookup) {
  id_files_.lookup_delay = 1s;
  id_files_.has_false_positives = true;
  AppendRequest slow_request = make_append_request();
  slow_request.writer = WriterId{2};
  const auto same_id_response = send_append(slow_request, {{"a"}});
  slow_request.writer = WriterId{3};
  const auto other_id_response = send_append(slow_request, {{"b"}});
  simulator_.run_for(5ms);
  id_files_.has_false_positives = false;
  const auto originals = append_events({{"a"}});
  trim_story(kFirstPartition, publish_events());
  EXPECT_EQ(list_outcomes(*wait_for_reply(same_id_response)), convert_to_duplicates(originals));
  EXPECT_THAT(list_outcomes(*wait_for_reply(other_id_response)), ElementsAre(Pair(kStored, _)));
}

}  // namespace
}  // namespace storylog::keeper
