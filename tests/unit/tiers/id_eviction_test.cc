// The id index of an idle story leaves the mergers' disks, answers from the archive, and returns.
#include "client/admin_operations.h"
#include "merger/files/pack_key.h"
#include "schema/merger_messages.h"
#include "simulation/harness/metadata_loss.h"
#include "storage/id_file/id_objects.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using testing::IsEmpty;

class IdEviction : public ArchiveCluster {
 protected:
  static constexpr Duration kIdleDuration = 40s;

  IdEviction() {
    options_.evict_ids_after = kIdleDuration;
    options_.collect_interval = 1s;
    options_.scrub_interval = 24h;
    scenario_.node_options.keeper.id_filter_bytes = 1;  // Every id needs a lookup.
  }

  // An id that was appended before must get its original timestamp, and no other may be a duplicate.
  void append_range(size_t first_number, size_t id_count) {
    std::vector<std::string> operation_ids;
    for (size_t index = 0; index < id_count; ++index)
      operation_ids.push_back(fmt::format("id-{}", first_number + index));
    for (const AppendResult& result : append_ids(operation_ids)) {
      ASSERT_TRUE(result) << result.error().message;
      const auto [original, is_new] = timestamps_.try_emplace(result->operation_id, result->timestamp);
      ASSERT_EQ(result->timestamp, original->second) << result->operation_id;
      ASSERT_EQ(result->duplicate, !is_new) << result->operation_id;
    }
  }

  void archive_range(size_t first_number, size_t id_count) {
    append_range(first_number, id_count);
    append_events(1);
    wait_until_archived();
  }

  size_t count_local_files(std::string_view suffix) {
    size_t file_count = 0;
    for (Host* merger : list_mergers()) {
      for (const std::string& name : merger->machine.get_disk().list_directory("/data/ids-v2"))
        file_count += name.starts_with(fmt::format("{:016x}", layout_.story.id.value)) && name.ends_with(suffix);
    }
    return file_count;
  }

  std::vector<std::string> list_id_keys() {
    std::vector<std::string> keys;
    for (const auto& [key, content] : objects_) {
      if (key.starts_with(make_id_object_prefix(layout_.story.id))) keys.push_back(key);
    }
    return keys;
  }

  void wait_until_evicted() {
    for (int attempt = 0; count_local_files(".ids") > 0 || count_local_files(".evicted") < 2; ++attempt) {
      ASSERT_LT(attempt, 150);
      simulator_.run_for(1s);
    }
  }

  void start_and_evict_ids(size_t id_count = 500, const StorySettings& settings = {}) {
    start_cluster(settings);
    archive_range(0, id_count);
    wait_until_evicted();
  }

  // A rebuild of the index then fails.
  void make_packs_unreadable() {
    for (const auto& [key, content] : objects_) {
      if (key.starts_with(fmt::format("packs/{:016x}", layout_.story.id.value)))
        store_.get_unreadable_keys().insert(key);
    }
  }

  void fill_merger_disks() {
    for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().max_available_bytes = 16 * kMiB;
  }

  std::map<std::string, Timestamp> timestamps_;
};

TEST_F(IdEviction, AnswersFromTheArchiveAndThenWithoutIt) {
  start_and_evict_ids();
  make_packs_unreadable();
  const Timestamp start_time = simulator_.get_time();
  append_range(490, 20);
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
  simulator_.run_for(10s);
  EXPECT_EQ(count_local_files(".evicted"), 0);
  store_.set_error_probability(1);
  append_range(0, 600);
}

TEST_F(IdEviction, FindsEveryIdWhileNoDownloadIsPossible) {
  start_and_evict_ids(30'000);
  make_packs_unreadable();
  fill_merger_disks();
  for (size_t number = 0; number < 30'000; number += 100) append_range(number, 1);
  append_range(0, 30'000);
  EXPECT_EQ(count_local_files(".ids"), 0);
}

TEST_F(IdEviction, FindsIdsThatOverflowFarFromTheirHomeBlock) {
  std::vector<size_t> numbers;
  std::vector<std::string> operation_ids;
  for (size_t number = 0; numbers.size() < 2000; ++number) {
    std::string operation_id = fmt::format("id-{}", number);
    if (make_id_key(compute_id_fingerprint(operation_id)) >> 58 != 0) continue;
    numbers.push_back(number);
    operation_ids.push_back(std::move(operation_id));
  }
  start_cluster();
  for (const AppendResult& result : append_ids(operation_ids)) timestamps_[result->operation_id] = result->timestamp;
  archive_range(numbers.front(), 1);
  wait_until_evicted();
  make_packs_unreadable();
  fill_merger_disks();
  for (size_t index = 0; index < numbers.size(); index += 20) append_range(numbers[index], 1);
}

TEST_F(IdEviction, KeepsTheFilesOfAStoryThatIsOnlySearched) {
  start_cluster();
  archive_range(0, 50);
  for (int round = 0; round < 10; ++round, simulator_.run_for(kIdleDuration / 2)) append_range(0, 1);
  store_.set_error_probability(1);
  append_range(0, 50);
}

TEST_F(IdEviction, KeepsTheFilesWhileTheArchiveRefusesWrites) {
  options_.max_id_upload_interval = 10s;
  start_cluster();
  archive_range(0, 50);
  store_.set_full(true);
  erase_objects("ids/");
  simulator_.run_for(3 * kIdleDuration);
  EXPECT_EQ(count_local_files(".evicted"), 0);
  store_.set_full(false);
  wait_until_evicted();
  append_range(0, 60);
}

TEST_F(IdEviction, RestartedMergersNeitherRebuildNorDownloadIt) {
  start_and_evict_ids();
  make_packs_unreadable();
  restart_nodes();
  simulator_.run_for(kIdleDuration / 2);
  EXPECT_EQ(count_local_files(".ids"), 0);
  append_range(490, 20);
}

TEST_F(IdEviction, NewHoldersAdoptTheArchivedFiles) {
  start_and_evict_ids();
  make_packs_unreadable();
  remove_id_files();
  restart_nodes();
  wait_until_evicted();
  append_range(490, 20);
}

TEST_F(IdEviction, RepeatedUseLeavesOnlyTheNewestCopy) {
  start_and_evict_ids();
  for (size_t round = 1; round <= 3; ++round) {
    archive_range(500 * round - 10, 510);
    wait_until_evicted();
  }
  simulator_.run_for(20s);
  EXPECT_EQ(2 * list_id_keys().size(), count_local_files(".evicted"));
  EXPECT_LE(list_id_keys().size(), 2);
  make_packs_unreadable();
  append_range(0, 2100);
}

TEST_F(IdEviction, RebuildsMissingObjects) {
  start_and_evict_ids();
  erase_objects("ids/");
  append_range(0, 510);
}

TEST_F(IdEviction, RebuildsAndReplacesDamagedObjects) {
  start_and_evict_ids();
  const std::vector<std::string> keys = list_id_keys();
  for (const std::string& key : keys) {
    if (!objects_.at(key).empty()) objects_.at(key).at(20) ^= 1;
  }
  append_range(0, 500);
  wait_until_evicted();
  make_packs_unreadable();
  append_range(0, 510);
}

TEST_F(IdEviction, RebuildsObjectsThatStayUnreadable) {
  start_and_evict_ids();
  for (const std::string& key : list_id_keys()) store_.get_unreadable_keys().insert(key);
  append_range(0, 510);
}

TEST_F(IdEviction, AnOutageDelaysAppendsAndCausesNoRebuild) {
  start_and_evict_ids();
  make_packs_unreadable();
  store_.set_error_probability(1);
  session_->schedule_task(8s, [this] { store_.set_error_probability(0); });
  append_range(490, 20);
}

TEST_F(IdEviction, EvictsEachSliceOfADividedIndex) {
  options_.min_sliced_id_count = 1;
  options_.max_ids_per_slice = 200;
  start_and_evict_ids();
  ASSERT_GT(get_catalog_record().id_slice_bits, 0);
  simulator_.run_for(kIdleDuration);
  for (const std::string& key : list_id_keys()) EXPECT_THAT(key, testing::Not(testing::HasSubstr("-0-0-0000")));
  make_packs_unreadable();
  append_range(0, 510);
}

TEST_F(IdEviction, DeletesTheObjectsOfADeletedStory) {
  start_and_evict_ids();
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 1min, callback);
  }));
  simulator_.run_for(1min);
  EXPECT_THAT(list_id_keys(), IsEmpty());
  EXPECT_EQ(count_local_files(""), 0);
}

TEST_F(IdEviction, DeletesExpiredObjects) {
  start_and_evict_ids(500, {.retention = 3min});
  simulator_.run_for(4min);
  EXPECT_THAT(list_id_keys(), IsEmpty());
  EXPECT_EQ(count_local_files(""), 0);
}

class IdEvictionWithLosses : public IdEviction {
 protected:
  static constexpr size_t kIdsPerPack = 20;

  // Returns the keys of the packs, of which the first ones are below a manifest.
  std::vector<std::string> start_and_evict_packs(size_t pack_count) {
    options_.permanent_pack_bytes = 1;
    start_cluster();
    std::vector<std::string> keys;
    for (size_t index = 0; index < pack_count; ++index) {
      append_range(index * kIdsPerPack, kIdsPerPack);
      end_ = timestamps_.at(fmt::format("id-{}", (index + 1) * kIdsPerPack - 1)) + 1ns;
      wait_until_archived();
    }
    wait_until_evicted();
    for (const auto& [key, content] : objects_) {
      const std::optional<Extent> pack = parse_pack_key(key);
      if (pack && pack->pack_story == layout_.story.id && pack->level == 0 && key.ends_with(kPackSuffix))
        keys.push_back(key);
    }
    return keys;
  }

  Result<EmptyReply> accept_loss(std::vector<std::string> object_keys, Duration timeout = 2min) {
    return wait_for_result<EmptyReply>([&](auto callback) {
      session_->call_coordinator(AcceptStoryLossRequest{.path = kStoryPath, .object_keys = object_keys}, timeout,
                                 callback);
    });
  }

  void forget_ids_of_pack(const std::string& key) {
    const Extent pack = parse_pack_key(key).value();
    ASSERT_GT(
        std::erase_if(timestamps_, [&](const auto& id) { return pack.start <= id.second && id.second < pack.end; }), 0);
  }

  // Retries all ids from the holders' files, from evicted ones, from adopted ones, and after a rebuild.
  void retry_ids_in_each_state(size_t id_count) {
    ASSERT_NO_FATAL_FAILURE(append_range(0, id_count));
    ASSERT_NO_FATAL_FAILURE(wait_until_evicted());
    ASSERT_NO_FATAL_FAILURE(append_range(0, id_count));
    remove_id_files();
    restart_nodes();
    ASSERT_NO_FATAL_FAILURE(append_range(0, id_count));
    erase_objects("ids/");
    remove_id_files();
    restart_nodes();
    append_range(0, id_count);
  }
};

TEST_F(IdEvictionWithLosses, NamedObjectBelowAManifestFreesOnlyItsIds) {
  const std::string key = start_and_evict_packs(40).at(3);
  ASSERT_GT(get_catalog_record().extents.front().level, 0);
  objects_.erase(key);
  ASSERT_TRUE(accept_loss({key}));
  forget_ids_of_pack(key);
  retry_ids_in_each_state(40 * kIdsPerPack);
}

TEST_F(IdEvictionWithLosses, NamedObjectWithADamagedBlockFreesOnlyItsIds) {
  const std::string key = start_and_evict_packs(40).at(3);
  objects_.at(key).front() ^= 1;
  ASSERT_TRUE(accept_loss({key}));
  forget_ids_of_pack(key);
  retry_ids_in_each_state(40 * kIdsPerPack);
}

TEST_F(IdEvictionWithLosses, LossOfTheCopiesAndOfAPackWithItsSummaryCanBeAccepted) {
  const std::string key = start_and_evict_packs(40).at(3);
  erase_objects("ids/");
  erase_objects(key.substr(0, key.rfind('.')));
  EXPECT_THAT(append_ids({"new"}).at(0).error().message, testing::HasSubstr("accept-loss"));
  ASSERT_TRUE(accept_loss({}));
  forget_ids_of_pack(key);
  retry_ids_in_each_state(40 * kIdsPerPack);
}

TEST_F(IdEvictionWithLosses, AcceptanceFailsWhileItCannotCheckANamedObject) {
  const std::vector<std::string> keys = start_and_evict_packs(40);
  for (const std::string& key : {keys.at(3), keys.back()}) {
    objects_.erase(key);
    store_.set_error_probability(1);
    EXPECT_FALSE(accept_loss({key}, 20s)) << key;
    store_.set_error_probability(0);
    ASSERT_TRUE(accept_loss({key}));
    EXPECT_EQ(get_catalog_record().lost_through, parse_pack_key(key)->end);
  }
}

TEST_F(IdEvictionWithLosses, IdsOutlastTheLossOfAllDisks) {
  start_and_evict_packs(3);
  MetadataLoss loss(simulator_, *cluster_);
  loss.destroy_metadata(100ms, true);
  for (Host& host : cluster_->get_hosts()) {
    host.machine.cut_power();
    host.machine.get_disk().wipe();
  }
  ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }, 5min));
  simulator_.run_for(1min);
  retry_ids_in_each_state(4 * kIdsPerPack);
}

TEST_F(IdEviction, ExpiredPartOfACopyFreesOnlyItsIds) {
  start_cluster({.retention = 5min});
  archive_range(0, 100);
  simulator_.run_for(3min);
  archive_range(100, 100);
  wait_until_evicted();
  simulator_.run_for(timestamps_.at("id-99") + 310s - simulator_.get_time());
  const auto append_other_payload = [this](const char* operation_id) {
    std::optional<AppendResult> result;
    writer_->append_event({.payload = "other", .operation_id = operation_id},
                          [&](const AppendResult& value) { result = value; });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  };
  const AppendResult reused = append_other_payload("id-0");
  ASSERT_TRUE(reused && !reused->duplicate);
  EXPECT_EQ(append_other_payload("id-100").error().code, ErrorCode::kOperationIdConflict);
  simulator_.run_for(kIdleDuration);
  wait_until_evicted();
  EXPECT_EQ(append_other_payload("id-0")->timestamp, reused->timestamp);
  append_range(100, 100);
}

TEST_F(IdEviction, DeletesAnInterruptedUploadOnceItIsCovered) {
  start_and_evict_ids();
  const IdFile interrupted{.slice = {layout_.story.id},
                           .range = {Timestamp(), end_ - 1ns},
                           .nonce = 7,
                           .id_count = 1,
                           .home_block_count = 1,
                           .block_count = 2 * kBlocksPerIdObject};
  const std::vector<std::string> keys = list_id_keys();
  objects_[make_id_object_key(interrupted, 1)] = "part";
  simulator_.run_for(20s);
  EXPECT_EQ(list_id_keys(), keys);
}

}  // namespace
}  // namespace storylog::simulation
