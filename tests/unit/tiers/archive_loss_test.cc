// What clients get when the archive loses an object after its grace period.
#include "client/admin_operations.h"
#include "client/read/range_reader.h"
#include "merger/files/pack_key.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using testing::HasSubstr;

class ArchiveLoss : public ArchiveCluster {
 protected:
  Result<std::vector<std::string>> replay_chronicle(const ReplayOptions& options = {}) {
    RangeReader reader(*session_, std::vector<std::string>{"project"}, options);
    std::vector<std::string> payloads;
    while (true) {
      const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      if (!batch) return batch.error();
      for (const Event& event : batch->events) payloads.emplace_back(event.payload);
      if (batch->verdict) return payloads;
    }
  }

  void append_to_story(const std::string& path) {
    StoryWriter writer(*session_, path, StoryWriterOptions{});
    std::optional<AppendResult> result;
    writer.append_event({path}, [&](const AppendResult& appended) { result = appended; });
    ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }));
    ASSERT_TRUE(result.value()) << result.value().error().message;
  }
};

TEST_F(ArchiveLoss, LostManifestCostsNoReadAndIsRestoredAfterTheGracePeriod) {
  options_.archive_after = 10ms;
  options_.scrub_interval = 20s;
  options_.permanent_pack_bytes = 1;
  start_cluster();
  while (get_catalog_record().extents.empty() || get_catalog_record().extents.front().level == 0) {
    append_events(1);
    simulator_.run_for(1s);
  }
  wait_until_archived();
  const std::string key = get_object_key();
  const std::string content = objects_.at(key);
  const std::string summary_key = make_summary_key(get_catalog_record().extents.front());
  objects_.erase(summary_key);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(summary_key); }));

  store_.set_full(true);
  objects_.at(key).front() ^= 1;
  restart_nodes();
  expect_all_events(Tier::kArchive);
  objects_.erase(key);
  restart_nodes();
  list_mergers().front()->process->pause();
  expect_all_events(Tier::kArchive);
  list_mergers().front()->process->resume();

  store_.set_full(false);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(key); }));
  EXPECT_EQ(objects_.at(key), content);
  wait_for_problems(testing::IsEmpty());
}

TEST_F(ArchiveLoss, LostObjectFailsOnlyTheRetriesOfItsOwnGeneratedIds) {
  start_cluster();
  simulator_.run_for(10s);
  const Timestamp lost_timestamp = append_ids({"lost"}).at(0)->timestamp;
  append_events();
  const std::string generated_id(decode_event_record(expected_records_.data()).operation_id);
  wait_until_archived();
  const std::string summary_key = make_summary_key(get_catalog_record().extents.at(0));
  objects_.erase(summary_key);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(summary_key); }));
  const Timestamp timestamp = append_ids({"kept"}).at(0)->timestamp;
  append_events();
  wait_until_archived();
  erase_objects(get_object_key());
  remove_id_files();
  restart_nodes();
  const std::vector<AppendResult> results = append_ids({"new", generated_id, "kept", "newer"});
  ASSERT_TRUE(results.at(0) && results.at(2) && results.at(3));
  EXPECT_FALSE(results.at(0)->duplicate);
  EXPECT_EQ(results.at(2)->timestamp, timestamp);
  ASSERT_FALSE(results.at(1));
  EXPECT_THAT(results.at(1).error().message, HasSubstr("unreadable range"));
  EXPECT_EQ(append_ids({generated_id}).at(0).error().code, ErrorCode::kDataLoss);
  // The summary has all that the retry of an indexed id needs.
  EXPECT_EQ(append_ids({"lost"}).at(0)->timestamp, lost_timestamp);
}

// The parameter is whether the later event is in a request of its own.
struct SpooledArchiveLoss : ArchiveLoss, testing::WithParamInterface<bool> {};

TEST_P(SpooledArchiveLoss, NoEventOvertakesOneWhoseIdCannotBeChecked) {
  start_cluster();
  simulator_.run_for(10s);
  append_events();
  const std::string generated_id(decode_event_record(expected_records_.data()).operation_id);
  wait_until_archived();
  erase_objects(get_object_key());
  restart_nodes();
  StoryWriterOptions options;
  options.shares_deadline = options.waits_for_reopening = true;
  options.should_stop = [](ErrorCode code) { return code == ErrorCode::kDataLoss; };
  StoryWriter writer(*session_, kStoryPath, options);
  std::map<std::string, AppendResult> results;
  const auto append_id = [&](const std::string& id) {
    writer.append_event({.operation_id = id}, [&, id](const AppendResult& result) { results.emplace(id, result); });
  };
  append_id("first");
  ASSERT_TRUE(simulator_.run_until([&] { return results.size() == 1; }));
  append_id("earlier");
  append_id(generated_id);
  if (GetParam()) {
    writer.flush_events();
    simulator_.run_for(10us);
  }
  append_id("later");
  writer.flush_events();
  ASSERT_TRUE(simulator_.run_until([&] { return results.size() == 4; }));
  EXPECT_TRUE(results.at("earlier"));
  ASSERT_FALSE(results.at(generated_id));
  EXPECT_EQ(results.at(generated_id).error().code, ErrorCode::kDataLoss);
  EXPECT_FALSE(results.at("later"));
  EXPECT_FALSE(append_ids({"later"}).at(0)->duplicate);
}

INSTANTIATE_TEST_SUITE_P(Requests, SpooledArchiveLoss, testing::Bool());

TEST_F(ArchiveLoss, DamagedBlockFailsNoRetryOfAGeneratedIdInALaterBlockOfItsPack) {
  options_.archive_after = 2min;
  start_cluster();
  append_events(100, 16 * kKiB, false);
  const std::string damaged_id(decode_event_record(expected_records_.data()).operation_id);
  simulator_.run_for(1min);
  const size_t offset = expected_records_.size();
  append_events(100, 16 * kKiB, false);
  const EventView event = decode_event_record(expected_records_.data() + offset);
  simulator_.run_for(1min);
  wait_until_archived();
  ASSERT_EQ(get_catalog_record().extents.size(), 1);
  objects_.at(get_object_key()).front() ^= 1;
  restart_nodes();
  // These retries have other payloads, so an original that is found is a conflict.
  const std::vector<AppendResult> results = append_ids({damaged_id, std::string(event.operation_id)});
  EXPECT_EQ(results.at(0).error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(results.at(1).error().code, ErrorCode::kOperationIdConflict) << results.at(1).error().message;
}

TEST_F(ArchiveLoss, LostRegistryObjectsCostNothingWhileAMergerIsStopped) {
  start_cluster();
  simulator_.run_for(30s);
  ASSERT_GT(count_archive_objects(), 0);
  erase_packs();
  Host& stopped_merger = *list_mergers().front();
  stopped_merger.restart_time = simulator_.get_time() + 1h;
  restart_nodes();

  const std::vector<std::string> paths = {"project/a", "project/b"};
  for (const std::string& path : paths) append_to_story(path);
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  const Result<std::vector<std::string>> payloads = replay_chronicle({.skip_expired = true});
  ASSERT_TRUE(payloads) << payloads.error().message;
  EXPECT_EQ(*payloads, paths);
  EXPECT_FALSE(stopped_merger.process->is_alive());
}

TEST_F(ArchiveLoss, LostRegistryObjectsCostNothing) {
  start_cluster();
  for (const char* path : {"project/deleted", "project/reused", "project/a"}) {
    ASSERT_TRUE(wait_for_result<StorySummary>(
        [&](auto callback) { session_->call_coordinator(CreateStoryRequest{path}, 1min, callback); }));
  }
  for (const char* path : {"project/deleted", "project/reused"}) {
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, path, 10s, callback); }));
  }
  ASSERT_TRUE(wait_for_result<StorySummary>(
      [&](auto callback) { session_->call_coordinator(CreateStoryRequest{"project/reused"}, 1min, callback); }));
  simulator_.run_for(30s);
  const Timestamp start = session_->estimate_cluster_time();
  ASSERT_GT(count_archive_objects(), 0);
  erase_packs();
  restart_nodes();

  for (const char* path : {"project/a", "project/reused", "project/new"}) append_to_story(path);
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  const std::vector<std::string> expected_payloads = {"project/a", "project/reused", "project/new"};
  EXPECT_EQ(*replay_chronicle({.skip_expired = true}), expected_payloads);
  EXPECT_EQ(replay_chronicle({.start = start}).error().code, ErrorCode::kExpired);
  const Timestamp later_start = session_->estimate_cluster_time() + 1s;
  simulator_.run_for(2s);
  append_to_story("project/a");
  simulator_.run_for(30s);
  erase_packs();
  restart_nodes();
  const Timestamp last_start = session_->estimate_cluster_time();
  simulator_.run_for(1s);
  append_to_story("project/new");
  EXPECT_EQ(*replay_chronicle({.start = last_start}), std::vector<std::string>{"project/new"});
  EXPECT_EQ(replay_chronicle({.start = later_start}).error().code, ErrorCode::kDataLoss);
}

// The abandoned attempt overwrites the pack late in the grace period, and a power loss then truncates it.
TEST_F(ArchiveLoss, LatePutBeforeAPowerLossCostsNoEvent) {
  options_.archive_grace = 20s;
  start_cluster();
  simulator_.run_for(1min);
  store_.set_abandons_puts(true);
  append_events();
  std::string key;
  ASSERT_TRUE(simulator_.run_until([&] {
    for (const auto& object : objects_) {
      if (object.first.starts_with(make_pack_prefix(layout_.story.id)) && object.first.ends_with(".pack"))
        key = object.first;
    }
    return !key.empty();
  }));
  simulator_.run_for(options_.archive_grace * 7 / 4);
  objects_.at(key).clear();
  wait_until_archived();
  restart_nodes();
  expect_all_events();
}

}  // namespace
}  // namespace storylog::simulation
