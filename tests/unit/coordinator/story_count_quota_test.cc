// The quota `story_count`, with concurrent creations through several coordinators.
#include "schema/quota_messages.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class StoryCountQuotaTest : public ClusterFixture {
 protected:
  static constexpr size_t kCoordinatorCount = 3;
  static constexpr size_t kMaxStoryCount = 5;
  static constexpr size_t kRequestCount = 30;

  void SetUp() override {
    start_cluster(3, kCoordinatorCount);
    ASSERT_THAT(call_coordinator(SetQuotaRequest{"lab", {.story_count = kMaxStoryCount}}), Succeeds());
    simulator_.run_for(3s);
  }

  static std::string make_path(size_t index) { return fmt::format("lab/story-{}", index); }
  static std::string get_coordinator_name(size_t index) { return fmt::format("coordinator-{}", index); }

  Result<StorySummary> create_story(size_t coordinator_index, const CreateStoryRequest& request) {
    return wait_for_callback<StorySummary>([&](auto callback) {
      session_->get_rpc_client().call(cluster_->get_coordinators().at(coordinator_index), request, kTimeout, callback);
    });
  }

  // Returns the number of stories that exist afterwards.
  size_t create_stories_concurrently() {
    for (size_t index = 0; index < kRequestCount; ++index)
      send_request(index % kCoordinatorCount, CreateStoryRequest{make_path(index)});
    simulator_.run_for(10s);
    return call_coordinator(ListStoriesRequest{"lab"})->items.size();
  }
};

TEST_F(StoryCountQuotaTest, HoldsForConcurrentExplicitCreations) {
  EXPECT_EQ(create_stories_concurrently(), kMaxStoryCount);
}

TEST_F(StoryCountQuotaTest, DelegatedCreationKeepsItsSettingsAndChangeCount) {
  const std::string path = make_path(0);
  for (size_t index = 0; index < kCoordinatorCount; ++index) {
    const Duration duration = 1min * static_cast<int>(index + 1);
    const CreateStoryRequest request{
        path, {.acceptance_window = duration, .retention = duration}, read_story_record(path).change_count};
    ASSERT_THAT(create_story(index, request), Succeeds());
    EXPECT_EQ(read_story_record(path).story.acceptance_window, duration);
    EXPECT_EQ(read_story_record(path).retention, duration);
    EXPECT_THAT(create_story(index, request), Succeeds());
    EXPECT_THAT(create_story(index, {path, {.retention = 1h}}), FailsWith(ErrorCode::kInvalidArgument));
    ASSERT_THAT(delete_story(path), Succeeds());
    ASSERT_TRUE(wait_until([&] { return read_story_record(path).state == StoryState::kDeleted; }));
    EXPECT_THAT(create_story(index, request), FailsWith(ErrorCode::kOperationIdConflict));
  }
}

TEST_F(StoryCountQuotaTest, CreationSucceedsWhileAnotherCoordinatorCannotReachEtcd) {
  for (size_t index = 0; index < kCoordinatorCount; ++index) {
    simulator_.get_network().cut_link(get_coordinator_name(index), SimulatedMetadata::kMachineName);
    EXPECT_THAT(create_story((index + 1) % kCoordinatorCount, {make_path(index), {.retention = 1h}}), Succeeds());
    simulator_.get_network().heal_all();
    simulator_.run_for(5s);
  }
}

TEST_F(StoryCountQuotaTest, HoldsWhileCoordinatorsCannotReachEachOther) {
  for (size_t index = 0; index < kCoordinatorCount; ++index)
    simulator_.get_network().cut_link(get_coordinator_name(index),
                                      get_coordinator_name((index + 1) % kCoordinatorCount));
  simulator_.run_for(5s);
  EXPECT_EQ(create_stories_concurrently(), kMaxStoryCount);
}

TEST_F(StoryCountQuotaTest, BurstNearTheQuotaSharesTransactions) {
  constexpr size_t kStoryCount = 400;
  ASSERT_THAT(call_coordinator(SetQuotaRequest{"lab", {.story_count = kStoryCount}}), Succeeds());
  simulator_.run_for(3s);
  for (size_t index = 0; index < 2 * kStoryCount; ++index)
    send_request(index % kCoordinatorCount, CreateStoryRequest{make_path(index)});
  simulator_.run_for(10s);
  const KeyListing listing = simulator_.get_metadata().list_keys("story_paths/");
  std::set<Revision> revisions;
  for (const KeyValue& entry : listing.entries) revisions.insert(entry.revision);
  EXPECT_EQ(listing.entries.size(), kStoryCount + 1);  // With the registry.
  EXPECT_LT(revisions.size(), kStoryCount / 10);
}

}  // namespace
}  // namespace storylog
