// A simulated cluster of production nodes, whose size the environment variable STORYLOG_NODE_COUNT can raise.
#include <cstdlib>

#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class LargeClusterTest : public ClusterFixture {
 protected:
  static size_t get_node_count() {
    const char* text = std::getenv("STORYLOG_NODE_COUNT");  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoul(text) : 60;
  }

  bool wait_for_zone_tolerance() {
    return wait_until([&] { return call_coordinator(GetClusterStatusRequest{})->tolerated_failure == "zone"; }, 2min);
  }

  // Returns the longest latency.
  Duration append_to_stories(const std::string& operation_id) {
    Duration longest_latency{};
    for (int index = 0; index < kStoryCount; ++index) {
      const Timestamp start_time = simulator_.get_time();
      EXPECT_THAT(append_event(fmt::format("lab/{}", index), operation_id), Succeeds());
      longest_latency = std::max(longest_latency, simulator_.get_time() - start_time);
    }
    return longest_latency;
  }

  static constexpr int kStoryCount = 30;
};

TEST_F(LargeClusterTest, StartsAndSurvivesTheLossOfAZone) {
  constexpr size_t kCoordinatorCount = 6;
  scenario_.zone_count = 3;
  scenario_.merger_count = get_node_count() / 4;
  scenario_.has_archive = true;
  const Timestamp start_time = simulator_.get_time();
  ASSERT_NO_FATAL_FAILURE(
      start_cluster(get_node_count() - scenario_.merger_count - kCoordinatorCount, kCoordinatorCount));
  ASSERT_TRUE(wait_for_zone_tolerance());
  RecordProperty("start_ms", std::to_string((simulator_.get_time() - start_time) / 1ms));
  append_to_stories("before");
  for (simulation::Host& host : cluster_->get_hosts()) {
    if (host.zone != "zone-0") continue;
    host.machine.cut_power();
    host.restart_time = simulator_.get_time() + 1000h;
  }
  const Duration latency = append_to_stories("after");
  RecordProperty("longest_append_ms", std::to_string(latency / 1ms));
  EXPECT_LT(latency / 1ms, 1000);
  for (int index = 0; index < kStoryCount; ++index)
    expect_operation_ids(fmt::format("lab/{}", index), {"before", "after"});
}

}  // namespace
}  // namespace storylog
