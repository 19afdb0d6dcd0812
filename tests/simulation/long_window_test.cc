// What a story with a long acceptance window must not hold back: stamps after a loss, quotas and the erasure of logs.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/claims/claim_call.h"
#include "client/read/range_reader.h"
#include "runtime/files.h"
#include "schema/protocol/admin_messages.h"
#include "schema/quota_messages.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kStory = "late/story";

class LongWindowTest : public testing::Test {
 protected:
  // A shard may hold the events that a version before 0.5.0 accepted an hour ahead.
  explicit LongWindowTest(const KeeperOptions& keeper_options = {.max_timestamp_lead = 1h})
      : scenario_{.keeper_count = 3,
                  .coordinator_count = 1,
                  .merger_count = 2,
                  .node_options = {.data_directory = "/data", .keeper = keeper_options}} {
    simulator_.run_for(10s);
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session_.call_coordinator(request, 20s, [&](auto result) { reply = std::move(result); });
    simulator_.run_until([&] { return reply.has_value(); });
    STORYLOG_CHECK(reply.value().has_value(), "{}", reply->error());
    return **reply;
  }

  StoryLayout create_story(const std::string& path, Duration window) {
    call_coordinator(CreateStoryRequest{path, {.acceptance_window = window}});
    return call_coordinator(ResolveStoryRequest{path}).layout;
  }

  std::map<PartitionId, StoryDescriptor> create_story_in_each_partition(Duration window = 15ms) {
    std::map<PartitionId, StoryDescriptor> stories;
    for (int index = 0; stories.size() < scenario_.keeper_count; ++index) {
      const StoryLayout layout = create_story(fmt::format("other/{}", index), window);
      stories[layout.shards.front().partition] = layout.story;
    }
    return stories;
  }

  StoryDescriptor create_story_in_partition(PartitionId partition, Duration window) {
    while (true) {
      const StoryLayout layout = create_story(fmt::format("colocated/{}", colocated_story_count_++), window);
      if (layout.shards.front().partition == partition) return layout.story;
    }
  }

  AppendResult append_event(const std::string& path, const NewEvent& event = {}) {
    std::optional<AppendResult> result;
    StoryWriter writer(session_, path, {});
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  ClaimResult run_claim(const ClaimRequest& request) {
    std::optional<ClaimResult> result;
    const ClaimCall operation(session_, request, [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  Result<std::vector<std::string>> replay_ids(ReplayOptions options) {
    options.wait = 0s;
    RangeReader reader(session_, {kStory}, options);
    std::vector<std::string> ids;
    for (bool has_verdict = false; !has_verdict;) {
      std::optional<Result<EventBatch>> batch;
      reader.read_batch([&](Result<EventBatch> read) { batch = std::move(read); });
      simulator_.run_until([&] { return batch.has_value(); });
      if (!batch.value()) return batch->error();
      for (const Event& event : (*batch)->events) ids.emplace_back(event.operation_id);
      has_verdict = (*batch)->verdict.has_value();
    }
    return ids;
  }

  void lose_all_logs() {
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
      cluster_.get_host(name).machine.cut_power();
      cluster_.get_host(name).machine.get_disk().wipe();
    }
    simulator_.run_for(5s);
    ASSERT_TRUE(operator_.reopen_partitions(2min));
    simulator_.run_for(2s);
    operator_.accept_story_loss(kStory);
    simulator_.run_for(2s);
  }

  void restart_keepers_with_nearly_full_disks() {
    constexpr uint64_t kCapacityBytes = 64 * kMiB;  // Half of it is the reserve.
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
      SimulatedMachine& machine = cluster_.get_host(name).machine;
      machine.cut_power();
      FileSystem& file_system = machine.start_process().get_file_system();
      const uint64_t filler_bytes = kCapacityBytes * 2 / 5 - machine.get_disk().get_used_bytes();
      ASSERT_TRUE(write_file_atomically(file_system, "/data/filler", std::string(filler_bytes, '\0')));
      machine.get_disk().get_faults().capacity_bytes = kCapacityBytes;
    }
    simulator_.run_for(10s);
  }

  std::vector<std::string> list_files_with(std::string_view text) {
    std::vector<std::string> paths;
    for (Host& host : cluster_.get_hosts()) {
      if (host.role != NodeRole::kKeeper) continue;
      for (const auto& [path, content] : host.machine.get_disk().take_snapshot().files) {
        if (content.find(text) != std::string::npos) paths.push_back(host.get_name() + path);
      }
    }
    return paths;
  }

  Simulator simulator_;
  const Scenario scenario_;
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  ClusterOperator operator_{simulator_, cluster_};
  Session session_{simulator_.start_process("client"), cluster_.get_coordinators()};
  int colocated_story_count_ = 0;
};

TEST_F(LongWindowTest, LostRangeInTheFutureStaysOpenAndHoldsNoStampBack) {
  create_story(kStory, 1min);
  const Timestamp lost_timestamp = simulator_.get_time() + 55s;
  ASSERT_TRUE(append_event(kStory, {.operation_id = "lost", .timestamp = lost_timestamp}));
  lose_all_logs();
  ASSERT_LT(simulator_.get_time(), lost_timestamp - 20s);
  EXPECT_LT(append_event(kStory, {.operation_id = "new"})->timestamp, lost_timestamp - 15s);
  EXPECT_THAT(*replay_ids({.skip_lost = true}), ElementsAre("new"));
  EXPECT_LT(append_event("other/story")->timestamp, lost_timestamp - 15s);

  // The acceptance still applies while the mergers publish the range, and afterwards.
  for (int round = 0; round < 8; ++round, simulator_.run_for(20s)) {
    const std::string claim_id = std::to_string(round);
    const Claim claim = *run_claim({kStory, {claim_id, "first"}});
    EXPECT_TRUE(claim.won) << round;
    EXPECT_FALSE(run_claim({kStory, {claim_id, "second"}})->won) << round;
    EXPECT_TRUE(run_claim({kStory, {claim_id, "first", claim.generation}, ClaimAction::kFinish})) << round;
    EXPECT_TRUE(append_event(kStory, {.operation_id = "new"})->duplicate) << round;
    EXPECT_EQ(replay_ids({.start = lost_timestamp, .end = lost_timestamp + 1ns}).error().code, ErrorCode::kDataLoss);
  }
  EXPECT_THAT(*replay_ids({.skip_lost = true}), testing::Contains("new"));
}

// See journal/bugs/long-window-after-loss.md.
TEST_F(LongWindowTest, KnownIssueSplitStoryTakesCallerChosenIdsAfterALoss) {
  create_story(kStory, 1h);
  call_coordinator(ReshardStoryRequest{kStory, 2});
  lose_all_logs();
  simulator_.run_for(35s);
  for (int count = 0; count < 8; ++count) EXPECT_TRUE(append_event(kStory));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(append_event(kStory, {.operation_id = "new"})), "append_event");
}

TEST_F(LongWindowTest, AcceptedLossStaysAcceptedAfterAReshard) {
  create_story(kStory, 1min);
  ASSERT_TRUE(append_event(kStory));
  lose_all_logs();
  ASSERT_TRUE(run_claim({kStory, {"before", "owner"}}));
  call_coordinator(ReshardStoryRequest{kStory, 3});
  for (int round = 0; round < 10; ++round, simulator_.run_for(20s))
    EXPECT_TRUE(run_claim({kStory, {std::to_string(round), "owner"}})) << round;
}

TEST_F(LongWindowTest, OpenEventsCountOnceTowardsTheByteQuota) {
  create_story(kStory, 20s);
  call_coordinator(SetQuotaRequest{"late", {.stored_bytes = 1000}});
  const std::string payload(1000, 'x');
  ASSERT_TRUE(append_event(kStory, {.payload = payload}));
  simulator_.run_for(2s);
  EXPECT_EQ(append_event(kStory).error().code, ErrorCode::kQuotaExceeded);
  for (int round = 0; round < 400; ++round, simulator_.run_for(100ms))
    ASSERT_LE(call_coordinator(DescribeChronicleRequest{"late"}).event_count, 1);
  EXPECT_EQ(append_event(kStory).error().code, ErrorCode::kQuotaExceeded);
}

TEST_F(LongWindowTest, OpenEventsCountOnceWhileTheirLeaderIsUnreachable) {
  const PartitionId partition = create_story(kStory, 1h).shards.front().partition;
  ASSERT_TRUE(append_event(kStory));
  simulator_.run_for(3s);
  simulator_.get_network().isolate_machine(session_.find_route(partition)->keepers.front().name);
  for (int round = 0; round < 50; ++round, simulator_.run_for(100ms))
    ASSERT_LE(call_coordinator(DescribeChronicleRequest{"late"}).event_count, 1);
  EXPECT_EQ(call_coordinator(DescribeChronicleRequest{"late"}).event_count, 1);
}

TEST_F(LongWindowTest, OpenEventsCountFromTheCreationOfTheirStoryAndAcrossReshards) {
  const StoryDescriptor story = create_story(kStory, 1h).story;
  create_story("late/empty", 1h);
  uint64_t event_count = 0;
  for (const uint32_t shard_count : {3, 2, 1, 2}) {
    for (int count = 0; count < 20; ++count)
      ASSERT_TRUE(append_event(kStory, {.operation_id = std::to_string(event_count++)}));
    call_coordinator(ReshardStoryRequest{kStory, shard_count});
    for (int count = 0; count < 20; ++count, ++event_count) ASSERT_TRUE(append_event(kStory));
    simulator_.run_for(10s);
    EXPECT_EQ(call_coordinator(DescribeChronicleRequest{"late"}).event_count, event_count);
  }
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) cluster_.get_host(name).machine.cut_power();
  simulator_.run_for(75s);
  EXPECT_EQ(call_coordinator(DescribeChronicleRequest{"late"}).event_count, event_count);

  call_coordinator(DeleteStoryRequest{story.path, story.id});
  simulator_.run_for(10s);
  EXPECT_EQ(call_coordinator(DescribeChronicleRequest{"late"}).event_count, 0);
}

TEST_F(LongWindowTest, LaterEventDoesNotDelayTheErasureOfDeletedStories) {
  constexpr std::string_view kPayload = "a secret payload";
  create_story(kStory, 1h);
  const std::map<PartitionId, StoryDescriptor> stories = create_story_in_each_partition();
  for (const auto& [partition, story] : stories) ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  for (const auto& [partition, story] : stories) call_coordinator(DeleteStoryRequest{story.path, story.id});
  ASSERT_TRUE(append_event(kStory, {.operation_id = "later"}));
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());

  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) cluster_.get_host(name).machine.cut_power();
  simulator_.run_for(10s);
  EXPECT_THAT(*replay_ids({}), ElementsAre("later"));
}

TEST_F(LongWindowTest, LaterEventDoesNotDelayTheErasureOfDeletedStoriesWithLongWindows) {
  constexpr std::string_view kPayload = "a secret payload";
  create_story(kStory, 1h);
  const std::map<PartitionId, StoryDescriptor> stories = create_story_in_each_partition(1h);
  for (const auto& [partition, story] : stories) ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  for (const auto& [partition, story] : stories) call_coordinator(DeleteStoryRequest{story.path, story.id});
  ASSERT_TRUE(append_event(kStory, {.operation_id = "later"}));
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
  EXPECT_THAT(*replay_ids({}), ElementsAre("later"));
}

TEST_F(LongWindowTest, LaterEventBeforeTheDeletionDoesNotDelayTheErasure) {
  constexpr std::string_view kPayload = "a secret payload";
  const StoryDescriptor story = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 1h);
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  simulator_.run_for(2s);
  ASSERT_TRUE(append_event(kStory, {.operation_id = "later"}));
  call_coordinator(DeleteStoryRequest{story.path, story.id});
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());

  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) cluster_.get_host(name).machine.cut_power();
  simulator_.run_for(10s);
  EXPECT_THAT(*replay_ids({}), ElementsAre("later"));
}

TEST_F(LongWindowTest, FutureEventOfADeletedStoryIsErased) {
  constexpr std::string_view kPayload = "a secret payload";
  for (const uint32_t shard_count : {1, 3}) {
    const StoryDescriptor story = create_story(kStory, 1h).story;
    ASSERT_TRUE(append_event(kStory, {.payload = kPayload, .timestamp = story.created_at + 30min}));
    if (shard_count > 1) call_coordinator(ReshardStoryRequest{kStory, shard_count});
    ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
    call_coordinator(DeleteStoryRequest{story.path, story.id});
    simulator_.run_for(5min);
    EXPECT_THAT(list_files_with(kPayload), IsEmpty()) << "shard_count=" << shard_count;
  }
}

TEST_F(LongWindowTest, LaterEventBeforeTwoDeletionsDoesNotDelayTheErasure) {
  constexpr std::string_view kPayload = "a secret payload";
  const PartitionId partition = create_story(kStory, 1h).shards.front().partition;
  const std::array stories = {create_story_in_partition(partition, 1h), create_story_in_partition(partition, 1h)};
  for (const StoryDescriptor& story : stories) ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  ASSERT_TRUE(append_event(kStory));
  for (const StoryDescriptor& story : stories) call_coordinator(DeleteStoryRequest{story.path, story.id});
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
}

TEST_F(LongWindowTest, EarlierEventRetainsNoMergedEventsOfOtherChronicles) {
  constexpr std::string_view kPayload = "a merged payload";
  create_story(kStory, 1h);
  ASSERT_TRUE(append_event(kStory));
  for (const auto& [partition, story] : create_story_in_each_partition())
    ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  simulator_.run_for(3min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
}

TEST_F(LongWindowTest, StoryThatIsDeletedAfterACompactionIsErased) {
  constexpr std::string_view kPayload = "a secret payload";
  const StoryDescriptor story = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 1h);
  ASSERT_TRUE(append_event(kStory, {.payload = std::string(1000, 'x'), .operation_id = "kept"}));
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  simulator_.run_for(10min);
  ASSERT_THAT(list_files_with(kPayload), testing::SizeIs(3));
  call_coordinator(DeleteStoryRequest{story.path, story.id});
  simulator_.run_for(3min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
  EXPECT_THAT(*replay_ids({}), ElementsAre("kept"));
}

TEST_F(LongWindowTest, EarlierEventRetainsNoMergedEventsOfAShorterLongWindow) {
  constexpr std::string_view kPayload = "a merged payload";
  const StoryDescriptor story = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 4min);
  ASSERT_TRUE(append_event(kStory));
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  simulator_.run_for(3min);
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(4min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
}

// The log starts with open events that take 82% of the index, so every keeper is at ResourceLevel::kLow.
class NearlyFullIndexTest : public LongWindowTest {
 protected:
  static constexpr size_t kOpenEventCount = 18'000;

  NearlyFullIndexTest() : LongWindowTest({.index_bytes = 2 * kMiB}) {}

  void SetUp() override {
    partition_ = create_story(kStory, 1h).shards.front().partition;
    StoryWriter writer(session_, kStory, {});
    size_t stored_count = 0;
    for (size_t count = 0; count < kOpenEventCount; ++count)
      writer.append_event({}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
    ASSERT_TRUE(simulator_.run_until([&] { return stored_count == kOpenEventCount; }));
  }

  PartitionId partition_;
};

TEST_F(NearlyFullIndexTest, OpenEventsDoNotDelayTheErasureOfADeletedStory) {
  constexpr std::string_view kPayload = "a secret payload";
  const StoryDescriptor story = create_story_in_partition(partition_, 15ms);
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  call_coordinator(DeleteStoryRequest{story.path, story.id});
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
  EXPECT_THAT(*replay_ids({}), testing::SizeIs(kOpenEventCount));
}

TEST_F(LongWindowTest, CompactionContinuesAfterARestartWithANearlyFullDisk) {
  constexpr std::string_view kPayload = "a secret payload";
  const StoryDescriptor story = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 15ms);
  std::string open_payload(200 * kKiB, '\0');
  std::ranges::generate(open_payload, [this] { return session_.get_runtime().generate_random(); });
  ASSERT_TRUE(append_event(kStory, {.payload = open_payload, .operation_id = "kept"}));
  simulator_.run_for(3min);
  ASSERT_NO_FATAL_FAILURE(restart_keepers_with_nearly_full_disks());
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  call_coordinator(DeleteStoryRequest{story.path, story.id});
  ASSERT_THAT(list_files_with(kPayload), testing::Not(IsEmpty()));
  simulator_.run_for(5min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
  EXPECT_THAT(*replay_ids({}), ElementsAre("kept"));
}

// See journal/bugs/full-disk-delays-erasure.md.
TEST_F(LongWindowTest, KnownIssueOpenEventsDoNotDelayAnErasureOnANearlyFullDisk) {
  constexpr std::string_view kPayload = "a secret payload";
  const StoryDescriptor story = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 15ms);
  ASSERT_NO_FATAL_FAILURE(restart_keepers_with_nearly_full_disks());
  std::string open_payload(200 * kKiB, '\0');
  std::ranges::generate(open_payload, [this] { return session_.get_runtime().generate_random(); });
  ASSERT_TRUE(append_event(kStory, {.payload = open_payload, .operation_id = "kept"}));
  ASSERT_TRUE(append_event(story.path, {.payload = kPayload}));
  call_coordinator(DeleteStoryRequest{story.path, story.id});
  simulator_.run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_files_with(kPayload), IsEmpty()), "list_files_with");

  for (Host& host : cluster_.get_hosts()) host.machine.get_disk().get_faults().capacity_bytes = 100 * kGiB;
  simulator_.run_for(3min);
  EXPECT_THAT(list_files_with(kPayload), IsEmpty());
  EXPECT_THAT(*replay_ids({}), ElementsAre("kept"));
}

// Most entries have events of a busy story, and then an event of a story with a long window.
class CompactedLogTest : public LongWindowTest {
 protected:
  static constexpr int kRoundCount = 200;
  static constexpr size_t kBusyPayloadBytes = 100 * kKiB;

  void SetUp() override {
    busy_path_ = create_story_in_partition(create_story(kStory, 1h).shards.front().partition, 15ms).path;
    StoryWriter busy_writer(session_, busy_path_, {});
    StoryWriter late_writer(session_, kStory, {});
    std::ranges::generate(busy_payload_, [this] { return session_.get_runtime().generate_random(); });
    const auto expect_success = [](const AppendResult& result) { EXPECT_TRUE(result); };
    for (int round = 0; round < kRoundCount; ++round, simulator_.run_for(500ms)) {
      const std::string& id = ids_.emplace_back(std::to_string(round));
      busy_writer.append_event({.payload = busy_payload_, .operation_id = id}, expect_success);
      late_writer.append_event({.operation_id = id}, expect_success);
    }
    simulator_.run_for(3min);
  }

  void expect_all_events() {
    EXPECT_EQ(*replay_ids({}), ids_);
    for (const std::string& id : ids_) {
      EXPECT_TRUE(append_event(kStory, {.operation_id = id})->duplicate) << id;
      EXPECT_TRUE(append_event(busy_path_, {.payload = busy_payload_, .operation_id = id})->duplicate) << id;
    }
  }

  std::string busy_path_;
  std::string busy_payload_ = std::string(kBusyPayloadBytes, '\0');
  std::vector<std::string> ids_;
};

TEST_F(CompactedLogTest, TakesAFractionOfTheDiskSpace) {
  simulator_.run_for(2min);  // Recycled files have their previous content until then.
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    size_t size_bytes = 0;
    for (const auto& [path, content] : cluster_.get_host(name).machine.get_disk().take_snapshot().files)
      size_bytes += content.size() - std::ranges::count(content, '\0');  // Preallocated files do not count.
    EXPECT_LT(size_bytes, kRoundCount * kBusyPayloadBytes / 10) << name;
  }
  expect_all_events();
}

TEST_F(CompactedLogTest, SurvivesAPowerLossOfAllKeepers) {
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) cluster_.get_host(name).machine.cut_power();
  simulator_.run_for(10s);
  expect_all_events();
  simulator_.run_for(3min);
  expect_all_events();
}

TEST_F(CompactedLogTest, RestoresEveryDiskInTurn) {
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    cluster_.get_host(name).machine.cut_power();
    cluster_.get_host(name).machine.get_disk().wipe();
    simulator_.run_for(30s);
    ASSERT_THAT(operator_.fetch_problems(), IsEmpty());
  }
  expect_all_events();
}

}  // namespace
}  // namespace storylog::simulation
