// Measures, in simulated time and with default settings, the time-to-final of events while a leader fails.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <list>
#include <random>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "metadata/keys.h"
#include "runtime/periodic_timer.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kKeeper = "keeper-0";

// Each story has its own writer and reader. The first half of them get an event every 5 ms, the others every 200 ms.
class FailoverLatencyTest : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kStoryCount = 12;

  struct Story {
    Session& session;
    StoryWriter writer;
    std::optional<RangeReader> reader;
    std::deque<Timestamp> append_times;  // Of the events that the reader has not returned.
    std::optional<PeriodicTimer> timer;

    Story(SimulatedProcess& process, const std::vector<Address>& coordinators, const std::string& path)
        : session(process.emplace<Session>(process, coordinators)), writer(session, path, StoryWriterOptions()) {}
  };

  void SetUp() override {
    simulator_.run_for(25s);
    for (size_t index = 0; index < kStoryCount; ++index) {
      const std::string path = fmt::format("c/{}", index);
      SimulatedProcess& process = simulator_.start_process(fmt::format("job-{}", index));
      Story& story = stories_.emplace_back(process, cluster_.get_coordinators(), path);
      append_event(story);
      simulator_.run_for(500ms + simulator_.get_random().draw_duration({0ms, 200ms}));
      story.reader.emplace(story.session, std::vector{path}, FollowOptions());
      read_batch(story);
      story.timer.emplace(process, index < kStoryCount / 2 ? 5ms : 200ms, [this, &story] { append_event(story); });
    }
    simulator_.run_for(2s);
  }

  void append_event(Story& story) {
    story.append_times.push_back(simulator_.get_time());
    std::string payload(2000, ' ');
    for (char& byte : payload) byte = static_cast<char>(generator_());
    story.writer.append_event({.payload = payload},
                              [](const AppendResult& result) { EXPECT_TRUE(result) << result.error().message; });
  }

  void read_batch(Story& story) {
    story.reader->read_batch([this, &story](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      for (size_t index = 0; index < batch->events.size(); ++index) {
        if (story.append_times.front() >= start_time_)
          max_latency_ = std::max(max_latency_, simulator_.get_time() - story.append_times.front());
        story.append_times.pop_front();
      }
      read_batch(story);
    });
  }

  // Returns the longest time-to-final, in milliseconds, of the events of the last `lead` and the next `duration`.
  int64_t measure_time_to_final(Duration duration, Duration lead = 50ms) {
    start_time_ = simulator_.get_time() - lead;
    max_latency_ = {};
    simulator_.run_for(duration);
    for (const Story& story : stories_) {
      if (!story.append_times.empty())
        max_latency_ = std::max(max_latency_, simulator_.get_time() - story.append_times.front());
    }
    return max_latency_ / 1ms;
  }

  void expect_routing_around(const LinkFaults& faults) {
    simulator_.get_network().set_link_faults(kKeeper, faults);
    simulator_.run_for(2s);
    EXPECT_LT(measure_time_to_final(8s, 0ms), 1000);
    EXPECT_THAT(operator_.fetch_problems(), Contains(HasSubstr(kKeeper)));
    for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kPartitionPrefix)).entries)
      EXPECT_NE(deserialize_versioned<PartitionRecord>(entry.value)->epochs.back().members.front().node.name, kKeeper);
    simulator_.get_network().set_link_faults(kKeeper, {});
    EXPECT_LT(measure_time_to_final(15s), 1000);
    EXPECT_THAT(operator_.fetch_problems(), IsEmpty());
  }

  Simulator simulator_{static_cast<uint64_t>(GetParam())};
  Scenario scenario_{.keeper_count = 3 + static_cast<size_t>(GetParam()) % 2,
                     .coordinator_count = 1,
                     .merger_count = 2,
                     .node_options = {.data_directory = "/data"}};
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  ClusterOperator operator_{simulator_, cluster_};
  std::minstd_rand generator_;
  std::list<Story> stories_;
  Timestamp start_time_;
  Duration max_latency_{};
};

TEST_P(FailoverLatencyTest, KilledLeader) {
  cluster_.get_host(kKeeper).restart_time = Timestamp::max();
  cluster_.get_host(kKeeper).process->kill();
  EXPECT_LE(measure_time_to_final(4s), 100);
}

TEST_P(FailoverLatencyTest, PausedLeader) {
  cluster_.get_host(kKeeper).process->pause();
  EXPECT_LE(measure_time_to_final(4s), 150);
}

// See journal/bugs/stolen-time-delays-failover.md.
TEST_P(FailoverLatencyTest, KnownIssuePausedLeaderWhoseHostStealsCpuTime) {
  SimulatedProcess& process = *cluster_.get_host(kKeeper).process;
  for (Host& host : cluster_.get_hosts()) host.process->set_stolen_share(0.4);
  ASSERT_LE(measure_time_to_final(3s), 150);
  process.pause();
  const int64_t time_to_final_ms = measure_time_to_final(2s);
  EXPECT_LT(time_to_final_ms, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_to_final_ms, 300), "time_to_final_ms");
}

TEST_P(FailoverLatencyTest, LeaderWithoutPower) {
  cluster_.get_host(kKeeper).restart_time = Timestamp::max();
  cluster_.get_host(kKeeper).machine.cut_power();
  EXPECT_LE(measure_time_to_final(4s), 150);
}

TEST_P(FailoverLatencyTest, LeaderThatOnlyClientsReach) {
  std::vector<std::string> peers{SimulatedMetadata::kMachineName};
  for (const Host& host : cluster_.get_hosts()) peers.push_back(host.get_name());
  for (const std::string& peer : peers) {
    simulator_.get_network().cut_link(kKeeper, peer);
    simulator_.get_network().cut_link(peer, kKeeper);
  }
  EXPECT_LE(measure_time_to_final(4s), 150);
}

TEST_P(FailoverLatencyTest, LeaderWithIncomingLoss) { expect_routing_around({.incoming_loss_probability = 0.3}); }

TEST_P(FailoverLatencyTest, LeaderBehindAFirewall) { expect_routing_around({.drops_connection_attempts = true}); }

TEST_P(FailoverLatencyTest, LeaderWithAWrongMtu) { expect_routing_around({.max_write_bytes = 1400}); }

struct JumboFrameTest : FailoverLatencyTest {
  JumboFrameTest() { scenario_.node_options.keeper.replication.mtu_bytes = 9000; }
};

TEST_P(JumboFrameTest, LeaderWhosePathHasASmallerMtu) { expect_routing_around({.max_write_bytes = 8000}); }

INSTANTIATE_TEST_SUITE_P(Seeds, JumboFrameTest, testing::Range(1, 3));

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverLatencyTest, testing::Range(1, 5));

}  // namespace
}  // namespace storylog::simulation
