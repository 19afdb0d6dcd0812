// Once `story accept-loss` has succeeded, the lost events are given up everywhere, and their ids are free.
#include "client/loss_operations.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/pack_key.h"
#include "merger/files/pack_objects.h"
#include "metadata/keys.h"
#include "recovery/archived_stories.h"
#include "runtime/periodic_timer.h"
#include "schema/merger_messages.h"
#include "schema/protocol/tier_messages.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using testing::HasSubstr;

class AcceptedLoss : public ArchiveCluster {
 protected:
  Result<void> accept_loss(const std::vector<std::string>& object_keys = {}, Duration timeout = 1min) {
    return wait_for_result<void>(
        [&](auto callback) { accept_story_loss(*session_, kStoryPath, timeout, std::move(callback), object_keys); });
  }

  // Each id gets a permanent pack of its own.
  void start_with_small_packs() {
    options_.archive_after = 500ms;
    options_.collect_interval = 1h;
    options_.permanent_pack_bytes = 1;
    start_cluster();
  }

  void archive_ids(size_t id_count) {
    for (size_t count = 0; count < id_count; ++count) {
      ids_.push_back(fmt::format("id-{}", ids_.size()));
      timestamps_.push_back(append_ids({ids_.back()}).at(0)->timestamp);
      simulator_.run_for(3s);
    }
    simulator_.run_for(10s);
  }

  // Returns the pack's key.
  std::string delete_pack(size_t extent_index) {
    const std::string key = make_archive_key(get_catalog_record().extents.at(extent_index));
    EXPECT_EQ(objects_.erase(key), 1);
    return key;
  }

  void expect_stored_again(const std::string& operation_id) {
    const AppendResult retry = append_ids({operation_id}).at(0);
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_FALSE(retry->duplicate) << operation_id;
  }

  void expect_duplicate(size_t index) {
    const AppendResult retry = append_ids({ids_.at(index)}).at(0);
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->timestamp, timestamps_.at(index));
  }

  // Wipes the mergers once the last id is published.
  void lose_merged_files() {
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through > timestamps_.back(); }, 5min));
    for (Host* merger : list_mergers()) {
      merger->machine.cut_power();
      merger->machine.get_disk().wipe();
    }
    simulator_.get_network().heal_all();
    simulator_.run_for(5s);
  }

  void append_id(const std::string& operation_id) {
    ids_.push_back(operation_id);
    timestamps_.push_back(append_ids({operation_id}).at(0)->timestamp);
  }

  void erase_abandoned_ranges();
  // Gives up the damaged pack of the second id, and then loses the manifest that lists its range.
  Extent lose_manifest_of_abandoned_pack(bool is_copied_back) {
    start_with_small_packs();
    archive_ids(3);
    const Extent pack = get_catalog_record().extents.at(1);
    objects_.at(make_archive_key(pack)).front() ^= 1;
    EXPECT_TRUE(accept_loss({make_archive_key(pack)}));
    if (is_copied_back) objects_.at(make_archive_key(pack)).front() ^= 1;
    archive_ids(kManifestFanOut);
    const Extent manifest = get_catalog_record().extents.at(0);
    EXPECT_EQ(manifest.level, 1);
    for (const std::string& key : {make_archive_key(manifest), make_summary_key(manifest)}) objects_.erase(key);
    return pack;
  }

  std::vector<std::string> ids_;
  std::vector<Timestamp> timestamps_;
};

// As a merger of release 0.5.0 does.
void AcceptedLoss::erase_abandoned_ranges() {
  const StoryId story = layout_.story.id;
  const CatalogVersion version =
      *decode_catalog_listing(story, simulator_.get_metadata().list_keys(make_catalog_key(story)));
  CatalogRecord record = *version.record;
  record.abandoned_ranges.clear();
  ASSERT_TRUE(simulator_.get_metadata().commit_transaction(make_catalog_write(story, version, record).transaction));
}

class LossWithStalledMirror : public AcceptedLoss {
 protected:
  LossWithStalledMirror() {
    start_with_small_packs();
    archive_ids(2);
    simulator_.run_for(options_.archive_grace);
    pack_ = *objects_.find(make_archive_key(get_catalog_record().extents.at(0)));
    delete_pack(0);
  }

  void set_hung_pool(const std::string& name) {
    for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = name;
  }

  size_t count_archived_events_with_id(const std::string& operation_id) {
    const Result<ArchiveContent> content = load_archive_content(store_);
    const auto story = std::ranges::find(content->stories, layout_.story.id,
                                         [](const ArchivedStory& other) { return other.record.story.id; });
    size_t event_count = 0;
    for (const Extent& extent : story->catalog.extents) {
      if (!extent.file) continue;
      EXPECT_TRUE(visit_archived_events(store_, layout_.story.id, extent, [&](const EventView& event) {
        event_count += event.operation_id == operation_id ? 1 : 0;
      }));
    }
    return event_count;
  }

  std::pair<std::string, std::string> pack_;  // The key and the content of the first id's pack.
};

TEST_F(LossWithStalledMirror, GivesUpNoArchiveObject) {
  set_hung_pool("mirror");
  const Result<void> accepted = accept_loss({pack_.first});
  ASSERT_FALSE(accepted);
  EXPECT_THAT(accepted.error().message, HasSubstr("copy of the metadata is not current"));
  EXPECT_EQ(get_catalog_record().abandonment_count, 0);
  set_hung_pool("");
  ASSERT_TRUE(accept_loss({pack_.first}));
  expect_stored_again(ids_.at(0));
}

TEST_F(LossWithStalledMirror, RetryIsArchivedOnlyOnceTheMirrorHasTheLoss) {
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    accept_story_loss(*session_, kStoryPath, 1min, std::move(callback), {pack_.first});
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().abandonment_count > 0; }));
    set_hung_pool("mirror");
  }));
  objects_.insert(pack_);
  const AppendResult retry = append_ids({ids_.at(0)}).at(0);
  ASSERT_TRUE(retry && !retry->duplicate);
  simulator_.run_for(1min);
  EXPECT_EQ(count_archived_events_with_id(ids_.at(0)), 1);
  set_hung_pool("");
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) > retry->timestamp; }));
  EXPECT_EQ(count_archived_events_with_id(ids_.at(0)), 1);
  const Result<SegmentFileTable> table = read_pack_table(store_, list_packs(store_, layout_.story.id)->back());
  EXPECT_EQ(table->abandoned_ranges.size(), 1);
}

TEST_F(AcceptedLoss, FailsWhileNoMergerIsLive) {
  start_with_small_packs();
  archive_ids(1);
  const std::string key = delete_pack(0);
  for (Host* merger : list_mergers()) merger->process->pause();
  simulator_.run_for(10s);
  const Result<void> accepted = accept_loss({key}, 10s);
  ASSERT_FALSE(accepted);
  EXPECT_THAT(accepted.error().message, HasSubstr("merger-0"));
}

TEST_F(AcceptedLoss, GivesUpAPackThatEntersAManifestMeanwhile) {
  options_.archive_grace = 2s;
  start_with_small_packs();
  archive_ids(kManifestFanOut - 1);
  append_id("last");
  const auto is_manifest = [&](const auto& object) {
    const std::optional<Extent> name = parse_pack_key(object.first);
    return name && name->pack_story == layout_.story.id && name->level == 1;
  };
  ASSERT_TRUE(simulator_.run_until([&] { return std::ranges::any_of(objects_, is_manifest); }));
  const std::string key = delete_pack(1);
  // The announcement to the shard lies between the search and the catalog's update.
  std::optional<Result<void>> accepted;
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.process->pause();
  }
  accept_story_loss(*session_, kStoryPath, 1min, [&](const Result<void>& result) { accepted = result; }, {key});
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().extents.at(0).level == 1; }));
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.process->resume();
  }
  ASSERT_TRUE(simulator_.run_until([&] { return accepted.has_value(); }));
  ASSERT_TRUE(accepted.value());
  expect_stored_again(ids_.at(1));
}

TEST_F(AcceptedLoss, FreesTheIdsOfAPageThatARetryHasCached) {
  start_and_archive_events();
  const std::string generated_id(decode_event_record(expected_records_.data()).operation_id);
  // The retry has another payload, so an original that is found is a conflict.
  ASSERT_EQ(append_ids({generated_id}).at(0).error().code, ErrorCode::kOperationIdConflict);
  ASSERT_TRUE(accept_loss({delete_pack(0)}));
  expect_stored_again(generated_id);
}

TEST_F(AcceptedLoss, FreesTheIdsThatTheKeepersHaveNotTrimmed) {
  scenario_.has_archive = false;
  start_cluster();
  append_id("first");
  simulator_.run_for(10s);
  simulator_.get_network().isolate_machine("coordinator-0");  // No keeper trims without it.
  append_id("launch");
  ASSERT_NO_FATAL_FAILURE(lose_merged_files());
  ASSERT_TRUE(accept_loss());
  expect_stored_again("launch");
}

// Ids leave the table in the order of the log.
TEST_F(AcceptedLoss, FreesAnIdThatFollowsAnUnpublishedOneInTheLog) {
  scenario_.has_archive = false;
  start_cluster({.acceptance_window = 10min});
  simulator_.run_for(11min);
  append_id("recent");
  std::optional<AppendResult> early;
  writer_->append_event({.operation_id = "early", .timestamp = session_->estimate_cluster_time() - 590s},
                        [&](const AppendResult& result) { early = result; });
  ASSERT_TRUE(simulator_.run_until([&] { return early.has_value(); }));
  ASSERT_TRUE(early.value()) << early.value().error().message;
  timestamps_.push_back(early.value()->timestamp);
  ASSERT_NO_FATAL_FAILURE(lose_merged_files());
  ASSERT_TRUE(accept_loss());
  ASSERT_LT(get_catalog_record().merged_through, timestamps_.front());
  expect_stored_again("early");
  expect_duplicate(0);
}

TEST_F(AcceptedLoss, LeavesTheRetriesOfOtherIdsIndependentOfTheArchive) {
  start_with_small_packs();
  archive_ids(3);
  ASSERT_TRUE(accept_loss({delete_pack(1)}));
  archive_ids(kManifestFanOut);
  restart_nodes();
  expect_duplicate(ids_.size() - 1);
  store_.set_error_probability(1);
  expect_duplicate(0);
  expect_duplicate(2);
  store_.set_error_probability(0);
  expect_stored_again(ids_.at(1));
}

TEST_F(AcceptedLoss, RetryNeedsNoEtcdAtHoldersWithoutACachedRecord) {
  start_with_small_packs();
  archive_ids(1);
  for (Host* merger : list_mergers()) merger->process->kill();
  const auto is_serving = [&](const NodeEndpoint& merger) {
    return wait_for_result<MergerStatus>([&](auto callback) {
             session_->get_rpc_client().call(merger.address, GetMergerStatusRequest{}, 10ms, callback);
           })
        .has_value();
  };
  while (!std::ranges::all_of(layout_.mergers, is_serving)) simulator_.run_for(10ms);
  simulator_.run_for(100ms);
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.run_for(10s);
  expect_duplicate(0);
}

TEST_F(AcceptedLoss, EndsTheReportWhileClientsKeepReadingALostRange) {
  start_with_small_packs();
  archive_ids(1);
  ASSERT_TRUE(accept_loss({delete_pack(0)}));
  append_events();
  wait_until_archived();
  const std::string key = delete_pack(1);
  restart_nodes();
  ASSERT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  wait_for_problems(testing::Contains(HasSubstr("missing or damaged")));
  const std::vector<NodeEndpoint> mergers = layout_.mergers;
  const ReadTierRequest request{.story = layout_.story.id, .position = {timestamps_.front()}, .end = end_};
  const PeriodicTimer reader(session_->get_runtime(), 100ms, [&] {
    for (const NodeEndpoint& merger : mergers)
      session_->get_rpc_client().call(merger.address, request, 1s, [](const Result<ReadTierReply>& /*reply*/) {});
  });
  simulator_.run_for(10s);
  ASSERT_TRUE(accept_loss({key}));
  wait_for_problems(testing::IsEmpty());
}

TEST_F(AcceptedLoss, OutlastsTheRebuildOfItsManifest) {
  const Extent pack = lose_manifest_of_abandoned_pack(/*is_copied_back=*/true);
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(get_catalog_record().extents.at(1), make_lost_extent(pack.start, pack.end));
  EXPECT_EQ(std::ranges::count(get_catalog_record().extents, true, &Extent::is_lost), 1);
}

TEST_F(AcceptedLoss, OfAnEarlierReleaseOutlastsTheRebuildOfItsManifest) {
  const Extent pack = lose_manifest_of_abandoned_pack(/*is_copied_back=*/true);
  erase_abandoned_ranges();
  const Result<void> accepted = accept_loss();
  ASSERT_FALSE(accepted);
  EXPECT_THAT(accepted.error().message, HasSubstr("given up earlier"));
  objects_.at(make_archive_key(pack)).front() ^= 1;
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(get_catalog_record().extents.at(1), make_lost_extent(pack.start, pack.end));
}

TEST_F(AcceptedLoss, RepairsANamedPackWhoseEventsAreIntact) {
  start_with_small_packs();
  archive_ids(1);
  const Extent pack = get_catalog_record().extents.at(0);
  archive_ids(kManifestFanOut);
  const Extent manifest = get_catalog_record().extents.at(0);
  ASSERT_EQ(manifest.level, 1);
  const auto original_objects = objects_;
  const std::vector<std::string> keys = {make_archive_key(pack), make_archive_key(manifest)};
  objects_.at(keys.front()).end()[-30] ^= 1;
  objects_.at(keys.back()).pop_back();
  ASSERT_TRUE(accept_loss(keys));
  EXPECT_EQ(get_catalog_record().abandonment_count, 0);
  for (const std::string& key : keys) EXPECT_TRUE(objects_.at(key) == original_objects.at(key)) << key;
}

}  // namespace
}  // namespace storylog::simulation
