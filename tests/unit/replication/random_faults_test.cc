#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// Injects faults so densely that most reconfigurations are interrupted. One keeper's disk is unreliable.
class RandomFaultsTest : public PartitionFixture, public testing::WithParamInterface<int> {
 protected:
  RandomFaultsTest() : PartitionFixture(GetParam()) {}

  void run_faults();

  void inject_fault(size_t index) {
    SimulatedMachine& machine = get_machine(index);
    SimulatedNetwork& network = simulator_.get_network();
    const std::vector<Task> faults = {
        [&] { machine.kill_processes(); },
        [&] { machine.cut_power(); },
        [&] { get_process(index).pause(); },
        [&] { machine.get_disk().get_faults().is_hung = true; },
        [&] { network.isolate_machine(get_name(index)); },
        [&] { network.cut_link(get_name(index), get_name(draw_index())); },
        [&] { network.cut_link(get_name(index), SimulatedMetadata::kMachineName); },
        [&] { network.reset_connections(get_name(index), 0.5); },
        [&] {
          network.stall_connections(get_name(index), random_.draw_duration({1ms, 3s}), 0.5);
        },
        [&] {
          assign_assignees({(index + 1) % kKeeperCount, (index + 2) % kKeeperCount, (index + 3) % kKeeperCount});
        },
        [&] {
          if (trims_logs_) get_keeper(index).trim_log();
        },
        [&] { disk_image_ = get_machine(unreliable_index_).get_disk().take_snapshot(); },
        [&] { damage_disk(); },
    };
    random_.draw_element(faults)();
  }

  void damage_disk() {
    SimulatedMachine& machine = get_machine(unreliable_index_);
    if (random_.draw_bool()) {
      machine.get_disk().flip_random_bit();
    } else if (random_.draw_bool()) {
      wipe_keeper(unreliable_index_);
    } else {
      machine.cut_power();
      machine.get_disk().restore_snapshot(disk_image_);
    }
  }

  void heal_keeper(size_t index) {
    get_machine(index).get_disk().get_faults().is_hung = false;
    get_process(index).is_alive() ? get_process(index).resume() : start_keeper(index);
  }

  void heal_cluster() {
    simulator_.get_network().heal_all();
    for (size_t index = 0; index < kKeeperCount; ++index) heal_keeper(index);
  }

  size_t draw_index() { return random_.draw_integer(0, kKeeperCount - 1); }

  SeededRandom& random_ = simulator_.get_random();
  const size_t unreliable_index_ = draw_index();
  const bool trims_logs_ = random_.draw_bool();
  DiskImage disk_image_;
};

void RandomFaultsTest::run_faults() {
  simulator_.get_metadata().get_faults() = {
      .error_probability = 0.1, .lost_reply_probability = 0.2, .late_commit_probability = 0.5};
  simulator_.get_network().get_faults().delay_probability = random_.draw_choice({0.0, 0.01});
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    const size_t index = draw_index();
    if (random_.draw_bool(0.25)) {
      heal_cluster();
    } else if (get_process(index).is_alive() && random_.draw_bool(0.7)) {
      inject_fault(index);
    } else {
      heal_keeper(index);
    }
    // A metadata write is a claim or an activation, so the next fault lands inside a reconfiguration.
    const Revision revision = simulator_.get_metadata().get_revision();
    simulator_.run_until([&] { return simulator_.get_metadata().get_revision() > revision; },
                         random_.draw_duration({1ms, 800ms}));
    simulator_.run_for(random_.draw_duration({0ms, 6ms}));
  }
  simulator_.get_metadata().get_faults() = {};
  simulator_.get_network().get_faults() = {};
  heal_cluster();
  EXPECT_TRUE(wait_until_stable());
}

// Most failed followers are then removed before the next fault.
struct FastRemovalFaultsTest : RandomFaultsTest {
  FastRemovalFaultsTest() { options_.follower_timeout = 100ms; }
};

TEST_P(RandomFaultsTest, ReplicasAgreeAndRecover) { run_faults(); }

TEST_P(FastRemovalFaultsTest, ReplicasAgreeAndRecover) { run_faults(); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range(0, 40));
INSTANTIATE_TEST_SUITE_P(Seeds, FastRemovalFaultsTest, testing::Range(0, 40));

}  // namespace
}  // namespace storylog
