// A start in which the coordinators' mirrors take long to load.
#include "metadata/keys.h"
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

class SlowStartTest : public OutdatedCacheTest {
 protected:
  void SetUp() override {
    OutdatedCacheTest::SetUp();
    create_story_with_event(0s);
    for (const std::string& name : coordinator_names_) {
      get_faults(name).hung_pool_name = "mirror";
      cluster_->get_host(name).process->kill();
    }
  }

  DiskFaults& get_faults(const std::string& name) { return cluster_->get_host(name).machine.get_disk().get_faults(); }

  size_t count_keeper_mirrors() {
    return std::ranges::count_if(cluster_->get_hosts(), [](simulation::Host& host) {
      return host.role == NodeRole::kKeeper && !host.machine.get_disk().list_directory("/data/metadata").empty();
    });
  }
};

TEST_F(SlowStartTest, ListsTheStoriesOnceAndStartsNoOtherMirror) {
  SimulatedMetadata& metadata = simulator_.get_metadata();
  uint64_t listing_bytes = 0;
  for (uint64_t index = 1; index <= 100'000; ++index) {
    const StoryRecord record{.story = {StoryId{index}, fmt::format("old/{}", index)}, .state = StoryState::kDeleted};
    const std::string value = serialize_versioned(record);
    listing_bytes += value.size();
    metadata.put_key(make_story_key(record.story.path), value);
  }
  metadata.compact_history();
  const uint64_t initial_bytes = metadata.get_traffic().at("stories").sent_bytes;
  simulator_.run_for(20s);
  for (const std::string& name : coordinator_names_) {
    get_faults(name).hung_pool_name.reset();
    simulator_.run_for(6s);
  }
  ASSERT_THAT(append_event("lab/new", "new"), Succeeds());
  EXPECT_EQ(count_keeper_mirrors(), 0);
  // Each coordinator lists them for its cache and for its mirror.
  EXPECT_LT(metadata.get_traffic().at("stories").sent_bytes - initial_bytes, 7 * listing_bytes);
}

TEST_F(SlowStartTest, UsesAnotherMirrorIfTheOtherCoordinatorsNeverLoad) {
  simulator_.run_for(20s);
  get_faults(coordinator_names_[0]).hung_pool_name.reset();
  simulator_.run_for(30s);
  use_coordinator(0);
  EXPECT_THAT(append_event("lab/new", "new"), Succeeds());
  EXPECT_GT(count_keeper_mirrors(), 0);
}

TEST_F(SlowStartTest, WaitsAtMostFiveMinutesForOtherCoordinatorsAfterALongLoad) {
  simulator_.run_for(10min);
  for (const std::string& name : coordinator_names_) get_faults(name).hung_pool_name.reset();
  simulator_.run_for(10s);
  for (const size_t index : {1, 2}) cluster_->get_host(coordinator_names_[index]).process->pause();
  simulator_.run_for(6min);
  use_coordinator(0);
  EXPECT_THAT(append_event("lab/new", "new"), Succeeds());
}

}  // namespace
}  // namespace storylog
