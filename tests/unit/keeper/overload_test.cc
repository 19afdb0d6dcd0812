#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

// A partition that commits 100 KB per millisecond.
class ThrottledSink final : public AppendSink {
 public:
  static constexpr size_t kBytesPerMillisecond = 100'000;

  explicit ThrottledSink(Runtime& runtime)
      : timer_(runtime, 1ms, [this] { backlog_bytes_ -= std::min(backlog_bytes_, kBytesPerMillisecond); }) {}

  PartitionId get_partition() const override { return PartitionId{1}; }
  size_t get_backlog_bytes() const override { return backlog_bytes_; }
  void process_append(AppendCall call) override {
    EXPECT_GT(call.request.sequence, std::exchange(last_sequences_[call.request.shard], call.request.sequence));
    backlog_bytes_ += call.records.size();
    processed_bytes_[call.request.shard] += call.records.size();
  }

  size_t get_processed_bytes(uint64_t story) { return processed_bytes_[ShardId{story}]; }

 private:
  size_t backlog_bytes_ = 0;
  std::map<ShardId, uint64_t> last_sequences_;
  std::map<ShardId, size_t> processed_bytes_;
  PeriodicTimer timer_;
};

class AppendSchedulerTest : public testing::Test {
 protected:
  bool submit_call(uint64_t story, size_t size_bytes, const std::string& path = "c/story") {
    AppendCall call{{.shard = ShardId{story}, .sequence = ++last_sequence_}, bytes_.substr(0, size_bytes), 1};
    return scheduler_.submit_call(sink_, {StoryId{story}, path}, call) != Admission::kShed;
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.start_process("keeper");
  KeeperOptions options_;
  ThrottledSink sink_{process_};
  AppendScheduler scheduler_{process_, options_};
  SharedBytes bytes_{std::string(kMiB, 'x')};
  uint64_t last_sequence_ = 0;
};

TEST_F(AppendSchedulerTest, SharesCapacityEquallyAndNeverDelaysALowRateStory) {
  constexpr size_t kDurationMs = 3000;
  constexpr size_t kLowRateIntervalMs = 5;
  for (size_t elapsed_ms = 1; elapsed_ms <= kDurationMs; ++elapsed_ms) {
    submit_call(1, 250'000);
    for (int count = 0; count < 4; ++count) submit_call(2, 20'000);
    if (elapsed_ms % kLowRateIntervalMs == 0) submit_call(3, 1000);
    ASSERT_EQ(sink_.get_processed_bytes(3), elapsed_ms / kLowRateIntervalMs * 1000);
    simulator_.run_for(1ms);
  }
  const double fair_share_bytes = 0.5 * kDurationMs * ThrottledSink::kBytesPerMillisecond;
  EXPECT_NEAR(sink_.get_processed_bytes(1), fair_share_bytes, 0.1 * fair_share_bytes);
  EXPECT_NEAR(sink_.get_processed_bytes(2), fair_share_bytes, 0.1 * fair_share_bytes);
}

TEST_F(AppendSchedulerTest, SharesCapacityByChronicleBeforeStory) {
  constexpr size_t kDurationMs = 3000;
  constexpr uint64_t kFloodStoryCount = 900;
  uint64_t flood_call_count = 0;
  for (size_t elapsed_ms = 1; elapsed_ms <= kDurationMs; ++elapsed_ms) {
    for (int count = 0; count < 25; ++count) submit_call(10 + flood_call_count++ % kFloodStoryCount, 20'000, "flood/s");
    submit_call(1, 100'000, "busy/s");
    submit_call(2, 20'000, "moderate/s");
    simulator_.run_for(1ms);
    ASSERT_EQ(sink_.get_processed_bytes(2), elapsed_ms * 20'000);
  }
  const double fair_share_bytes = 0.4 * kDurationMs * ThrottledSink::kBytesPerMillisecond;
  EXPECT_NEAR(sink_.get_processed_bytes(1), fair_share_bytes, 0.1 * fair_share_bytes);
}

TEST_F(AppendSchedulerTest, KeepsQueueSpaceForOtherChroniclesAndNeverQueuesARegistry) {
  for (uint64_t story = 10; story < 10'000; ++story) submit_call(story, 10 * kMiB / story, "flood/s");
  EXPECT_TRUE(submit_call(1, kMiB, "other/s"));
  submit_call(2, 100'000, "flood/");
  EXPECT_EQ(sink_.get_processed_bytes(2), 100'000);
}

TEST_F(AppendSchedulerTest, ShortensTheBacklogOnlyForLowRateStoriesOnASaturatedLoop) {
  const auto measure_backlog_bytes = [&](double utilization, bool has_low_rate_story) {
    process_.set_utilization(utilization);
    for (int elapsed_ms = 0; elapsed_ms < 2000; ++elapsed_ms) {
      submit_call(1, 250'000);
      if (has_low_rate_story && elapsed_ms % 10 == 0) submit_call(2, 1000);
      simulator_.run_for(1ms);
    }
    return sink_.get_backlog_bytes();
  };
  EXPECT_LT(measure_backlog_bytes(1, true), 2 * options_.min_commit_backlog_bytes);
  EXPECT_GT(measure_backlog_bytes(0.5, true), options_.commit_backlog_bytes * 9 / 10);
  EXPECT_GT(measure_backlog_bytes(1, false), options_.commit_backlog_bytes * 9 / 10);
}

TEST_F(AppendSchedulerTest, LetsALowRateStoryOvertakeABurstOfSmallRequests) {
  for (int count = 0; count < 1000; ++count) submit_call(1, 1000);
  submit_call(2, 1000);
  EXPECT_LT(sink_.get_processed_bytes(1), 150 * 1000);
  EXPECT_EQ(sink_.get_processed_bytes(2), 1000);
  simulator_.run_for(100ms);
  EXPECT_EQ(sink_.get_processed_bytes(1), 1000 * 1000);
}

TEST_F(AppendSchedulerTest, BoundsQueuedBytesAndKeepsRoomForOtherStories) {
  size_t accepted_count = 0;
  while (accepted_count < 1000 && submit_call(1, kMiB)) ++accepted_count;
  EXPECT_TRUE(submit_call(2, kMiB));
  for (uint64_t story = 3; story < 1000; ++story) submit_call(story, kMiB);
  const size_t queued_bytes = scheduler_.take_calls(sink_.get_partition()).size() * kMiB;
  EXPECT_GT(queued_bytes, options_.append_queue_bytes / 2);
  EXPECT_LE(queued_bytes, options_.append_queue_bytes);
}

class KeeperLoadTest : public KeeperFixture {
 protected:
  // Returns the response to the last append, which is queued.
  PendingResponse<AppendReply> fill_commit_backlog() {
    partitions_[kFirstPartition].is_commit_paused = true;
    PendingResponse<AppendReply> queued_response;
    for (TestEvent& event : make_events("a", 8)) {
      event.payload.resize(kMaxPayloadBytes);
      queued_response = send_append(make_append_request(), {event});
    }
    return queued_response;
  }
};

TEST_F(KeeperLoadTest, ReportsAShardWithDelayedAppendsAsOverloaded) {
  const ShardDescriptor low_rate_shard = create_story(2);
  append_events({{"a"}}, low_rate_shard);
  fill_commit_backlog();
  for (const TestEvent& event : make_events("b", 30)) {
    AppendRequest request = make_append_request();
    request.offered_event_count = 5000;
    request.backlog_event_count = 4990;
    send_append(request, {event});
    simulator_.run_for(10ms);
  }
  const PartitionLoad partition = wait_for_reply(send_request(0, GetKeeperLoadRequest()))->partitions.at(0);
  EXPECT_EQ(partition.load.shed_requests_per_second, 0);
  EXPECT_TRUE(partition.is_leader && partition.is_caught_up);
  ASSERT_EQ(partition.busiest_shards.size(), 2);
  EXPECT_EQ(partition.busiest_shards[0].shard, kShard);
  EXPECT_TRUE(partition.busiest_shards[0].is_overloaded);
  EXPECT_EQ(partition.busiest_shards[0].load.backlog_event_count, 4990);
  EXPECT_FALSE(partition.busiest_shards[1].is_overloaded);
}

TEST_F(KeeperLoadTest, ReportsTheOfferedRateAndWhetherOneWriterDominates) {
  for (const uint32_t first_writer_event_count : {1, 61}) {
    for (uint64_t index = 0; index < 400; ++index) {
      AppendRequest request = make_append_request();
      request.writer = WriterId{1 + index % 4};
      request.offered_event_count = index % 4 == 0 ? first_writer_event_count : 1;
      send_append(request, {{fmt::format("{}/{}", first_writer_event_count, index)}});
      simulator_.run_for(2500us);
    }
    const ShardLoad shard =
        wait_for_reply(send_request(0, GetKeeperLoadRequest()))->partitions.at(0).busiest_shards.at(0);
    EXPECT_NEAR(shard.offered_events_per_second / 100.0 / (first_writer_event_count + 3), 1, 0.1);
    EXPECT_EQ(shard.writer_count, first_writer_event_count == 1 ? 4 : 1);
  }
}

TEST_F(KeeperLoadTest, ReportsTheCommitLatency) {
  for (int index = 0; index < 10; ++index) {
    partitions_.at(kFirstPartition).is_commit_paused = true;
    send_append(make_append_request(), {{std::to_string(index)}});
    simulator_.run_for(60ms);
    partitions_.at(kFirstPartition).is_commit_paused = false;
    simulator_.run_for(10ms);
  }
  const Duration latency = wait_for_reply(send_request(0, GetKeeperLoadRequest()))->partitions.at(0).commit_latency;
  EXPECT_TRUE(latency > 15ms && latency < 70ms) << format_duration(latency);
}

TEST_F(KeeperLoadTest, ShedsAppendsWhileCommitsStallAndRejectsTheQueueWhenDeposed) {
  const PendingResponse<AppendReply> queued_response = fill_commit_backlog();
  simulator_.run_for(1s);
  EXPECT_THAT(try_append({{"b"}}), IsRejected(RejectionReason::kOverloaded));
  change_leader(kFirstPartition, 1);
  EXPECT_THAT(wait_for_reply(queued_response), IsRejected(RejectionReason::kWrongKeeper));
}

}  // namespace
}  // namespace storylog::keeper
