#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <list>

#include "client/admin_operations.h"
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/archive_objects.h"
#include "merger/files/local_file_store.h"
#include "metadata/keys.h"
#include "schema/merger_peer_messages.h"
#include "storage/segment/segment_file.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

void flip_first_bit(std::string& content) { content.front() ^= 1; }
void truncate_content(std::string& content) { content.resize(100); }

// Starts with events that are the only content of a file in the merged tier.
class Repair : public TierCluster {
 protected:
  void interleave_events(bool exceeds_cache_limit = false) {
    scenario_.has_archive = false;
    start_cluster();
    simulator_.run_for(2s);
    exceeds_cache_limit ? append_events(2, kMaxWholeFileBytes, false) : append_events();
    wait_until_merged();
  }

  // A merger that restarts would find the damage at once.
  static void flip_bits_without_restart(Host& merger) {
    SimulatedDisk& disk = merger.machine.get_disk();
    for (auto [path, content] : disk.take_snapshot().files) {
      if (!path.starts_with("/data/segments/")) continue;
      flip_first_bit(content);
      disk.find_file(path)->write(0, content);
    }
  }

  void expect_repair() {
    const SegmentFileId file = get_catalog_record().extents.front().file;
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().extents.front().file != file; }));
    EXPECT_EQ(list_holders().size(), 2);
    expect_all_events();
  }
};

// The parameter is whether uploads hang. Otherwise they fail.
class RepairWithoutUploads : public Repair, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster();
    simulator_.run_for(10s);
    set_uploads_blocked(true);
    for (int file_count = 0; file_count < 4; ++file_count) {
      append_events();
      wait_until_merged();
      simulator_.run_for(2 * options_.archive_after + 1s);
    }
  }

  void set_uploads_blocked(bool is_blocked) {
    if (!GetParam()) return simulator_.get_object_store().set_full(is_blocked);
    for (Host* merger : list_mergers())
      merger->machine.get_disk().get_faults().hung_pool_name = is_blocked ? "archive-write" : "";
  }

  void expect_archiving_to_resume() {
    set_uploads_blocked(false);
    wait_until_archived();
    expect_all_events();
  }
};

TEST_P(RepairWithoutUploads, SurvivesTheLossOfBothOriginalHolders) {
  const std::vector<Host*> holders = list_holders();
  for (Host* holder : {holders.back(), holders.front()}) {
    holder->machine.kill_processes(0);
    holder->machine.get_disk().wipe();
    simulator_.run_for(30s);
  }
  expect_all_events();
  expect_archiving_to_resume();
}

TEST_P(RepairWithoutUploads, FinishesADrain) {
  const ChangeNodeRequest request{list_holders().front()->get_name(), NodeChange::kDrain};
  EXPECT_TRUE(wait_for_result<void>([&](auto callback) { change_node(*session_, request, 60s, callback); }));
  expect_archiving_to_resume();
}

INSTANTIATE_TEST_SUITE_P(, RepairWithoutUploads, testing::Bool());

TEST_F(Repair, AMergerAcceptsInterleavedTransfersOfOneFile) {
  interleave_events();
  const std::vector<Host*> holders = list_holders();
  std::vector<Host*> mergers = list_mergers();
  for (Host* holder : holders) std::erase(mergers, holder);
  const Host& receiver = *mergers.at(0);
  const NodeRecord node =
      *deserialize_versioned<NodeRecord>(simulator_.get_metadata().get_key(make_node_key(receiver.get_name()))->value);
  const SegmentFileId file = get_catalog_record().extents.at(0).file;
  const std::string path = "/data/segments/" + format_segment_file_name(file);
  const SharedBytes content(std::string(holders.at(0)->machine.get_disk().take_snapshot().files.at(path)));
  const size_t first_part_bytes = content.size() / 2;
  for (const bool is_last : {false, true}) {
    for (const uint64_t transfer_id : {1, 2}) {
      const WriteFilePartRequest request{file, is_last ? first_part_bytes : 0, is_last, node.incarnation, transfer_id};
      const SharedBytes part = is_last ? content.substr(first_part_bytes) : content.substr(0, first_part_bytes);
      const Result<EmptyReply> written = wait_for_result<EmptyReply>(
          [&](auto callback) { session_->get_rpc_client().call(node.address, request, part, 10s, callback); });
      ASSERT_TRUE(written) << written.error().message;
    }
  }
  simulator_.run_for(10ms);
  auto files = receiver.machine.get_disk().take_snapshot().files;
  std::erase_if(files, [&](const auto& entry) { return !entry.first.starts_with(path); });
  EXPECT_THAT(files, testing::ElementsAre(testing::Pair(path, content.view())));
}

// The merger keeps its id files until their new holder has copied them.
TEST_F(Repair, DrainNeedsNoArchiveRead) {
  start_cluster();
  simulator_.run_for(10s);
  append_events();
  wait_until_archived();
  simulator_.run_for(1min);
  const ChangeNodeRequest request{find_owner().get_name(), NodeChange::kDrain};
  const auto drain_merger = [&] {
    return wait_for_result<void>([&](auto callback) { change_node(*session_, request, 60s, callback); });
  };
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = "archive-read";
  EXPECT_TRUE(drain_merger());

  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = {};
  expect_all_events();
}

TEST_F(Repair, ReadsTheOtherCopyOfADamagedFile) {
  interleave_events(true);
  flip_bits_without_restart(find_owner());
  simulator_.run_for(3s);
  const uint64_t initial_count = get_coverage_counts().at("merger.read_other_copy");
  expect_all_events();
  EXPECT_GT(get_coverage_counts().at("merger.read_other_copy"), initial_count);
}

TEST_F(Repair, ReadOfACachedFileLeadsToTheRepairOfItsDamagedCopy) {
  interleave_events();
  simulator_.run_for(20s);
  flip_bits_without_restart(find_owner());
  expect_all_events();
  expect_repair();
}

// One read for each segment would take 1,500 jobs, or 37 s on the four threads of a holder.
TEST_F(Repair, ReadsEachSmallFileOnceForAllOfItsSegments) {
  scenario_.has_archive = false;
  scenario_.merger_count = 2;
  start_cluster();
  std::list<StoryWriter> writers;
  for (size_t index = 0; index < 50; ++index)
    writers.emplace_back(*session_, fmt::format("project/story-{}", index), StoryWriterOptions{});
  for (int round = 0; round < 30; ++round) {
    for (StoryWriter& writer : writers) writer.append_event({"payload"}, [](const AppendResult&) {});
    append_events(1);
    simulator_.run_for(1s);
  }
  wait_until_merged();
  const std::vector<DiskId> old_holders = get_catalog_record().extents.front().holders;
  for (Host* merger : list_mergers()) {
    merger->machine.kill_processes();
    merger->machine.get_disk().get_faults().job_latency = {100ms, 100ms};
  }
  list_mergers().front()->machine.get_disk().wipe();
  simulator_.run_for(15s);
  EXPECT_LE(count_merged_files(), 8);
  for (const Extent& extent : get_catalog_record().extents)
    EXPECT_FALSE(std::ranges::is_permutation(extent.holders, old_holders));
  expect_all_events();
}

TEST_F(Repair, FinishesWhileRequestsToEtcdAreSlowAndFail) {
  scenario_.has_archive = false;
  scenario_.merger_count = 4;
  start_cluster();
  std::list<StoryWriter> writers;
  for (size_t index = 0; index < 10; ++index)
    writers.emplace_back(*session_, fmt::format("project/story-{}", index), StoryWriterOptions{});
  const auto run_load = [&] {
    for (StoryWriter& writer : writers) writer.append_event({"payload"}, [](const AppendResult&) {});
    append_events(1);
    simulator_.run_for(1s);
  };
  for (int round = 0; round < 30; ++round) run_load();
  simulator_.get_metadata().get_faults() = {
      .latency = {100ms, 700ms}, .error_probability = 0.1, .lost_reply_probability = 0.1};
  const DiskId lost_disk = get_catalog_record().extents.front().holders.front();
  for (Host* merger : list_mergers()) {
    const std::string record = simulator_.get_metadata().get_key(make_node_key(merger->get_name()))->value;
    if (deserialize_versioned<NodeRecord>(record)->disk != lost_disk) continue;
    merger->machine.kill_processes();
    merger->machine.get_disk().wipe();
  }
  for (int round = 0; round < 60; ++round) run_load();
  for (const Extent& extent : get_catalog_record().extents) EXPECT_EQ(std::ranges::count(extent.holders, lost_disk), 0);
}

TEST_F(Repair, PublishesItsFirstCopyAfterAFailedRequestToEtcd) {
  scenario_.merger_count = 2;
  interleave_events();
  const auto count_copies = [] { return get_coverage_counts().at("merger.move_stored"); };
  const uint64_t initial_count = count_copies();
  const Extent extent = get_catalog_record().extents.front();
  SimulatedMachine& machine = list_holders().front()->machine;
  machine.kill_processes();
  machine.get_disk().wipe();
  ASSERT_TRUE(simulator_.run_until([&] { return count_copies() > initial_count; }));
  simulator_.get_metadata().get_faults() = {.latency = {200ms, 200ms}, .error_probability = 1};
  simulator_.run_for(1s);
  simulator_.get_metadata().get_faults() = {};
  expect_repair();
  EXPECT_NE(get_catalog_record().extents.front().file, extent.file);
  EXPECT_EQ(count_copies(), initial_count + 1);
}

TEST_F(Repair, ScrubbingReplacesAFlippedBit) {
  options_.scrub_interval = 5s;
  interleave_events();
  flip_bits_without_restart(*list_holders().front());
  expect_repair();
  flip_bits_without_restart(*list_holders().back());
  expect_repair();
}

TEST_F(Repair, RestartedMergerReplacesAFlippedBit) {
  interleave_events();
  damage_files(*list_holders().front(), flip_first_bit);
  expect_repair();
}

TEST_F(Repair, ReplacesATruncatedFile) {
  interleave_events();
  damage_files(*list_holders().front(), truncate_content);
  expect_repair();
}

TEST_F(Repair, SurvivesOneWipedDiskAfterAnother) {
  interleave_events();
  for (size_t round = 0; round < 4; ++round) {
    SimulatedMachine& machine = list_holders().at(round % 2)->machine;
    machine.kill_processes();
    machine.get_disk().wipe();
    expect_repair();
  }
}

TEST_F(Repair, CopiesALastCopyThatWasUnreadableAtStartUp) {
  interleave_events();
  for (size_t file_count = 1; file_count < 30; ++file_count) {
    append_events(1);
    wait_until_merged();
  }
  const std::vector<Host*> holders = list_holders();
  const std::vector<Extent> old_extents = get_catalog_record().extents;
  for (Host* holder : holders) holder->machine.kill_processes();
  holders.front()->machine.get_disk().wipe();
  holders.back()->machine.get_disk().get_faults().error_probability = 0.1;
  simulator_.run_for(10s);
  holders.back()->machine.get_disk().get_faults().error_probability = 0;
  EXPECT_TRUE(simulator_.run_until([&] {
    const std::vector<Extent> extents = get_catalog_record().extents;
    return std::ranges::find_first_of(extents, old_extents) == extents.end();
  }));
  expect_all_events();
}

TEST_F(Repair, ReplacesCopiesInEveryChunkOfALongRecord) {
  options_.merge_after = 10ms;
  interleave_events();
  while (get_catalog_record().extents.size() < 3 * kMinChunkExtentCount) {
    append_events(1);
    simulator_.run_for(100ms);
  }
  for (Host* holder : list_holders()) {
    holder->machine.kill_processes();
    holder->machine.get_disk().wipe();
    simulator_.run_for(30s);
    expect_all_events();
  }
}

TEST_F(Repair, ReplacesTheCopyOfAnAbsentMerger) {
  interleave_events();
  list_holders().front()->process->pause();
  expect_repair();
}

TEST_F(Repair, EmptiesAMergerBeforeItIsRemoved) {
  interleave_events();
  Host* holder = list_holders().front();
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    change_node(*session_, {holder->get_name(), NodeChange::kRemove}, 1min, callback);
  }));
  EXPECT_EQ(std::ranges::count(list_holders(), holder), 0);
  EXPECT_EQ(list_holders().size(), 2);
  expect_all_events();
}

TEST_F(Repair, EmptiesAMergerThatHoldsAnUnpublishedCopy) {
  interleave_events();
  const Extent source = get_catalog_record().extents.front();
  const auto listing = wait_for_result<ListMergersReply>(
      [&](auto callback) { session_->call_coordinator(ListMergersRequest{}, 1s, callback); });
  const NodeRecord merger = std::ranges::find_if(listing->mergers, [&](const NodeStatus& status) {
                              return std::ranges::count(source.holders, status.node.disk) == 0;
                            })->node;
  SegmentFileDraft draft{
      .table = {.entries = {{layout_.story.id, {.start = source.start, .end = source.end}, source.file}}}};
  draft.finish_content();
  SegmentFileTable& table = draft.table;
  assign_location(table, SegmentFileId{1}, {merger.disk});
  ASSERT_TRUE(wait_for_result<EmptyReply>([&](auto callback) {
    session_->get_rpc_client().call(merger.address, WriteFilePartRequest{table.file, 0, true, merger.incarnation},
                                    SharedBytes(encode_file_trailer(table)), 1s, callback);
  }));
  EXPECT_TRUE(wait_for_result<void>([&](auto callback) {
    change_node(*session_, {merger.name, NodeChange::kRemove}, 1min, callback);
  }));
  expect_all_events();
}

TEST_F(Repair, LosingBothCopiesIsDataLoss) {
  interleave_events();
  const std::vector<Host*> holders = list_holders();
  damage_files(*holders.front(), flip_first_bit);
  holders.back()->machine.kill_processes();
  holders.back()->machine.get_disk().wipe();
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  simulator_.run_for(30s);
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
}

using ArchiveTier = TierCluster;

TEST_F(ArchiveTier, DamagedOrMissingObjectIsDataLoss) {
  start_cluster();
  simulator_.run_for(10s);
  append_events();
  wait_until_archived();
  std::map<std::string, std::string>& objects = simulator_.get_object_store().get_objects();
  for (const auto damage : {flip_first_bit, truncate_content}) {
    for (auto& [key, content] : objects) damage(content);
    EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  }
  std::erase_if(objects, [](const auto& object) { return object.first.starts_with("packs/"); });
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
}

TEST_F(ArchiveTier, RetentionDeletesObjectsDespiteStoriesThatNeverExpire) {
  start_cluster({.retention = 20s});
  std::deque<StoryWriter> other_writers;
  for (int index = 0; index < 20; ++index) {
    other_writers.emplace_back(*session_, fmt::format("project/{}", index), StoryWriterOptions{})
        .append_event({"kept"}, [](const AppendResult& result) { EXPECT_TRUE(result); });
  }
  append_events();
  wait_until_archived();
  expect_all_events();
  const std::string name = make_archive_key(get_catalog_record().extents.front());
  simulator_.run_for(9 * options_.collect_interval);
  EXPECT_TRUE(simulator_.run_until([&] {
    return std::ranges::none_of(simulator_.get_object_store().get_objects(),
                                [&](const auto& object) { return object.first.ends_with(name); });
  }));
  EXPECT_EQ(get_replay_error(), ErrorCode::kExpired);
}

TEST_F(ArchiveTier, CoordinatorThatMissedALongerRetentionDeletesNothing) {
  scenario_.coordinator_count = 2;
  start_cluster({.retention = 1min});
  append_events();
  wait_until_archived();
  simulator_.get_network().cut_link(SimulatedMetadata::kMachineName, "coordinator-0");
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->get_rpc_client().call(cluster_->get_coordinators().at(1), SetRetentionRequest{kStoryPath, 24h}, 10s,
                                    callback);
  }));
  simulator_.get_network().isolate_machine("coordinator-1");
  simulator_.run_for(90s);
  simulator_.get_network().heal_all();
  simulator_.run_for(10s);
  EXPECT_EQ(get_catalog_record().expired_through, Timestamp());
  expect_all_events();
}

TEST_F(ArchiveTier, DeletingAStoryFreesBothTiers) {
  start_cluster();
  simulator_.run_for(10s);
  const size_t registry_object_count = count_archive_objects();
  append_events();
  wait_until_archived();
  append_events();
  wait_until_merged();
  append_events();
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  simulator_.run_for(20s);
  EXPECT_TRUE(get_catalog_record().is_deleted());
  EXPECT_EQ(count_merged_files(), 0);
  EXPECT_EQ(count_archive_objects(), registry_object_count + 1);  // The registry has gained a tombstone.
}

// Starts with files in which the story's events lie between those of other stories.
class SharedFiles : public TierCluster {
 protected:
  static constexpr int kOtherStoryCount = 10;
  static constexpr size_t kOtherStoryBytes = 20'000;

  void append_to_all_stories(const StorySettings& settings = {}) {
    start_cluster(settings);
    std::deque<StoryWriter> writers;
    int acknowledged_count = 0;
    for (int index = 0; index < kOtherStoryCount; ++index) {
      std::string payload(kOtherStoryBytes, '\0');
      std::ranges::generate(payload, [this] { return static_cast<char>(session_->get_runtime().generate_random()); });
      writers.emplace_back(*session_, fmt::format("project/{}", index), StoryWriterOptions{})
          .append_event({payload}, [&](const AppendResult& result) { acknowledged_count += result ? 1 : 0; });
    }
    append_events();
    ASSERT_TRUE(simulator_.run_until([&] { return acknowledged_count == kOtherStoryCount; }));
    simulator_.run_for(15s);
  }

  size_t measure_stored_bytes() {
    size_t size_bytes = 0;
    const auto add_files = [&](const std::map<std::string, std::string>& files) {
      for (const auto& [path, content] : files)
        size_bytes += path.ends_with(".segments") || path.ends_with(".pack") ? content.size() : 0;
    };
    add_files(simulator_.get_object_store().get_objects());
    for (Host* merger : list_mergers()) add_files(merger->machine.get_disk().take_snapshot().files);
    return size_bytes;
  }

  void expect_each_deletion_to_free_bytes() {
    for (int index = 0; index < kOtherStoryCount; ++index) {
      const size_t initial_bytes = measure_stored_bytes();
      ASSERT_TRUE(wait_for_result<void>(
          [&](auto callback) { delete_story(*session_, fmt::format("project/{}", index), 10s, callback); }));
      simulator_.run_for(30s);
      EXPECT_LT(measure_stored_bytes(), initial_bytes - kOtherStoryBytes * 9 / 10) << "index=" << index;
      expect_all_events();
    }
  }
};

TEST_F(SharedFiles, DeletionFreesBytesInTheArchive) {
  append_to_all_stories();
  expect_each_deletion_to_free_bytes();
}

TEST_F(SharedFiles, DeletionFreesBytesOnMergers) {
  scenario_.has_archive = false;
  options_.scrub_interval = 10s;
  append_to_all_stories();
  expect_each_deletion_to_free_bytes();
}

TEST_F(SharedFiles, CollectingUnexpiredObjectsReadsNoCatalogRecord) {
  append_to_all_stories({.retention = 24h});
  simulator_.run_for(30s);
  const MetadataTraffic& traffic = simulator_.get_metadata().get_traffic().at("catalog");
  const uint64_t initial_read_count = traffic.read_count;
  simulator_.run_for(30s);
  EXPECT_EQ(traffic.read_count, initial_read_count);
}

}  // namespace
}  // namespace storylog::simulation
