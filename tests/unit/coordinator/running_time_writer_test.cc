// Which time counts towards a retention.
#include "coordinator/balancer/balancer_election.h"
#include "core/running_time.h"
#include "metadata/keys.h"
#include "schema/clock_messages.h"
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

class RunningTimeWriterTest : public OutdatedCacheTest {
 protected:
  // The age of a keeper's last report, and of the last commit in it.
  static constexpr Duration kMaxCountedDowntime = 4s;

  void SetUp() override {
    OutdatedCacheTest::SetUp();
    simulator_.run_for(5s);
    start_ = read_running_time().end;
  }

  RunningTime read_running_time() {
    return *deserialize_versioned<RunningTime>(simulator_.get_metadata().get_key(kAppliedRunningTimeKey).value().value);
  }

  Duration measure_running_time() {
    const RunningTime running_time = read_running_time();
    Duration duration = running_time.end - start_;
    for (const TimeGap& gap : running_time.gaps) {
      if (gap.start >= start_) duration -= gap.end - gap.start;
    }
    return duration;
  }

  // Runs for 30 s, of which most must count, unlike the downtime before.
  void expect_excluded_downtime() {
    simulator_.run_for(30s);
    EXPECT_GT(measure_running_time(), 15s);
    EXPECT_LT(measure_running_time(), 30s + kMaxCountedDowntime);
  }

  std::vector<simulation::Host*> list_hosts(NodeRole role) {
    std::vector<simulation::Host*> hosts;
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.role == role) hosts.push_back(&host);
    }
    return hosts;
  }

  void pause_all_nodes(Duration duration) {
    for (simulation::Host& host : cluster_->get_hosts()) host.process->pause();
    simulator_.run_for(duration);
    for (simulation::Host& host : cluster_->get_hosts()) host.process->resume();
  }

  void cut_links_between_keepers() {
    for (const simulation::Host* first : list_hosts(NodeRole::kKeeper)) {
      for (const simulation::Host* second : list_hosts(NodeRole::kKeeper)) {
        if (first != second) cut_link(first->get_name(), second->get_name());
      }
    }
  }

  std::string find_balancer() {
    return deserialize_versioned<BalancerLease>(simulator_.get_metadata().get_key(std::string(kBalancerKey))->value)
        ->name;
  }

  Timestamp start_;
};

TEST_F(RunningTimeWriterTest, CountsAllTimeOfAHealthyClusterWithTwoWritesASecond) {
  const auto count_writes = [&] {
    const auto& traffic = simulator_.get_metadata().get_traffic();
    return traffic.at(kRunningTimeKey).written_key_count + traffic.at(kAppliedRunningTimeKey).written_key_count;
  };
  const uint64_t first_write_count = count_writes();
  simulator_.run_for(100s);
  EXPECT_GT(measure_running_time(), 100s - 1100ms);
  EXPECT_LE(count_writes() - first_write_count, 202);
}

TEST_F(RunningTimeWriterTest, EventExpiresWithinTwoSecondsAfterItsRetention) {
  ASSERT_THAT(call_coordinator(CreateStoryRequest{kStory, {.retention = 10s}}), Succeeds());
  const Result<Timestamp> timestamp = append_event(kStory, "first");
  simulator_.run_for(*timestamp + 9900ms - simulator_.get_time());
  expect_operation_ids(kStory, {"first"});
  simulator_.run_for(*timestamp + 12s - simulator_.get_time());
  expect_operation_ids(kStory, {});
}

TEST_F(RunningTimeWriterTest, CutBetweenKeepersExpiresNothing) {
  create_story_with_event(40s);
  cut_links_between_keepers();
  simulator_.run_for(120s);
  simulator_.get_network().heal_all();
  simulator_.run_for(10s);
  expect_operation_ids(kStory, {"first"});
  simulator_.run_for(40s);
  expect_operation_ids(kStory, {});
}

TEST_F(RunningTimeWriterTest, ExcludesShortDowntimes) {
  for (int index = 0; index < 10; ++index) {
    cut_links_between_keepers();
    simulator_.run_for(4s);
    simulator_.get_network().heal_all();
    simulator_.run_for(6s);
  }
  EXPECT_LT(measure_running_time(), 10 * 7s);
}

TEST_F(RunningTimeWriterTest, ExcludesADowntimeOfAllNodes) {
  for (simulation::Host& host : cluster_->get_hosts()) stop_node(host.get_name(), 1h);
  simulator_.run_for(1h);
  expect_excluded_downtime();
}

TEST_F(RunningTimeWriterTest, ExcludesADowntimeOfTwoKeepersInWhichTheCoordinatorsRestart) {
  for (const size_t index : {1, 2}) stop_node(list_hosts(NodeRole::kKeeper).at(index)->get_name(), 2min);
  simulator_.run_for(1min);
  for (const std::string& name : coordinator_names_) stop_node(name, 1s);
  simulator_.run_for(1min);
  expect_excluded_downtime();
}

TEST_F(RunningTimeWriterTest, ExcludesAPauseOfAllNodes) {
  pause_all_nodes(1h);
  expect_excluded_downtime();
}

TEST_F(RunningTimeWriterTest, ContinuesWhileEachWriteTakesFourSeconds) {
  simulator_.get_metadata().get_faults().transaction_delay = 4s;
  simulator_.run_for(5min);
  EXPECT_GT(measure_running_time(), 3min);
}

TEST_F(RunningTimeWriterTest, ExcludesAPauseWithinASlowStep) {
  simulator_.get_metadata().get_faults().transaction_delay = 4s;
  simulator_.run_for(1min);
  start_ = read_running_time().end;
  pause_all_nodes(1h);
  simulator_.run_for(1min);
  EXPECT_GT(read_running_time().end, start_ + 1h);
  EXPECT_LT(measure_running_time(), 80s);
}

TEST_F(RunningTimeWriterTest, RetentionChangesWhileEachWriteTakesFourSeconds) {
  create_story_with_event(1h);
  simulator_.get_metadata().get_faults().transaction_delay = 4s;
  simulator_.run_for(1min);
  send_request(0, SetRetentionRequest{kStory, 2h});
  EXPECT_TRUE(wait_until([&] { return read_story_record(kStory).retention == 2h; }, 1min));
}

TEST_F(RunningTimeWriterTest, ExcludesAPauseAfterWhichTheFirstWritesFail) {
  simulator_.get_metadata().get_faults().error_probability = 1;
  pause_all_nodes(1h);
  simulator_.run_for(3s);
  simulator_.get_metadata().get_faults().error_probability = 0;
  expect_excluded_downtime();
}

TEST_F(RunningTimeWriterTest, ExcludesAnAcceptedClockJump) {
  for (simulation::Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(1h);
  simulator_.run_for(5s);
  start_ = read_running_time().end;
  ASSERT_GT(call_coordinator(AcceptClockJumpRequest{})->offset, 59min);
  expect_excluded_downtime();
  EXPECT_GT(read_running_time().end, start_ + 59min);
}

TEST_F(RunningTimeWriterTest, ExcludesAJumpOfTheWritersMonotonicClock) {
  SimulatedClock& clock = cluster_->get_host(find_balancer()).machine.get_clock();
  clock.set_rate(1e9);
  simulator_.run_for(10us);
  clock.set_rate(1);
  for (int index = 0; index < 300; ++index, simulator_.run_for(100ms))
    ASSERT_LT(read_running_time().subtract_duration(1s), simulator_.get_time());
  EXPECT_GT(measure_running_time(), 15s);
}

TEST_F(RunningTimeWriterTest, ContinuesWithOneCoordinatorAndTwoKeepers) {
  const std::string balancer = find_balancer();
  stop_node(balancer);
  stop_node(coordinator_names_[balancer == coordinator_names_[0] ? 1 : 0]);
  stop_node(list_hosts(NodeRole::kKeeper).front()->get_name());
  simulator_.run_for(2min);
  EXPECT_GT(measure_running_time(), 2min - 8s);
}

TEST_F(RunningTimeWriterTest, ContinuesIfTheBalancerReachesOnlyTheMetadataStore) {
  const std::string balancer = find_balancer();
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.get_name() != balancer) cut_link(balancer, host.get_name());
  }
  simulator_.run_for(1min);
  EXPECT_GT(measure_running_time(), 1min - 10s);
  simulator_.get_network().heal_all();
  simulator_.run_for(1min);
  EXPECT_GT(measure_running_time(), 2min - 12s);
}

TEST_F(RunningTimeWriterTest, ContinuesWhileWritesToTheMetadataStoreAreSlow) {
  simulator_.get_metadata().get_faults().transaction_delay = 800ms;
  simulator_.run_for(2min);
  EXPECT_GT(measure_running_time(), 2min - 8s);
}

// Reads work, and only an expiry can free the space.
TEST_F(RunningTimeWriterTest, ContinuesWhileTheDisksAreFull) {
  create_story_with_event(0s);
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.role != NodeRole::kCoordinator) host.machine.get_disk().get_faults().max_available_bytes = 32 * kMiB;
  }
  simulator_.run_for(5s);
  ASSERT_FALSE(append_event(kStory, "second"));
  start_ = read_running_time().end;
  simulator_.run_for(1min);
  EXPECT_GT(measure_running_time(), 1min - 2s);
}

TEST_F(RunningTimeWriterTest, SeventyGapsReviveNoEvent) {
  constexpr int kGapCount = 70;
  create_story_with_event(0s);
  simulator_.run_for(1min);
  // Each retention reaches back over another number of gaps.
  std::vector<Timestamp> cutoffs(100);
  for (int gap_index = 0; gap_index < kGapCount; ++gap_index) {
    pause_all_nodes(10s);
    for (int index = 0; index < 20; ++index, simulator_.run_for(500ms)) {
      const RunningTime running_time = read_running_time();
      for (size_t retention = 0; retention < cutoffs.size(); ++retention) {
        const Timestamp cutoff = running_time.subtract_duration(7s * retention);
        ASSERT_GE(cutoff, std::exchange(cutoffs[retention], cutoff)) << gap_index;
      }
    }
  }
  simulator_.run_for(20s);
  EXPECT_EQ(read_running_time().gaps.size(), RunningTime::kTargetGapCount);
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, 90s + kGapCount * 10s}), Succeeds());
  expect_operation_ids(kStory, {"first"});
  ASSERT_THAT(call_coordinator(SetRetentionRequest{kStory, kGapCount * 5s}), Succeeds());
  expect_operation_ids(kStory, {});
}

}  // namespace
}  // namespace storylog
