// Deleted stories leave the metadata store, and every answer stays the same.
#include "archive_reader/archive_replay.h"
#include "client/read/range_reader.h"
#include "coordinator/stories/story_cache.h"
#include "merger/catalog/catalog.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/pack_key.h"
#include "metadata/retired_stories.h"
#include "recovery/metadata_image.h"
#include "schema/creation_messages.h"
#include "schema/protocol/story_state_messages.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class StoryRetirement : public ArchiveCluster {
 protected:
  StoryRetirement() { options_.retirement_interval_count = 8; }

  template <typename Request>
  Result<typename Request::Reply> call_coordinator(const Request& request) {
    return wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 30s, callback); });
  }

  bool has_key(const std::string& key) { return !simulator_.get_metadata().list_keys(key).entries.empty(); }
  bool has_keys(StoryId story) { return has_key(make_story_path_key(story)) || has_key(make_catalog_key(story)); }

  void delete_story(StoryId story) { ASSERT_TRUE(call_coordinator(DeleteStoryRequest{kStoryPath, story})); }

  void wait_until_retired(StoryId story) {
    for (int attempt = 0; has_keys(story); ++attempt) {
      ASSERT_LT(attempt, 600);
      simulator_.run_for(1s);
    }
  }

  StoryId recreate_story() {
    EXPECT_TRUE(call_coordinator(CreateStoryRequest{kStoryPath}));
    return call_coordinator(ResolveStoryRequest{kStoryPath})->layout.story.id;
  }

  template <typename T>
  static std::string describe_result(const Result<T>& result) {
    return result ? "success" : result.error().message;
  }

  std::string replay_source(const std::string& source, Timestamp start, std::optional<TimeBound> end = {}) {
    SimulatedProcess& process = simulator_.start_process(fmt::format("reader-{}", ++reader_count_));
    RangeReader reader(process.emplace<Session>(process, cluster_->get_coordinators()), std::vector{source},
                       ReplayOptions{.start = start, .end = end.value_or(Now{})});
    Result<EventBatch> batch = EventBatch();
    while (batch && !batch->verdict)
      batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
    return batch ? "success" : std::string(get_error_name(batch.error().code));
  }

  std::string replay_archive(const std::string& source, Timestamp start, std::optional<TimeBound> end = {}) {
    const auto scan = start_archive_replay(store_, {source}, {.start = start}, end, start);
    Result<EventBatch> batch = scan ? Result<EventBatch>(EventBatch()) : scan.error();
    while (batch && !batch->verdict) batch = (*scan)->read_batch();
    return batch ? "success" : std::string(get_error_name(batch.error().code));
  }

  // `later_time` follows the deletion.
  std::vector<std::string> collect_answers(Timestamp later_time) {
    const StoryId story = layout_.story.id;
    const Timestamp start = layout_.story.created_at;
    return {describe_result(call_coordinator(ResolveStoryRequest{kStoryPath})),
            describe_result(call_coordinator(ResolveStoryRequest{kStoryPath, /*creates_if_missing=*/true})),
            describe_result(call_coordinator(ResolveStoryRequest{.path = kStoryPath, .expected_story = story})),
            describe_result(call_coordinator(ResolveStoryRequest{"project/absent"})),
            describe_result(call_coordinator(DescribeStoryRequest{kStoryPath})),
            describe_result(call_coordinator(DeleteStoryRequest{kStoryPath, story})),
            describe_result(call_coordinator(SetRetentionRequest{kStoryPath, 1h})),
            describe_result(call_coordinator(CreateStoryRequest{.path = kStoryPath, .change_count = 0})),
            call_coordinator(GetStoryRequest{story})->status.is_deleted ? "deleted" : "live",
            describe_result(wait_for_result<GetStoryStateReply>([&](auto callback) {
              const Address& keeper = layout_.routes.front().keepers.front().address;
              session_->get_rpc_client().call(keeper, GetStoryStateRequest{kStoryPath, story}, 10s, callback);
            })),
            std::to_string(call_coordinator(GetChangeCountRequest{ChangeTarget::kStory, kStoryPath})->change_count),
            replay_source(kStoryPath, start),
            replay_source("project", start),
            replay_source("project", later_time),
            replay_archive(kStoryPath, start),
            replay_archive("project", start)};
  }

  int reader_count_ = 0;
};

TEST_F(StoryRetirement, ChangesNoAnswer) {
  scenario_.coordinator_count = 3;
  start_and_archive_events();
  const std::string object_key = make_archive_key(get_catalog_record().extents.at(0));
  delete_story(layout_.story.id);
  simulator_.run_for(20s);
  const Timestamp later_time = session_->estimate_cluster_time() - 15s;
  const std::vector<std::string> answers = collect_answers(later_time);
  EXPECT_THAT(std::span(answers).last(5), testing::ElementsAre("EXPIRED", "EXPIRED", "success", "EXPIRED", "EXPIRED"));
  ASSERT_TRUE(has_key(make_story_key(kStoryPath)));

  wait_until_retired(layout_.story.id);
  simulator_.run_for(5s);
  EXPECT_FALSE(objects_.contains(object_key));
  EXPECT_EQ(collect_answers(later_time), answers);
  restart_nodes();
  EXPECT_EQ(collect_answers(later_time), answers);
  simulator_.run_for(2min);
  EXPECT_FALSE(has_keys(layout_.story.id) || has_key(make_story_key(kStoryPath)));
}

TEST_F(StoryRetirement, LongCollectIntervalCausesNoPolling) {
  options_.retirement_interval_count = MergerOptions().retirement_interval_count;
  options_.collect_interval = 100 * 24h;
  start_cluster();
  const auto count_reads = [this] {
    uint64_t read_count = 0;
    for (const auto& [key, traffic] : simulator_.get_metadata().get_traffic()) read_count += traffic.read_count;
    return read_count;
  };
  const uint64_t initial_count = count_reads();
  simulator_.run_for(20s);
  EXPECT_LT(count_reads() - initial_count, 2000U);
}

TEST_F(StoryRetirement, LaterStoryOfThePathStartsAtTheDeletion) {
  start_and_archive_events();
  delete_story(layout_.story.id);
  wait_until_retired(layout_.story.id);
  const StoryId second = recreate_story();
  EXPECT_EQ(replay_source(kStoryPath, layout_.story.created_at), "EXPIRED");
  EXPECT_EQ(call_coordinator(GetChangeCountRequest{ChangeTarget::kStory, kStoryPath})->change_count, 3);

  delete_story(second);
  const StoryId third = recreate_story();
  wait_until_retired(second);
  EXPECT_TRUE(call_coordinator(GetStoryRequest{second})->status.is_deleted);
  EXPECT_TRUE(call_coordinator(GetStoryRequest{third})->layout);
}

TEST_F(StoryRetirement, CacheThatHasMissedARetirementCreatesNoStoryForALateWriter) {
  start_cluster();
  SimulatedProcess& process = simulator_.start_process("lagging");
  StoryCache& cache = process.emplace<StoryCache>(process, process.get_metadata());
  ASSERT_TRUE(simulator_.run_until([&] { return cache.is_loaded(); }));
  simulator_.get_metadata().suspend_watches("lagging");
  const std::string path = "other/late";
  const StoryId story = call_coordinator(ResolveStoryRequest{path, /*creates_if_missing=*/true})->layout.story.id;
  ASSERT_TRUE(call_coordinator(DeleteStoryRequest{path, story}));
  wait_until_retired(story);

  const auto create_if_absent = [&](std::optional<StoryRecord>& record, Transaction&) {
    if (record) return false;
    record = StoryRecord{.story = {{7}, path}, .shards = layout_.shards};
    return true;
  };
  const CallbackScope scope;
  const auto read_state = [&] {
    return wait_for_result<StoryState>([&](auto callback) {
      cache.update_story(scope, path, create_if_absent, [callback](const Result<const StoryRecord*>& record) {
        record ? callback((*record)->state) : callback(record.error());
      });
    });
  };
  EXPECT_FALSE(read_state());
  EXPECT_FALSE(has_key(make_story_key(path)));
  simulator_.get_metadata().resume_watches();
  simulator_.run_for(5s);
  EXPECT_EQ(*read_state(), StoryState::kDeleted);
}

TEST_F(StoryRetirement, PausedMergerPublishesNothing) {
  start_cluster();
  SimulatedProcess& process = simulator_.start_process("paused-merger");
  Catalog& catalog = process.emplace<Catalog>(process, process.get_metadata());
  const StoryId story = layout_.story.id;
  const auto read_record = [&] {
    return *wait_for_result<CatalogRecordPointer>(
        [&](auto callback) { catalog.read_record(story, Freshness::kCurrent, callback); });
  };
  ASSERT_TRUE(read_record()->extents.empty());
  delete_story(story);
  wait_until_retired(story);
  const auto publish_extent = [](StoryId, CatalogRecord& record) {
    return append_extent(record, {.end = make_timestamp(5), .empty_through = make_timestamp(5)});
  };
  EXPECT_TRUE(wait_for_result<void>([&](auto callback) {
    catalog.update_records({story}, publish_extent, [callback](const CatalogRecords&) { callback({}); });
  }));
  EXPECT_FALSE(has_keys(story));
  EXPECT_TRUE(read_record()->is_deleted());
}

TEST_F(StoryRetirement, WaitsUntilTheRegistryHasArchivedTheTombstone) {
  start_and_archive_events();
  store_.set_full(true);
  delete_story(layout_.story.id);
  simulator_.run_for(3min);
  EXPECT_TRUE(has_key(make_story_key(kStoryPath)));
  store_.set_full(false);
  wait_until_retired(layout_.story.id);
}

TEST_F(StoryRetirement, ReadAcrossALostRangeOfTheRegistryReportsThePossibleDeletion) {
  start_and_archive_events();
  delete_story(layout_.story.id);
  wait_until_retired(layout_.story.id);
  simulator_.run_for(10s);
  const Timestamp later_time = session_->estimate_cluster_time() - 5s;
  erase_objects("packs/");
  restart_nodes();
  EXPECT_EQ(replay_source("project", layout_.story.created_at), "EXPIRED");
  EXPECT_EQ(replay_archive("project", layout_.story.created_at), "EXPIRED");
  EXPECT_EQ(replay_source("project", later_time), "success");
}

TEST_F(StoryRetirement, ReadAfterALostTombstoneReportsNoDeletion) {
  start_and_archive_events();
  const std::map<std::string, std::string> earlier_objects = objects_;
  delete_story(layout_.story.id);
  wait_until_retired(layout_.story.id);
  simulator_.run_for(10s);
  const Timestamp later_time = session_->estimate_cluster_time() - 5s;
  std::erase_if(objects_, [&](const auto& object) {
    return object.first.starts_with("packs/") && !earlier_objects.contains(object.first);
  });
  restart_nodes();
  EXPECT_EQ(replay_source("project", layout_.story.created_at), "EXPIRED");
  EXPECT_EQ(replay_archive("project", later_time), "success");
  EXPECT_EQ(replay_source("project", later_time), "success");
}

TEST_F(StoryRetirement, ContinuesAfterALossOfTheRegistryAndFailsNoEarlierRead) {
  start_and_archive_events();
  simulator_.run_for(10s);
  const StoryId registry = call_coordinator(ResolveStoryRequest{"project/"})->layout.story.id;
  erase_objects(make_pack_prefix(registry));
  restart_nodes();
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStoryPath}));
  simulator_.run_for(10s);
  const Timestamp start = layout_.story.created_at;
  const Timestamp end = session_->estimate_cluster_time();
  append_events();

  const std::string later_path = "project/later";
  const StoryId later = call_coordinator(ResolveStoryRequest{later_path, true})->layout.story.id;
  ASSERT_TRUE(call_coordinator(DeleteStoryRequest{later_path, later}));
  ASSERT_NO_FATAL_FAILURE(wait_until_retired(later));
  simulator_.run_for(5s);
  EXPECT_EQ(replay_source("project", start, end), "success");
  EXPECT_EQ(replay_archive("project", start, end), "success");
  EXPECT_EQ(replay_source("project", start), "EXPIRED");

  // Only the bound tells of this story, because its registration is lost.
  delete_story(layout_.story.id);
  ASSERT_NO_FATAL_FAILURE(wait_until_retired(layout_.story.id));
  simulator_.run_for(10s);
  EXPECT_EQ(replay_source("project", start, end), "EXPIRED");
  EXPECT_EQ(replay_archive("project", start, end), "EXPIRED");
  EXPECT_EQ(replay_source("project", session_->estimate_cluster_time() - 5s), "success");
}

TEST(RetirementBounds, CoverTheStoriesThatMayHaveAnEntryInEachLostRange) {
  StoryRecord registry;
  const auto retire_story = [&](int created_at, int deleted_at, int lost_through, int expired_through = 0) {
    const StoryRecord story{.story = {.created_at = make_timestamp(created_at)},
                            .expired_through = make_timestamp(expired_through),
                            .deleted_at = make_timestamp(deleted_at)};
    raise_retirement_bounds(registry, story, make_timestamp(lost_through));
  };
  const auto list_bounds = [&] {
    std::vector<int64_t> bounds;
    for (const int created_before : {10, 40, 41})
      bounds.push_back(get_nanoseconds(get_retired_through(registry, make_timestamp(created_before))));
    return bounds;
  };
  retire_story(1, 2, 0);
  retire_story(10, 20, 10);
  EXPECT_THAT(list_bounds(), testing::ElementsAre(2, 20, 20));
  retire_story(40, 50, 40);
  EXPECT_THAT(list_bounds(), testing::ElementsAre(2, 20, 50));
  retire_story(45, 60, 40, /*expired_through=*/15);
  EXPECT_THAT(list_bounds(), testing::ElementsAre(15, 20, 60));
  retire_story(39, 55, 40);
  EXPECT_THAT(list_bounds(), testing::ElementsAre(15, 55, 60));
}

TEST_F(StoryRetirement, RecoveryNeedsNoUnreadableObjectOfARetiredStory) {
  start_and_archive_events();
  const SegmentFileEntry entry{layout_.story.id, get_catalog_record().extents.at(0)};
  StoredFiles files;
  files.partial_tables.push_back({{.entries = {entry}}, Error{ErrorCode::kUnavailable, "the object is unreadable"}});
  const auto check_files = [&] {
    MetadataImage::Values values;
    for (const KeyValue& stored : simulator_.get_metadata().list_keys("").entries) values[stored.key] = stored.value;
    return describe_result(MetadataImage(std::move(values)).check_partial_tables(files, /*may_be_outdated=*/true));
  };
  delete_story(entry.story);
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().is_deleted(); }));
  EXPECT_EQ(check_files(), "success");
  wait_until_retired(entry.story);
  EXPECT_EQ(check_files(), "success");
}

TEST_F(StoryRetirement, CoordinatorLearnsAMissedDeletionFromItsPeers) {
  scenario_.coordinator_count = 3;
  start_and_archive_events();
  const StoryId live_story = call_coordinator(ResolveStoryRequest{"project/live", true})->layout.story.id;
  simulator_.run_for(1s);
  SimulatedNetwork& network = simulator_.get_network();
  network.cut_link("coordinator-2", SimulatedMetadata::kMachineName);
  network.cut_link(SimulatedMetadata::kMachineName, "coordinator-2");
  network.isolate_machine("coordinator-2");
  simulator_.run_for(10s);
  delete_story(layout_.story.id);
  wait_until_retired(layout_.story.id);
  network.reconnect_machine("coordinator-2");
  simulator_.run_for(30s);
  const Result<GetStoryStatusesReply> reply = wait_for_result<GetStoryStatusesReply>([&](auto callback) {
    session_->get_rpc_client().call(cluster_->get_coordinators().at(2),
                                    GetStoryStatusesRequest{.stories = {layout_.story.id, live_story}}, 10s, callback);
  });
  ASSERT_TRUE(reply) << reply.error().message;
  ASSERT_TRUE(reply->is_confirmed);
  EXPECT_TRUE(reply->statuses.at(0).is_deleted);
  EXPECT_FALSE(reply->statuses.at(1).is_deleted);
}

}  // namespace
}  // namespace storylog::simulation
