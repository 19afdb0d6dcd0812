// A shard that was opened and ended in lost entries, and that only its surviving predecessor still names.
#include "client/read/range_reader.h"
#include "metadata/keys.h"
#include "simulation/harness/cluster_operator.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

// One attempt of the test, with its own simulator.
class LostSuccessorCluster : public TierCluster {
 public:
  // Splits the story twice. Returns false if the loss would include all keepers of the first shard, as it does if the
  // random placement puts a successor into that shard's partition. The placement depends on `attempt`.
  bool split_story(int attempt);
  void expect_recovery_from_loss();

 private:
  void TestBody() override {}

  template <typename Record>
  Record read_record(const std::string& key) {
    return *deserialize_versioned<Record>(simulator_.get_metadata().get_key(key).value().value);
  }

  std::vector<ShardDescriptor> reshard_story(uint32_t shard_count) {
    EXPECT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(ReshardStoryRequest{kStoryPath, shard_count}, 30s, callback);
    }));
    simulator_.run_for(1s);
    return read_record<StoryRecord>(make_story_key(kStoryPath)).shards;
  }

  std::set<std::string> list_keepers(const ShardDescriptor& shard) {
    const auto partition = read_record<PartitionRecord>(make_partition_key(shard.partition));
    std::set<std::string> names;
    for (const EpochMember& member : partition.epochs.back().members) names.insert(member.node.name);
    return names;
  }

  std::set<std::string> lost_keepers_;
};

bool LostSuccessorCluster::split_story(int attempt) {
  for (int index = 0; index < attempt; ++index) std::ignore = simulator_.get_random().draw_bool();
  scenario_.keeper_count = 30;
  options_.merge_after = 20s;
  // The events lie above the handoff time, so no publication below that time trims the first shard.
  start_cluster({.acceptance_window = 1s});
  append_events();
  const ShardDescriptor lost_shard = reshard_story(2).back();
  lost_keepers_ = list_keepers(lost_shard);
  for (const ShardDescriptor& shard : reshard_story(4)) {
    EXPECT_NE(shard.id, lost_shard.id);
    if (lost_shard.hash_range.contains(shard.hash_range.first)) lost_keepers_.merge(list_keepers(shard));
  }
  return !std::ranges::includes(lost_keepers_, list_keepers(layout_.shards.front()));
}

void LostSuccessorCluster::expect_recovery_from_loss() {
  ASSERT_EQ(get_catalog_record().merged_through, Timestamp());

  const Timestamp loss_time = session_->estimate_cluster_time();
  for (const std::string& name : lost_keepers_) {
    SimulatedMachine& machine = cluster_->get_host(name).machine;
    machine.cut_power();
    machine.get_disk().wipe();
  }
  simulator_.run_for(3s);
  ClusterOperator cluster_operator(simulator_, *cluster_);
  ASSERT_TRUE(cluster_operator.reopen_partitions(1min));

  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().lost_through > loss_time; }, 1min));
  RangeReader reader(*session_, layout_.story, {.start = layout_.story.created_at, .skip_lost = true});
  std::string records;
  for (bool has_verdict = false; !has_verdict;) {
    const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
    ASSERT_TRUE(batch) << batch.error().message;
    for (const Event& event : batch->events)
      append_event_record(records, {event.timestamp, event.operation_id, event.kind, event.run_id, event.payload});
    has_verdict = batch->verdict.has_value();
  }
  EXPECT_EQ(records, expected_records_);
}

TEST(LostSuccessor, MergersPublishTheSurvivingEventsAndTheLostRange) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    LostSuccessorCluster cluster;
    if (cluster.split_story(attempt)) return cluster.expect_recovery_from_loss();
  }
  FAIL() << "no placement spares a keeper of the first shard, attempt_count=" << kMaxAttemptCount;
}

}  // namespace
}  // namespace storylog::simulation
