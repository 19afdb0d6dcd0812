// Degrades nodes of a cluster with default keeper settings, and measures the effect on its clients in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <list>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "metadata/keys.h"
#include "runtime/periodic_timer.h"
#include "schema/keeper_control_messages.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/freeze_meter.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kMaxFreeze = 300ms;
constexpr Duration kNormalLatency = 30ms;

struct AppendStatistics {
  Duration max_latency{};
  size_t acknowledged_count = 0;
  std::vector<std::string> errors;
};

class DegradedNodeTest : public testing::Test {
 protected:
  explicit DegradedNodeTest(size_t keeper_count = 6, std::map<std::string, std::string> machine_names = {},
                            uint64_t seed = 1)
      : simulator_(seed),
        scenario_{.keeper_count = keeper_count,
                  .coordinator_count = 2,
                  .merger_count = 2,
                  .has_archive = true,
                  .node_options = {.data_directory = "/data", .merger = {.archive_after = 2s, .archive_grace = 5s}},
                  .machine_names = std::move(machine_names)} {
    simulator_.run_for(10s);
    for (size_t index = 0; index < 2 * keeper_count; ++index)
      writers_.emplace_back(session_, make_path(index), StoryWriterOptions());
    simulator_.run_for(1s);
    for (size_t index = 0; index < writers_.size(); ++index)
      meters_.emplace_back(simulator_, session_, make_path(index));
    simulator_.run_for(1s);
    initial_epoch_count_ = count_new_epochs();
  }

  static std::string make_path(size_t index) { return fmt::format("c/{}", index); }

  void append_events() {
    for (StoryWriter& writer : writers_) {
      writer.append_event({.payload = payload_}, [this, start = simulator_.get_time()](const AppendResult& result) {
        statistics_.max_latency = std::max(statistics_.max_latency, simulator_.get_time() - start);
        statistics_.acknowledged_count += result ? 1 : 0;
        if (!result) statistics_.errors.push_back(result.error().message);
      });
    }
  }

  AppendStatistics measure_appends(Duration duration) {
    statistics_ = {};
    simulator_.run_for(duration);
    return statistics_;
  }

  void expect_appends_within(Duration max_latency, Duration duration) {
    const AppendStatistics statistics = measure_appends(duration);
    EXPECT_EQ(statistics.errors.size(), 0) << statistics.errors.front();
    EXPECT_GT(statistics.acknowledged_count, 0);
    EXPECT_LE(statistics.max_latency / 1ms, max_latency / 1ms);
  }

  // Requires that the cluster adapts within seconds, then stays as it is, and names the cause.
  void expect_routing_around(const std::string& problem, Duration max_initial_latency = kMaxFreeze) {
    expect_appends_within(max_initial_latency, 4s);
    const uint64_t epoch_count = count_new_epochs();
    expect_appends_within(kNormalLatency, 15s);
    EXPECT_EQ(count_new_epochs(), epoch_count);
    EXPECT_LE(get_longest_freeze() / 1ms, kMaxFreeze / 1ms);
    EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr(problem)));
  }

  void expect_recovery() {
    expect_appends_within(kMaxFreeze, 15s);
    EXPECT_THAT(operator_.fetch_problems(), IsEmpty());
    for (const PartitionRecord& partition : list_partitions())
      EXPECT_EQ(partition.epochs.back().members.front().node.name, partition.assignees.front().name);
  }

  Duration get_longest_freeze() const {
    return std::ranges::max_element(meters_, {}, &FreezeMeter::get_longest_freeze)->get_longest_freeze();
  }

  std::vector<PartitionRecord> list_partitions() {
    std::vector<PartitionRecord> partitions;
    for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kPartitionPrefix)).entries)
      partitions.push_back(*deserialize_versioned<PartitionRecord>(entry.value));
    return partitions;
  }

  void limit_bandwidth() {
    payload_.resize(1000);
    for (char& byte : payload_) byte = static_cast<char>(simulator_.get_random().draw_integer(0, 255));
    // That suffices for a follower's acknowledgements.
    simulator_.get_network().set_link_faults("keeper-0", {.sent_bytes_per_second = 120'000});
  }

  bool is_leader(const std::string& name) {
    return std::ranges::any_of(list_partitions(), [&](const PartitionRecord& partition) {
      return partition.epochs.back().members.front().node.name == name;
    });
  }

  uint64_t count_new_epochs() {
    uint64_t epoch_count = 0;
    for (const PartitionRecord& partition : list_partitions()) epoch_count += partition.last_claimed_epoch.value;
    return epoch_count - initial_epoch_count_;
  }

  DiskFaults& get_disk_faults(const std::string& name) {
    return cluster_.get_host(name).machine.get_disk().get_faults();
  }

  Simulator simulator_;
  Scenario scenario_;
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  ClusterOperator operator_{simulator_, cluster_};
  Session session_{simulator_.start_process("client"), cluster_.get_coordinators()};
  std::string payload_ = std::string(200, 'x');
  AppendStatistics statistics_;
  std::list<StoryWriter> writers_;
  std::list<FreezeMeter> meters_;
  PeriodicTimer append_timer_{session_.get_runtime(), 25ms, [this] { append_events(); }};
  uint64_t initial_epoch_count_ = 0;
};

// The parameter is the keeper count.
struct DegradedKeeperTest : testing::WithParamInterface<size_t>, DegradedNodeTest {
  DegradedKeeperTest() : DegradedNodeTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(KeeperCounts, DegradedKeeperTest, testing::Values(3, 6));

TEST_P(DegradedKeeperTest, RoutesAroundFullDisk) {
  get_disk_faults("keeper-0").max_available_bytes = 400 * kMiB;
  expect_routing_around("keeper-0 is excluded: the disk of keeper-0 is nearly full");
  get_disk_faults("keeper-0") = {};
  expect_recovery();
}

TEST_P(DegradedKeeperTest, RoutesAroundFullDiskWhileAnotherKeeperIsNearItsLimit) {
  const std::vector<EpochMember> members = list_partitions().front().epochs.back().members;
  get_disk_faults(members[0].node.name).max_available_bytes = 600 * kMiB;
  simulator_.run_for(1s);
  get_disk_faults(members[1].node.name).max_available_bytes = 400 * kMiB;
  expect_routing_around(members[1].node.name + " is excluded");
}

TEST_P(DegradedKeeperTest, RoutesAroundSlowDisk) {
  get_disk_faults("keeper-0").job_latency = {60ms, 90ms};
  expect_routing_around("the disk of keeper-0 is slow");
  EXPECT_FALSE(is_leader("keeper-0"));
  get_disk_faults("keeper-0") = {};
  expect_recovery();
}

TEST_P(DegradedKeeperTest, RoutesAroundLinkWithHighDelay) {
  simulator_.get_network().set_link_faults("keeper-0", {.delay = 60ms});
  expect_routing_around("the link or CPU of keeper-0 is slow", 1s);
  simulator_.get_network().set_link_faults("keeper-0", {});
  expect_recovery();
}

TEST_P(DegradedKeeperTest, RetriesLeaderWithLowBandwidthAtGrowingIntervals) {
  limit_bandwidth();
  int leading_second_count = 0;
  for (int second = 0; second < 60; ++second) {
    expect_appends_within(3s, 1s);
    leading_second_count += is_leader("keeper-0") ? 1 : 0;
  }
  EXPECT_LE(leading_second_count, 8);  // Two seconds each, after 0, 5, 10 and 20 s without a partition.
  EXPECT_LE(get_longest_freeze() / 1ms, kMaxFreeze / 1ms);
}

struct LowBandwidthRun : DegradedNodeTest {
  explicit LowBandwidthRun(uint64_t seed) : DegradedNodeTest(3, {}, seed) {}
  void TestBody() override {}

  Duration measure_longest_freeze() {
    limit_bandwidth();
    simulator_.run_for(60s);
    return get_longest_freeze();
  }
};

// The parameter is the first seed. Only about 1% of the schedules reveal a slow failover after a stalled takeover.
using LowBandwidthLeader = testing::TestWithParam<int>;
constexpr int kSeedsPerTest = 20;

INSTANTIATE_TEST_SUITE_P(Seeds, LowBandwidthLeader, testing::Range(200, 600, kSeedsPerTest));

TEST_P(LowBandwidthLeader, NoScheduleExceedsTheFreezeLimit) {
  for (int seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed)
    EXPECT_LE(LowBandwidthRun(seed).measure_longest_freeze(), kMaxFreeze) << "seed=" << seed;
}

TEST_P(DegradedKeeperTest, RoutesAroundExhaustedMemory) {
  scenario_.node_options.keeper.index_bytes = 20'000;
  cluster_.get_host("keeper-0").process->kill();
  expect_appends_within(kMaxFreeze, 60s);
  EXPECT_LE(get_longest_freeze() / 1ms, kMaxFreeze / 1ms);
  const uint64_t epoch_count = count_new_epochs();
  expect_appends_within(kMaxFreeze, 50s);
  EXPECT_LE(count_new_epochs(), epoch_count + 6);  // It joins and leaves its three partitions once.
}

class SmallKeeperDiskTest : public DegradedNodeTest {
 protected:
  using DegradedNodeTest::DegradedNodeTest;

  void append_large_events(const std::string& path) {
    std::string payload(256 * kKiB, 0);
    std::ranges::generate(payload, [this] { return session_.get_runtime().generate_random(); });
    StoryWriter writer(session_, path, {});
    for (int count = 0; count < 20; ++count) writer.append_event({.payload = payload}, [](const AppendResult&) {});
    simulator_.run_for(2s);
  }

  // Leaves one keeper too little space for the unpublished events of the chronicle, and returns its name.
  std::string limit_disk_for_chronicle(const std::string& chronicle) {
    const std::string path = chronicle + "/window";
    session_.call_coordinator(CreateStoryRequest{path, {.acceptance_window = 10min}}, 1s, [](const auto&) {});
    simulator_.run_for(1s);
    append_large_events(path);
    const auto holder = std::ranges::max_element(cluster_.get_hosts(), {}, [](const Host& host) {
      return host.role == NodeRole::kKeeper ? host.machine.get_disk().get_used_bytes() : 0;
    });
    limit_disk(holder->get_name());
    return holder->get_name();
  }

  void limit_disk(const std::string& keeper) {
    get_disk_faults(keeper) = {.capacity_bytes = 64 * kMiB,
                               .max_available_bytes = 33 * kMiB};  // The reserve is 32 MiB.
  }

  StoryLayout resolve_story(const std::string& path) {
    std::optional<Result<StoryLayout>> layout;
    session_.resolve_story({path}, 1s, [&](const Result<StoryLayout>& reply) { layout = reply; });
    simulator_.run_until([&] { return layout.has_value(); });
    return *layout.value();
  }

  std::vector<std::string> list_holder_assignees(const std::string& chronicle) {
    const StoryLayout layout = resolve_story(chronicle + "/window");
    std::vector<std::string> names;
    for (const PartitionRecord& partition : list_partitions()) {
      if (partition.id != layout.shards.front().partition) continue;
      for (const NodeEndpoint& assignee : partition.assignees) names.push_back(assignee.name);
    }
    return names;
  }

  std::vector<PartitionId> list_replicas(const std::string& keeper) {
    const auto node =
        deserialize_versioned<NodeRecord>(simulator_.get_metadata().get_key(make_node_key(keeper)).value().value);
    std::optional<Result<KeeperLoad>> load;
    session_.get_rpc_client().call(node->address, GetKeeperLoadRequest{}, 1s,
                                   [&](const Result<KeeperLoad>& reply) { load = reply; });
    simulator_.run_until([&] { return load.has_value(); });
    std::vector<PartitionId> partitions;
    for (const PartitionLoad& partition : load.value()->partitions) partitions.push_back(partition.partition);
    return partitions;
  }

  void expect_refusal_of_holder_only() {
    const std::string keeper = limit_disk_for_chronicle("holder");
    expect_appends_within(kMaxFreeze, 20s);
    EXPECT_EQ(count_new_epochs(), 0);
    EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr(keeper + " refuses appends to holder")));
    simulator_.get_network().isolate_machine(keeper == "keeper-0" ? "keeper-1" : "keeper-0");
    expect_appends_within(1s, 5s);
  }
};

struct SmallDiskWithStandbyTest : SmallKeeperDiskTest {
  SmallDiskWithStandbyTest() : SmallKeeperDiskTest(6) {}
};

struct SmallDiskWithoutStandbyTest : SmallKeeperDiskTest {
  SmallDiskWithoutStandbyTest() : SmallKeeperDiskTest(3) {}
};

struct SmallDiskWithColocatedStandbyTest : SmallKeeperDiskTest {
  SmallDiskWithColocatedStandbyTest() : SmallKeeperDiskTest(4, {{"keeper-2", "shared"}, {"keeper-3", "shared"}}) {}
};

TEST_F(SmallDiskWithStandbyTest, RoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents) {
  const std::string keeper = limit_disk_for_chronicle("c");
  expect_appends_within(1s, 500ms);
  EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr("exceeds its share of the disk on " + keeper)));
  expect_appends_within(1s, 150s);
  for (const PartitionRecord& partition : list_partitions()) EXPECT_EQ(partition.epochs.back().members.size(), 3);
}

TEST_F(SmallDiskWithoutStandbyTest, KeepsItsReplicasAndRefusesOnlyTheHolder) { expect_refusal_of_holder_only(); }

TEST_F(SmallDiskWithoutStandbyTest, KnownIssueRoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents) {
  limit_disk_for_chronicle("c");
  const AppendStatistics statistics = measure_appends(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(statistics.errors.empty() && statistics.max_latency <= 1s), "errors");
}

struct TwoSmallDisksTest : SmallKeeperDiskTest, testing::WithParamInterface<int> {
  TwoSmallDisksTest() : SmallKeeperDiskTest(4) {}
};

INSTANTIATE_TEST_SUITE_P(SecondsApart, TwoSmallDisksTest, testing::Values(0, 3));

TEST_P(TwoSmallDisksTest, BothKeepTheirReplicasAndRefuseOnlyTheHolder) {
  const std::string first_keeper = limit_disk_for_chronicle("holder");
  std::vector<std::string> peers = list_holder_assignees("holder");
  ASSERT_EQ(std::erase(peers, first_keeper), 1);
  const std::string& second_keeper = peers.front();
  const std::vector<PartitionId> first_replicas = list_replicas(first_keeper);
  const std::vector<PartitionId> second_replicas = list_replicas(second_keeper);
  uint64_t epoch_count = 0;
  for (int second = 0; second < 70; ++second) {
    if (second == GetParam()) limit_disk(second_keeper);
    // A keeper is excluded until the balancer has found that it has no replacement.
    const bool may_be_excluded = second < GetParam() + 5;
    expect_appends_within(may_be_excluded ? 1s : kMaxFreeze, 1s);
    // It then leads again after `leader_return_delay`.
    if (second < GetParam() + 15) epoch_count = count_new_epochs();
    for (const PartitionRecord& partition : list_partitions())
      ASSERT_GE(partition.epochs.back().members.size(), may_be_excluded ? 2 : 3) << "second=" << second;
    ASSERT_THAT(list_replicas(first_keeper), testing::IsSupersetOf(first_replicas)) << "second=" << second;
    ASSERT_THAT(list_replicas(second_keeper), testing::IsSupersetOf(second_replicas)) << "second=" << second;
  }
  expect_appends_within(kMaxFreeze, 70s);
  EXPECT_EQ(count_new_epochs(), epoch_count);
  for (const std::string& keeper : {first_keeper, second_keeper})
    EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr(keeper + " refuses appends to holder")));
  simulator_.get_network().isolate_machine(peers.back());
  expect_appends_within(1s, 60s);
}

TEST_F(SmallDiskWithStandbyTest, FullKeeperCreatesNoReplicaWhenAPeerFails) {
  const std::vector<NodeEndpoint> assignees = list_partitions().front().assignees;
  get_disk_faults(assignees[0].name).max_available_bytes = 400 * kMiB;
  simulator_.run_for(5s);
  ASSERT_THAT(list_replicas(assignees[0].name), IsEmpty());
  simulator_.get_network().isolate_machine(assignees[1].name);
  expect_appends_within(1s, 15s);
  EXPECT_THAT(list_replicas(assignees[0].name), IsEmpty());
}

TEST_F(SmallDiskWithStandbyTest, KeeperThatStaysOutForAShareRemovesItsOutdatedReplicas) {
  scenario_.node_options.coordinator.replace_after = 30min;
  for (const char* name : {"coordinator-0", "coordinator-1"}) cluster_.get_host(name).process->kill();
  simulator_.run_for(15s);
  const std::string keeper = limit_disk_for_chronicle("holder");
  simulator_.run_for(100s);
  ASSERT_THAT(operator_.fetch_problems(), Contains(HasSubstr(keeper + " is excluded")));
  ASSERT_THAT(list_replicas(keeper), testing::Not(IsEmpty()));
  for (int second = 0; second < 30 && !list_replicas(keeper).empty(); ++second) expect_appends_within(1s, 1s);
  EXPECT_THAT(list_replicas(keeper), IsEmpty());
  expect_appends_within(1s, 10s);
}

// One keeper is out for a holder's share, and has missed more of the holder's events than its disk has room for.
struct ExcludedForShareTest : SmallDiskWithStandbyTest {
  void SetUp() override {
    simulator_.run_for(2s);
    for (int round = 0; round < 4; ++round) append_large_events("holder/window");
    ASSERT_THAT(operator_.fetch_problems(), Contains(HasSubstr(keeper + " is excluded")));
    max_used_bytes = get_used_bytes() + kMiB;
    const std::vector<std::string> assignees = list_holder_assignees("holder");
    for (const PartitionRecord& partition : list_partitions()) {
      if (std::ranges::equal(partition.assignees, assignees, {}, &NodeEndpoint::name))
        leader = partition.epochs.back().members.front().node.name;
    }
  }

  uint64_t get_used_bytes() { return cluster_.get_host(keeper).machine.get_disk().get_used_bytes(); }

  const std::string keeper = limit_disk_for_chronicle("holder");
  std::string leader;
  uint64_t max_used_bytes = 0;
};

TEST_F(ExcludedForShareTest, CopiesNoLogInAFailover) {
  cluster_.get_host(leader).process->kill();
  expect_appends_within(1s, 1500ms);
  EXPECT_LE(get_used_bytes(), max_used_bytes);
  EXPECT_FALSE(is_leader(keeper));
}

TEST_F(ExcludedForShareTest, KeepsItsReserveWhileAPeerIsDown) {
  simulator_.get_network().isolate_machine(leader);
  expect_appends_within(1s, 10s);
  EXPECT_LE(get_used_bytes(), max_used_bytes);
}

TEST_F(ExcludedForShareTest, KeepsItsReserveUntilLongAfterItsReplacement) {
  constexpr uint64_t kReserveBytes = 32 * kMiB;
  for (int round = 0; round < 4; ++round) append_large_events("holder/window");
  get_disk_faults(keeper) = {.capacity_bytes = 2 * kReserveBytes};
  meters_.clear();
  writers_.clear();
  EXPECT_FALSE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes + 2 * kMiB; }, 3min));
  EXPECT_THAT(list_holder_assignees("holder"), testing::Not(Contains(keeper)));
}

TEST_F(ExcludedForShareTest, StopsCopyingNearItsReserveWhenItRejoins) {
  constexpr uint64_t kReserveBytes = 32 * kMiB;
  for (int round = 0; round < 4; ++round) append_large_events("holder/window");
  get_disk_faults(keeper) = {.capacity_bytes = 2 * kReserveBytes};
  simulator_.get_network().isolate_machine(leader);
  uint64_t peak_used_bytes = 0;
  for (int step = 0; step < 20; ++step) {
    expect_appends_within(1s, 500ms);
    peak_used_bytes = std::max(peak_used_bytes, get_used_bytes());
  }
  EXPECT_LE(peak_used_bytes, kReserveBytes + 8 * kMiB);
}

// One of three keepers has missed 60 MiB, and starts to copy them with 8 MiB of free space above its reserve.
struct OversizedCatchUpTest : SmallDiskWithoutStandbyTest {
  static constexpr uint64_t kReserveBytes = 8 * kMiB;

  void SetUp() override {
    isolate_keeper_and_limit_disk();
    simulator_.get_network().reconnect_machine("keeper-0");
  }

  void isolate_keeper_and_limit_disk() {
    session_.call_coordinator(CreateStoryRequest{"holder/window", {.acceptance_window = 10min}}, 1s,
                              [](const auto&) {});
    simulator_.run_for(1s);
    simulator_.get_network().isolate_machine("keeper-0");
    for (int round = 0; round < 12; ++round) append_large_events("holder/window");
    get_disk_faults("keeper-0") = {.capacity_bytes = 2 * kReserveBytes};
  }

  uint64_t get_used_bytes() { return cluster_.get_host("keeper-0").machine.get_disk().get_used_bytes(); }

  void delete_holder() {
    session_.call_coordinator(DeleteStoryRequest{"holder/window", resolve_story("holder/window").story.id}, 10s,
                              [](const auto&) {});
  }
};

TEST_F(OversizedCatchUpTest, RejoinsAfterTheEventsAreDeleted) {
  expect_appends_within(1s, 15s);
  ASSERT_THAT(operator_.fetch_problems(), Contains(HasSubstr("keeper-0 is excluded")));
  const uint64_t epoch_count = count_new_epochs();
  expect_appends_within(1s, 70s);
  EXPECT_EQ(count_new_epochs(), epoch_count);
  EXPECT_LT(get_used_bytes(), kMiB);
  delete_holder();
  expect_appends_within(1s, 70s);
  EXPECT_THAT(operator_.fetch_problems(), IsEmpty());
  cluster_.get_host("keeper-0").process->kill();
  expect_appends_within(1s, 15s);
  EXPECT_THAT(operator_.fetch_problems(), IsEmpty());
}

// The keeper's previous sample of its free space is 1 TiB.
struct ShrinkingDiskTest : OversizedCatchUpTest {
  void SetUp() override {
    isolate_keeper_and_limit_disk();
    get_disk_faults("keeper-0") = {};
    simulator_.run_for(300ms);
    simulator_.get_network().reconnect_machine("keeper-0");
    ASSERT_TRUE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes / 2; }));
    get_disk_faults("keeper-0") = {.capacity_bytes = 2 * kReserveBytes};
  }
};

TEST_F(ShrinkingDiskTest, CatchUpStopsAtTheReserve) {
  EXPECT_FALSE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes + 2 * kMiB; }, 5s));
}

// A follower misses a burst that exceeds its disk. The leader then fails, and only that follower can reach etcd.
TEST_F(SmallDiskWithoutStandbyTest, ClaimantKeepsPartOfItsReserve) {
  constexpr uint64_t kReserveBytes = 8 * kMiB;
  session_.call_coordinator(CreateStoryRequest{"holder/window", {.acceptance_window = 10min}}, 1s, [](const auto&) {});
  simulator_.run_for(1s);
  const std::vector<std::string> members = list_holder_assignees("holder");
  const std::string& claimant = members[1];
  SimulatedNetwork& network = simulator_.get_network();
  StoryWriter writer(session_, "holder/window", {});
  get_disk_faults(claimant) = {.capacity_bytes = 2 * kReserveBytes};
  simulator_.run_for(300ms);
  for (const size_t index : {0, 2}) network.cut_link(members[index], SimulatedMetadata::kMachineName);
  network.isolate_machine(claimant);
  std::string payload(256 * kKiB, 0);
  std::ranges::generate(payload, [this] { return session_.get_runtime().generate_random(); });
  size_t pending_count = 0;
  for (; pending_count < 80; ++pending_count)
    writer.append_event({.payload = payload}, [&](const AppendResult&) { --pending_count; });
  ASSERT_TRUE(simulator_.run_until([&] { return pending_count == 0; }));
  network.isolate_machine(members[0]);
  network.reconnect_machine(claimant);

  const auto get_used_bytes = [&] { return cluster_.get_host(claimant).machine.get_disk().get_used_bytes(); };
  // Only a claimant takes more than half of the reserve.
  ASSERT_TRUE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes * 3 / 2 + kMiB / 2; }, 15s));
  EXPECT_FALSE(simulator_.run_until([&] { return get_used_bytes() > 2 * kReserveBytes - kMiB / 2; }, 10s));
  EXPECT_THAT(operator_.fetch_problems(), Each(testing::Not(HasSubstr("cannot sync its WAL"))));
  network.heal_all();
  simulator_.run_for(10s);
  expect_appends_within(1s, 5s);
}

// The parameter is whether the keeper restarts while its disk is full.
struct FullWalTest : OversizedCatchUpTest, testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Restarts, FullWalTest, testing::Bool());

TEST_P(FullWalTest, FreesTheDiskAlthoughAWriteWaitsForSpace) {
  ASSERT_TRUE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes / 2; }));
  get_disk_faults("keeper-0").max_available_bytes = 0;
  if (GetParam()) cluster_.get_host("keeper-0").process->pause();
  delete_holder();
  expect_appends_within(1s, 70s);
  if (GetParam()) cluster_.get_host("keeper-0").process->kill();
  EXPECT_TRUE(simulator_.run_until([&] { return get_used_bytes() < kReserveBytes / 4; }, 15s));
  get_disk_faults("keeper-0").max_available_bytes = UINT64_MAX;
  expect_appends_within(1s, 15s);
  EXPECT_THAT(operator_.fetch_problems(), IsEmpty());
}

// A peer fails during that catch-up, so the keeper cannot leave.
struct RequiredCatchUpTest : OversizedCatchUpTest {
  void SetUp() override {
    isolate_keeper_and_limit_disk();
    simulator_.run_for(300ms);  // The keeper's previous sample of its free space is 1 TiB.
    simulator_.get_network().reconnect_machine("keeper-0");
    ASSERT_TRUE(simulator_.run_until([&] { return get_used_bytes() > kReserveBytes / 2; }));
    simulator_.get_network().isolate_machine("keeper-1");
    simulator_.run_for(15s);
  }
};

TEST_F(RequiredCatchUpTest, KeepsPartOfItsReserveWhileAPeerIsDown) {
  EXPECT_THAT(operator_.fetch_problems(), Each(testing::Not(HasSubstr("cannot sync its WAL"))));
  for (size_t index = 0; index < writers_.size(); ++index) {
    RangeReader reader(session_, {make_path(index)}, ReplayOptions{.timeout = 2s});
    std::optional<Result<EventBatch>> batch;
    reader.read_batch([&](Result<EventBatch> read) { batch = std::move(read); });
    ASSERT_TRUE(simulator_.run_until([&] { return batch.has_value(); }));
    EXPECT_TRUE(*batch) << batch->error().message;
  }
}

TEST_F(RequiredCatchUpTest, ResumesWhenTheDiskHasRoom) {
  get_disk_faults("keeper-0") = {};
  simulator_.run_for(5s);
  EXPECT_THAT(operator_.fetch_problems(), Each(testing::Not(HasSubstr("keeper-0"))));
}

TEST_F(RequiredCatchUpTest, AcceptsAppendsAfterTheEventsAreDeleted) {
  delete_holder();
  simulator_.run_for(70s);
  EXPECT_THAT(operator_.fetch_problems(), Each(testing::Not(HasSubstr("keeper-0"))));
  expect_appends_within(1s, 5s);
}

TEST_F(SmallDiskWithColocatedStandbyTest, KeepsItsReplicasAndRefusesOnlyTheHolder) { expect_refusal_of_holder_only(); }

TEST_F(DegradedNodeTest, ContinuesWithoutEtcdUnlessAFullFollowerIsNeeded) {
  const auto is_led_by = [&](size_t index, const std::string& name) {
    std::optional<Result<StoryLayout>> layout;
    session_.resolve_story({make_path(index)}, 1s, [&](Result<StoryLayout> resolved) { layout = std::move(resolved); });
    simulator_.run_until([&] { return layout.has_value(); });
    return session_.find_route(layout.value()->shards.front().partition)->keepers.front().name == name;
  };
  const std::vector<EpochMember> members = list_partitions().front().epochs.back().members;
  std::list<StoryWriter> other_writers;
  for (size_t index = 0, count = writers_.size(); index < count; ++index) {
    if (is_led_by(index, members[0].node.name))
      other_writers.emplace_back(session_, make_path(index), StoryWriterOptions());
  }
  writers_.swap(other_writers);
  simulator_.run_for(1s);
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  get_disk_faults(members[1].node.name).max_available_bytes = 400 * kMiB;
  simulator_.run_for(1s);
  const uint64_t used_bytes = cluster_.get_host(members[1].node.name).machine.get_disk().get_used_bytes();
  expect_appends_within(kNormalLatency, 15s);
  EXPECT_LT(cluster_.get_host(members[1].node.name).machine.get_disk().get_used_bytes(), used_bytes + kMiB);

  simulator_.get_network().isolate_machine(members[2].node.name);
  EXPECT_THAT(measure_appends(15s).errors, testing::AllOf(testing::Not(IsEmpty()), Each(HasSubstr("is nearly full"))));
  get_disk_faults(members[1].node.name) = {};
  simulator_.run_for(2s);
  expect_appends_within(kMaxFreeze, 2s);
}

TEST_P(DegradedKeeperTest, ErrorsNameTheDisksThatAnotherProgramHasFilled) {
  for (size_t index = 0; index < scenario_.keeper_count; ++index) {
    DiskFaults& faults = get_disk_faults(fmt::format("keeper-{}", index));
    faults = {.capacity_bytes = kGiB, .max_available_bytes = 0};
    simulator_.run_for(simulator_.get_random().draw_duration({0ms, 300ms}));
  }
  EXPECT_THAT(measure_appends(25s).errors, testing::AllOf(testing::Not(IsEmpty()), Each(HasSubstr("is nearly full"))));
  for (size_t index = 0; index < writers_.size(); ++index) {
    RangeReader reader(session_, {make_path(index)}, ReplayOptions{.timeout = 2s});
    std::optional<Result<EventBatch>> batch;
    reader.read_batch([&](Result<EventBatch> read) { batch = std::move(read); });
    ASSERT_TRUE(simulator_.run_until([&] { return batch.has_value(); }) && !*batch);
    EXPECT_THAT(batch->error().message, HasSubstr("is nearly full"));
  }
  EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr("is nearly full")));
  for (size_t index = 0; index < scenario_.keeper_count; ++index) get_disk_faults(fmt::format("keeper-{}", index)) = {};
  simulator_.run_for(5s);
  expect_appends_within(kMaxFreeze, 2s);
}

TEST_F(DegradedNodeTest, ReplacesAssigneeWhoseDiskStaysFull) {
  get_disk_faults("keeper-0").max_available_bytes = 400 * kMiB;
  expect_appends_within(kMaxFreeze, scenario_.node_options.coordinator.replace_after + 10s);
  for (const PartitionRecord& partition : list_partitions()) EXPECT_EQ(partition.epochs.back().members.size(), 3);
}

TEST_F(DegradedNodeTest, RefusesAppendsWithoutFailoversWhenAllDisksFill) {
  for (const uint64_t available_bytes : {600 * kMiB, 400 * kMiB}) {
    for (size_t index = 0; index < scenario_.keeper_count; ++index) {
      get_disk_faults(fmt::format("keeper-{}", index)).max_available_bytes = available_bytes;
      simulator_.run_for(500ms);
    }
  }
  EXPECT_THAT(measure_appends(15s).errors, Contains(HasSubstr("is nearly full")));
  EXPECT_EQ(count_new_epochs(), 0);
}

TEST_F(DegradedNodeTest, KeepsLeadersWhileAllKeepersAreSlow) {
  for (int index = 0; index < 6; ++index) {
    const std::string name = fmt::format("keeper-{}", index);
    get_disk_faults(name).job_latency = {5ms, 10ms * (index + 1)};
    simulator_.get_network().set_link_faults(name, {.delay = 5ms * (index + 1)});
  }
  expect_appends_within(1s, 30s);
  EXPECT_EQ(count_new_epochs(), 0);
}

TEST_F(DegradedNodeTest, KeepsLeaderThatIsSlowBecauseOfItsLoad) {
  cluster_.get_host("keeper-0").process->set_utilization(0.95);
  simulator_.get_network().set_link_faults("keeper-0", {.delay = 40ms});
  expect_appends_within(2s, 10s);
  EXPECT_EQ(count_new_epochs(), 0);
}

TEST_F(DegradedNodeTest, ArchivesWhileWritesOfOneMergerHang) {
  get_disk_faults("merger-0").hung_pool_name = "segment-write";
  const Timestamp target = simulator_.get_time() + 5s;
  expect_appends_within(kNormalLatency, 30s);
  EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr("merger-0 is excluded: a write to its disk")));
  std::optional<Result<ClusterStatus>> status;
  session_.call_coordinator(GetClusterStatusRequest{}, 5s, [&](const Result<ClusterStatus>& reply) { status = reply; });
  ASSERT_TRUE(simulator_.run_until([&] { return status.has_value(); }) && *status);
  ASSERT_EQ((*status)->stories.size(), writers_.size());
  for (const StoryProgress& story : (*status)->stories) EXPECT_GE(story.archived_through, target) << story.path;
  get_disk_faults("merger-0") = {};
  EXPECT_TRUE(operator_.wait_for_repair(60s));
}

}  // namespace
}  // namespace storylog::simulation
