#include "node/node.h"
#include "runtime/periodic_timer.h"
#include "simulation/claim_leader_fixture.h"

namespace storylog::simulation {
namespace {

struct GracefulStopTest : ClaimLeaderFixture {
  void follow_story() {
    follower.read_batch([this](const Result<EventBatch>& batch) {
      for (const Event& event : batch->events) {
        max_delay = std::max(max_delay, simulator.get_time() - append_times.at(std::stoul(std::string(event.payload))));
        ++read_count;
      }
      follow_story();
    });
  }

  RangeReader follower{session, std::vector<std::string>{kPath}, FollowOptions()};
  std::vector<Timestamp> append_times;
  size_t read_count = 0;
  Duration max_delay{};
};

TEST_F(GracefulStopTest, FollowerDoesNotWaitForAHedge) {
  create_story();
  follow_story();
  StoryWriter writer(session, kPath, {});
  {
    const PeriodicTimer timer(session.get_runtime(), 10ms, [&] {
      append_times.push_back(simulator.get_time());
      writer.append_event({.payload = std::to_string(append_times.size() - 1)}, [](const AppendResult&) {});
    });
    simulator.run_for(5s);
    max_delay = {};
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
      Host& host = cluster.get_host(name);
      bool has_stopped = false;
      host.node->prepare_shutdown([&] { has_stopped = true; });
      ASSERT_TRUE(simulator.run_until([&] { return has_stopped; }));
      host.machine.kill_processes();
      simulator.run_for(5s);
    }
  }
  simulator.run_for(1s);
  EXPECT_EQ(read_count, append_times.size());
  EXPECT_LT(max_delay, 50ms);
}

}  // namespace
}  // namespace storylog::simulation
