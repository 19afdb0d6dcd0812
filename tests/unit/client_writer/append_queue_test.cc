#include "client/write/append_queue.h"

#include <gmock/gmock.h>

#include "core/operation_id.h"

namespace storylog::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr ShardId kLowShard{1};
constexpr ShardId kHighShard{2};
constexpr ShardId kSuccessor{3};
constexpr RoutingHash kMiddleHash = UINT32_MAX / 2;
constexpr Duration kTimeout = 8s;

struct AppendQueueTest : testing::Test {
  // The payload names the event, and its first character the run.
  void add_event(std::string_view payload, ShardId shard) {
    std::string operation_id;
    do {
      operation_id = fmt::format("{}-id", ++id_count);
    } while ((compute_routing_hash(operation_id) <= kMiddleHash) != (shard == kLowShard));
    queue.add_event({kUnstamped, operation_id, "", payload.substr(0, 1), payload}, {}, now, kTimeout, std::nullopt);
    queue.route_batches(get_route());
  }

  StoryRoute get_route() const { return {StoryId{1}, shards, now, Timestamp(1h)}; }

  // Starts the next attempt, if there is one, and returns its payloads.
  std::vector<std::string> send_request(ShardId shard) {
    std::vector<std::string> payloads;
    const auto batch = queue.select_batch(shard, now);
    if (!batch) return payloads;
    for (const EventView event : EventRecords((*batch)->get_records())) payloads.emplace_back(event.payload);
    if (!(*batch)->is_sealed()) (*batch)->seal_records();
    queue.start_attempt(*batch, attempts.size() + 1);
    attempts.push_back(*batch);
    return payloads;
  }

  void answer_request(size_t attempt_index, AppendStatus status) {
    const auto batch = attempts.at(attempt_index);
    queue.end_attempt(batch);
    --batch->delivery.unanswered_attempt_count;
    const AppendReply reply{.outcomes = {{status, static_cast<uint32_t>(batch->appends.size())}}};
    queue.apply_outcomes(batch, reply, Error{ErrorCode::kUnavailable, "timed out"}, now);
    queue.fail_remaining_events();
  }

  MonotonicTime now{1s};
  size_t id_count = 0;
  ShardMap shards{{{.id = kLowShard, .hash_range = {0, kMiddleHash}},
                   {.id = kHighShard, .hash_range = {kMiddleHash + 1, UINT32_MAX}}}};
  AppendQueue queue{{.shared_timeout = kTimeout}};
  std::vector<AppendQueue::Iterator> attempts;
};

TEST_F(AppendQueueTest, AnEventWaitsOnlyForItsOwnRunOnAnotherShard) {
  add_event("a1", kLowShard);
  add_event("b1", kHighShard);
  add_event("c1", kLowShard);
  add_event("a2", kHighShard);
  EXPECT_THAT(send_request(kLowShard), ElementsAre("a1", "c1"));
  EXPECT_THAT(send_request(kHighShard), ElementsAre("b1"));
  EXPECT_THAT(send_request(kHighShard), IsEmpty());
  answer_request(0, AppendStatus::kStored);
  EXPECT_THAT(send_request(kHighShard), ElementsAre("a2"));
}

TEST_F(AppendQueueTest, AReroutedBatchTakesNoEventPastOneThatIsInFlight) {
  add_event("a1", kLowShard);
  add_event("b1", kHighShard);
  ASSERT_THAT(send_request(kHighShard), ElementsAre("b1"));
  add_event("b2", kHighShard);
  shards.replace_shard(kLowShard, {{.id = kHighShard}});
  queue.reroute_batches(kLowShard, get_route(), {});
  EXPECT_THAT(send_request(kHighShard), ElementsAre("a1"));
  queue.end_attempts(kHighShard);
  for (const char* payload : {"a1", "b1", "b2"}) EXPECT_THAT(send_request(kHighShard), ElementsAre(payload));
}

TEST_F(AppendQueueTest, NoEventOvertakesOneThatAnotherShardHasRefusedAtTheDeadline) {
  add_event("a1", kLowShard);
  add_event("a2", kHighShard);
  send_request(kLowShard);
  answer_request(0, AppendStatus::kDeadlinePassed);
  EXPECT_THAT(send_request(kHighShard), IsEmpty());
  const AppendQueue::Results results = queue.take_results();
  EXPECT_EQ(results.appends.size(), 2);
  EXPECT_TRUE(results.stop_error);
  EXPECT_EQ(queue.get_state(), AppendQueue::State::kOpen);
}

TEST_F(AppendQueueTest, AStopReportsNothingUntilTheUnansweredAttemptsHaveOutcomes) {
  add_event("a1", kLowShard);
  add_event("b1", kHighShard);
  send_request(kLowShard);
  send_request(kHighShard);
  answer_request(1, AppendStatus::kDeadlinePassed);
  EXPECT_THAT(queue.take_results().appends, IsEmpty());
  answer_request(0, AppendStatus::kStored);
  const AppendQueue::Results results = queue.take_results();
  ASSERT_EQ(results.appends.size(), 2);
  EXPECT_TRUE(results.appends[0].result);
  EXPECT_FALSE(results.appends[1].result);
}

TEST_F(AppendQueueTest, AnUnansweredAttemptIsNotRepeatedInAnotherStory) {
  add_event("a1", kLowShard);
  send_request(kLowShard);
  queue.end_attempts(kLowShard);
  shards.replace_shard(kLowShard, {{.id = kSuccessor}});
  queue.reroute_batches(kLowShard, {StoryId{2}, shards, now, Timestamp(1h)}, {ErrorCode::kNotFound, "deleted"});
  EXPECT_EQ(queue.take_results().appends.at(0).result.error().code, ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace storylog::client
