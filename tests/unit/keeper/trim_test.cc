#include <gtest/gtest-spi.h>

#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class KeeperTrimTest : public KeeperFixture {
 protected:
  KeeperTrimTest() {
    options_.snapshot_interval = 300ms;
    options_.tombstone_retention = 2s;
    options_.index_bytes = 50'000;
  }

  std::vector<ShardDescription> list_unpublished_shards() {
    return call_leader(kFirstPartition, ListUnpublishedShardsRequest{kFirstPartition})->shards;
  }

  size_t count_untrimmed_entries() {
    const FakePartition& partition = partitions_[kFirstPartition];
    return partition.entries.size() + 1 - partition.first_index;
  }
};

TEST_F(KeeperTrimTest, ListsAShardUntilAllItsEventsArePublished) {
  EXPECT_THAT(list_unpublished_shards(), IsEmpty());
  const auto outcomes = append_events({{"a"}, {"b"}, {"c"}});
  publish_events();
  trim_story(kFirstPartition, outcomes[1].second);
  const ShardDescription description = list_unpublished_shards().at(0);
  EXPECT_EQ(description.story.path, story_.path);
  EXPECT_EQ(description.oldest_timestamp, outcomes[1].second);
  EXPECT_EQ(description.highest_timestamp, outcomes[2].second);
  EXPECT_EQ(description.size_bytes, encode_events({{"b"}, {"c"}}).size());
  EXPECT_GT(description.closed_through, outcomes[2].second);
  trim_story(kFirstPartition, description.closed_through);
  EXPECT_THAT(list_unpublished_shards(), IsEmpty());
}

TEST_F(KeeperTrimTest, MakesNoProgressBelowTheTrimPoint) {
  const Timestamp stamp = append_events({{"a"}}).at(0).second;
  trim_story(kFirstPartition, publish_events());
  append_events({{"b"}});
  EXPECT_THAT(read_final_ids(), IsEmpty());
  const ReadShardReply reply = *wait_for_reply(send_read(make_read_request()));
  EXPECT_EQ(reply.trimmed_through, stamp + 1ns);
  EXPECT_EQ(reply.next_position, StoryPosition());
}

class SmallSnapshotTest : public KeeperTrimTest {
 protected:
  SmallSnapshotTest() { options_.max_snapshot_bytes = 16 * kKiB; }
};

TEST_F(SmallSnapshotTest, RecordsThatOutgrowASnapshotOnlyDelayTheTrim) {
  const Timestamp now = simulator_.get_time();
  std::vector<TransferShardRequest> requests;
  for (uint64_t id = 1000;; ++id) {
    const TransferShardRequest request{.story = {StoryId{id}, "c/s", kWindow, now},
                                       .shard = {ShardId{id}, kFirstPartition},
                                       .deadline = simulator_.get_time() + kShardOpenTimeout,
                                       .is_first = true};
    if (call_leader(kFirstPartition, request)->rejection) break;
    requests.push_back(request);
  }
  // The successors of stories that had a loss and claims.
  for (TransferShardRequest& request : requests) {
    request.inheritance = {.floor = now,
                           .min_stamp = now,
                           .trimmed_through = now,
                           .lost_through = now,
                           .accepted_loss_through = now,
                           .ids_expired_through = now,
                           .highest_bound = now - 1ns,
                           .lost_events_pending_at = now,
                           .last_loss_at = now,
                           .loss_accepted_at = now,
                           .claims = ClaimSummary{.expired_through = now, .lost_through = now, .finish_fence_end = now},
                           .revoked_bounds_through = now};
    ASSERT_THAT(call_leader(kFirstPartition, request), IsAccepted());
  }
  simulator_.run_for(2s);
  EXPECT_GT(count_untrimmed_entries(), 1500);
  for (const TransferShardRequest& request : requests)
    ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, request.shard.id}), IsAccepted());
  simulator_.run_for(3s);
  EXPECT_LT(count_untrimmed_entries(), 600);
  for (const LogEntry& entry : partitions_[kFirstPartition].entries)
    ASSERT_LE(entry.content.payload.size(), options_.max_snapshot_bytes);
}

TEST_F(KeeperTrimTest, TrimsTheLogUnlessAnEventIsUnpublished) {
  create_story(2);
  simulator_.run_for(2s);
  EXPECT_LT(count_untrimmed_entries(), 600);
  append_events({{"a"}});
  simulator_.run_for(2s);
  EXPECT_GT(count_untrimmed_entries(), 1500);
  restart_follower(kFirstPartition);
  EXPECT_THAT(read_final_ids(), ElementsAre("a"));
  trim_story(kFirstPartition, publish_events());
  simulator_.run_for(1s);
  EXPECT_LT(count_untrimmed_entries(), 600);
}

class KeeperFrequentSnapshotTest : public KeeperFixture {
 protected:
  KeeperFrequentSnapshotTest() { options_.snapshot_interval_bytes = kKiB; }
};

// The publication of a busy story with a long acceptance window always lags like this.
TEST_F(KeeperFrequentSnapshotTest, TrimsTheLogWhileThePublicationLagsByManySnapshots) {
  constexpr size_t kLagCount = 1500;
  const std::string payload(10 * kKiB, 'x');
  const auto count_untrimmed_snapshots = [&] {
    const FakePartition& partition = partitions_[kFirstPartition];
    return std::ranges::count_if(partition.entries, [&](const LogEntry& entry) {
      return entry.index >= partition.first_index && entry.content.is_snapshot;
    });
  };
  std::vector<Timestamp> stamps;
  while (stamps.size() < 2 * kLagCount) {
    stamps.push_back(append_events({{.operation_id = std::to_string(stamps.size()), .payload = payload}}).at(0).second);
    simulator_.run_for(100ms);  // The leader logs at most one snapshot per maintenance interval.
    if (stamps.size() <= kLagCount || stamps.size() % 100 != 0) continue;
    publish_events();
    trim_story(kFirstPartition, stamps[stamps.size() - kLagCount]);
    simulator_.run_for(1s);
    ASSERT_GE(count_untrimmed_snapshots(), kLagCount);
    ASSERT_LT(count_untrimmed_snapshots(), kLagCount + kLagCount / 10);
  }
}

using KeeperDefaultSnapshotTest = KeeperFixture;

TEST_F(KeeperDefaultSnapshotTest, AlternatingStoriesWithLongWindowsCauseOneSnapshotAMinute) {
  const std::array shards = {create_story(2, 1h), create_story(3, 1h), create_story(4, 1h), create_story(5, 1h)};
  const std::vector<LogEntry>& entries = partitions_[kFirstPartition].entries;
  const ptrdiff_t start_index = std::ssize(entries);
  for (int round = 0; round < 30; ++round, simulator_.run_for(5s)) {
    for (const ShardDescriptor& shard : shards) ASSERT_THAT(try_append({{std::to_string(round)}}, shard), IsAccepted());
  }
  const auto is_snapshot = [](const LogEntry& entry) { return entry.content.is_snapshot; };
  EXPECT_EQ(std::count_if(entries.begin() + start_index, entries.end(), is_snapshot), 3);
}

TEST_F(KeeperDefaultSnapshotTest, TrimsTheLogAlthoughEachEpochIsShorterThanTheSnapshotInterval) {
  for (size_t epoch_count = 0; epoch_count < 15; ++epoch_count, simulator_.run_for(2s))
    change_leader(kFirstPartition, epoch_count % 2);
  EXPECT_GT(partitions_[kFirstPartition].first_index, partitions_[kFirstPartition].entries.size() / 2);
}

TEST_F(KeeperTrimTest, ReplicaThatStartsFromASnapshotStillDeduplicates) {
  const ShardDescriptor idle_shard = create_story(2);
  const auto published_outcomes = append_events({{"a"}});
  simulator_.run_for(500ms);
  const Timestamp watermark = publish_events();
  const auto unpublished_outcomes = append_events({{"b"}});
  trim_story(kFirstPartition, watermark);
  simulator_.run_for(200ms);
  ASSERT_GT(partitions_[kFirstPartition].first_index, 1);
  restart_follower(kFirstPartition);
  EXPECT_EQ(wait_for_reply(send_read(make_read_request()))->trimmed_through, watermark);

  change_leader(kFirstPartition, 1);
  EXPECT_EQ(append_events({{"a"}}), convert_to_duplicates(published_outcomes));
  EXPECT_EQ(append_events({{"b"}}), convert_to_duplicates(unpublished_outcomes));
  EXPECT_THAT(try_append({{"c"}}, idle_shard), IsAccepted());
}

TEST_F(KeeperTrimTest, DeletionFreesTheDataAndLaterTheTombstone) {
  append_events(make_events("a", 100));
  const TrimStoriesRequest deletion{kFirstPartition, {{.story = story_.id, .is_deleted = true}}};
  ASSERT_THAT(call_leader(kFirstPartition, deletion), IsAccepted());
  const CreateShardRequest delayed_creation{story_, kShard, simulator_.get_time() + 1s};
  EXPECT_THAT(call_leader(kFirstPartition, delayed_creation), IsAccepted());
  EXPECT_THAT(try_append({{"b"}}), IsRejected(RejectionReason::kShardEnded));
  EXPECT_EQ(wait_for_reply(send_request(1, GetKeeperLoadRequest()))->index_bytes, 0);

  simulator_.run_for(3s);
  EXPECT_EQ(wait_for_reply(send_request(1, GetKeeperLoadRequest()))->partitions.at(0).shard_count, 0);
  EXPECT_THAT(call_leader(kFirstPartition, delayed_creation), IsRejected(RejectionReason::kUnavailable));
  EXPECT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, kShard.id}), IsError(ErrorCode::kExpired));
}

TEST_F(KeeperTrimTest, RemovesTombstonesWhileAStoryWithALongWindowIsWritten) {
  const ShardDescriptor shard = create_story(2, 1h);
  const TrimStoriesRequest deletion{kFirstPartition, {{.story = story_.id, .is_deleted = true}}};
  for (int round = 0; round < 20; ++round, simulator_.run_for(10s)) {
    ASSERT_THAT(try_append({{std::to_string(round)}}, shard), IsAccepted());
    if (round != 10) continue;
    ASSERT_THAT(call_leader(kFirstPartition, deletion), IsAccepted());
  }
  EXPECT_EQ(wait_for_reply(send_request(1, GetKeeperLoadRequest()))->partitions.at(0).shard_count, 1);
}

TEST_F(KeeperTrimTest, RejectsACreationThatOutlivedAShortTombstoneRetention) {
  const CreateShardRequest delayed_creation{story_, kShard, simulator_.get_time() + kShardOpenTimeout};
  const TrimStoriesRequest deletion{kFirstPartition, {{.story = story_.id, .is_deleted = true}}};
  ASSERT_THAT(call_leader(kFirstPartition, deletion), IsAccepted());
  simulator_.run_for(3s);
  EXPECT_THAT(call_leader(kFirstPartition, delayed_creation), IsRejected(RejectionReason::kUnavailable));
}

TEST_F(KeeperTrimTest, RefusesNewEventsButAnswersRetriesAtTheIndexLimit) {
  const std::vector<TestEvent> events = make_events("a", 1000);
  const auto outcomes = append_events(events);
  simulator_.run_for(700ms);
  const Result<AppendReply> reply = try_append({{"b"}});
  ASSERT_THAT(reply, IsRejected(RejectionReason::kOverloaded));
  EXPECT_THAT(reply->rejection->message, HasSubstr("keeper.memory_bytes"));
  EXPECT_EQ(append_events(events), convert_to_duplicates(outcomes));
  trim_story(kFirstPartition, publish_events());
  simulator_.run_for(1s);
  EXPECT_THAT(try_append({{"b"}}), IsAccepted());
}

TEST_F(KeeperTrimTest, ReleasesTrimmedMemoryWithoutFurtherEntries) {
  constexpr size_t kRequestCount = 4;
  constexpr size_t kEventsPerRequest = 16'000;
  for (size_t index = 0; index < kRequestCount; ++index)
    ASSERT_THAT(try_append(make_events(fmt::format("{}-", index), kEventsPerRequest)), IsAccepted());
  simulator_.run_for(700ms);
  ASSERT_THAT(try_append({{"b"}}), IsRejected(RejectionReason::kOverloaded));
  trim_story(kFirstPartition, publish_events());
  partitions_[kFirstPartition].is_commit_paused = true;
  simulator_.run_for(200ms);
  for (const size_t keeper_index : {0, 1})
    EXPECT_EQ(wait_for_reply(send_request(keeper_index, GetKeeperLoadRequest()))->index_bytes, 0);
  partitions_[kFirstPartition].is_commit_paused = false;
  simulator_.run_for(500ms);
  EXPECT_THAT(try_append({{"b"}}), IsAccepted());
}

TEST_F(KeeperTrimTest, RefusesNewEventsWhileAFollowersDiskIsNearlyFull) {
  SimulatedMachine& machine = simulator_.get_machine("keeper-1");
  const auto file = *machine.start_process("filler").get_file_system().open_file("/filler", OpenMode::kTruncate);
  const std::string content(900 * kKiB, 'x');
  ASSERT_TRUE(file->write(0, std::array{std::string_view(content)}));
  machine.get_disk().get_faults().capacity_bytes = kMiB;
  simulator_.run_for(1s);
  const Result<AppendReply> reply = try_append({{"a"}});
  ASSERT_THAT(reply, IsRejected(RejectionReason::kOverloaded));
  EXPECT_THAT(reply->rejection->message, HasSubstr("disk of keeper-1"));
  machine.get_disk().get_faults().capacity_bytes = kGiB;
  simulator_.run_for(1s);
  EXPECT_THAT(try_append({{"a"}}), IsAccepted());
}

using KeeperTombstoneTest = KeeperFixture;

TEST_F(KeeperTombstoneTest, EndedShardsOfOneChronicleLeaveRoomForOthers) {
  const auto create_shard = [&](uint64_t id, std::string path) {
    const auto reply = call_leader(
        kFirstPartition,
        CreateShardRequest{{StoryId{id}, std::move(path), kWindow, story_.created_at}, {ShardId{id}, kFirstPartition}});
    return reply && !reply->rejection;
  };
  // With the longest paths, about 29,000 shards fill the table.
  for (uint64_t id = 1000; id < 40'000 && create_shard(id, fmt::format("{:0128}/{:0128}", 0, id)); ++id)
    ASSERT_THAT(call_leader(kFirstPartition, EndShardRequest{kFirstPartition, ShardId{id}}), IsAccepted());
  EXPECT_FALSE(create_shard(998, fmt::format("{:0128}/story", 0)));
  EXPECT_TRUE(create_shard(999, "other/story"));
  const auto reply = wait_for_reply(send_request(0, GetKeeperLoadRequest()));
  for (const PartitionLoad& load : reply->partitions) EXPECT_FALSE(load.is_table_nearly_full);
}

}  // namespace
}  // namespace storylog::keeper
