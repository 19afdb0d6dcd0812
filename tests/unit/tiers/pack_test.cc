// Packs are built, verified, published, joined and collected without a reader noticing. See docs/internals/packs.md.
#include "client/admin_operations.h"
#include "client/read/range_reader.h"
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/pack_objects.h"
#include "merger/files/prefix_rollup.h"
#include "merger/summary/statistics.h"
#include "metadata/keys.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/metadata_loss.h"
#include "storage/segment/sealed_record.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class Packs : public ArchiveCluster {
 protected:
  std::vector<ListedPack> list_story_packs() { return *list_packs(store_, layout_.story.id); }

  // Returns the only pack of new events, which is in its grace period.
  Extent start_and_upload_pack(Duration grace_period = 20s) {
    options_.archive_grace = grace_period;
    start_cluster();
    simulator_.run_for(2 * grace_period);
    append_events();
    EXPECT_TRUE(simulator_.run_until([&] { return has_any_pack(); }));
    simulator_.run_for(200ms);
    return list_story_packs().at(0).name;
  }

  bool has_any_pack() {
    const auto next = objects_.lower_bound(make_pack_prefix(layout_.story.id));
    return next != objects_.end() && next->first.starts_with(make_pack_prefix(layout_.story.id));
  }

  void expect_other_pack(const Extent& pack) {
    wait_until_archived();
    EXPECT_NE(get_catalog_record().extents.at(0).file, pack.file);
    restart_nodes();
    expect_all_events(Tier::kArchive);
  }

  // Returns the number of packs that the catalog names, at any level.
  size_t count_live_packs(const std::vector<Extent>& extents) {
    size_t count = extents.size();
    for (const Extent& extent : extents) {
      if (extent.level == 0) continue;
      const std::string bytes = objects_.at(make_archive_key(extent)).substr(0, extent.bytes.size_bytes);
      count += count_live_packs(unseal_record<Manifest>(bytes)->extents);
    }
    return count;
  }

  void expect_no_garbage() {
    wait_until_archived();
    simulator_.run_for(70 * options_.collect_interval + 40 * options_.archive_grace);
    const std::vector<ListedPack> packs = list_story_packs();
    const CatalogRecord record = get_catalog_record();
    const Extent* last_pack = find_prefix_rollup_pack(record, options_.collect_interval);
    EXPECT_EQ(packs.size(), count_live_packs(record.extents));
    for (const ListedPack& pack : packs) {
      const bool may_have_statistics =
          pack.name.is_permanent() && pack.find_object()->size_bytes > kMaxDerivedPackBytes;
      const size_t statistics_count = may_have_statistics && pack.find_object(kStatisticsSuffix) != nullptr ? 1 : 0;
      const size_t prefix_rollup_count = last_pack != nullptr && last_pack->file == pack.name.file ? 1 : 0;
      EXPECT_EQ(pack.objects.size(), prefix_rollup_count + (pack.name.level > 0 ? 4 : 2 + statistics_count));
    }
  }
};

TEST_F(Packs, APackThatIsDamagedAtTheEndOfItsGracePeriodIsBuiltAgain) {
  const Extent pack = start_and_upload_pack();
  simulator_.run_for(options_.archive_grace - 1s);
  objects_.at(make_pack_key(pack)).front() ^= 1;
  expect_other_pack(pack);
  expect_no_garbage();
}

TEST_F(Packs, APackWhoseSummaryIsLostIsBuiltAgain) {
  const Extent pack = start_and_upload_pack();
  objects_.erase(make_summary_key(pack));
  expect_other_pack(pack);
}

TEST_F(Packs, APackThatTheServerCannotReadIsBuiltAgain) {
  const Extent pack = start_and_upload_pack();
  store_.get_unreadable_keys().insert(make_pack_key(pack));
  expect_other_pack(pack);
}

TEST_F(Packs, StatusReportsAnArchiveThatDamagesEveryPack) {
  start_and_archive_events();
  append_events();
  const auto reports_losses = testing::Contains(testing::HasSubstr("cannot read its uploads back"));
  std::set<std::string> seen_keys = {get_object_key()};
  for (int round = 0; !testing::Value(fetch_problems(), reports_losses); ++round) {
    ASSERT_LT(round, 1000);
    for (const ListedPack& pack : list_story_packs()) {
      const std::string key = make_pack_key(pack.name);
      if (seen_keys.insert(key).second) objects_.at(key).front() ^= 1;
    }
    simulator_.run_for(200ms);
  }
  expect_all_events();
  wait_until_archived();
  wait_for_problems(testing::IsEmpty());
  expect_no_garbage();
}

TEST_F(Packs, SurvivesTheLossOfAPackTogetherWithOneHolder) {
  const Extent pack = start_and_upload_pack();
  Host* holder = list_holders().front();
  holder->machine.kill_processes();
  holder->machine.get_disk().wipe();
  erase_objects(make_pack_key(pack, "."));
  expect_other_pack(pack);
}

TEST_F(Packs, APackWhoseSourceIsRepairedIsBuiltAgainWithinItsGracePeriod) {
  const Extent pack = start_and_upload_pack(60s);
  const SegmentFileId source_file = get_catalog_record().extents.at(0).file;
  const std::vector<Host*> holders = list_holders();
  Host& holder = holders.front() == &find_owner() ? *holders.back() : *holders.front();
  holder.machine.kill_processes();
  holder.machine.get_disk().wipe();
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().extents.at(0).file != source_file; }, 20s));
  ASSERT_FALSE(get_catalog_record().extents.at(0).is_archived());
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 80s));
  expect_other_pack(pack);
}

TEST_F(Packs, NeitherAnOutageNorAStepOfTheWallClockShortensTheGracePeriod) {
  const Extent pack = start_and_upload_pack();
  simulator_.run_for(5s);  // This lead decides the race with the pack that a second owner builds after the outage.
  store_.set_error_probability(1);
  for (Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(24h);
  simulator_.run_for(3 * options_.archive_grace);
  store_.set_error_probability(0);
  simulator_.run_for(options_.archive_grace - 7s);
  EXPECT_FALSE(get_catalog_record().extents.at(0).is_archived());
  wait_until_archived();
  EXPECT_EQ(get_catalog_record().extents.at(0).file, pack.file);
}

TEST_F(Packs, AHangingArchiveDoesNotShortenTheGracePeriod) {
  start_and_upload_pack();
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = "archive-check";
  simulator_.run_for(3 * options_.archive_grace);
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = {};
  simulator_.run_for(options_.archive_grace - 4s);
  EXPECT_FALSE(get_catalog_record().extents.at(0).is_archived());
  wait_until_archived();
}

TEST_F(Packs, TheCollectorKeepsAPackInItsGracePeriod) {
  options_.replaced_pack_grace_count = 0;
  options_.collect_interval = 1s;
  const Extent pack = start_and_upload_pack();
  wait_until_archived();
  EXPECT_EQ(get_catalog_record().extents.at(0).file, pack.file);
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, APackDoesNotReviveAnAbandonedSource) {
  options_.archive_after = 5s;
  options_.archive_grace = 1min;
  options_.scrub_interval = 1h;
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    append_events();
    simulator_.run_for(1s);
  }
  ASSERT_TRUE(simulator_.run_until([&] { return has_any_pack(); }));
  simulator_.run_for(1s);
  const Extent lost = get_catalog_record().extents.at(1);
  for (Host* merger : list_mergers())
    merger->machine.get_disk().relink_file("/data/segments/" + format_segment_file_name(lost.file), "", nullptr);
  // The mergers' caches would hide the loss from `accept-loss`.
  const StoryId story = layout_.story.id;
  const CatalogVersion version =
      *decode_catalog_listing(story, simulator_.get_metadata().list_keys(make_catalog_key(story)));
  CatalogRecord record = *version.record;
  ASSERT_TRUE(replace_with_lost_extents(record, {&lost, 1}, {}));
  ASSERT_TRUE(simulator_.get_metadata().commit_transaction(make_catalog_write(story, version, record).transaction));
  simulator_.run_for(5min);
  EXPECT_TRUE(get_catalog_record().extents.at(1).is_lost);
  EXPECT_EQ(count_merged_files(), 0);
}

TEST_F(Packs, ASecondOwnerPacksWhileTheFirstIsCutOffFromEtcd) {
  options_.archive_after = 10s;
  start_cluster();
  simulator_.get_network().cut_link(find_owner().get_name(), SimulatedMetadata::kMachineName);
  append_events();
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 2min));
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, ASecondOwnerPacksIfTheFirstIsCutOffFromEtcdDuringTheGracePeriod) {
  start_and_upload_pack();
  simulator_.get_network().cut_link(find_owner().get_name(), SimulatedMetadata::kMachineName);
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 2min));
  simulator_.get_network().heal_all();
  expect_no_garbage();
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, AnotherMergerBuildsWhileTheUploadsOfTheHolderHang) {
  start_cluster();
  find_owner().machine.get_disk().get_faults().hung_pool_name = "archive-write";
  append_events();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, FilesThatCannotBeRepairedArePackedAtOnce) {
  scenario_.merger_count = 2;
  options_.archive_after = 1h;
  start_cluster();
  append_events();
  wait_until_merged();
  find_owner().machine.kill_processes();
  find_owner().restart_time = Timestamp::max();
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 30s));
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, MergersBelowTheirDiskReserveStillArchive) {
  options_.disk_reserve_bytes = UINT64_MAX / 8;
  start_and_archive_events();
  expect_all_events(Tier::kArchive);
}

// The merger holds only second copies, and its disk has room for 50 s of them.
TEST_F(Packs, AFillingDiskIsFreedBeforeItIsFull) {
  options_.archive_after = 1h;
  options_.archive_grace = 20s;
  options_.collect_interval = 1min;
  options_.disk_reserve_bytes = 64 * kKiB;
  start_cluster();
  append_events();
  wait_until_merged();
  list_holders().at(list_holders().front() == &find_owner() ? 1 : 0)->machine.get_disk().get_faults().capacity_bytes =
      50 * 256 * kKiB;
  const uint64_t initial_count = get_coverage_counts().at("merger.disk_full");
  for (int round = 0; round < 120; ++round) {
    append_events(16, 16 * kKiB, false);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(get_coverage_counts().at("merger.disk_full"), initial_count);
  expect_all_events();
}

TEST_F(Packs, ALongStayInTheMergedTierDoesNotLetCompactionsRejectThePacks) {
  options_.archive_after = 30min;
  options_.archive_grace = 2min;
  options_.collect_interval = 1min;
  start_cluster();
  const auto initial_counts = get_coverage_counts();
  for (int count = 0; count < 200; ++count) {
    append_events(1);
    simulator_.run_for(10s);
  }
  EXPECT_TRUE(get_catalog_record().extents.at(0).is_pack());
  EXPECT_GT(get_coverage_counts().at("merger.compaction_started"), initial_counts.at("merger.compaction_started"));
  EXPECT_EQ(get_coverage_counts().at("merger.pack_rejected"), initial_counts.at("merger.pack_rejected"));
}

TEST_F(Packs, AReplacedPackStaysForThirtyGracePeriods) {
  options_.archive_after = 100ms;
  options_.collect_interval = 1s;
  start_and_archive_events();
  const std::string key = get_object_key();
  while (get_object_key() == key) {
    append_events(1);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(get_catalog_record().extents.at(0).pack_generation, 2);
  simulator_.run_for(28 * options_.archive_grace);
  EXPECT_TRUE(objects_.contains(key));
  expect_no_garbage();
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, AReplacedPackStaysUntilTheMirrorOfTheArchiveHasItsReplacement) {
  options_.archive_after = 100ms;
  options_.collect_interval = 1s;
  options_.replaced_pack_grace_count = 0;
  start_and_archive_events();
  const std::string key = get_object_key();
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = "mirror";
  while (get_object_key() == key) {
    append_events(1);
    simulator_.run_for(1s);
  }
  simulator_.run_for(30s);
  EXPECT_TRUE(objects_.contains(key));
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = {};
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }));
}

TEST_F(Packs, TheTemporaryPacksOfAnIdleStoryAreJoinedAfterARestart) {
  options_.archive_after = 100ms;
  start_cluster();
  for (int count = 0; count < 4; ++count) {
    append_events();
    wait_until_archived();
  }
  ASSERT_EQ(get_catalog_record().extents.size(), 4);
  options_.permanent_pack_bytes = 1;
  restart_nodes();
  EXPECT_TRUE(
      simulator_.run_until([&] { return std::ranges::all_of(get_catalog_record().extents, &Extent::is_permanent); }));
  expect_all_events(Tier::kArchive);
}

TEST_F(Packs, MostPassesOfTheCollectorSkipTheOldPacksOfALongStory) {
  options_.merge_after = 10ms;
  options_.archive_after = 10ms;
  options_.permanent_pack_bytes = 1;
  options_.collect_interval = 1s;
  start_cluster();
  while (count_archive_objects() < 1100) {
    append_events(1);
    simulator_.run_for(150ms);
  }
  const uint64_t initial_count = get_coverage_counts().at("merger.settled_packs_skipped");
  expect_no_garbage();
  EXPECT_GT(get_coverage_counts().at("merger.settled_packs_skipped"), initial_count + 40);

  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  EXPECT_TRUE(simulator_.run_until([&] { return !has_any_pack(); }));
}

// Invariant 8 of docs/internals/packs.md.
TEST_F(Packs, ARecoveryKeepsTheMergedCopiesOfAnUnverifiedPack) {
  const Extent pack = start_and_upload_pack(1min);
  MetadataLoss loss(simulator_, *cluster_);
  loss.destroy_metadata(10ms, true);
  simulator_.run_for(1s);
  ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }, 30s));
  simulator_.run_for(15s);
  erase_objects(make_pack_key(pack, "."));
  expect_other_pack(pack);
}

// The parameter is permanent_pack_bytes.
class MovingRanges : public Packs, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Replay {
    std::unique_ptr<RangeReader> reader;
    size_t expected_bytes = 0;
    std::string records;
  };

  void start_replay(uint32_t page_bytes) {
    const ReplayOptions options{
        .start = decode_event_record(expected_records_.data()).timestamp, .end = end_, .page_bytes = page_bytes};
    replays_.push_back({std::make_unique<RangeReader>(*session_, std::vector<std::string>{kStoryPath}, options),
                        expected_records_.size()});
  }

  // Reads one batch of each replay.
  void advance_replays() {
    for (auto replay = replays_.begin(); replay != replays_.end();) {
      const Result<EventBatch> batch =
          wait_for_result<EventBatch>([&](auto callback) { replay->reader->read_batch(callback); });
      ASSERT_TRUE(batch) << batch.error().message;
      for (const Event& event : batch->events)
        append_event_record(replay->records, {event.timestamp, event.operation_id, "", "", event.payload});
      if (!batch->verdict) {
        ++replay;
        continue;
      }
      ASSERT_TRUE(batch->verdict->complete);
      ASSERT_TRUE(replay->records == expected_records_.substr(0, replay->expected_bytes));
      replay = replays_.erase(replay);
    }
  }

  std::list<Replay> replays_;
};

INSTANTIATE_TEST_SUITE_P(, MovingRanges, testing::Values(1, 100 * kKiB, 32 * kMiB));

// Replaced packs are deleted at once, so the slow replays lose the segments that their mergers have located.
TEST_P(MovingRanges, EveryReplayOfABusyStoryHasTheSameEvents) {
  options_.merge_after = 100ms;
  options_.archive_after = 300ms;
  options_.archive_grace = 500ms;
  options_.collect_interval = 200ms;
  options_.permanent_pack_bytes = GetParam();
  options_.replaced_pack_grace_count = 0;
  options_.read_slice_bytes = 16 * kKiB;
  start_cluster();
  SeededRandom& random = simulator_.get_random();
  for (int round = 0; round < 600; ++round) {
    append_events(4, kKiB, false);
    if (round % 5 == 0 && replays_.size() < 12) start_replay(random.draw_choice<uint32_t>({8 * kKiB, 64 * kKiB, kMiB}));
    ASSERT_NO_FATAL_FAILURE(advance_replays());
    if (round % 50 == 20) list_mergers().at(random.draw_integer(0, 2))->process->kill();
    if (round % 70 == 30) store_.cut_power();
    simulator_.run_for(random.draw_duration({0ms, 400ms}));
  }
  while (!replays_.empty()) ASSERT_NO_FATAL_FAILURE(advance_replays());
  expect_no_garbage();
  expect_all_events(Tier::kArchive);
  EXPECT_LT(get_catalog_record().extents.size(), 3 * kManifestFanOut);
}

}  // namespace
}  // namespace storylog::simulation
