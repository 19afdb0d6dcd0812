#include "client/admin_operations.h"
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/merge/pending_range_reader.h"
#include "schema/merger_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using Handoff = TierCluster;

TEST_F(Handoff, EachTierServesTheEventsOnlyWhileItHoldsThem) {
  options_.archive_after = 10s;
  start_cluster();
  append_events();
  expect_all_events(Tier::kKeeper);
  EXPECT_EQ(get_replay_error(Tier::kMerged), ErrorCode::kNotFound);
  wait_until_merged();
  EXPECT_EQ(list_holders().size(), 2);
  expect_all_events(Tier::kMerged);
  EXPECT_EQ(get_replay_error(Tier::kArchive), ErrorCode::kNotFound);
  wait_until_archived();
  expect_all_events(Tier::kArchive);
  EXPECT_EQ(get_replay_error(Tier::kMerged), ErrorCode::kNotFound);
}

TEST_F(Handoff, WatermarksOfAnIdleStoryAdvanceAndNeverRegress) {
  start_cluster();
  append_events();
  wait_until_archived();
  const Timestamp idle_time = end_ + 2s;
  const auto expect_watermarks = [&] {
    const auto description =
        wait_for_result<StoryDescription>([&](auto callback) { describe_story(*session_, kStoryPath, 10s, callback); });
    EXPECT_GT(description->archived_through, idle_time);
    EXPECT_GE(description->merged_through, description->archived_through);
  };
  expect_watermarks();
  EXPECT_LT(get_catalog_record().merged_through, idle_time);
  append_events();
  expect_watermarks();
  wait_until_merged();
  expect_watermarks();
}

TEST_F(Handoff, ScanRepeatsNoEventAfterItsSegmentIsJoinedWithTheNext) {
  start_cluster();
  simulator_.run_for(10s);
  ReadTierRequest request{.story = layout_.story.id, .end = Timestamp::max()};
  std::string records;
  const auto read_page = [&](const Callback<ReadTierReply>& callback) {
    session_->get_rpc_client().call(layout_.mergers.front().address, request, 1s,
                                    [&records, callback](const Result<ReadTierReply>& reply, const SharedBytes& page) {
                                      for (EventView event : EventRecords(page.view())) {
                                        event.occurred_at.reset();  // As in expected_records_.
                                        append_event_record(records, event);
                                      }
                                      callback(reply);
                                    });
  };
  append_events();
  wait_until_merged();
  request.position = wait_for_result<ReadTierReply>(read_page)->next_position;
  append_events();
  wait_until_archived();
  ASSERT_EQ(get_catalog_record().extents.size(), 1);
  ASSERT_TRUE(wait_for_result<ReadTierReply>(read_page));
  EXPECT_EQ(records.size(), expected_records_.size());
  EXPECT_TRUE(records == expected_records_);
}

TEST_F(Handoff, ABuildWithoutBudgetTakesAllEventsOfAPrefix) {
  scenario_.merger_count = 0;
  start_cluster();
  for (int round = 0; round < 10; ++round) append_events(4, 64 * kKiB, false);
  std::optional<PendingRangeReader> reader;
  const Result<PendingRangeContent> content = wait_for_result<PendingRangeContent>([&](auto callback) {
    reader.emplace(
        *session_, PendingRange{layout_.story, {}, end_}, [](size_t) { return false; }, SIZE_MAX, nullptr, callback);
  });
  ASSERT_TRUE(content) << content.error().message;
  EXPECT_LT(content->end, end_);
  EXPECT_FALSE(content->events.empty());
  size_t expected_count = 0;
  for (const EventView event : EventRecords(expected_records_))
    expected_count += event.timestamp < content->end ? 1 : 0;
  EXPECT_EQ(content->events.size(), expected_count);
}

TEST_F(Handoff, SpreadsAHotStoryOverMergers) {
  options_.merge_after = 3s;
  start_cluster();
  for (int burst = 0; burst < 16; ++burst) append_events(8, 512 * kKiB);
  wait_until_merged();
  std::set<DiskId> builders;
  for (const Extent& extent : get_catalog_record().extents) builders.insert(extent.holders.at(0));
  EXPECT_EQ(builders.size(), 3);
  wait_until_archived();
  expect_all_events();
}

TEST_F(Handoff, ManifestsKeepTheRecordShort) {
  options_.merge_after = 100ms;
  options_.archive_after = 0s;
  options_.permanent_pack_bytes = 1;
  start_cluster();
  for (int round = 0; round < 100; ++round) {
    append_events(2);
    simulator_.run_for(500ms);
  }
  simulator_.run_for(20s);
  EXPECT_LT(get_catalog_record().extents.size(), 2 * kManifestFanOut);
  EXPECT_GT(get_catalog_record().extents.front().level, 0);
  expect_all_events(Tier::kArchive);
}

TEST_F(Handoff, CompactionKeepsTheRecordShortWithoutAnArchive) {
  scenario_.has_archive = false;
  start_cluster();
  for (int round = 0; round < 40; ++round) {
    append_events(2);
    simulator_.run_for(1s);
  }
  simulator_.run_for(130s);
  EXPECT_LT(get_catalog_record().extents.size(), 16);
  expect_all_events(Tier::kMerged);
}

TEST_F(Handoff, DrainsAfterAnArchiveOutage) {
  start_cluster();
  append_events();
  wait_until_archived();
  simulator_.get_object_store().set_error_probability(1);
  append_events();
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  EXPECT_GE(get_catalog_record().merged_through, end_);
  EXPECT_LT(get_archived_through(get_catalog_record()), end_);
  simulator_.get_object_store().set_error_probability(0);
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(Handoff, EventsWaitOnKeepersWhileMergerDisksAreFull) {
  scenario_.has_archive = false;
  start_cluster();
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().capacity_bytes = kMiB;
  append_events();
  simulator_.run_for(10s);
  expect_all_events(Tier::kKeeper);
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults() = {};
  wait_until_merged();
  expect_all_events(Tier::kMerged);
}

TEST_F(Handoff, ASingleMergerPublishesOnlyToTheArchive) {
  scenario_.merger_count = 1;
  start_cluster();
  append_events();
  wait_until_merged();
  EXPECT_EQ(count_merged_files(), 0);
  expect_all_events(Tier::kArchive);
}

TEST_F(Handoff, SurvivesTransactionsThatCommitAfterReportingFailure) {
  start_cluster();
  for (int round = 0; round < 40; ++round) {
    simulator_.get_metadata().get_faults() = {
        .error_probability = 0.4, .lost_reply_probability = 0.4, .late_commit_probability = 1};
    simulator_.get_object_store().set_error_probability(0.2);
    append_events(3);
    simulator_.run_for(700ms);
  }
  simulator_.get_metadata().get_faults() = {};
  simulator_.get_object_store().set_error_probability(0);
  wait_until_archived();
  simulator_.run_for(3 * options_.collect_interval);
  expect_all_events(Tier::kArchive);
}

class HandoffStep : public TierCluster, public testing::WithParamInterface<const char*> {
 protected:
  // Returns directly after a merger has executed the step for newly appended events.
  void run_until_step() {
    start_cluster();
    append_events();
    wait_until_archived();
    const auto get_count = [] { return get_coverage_counts().at(fmt::format("merger.{}", GetParam())); };
    const uint64_t initial_count = get_count();
    append_events();
    ASSERT_TRUE(simulator_.run_until([&] { return get_count() > initial_count; }));
  }

  void expect_recovery() {
    append_events();
    expect_all_events();
    wait_until_archived();
    simulator_.run_for(2 * options_.collect_interval);
    expect_all_events(Tier::kArchive);
  }
};

TEST_P(HandoffStep, SurvivesAPowerLossOfAllMergers) {
  run_until_step();
  for (Host* merger : list_mergers()) merger->machine.cut_power();
  expect_recovery();
}

TEST_P(HandoffStep, SurvivesAPowerLossOfAllKeepers) {
  run_until_step();
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.machine.cut_power();
  }
  expect_recovery();
}

TEST_P(HandoffStep, PausedOwnerIsReplacedAndResumesHarmlessly) {
  run_until_step();
  SimulatedProcess& owner = *find_owner().process;
  owner.pause();
  append_events();
  EXPECT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 30s));
  expect_all_events();
  owner.resume();
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(, HandoffStep,
                         testing::Values("pending_ranges_read", "copy_received", "copy_synced", "publish_started",
                                         "publish_finished", "trim_sent", "pack_sources_read", "pack_uploaded",
                                         "upload_confirmed", "pack_publish_finished", "file_discarded"),
                         [](const auto& info) { return std::string(info.param); });

TEST_F(TierCluster, ManyActiveStoriesKeepTheCatalogWriteRateLow) {
  constexpr size_t kStoryCount = 1500;  // Merging each after tiers.merge_after would take 1,500 writes a second.
  options_.archive_after = 1h;
  start_cluster();
  std::deque<StoryWriter> writers;
  while (writers.size() < kStoryCount) {
    writers.emplace_back(*session_, fmt::format("project/{}", writers.size()), StoryWriterOptions{});
  }
  constexpr uint64_t kSecondCount = 15;
  for (uint64_t second = 0; second < kSecondCount; ++second) {
    for (StoryWriter& writer : writers)
      writer.append_event({"event"}, [](const AppendResult& result) { EXPECT_TRUE(result); });
    append_events(1);
    simulator_.run_for(1s);
  }
  EXPECT_LT(simulator_.get_metadata().get_traffic().at("catalog").written_key_count / kSecondCount, 400);
  wait_until_merged();
  expect_all_events();
}

}  // namespace
}  // namespace storylog::simulation
