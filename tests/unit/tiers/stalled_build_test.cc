#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using StalledBuild = TierCluster;

// The owner answers every request, and no shard stays open for as long as a poller waits for its trim.
TEST_F(StalledBuild, SecondOwnerMergesAStoryThatIsReshardedOften) {
  start_cluster();
  append_events();
  wait_until_merged();
  find_owner().machine.get_disk().get_faults().hung_pool_name = "segment-encode";
  append_events();
  const Timestamp blocked_end = end_;
  for (uint32_t round = 0; round < 12; ++round) {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(ReshardStoryRequest{kStoryPath, round % 2 == 0 ? 2 : 1}, 1min, callback);
    }));
    simulator_.run_for(10s);
  }
  EXPECT_GE(get_catalog_record().merged_through, blocked_end);
}

}  // namespace
}  // namespace storylog::simulation
