// Saturates a simulated cluster with default settings, and checks that its goodput does not collapse.
#include <gmock/gmock.h>

#include <list>

#include "client/admin_operations.h"
#include "client/claims/claim_call.h"
#include "client/write/story_writer.h"
#include "metadata/keys.h"
#include "runtime/periodic_timer.h"
#include "schema/keeper_control_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/quota_messages.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

// Keeps a fixed number of appends pending.
class ClosedLoopWriter {
 public:
  ClosedLoopWriter(Session& session, size_t pipeline_depth, const std::string& path = "c/hot",
                   bool is_compressible = true)
      : runtime_(session.get_runtime()), is_compressible_(is_compressible), writer_(session, path, {}) {
    for (size_t index = 0; index < pipeline_depth; ++index) append_event();
  }

  size_t take_acknowledged_count() { return std::exchange(acknowledged_count_, 0); }
  size_t get_error_count() const { return error_count_; }
  const std::string& get_last_error() const { return last_error_; }

 private:
  void append_event() {
    if (!is_compressible_) std::ranges::generate(payload_, [this] { return runtime_.generate_random(); });
    writer_.append_event({.payload = payload_}, [this](const AppendResult& result) {
      ++(result ? acknowledged_count_ : error_count_);
      if (!result) last_error_ = result.error().message;
      append_event();
    });
  }

  Runtime& runtime_;
  const bool is_compressible_;
  std::string payload_ = std::string(1000, 'x');
  StoryWriter writer_;
  size_t acknowledged_count_ = 0;
  size_t error_count_ = 0;
  std::string last_error_;
};

class SaturatedClusterTest : public testing::Test {
 protected:
  explicit SaturatedClusterTest(const KeeperOptions& keeper = {})
      : scenario_{.keeper_count = 3,
                  .coordinator_count = 1,
                  .merger_count = 2,
                  .node_options = {.data_directory = "/data", .keeper = keeper}} {
    simulator_.run_for(10s);
  }

  void set_sync_latency(DurationRange latency) {
    for (Host& host : cluster_.get_hosts()) {
      if (host.role == NodeRole::kKeeper) host.machine.get_disk().get_faults().job_latency = latency;
    }
  }

  template <typename Request>
  void call_coordinator(const Request& request) {
    session_.call_coordinator(request, 1s, [](const Result<typename Request::Reply>& reply) { EXPECT_TRUE(reply); });
    simulator_.run_for(2s);
  }

  uint64_t count_claimed_epochs() {
    uint64_t epoch_count = 0;
    for (uint32_t partition = 1; partition <= scenario_.keeper_count; ++partition) {
      const auto entry = simulator_.get_metadata().get_key(make_partition_key({partition}));
      epoch_count += deserialize_versioned<PartitionRecord>(entry.value().value)->last_claimed_epoch.value;
    }
    return epoch_count;
  }

  Simulator simulator_{1};
  const Scenario scenario_;
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  Session session_{simulator_.start_process("writer"), cluster_.get_coordinators()};
};

TEST_F(SaturatedClusterTest, KeepsLeadersAndFullPipelineWhileAllDisksAreSlow) {
  constexpr size_t kPipelineDepth = 500;
  const uint64_t initial_epoch_count = count_claimed_epochs();
  ClosedLoopWriter writer(session_, kPipelineDepth);
  ASSERT_TRUE(simulator_.run_until([&] { return writer.take_acknowledged_count() > 0; }));

  set_sync_latency({150ms, 500ms});
  simulator_.run_for(3s);
  for (int interval = 0; interval < 4; ++interval) {
    writer.take_acknowledged_count();
    simulator_.run_for(5s);
    // A commit waits for at most two syncs, so the whole pipeline can commit once a second.
    EXPECT_GE(writer.take_acknowledged_count(), 5 * kPipelineDepth) << "interval=" << interval;
  }
  EXPECT_EQ(writer.get_error_count(), 0);
  EXPECT_EQ(count_claimed_epochs(), initial_epoch_count);
}

TEST_F(SaturatedClusterTest, ReplacesPausedLeaderWhileAllDisksAreSlow) {
  set_sync_latency({150ms, 500ms});
  ClosedLoopWriter writer(session_, 10);
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    simulator_.run_for(20s);
    cluster_.get_host(name).process->pause();
    simulator_.run_for(2s);
    writer.take_acknowledged_count();
    simulator_.run_for(3s);
    EXPECT_GT(writer.take_acknowledged_count(), 0) << name;
    cluster_.get_host(name).process->resume();
  }
  EXPECT_EQ(writer.get_error_count(), 0);
}

TEST_F(SaturatedClusterTest, HoldsARateQuotaOverAllKeepersThroughAFailover) {
  call_coordinator(SetQuotaRequest{"c", {.events_per_second = 500}});
  std::list<ClosedLoopWriter> writers;
  const auto measure_rate = [&] {
    simulator_.run_for(3s);
    for (ClosedLoopWriter& writer : writers) writer.take_acknowledged_count();
    simulator_.run_for(10s);
    size_t event_count = 0;
    for (ClosedLoopWriter& writer : writers) event_count += writer.take_acknowledged_count();
    return event_count / 10;
  };
  writers.emplace_back(session_, 100);
  EXPECT_NEAR(measure_rate(), 500, 50);
  for (int index = 0; index < 6; ++index) writers.emplace_back(session_, 20, fmt::format("c/{}", index));
  EXPECT_NEAR(measure_rate(), 500, 50);
  cluster_.get_host("keeper-0").process->pause();
  EXPECT_NEAR(measure_rate(), 500, 50);
  for (const ClosedLoopWriter& writer : writers) EXPECT_EQ(writer.get_last_error(), "");
}

TEST_F(SaturatedClusterTest, ClaimCallsGetAShareOfARateQuotaBesideAThrottledWriter) {
  constexpr size_t kStoryCount = 12;  // They are on all keepers.
  for (size_t index = 0; index < kStoryCount; ++index) call_coordinator(CreateStoryRequest{fmt::format("c/{}", index)});
  call_coordinator(SetQuotaRequest{"c", {.events_per_second = 500}});
  const ClosedLoopWriter writer(session_, 100);
  simulator_.run_for(10s);
  std::list<ClaimCall> calls;
  size_t won_count = 0;
  for (size_t index = 0; index < kStoryCount; ++index) {
    calls.emplace_back(session_, ClaimRequest{fmt::format("c/{}", index), {"job", "agent"}},
                       [&](const ClaimResult& claim) { won_count += claim && claim->won ? 1 : 0; });
  }
  simulator_.run_for(5s);
  EXPECT_EQ(won_count, kStoryCount);
}

TEST_F(SaturatedClusterTest, TakesThatLoseLeaveARateQuotaToTheWriters) {
  call_coordinator(CreateStoryRequest{"c/hot"});
  call_coordinator(SetQuotaRequest{"c", {.events_per_second = 100}});
  std::list<ClaimCall> calls;
  const PeriodicTimer take_timer(session_.get_runtime(), 5ms, [&] {
    calls.emplace_back(session_, ClaimRequest{"c/hot", {"job", std::to_string(calls.size())}},
                       [](const ClaimResult&) {});
  });
  simulator_.run_for(5s);
  int stored_count = 0;
  StoryWriter writer(session_, "c/hot", {});
  for (int second = 0; second < 10; ++second, simulator_.run_for(1s)) {
    for (int count = 0; count < 40; ++count)
      writer.append_event({}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
  }
  EXPECT_EQ(stored_count, 400);
}

TEST_F(SaturatedClusterTest, HoldsARateQuotaAgainstOneLargeBatch) {
  call_coordinator(SetQuotaRequest{"c", {.events_per_second = 10}});
  {
    StoryWriter writer(session_, "c/bulk", {});
    int stored_count = 0;
    for (int count = 0; count < 1000; ++count)
      writer.append_event({}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
    simulator_.run_for(5s);
    EXPECT_NEAR(stored_count, 50, 20);
  }
  ClosedLoopWriter other_writer(session_, 1, "c/other");
  simulator_.run_for(3s);
  EXPECT_GT(other_writer.take_acknowledged_count(), 0);
}

TEST_F(SaturatedClusterTest, KeepersThatRestartWithoutACoordinatorKeepTheQuota) {
  ClosedLoopWriter writer(session_, 10);
  call_coordinator(SetQuotaRequest{"c", {.events_per_second = 100}});
  simulator_.run_for(15s);
  simulator_.get_network().isolate_machine("coordinator-0");
  for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) {
    cluster_.get_host(keeper).process->kill();
    simulator_.run_for(8s);
  }
  writer.take_acknowledged_count();
  simulator_.run_for(5s);
  EXPECT_THAT(writer.take_acknowledged_count(), testing::AllOf(testing::Gt(0), testing::Lt(600)));
}

TEST_F(SaturatedClusterTest, KeepsAnotherChroniclesCommitsShortWhileAFloodSaturatesTheLinks) {
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"})
    simulator_.get_network().set_link_faults(name, {.sent_bytes_per_second = 30'000'000});
  ClosedLoopWriter other_writer(session_, 1, "other/story");
  simulator_.run_for(1s);
  std::list<ClosedLoopWriter> flood_writers;
  for (int index = 0; index < 90; ++index) flood_writers.emplace_back(session_, 200, fmt::format("c/{}", index), false);
  simulator_.run_for(2s);
  other_writer.take_acknowledged_count();
  simulator_.run_for(2s);
  // A backlog of 4 MiB occupies the link for 280 ms, and both the entry and the reply would wait behind one.
  EXPECT_GE(other_writer.take_acknowledged_count(), 7);
}

class ResourceShareTest : public SaturatedClusterTest {
 protected:
  using SaturatedClusterTest::SaturatedClusterTest;

  static std::string make_busy_path(int chronicle_index) { return fmt::format("busy{}/window", chronicle_index); }

  // Appends `burst_event_count` events per 100 ms to a story with a long window. Returns the message of the refusal.
  std::string append_until_refused(const std::string& path, size_t burst_event_count, size_t payload_bytes = 0,
                                   Duration window = 1h) {
    call_coordinator(CreateStoryRequest{path, {.acceptance_window = window}});
    std::string error_message;
    std::string payload(payload_bytes, 'x');
    size_t pending_count = 0;
    StoryWriter writer(session_, path, {});
    do {
      for (; pending_count < burst_event_count; ++pending_count) {
        std::ranges::generate(payload, [this] { return session_.get_runtime().generate_random(); });
        writer.append_event({.payload = payload}, [&](const AppendResult& result) {
          --pending_count;
          if (!result) error_message = result.error().message;
        });
      }
      simulator_.run_for(100ms);
    } while (simulator_.run_until([&] { return pending_count == 0; }, 10min) && error_message.empty());
    return error_message;
  }

  bool try_quiet_append() {
    bool is_stored = false;
    StoryWriter writer(session_, "quiet/story", {});
    writer.append_event({}, [&](const AppendResult& result) { is_stored = result.has_value(); });
    return simulator_.run_until([&] { return is_stored; }, 5s);
  }
};

class SmallIndexTest : public ResourceShareTest {
 protected:
  static constexpr Duration kOpenDuration = 4min;

  SmallIndexTest() : ResourceShareTest({.index_bytes = 16 * kMiB}) {}

  // Leaves two stories of one chronicle at their shares, with reshards that may be unfinished.
  void reshard_full_stories() {
    for (const char* path : {"busy/first", "busy/second"}) append_until_refused(path, 5000, 0, kOpenDuration);
    for (const uint32_t shard_count : {3, 1, 2, 7, 3, 16, 1}) {
      for (const char* path : {"busy/first", "busy/second"})
        session_.call_coordinator(ReshardStoryRequest{path, shard_count}, 1s, [](const Result<StorySummary>&) {});
      simulator_.run_for(3s);
    }
  }

  // Returns nullopt if the story does not exist.
  std::optional<std::string> fetch_story_state(const std::string& path) {
    std::optional<Result<DescribeStoryReply>> reply;
    session_.call_coordinator(DescribeStoryRequest{path}, 10s, [&](auto result) { reply = std::move(result); });
    simulator_.run_until([&] { return reply.has_value(); });
    return reply.value() ? std::optional((*reply)->summary.state) : std::nullopt;
  }
};

TEST_F(SmallIndexTest, ReshardingRefusesNoOtherChronicleAndEndsAfterThePublication) {
  reshard_full_stories();
  EXPECT_TRUE(try_quiet_append());
  EXPECT_THAT(ClusterOperator(simulator_, cluster_).fetch_problems(),
              testing::Not(testing::Contains(testing::HasSubstr("the index's share"))));
  simulator_.run_for(kOpenDuration + 1min);
  for (const char* path : {"busy/first", "busy/second"}) EXPECT_EQ(fetch_story_state(path), "active");
  EXPECT_THAT(ClusterOperator(simulator_, cluster_).fetch_problems(), testing::IsEmpty());
}

TEST_F(SmallIndexTest, DeletionCancelsAHandoffThatWaitsForMemory) {
  reshard_full_stories();
  for (const char* path : {"busy/first", "busy/second"}) ASSERT_EQ(fetch_story_state(path), "resharding");
  for (const char* path : {"busy/first", "busy/second"}) {
    std::optional<Result<void>> deleted;
    delete_story(session_, path, 5s, [&](Result<void> result) { deleted = std::move(result); });
    simulator_.run_until([&] { return deleted.has_value(); });
    EXPECT_TRUE(deleted.value()) << deleted->error().message;
  }
  simulator_.run_for(30s);
  EXPECT_THAT(ClusterOperator(simulator_, cluster_).fetch_problems(), testing::IsEmpty());
  for (const std::string name : {"keeper-0", "keeper-1", "keeper-2"}) {
    std::optional<Result<KeeperLoad>> load;
    session_.get_rpc_client().call(Address(name + ":7400"), GetKeeperLoadRequest{.node_name = name}, 1s,
                                   [&](Result<KeeperLoad> reply) { load = std::move(reply); });
    simulator_.run_until([&] { return load.has_value(); });
    EXPECT_LT(load.value()->index_bytes, 256 * kKiB) << name;
  }
}

TEST_F(SmallIndexTest, AcceptsAQuietChronicleWhileManyChroniclesExceedTheirShares) {
  for (int index = 0; index < 8; ++index)
    ASSERT_THAT(append_until_refused(make_busy_path(index), 1000),
                testing::HasSubstr("exceeds its share of keeper.memory_bytes"));
  EXPECT_TRUE(try_quiet_append());
}

TEST_F(SmallIndexTest, BurstsOfManyChroniclesDoNotExhaustTheReserve) {
  for (int index = 0; index < 20 && try_quiet_append(); ++index) append_until_refused(make_busy_path(index), 10'000);
  EXPECT_TRUE(try_quiet_append());
}

class SmallDiskTest : public ResourceShareTest {
 protected:
  SmallDiskTest() : ResourceShareTest({.replication = {.wal_file_bytes = 256 * kKiB}}) {}
};

TEST_F(SmallDiskTest, AcceptsAQuietChronicleWhileManyChroniclesExceedTheirShares) {
  for (Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.machine.get_disk().get_faults().capacity_bytes = 128 * kMiB;
  }
  for (int index = 0; index < 6; ++index) {
    ASSERT_THAT(append_until_refused(make_busy_path(index), 20, 10'000),
                testing::HasSubstr("exceeds its share of the disk"));
  }
  EXPECT_TRUE(try_quiet_append());
}

TEST_F(SmallDiskTest, RefusesOnlyTheChronicleWhoseLongWindowRetainsTheLog) {
  for (Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.machine.get_disk().get_faults().capacity_bytes = 16 * kMiB;
  }
  const uint64_t initial_epoch_count = count_claimed_epochs();
  call_coordinator(CreateStoryRequest{"c/window", {.acceptance_window = 1h, .expected_events_per_second = 1'000'000}});
  for (int index = 0; index < 20; ++index) {
    StoryWriter window_writer(session_, "c/window", {});
    window_writer.append_event({.payload = "x"}, [](const AppendResult& result) { EXPECT_TRUE(result); });
    simulator_.run_for(100ms);
  }
  ClosedLoopWriter writer(session_, 50);
  ASSERT_TRUE(simulator_.run_until([&] { return writer.get_error_count() > 0; }, 10min));
  EXPECT_THAT(writer.get_last_error(), testing::HasSubstr(R"(chronicle "c" exceeds its share of the disk)"));
  EXPECT_THAT(ClusterOperator(simulator_, cluster_).fetch_problems(),
              testing::Contains(testing::HasSubstr("refuses appends to c")));
  ClosedLoopWriter other_writer(session_, 1, "other/story");
  simulator_.run_for(5s);
  EXPECT_GT(other_writer.take_acknowledged_count(), 100);
  EXPECT_EQ(count_claimed_epochs(), initial_epoch_count);
}

}  // namespace
}  // namespace storylog::simulation
