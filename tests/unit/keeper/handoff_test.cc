#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

class KeeperHandoffTest : public KeeperFixture {
 protected:
  static constexpr ShardDescriptor kLocalHalf{ShardId{101}, kFirstPartition, kLowerHalf};
  static constexpr ShardDescriptor kRemoteHalf{ShardId{102}, kSecondPartition, kUpperHalf};

  struct StoredBatch {
    std::vector<TestEvent> events;
    std::vector<EventOutcome> outcomes;
  };

  KeeperHandoffTest() {
    options_.snapshot_interval = 300ms;
    options_.tombstone_retention = 3s;
  }

  StoredBatch store_batch(std::string_view prefix, size_t count, HashRange range,
                          const ShardDescriptor& shard = kShard) {
    const std::vector<TestEvent> events = make_events(prefix, count, range);
    return {events, append_events(events, shard)};
  }

  void expect_duplicates(const StoredBatch& batch, const ShardDescriptor& shard) {
    EXPECT_EQ(append_events(batch.events, shard), convert_to_duplicates(batch.outcomes));
  }

  PendingResponse<ControlReply> send_handoff(const ShardDescriptor& source, std::vector<ShardDescriptor> successors) {
    return send_request(get_leader_index(source.partition),
                        HandOffShardRequest{source.partition, source.id, std::move(successors)});
  }
  PendingResponse<ControlReply> send_split() { return send_handoff(kShard, {kLocalHalf, kRemoteHalf}); }

  // Makes a replica lead that has replayed the untrimmed log.
  void restart_leader(PartitionId partition) {
    restart_follower(partition);
    change_leader(partition, 1 - get_leader_index(partition));
  }
};

TEST_F(KeeperHandoffTest, SuccessorsDeduplicateAgainstPublishedAndUnpublishedEvents) {
  const StoredBatch published_lower = store_batch("a", 10, kLowerHalf);
  const StoredBatch published_upper = store_batch("a", 10, kUpperHalf);
  trim_story(kFirstPartition, publish_events());
  const StoredBatch lower = store_batch("b", 10, kLowerHalf);
  const StoredBatch upper = store_batch("b", 10'000, kUpperHalf);
  ASSERT_THAT(wait_for_reply(send_split()), IsAccepted());
  EXPECT_THAT(wait_for_reply(send_split()), IsAccepted());
  expect_duplicates(published_lower, kLocalHalf);
  expect_duplicates(lower, kLocalHalf);
  expect_duplicates(published_upper, kRemoteHalf);
  expect_duplicates(upper, kRemoteHalf);

  trim_story(kFirstPartition, publish_events());
  expect_duplicates(lower, kLocalHalf);
}

// A handoff has finished, but both partitions lose their entries after the end of its source.
class LostHandoffTest : public KeeperHandoffTest {
 protected:
  void SetUp() override {
    KeeperHandoffTest::SetUp();
    batch_ = store_batch("a", 3, kUpperHalf);
    ASSERT_THAT(wait_for_reply(send_split()), IsAccepted());
    const std::vector<LogEntry>& entries = partitions_[kFirstPartition].entries;
    const auto last_entry = std::ranges::find_if(entries, [](const LogEntry& entry) {
      return std::ranges::any_of(*parse_entry_payload(entry.content.payload.view()), [](const EntrySection& section) {
        return section.type == SectionType::kShardRecord && deserialize<ShardRecord>(section.body)->has_ended();
      });
    });
    ASSERT_NE(last_entry, entries.end());
    const Timestamp loss_time = last_entry->clock;
    for (auto& [id, partition] : partitions_) {
      EntryBuilder builder;
      builder.add_section({SectionType::kLogLoss});
      for (LogEntry& entry : partition.entries) {
        if (entry.clock > loss_time) entry.content = builder.take_content();
      }
    }
    for (const PartitionId partition : {kSecondPartition, kFirstPartition}) {
      restart_leader(partition);
      restart_follower(partition);
    }
  }

  StoredBatch batch_;
};

// The successors may have been handed off since, and no reader would find the events that they accepted now.
TEST_F(LostHandoffTest, OpensNoSuccessorUnlessTheSourceIsRestored) {
  EXPECT_THAT(wait_for_reply(send_split()), IsRejected(RejectionReason::kShardEnded));
  simulator_.run_for(2s);
  for (const ShardDescriptor& successor : {kLocalHalf, kRemoteHalf}) {
    EXPECT_THAT(try_append(make_events("b", 1, successor.hash_range), successor),
                IsRejected(RejectionReason::kShardNotOpen));
  }
}

TEST_F(LostHandoffTest, ResumesOnceTheSourceIsRestored) {
  RestoreShardRequest request{
      .story = story_, .shard = kShard, .state = ShardState::kEnding, .successors = {kLocalHalf, kRemoteHalf}};
  request.unrepaired_epoch = partitions_[kFirstPartition].unrepaired_epoch = Epoch{9};
  ASSERT_THAT(call_leader(kFirstPartition, request), IsAccepted());
  partitions_[kFirstPartition].unrepaired_epoch = {};
  simulator_.run_for(3s);
  expect_duplicates(batch_, kRemoteHalf);
}

TEST_F(KeeperHandoffTest, SuccessorNeedsNoMergerForNewGeneratedIds) {
  constexpr ShardDescriptor kSuccessor{ShardId{103}, kSecondPartition, {}};
  store_batch("a", 10, {});
  trim_story(kFirstPartition, publish_events());
  ASSERT_THAT(wait_for_reply(send_handoff(kShard, {kSuccessor})), IsAccepted());
  id_files_.is_reachable = false;
  id_files_.has_false_positives = true;
  simulator_.run_for(kMaxIdLead);
  EXPECT_THAT(try_append({{format_generated_id({simulator_.get_time()})}}, kSuccessor), IsAccepted());
}

TEST_F(KeeperHandoffTest, DelayedFirstAttemptNeedsNoMerger) {
  const std::vector<TestEvent> events = {{format_generated_id({simulator_.get_time()})}};
  store_batch("a", 10, {});
  trim_story(kFirstPartition, publish_events());
  id_files_.is_reachable = false;
  id_files_.has_false_positives = true;
  const Result<AppendReply> rejected = try_append(events);
  ASSERT_THAT(rejected, IsRejected(RejectionReason::kUnavailable));
  AppendRequest request = make_append_request();
  request.ids_absent_through = rejected->window_start;
  EXPECT_THAT(wait_for_reply(send_append(request, events)), IsAccepted());
}

TEST_F(KeeperHandoffTest, SuccessorDeduplicatesPublishedIdFromTheFuture) {
  constexpr ShardDescriptor kSuccessor{ShardId{103}, kSecondPartition, {}};
  const std::vector<TestEvent> events = {{format_generated_id({simulator_.get_time() + 1h})}};
  const StoredBatch batch{events, append_events(events)};
  trim_story(kFirstPartition, publish_events());
  expect_duplicates(batch, kShard);
  ASSERT_THAT(wait_for_reply(send_handoff(kShard, {kSuccessor})), IsAccepted());
  simulator_.run_for(1s);
  restart_leader(kSecondPartition);
  expect_duplicates(batch, kSuccessor);
}

TEST_F(KeeperHandoffTest, SuccessorWithASlowClockContinuesTheSourcesOrder) {
  simulator_.get_machine("keeper-0").get_clock().step_wall_time(200ms);
  const Timestamp stamp = store_batch("a", 1, kUpperHalf).outcomes.at(0).second;
  ASSERT_THAT(wait_for_reply(send_split()), IsAccepted());
  const Result<AppendReply> source_reply = try_append({{"b"}});
  ASSERT_THAT(source_reply, IsRejected(RejectionReason::kShardEnded));
  const ShardEnd end = source_reply->rejection->shard_end.value();
  EXPECT_THAT(end.successors, testing::ElementsAre(kLocalHalf, kRemoteHalf));

  const ReadShardReply page = *wait_for_reply(send_read(make_read_request(kRemoteHalf)));
  EXPECT_EQ(page.closed_through, end.handoff_time);
  EXPECT_EQ(page.predecessors.at(0).highest_timestamp, stamp);
  EXPECT_GT(call_leader(kSecondPartition, ResolveNowRequest{kSecondPartition, kRemoteHalf.id})->now, stamp);
  std::vector<TestEvent> events = make_events("c", 2, kUpperHalf);
  events[0].timestamp = end.handoff_time - 1ns;
  EXPECT_EQ(append_events({events[0]}, kRemoteHalf).at(0).first, AppendStatus::kTimestampTooEarly);
  EXPECT_GT(append_events({events[1]}, kRemoteHalf).at(0).second, stamp);
  EXPECT_EQ(read_final_ids().size(), 1);
}

TEST_F(KeeperHandoffTest, ImportedIdsSurviveSnapshotsBeforeAndAfterPublication) {
  const StoredBatch batch = store_batch("a", 10, kUpperHalf);
  ASSERT_THAT(wait_for_reply(send_split()), IsAccepted());
  const LogIndex import_index = partitions_[kSecondPartition].commit_index;
  simulator_.run_for(1s);
  restart_leader(kSecondPartition);
  expect_duplicates(batch, kRemoteHalf);

  ASSERT_EQ(call_leader(kSecondPartition, ListUnpublishedShardsRequest{kSecondPartition})->shards.size(), 1);
  trim_story(kSecondPartition, publish_events());
  simulator_.run_for(1s);
  EXPECT_GT(partitions_[kSecondPartition].first_index, import_index);
  expect_duplicates(batch, kRemoteHalf);
  restart_leader(kSecondPartition);
  expect_duplicates(batch, kRemoteHalf);
}

TEST_F(KeeperHandoffTest, SourceStaysOpenWhileATargetIsUnavailable) {
  partitions_[kSecondPartition].is_commit_paused = true;
  const auto response = send_split();
  simulator_.run_for(3s);
  const StoredBatch published_batch = store_batch("a", 10, kUpperHalf);
  trim_story(kFirstPartition, publish_events());
  const StoredBatch batch = store_batch("b", 10, kUpperHalf);
  EXPECT_THAT(wait_for_reply(send_handoff(kShard, {{ShardId{9}, kFirstPartition}})),
              IsRejected(RejectionReason::kUnavailable));
  partitions_[kSecondPartition].is_commit_paused = false;
  ASSERT_THAT(wait_for_reply(response), IsAccepted());
  expect_duplicates(published_batch, kRemoteHalf);
  expect_duplicates(batch, kRemoteHalf);
}

TEST_F(KeeperHandoffTest, PrefetchCatchesUpWithABusySourceAndASlowTarget) {
  store_batch("a", 10, {});
  const auto response = send_handoff(kShard, {{ShardId{103}, kSecondPartition, {}}});
  // The source stores 16,000 events for each commit of the target.
  partitions_[kSecondPartition].is_commit_paused = true;
  for (int round = 0; round < 12 && !response->result; ++round) {
    send_append(make_append_request(), make_events(std::to_string(round), 16'000));
    simulator_.run_for(50ms);
    partitions_[kSecondPartition].commit_index = partitions_[kSecondPartition].entries.size();
  }
  ASSERT_TRUE(response->result);
  EXPECT_THAT(*response->result, IsAccepted());
}

TEST_F(KeeperHandoffTest, DeletionCancelsAHandoffAndItsTargetsAreRemoved) {
  partitions_[kSecondPartition].is_commit_paused = true;
  const auto response = send_split();
  simulator_.run_for(100ms);
  const auto reply = call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id});
  EXPECT_TRUE(reply->description.end.value().successors.empty());
  EXPECT_THAT(wait_for_reply(response), IsRejected(RejectionReason::kShardEnded));
  partitions_[kSecondPartition].is_commit_paused = false;
  simulator_.run_for(100ms);
  EXPECT_THAT(wait_for_reply(send_read(make_read_request(kRemoteHalf))), IsRejected(RejectionReason::kShardNotOpen));
  simulator_.run_for(5s);
  const KeeperLoad load = *wait_for_reply(send_request(0, GetKeeperLoadRequest()));
  EXPECT_EQ(load.partitions.at(0).shard_count + load.partitions.at(1).shard_count, 0);
}

TEST_F(KeeperHandoffTest, MergesAdjacentShardsAfterAMove) {
  constexpr ShardDescriptor kMovedHalf{ShardId{103}, kFirstPartition, kUpperHalf};
  constexpr ShardDescriptor kMergedShard{ShardId{104}, kFirstPartition, {}};
  const StoredBatch first_batch = store_batch("a", 20, {});
  ASSERT_THAT(wait_for_reply(send_split()), IsAccepted());
  const StoredBatch lower = store_batch("b", 10, kLowerHalf, kLocalHalf);
  const StoredBatch upper = store_batch("b", 10, kUpperHalf, kRemoteHalf);
  ASSERT_THAT(wait_for_reply(send_handoff(kRemoteHalf, {kMovedHalf})), IsAccepted());

  const JoinShardsRequest request{{kLocalHalf.id, kMovedHalf.id}, kMergedShard};
  EXPECT_THAT(call_leader(kFirstPartition, JoinShardsRequest{{kLocalHalf.id}, kMergedShard}),
              IsError(ErrorCode::kInvalidArgument));
  ASSERT_THAT(call_leader(kFirstPartition, request), IsAccepted());
  EXPECT_THAT(call_leader(kFirstPartition, request), IsAccepted());
  for (const StoredBatch& batch : {first_batch, lower, upper}) expect_duplicates(batch, kMergedShard);
  EXPECT_THAT(try_append(lower.events, kLocalHalf), IsRejected(RejectionReason::kShardEnded));
  EXPECT_EQ(wait_for_reply(send_read(make_read_request(kMergedShard)))->predecessors.size(), 2);
}

TEST_F(KeeperHandoffTest, RefusesSuccessorsThatDoNotCoverTheRangeExactly) {
  const std::vector<std::vector<ShardDescriptor>> invalid_successors = {
      {},
      {kShard},
      {kLocalHalf},
      {kRemoteHalf, kLocalHalf},
      {kLocalHalf, {kLocalHalf.id, kFirstPartition, kUpperHalf}}};
  for (const auto& successors : invalid_successors) {
    EXPECT_THAT(wait_for_reply(send_handoff(kShard, successors)), IsError(ErrorCode::kInvalidArgument));
  }
  EXPECT_THAT(try_append({{"a"}}), IsAccepted());
}

// The parameters are the partition, the milliseconds into the handoff, and whether uncommitted entries survive.
class KeeperHandoffFailoverTest : public KeeperHandoffTest,
                                  public testing::WithParamInterface<std::tuple<uint64_t, int, bool>> {};

TEST_P(KeeperHandoffFailoverTest, FinishesWithoutTheCallerAndLosesNoId) {
  const auto [partition_number, failover_ms, keeps_uncommitted_entries] = GetParam();
  const PartitionId partition{partition_number};
  partitions_[kSecondPartition].is_commit_paused = true;
  send_split();
  simulator_.run_for(10ms);
  partitions_[kSecondPartition].is_commit_paused = false;

  const std::vector<TestEvent> events = make_events("a", 40, kUpperHalf);
  std::vector<PendingResponse<AppendReply>> responses;
  for (const TestEvent& event : events) {
    if (std::ssize(responses) == failover_ms) {
      change_leader(partition, 1 - get_leader_index(partition), keeps_uncommitted_entries);
    }
    responses.push_back(send_append(make_append_request(), {event}));
    simulator_.run_for(1ms);
  }
  simulator_.run_for(100ms);
  ASSERT_EQ(call_leader(kFirstPartition, DescribeShardRequest{kFirstPartition, kShard.id})->description.state,
            ShardState::kEnded);

  const std::vector<EventOutcome> retry_outcomes = append_events(events, kRemoteHalf);
  for (size_t index = 0; index < events.size(); ++index) {
    const Result<AppendReply> reply = wait_for_reply(responses[index]);
    if (!reply || reply->rejection) continue;
    EXPECT_EQ(retry_outcomes.at(index), convert_to_duplicates(list_outcomes(*reply)).at(0));
  }
  EXPECT_EQ(read_final_ids().size() + read_final_ids(kRemoteHalf).size(), events.size());
}

INSTANTIATE_TEST_SUITE_P(EachStep, KeeperHandoffFailoverTest,
                         testing::Combine(testing::Values(1, 2), testing::Range(0, 10), testing::Bool()));

}  // namespace
}  // namespace storylog::keeper
