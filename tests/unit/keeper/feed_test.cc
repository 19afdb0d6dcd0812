#include "client/read/sources/page_decoder.h"
#include "core/compressed_batch.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Lt;

class FeedTest : public KeeperFixture {
 protected:
  static SubscriptionBatch& get_batch(FollowRequest& request) { return request.changes.at(0).added.at(0); }
  static Timestamp get_closed_time(const FeedUpdate& update) { return update.closed_times.at(0).closed_through; }

  // Sends `request` to the follower, and turns it into the next request of its stream.
  PendingResponse<FollowReply> send_credit(FollowRequest& request) {
    auto response = send_request(1, request);
    request = {request.stream, request.sequence + 1};
    return response;
  }

  FeedUpdate wait_for_update(const PendingResponse<FollowReply>& response) {
    return wait_for_reply(response)->updates.at(0);
  }
};

TEST_F(FeedTest, PushesEachEventOnceItIsFinal) {
  FollowRequest request = make_follow_request();
  const std::array responses = {send_credit(request), send_credit(request)};
  for (size_t index = 0; index < responses.size(); ++index) {
    const Timestamp stamp = append_events({{std::to_string(index)}}).at(0).second;
    const FeedUpdate update = wait_for_update(responses[index]);
    EXPECT_THAT(list_ids(responses[index]->attachment), ElementsAre(std::to_string(index)));
    EXPECT_THAT(get_closed_time(update) - stamp, AllOf(Ge(1ns), Lt(5ms)));
    EXPECT_EQ(update.pages.at(0).next_position, StoryPosition{get_closed_time(update)});
    EXPECT_EQ(update.last_subscription, 1);
  }
}

TEST_F(FeedTest, RequestsFrequentClosesOnlyForAMatchingEvent) {
  FollowRequest request = make_follow_request();
  get_batch(request).filter.kinds = {"launch"};
  append_events({{.operation_id = "a", .kind = "probe"}});
  for (int count = 0; count < 5; ++count) {
    const Timestamp start = simulator_.get_time();
    EXPECT_THAT(wait_for_update(send_credit(request)).pages, IsEmpty());
    EXPECT_LT(simulator_.get_time() - start, 100ms);
  }
  EXPECT_EQ(partitions_[kFirstPartition].close_request_count, 0);

  const auto response = send_credit(request);
  append_events({{.operation_id = "b", .kind = "launch"}});
  simulator_.run_for(2 * kWindow);
  EXPECT_THAT(list_ids(response->attachment), ElementsAre("b"));
  EXPECT_GT(partitions_[kFirstPartition].close_request_count, 0);
}

TEST_F(FeedTest, ReportsProgressAtTheWakeClockAndAtEachCommitWhileBusy) {
  FollowRequest request = make_follow_request();
  const Timestamp wake_clock = request.changes[0].wake_clock = simulator_.get_time() + 30ms;
  Timestamp clock = wait_for_update(send_credit(request)).partition_clock;
  EXPECT_THAT(clock - wake_clock, AllOf(Ge(0ms), Lt(5ms)));

  request.changes = {{.feed = 1, .busy_until = wake_clock + 100ms}};
  while (clock < wake_clock + 100ms) {
    const Timestamp next_clock = wait_for_update(send_credit(request)).partition_clock;
    ASSERT_THAT(next_clock - std::exchange(clock, next_clock), AllOf(Ge(1ns), Lt(10ms)));
  }
}

TEST_F(FeedTest, ReportsAStalledPartition) {
  FollowRequest request = make_follow_request();
  partitions_[kFirstPartition].is_commit_paused = true;
  const Timestamp clock = wait_for_update(send_credit(request)).partition_clock;
  const Timestamp start = simulator_.get_time();
  EXPECT_EQ(wait_for_update(send_credit(request)).partition_clock, clock);
  EXPECT_THAT(simulator_.get_time() - start, AllOf(Ge(105ms), Lt(115ms)));
}

TEST_F(FeedTest, PacesManyFilteredReaders) {
  for (const auto& [reader_count, expected_interval] : {std::pair(3, 0ms), {6, 10ms}, {20, 20ms}}) {
    FollowRequest request = make_follow_request();
    const auto unfiltered_response = send_credit(request);
    std::vector<PendingResponse<FollowReply>> responses(reader_count);
    for (auto& response : responses) {
      request = make_follow_request();
      get_batch(request).filter.kinds = {"crash"};
      response = send_credit(request);
    }
    for (const auto& response : responses) EXPECT_EQ(wait_for_update(response).page_interval, expected_interval);
    EXPECT_EQ(wait_for_update(unfiltered_response).page_interval, 0ms);

    request.changes = {{.feed = 1, .busy_until = Timestamp::max()}};
    for (int count = 0; count < 2; ++count) wait_for_update(send_credit(request));
    const Timestamp clock = wait_for_update(send_credit(request)).partition_clock;
    EXPECT_THAT(wait_for_update(send_credit(request)).partition_clock - clock - expected_interval,
                AllOf(Ge(-5ms), Lt(10ms)));
  }
}

TEST_F(FeedTest, SendsPacedReadersOnlyTheirRecordsOfAFrame) {
  std::vector<PendingResponse<FollowReply>> responses(10);
  for (auto& response : responses) {
    FollowRequest request = make_follow_request();
    get_batch(request).filter.kinds = {"crash"};
    response = send_credit(request);
  }
  std::vector<TestEvent> events = make_events("id", 8);
  for (TestEvent& event : events) {
    while (event.payload.size() < 500) event.payload += std::to_string(simulator_.get_random().draw_integer(0, 9));
  }
  events[2].kind = events[5].kind = "crash";
  AppendRequest append = make_append_request();
  append.is_compressed = true;
  const SharedBytes batch(compress_batch(encode_events(events).view()));
  ASSERT_THAT(wait_for_reply(send_request(0, append, batch)), IsAccepted());

  for (const auto& response : responses) {
    const FeedPage page = wait_for_update(response).pages.at(0);
    EXPECT_LT(page.size_bytes, batch.size() / 2);
    ReadShardReply reply{.next_position = page.next_position, .record_locations = page.record_locations};
    const SharedBytes records = *decode_page(make_read_request(), reply, response->attachment);
    EXPECT_THAT(list_ids(records), ElementsAre(events[2].operation_id, events[5].operation_id));
    EXPECT_EQ(decode_event_record(records.data()).payload, events[2].payload);
  }
}

TEST_F(FeedTest, ReleasesASubscriptionWithABacklogAfterOnePage) {
  FollowRequest request = make_follow_request();
  get_batch(request).max_bytes = 1;
  const auto outcomes = append_events({{"a"}, {"b"}});
  simulator_.run_for(100ms);
  const auto response = send_credit(request);
  const FeedUpdate update = wait_for_update(response);
  EXPECT_THAT(list_ids(response->attachment), ElementsAre("a"));
  EXPECT_EQ(update.pages.at(0).next_position.timestamp, outcomes.at(1).second);
  EXPECT_THAT(update.released, ElementsAre(1));
}

TEST_F(FeedTest, ReleasesASubscriptionWhoseEventsWereTrimmedWhileItHadNoCredit) {
  FollowRequest request = make_follow_request();
  wait_for_update(send_credit(request));
  append_events({{"a"}});
  simulator_.run_for(100ms);
  trim_story(kFirstPartition, publish_events());
  simulator_.run_for(100ms);
  EXPECT_THAT(wait_for_update(send_credit(request)).released, ElementsAre(1));
}

TEST_F(FeedTest, ReleasesTheSubscriptionOfAnUnknownOrEndedShard) {
  FollowRequest request = make_follow_request();
  get_batch(request).subscriptions.push_back({2, ShardId{9}});
  EXPECT_THAT(wait_for_update(send_credit(request)).released, ElementsAre(2));
  const auto response = send_credit(request);
  ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id}), IsAccepted());
  simulator_.run_for(10ms);
  EXPECT_THAT(response->result.value()->updates.at(0).released, ElementsAre(1));
}

TEST_F(FeedTest, RejectsTheFeedOfAnUnknownOrRemovedReplica) {
  FollowRequest request = make_follow_request();
  request.changes.push_back({2, PartitionId{9}});
  EXPECT_EQ(wait_for_update(send_credit(request)).rejection.value().reason, RejectionReason::kWrongKeeper);
  const auto response = send_credit(request);
  simulator_.run_for(10ms);
  restart_follower(kFirstPartition);
  EXPECT_EQ(wait_for_update(response).rejection.value().reason, RejectionReason::kWrongKeeper);
}

TEST_F(FeedTest, EndsAStreamAfterAGapOrWithoutRequests) {
  FollowRequest request = make_follow_request();
  const auto response = send_credit(request);
  ++request.sequence;
  send_credit(request);
  EXPECT_THAT(wait_for_reply(response), IsError(ErrorCode::kUnavailable));

  request = make_follow_request();
  send_credit(request);
  simulator_.run_for(7s);
  EXPECT_THAT(wait_for_reply(send_credit(request)), IsError(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace storylog::keeper
