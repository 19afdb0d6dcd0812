// A coordinator that cannot reach the metadata store.
#include <gtest/gtest-spi.h>

#include "client/write/story_writer.h"
#include "metadata/keys.h"
#include "schema/clock_messages.h"
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::Field;

TEST_F(OutdatedCacheTest, RemovedRetentionExpiresNothing) {
  create_story_with_event(30s);
  cut_off_first_coordinator(false);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
  simulator_.run_for(40s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
  expect_operation_ids("lab", {"first"}, {.start = Timestamp()});
}

TEST_F(OutdatedCacheTest, RemovedRetentionExpiresNothingWithoutOtherCoordinators) {
  create_story_with_event(30s);
  cut_off_first_coordinator(true);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
  simulator_.run_for(40s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
  expect_operation_ids("lab", {"first"}, {.start = Timestamp()});
}

TEST_F(OutdatedCacheTest, RemovedRetentionExpiresNothingAfterAMissedAnnouncement) {
  create_story_with_event(30s);
  cut_off_first_coordinator(true);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
  simulator_.run_for(40s);
  simulator_.get_network().heal_all();
  cut_link(coordinator_names_[0], SimulatedMetadata::kMachineName);
  simulator_.run_for(5s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
}

// Its cache takes no change that it cannot get mirrored, but it reads the running time.
TEST_F(OutdatedCacheTest, RemovedRetentionExpiresNothingOnACoordinatorThatReachesOnlyTheMetadataStore) {
  create_story_with_event(30s);
  cut_first_coordinator_from_nodes();
  use_coordinator(1);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
  simulator_.run_for(60s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
}

TEST_F(OutdatedCacheTest, RetentionChangesThroughACoordinatorThatIsFarFromTheMetadataStore) {
  create_story_with_event(0s);
  for (size_t index = 0; index < coordinator_names_.size(); ++index) {
    simulator_.get_metadata().set_machine_delay(coordinator_names_[index], 600ms);
    simulator_.run_for(15s);
    use_coordinator(index);
    const Duration retention = 10h - static_cast<int>(index) * 1h;
    const Result<StorySummary> summary = call_coordinator(SetRetentionRequest{kStory, retention});
    ASSERT_THAT(summary, Succeeds());
    EXPECT_EQ(summary->retention, retention);
    simulator_.get_metadata().set_machine_delay(coordinator_names_[index], 0ms);
  }
}

TEST_F(OutdatedCacheTest, ShortenedRetentionApplies) {
  create_story_with_event(0s);
  cut_off_first_coordinator(false);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 15s}), Succeeds());
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
  simulator_.run_for(6s);  // Until 2 s after the retention.
  // In a replay, a keeper may answer instead.
  const StoryDescriptor story = read_story_record(kStory).story;
  EXPECT_GT(call_coordinator(GetStoryRequest{story.id})->status.expired_through, story.created_at);
  expect_operation_ids(kStory, {});
}

TEST_F(OutdatedCacheTest, ReplayHasNoIdTwiceAfterAMissedRetentionChange) {
  create_story_with_event(0s);
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) cut_link(host.get_name(), coordinator_names_[0]);
  }
  cut_off_first_coordinator(true);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 5s}), Succeeds());
  StoryWriter writer(*session_, kStory, {});
  ASSERT_TRUE(wait_until([&] {
    return *wait_for_callback<bool>([&](auto callback) {
      writer.append_event({.payload = "other content", .operation_id = "first"},
                          [callback](const AppendResult& result) { callback(result.has_value()); });
    });
  }));
  use_coordinator(0);
  for (const char* source : {kStory, "lab"}) expect_operation_ids(source, {"first"});
}

TEST_F(OutdatedCacheTest, ClientsPreferCoordinatorWithConfirmedCache) {
  create_story_with_event(0s);
  cut_off_first_coordinator(true);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 1s}), Succeeds());
  SimulatedProcess& process = simulator_.start_process("reader");
  for (int index = 0; index < 12; ++index) {
    session_ = &process.emplace<Session>(process, cluster_->get_coordinators());
    expect_operation_ids(kStory, {});
  }
}

TEST_F(OutdatedCacheTest, DeletionAndCreationApply) {
  create_story_with_event(0s);
  cut_off_first_coordinator(false);
  ASSERT_THAT(delete_story(kStory), Succeeds());
  use_coordinator(0);
  expect_operation_ids("lab", {}, {.skip_expired = true});

  use_coordinator(1);
  ASSERT_THAT(call_coordinator(CreateStoryRequest{kStory}), Succeeds());
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/new"}), Succeeds());
  use_coordinator(0);
  EXPECT_THAT(call_coordinator(ListStoriesRequest{"lab"})->items,
              ElementsAre(Field(&StorySummary::path, "lab/new"), Field(&StorySummary::path, kStory)));
  EXPECT_THAT(append_event(kStory, "second"), Succeeds());
  expect_operation_ids(kStory, {"second"});
}

TEST_F(OutdatedCacheTest, ReceivesChangesOfSeveralPages) {
  constexpr size_t kStoryCount = 700;
  cut_off_first_coordinator(true);
  size_t created_count = 0;
  for (size_t index = 0; index < kStoryCount; ++index) {
    session_->call_coordinator(CreateStoryRequest{fmt::format("lab/{}", index)}, kTimeout,
                               [&](const Result<StorySummary>& summary) { created_count += summary ? 1 : 0; });
  }
  ASSERT_TRUE(wait_until([&] { return created_count == kStoryCount; }));
  simulator_.get_network().heal_link(coordinator_names_[0], coordinator_names_[1]);
  simulator_.get_network().heal_link(coordinator_names_[1], coordinator_names_[0]);
  use_coordinator(0);
  EXPECT_TRUE(wait_until([&] { return call_coordinator(ListStoriesRequest{"lab"})->items.size() == kStoryCount; }));
}

TEST_F(OutdatedCacheTest, ReadsAndAppendsContinueWithoutMetadataStore) {
  create_story_with_event(20s);
  simulator_.run_for(21s);
  ASSERT_THAT(append_event(kStory, "second"), Succeeds());
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.run_for(5s);
  use_coordinator(0);
  const Timestamp start_time = simulator_.get_time();
  ASSERT_THAT(append_event(kStory, "third"), Succeeds());
  expect_operation_ids(kStory, {"second", "third"});
  EXPECT_LT(simulator_.get_time() - start_time, 200ms);
}

TEST_F(OutdatedCacheTest, ClientKeepsExpiryThatItHasSeen) {
  create_story_with_event(15s);
  cut_off_first_coordinator(true);
  simulator_.run_for(10s);
  expect_operation_ids(kStory, {});
  const std::string client_name = "client-of-1-1";
  cut_link(client_name, coordinator_names_[1]);
  simulator_.get_network().heal_link(client_name, coordinator_names_[0]);
  simulator_.get_network().heal_link(coordinator_names_[0], client_name);
  for (int index = 0; index < 5; ++index) {
    expect_operation_ids(kStory, {});
    simulator_.run_for(1s);
  }
}

class ExpiryAgreementTest : public OutdatedCacheTest {
 protected:
  void SetUp() override {
    OutdatedCacheTest::SetUp();
    create_story_with_event(1s);
    simulator_.run_for(3s);
    for (const size_t index : {0, 1}) {
      use_coordinator(index);
      sessions_.push_back(session_);
      resolve_expiry(index);
    }
    simulator_.run_for(1s);
  }

  Timestamp resolve_expiry(size_t index) {
    session_ = sessions_.at(index);
    return call_coordinator(ResolveStoryRequest{kStory})->layout.expired_through;
  }

  Timestamp describe_expiry(size_t index) {
    session_ = sessions_.at(index);
    return call_coordinator(DescribeStoryRequest{kStory})->layout.expired_through;
  }

  void start_outage() {
    for (const std::string& name : coordinator_names_) cut_link(name, SimulatedMetadata::kMachineName);
  }

  void end_outage() {
    for (const std::string& name : coordinator_names_) {
      simulator_.get_network().heal_link(name, SimulatedMetadata::kMachineName);
      simulator_.get_network().heal_link(SimulatedMetadata::kMachineName, name);
    }
  }

  SimulatedProcess& get_process(size_t index) { return *cluster_->get_host(coordinator_names_.at(index)).process; }

  // Asks the coordinators with `indexes` in turn for 8 s.
  void expect_monotonic_expiry(Timestamp previous_expiry, const std::vector<size_t>& indexes) {
    const Timestamp start_time = simulator_.get_time();
    while (simulator_.get_time() < start_time + 8s) {
      for (const size_t index : indexes) {
        const Timestamp expiry = resolve_expiry(index);
        ASSERT_GE(expiry, previous_expiry)
            << fmt::format("index={} elapsed={}", index, simulator_.get_time() - start_time);
        previous_expiry = expiry;
        simulator_.run_for(20ms);
      }
    }
  }

  std::vector<Session*> sessions_;
};

TEST_F(ExpiryAgreementTest, HoldsAtTheStartOfAnOutage) {
  resolve_expiry(0);
  simulator_.run_for(20ms);
  const Timestamp first_expiry = resolve_expiry(1);
  start_outage();
  EXPECT_GE(resolve_expiry(0), first_expiry);
}

TEST_F(ExpiryAgreementTest, HoldsInDescriptions) {
  for (size_t index = 0; index < 100; ++index, simulator_.run_for(70ms)) {
    const Timestamp expiry = resolve_expiry(index % 2);
    ASSERT_GE(describe_expiry(1 - index % 2), expiry) << index;
  }
}

// No other coordinator can confirm the second one's cache.
TEST_F(ExpiryAgreementTest, HoldsInADescriptionAfterAnOutage) {
  for (const size_t index : {0, 2}) cut_link(coordinator_names_[1], coordinator_names_[index]);
  for (Duration cut_duration = 2s; cut_duration < 5s; cut_duration += 500ms) {
    simulator_.run_for(10s);
    cut_link(coordinator_names_[1], SimulatedMetadata::kMachineName);
    simulator_.run_for(cut_duration);
    const Timestamp expiry = resolve_expiry(0);
    heal_link(coordinator_names_[1], SimulatedMetadata::kMachineName);
    ASSERT_GE(describe_expiry(1), expiry) << fmt::format("cut_duration={}", cut_duration);
  }
}

TEST_F(ExpiryAgreementTest, HoldsAtTheEndOfAnOutage) {
  start_outage();
  simulator_.run_for(10s);
  const Timestamp outage_expiry = resolve_expiry(1);
  simulator_.get_network().heal_link(coordinator_names_[1], SimulatedMetadata::kMachineName);
  simulator_.get_network().heal_link(SimulatedMetadata::kMachineName, coordinator_names_[1]);
  Timestamp first_expiry = outage_expiry;
  while (first_expiry < outage_expiry + 5s) first_expiry = resolve_expiry(1);
  EXPECT_GE(resolve_expiry(0), first_expiry);
}

TEST_F(ExpiryAgreementTest, LookupsContinueWithoutMetadataStoreAndOneCoordinator) {
  start_outage();
  simulator_.run_for(5s);
  simulator_.get_network().isolate_machine(coordinator_names_[2]);
  for (const Duration max_latency : {300ms, 100ms}) {
    const Timestamp start_time = simulator_.get_time();
    resolve_expiry(0);
    EXPECT_LT(simulator_.get_time() - start_time, max_latency);
    simulator_.run_for(5s);
  }
}

TEST_F(ExpiryAgreementTest, HoldsIfACoordinatorResumesDuringAnOutage) {
  get_process(1).pause();
  simulator_.run_for(20s);
  const Timestamp first_expiry = resolve_expiry(0);
  start_outage();
  get_process(1).resume();
  expect_monotonic_expiry(first_expiry, {1, 0});
}

TEST_F(ExpiryAgreementTest, HoldsDirectlyAfterAPauseOfACoordinator) {
  for (const Duration pause_duration : {3500ms, 6000ms, 20000ms}) {
    get_process(1).pause();
    simulator_.run_for(pause_duration);
    const Timestamp first_expiry = resolve_expiry(0);
    get_process(1).resume();
    expect_monotonic_expiry(first_expiry, {1, 0});
  }
}

TEST_F(ExpiryAgreementTest, HoldsAfterAPauseWithinAnOutage) {
  start_outage();
  simulator_.run_for(2s);
  const Timestamp first_expiry = resolve_expiry(1);
  get_process(1).pause();
  simulator_.run_for(20s);
  get_process(1).resume();
  expect_monotonic_expiry(first_expiry, {1, 0});
  EXPECT_EQ(resolve_expiry(1), first_expiry);
}

// Whoever saves the time first decides whether the pause is a gap.
TEST_F(ExpiryAgreementTest, HoldsIfACoordinatorResumesTogetherWithTheMetadataStore) {
  for (Duration pause_duration = 15s; pause_duration < 18s; pause_duration += 300ms) {
    get_process(1).pause();
    start_outage();
    simulator_.run_for(pause_duration);
    const Timestamp outage_expiry = resolve_expiry(0);
    end_outage();
    get_process(1).resume();
    expect_monotonic_expiry(outage_expiry, {0, 1});
    EXPECT_GT(resolve_expiry(1), session_->estimate_cluster_time() - 1100ms);
  }
}

TEST_F(ExpiryAgreementTest, HoldsIfAResumedCoordinatorRemovesTheRetention) {
  // Each round of the resumed clock then waits for a timeout.
  simulator_.get_network().isolate_machine(coordinator_names_[2]);
  simulator_.run_for(5s);
  for (Duration offset = 0ms; offset < 1500ms; offset += 300ms) {
    ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 1s}), Succeeds());
    simulator_.run_for(offset);
    get_process(1).pause();
    simulator_.run_for(20s);
    const Timestamp first_expiry = resolve_expiry(0);
    get_process(1).resume();
    session_ = sessions_.at(1);
    ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
    EXPECT_GE(read_story_record(kStory).expired_through, first_expiry);
  }
}

TEST_F(ExpiryAgreementTest, HoldsDirectlyAfterAnAcceptedClockJump) {
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 30s}), Succeeds());
  for (simulation::Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(1h);
  simulator_.run_for(40s);
  expect_monotonic_expiry(resolve_expiry(0), {0, 1});
  session_ = sessions_.at(0);
  const Result<AcceptClockJumpReply> jump = call_coordinator(AcceptClockJumpRequest{});
  ASSERT_THAT(jump, Succeeds());
  ASSERT_GT(jump->offset, 59min);
  Timestamp max_expiry;
  Duration max_decrease{};
  for (size_t index = 0; index < 500; ++index, simulator_.run_for(20ms)) {
    const Timestamp expiry = resolve_expiry(index % 2);
    max_expiry = std::max(max_expiry, expiry);
    max_decrease = std::max(max_decrease, max_expiry - expiry);
  }
  EXPECT_EQ(max_decrease, 0s);
  expect_monotonic_expiry(max_expiry, {0, 1});
}

TEST_F(ExpiryAgreementTest, IsolatedCoordinatorAppliesTheSameCutoff) {
  cut_first_coordinator_from_nodes();
  const Timestamp start_time = simulator_.get_time();
  for (size_t index = 0; index < 100; ++index) {
    simulator_.run_for(300ms);
    const Timestamp earlier_expiry = resolve_expiry(1);
    const Timestamp isolated_expiry = resolve_expiry(0);
    ASSERT_GE(isolated_expiry, earlier_expiry);
    ASSERT_LE(isolated_expiry, resolve_expiry(1));
  }
  EXPECT_GT(resolve_expiry(0), start_time + 25s);
}

class RetentionExtensionTest : public ExpiryAgreementTest, public testing::WithParamInterface<Duration> {
 protected:
  // Sends the extension to the third coordinator, whose write then takes 3 s. Other writes are not delayed.
  void start_delayed_extension() {
    const Timestamp expiry = resolve_expiry(0);
    ASSERT_TRUE(wait_until([&] { return resolve_expiry(0) > expiry; }));
    simulator_.get_metadata().get_faults().transaction_delay = 3s;
    use_coordinator(2);
    send_request(2, SetRetentionRequest{kStory, GetParam()});
    simulator_.run_for(50ms);
    simulator_.get_metadata().get_faults().transaction_delay = 0s;
  }

  bool is_extended() { return read_story_record(kStory).retention.value_or(0s) == GetParam(); }
};

TEST_P(RetentionExtensionTest, RevivesNothingThatExpiredDuringItsWrite) {
  start_delayed_extension();
  const Timestamp first_expiry = resolve_expiry(0);
  expect_monotonic_expiry(first_expiry, {0, 1});
  EXPECT_TRUE(is_extended());
  EXPECT_GT(read_story_record(kStory).expired_through, first_expiry + 1500ms);
}

TEST_P(RetentionExtensionTest, RevivesNothingIfItsCoordinatorStops) {
  start_delayed_extension();
  stop_node(coordinator_names_[2]);
  expect_monotonic_expiry(resolve_expiry(0), {0, 1});
}

TEST_P(RetentionExtensionTest, ReadsAndAppendsContinueIfTheMetadataStoreStallsDuringIt) {
  start_delayed_extension();
  simulator_.get_metadata().get_faults().is_stalled = true;
  for (const char* operation_id : {"second", "third"}) {
    ASSERT_THAT(append_event(kStory, operation_id), Succeeds());
    const Result<std::vector<std::string>> operation_ids = replay_operation_ids(kStory);
    ASSERT_THAT(operation_ids, Succeeds());
    EXPECT_THAT(*operation_ids,
                testing::AllOf(testing::Contains(operation_id), testing::Not(testing::Contains("first"))));
    simulator_.run_for(5s);
  }
}

TEST_P(RetentionExtensionTest, FinishesIfAnOlderReleaseHasLeftItPending) {
  const Timestamp first_expiry = resolve_expiry(0);
  StoryRecord record = read_story_record(kStory);
  record.pending_retention = GetParam() == 0s ? Duration::max() : GetParam();
  simulator_.get_metadata().put_key(make_story_key(kStory), serialize_versioned(record));
  expect_monotonic_expiry(first_expiry, {0, 1});
  EXPECT_TRUE(is_extended());
  EXPECT_FALSE(read_story_record(kStory).pending_retention);
}

INSTANTIATE_TEST_SUITE_P(Retentions, RetentionExtensionTest, testing::Values(Duration(1h), Duration(0s)));

TEST_F(ExpiryAgreementTest, ClientsPreferOtherCoordinatorsToAnIsolatedOne) {
  cut_first_coordinator_from_nodes();
  simulator_.run_for(20s);
  std::vector<Address> addresses;
  for (const std::string& name : coordinator_names_) addresses.push_back(name + ":7400");
  for (size_t index = 0; index < 30; ++index) {
    const Timestamp expiry = resolve_expiry(1);
    simulator_.run_for(20ms);
    SimulatedProcess& process = simulator_.start_process(fmt::format("client-of-all-{}", index));
    sessions_.push_back(&process.emplace<Session>(process, addresses));
    ASSERT_GE(resolve_expiry(sessions_.size() - 1), expiry);
  }
}

TEST_F(ExpiryAgreementTest, HoldsThroughAnIsolatedCoordinator) {
  cut_first_coordinator_from_nodes();
  expect_monotonic_expiry(Timestamp(), {1, 0});
  simulator_.run_for(12s);
  expect_monotonic_expiry(Timestamp(), {1, 0});
  simulator_.get_network().heal_link(coordinator_names_[0], coordinator_names_[1]);
  simulator_.get_network().heal_link(coordinator_names_[1], coordinator_names_[0]);
  expect_monotonic_expiry(Timestamp(), {1, 0});
}

TEST_F(ExpiryAgreementTest, HoldsIfCoordinatorsRestartWhileTheMetadataStoreOnlyAnswersReads) {
  simulator_.get_metadata().get_faults().transaction_delay = 1h;
  simulator_.run_for(60s);
  const Timestamp first_expiry = resolve_expiry(0);
  ASSERT_GT(first_expiry, read_story_record(kStory).story.created_at);
  for (const std::string& name : coordinator_names_) stop_node(name, 1s);
  simulator_.get_metadata().get_faults().transaction_delay = {};
  expect_monotonic_expiry(first_expiry, {0, 1});
  EXPECT_TRUE(wait_until([&] { return resolve_expiry(0) > first_expiry + 60s; }));
}

TEST_F(ExpiryAgreementTest, HoldsIfAFormerlyIsolatedCoordinatorIsTheFirstToWriteAgain) {
  simulator_.get_metadata().get_faults().transaction_delay = 1h;
  cut_first_coordinator_from_nodes();
  simulator_.run_for(60s);
  const Timestamp first_expiry = resolve_expiry(1);
  ASSERT_GT(first_expiry, read_story_record(kStory).story.created_at);
  for (simulation::Host& host : cluster_->get_hosts()) heal_link(coordinator_names_[0], host.get_name());
  for (const size_t index : {1, 2}) cut_link(coordinator_names_[index], SimulatedMetadata::kMachineName);
  simulator_.get_metadata().get_faults().transaction_delay = {};
  expect_monotonic_expiry(first_expiry, {0, 1});
  expect_monotonic_expiry(resolve_expiry(0), {1, 0});
  const Timestamp second_expiry = resolve_expiry(0);
  EXPECT_GT(second_expiry, first_expiry + 60s);
  end_outage();
  expect_monotonic_expiry(second_expiry, {1, 0});
}

TEST_F(ExpiryAgreementTest, HoldsIfAnIsolatedCoordinatorExtendsTheRetention) {
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.get_name() == coordinator_names_[0] || host.get_name() == coordinator_names_[2]) continue;
    for (const size_t index : {0, 2}) cut_link(coordinator_names_[index], host.get_name());
  }
  simulator_.run_for(20s);
  const Timestamp isolated_expiry = resolve_expiry(0);
  ASSERT_TRUE(wait_until([&] { return resolve_expiry(0) > isolated_expiry; }));
  const Timestamp first_expiry = resolve_expiry(1);
  session_ = sessions_.at(0);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 1h}), Succeeds());
  EXPECT_GE(read_story_record(kStory).expired_through, first_expiry);
}

TEST_F(OutdatedCacheTest, DowntimeOfTheKeepersExpiresNothing) {
  create_story_with_event(40s);
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) stop_node(host.get_name(), 60s);
  }
  simulator_.run_for(70s);
  expect_operation_ids(kStory, {"first"});
  simulator_.run_for(35s);
  expect_operation_ids(kStory, {});
}

TEST_F(ExpiryAgreementTest, HoldsThroughoutADowntimeOfTheKeepers) {
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 20s}), Succeeds());
  for (Duration downtime = 9s; downtime < 12s; downtime += 700ms) {
    simulator_.run_for(20s);
    Timestamp expiry = resolve_expiry(0);
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.role == NodeRole::kKeeper) stop_node(host.get_name(), downtime);
    }
    expect_monotonic_expiry(expiry, {0, 1});
    expiry = resolve_expiry(1);
    expect_monotonic_expiry(expiry, {0, 1});
  }
}

TEST_F(OutdatedCacheTest, PauseOfAllNodesExpiresNothing) {
  create_story_with_event(20s);
  for (simulation::Host& host : cluster_->get_hosts()) host.process->pause();
  simulator_.run_for(60s);
  for (simulation::Host& host : cluster_->get_hosts()) host.process->resume();
  for (size_t index = 0; index < 12; ++index) {
    use_coordinator(index % 3);
    expect_operation_ids(kStory, {"first"});
    simulator_.run_for(300ms);
  }
}

// The first three coordinators cannot distinguish this from an outage of the metadata store.
TEST_F(OutdatedCacheTest, RetentionRemovedThroughANewCoordinatorExpiresNothing) {
  create_story_with_event(30s);
  for (const std::string& name : coordinator_names_) cut_link(name, SimulatedMetadata::kMachineName);
  cluster_->start_host(NodeRole::kCoordinator);
  const std::string new_name = cluster_->get_hosts().back().get_name();
  for (const std::string& name : coordinator_names_) cut_link(name, new_name);
  coordinator_names_.push_back(new_name);
  simulator_.run_for(10s);
  use_coordinator(3);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 0s}), Succeeds());
  simulator_.run_for(40s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
}

// The fault model states the behaviour of both.
TEST_F(OutdatedCacheTest, ExpiryWaitsForTheMetadataStore) {
  create_story_with_event(5s);
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.run_for(20s);
  use_coordinator(0);
  expect_operation_ids(kStory, {"first"});
  simulator_.get_network().heal_all();
  simulator_.run_for(15s);
  expect_operation_ids(kStory, {});
}

TEST_F(OutdatedCacheTest, ClientReadsExpiredEventOnlyWhileItIsCutOff) {
  use_coordinator(0);
  create_story_with_event(5s);
  expect_operation_ids(kStory, {"first"});
  cut_link("client-of-0-1", coordinator_names_[0]);
  simulator_.run_for(10s);
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.role != NodeRole::kKeeper) continue;
    cut_link(host.get_name(), SimulatedMetadata::kMachineName);
    for (const std::string& name : coordinator_names_) cut_link(host.get_name(), name);
  }
  expect_operation_ids(kStory, {"first"});
  const Timestamp start_time = simulator_.get_time();
  expect_operation_ids(kStory, {"first"});
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  // A known issue; see journal/bugs/outdated-story-cache.md.
  EXPECT_NONFATAL_FAILURE(expect_operation_ids(kStory, {}), "first");

  heal_link("client-of-0-1", coordinator_names_[0]);
  simulator_.get_metadata().get_faults().latency = {30ms, 30ms};
  simulator_.run_for(1s);
  expect_operation_ids(kStory, {});
}

}  // namespace
}  // namespace storylog
