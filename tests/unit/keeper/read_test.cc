#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::ElementsAre;

class KeeperReadTest : public KeeperFixture {
 protected:
  static ReadShardRequest make_follow_request() {
    ReadShardRequest request = make_read_request();
    request.wait_through = Timestamp::max();
    request.max_wait = 5s;
    return request;
  }
};

TEST_F(KeeperReadTest, NeitherShowsNorClosesPastUncommittedEvents) {
  partitions_[kFirstPartition].is_commit_paused = true;
  const Timestamp pause_time = simulator_.get_time();
  send_append(make_append_request(), {{"a"}});
  simulator_.run_for(100ms);
  ReadShardRequest request = make_read_request();
  request.includes_provisional = true;
  const auto response = send_request(0, request);
  EXPECT_LE(wait_for_reply(response)->closed_through, pause_time - kWindow);
  EXPECT_TRUE(response->attachment.empty());
}

TEST_F(KeeperReadTest, WakesAProvisionalReadAtCommitAndAFinalReadAtClose) {
  ReadShardRequest request = make_follow_request();
  const auto final_response = send_read(request);
  request.includes_provisional = true;
  const auto provisional_response = send_read(request);
  simulator_.run_for(10ms);
  const Timestamp stamp = append_events({{"a"}}).at(0).second;

  EXPECT_LE(wait_for_reply(provisional_response)->closed_through, stamp);
  EXPECT_THAT(list_ids(provisional_response->attachment), ElementsAre("a"));
  const ReadShardReply reply = *wait_for_reply(final_response);
  EXPECT_THAT(list_ids(final_response->attachment), ElementsAre("a"));
  EXPECT_GT(reply.closed_through, stamp);
  EXPECT_LT(reply.closed_through, stamp + 5ms);
  EXPECT_EQ(reply.next_position, StoryPosition{reply.closed_through});
}

TEST_F(KeeperReadTest, RequestsFrequentClosesOnlyForAMatchingEvent) {
  ReadShardRequest request = make_follow_request();
  request.filter.kinds = {"launch"};
  const auto response = send_read(request);
  append_events({{.operation_id = "a", .kind = "probe"}});
  simulator_.run_for(500ms);
  EXPECT_FALSE(response->result);
  EXPECT_EQ(partitions_[kFirstPartition].close_request_count, 0);

  append_events({{.operation_id = "b", .kind = "launch"}});
  simulator_.run_for(2 * kWindow);
  EXPECT_THAT(list_ids(response->attachment), ElementsAre("b"));
  EXPECT_GT(partitions_[kFirstPartition].close_request_count, 0);
}

TEST_F(KeeperReadTest, ReportsProgressOfAnIdleShardAtWaitThroughOrMaxWait) {
  const Timestamp start = simulator_.get_time();
  ReadShardRequest request = make_follow_request();
  const auto timed_out_response = send_read(request);
  request.wait_through = start + 1s;
  const Timestamp closed_through = wait_for_reply(send_read(request))->closed_through;
  EXPECT_GE(closed_through, request.wait_through);
  EXPECT_LT(closed_through, request.wait_through + 5ms);
  EXPECT_GT(wait_for_reply(timed_out_response)->closed_through, start + request.max_wait - 2 * kWindow);
}

TEST_F(KeeperReadTest, SendsAPageForTheNextCommit) {
  simulator_.run_for(100ms);
  const ReadShardReply page = *wait_for_reply(send_read(make_read_request()));
  ReadShardRequest request = make_follow_request();
  request.position = page.next_position;
  request.wait_through = page.closed_through + 1ns;
  EXPECT_EQ(wait_for_reply(send_read(request))->applied_index, page.applied_index + 1);
}

TEST_F(KeeperReadTest, DelaysAnEventUntilMinPageEnd) {
  ReadShardRequest request = make_follow_request();
  request.min_page_end = simulator_.get_time() + 40ms;
  const auto response = send_read(request);
  append_events({{"a"}});
  EXPECT_THAT(wait_for_reply(response)->closed_through - request.min_page_end,
              testing::AllOf(testing::Ge(0ms), testing::Lt(5ms)));
  EXPECT_THAT(list_ids(response->attachment), ElementsAre("a"));
}

TEST_F(KeeperReadTest, GivesEachOfManyFilteredReadersTheSamePageInterval) {
  for (const auto& [reader_count, expected_interval] : {std::pair(3, 0ms), {10, 20ms}, {30, 40ms}}) {
    ReadShardRequest request = make_follow_request();
    request.wait_through = simulator_.get_time() + 50ms;
    const auto unfiltered_response = send_read(request);
    request.filter.kinds = {"crash"};
    std::vector<PendingResponse<ReadShardReply>> responses(reader_count);
    for (auto& response : responses) response = send_read(request);
    for (const auto& response : responses) EXPECT_EQ(wait_for_reply(response)->page_interval, expected_interval);
    EXPECT_EQ(wait_for_reply(unfiltered_response)->page_interval, 0ms);
  }
}

TEST_F(KeeperReadTest, WakesAReadWhenItsShardEnds) {
  const auto response = send_read(make_follow_request());
  simulator_.run_for(10ms);
  ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id}), IsAccepted());
  simulator_.run_for(10ms);
  const ReadShardReply reply = *response->result.value();
  EXPECT_TRUE(reply.shard_end.value().successors.empty());
  EXPECT_EQ(reply.closed_through, Timestamp::max());
  EXPECT_EQ(reply.next_position.timestamp, Timestamp::max());
}

TEST_F(KeeperReadTest, RejectsAWaitingReadWhenTheReplicaIsRemoved) {
  const auto response = send_read(make_follow_request());
  simulator_.run_for(10ms);
  restart_follower(kFirstPartition);
  EXPECT_THAT(wait_for_reply(response), IsRejected(RejectionReason::kWrongKeeper));
}

TEST_F(KeeperReadTest, RefusesAnUnknownShardAndAnOversizedPage) {
  ReadShardRequest request = make_read_request({ShardId{9}, kFirstPartition});
  EXPECT_THAT(wait_for_reply(send_read(request)), IsRejected(RejectionReason::kShardNotOpen));
  request.max_bytes = kMaxPageBytes + 1;
  EXPECT_THAT(wait_for_reply(send_read(request)), IsError(ErrorCode::kInvalidArgument));
}

TEST_F(KeeperReadTest, ResolvesNowAboveTheStampsOfALeaderWithAFasterClock) {
  simulator_.get_machine("keeper-0").get_clock().step_wall_time(200ms);
  const Timestamp stamp = append_events({{"a"}}).at(0).second;
  change_leader(kFirstPartition, 1);
  partitions_[kFirstPartition].is_commit_paused = true;
  const auto response = send_request(1, ResolveNowRequest{kFirstPartition, kShard.id});
  simulator_.run_for(50ms);
  EXPECT_FALSE(response->result);
  partitions_[kFirstPartition].is_commit_paused = false;
  EXPECT_GT(wait_for_reply(response)->now, stamp);
}

TEST_F(KeeperReadTest, ResolvesNowAboveTheLastStampOfADeletedShard) {
  const Timestamp stamp = append_events({{.operation_id = "a", .payload = "p"}}).at(0).second;
  ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id}), IsAccepted());
  EXPECT_GT(call_leader(kFirstPartition, ResolveNowRequest{kFirstPartition, kShard.id})->now, stamp);
}

TEST_F(KeeperReadTest, AnswersARouteWatchAtTheNextEpochOrAfterMaxWait) {
  const GetRouteRequest request{kFirstPartition, Epoch{1}, 1s};
  EXPECT_EQ(wait_for_reply(send_request(1, request))->epoch, Epoch{1});
  const auto response = send_request(1, request);
  simulator_.run_for(100ms);
  change_leader(kFirstPartition, 1);
  simulator_.run_for(10ms);
  EXPECT_EQ(response->result.value()->epoch, Epoch{2});
  EXPECT_THAT(wait_for_reply(send_request(1, GetRouteRequest{PartitionId{9}})), IsError(ErrorCode::kNotFound));
}

TEST(ReadSchedulerTest, RunsLiveReadsWhileColdReadsWaitForTheDisk) {
  Simulator simulator;
  ReadScheduler scheduler(simulator.start_process("keeper"));
  std::vector<std::shared_ptr<void>> pages_in_flight;
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(scheduler.try_submit_job(true, [&] { pages_in_flight.push_back(scheduler.charge_page(kMiB, 0)); }));
  }
  EXPECT_LT(pages_in_flight.size(), 16) << "one loop iteration has a smaller budget";
  simulator.run_for(1s);
  EXPECT_EQ(pages_in_flight.size(), 16);
  bool has_live_read_run = false;
  EXPECT_TRUE(scheduler.try_submit_job(false, [&] { has_live_read_run = true; }));
  EXPECT_TRUE(has_live_read_run);
  pages_in_flight.clear();
  simulator.run_for(1s);
  EXPECT_EQ(pages_in_flight.size(), 4);
}

}  // namespace
}  // namespace storylog::keeper
