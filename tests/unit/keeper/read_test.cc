#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using KeeperReadTest = KeeperFixture;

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

TEST_F(KeeperReadTest, ShowsAProvisionalEventBeforeItIsFinal) {
  const Timestamp stamp = append_events({{"a"}}).at(0).second;
  ReadShardRequest request = make_read_request();
  const auto final_response = send_request(0, request);
  request.includes_provisional = true;
  const auto provisional_response = send_request(0, request);
  EXPECT_LE(wait_for_reply(provisional_response)->closed_through, stamp);
  EXPECT_THAT(list_ids(provisional_response->attachment), testing::ElementsAre("a"));
  EXPECT_LE(wait_for_reply(final_response)->next_position.timestamp, stamp);
  EXPECT_TRUE(final_response->attachment.empty());
}

TEST_F(KeeperReadTest, ReportsTheEndOfAShard) {
  ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id}), IsAccepted());
  const ReadShardReply reply = *call_leader(kFirstPartition, make_read_request());
  EXPECT_TRUE(reply.shard_end.value().successors.empty());
  EXPECT_EQ(reply.closed_through, Timestamp::max());
  EXPECT_EQ(reply.next_position.timestamp, Timestamp::max());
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
