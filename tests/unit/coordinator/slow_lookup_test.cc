// Replays with a cached layout while the coordinators are slow, down or unreachable.
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

// The parameter is the source: the story or its chronicle.
class SlowLookupTest : public OutdatedCacheTest, public testing::WithParamInterface<const char*> {
 protected:
  // Lets the client cache the story's layout, and then makes `change` with another client.
  void cache_layout_before(const std::function<void()>& change) {
    expect_operation_ids(GetParam(), {"first"});
    Session* reader = session_;
    use_coordinator(0);
    change();
    session_ = reader;
  }

  void pause_coordinators(Duration duration) {
    for (const std::string& name : coordinator_names_) {
      SimulatedProcess& process = *cluster_->get_host(name).process;
      process.pause();
      session_->schedule_task(duration, [&process] { process.resume(); });
    }
  }

  void expect_deletion() {
    EXPECT_THAT(replay_operation_ids(GetParam(), {.start = Timestamp()}), FailsWith(ErrorCode::kExpired));
  }

  // Leaves the story's shards open, because no coordinator reaches a keeper.
  void begin_deletion() {
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kKeeper) continue;
      for (const std::string& name : coordinator_names_) cut_link(host.get_name(), name);
    }
    const StoryId story = read_story_record(kStory).story.id;
    ASSERT_THAT(call_coordinator(DeleteStoryRequest{.path = kStory, .story = story, .is_detached = true}), Succeeds());
    ASSERT_EQ(read_story_record(kStory).state, StoryState::kDeleting);
  }

  void isolate_metadata_store() { simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName); }
};

TEST_P(SlowLookupTest, ReturnsNoExpiredEvent) {
  create_story_with_event(5s);
  cache_layout_before([&] { simulator_.run_for(20s); });
  pause_coordinators(5s);
  expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, MakesNoLaterReplayReturnAnExpiredEvent) {
  create_story_with_event(5s);
  ASSERT_THAT(append_event("other/story", "other"), Succeeds());
  cache_layout_before([&] { simulator_.run_for(20s); });
  simulator_.get_metadata().get_faults().latency = {30ms, 30ms};
  pause_coordinators(2500ms);
  expect_operation_ids("other/story", {"other"});
  simulator_.run_for(3s);
  expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, MissesNoNewRetention) {
  create_story_with_event(0s);
  cache_layout_before([&] {
    ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 1s}), Succeeds());
    simulator_.run_for(5s);
  });
  pause_coordinators(5s);
  expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, MissesNoDeletion) {
  create_story_with_event(0s);
  cache_layout_before([&] { ASSERT_THAT(delete_story(kStory), Succeeds()); });
  pause_coordinators(5s);
  expect_deletion();
}

TEST_P(SlowLookupTest, MissesNoDeletionThatHasOnlyBegun) {
  create_story_with_event(0s);
  cache_layout_before([&] { begin_deletion(); });
  pause_coordinators(5s);
  expect_deletion();
}

TEST_P(SlowLookupTest, MissesNoDeletionThatHasOnlyBegunWithoutTheMetadataStore) {
  create_story_with_event(0s);
  cache_layout_before([&] { begin_deletion(); });
  isolate_metadata_store();
  pause_coordinators(8s);
  // Only the metadata store can tell whether the path names a new story by now.
  EXPECT_THAT(replay_operation_ids(GetParam(), {.start = Timestamp()}),
              testing::AnyOf(FailsWith(ErrorCode::kExpired), FailsWith(ErrorCode::kUnavailable)));
}

TEST_P(SlowLookupTest, ReturnsNoExpiredEventWithoutTheMetadataStore) {
  create_story_with_event(5s);
  cache_layout_before([&] { simulator_.run_for(20s); });
  isolate_metadata_store();
  pause_coordinators(8s);
  expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, ReturnsNoExpiredEventAfterAReplayWithAShorterTimeout) {
  create_story_with_event(5s);
  cache_layout_before([&] { simulator_.run_for(20s); });
  isolate_metadata_store();
  pause_coordinators(8s);
  ReplayOptions options;
  options.timeout = 1s;
  EXPECT_THAT(replay_operation_ids(GetParam(), options), Succeeds());
  expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, ReturnsNoExpiredEventWhileAllCoordinatorsAreDown) {
  create_story_with_event(5s);
  cache_layout_before([&] { simulator_.run_for(20s); });
  for (const std::string& name : coordinator_names_) stop_node(name);
  simulator_.run_for(5s);
  for (int index = 0; index < 5; ++index, simulator_.run_for(1s)) expect_operation_ids(GetParam(), {});
}

TEST_P(SlowLookupTest, ReturnsNoExpiredEventIfOnlyTheKeepersReachACoordinator) {
  use_coordinator(0);
  create_story_with_event(5s);
  cache_layout_before([&] { simulator_.run_for(20s); });
  isolate_metadata_store();
  cut_link("client-of-0-1", coordinator_names_[0]);
  for (int index = 0; index < 15; ++index, simulator_.run_for(1s)) expect_operation_ids(GetParam(), {});
}

// The keepers reach only a coordinator that is cut off, and their reads of the metadata store take longer than its
// reply.
class UnconfirmedRelayTest : public SlowLookupTest {
 protected:
  void cache_layout_and_cut_off_coordinator(const std::function<void()>& change) {
    use_coordinator(1);
    expect_operation_ids(GetParam(), {"first"});
    Session* reader = session_;
    cut_off_first_coordinator(true);
    change();
    session_ = reader;
    cut_link("client-of-1-1", coordinator_names_[1]);
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kKeeper) continue;
      for (size_t index = 1; index < coordinator_names_.size(); ++index)
        cut_link(host.get_name(), coordinator_names_[index]);
    }
    simulator_.get_metadata().get_faults().latency = {400ms, 400ms};
    simulator_.run_for(10s);
  }
};

TEST_P(UnconfirmedRelayTest, ReturnsNoExpiredEvent) {
  create_story_with_event(15s);
  cache_layout_and_cut_off_coordinator([&] { simulator_.run_for(10s); });
  for (int index = 0; index < 5; ++index, simulator_.run_for(1s)) expect_operation_ids(GetParam(), {});
}

TEST_P(UnconfirmedRelayTest, MissesNoDeletion) {
  create_story_with_event(0s);
  cache_layout_and_cut_off_coordinator([&] { begin_deletion(); });
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) heal_link(host.get_name(), coordinator_names_[0]);
  }
  simulator_.run_for(10s);
  EXPECT_THAT(replay_operation_ids(GetParam(), {.start = Timestamp()}),
              testing::AnyOf(FailsWith(ErrorCode::kExpired), FailsWith(ErrorCode::kUnavailable)));
}

INSTANTIATE_TEST_SUITE_P(Sources, UnconfirmedRelayTest, testing::Values("lab/sweep", "lab"));

TEST_P(SlowLookupTest, UsesTheCachedLayoutSoonAfterTheMetadataStoreAndAllCoordinatorsHaveStopped) {
  create_story_with_event(0s);
  expect_operation_ids(GetParam(), {"first"});
  isolate_metadata_store();
  for (const std::string& name : coordinator_names_) stop_node(name);
  for (const Duration max_duration : {2500ms, 100ms, 100ms}) {
    const Timestamp start_time = simulator_.get_time();
    expect_operation_ids(GetParam(), {"first"});
    EXPECT_LT(simulator_.get_time() - start_time, max_duration);
    simulator_.run_for(3s);
  }
}

TEST_P(SlowLookupTest, DelaysNoReplayOfAStoryWithARetention) {
  create_story_with_event(1h);
  expect_operation_ids(GetParam(), {"first"});
  pause_coordinators(10s);
  for (int index = 0; index < 20; ++index, simulator_.run_for(300ms)) {
    const Timestamp start_time = simulator_.get_time();
    expect_operation_ids(GetParam(), {"first"});
    EXPECT_LT(simulator_.get_time() - start_time, 100ms) << index;
  }
}

TEST_P(SlowLookupTest, DelaysNoReplayOfAStoryWithoutRetention) {
  create_story_with_event(0s);
  expect_operation_ids(GetParam(), {"first"});
  pause_coordinators(10s);
  for (int index = 0; index < 20; ++index, simulator_.run_for(300ms)) {
    const Timestamp start_time = simulator_.get_time();
    expect_operation_ids(GetParam(), {"first"});
    EXPECT_LT(simulator_.get_time() - start_time, 100ms) << index;
  }
}

// The keepers supply the route of a successor only after 200 ms.
TEST_P(SlowLookupTest, IsNotAwaitedAfterASplitOfAStoryWithoutRetention) {
  create_story_with_event(0s);
  cache_layout_before([&] { ASSERT_THAT(call_coordinator(ReshardStoryRequest{kStory, 2}), Succeeds()); });
  pause_coordinators(10s);
  const Timestamp start_time = simulator_.get_time();
  expect_operation_ids(GetParam(), {"first"});
  EXPECT_LT(simulator_.get_time() - start_time, 300ms);
}

INSTANTIATE_TEST_SUITE_P(Sources, SlowLookupTest, testing::Values("lab/sweep", "lab"));

}  // namespace
}  // namespace storylog
