// The holders of a story's id index, and the lookups that keepers send to them.
#include <gmock/gmock.h>

#include "client/admin_operations.h"
#include "keeper/ids/id_searcher.h"
#include "metadata/merger_ranking.h"
#include "schema/id_messages.h"
#include "schema/merger_messages.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class IdIndexTest : public TierCluster {
 protected:
  // Every id that is not in a keeper's table then needs a lookup.
  void disable_filters() { scenario_.node_options.keeper.id_filter_bytes = 1; }

  // Appends `id_count` ids at once, and returns the time until the last is acknowledged. An id that was appended
  // before must get its original timestamp.
  Duration append_ids(const std::string& prefix, size_t id_count = 50) {
    const Timestamp start_time = simulator_.get_time();
    size_t result_count = 0;
    for (size_t index = 0; index < id_count; ++index) {
      writer_->append_event({.operation_id = fmt::format("{}-{}", prefix, index)}, [&](const AppendResult& result) {
        ++result_count;
        ASSERT_TRUE(result) << result.error().message;
        EXPECT_EQ(timestamps_.try_emplace(result->operation_id, result->timestamp).first->second, result->timestamp);
      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return result_count == id_count; }, 10min));
    return simulator_.get_time() - start_time;
  }

  void archive_ids(const std::string& prefix, size_t id_count = 50) {
    append_ids(prefix, id_count);
    append_events();
    wait_until_archived();
  }

  std::vector<std::string> list_id_files(Host& merger) const {
    std::vector<std::string> paths;
    for (const std::string& name : merger.machine.get_disk().list_directory("/data/ids-v2")) {
      if (name.starts_with(fmt::format("{:016x}", layout_.story.id.value))) paths.push_back("/data/ids-v2/" + name);
    }
    return paths;
  }

  std::vector<Host*> list_id_holders() {
    std::vector<Host*> holders = list_mergers();
    std::erase_if(holders, [this](Host* merger) { return list_id_files(*merger).empty(); });
    return holders;
  }

  void stop_host(Host& host) {
    host.restart_time = simulator_.get_time() + 1h;
    host.process->kill();
  }

  void restart_keepers() {
    simulator_.run_for(2 * scenario_.node_options.keeper.snapshot_interval);
    for (Host& host : cluster_->get_hosts()) {
      if (host.role == NodeRole::kKeeper) host.process->kill();
    }
    append_events();
  }

  void set_archive_outage(bool is_down) { simulator_.get_object_store().set_error_probability(is_down ? 1 : 0); }

  std::vector<std::string> fetch_problems() {
    return wait_for_result<ClusterStatus>(
               [&](auto callback) { session_->call_coordinator(GetClusterStatusRequest{}, 10s, callback); })
        ->problems;
  }

  std::map<std::string, Timestamp> timestamps_;
};

// The segment with the id "lost-0" is destroyed, and each merger has cached a catalog record that still lists it.
class AbandonedIdTest : public IdIndexTest {
 protected:
  void SetUp() override {
    scenario_.has_archive = false;
    start_cluster();
    append_ids("lost");
    append_events();
    wait_until_merged();
    for (Host* merger : list_mergers()) damage_files(*merger, [](std::string& bytes) { bytes.clear(); });
    simulator_.run_for(10s);
    for (Host* merger : list_mergers()) ASSERT_FALSE(read_lost_id(*merger, false));
  }

  void mark_segment_lost() {
    ASSERT_TRUE(call_merger(*list_mergers().back(), AbandonLostSegmentsRequest{layout_.story.id}));
  }

  template <typename Request>
  Result<typename Request::Reply> call_merger(Host& merger, const Request& request) {
    return wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->get_rpc_client().call(merger.get_name() + ":7400", request, 1min, callback); });
  }

  Result<ReadTierReply> read_lost_id(Host& merger, bool includes_lost_ranges) {
    const Timestamp timestamp = timestamps_.at("lost-0");
    return call_merger(
        merger, ReadTierRequest{.story = layout_.story.id,
                                .position = {timestamp},
                                .end = timestamp + 1ns,
                                .max_bytes = kMiB,
                                .includes_lost_ranges = includes_lost_ranges,
                                .selection = {.mode = SelectionMode::kOperationIds, .operation_ids = {"lost-0"}}});
  }
};

TEST_F(AbandonedIdTest, ReadByIdIsDataLossAtEveryMerger) {
  mark_segment_lost();
  for (Host* merger : list_mergers()) {
    const Result<ReadTierReply> reply = read_lost_id(*merger, false);
    ASSERT_FALSE(reply) << merger->get_name();
    EXPECT_EQ(reply.error().code, ErrorCode::kDataLoss);
  }
}

TEST_F(AbandonedIdTest, ReadByIdListsTheLostRangeAtEveryMerger) {
  mark_segment_lost();
  for (Host* merger : list_mergers()) {
    const Result<ReadTierReply> reply = read_lost_id(*merger, true);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(reply->lost_ranges.size(), 1) << merger->get_name();
  }
}

TEST_F(AbandonedIdTest, RetriedReadByIdListsTheLostRangeWithoutEtcd) {
  std::optional<Result<EmptyReply>> marked;
  session_->get_rpc_client().call(list_mergers().back()->get_name() + ":7400",
                                  AbandonLostSegmentsRequest{layout_.story.id}, 1min,
                                  [&](const Result<EmptyReply>& reply) { marked = reply; });
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().abandonment_count > 0; }));
  for (Host* merger : list_mergers()) {
    if (merger != list_mergers().back())
      simulator_.get_network().cut_link(merger->get_name(), SimulatedMetadata::kMachineName);
  }
  ASSERT_TRUE(simulator_.run_until([&] { return marked.has_value(); }));
  EXPECT_FALSE(marked.value());
  for (Host* merger : list_mergers()) {
    Result<ReadTierReply> reply = read_lost_id(*merger, true);
    const Timestamp deadline = simulator_.get_time() + 30s;
    while (!reply && is_retryable(reply.error().code) && simulator_.get_time() < deadline)
      reply = read_lost_id(*merger, true);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(reply->lost_ranges.size(), 1) << merger->get_name();
  }
}

TEST_F(IdIndexTest, AnswersRetriesAndConflictsWithoutTheArchiveAndOneHolder) {
  start_cluster();
  archive_ids("old");
  ASSERT_EQ(list_id_holders().size(), 2);
  set_archive_outage(true);
  stop_host(find_owner());
  EXPECT_LT(append_ids("old"), 100ms);
  std::optional<AppendResult> result;
  writer_->append_event({.payload = "other", .operation_id = "old-7"},
                        [&](const AppendResult& value) { result = value; });
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(result.value().error().code, ErrorCode::kOperationIdConflict);
}

TEST_F(IdIndexTest, HedgesLookupsWhileAHolderIsPaused) {
  disable_filters();
  start_cluster();
  archive_ids("old");
  append_ids("old");
  for (Host* holder : list_id_holders()) {
    simulator_.run_for(10s);
    holder->process->pause();
    EXPECT_LT(append_ids("old"), 50ms);
    EXPECT_LT(append_ids(holder->get_name()), 50ms);
    holder->process->resume();
  }
}

// The other mergers have slow links, over which they need seconds to build the index.
TEST_F(IdIndexTest, ALookupReturnsToTheOnlyLiveHolderAfterItsStall) {
  scenario_.merger_count = 5;
  start_cluster();
  archive_ids("old", 10'000);
  simulator_.run_for(2min);
  const std::vector<Host*> holders = list_id_holders();
  ASSERT_EQ(holders.size(), 2);
  for (Host* merger : list_mergers()) {
    if (std::ranges::count(holders, merger) == 0)
      simulator_.get_network().set_link_faults(merger->get_name(), {.bytes_per_second = 50'000});
  }
  stop_host(*holders[0]);
  simulator_.run_for(5s);
  keeper::MergerCaller mergers(*session_);
  keeper::IdSearcher searcher(*session_, mergers);
  const IdSearch search{{layout_.story.id}, {{compute_id_fingerprint("old-7")}}, {{}, end_}, {{}, end_}};
  holders[1]->process->pause();
  size_t found_count = 0;
  for (int index = 0; index < 3; ++index) {
    searcher.search_story(
        search, [&](const Result<IdSearchResult>& result) { found_count += result ? result->records.size() : 0; });
    simulator_.run_for(200ms);
  }
  holders[1]->process->resume();
  simulator_.run_for(400ms);
  EXPECT_EQ(found_count, 3);
}

TEST_F(IdIndexTest, ABurstOfSearchesDelaysOnlyItsOwnStory) {
  constexpr size_t kBurstSearchCount = 500;
  start_cluster();
  archive_ids("old");
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().job_latency = {20ms, 20ms};
  keeper::MergerCaller mergers(*session_);
  keeper::IdSearcher searcher(*session_, mergers);
  IdSearch search{{layout_.story.id}, std::vector<SearchedId>(1024), {{}, end_}, {{}, end_}};
  search.ids.back().fingerprint = compute_id_fingerprint("old-7");
  size_t found_count = 0;
  for (size_t index = 0; index < kBurstSearchCount; ++index)
    searcher.search_story(search, [&](const Result<IdSearchResult>& result) { found_count += result->records.size(); });
  simulator_.run_for(100ms);
  size_t other_result_count = 0;
  for (uint64_t story = 1; story <= 20; ++story) {
    searcher.search_story({{StoryId{story}}, {SearchedId()}},
                          [&](const Result<IdSearchResult>& result) { other_result_count += result ? 1 : 0; });
  }
  simulator_.run_for(50ms);
  EXPECT_EQ(other_result_count, 20);
  EXPECT_LT(found_count, kBurstSearchCount / 2);
  EXPECT_TRUE(simulator_.run_until([&] { return found_count == kBurstSearchCount; }, 3s));
}

TEST_F(IdIndexTest, AcceptsNewIdsWithoutMergersOnceTheFilterIsLoaded) {
  start_cluster();
  archive_ids("old", 5000);
  restart_keepers();
  append_ids("first");
  simulator_.run_for(1s);
  append_ids("old", 5000);
  for (Host* merger : list_mergers()) stop_host(*merger);
  EXPECT_LT(append_ids("second"), 100ms);
}

TEST_F(IdIndexTest, FindsIdsAfterTheFiltersOfAnIdleStoryAreDropped) {
  start_cluster();
  archive_ids("old");
  simulator_.run_for(11min);
  append_ids("old");
}

TEST_F(IdIndexTest, AnotherMergerAnswersWhileBothHoldersAreDown) {
  options_.repair_after = 1h;
  start_cluster();
  archive_ids("old");
  for (Host* holder : list_id_holders()) stop_host(*holder);
  EXPECT_LT(append_ids("old"), 3s);
}

TEST_F(IdIndexTest, LookupReadsFewSegmentsWhileBothHoldersAreDown) {
  constexpr size_t kSegmentCount = 100;
  options_.repair_after = 1h;
  options_.collect_interval = 1h;
  options_.archive_after = 500ms;
  options_.max_id_upload_interval = 10s;
  start_cluster();
  for (size_t index = 0; index < kSegmentCount; ++index) {
    append_ids(std::to_string(index), 1);
    simulator_.run_for(3s);
  }
  archive_ids("last");
  const auto count_lookup_reads = [this](const std::string& prefix) {
    const size_t initial_count = simulator_.get_object_store().get_read_count();
    append_ids(prefix, 1);
    return simulator_.get_object_store().get_read_count() - initial_count;
  };
  ASSERT_LT(count_lookup_reads("0"), kSegmentCount / 10);
  for (Host* holder : list_id_holders()) stop_host(*holder);
  EXPECT_LT(count_lookup_reads("1"), kSegmentCount / 10);
}

TEST_F(IdIndexTest, ReplacesAnAbsentHolderOfAnIdleStoryUntilItReturns) {
  options_.repair_after = 30s;
  start_cluster();
  archive_ids("old");
  const std::vector<Host*> holders = list_id_holders();
  set_archive_outage(true);
  stop_host(*holders[0]);
  simulator_.run_for(9min);
  EXPECT_LT(append_ids("old"), 100ms);
  ASSERT_EQ(list_id_holders(), holders);
  simulator_.run_for(70s);
  ASSERT_EQ(list_id_holders().size(), 3);

  stop_host(*holders[1]);
  EXPECT_LT(append_ids("old"), 100ms);
  for (Host* holder : holders) holder->restart_time = {};
  EXPECT_TRUE(simulator_.run_until([&] { return list_id_holders() == holders; }, 60s));
}

TEST_F(IdIndexTest, AFormerHolderAnswersUntilTheNewOnesAreComplete) {
  start_cluster();
  archive_ids("old");
  const std::vector<Host*> former_holders = list_id_holders();
  set_archive_outage(true);
  for (Host* holder : former_holders) holder->machine.get_disk().get_faults().hung_pool_name = "id-serve";
  for (int count = 0; count < 60; ++count) cluster_->start_host(NodeRole::kMerger);
  // The ranks depend on the story's random id.
  const auto is_former_holder_chosen = [&] {
    std::vector<NodeStatus> mergers;
    for (const Host* merger : list_mergers())
      mergers.push_back({.node = {.name = merger->get_name()}, .is_live = true});
    return std::ranges::any_of(rank_mergers(layout_.story.id, mergers, 2), [&](const NodeEndpoint& merger) {
      return std::ranges::count(former_holders, merger.name, &Host::get_name) > 0;
    });
  };
  while (is_former_holder_chosen()) cluster_->start_host(NodeRole::kMerger);
  simulator_.run_for(20s);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("operation id index")));
  EXPECT_LT(append_ids("old"), 200ms);
  for (Host* holder : former_holders) holder->machine.get_disk().get_faults().hung_pool_name = {};
  simulator_.run_for(50s);
  EXPECT_THAT(fetch_problems(), Not(Contains(HasSubstr("operation id index"))));
  EXPECT_EQ(list_id_holders().size(), 2);
  EXPECT_THAT(list_id_holders(), Not(Contains(testing::AnyOfArray(former_holders))));
  EXPECT_LT(append_ids("old"), 200ms);
}

// One holder of an index of several pages has lost its disk.
class IdFileCopyTest : public IdIndexTest {
 protected:
  static constexpr size_t kIdCount = 40'000;

  void SetUp() override {
    start_cluster();
    archive_ids("old", kIdCount);
    archive_ids("later");
    source_ = list_id_holders().at(0);
    target_ = list_id_holders().at(1);
    target_->machine.kill_processes();
    for (const std::string& path : list_id_files(*target_)) target_->machine.get_disk().relink_file(path, "", nullptr);
  }

  // Asks only the target, which must answer from its own files.
  size_t count_ids_at_target() {
    IdSearch search{{layout_.story.id}, {}, {{}, end_}, {{}, end_}};
    for (const auto& [operation_id, timestamp] : timestamps_)
      search.ids.push_back({compute_id_fingerprint(operation_id)});
    const Result<FindIdsReply> reply = wait_for_result<FindIdsReply>([&](auto callback) {
      session_->get_rpc_client().call(target_->get_name() + ":7400", FindIdsRequest{{search}}, 10s, callback);
    });
    if (!reply || reply->results.at(0).status != IdSearchStatus::kComplete) return 0;
    EXPECT_EQ(reply->results[0].records.size(), timestamps_.size());
    return reply->results[0].records.size();
  }

  Host* source_ = nullptr;
  Host* target_ = nullptr;
};

TEST_F(IdFileCopyTest, NeedsNoArchive) {
  set_archive_outage(true);
  simulator_.run_for(10s);
  EXPECT_EQ(count_ids_at_target(), timestamps_.size());
}

TEST_F(IdFileCopyTest, ADamagedSourceIsReplacedByTheArchive) {
  for (const std::string& path : list_id_files(*source_))
    source_->machine.get_disk().find_file(path)->damage_end(0, true);
  simulator_.run_for(20s);
  EXPECT_EQ(count_ids_at_target(), timestamps_.size());
}

TEST_F(IdFileCopyTest, AnInterruptedCopyNeverAnswers) {
  set_archive_outage(true);
  source_->machine.get_disk().get_faults().job_latency = {400ms, 400ms};
  const auto has_temporary_file = [&] {
    return testing::Value(target_->machine.get_disk().list_directory("/data/ids-v2"),
                          Contains(testing::EndsWith(".tmp")));
  };
  ASSERT_TRUE(simulator_.run_until(has_temporary_file, 20s));
  simulator_.run_for(600ms);
  stop_host(*source_);
  simulator_.run_for(20s);
  EXPECT_EQ(count_ids_at_target(), 0);
  EXPECT_FALSE(has_temporary_file());
  source_->restart_time = {};
  simulator_.run_for(20s);
  EXPECT_EQ(count_ids_at_target(), timestamps_.size());
}

TEST_F(IdIndexTest, RebuildsTheIndexOfAnIdleStoryThatNoMergerHas) {
  start_cluster();
  archive_ids("old");
  for (Host* merger : list_mergers()) {
    merger->machine.kill_processes();
    for (const std::string& path : list_id_files(*merger)) merger->machine.get_disk().relink_file(path, "", nullptr);
  }
  simulator_.run_for(20s);
  EXPECT_EQ(list_id_holders().size(), 2);
  set_archive_outage(true);
  EXPECT_LT(append_ids("old"), 200ms);
}

TEST_F(IdIndexTest, DividesAnIndexBySizeInto256SlicesWithoutTheArchive) {
  options_.min_sliced_id_count = 1;
  options_.max_ids_per_slice = 2;
  options_.collect_interval = 1min;
  start_cluster();
  archive_ids("old", 2000);
  set_archive_outage(true);
  ASSERT_EQ(get_catalog_record().id_slice_bits, 0);
  simulator_.run_for(3min);
  EXPECT_EQ(get_catalog_record().id_slice_bits, kMaxIdSliceBits);
  EXPECT_LT(append_ids("old", 2000), 1s);
}

TEST_F(IdIndexTest, RebuildsDamagedFilesOfBothHolders) {
  start_cluster();
  archive_ids("old");
  archive_ids("later");
  for (Host* holder : list_id_holders()) {
    ASSERT_EQ(list_id_files(*holder).size(), 2);
    holder->machine.get_disk().find_file(list_id_files(*holder).front())->damage_end(0, true);
  }
  EXPECT_LT(append_ids("old"), 1s);
}

TEST_F(IdIndexTest, FreesTheIdsOfSegmentsThatAreGivenUp) {
  scenario_.has_archive = false;
  start_cluster();
  append_ids("lost");
  append_events();
  wait_until_merged();
  for (Host* merger : list_mergers()) damage_files(*merger, [](std::string& bytes) { bytes.clear(); });
  simulator_.run_for(10s);
  ASSERT_TRUE(wait_for_result<EmptyReply>([&](auto callback) {
    session_->get_rpc_client().call(layout_.mergers.back().address, AbandonLostSegmentsRequest{layout_.story.id}, 20s,
                                    callback);
  }));
  timestamps_.clear();
  append_ids("lost");
  for (const auto& [operation_id, timestamp] : timestamps_) ASSERT_GE(timestamp, end_);
  append_events();
  wait_until_merged();
  append_ids("lost");
}

TEST_F(IdIndexTest, KeepsOldIdsThroughAPowerLoss) {
  start_cluster();
  for (int round = 0; round < 3; ++round) {
    archive_ids(std::to_string(round));
    simulator_.run_for(2min);
  }
  for (Host* merger : list_mergers()) merger->machine.cut_power();
  set_archive_outage(true);
  simulator_.run_for(10s);
  for (int round = 0; round < 3; ++round) EXPECT_LT(append_ids(std::to_string(round)), 100ms);
}

// With the default intervals, a holder buffers ids for a minute.
class BufferedIdTest : public IdIndexTest {
 protected:
  static constexpr int kRoundCount = 10;

  void SetUp() override {
    options_ = {.merge_after = 500ms};
    disable_filters();
    start_cluster();
    for (int round = 0; round < kRoundCount; ++round) {
      append_ids(std::to_string(round));
      append_events();
      wait_until_merged();
    }
    ASSERT_THAT(list_id_holders(), testing::IsEmpty());
    set_archive_outage(true);
  }

  void expect_duplicates(Duration max_duration) {
    for (int round = 0; round < kRoundCount; ++round) EXPECT_LT(append_ids(std::to_string(round)), max_duration);
  }
};

TEST_F(BufferedIdTest, AnswersRetriesAndThenBecomesOneFile) {
  expect_duplicates(100ms);
  simulator_.run_for(62s);
  ASSERT_EQ(list_id_holders().size(), 2);
  for (Host* holder : list_id_holders()) EXPECT_EQ(list_id_files(*holder).size(), 1);
  expect_duplicates(100ms);
}

TEST_F(BufferedIdTest, AnswersRetriesAfterARestartOfAllMergers) {
  for (Host* merger : list_mergers()) merger->process->kill();
  simulator_.run_for(1s);
  expect_duplicates(3s);
}

TEST_F(BufferedIdTest, ALargeSegmentIsWrittenAtOnceWithTheBufferedIds) {
  append_ids("large", 10'000);
  append_events();
  wait_until_merged();
  simulator_.run_for(1s);
  EXPECT_EQ(list_id_holders().size(), 2);
  expect_duplicates(100ms);
  append_ids("large", 10'000);
}

TEST_F(IdIndexTest, RemovesTheFilesOfADeletedStory) {
  start_cluster();
  archive_ids("old");
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 1min, callback);
  }));
  simulator_.run_for(2min);
  EXPECT_THAT(list_id_holders(), testing::IsEmpty());
}

TEST_F(IdIndexTest, DeletesIdFilesOfVersion1) {
  options_.collect_interval = 20s;
  start_cluster();
  auto& objects = simulator_.get_object_store().get_objects();
  objects[fmt::format("ids-v1/stories/{:016x}", layout_.story.id.value)] = "";
  objects[fmt::format("ids-v1/{:016x}/0-1.run", layout_.story.id.value)] = "run";
  archive_ids("old");
  simulator_.run_for(1min);
  EXPECT_THAT(objects, Not(Contains(testing::Key(HasSubstr("ids-v1")))));
}

TEST_F(IdIndexTest, DividesALargeStoryIntoSlices) {
  scenario_.merger_count = 9;
  options_.min_sliced_id_count = 500;
  options_.ids_per_second_per_slice = 1;
  disable_filters();
  start_cluster();
  int round_count = 0;
  for (; round_count < 100; ++round_count) {
    append_ids(std::to_string(round_count));
    EXPECT_LT(append_ids(std::to_string(round_count / 2)), 100ms);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(get_catalog_record().id_slice_bits, 3);
  EXPECT_GT(list_id_holders().size(), 4);
  archive_ids("last");
  restart_keepers();
  set_archive_outage(true);
  stop_host(find_owner());
  for (int round = 0; round < round_count; ++round) EXPECT_LT(append_ids(std::to_string(round)), 100ms);
}

TEST_F(IdIndexTest, OpenShardOfADeletedStoryStoresNoIdAgain) {
  start_cluster();
  archive_ids("old");
  append_ids("old");  // The leader learns the mergers' addresses.
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) simulator_.get_network().cut_link("coordinator-0", host.get_name());
  }
  delete_story(*session_, kStoryPath, 10s, [](const Result<void>&) {});
  while (!get_catalog_record().is_deleted()) simulator_.run_for(1s);
  for (int index = 0; index < 20; ++index) {
    const std::string operation_id = fmt::format("old-{}", index);
    std::optional<AppendResult> result;
    writer_->append_event({.operation_id = operation_id}, 1s, [&](AppendResult value) { result = std::move(value); });
    simulator_.run_for(5s);
    if (const AppendResult& appended = result.value()) {
      ASSERT_EQ(appended->timestamp, timestamps_.at(operation_id));
    }
  }
}

}  // namespace
}  // namespace storylog::simulation
