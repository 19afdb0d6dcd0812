// A story whose id owner loses its log, mostly while it is split and no merger can publish the lost range.
#include <gtest/gtest-spi.h>

#include "client/read/range_reader.h"
#include "metadata/keys.h"
#include "simulation/harness/cluster_operator.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using TimestampsById = std::map<std::string, Timestamp>;

class LostIdOwner : public TierCluster {
 protected:
  static constexpr size_t kIdCount = 30;

  void start_split_story() {
    scenario_.keeper_count = 8;
    start_cluster();
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(ReshardStoryRequest{kStoryPath, 6}, 30s, callback);
    }));
    simulator_.run_for(2s);
  }

  // Each id has its own writer, so that all shards store some.
  TimestampsById append_ids(size_t id_count, std::string_view prefix = "id") {
    TimestampsById timestamps;
    for (size_t index = 0; index < id_count; ++index) {
      StoryWriter writer(*session_, kStoryPath, StoryWriterOptions{});
      std::optional<AppendResult> result;
      writer.append_event({.operation_id = fmt::format("{}-{}", prefix, index)},
                          [&](const AppendResult& appended) { result = appended; });
      simulator_.run_until([&] { return result.has_value(); }, 10min);
      if (result.value()) timestamps[result.value()->operation_id] = result.value()->timestamp;
    }
    return timestamps;
  }

  void lose_owner_partition() {
    SimulatedMetadata& metadata = simulator_.get_metadata();
    const auto story = deserialize_versioned<StoryRecord>(metadata.get_key(make_story_key(kStoryPath)).value().value);
    const auto owner =
        std::ranges::find_if(story->shards, [](const ShardDescriptor& shard) { return shard.hash_range.contains(0); });
    const auto partition =
        deserialize_versioned<PartitionRecord>(metadata.get_key(make_partition_key(owner->partition)).value().value);
    for (const EpochMember& member : partition->epochs.back().members) {
      SimulatedMachine& machine = cluster_->get_host(member.node.name).machine;
      machine.cut_power();
      machine.get_disk().wipe();
    }
    simulator_.run_for(3s);
    ASSERT_TRUE(operator_.emplace(simulator_, *cluster_).reopen_partitions(1min));
  }

  TimestampsById read_surviving_events() {
    RangeReader reader(*session_, layout_.story,
                       {.start = layout_.story.created_at, .tier = Tier::kKeeper, .skip_lost = true});
    TimestampsById timestamps;
    while (true) {
      const EventBatch batch = *wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      for (const Event& event : batch.events)
        EXPECT_TRUE(timestamps.emplace(event.operation_id, event.timestamp).second) << event.operation_id;
      if (batch.verdict) return timestamps;
    }
  }

  std::optional<ClusterOperator> operator_;
};

TEST_F(LostIdOwner, AcceptsNewIdsAndFindsSurvivingOnesWithoutMergers) {
  scenario_.merger_count = 0;
  start_split_story();
  ASSERT_EQ(append_ids(kIdCount).size(), kIdCount);
  lose_owner_partition();
  simulator_.run_for(36s);
  const TimestampsById surviving_events = read_surviving_events();
  ASSERT_GT(surviving_events.size(), 0);
  const TimestampsById retries = append_ids(2 * kIdCount);
  EXPECT_EQ(retries.size(), 2 * kIdCount);
  EXPECT_TRUE(std::ranges::includes(retries, surviving_events));
  EXPECT_EQ(read_surviving_events(), retries);
}

TEST_F(LostIdOwner, FindsLostEventsInAnUploadThatIsInItsGracePeriod) {
  scenario_.merger_count = 1;
  options_.archive_grace = 90s;
  start_split_story();
  const TimestampsById originals = append_ids(kIdCount);
  ASSERT_EQ(originals.size(), kIdCount);
  simulator_.run_for(3s);
  ASSERT_EQ(get_catalog_record().merged_through, Timestamp());
  lose_owner_partition();
  simulator_.run_for(36s);
  EXPECT_TRUE(std::ranges::includes(originals, append_ids(3)));
  ASSERT_EQ(get_catalog_record().merged_through, Timestamp());
  simulator_.run_for(options_.archive_grace);
  const TimestampsById retries = append_ids(2 * kIdCount);
  EXPECT_EQ(retries.size(), 2 * kIdCount);
  EXPECT_TRUE(std::ranges::includes(retries, originals));
}

TEST_F(LostIdOwner, KnownIssueAcceptsNewIdsWhileAnUploadWithLostEventsIsInItsGracePeriod) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1h;
  start_split_story();
  const TimestampsById originals = append_ids(kIdCount);
  ASSERT_EQ(originals.size(), kIdCount);
  simulator_.run_for(3s);
  lose_owner_partition();
  simulator_.run_for(36s);
  EXPECT_TRUE(std::ranges::includes(originals, append_ids(kIdCount))) << "an id of the upload was stored again";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(append_ids(1, "new").size(), 1), "append_ids");
}

TEST_F(LostIdOwner, IntactShardsSurviveTheLossOfAnUploadWithLostEventsAndOfItsOnlyCopy) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1h;
  start_split_story();
  ASSERT_EQ(append_ids(kIdCount).size(), kIdCount);
  simulator_.run_for(3s);
  lose_owner_partition();
  simulator_.run_for(36s);
  SimulatedMachine& machine = list_mergers().front()->machine;
  machine.cut_power();
  machine.get_disk().wipe();
  ASSERT_GT(std::erase_if(simulator_.get_object_store().get_objects(),
                          [](const auto& object) { return object.first.starts_with("segments/"); }),
            0);
  simulator_.run_for(36s);
  const TimestampsById surviving_events = read_surviving_events();
  ASSERT_GT(surviving_events.size(), 0);
  const TimestampsById retries = append_ids(kIdCount);
  EXPECT_EQ(retries.size(), kIdCount);
  EXPECT_TRUE(std::ranges::includes(retries, surviving_events));
}

TEST_F(LostIdOwner, FindsAPublishedGeneratedIdFromAClockThatIsAhead) {
  scenario_.keeper_count = 8;
  start_cluster();
  const auto append_id = [&](const std::string& operation_id) {
    std::optional<AppendResult> result;
    writer_->append_event({.operation_id = operation_id}, [&](const AppendResult& appended) { result = appended; });
    simulator_.run_until([&] { return result.has_value(); }, 10min);
    return result.value();
  };
  const std::string current_id = format_generated_id({session_->estimate_cluster_time(), WriterId{1}});
  const std::string future_id = format_generated_id({session_->estimate_cluster_time() + 24h, WriterId{1}});
  ASSERT_TRUE(append_id(current_id));
  ASSERT_TRUE(append_id(future_id));
  append_events();
  wait_until_merged();
  lose_owner_partition();
  simulator_.run_for(36s);
  const AppendResult current_retry = append_id(current_id);
  const AppendResult future_retry = append_id(future_id);
  ASSERT_TRUE(current_retry && future_retry);
  EXPECT_TRUE(current_retry->duplicate);
  EXPECT_TRUE(future_retry->duplicate);

  // The request's id_horizon is now above lost_through, so only the retry horizon requires the lookup.
  simulator_.run_for(kDefaultIdLookback + 1min);
  const AppendResult late_retry = append_id(future_id);
  ASSERT_TRUE(late_retry);
  EXPECT_TRUE(late_retry->duplicate);
}

TEST_F(LostIdOwner, RefusesADroppedGeneratedIdFromAClockThatIsAhead) {
  scenario_.keeper_count = 8;
  options_.collect_interval = 1s;
  start_cluster({.retention = 5s});
  const auto append_id = [&](const std::string& operation_id) {
    std::optional<AppendResult> result;
    writer_->append_event({.operation_id = operation_id}, [&](const AppendResult& appended) { result = appended; });
    simulator_.run_until([&] { return result.has_value(); }, 10min);
    return result.value();
  };
  const std::string future_id = format_generated_id({session_->estimate_cluster_time() + 2min, WriterId{1}});
  ASSERT_TRUE(append_id(future_id));
  append_events();
  wait_until_merged();
  lose_owner_partition();
  simulator_.run_for(40s);
  const AppendResult retry = append_id(future_id);
  ASSERT_FALSE(retry);
  EXPECT_EQ(retry.error().code, ErrorCode::kExpired) << retry.error().message;

  // The lead stops applying once the time of every id that the lost log may have had has passed.
  simulator_.run_for(3min);
  EXPECT_TRUE(append_id(format_generated_id({session_->estimate_cluster_time(), WriterId{2}})));
}

}  // namespace
}  // namespace storylog::simulation
