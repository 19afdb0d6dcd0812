#include "clock/synchronized_clock.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

NodeRole get_role(const std::string& name) {
  if (name.starts_with("merger")) return NodeRole::kMerger;
  return name.starts_with("keeper") ? NodeRole::kKeeper : NodeRole::kCoordinator;
}

// A cluster of one coordinator and three keepers whose host clocks differ and drift.
struct SynchronizedClockTest : testing::Test {
  SynchronizedClockTest() {
    get_host_clock("keeper-0").step_wall_time(10ms);
    get_host_clock("keeper-1").step_wall_time(-10ms);
    get_host_clock("keeper-1").set_rate(1.0001);
    start_all_nodes();
  }

  SimulatedClock& get_host_clock(const std::string& name) { return simulator.get_machine(name).get_clock(); }

  void start_all_nodes() { start_nodes({"coordinator-0", "keeper-0", "keeper-1", "keeper-2"}); }

  void start_nodes(const std::vector<std::string>& names) {
    start_processes(names);
    ASSERT_TRUE(simulator.run_until([&] { return synchronized_count == names.size(); }));
    simulator.run_for(3s);
  }

  void start_processes(const std::vector<std::string>& names) {
    synchronized_count = 0;
    for (const std::string& name : names) {
      SimulatedProcess& process = simulator.start_process(name);
      auto& server = process.emplace<RpcServer>(process);
      const NodeRecord self{.name = name,
                            .address = *server.listen(name + (name.starts_with("keeper") ? keeper_port : ":1")),
                            .role = get_role(name),
                            .machine = machine_labels.contains(name) ? machine_labels.at(name) : name};
      const auto register_node = [this, self] {
        simulator.get_metadata().put_key(make_node_key(self.name), serialize_versioned(self));
        ++synchronized_count;
      };
      clocks[name] = &process.emplace<SynchronizedClock>(process, server, process.get_metadata(), ClusterId{1}, self,
                                                         ClockOptions{}, register_node);
    }
  }

  void stop_all_nodes(Duration wall_step) {
    for (const auto& [name, clock] : std::exchange(clocks, {})) {
      stop_node(name);
      get_host_clock(name).step_wall_time(wall_step);
    }
  }

  void stop_node(const std::string& name) {
    simulator.get_machine(name).cut_power();
    clocks.erase(name);
  }

  Duration accept_jump() {
    RpcClient client(simulator.start_process("operator"));
    std::optional<Duration> offset;
    client.call("coordinator-0:1", AcceptClockJumpRequest{}, 1s,
                [&](Result<AcceptClockJumpReply> reply) { offset = reply->offset; });
    simulator.run_until([&] { return offset.has_value(); });
    return offset.value_or(Duration::min());
  }

  // Returns the largest distance in milliseconds between a node's clock and the true time plus `expected_offset`.
  double measure_error_ms(Duration expected_offset = {}) {
    Duration error{};
    for (const auto& [name, clock] : clocks) {
      error = std::max(error, std::chrono::abs(clock->get_time() - simulator.get_time() - expected_offset));
    }
    return std::chrono::duration<double, std::milli>(error).count();
  }

  Simulator simulator;
  std::map<std::string, SynchronizedClock*> clocks;
  std::map<std::string, std::string> machine_labels;  // By node name, which is the default.
  std::string keeper_port = ":1";
  size_t synchronized_count = 0;
};

TEST_F(SynchronizedClockTest, FollowsReferenceWithinErrorBound) {
  for (int index = 0; index < 100; ++index) {
    simulator.run_for(700ms);
    for (const auto& [name, clock] : clocks) {
      EXPECT_LE(std::chrono::abs(clock->get_time() - simulator.get_time()), clock->get_error_bound()) << name;
      EXPECT_LT(clock->get_error_bound(), 2ms) << name;
    }
  }
}

TEST_F(SynchronizedClockTest, FollowsMedianOfReferences) {
  get_host_clock("coordinator-1").step_wall_time(10ms);
  get_host_clock("coordinator-2").step_wall_time(900ms);
  start_nodes({"coordinator-1", "coordinator-2"});
  simulator.run_for(1min);
  EXPECT_LT(measure_error_ms(10ms), 1);
}

TEST_F(SynchronizedClockTest, KeeperRestartsWithoutCoordinators) {
  stop_node("coordinator-0");
  stop_node("keeper-0");
  start_nodes({"keeper-0"});
  EXPECT_LT(measure_error_ms(), 2);
}

TEST_F(SynchronizedClockTest, FrozenNodeStepsForward) {
  for (const char* name : {"keeper-0", "coordinator-0"}) {
    get_host_clock(name).set_rate(0);
    simulator.get_network().isolate_machine(name);  // A frozen machine answers nothing.
    simulator.run_for(30s);
    get_host_clock(name).set_rate(1);
    simulator.get_network().heal_all();
    simulator.run_for(4s);
    EXPECT_LT(measure_error_ms(), 10) << name;
  }
}

TEST_F(SynchronizedClockTest, KeepersIgnoreCoordinatorWhoseMonotonicClockJumps) {
  get_host_clock("coordinator-0").set_rate(1e9);
  simulator.run_for(10us);
  get_host_clock("coordinator-0").set_rate(1);
  clocks.erase("coordinator-0");
  simulator.run_for(20s);
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, StepsToAcceptedForwardJump) {
  EXPECT_EQ(accept_jump(), 0s);
  get_host_clock("coordinator-0").step_wall_time(8h);
  simulator.run_for(3s);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(accept_jump()), 8h);
  simulator.run_for(3s);
  EXPECT_LT(measure_error_ms(8h), 1);
}

TEST_F(SynchronizedClockTest, SlewsToAcceptedBackwardJump) {
  get_host_clock("coordinator-0").step_wall_time(-20s);
  simulator.run_for(3s);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(accept_jump()), -20s);
  for (int index = 0; index < 6000; ++index) {
    const Timestamp previous_time = clocks["keeper-0"]->get_time();
    simulator.run_for(100ms);
    ASSERT_GE(clocks["keeper-0"]->get_time() - previous_time, 90ms);
  }
  EXPECT_LT(measure_error_ms(-20s), 1);
}

TEST_F(SynchronizedClockTest, ClusterDoesNotRestartInItsPast) {
  simulator.run_for(10s);
  for (const auto& [name, clock] : std::exchange(clocks, {})) {
    stop_node(name);
    get_host_clock(name).step_wall_time(-8h);
  }
  start_all_nodes();
  EXPECT_LT(measure_error_ms(3s), 3000);
}

TEST_F(SynchronizedClockTest, IsolatedMachineDoesNotConfirmItsOwnWallClock) {
  machine_labels["keeper-0"] = "coordinator-0";
  const std::vector<std::string> names = {"coordinator-0", "keeper-0"};
  for (const std::string& name : names) {
    stop_node(name);
    get_host_clock(name).step_wall_time(8 * 24h);
    for (const char* peer : {"keeper-1", "keeper-2"}) simulator.get_network().cut_link(name, peer);
  }
  start_processes(names);
  simulator.run_for(2min);
  EXPECT_EQ(synchronized_count, 0);
  simulator.get_network().heal_all();
  simulator.run_for(20s);
  EXPECT_EQ(synchronized_count, 2);
  EXPECT_LT(measure_error_ms(), 50);
}

struct IsolatedMachineTest : SynchronizedClockTest {
  void restart_isolated_machine(Duration wall_step) {
    machine_labels["keeper-0"] = "coordinator-0";
    const std::vector<std::string> names = {"coordinator-0", "keeper-0"};
    for (const std::string& name : names) {
      stop_node(name);
      get_host_clock(name).step_wall_time(wall_step);
      for (const char* peer : {"keeper-1", "keeper-2"}) simulator.get_network().cut_link(name, peer);
    }
    start_processes(names);
    simulator.run_for(2min);
  }
};

// The wait for most nodes applies only to wall clocks that are ahead.
TEST_F(IsolatedMachineTest, DoesNotStartWithAWallClockThatIsBehind) {
  restart_isolated_machine(-8 * 24h);
  EXPECT_EQ(synchronized_count, 0);
  simulator.get_network().heal_all();
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == 2; }, 20s));
}

TEST_F(IsolatedMachineTest, DoesNotStartAfterAcceptJump) {
  restart_isolated_machine(8 * 24h);
  EXPECT_EQ(accept_jump(), 0s);
  simulator.run_for(2min);
  EXPECT_EQ(synchronized_count, 0);
}

struct HealingTimeTest : IsolatedMachineTest, testing::WithParamInterface<int> {
  void SetUp() override {
    get_host_clock("keeper-1").set_rate(1);
    restart_isolated_machine(8 * 24h);
    simulator.run_for(GetParam() * 1ms);
    simulator.get_network().heal_all();
  }
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, HealingTimeTest, testing::Range(0, 550, 25));

TEST_P(HealingTimeTest, DelayedFirstSampleDoesNotShiftTheClusterTime) {
  simulator.run_for(20s);
  EXPECT_EQ(synchronized_count, 2);
  EXPECT_LT(measure_error_ms(), 11);
}

TEST_F(IsolatedMachineTest, DelayedFirstSampleSufficesIfNoOtherFollows) {
  restart_isolated_machine(8 * 24h);
  simulator.run_for(300ms);
  simulator.get_network().heal_all();
  simulator.run_for(30ms);  // Below the interval between two rounds.
  for (const char* name : {"keeper-1", "keeper-2"}) stop_node(name);
  simulator.run_for(2s);
  EXPECT_EQ(synchronized_count, 2);
  EXPECT_LT(measure_error_ms(), 251);
}

// The parameter says whether the coordinator's requests or their replies take 400 ms.
struct DelayedStartTest : SynchronizedClockTest, testing::WithParamInterface<bool> {
  DelayedStartTest() { get_host_clock("keeper-1").set_rate(1); }

  void set_delay(Duration delay) {
    for (const std::string name : {"coordinator-0", "keeper-0", "keeper-1", "keeper-2"}) {
      if (name.starts_with("keeper") == GetParam())
        simulator.get_network().set_link_faults(name, {.receive_delay = delay});
    }
  }
};

INSTANTIATE_TEST_SUITE_P(DelaysRequests, DelayedStartTest, testing::Bool());

TEST_P(DelayedStartTest, DoesNotShiftTheClusterTime) {
  Duration max_shift{};
  for (const Duration duration : {0s, 10s, 60s}) {
    stop_node("coordinator-0");
    simulator.run_for(2s);
    set_delay(400ms);
    start_nodes({"coordinator-0"});
    simulator.run_for(duration);
    set_delay(0s);
    for (int index = 0; index < 100; ++index) {
      simulator.run_for(100ms);
      max_shift = std::max(max_shift, std::chrono::abs(clocks.at("keeper-0")->get_time() - simulator.get_time()));
    }
  }
  EXPECT_LT(max_shift, 11ms);
}

TEST_F(SynchronizedClockTest, StartingNodesFindTheOnlyRunningOnes) {
  std::vector<std::string> names = {"coordinator-0"};
  for (int index = 3; index < 9; ++index) names.push_back(fmt::format("keeper-{}", index));
  stop_node("coordinator-0");
  start_nodes(names);
  for (const std::string& name : names) {
    stop_node(name);
    for (const char* peer : {"keeper-0", "keeper-1", "keeper-2"}) simulator.get_network().cut_link(name, peer);
  }
  // A saved time that keeps changing prevents a cold start.
  const auto run_and_save_time = [this](Duration duration) {
    const auto save_time = [this] {
      simulator.get_metadata().put_key(kSavedTimeKey, serialize_versioned(SavedTimeRecord{simulator.get_time()}));
      return false;
    };
    simulator.run_until(save_time, duration);
  };
  start_processes(names);
  run_and_save_time(2min);
  ASSERT_EQ(synchronized_count, 0);
  simulator.get_network().heal_all();
  run_and_save_time(10s);
  EXPECT_EQ(synchronized_count, names.size());
}

struct OutageDurationTest : SynchronizedClockTest, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seconds, OutageDurationTest, testing::Values(30, 600));

TEST_P(OutageDurationTest, MinorityWithOneWrongWallClockWaitsForTheRunningNodes) {
  start_nodes({"coordinator-1", "keeper-3", "keeper-4", "keeper-5"});
  const std::vector<std::string> names = {"coordinator-0", "coordinator-1", "keeper-0"};
  for (const std::string& name : names) {
    stop_node(name);
    get_host_clock(name).step_wall_time(8 * 24h);
  }
  for (const auto& [name, clock] : clocks) simulator.get_network().isolate_machine(name);
  start_processes(names);
  simulator.run_for(std::chrono::seconds(GetParam()));
  simulator.get_network().heal_all();
  simulator.run_for(20s);
  EXPECT_EQ(synchronized_count, names.size());
  EXPECT_LT(measure_error_ms(), 1000);  // The first samples after the partition are imprecise.
}

struct WrongMajorityTest : SynchronizedClockTest {
  // One keeper keeps running, but is cut off for the first ten minutes.
  void restart_most_machines(Duration wall_step) {
    const std::vector<std::string> names = {"coordinator-0", "keeper-0", "keeper-1"};
    for (const std::string& name : names) {
      stop_node(name);
      get_host_clock(name).step_wall_time(wall_step);
    }
    simulator.get_network().isolate_machine("keeper-2");
    start_processes(names);
    simulator.run_for(10min);
    simulator.get_network().heal_all();
    simulator.run_for(20s);
    EXPECT_EQ(synchronized_count, names.size());
  }
};

TEST_F(WrongMajorityTest, WaitsForTheRunningNodesIfItIsDaysAhead) {
  restart_most_machines(8 * 24h);
  EXPECT_LT(measure_error_ms(), 1000);
}

// See journal/bugs/cold-start-by-a-minority.md.
TEST_F(WrongMajorityTest, KnownIssueWaitsForTheRunningNodesIfItIsHoursAhead) {
  restart_most_machines(8h);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_error_ms(), 1000), "measure_error_ms");
}

TEST_F(SynchronizedClockTest, ManyMachinesRestartAfterAMonth) {
  std::vector<std::string> names = {"coordinator-0"};
  for (int index = 0; index < 100; ++index) names.push_back(fmt::format("keeper-{}", index));
  stop_all_nodes(0s);
  start_nodes(names);
  stop_all_nodes(30 * 24h);
  start_processes(names);
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == names.size(); }, 30s));
}

TEST_F(SynchronizedClockTest, KeepersRestartAfterAMonthAtNewAddresses) {
  stop_all_nodes(30 * 24h);
  keeper_port = ":2";
  start_processes({"coordinator-0", "keeper-0", "keeper-1", "keeper-2"});
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == 4; }, 10s));
}

TEST_F(SynchronizedClockTest, ManyKeepersRestartAfterAMonthAtNewAddresses) {
  std::vector<std::string> names = {"coordinator-0"};
  for (int index = 0; index < 30; ++index) names.push_back(fmt::format("keeper-{}", index));
  stop_all_nodes(0s);
  start_nodes(names);
  stop_all_nodes(30 * 24h);
  keeper_port = ":2";
  start_processes(names);
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == names.size(); }, 2min));
}

TEST_F(SynchronizedClockTest, MostMachinesRestartAfterALongWeekendWithoutTheOthers) {
  stop_all_nodes(95h);
  start_processes({"coordinator-0", "keeper-0", "keeper-1"});
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == 3; }, 10s));
}

TEST_F(SynchronizedClockTest, MostMachinesRestartAfterAMonthOnceTheJumpIsAccepted) {
  stop_all_nodes(30 * 24h);
  start_processes({"coordinator-0", "keeper-0", "keeper-1"});
  simulator.run_for(10min);
  ASSERT_EQ(synchronized_count, 0);
  EXPECT_EQ(std::chrono::round<std::chrono::days>(accept_jump()), 30 * 24h);
  EXPECT_TRUE(simulator.run_until([&] { return synchronized_count == 3; }, 10s));
}

TEST_F(SynchronizedClockTest, MostKeeperMachinesRestartWithoutTheMachineThatHasMostNodes) {
  for (const char* name : {"keeper-3", "keeper-4"}) machine_labels[name] = "keeper-2";
  start_nodes({"keeper-3", "keeper-4"});
  stop_all_nodes(95h);
  start_nodes({"coordinator-0", "keeper-0", "keeper-1"});
  EXPECT_LT(measure_error_ms(95h), 11);
}

TEST_F(SynchronizedClockTest, TwoMachinesRestartAfterAMonthOnceTheJumpIsAccepted) {
  stop_all_nodes(30 * 24h);
  start_processes({"coordinator-0", "keeper-0"});
  simulator.run_for(10min);
  ASSERT_EQ(synchronized_count, 0);
  EXPECT_EQ(std::chrono::round<std::chrono::days>(accept_jump()), 30 * 24h);
  ASSERT_TRUE(simulator.run_until([&] { return synchronized_count == 2; }, 10s));
  simulator.run_for(3s);
  EXPECT_LT(measure_error_ms(30 * 24h), 11);
}

TEST_F(SynchronizedClockTest, SavesTheStartTimeBeforeUsingIt) {
  stop_all_nodes(8 * 24h);
  start_processes({"coordinator-0", "keeper-0", "keeper-1", "keeper-2"});
  ASSERT_TRUE(simulator.run_until([&] { return synchronized_count > 0; }));
  const Timestamp used_time = clocks.at("coordinator-0")->get_time();
  stop_all_nodes(-8 * 24h);
  start_all_nodes();
  EXPECT_GT(clocks.at("keeper-0")->get_time(), used_time);
}

TEST_F(SynchronizedClockTest, KeepersSaveTheTimeWithoutCoordinators) {
  stop_node("coordinator-0");
  get_host_clock("coordinator-0").step_wall_time(-8h);
  simulator.run_for(10min);
  stop_all_nodes(-8h);
  start_all_nodes();
  EXPECT_LT(measure_error_ms(3s), 3000);
}

TEST_F(SynchronizedClockTest, PeersDoNotConfirmAJumpOfTheMonotonicClock) {
  get_host_clock("coordinator-0").set_rate(1e9);
  simulator.run_for(10us);
  get_host_clock("coordinator-0").set_rate(1);
  for (int index = 0; index < 100; ++index) {
    ASSERT_LT(clocks.at("coordinator-0")->get_confirmed_time(), simulator.get_time() + 4s);
    simulator.run_for(100ms);
  }
}

TEST_F(SynchronizedClockTest, SavedTimeAdvancesWhileOneMachineRemains) {
  for (const char* name : {"keeper-3", "merger-0"}) machine_labels[name] = "coordinator-0";
  start_nodes({"keeper-3", "merger-0"});
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) stop_node(name);
  simulator.run_for(10min);
  const std::string value = simulator.get_metadata().get_key(kSavedTimeKey)->value;
  EXPECT_GT(deserialize_versioned<SavedTimeRecord>(value)->time, simulator.get_time() - kMaxSaveDelay);
}

// The coordinator's machine has enough keepers to fill all of its slots for peers.
TEST_F(SynchronizedClockTest, TimeStaysConfirmedWhileNoRemoteNodeAnswers) {
  const std::vector<std::string> local_names = {"keeper-3", "keeper-4", "keeper-5", "keeper-6"};
  for (const std::string& name : local_names) machine_labels[name] = "coordinator-0";
  start_nodes(local_names);
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) stop_node(name);
  simulator.run_for(1min);
  SynchronizedClock& clock = *clocks.at("coordinator-0");
  for (int index = 0; index < 1000; ++index) {
    simulator.run_for(300ms);
    ASSERT_EQ(clock.get_confirmed_time(), clock.get_time());
  }
}

// Each of three machines has a coordinator, a merger and three keepers.
struct SharedMachineTest : SynchronizedClockTest {
  SharedMachineTest() {
    stop_all_nodes(0s);
    get_host_clock("keeper-0").step_wall_time(-10ms);
    get_host_clock("keeper-1").step_wall_time(10ms);
    get_host_clock("keeper-1").set_rate(1);
    for (int index = 0; index < 3; ++index) {
      for (const std::string& name : list_nodes({index})) machine_labels[name] = fmt::format("machine-{}", index);
    }
    start_nodes(list_nodes({0, 1, 2}));
  }

  static std::vector<std::string> list_nodes(const std::vector<int>& machine_indexes) {
    std::vector<std::string> names;
    for (const int index : machine_indexes) {
      for (const char* role : {"coordinator", "merger", "keeper"}) names.push_back(fmt::format("{}-{}", role, index));
      for (const char* prefix : {"keeper-a", "keeper-b"}) names.push_back(fmt::format("{}{}", prefix, index));
    }
    return names;
  }

  void stop_machine(int machine_index) {
    for (const std::string& name : list_nodes({machine_index})) stop_node(name);
  }

  void step_wall_clocks(int machine_index, Duration step) {
    for (const std::string& name : list_nodes({machine_index})) get_host_clock(name).step_wall_time(step);
  }

  // The rate applies to the monotonic clock and the wall clock.
  void run_at_rate(int machine_index, double rate, Duration duration) {
    for (const std::string& name : list_nodes({machine_index})) get_host_clock(name).set_rate(rate);
    simulator.run_for(duration);
    for (const std::string& name : list_nodes({machine_index})) get_host_clock(name).set_rate(1);
  }

  void jump_clocks(int machine_index, Duration step) {
    run_at_rate(machine_index, static_cast<double>(step / 1us), 1us);
    for (const std::string& name : list_nodes({machine_index})) clocks.erase(name);
  }

  Duration get_saved_lead() {
    const std::string value = simulator.get_metadata().get_key(kSavedTimeKey)->value;
    return deserialize_versioned<SavedTimeRecord>(value)->time - simulator.get_time();
  }
};

struct WrongMachineTest : SharedMachineTest, testing::WithParamInterface<int> {
  Duration offset = std::chrono::seconds(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Seconds, WrongMachineTest, testing::Values(1, 8, 3600));

TEST_P(WrongMachineTest, JumpMovesNoOtherMachine) {
  jump_clocks(0, offset);
  simulator.run_for(2min);
  EXPECT_LT(measure_error_ms(), 5);
  EXPECT_LT(get_saved_lead(), 5ms);
}

TEST_P(WrongMachineTest, JumpMovesNoOtherMachineWhileOneIsStopped) {
  stop_machine(1);
  simulator.run_for(5s);
  jump_clocks(0, offset);
  simulator.run_for(2min);
  EXPECT_LT(measure_error_ms(), 251);
  EXPECT_LT(get_saved_lead(), 251ms);
  start_nodes(list_nodes({1}));
  EXPECT_LT(measure_error_ms(), 251);
}

TEST_P(WrongMachineTest, WallClockMovesNoTimeWhileOneMachineIsStopped) {
  stop_machine(1);
  step_wall_clocks(0, offset);
  simulator.run_for(2min);
  EXPECT_LT(measure_error_ms(), 5);
  EXPECT_EQ(accept_jump(), 0s);
}

TEST_P(WrongMachineTest, WallClockIsOutvotedAfterARestartWithoutOneCoordinator) {
  stop_all_nodes(0s);
  step_wall_clocks(0, offset);
  std::vector<std::string> names = list_nodes({0, 1, 2});
  std::erase(names, "coordinator-2");
  start_nodes(names);
  simulator.run_for(2min);
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_P(WrongMachineTest, DoesNotSetTheTimeByRestartingFirst) {
  stop_all_nodes(0s);
  step_wall_clocks(0, offset);
  start_processes(list_nodes({0}));
  simulator.run_for(20s);
  EXPECT_EQ(synchronized_count, 0);
  start_processes(list_nodes({1}));
  ASSERT_TRUE(simulator.run_until([&] { return synchronized_count == clocks.size(); }, 2min));
  simulator.run_for(3s);
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SharedMachineTest, FrozenMachineStepsToTheOnlyOtherOneIfItsWallClockAgrees) {
  stop_machine(1);
  for (const std::string& name : list_nodes({0})) simulator.get_network().isolate_machine(name);
  run_at_rate(0, 0, 30s);
  step_wall_clocks(0, 30s);
  simulator.get_network().heal_all();
  simulator.run_for(6s);
  EXPECT_LT(measure_error_ms(), 10);
}

TEST_F(SharedMachineTest, TwoMachinesAgreeAgainWithoutAWallClock) {
  stop_machine(1);
  run_at_rate(0, 0, 3s);
  simulator.run_for(1min);
  EXPECT_LT(measure_error_ms(clocks.at("keeper-0")->get_time() - simulator.get_time()), 10);
}

TEST_F(SynchronizedClockTest, CoordinatorsSetTheStartTimeIfTheOtherWallClocksAllDiffer) {
  start_nodes({"coordinator-1"});
  stop_all_nodes(0s);
  for (int index = 0; index < 3; ++index)
    get_host_clock(fmt::format("keeper-{}", index)).step_wall_time(index * 1s + 2s);
  start_nodes({"coordinator-0", "coordinator-1", "keeper-0", "keeper-1", "keeper-2"});
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, OnlyCoordinatorSetsTheStartTimeIfTheOtherWallClocksAllDiffer) {
  stop_all_nodes(0s);
  simulator.run_for(8s);
  for (int index = 0; index < 3; ++index)
    get_host_clock(fmt::format("keeper-{}", index)).step_wall_time(-2s * (index + 1));
  start_all_nodes();
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, TwoCoordinatorsOutvoteKeepersThatAgreeOnAnEarlierStartTime) {
  start_nodes({"coordinator-1"});
  stop_all_nodes(0s);
  simulator.run_for(8s);
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) get_host_clock(name).step_wall_time(-4s);
  start_nodes({"coordinator-0", "coordinator-1", "keeper-0", "keeper-1", "keeper-2"});
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, EarlierOfTwoCoordinatorsSetsTheStartTimeIfAllWallClocksDiffer) {
  start_nodes({"coordinator-1"});
  stop_all_nodes(0s);
  simulator.run_for(8s);
  get_host_clock("coordinator-1").step_wall_time(5s);
  for (int index = 0; index < 3; ++index)
    get_host_clock(fmt::format("keeper-{}", index)).step_wall_time(-2s * (index + 1));
  start_nodes({"coordinator-0", "coordinator-1", "keeper-0", "keeper-1", "keeper-2"});
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, KeepersThatAgreeOutvoteTheOnlyCoordinatorAtTheStart) {
  stop_all_nodes(0s);
  get_host_clock("coordinator-0").step_wall_time(8s);
  start_all_nodes();
  EXPECT_LT(measure_error_ms(), 50);
}

struct EarlyKeepersTest : SynchronizedClockTest {
  EarlyKeepersTest() {
    stop_all_nodes(0s);
    simulator.run_for(8s);
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) get_host_clock(name).step_wall_time(-4s);
    start_all_nodes();
  }
};

// See journal/bugs/cold-start-follows-keepers-clocks.md.
TEST_F(EarlyKeepersTest, KnownIssueOnlyCoordinatorSetsTheStartTime) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_error_ms(), 251), "measure_error_ms");
}

TEST_F(EarlyKeepersTest, AcceptedJumpEndsTheLag) {
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(accept_jump()), 4s);
  simulator.run_for(3s);
  EXPECT_LT(measure_error_ms(), 5);
}

TEST_F(SynchronizedClockTest, AcceptedJumpCountsOnceIfTheCoordinatorsMonotonicClockHasJumpedToo) {
  get_host_clock("coordinator-0").set_rate(3.6e9);
  simulator.run_for(1us);
  get_host_clock("coordinator-0").set_rate(1);
  simulator.run_for(3s);
  EXPECT_EQ(std::chrono::round<std::chrono::minutes>(accept_jump()), 1h);
  simulator.run_for(5s);
  EXPECT_LT(measure_error_ms(1h), 1000);
}

// The machine that jumps has the only coordinator, and enough keepers to fill a starting node's slots for peers.
TEST_F(SynchronizedClockTest, StartingNodeSamplesASecondMachineBeforeAdoptingALead) {
  std::vector<std::string> names = {"keeper-a", "keeper-b", "keeper-c", "keeper-d", "keeper-e", "keeper-f"};
  for (const std::string& name : names) machine_labels[name] = "coordinator-0";
  start_nodes(names);
  names.emplace_back("coordinator-0");
  for (const std::string& name : names) get_host_clock(name).set_rate(3.6e9);
  simulator.run_for(1us);
  for (const std::string& name : names) {
    get_host_clock(name).set_rate(1);
    clocks.erase(name);
  }
  for (int restart_index = 0; restart_index < 20; ++restart_index) {
    stop_node("keeper-0");
    start_nodes({"keeper-0"});
    ASSERT_LT(measure_error_ms(), 251) << "restart_index=" << restart_index;
  }
}

// The parameters are the jump in seconds, and whether the other machines see it before they stop.
struct LoneJumpTest : SharedMachineTest, testing::WithParamInterface<std::tuple<int, bool>> {
  LoneJumpTest() {
    const auto [jump_seconds, is_outvoted] = GetParam();
    if (is_outvoted) {
      jump_clocks(0, jump_seconds * 1s);
      simulator.run_for(5s);
    }
    stop_machine(1);
    stop_machine(2);
    simulator.run_for(5s);
    if (!is_outvoted) jump_clocks(0, jump_seconds * 1s);
    simulator.run_for(20s);
  }
};

INSTANTIATE_TEST_SUITE_P(Jumps, LoneJumpTest, testing::Combine(testing::Values(8, 3600), testing::Bool()));

TEST_P(LoneJumpTest, StartingMachinesDoNotAdoptIt) {
  start_nodes(list_nodes({1}));
  simulator.run_for(10s);
  start_nodes(list_nodes({2}));
  simulator.run_for(1min);
  EXPECT_LT(measure_error_ms(), 1000);
}

TEST_P(LoneJumpTest, IsNotSaved) {
  simulator.run_for(10min);
  EXPECT_LT(get_saved_lead(), 251ms);
}

TEST_P(LoneJumpTest, RestartedNodeOfTheSameMachineDoesNotConfirmIt) {
  for (const std::string& name : list_nodes({0})) {
    stop_node(name);
    start_nodes({name});
  }
  EXPECT_LT(measure_error_ms(), 1000);
  EXPECT_LT(get_saved_lead(), 251ms);
}

// To the machine itself, a pause of its nodes looks like a jump. Here it was one, so the other wall clocks agree.
TEST_F(SharedMachineTest, StartingMachineAdoptsASuspectedLeadThatItsWallClockConfirms) {
  stop_machine(1);
  stop_machine(2);
  jump_clocks(0, 1h);
  step_wall_clocks(1, 1h);
  simulator.run_for(3s);
  start_nodes(list_nodes({1}));
  simulator.run_for(3s);
  EXPECT_LT(measure_error_ms(1h), 1000);
}

// The parameter is the pause in seconds.
struct LonePauseTest : SharedMachineTest, testing::WithParamInterface<int> {
  // Every clock advances by `pause_duration` without a round in between.
  void pause_running_machine() {
    run_at_rate(0, static_cast<double>(pause_duration / 1us), 1us);
    step_wall_clocks(1, pause_duration);
    step_wall_clocks(2, pause_duration);
  }

  Duration pause_duration = std::chrono::seconds(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Seconds, LonePauseTest, testing::Values(3, 60));

TEST_P(LonePauseTest, LosesNoTimeWhileTheOtherMachinesAreStopped) {
  stop_machine(1);
  stop_machine(2);
  pause_running_machine();
  simulator.run_for(15min);
  EXPECT_LT(measure_error_ms(pause_duration), 10);
  EXPECT_GT(get_saved_lead(), -1min);
  start_nodes(list_nodes({1, 2}));
  EXPECT_LT(measure_error_ms(pause_duration), 10);
}

TEST_P(LonePauseTest, LosesNoTimeIfANodeRestartsBeforeTheOtherMachines) {
  stop_machine(1);
  stop_machine(2);
  pause_running_machine();
  simulator.run_for(5s);
  stop_node("coordinator-0");
  start_nodes({"coordinator-0"});
  simulator.run_for(1min);
  start_nodes(list_nodes({1, 2}));
  simulator.run_for(5s);
  EXPECT_LT(measure_error_ms(pause_duration), 251);
}

TEST_P(LonePauseTest, IsNotSuspectedIfNoOtherMachineIsRegistered) {
  stop_machine(1);
  stop_machine(2);
  for (const std::string& name : list_nodes({1, 2}))
    ASSERT_TRUE(simulator.get_metadata().commit_transaction({.writes = {{make_node_key(name)}}}));
  simulator.run_for(1min);
  pause_running_machine();
  simulator.run_for(1min);
  for (const std::string& name : list_nodes({0})) {
    stop_node(name);
    start_nodes({name});
  }
  EXPECT_LT(measure_error_ms(pause_duration), 10);
}

// See journal/bugs/paused-machine-loses-time.md.
TEST_P(LonePauseTest, KnownIssueLosesNoTimeIfEveryNodeRestartsInTurn) {
  stop_machine(1);
  stop_machine(2);
  pause_running_machine();
  simulator.run_for(5s);
  for (const std::string& name : list_nodes({0})) {
    stop_node(name);
    start_nodes({name});
  }
  start_nodes(list_nodes({1, 2}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_error_ms(pause_duration), 1000), "measure_error_ms");
}

// See journal/bugs/starting-node-adopts-jumped-clock.md.
TEST_F(SharedMachineTest, KnownIssueStartingMachineIgnoresTheFastClockOfTheOnlyRunningOne) {
  stop_machine(1);
  stop_machine(2);
  run_at_rate(0, 2, 1min);
  start_nodes(list_nodes({1}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_error_ms(), 1000), "measure_error_ms");
}

struct WallStepTest : SynchronizedClockTest, testing::WithParamInterface<std::tuple<std::string, int>> {
  WallStepTest() { get_host_clock(stepped_node).step_wall_time(std::chrono::hours(std::get<1>(GetParam()))); }

  std::string stepped_node = std::get<0>(GetParam());
};

TEST_P(WallStepTest, MovesNoClockWhileRunning) {
  simulator.run_for(1min);
  EXPECT_LT(measure_error_ms(), 1);
}

TEST_P(WallStepTest, MovesNoClockAcrossNodeRestart) {
  stop_node(stepped_node);
  start_nodes({stepped_node});
  EXPECT_LT(measure_error_ms(), 1);
}

TEST_P(WallStepTest, IsOutvotedAcrossClusterRestart) {
  while (!clocks.empty()) stop_node(std::string(clocks.begin()->first));
  start_all_nodes();
  EXPECT_LT(measure_error_ms(), 11);
}

INSTANTIATE_TEST_SUITE_P(EightHours, WallStepTest,
                         testing::Combine(testing::Values("coordinator-0", "keeper-2"), testing::Values(-8, 8)));

TEST_F(SynchronizedClockTest, EveryNodeOfASimultaneousStartRecoversFromAFrozenClock) {
  for (const std::string name : {"keeper-0", "keeper-1", "keeper-2"}) {
    stop_node(name);
    ASSERT_TRUE(simulator.get_metadata().commit_transaction({.writes = {{make_node_key(name)}}}));
  }
  // Each node finds only the coordinator registered, and there are more of them than the coordinator samples.
  const std::vector<std::string> names = {"keeper-a", "keeper-b", "keeper-c", "keeper-d", "keeper-e", "keeper-f"};
  start_nodes(names);
  for (const std::string& name : names) {
    get_host_clock(name).set_rate(0);
    simulator.run_for(1s);
    get_host_clock(name).set_rate(1);
    simulator.run_for(5s);
    EXPECT_LT(measure_error_ms(), 10) << name;
  }
}

TEST_F(SynchronizedClockTest, AnyTwoGroupsOfNodesAgreeAgain) {
  start_nodes({"keeper-3", "keeper-4", "keeper-5", "keeper-6", "keeper-7"});
  SeededRandom& random = simulator.get_random();
  for (int round = 0; round < 500; ++round) {
    const std::string restarted_name = random.draw_element(clocks).first;  // It selects other peers.
    stop_node(restarted_name);
    start_nodes({restarted_name});
    for (const auto& [name, clock] : clocks) get_host_clock(name).set_rate(random.draw_choice({1, 600}));
    simulator.run_for(1ms);
    for (const auto& [name, clock] : clocks) get_host_clock(name).set_rate(1);
    const auto do_clocks_agree = [&] {
      return measure_error_ms(clocks.at("keeper-0")->get_time() - simulator.get_time()) < 10;
    };
    ASSERT_TRUE(simulator.run_until(do_clocks_agree, 90s)) << "round=" << round;
  }
}

}  // namespace
}  // namespace storylog
