// Reads from the lower tiers while the metadata store is down.
#include "merger/files/archive_objects.h"
#include "metadata/keys.h"
#include "schema/merger_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class MetadataOutage : public TierCluster {
 protected:
  // Leaves only `survivor` reachable.
  void start_outage(const Host& survivor) {
    simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
    for (Host* merger : list_mergers()) {
      if (merger != &survivor) simulator_.get_network().isolate_machine(merger->get_name());
    }
    simulator_.run_for(5s);
  }

  void fail_catalog_writes(int failure_count) {
    SimulatedMetadata& metadata = simulator_.get_metadata();
    const uint64_t& transaction_count = metadata.get_traffic().at("catalog").transaction_count;
    // Requests fail only while a catalog transaction is in flight, so the reads that precede a retry succeed.
    for (int index = 0; index < failure_count; ++index) {
      uint64_t previous_count = transaction_count;
      simulator_.run_until([&] { return transaction_count > previous_count; });
      metadata.get_faults().error_probability = 1;
      while (std::exchange(previous_count, transaction_count) < transaction_count) simulator_.run_for(5ms);
      metadata.get_faults().error_probability = 0;
    }
  }

  Host& find_other_merger() { return *list_mergers().at(list_mergers().front() == &find_owner() ? 1 : 0); }
};

TEST_F(MetadataOutage, AMergerServesAStoryWhoseRecordItHasNotCached) {
  options_.collect_interval = 1h;
  start_cluster();
  append_events();
  wait_until_archived();
  Host& survivor = find_other_merger();
  survivor.process->kill();
  simulator_.run_for(5s);
  start_outage(survivor);
  expect_all_events();
  expect_all_events(Tier::kArchive);
  EXPECT_TRUE(replay_story({.last = 5}));
}

TEST_F(MetadataOutage, AMergerFollowsASegmentThatMovedAfterItCachedTheRecord) {
  options_.archive_after = 10s;
  options_.collect_interval = 1h;
  scenario_.merger_count = 6;
  start_cluster();
  append_events(8, 64 * kKiB, false);  // Too large for the segment cache.
  wait_until_merged();
  const std::vector<Host*> holders = list_holders();
  const std::vector<Host*> mergers = list_mergers();
  Host& survivor = **std::ranges::find_if(mergers, [&](Host* host) { return std::ranges::count(holders, host) == 0; });
  const auto read_page = [&] {
    return wait_for_result<ReadTierReply>([&](auto callback) {
      session_->get_rpc_client().call(survivor.get_name() + ":7400",
                                      ReadTierRequest{.story = layout_.story.id, .end = end_}, 10s, callback);
    });
  };
  ASSERT_TRUE(read_page());
  wait_until_archived();
  start_outage(survivor);
  const Result<ReadTierReply> reply = read_page();
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(reply->next_position.timestamp, end_);
}

TEST_F(MetadataOutage, AFileIsUploadedAtMostOnce) {
  options_.archive_after = 10s;
  start_cluster();
  append_events();
  wait_until_merged();
  const size_t max_object_count = count_archive_objects() + count_merged_files();
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.run_for(3min);
  EXPECT_LE(count_archive_objects(), max_object_count);
  simulator_.get_network().heal_all();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(MetadataOutage, AFileIsUploadedAtMostOnceWhileCatalogWritesFail) {
  options_.archive_after = 10s;
  start_cluster();
  append_events();
  wait_until_merged();
  const size_t max_object_count = count_archive_objects() + count_merged_files();
  fail_catalog_writes(20);
  EXPECT_FALSE(get_catalog_record().extents.back().is_archived());
  EXPECT_LE(count_archive_objects(), max_object_count);
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(MetadataOutage, BuildsDoNotRepeatWhileCatalogWritesFail) {
  options_.archive_after = 1h;
  start_cluster();
  append_events();
  wait_until_merged();
  const size_t max_file_count = count_merged_files() + 2 * list_mergers().size();
  append_events(1, kKiB, false);
  fail_catalog_writes(300);
  EXPECT_LE(count_merged_files(), max_file_count);
  wait_until_merged();
  expect_all_events();
}

TEST_F(MetadataOutage, BuildsOfAStoryWithoutACatalogRecordDoNotRepeatWhileCatalogWritesFail) {
  options_.archive_after = 1h;
  start_cluster();
  append_events(1, kKiB, false);
  simulator_.run_until([&] { return simulator_.get_metadata().get_traffic().contains("catalog"); });
  fail_catalog_writes(30);
  ASSERT_FALSE(simulator_.get_metadata().get_key(make_catalog_key(layout_.story.id)));
  const size_t max_file_count = count_merged_files();
  ASSERT_GT(max_file_count, 0);
  fail_catalog_writes(300);
  EXPECT_LE(count_merged_files(), max_file_count);
  wait_until_merged();
  expect_all_events();
}

TEST_F(MetadataOutage, AMirroredRecordProvesNoLoss) {
  start_cluster();
  append_events();
  wait_until_archived();
  const std::string key = make_archive_key(get_catalog_record().extents.at(0));
  for (Host* merger : list_mergers()) merger->process->kill();
  simulator_.run_for(5s);
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.get_object_store().get_objects().erase(key);
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace storylog::simulation
