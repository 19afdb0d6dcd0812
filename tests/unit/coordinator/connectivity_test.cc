// What a coordinator's /readyz answers.
#include "schema/readiness_messages.h"
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

class ConnectivityTest : public OutdatedCacheTest {
 protected:
  bool is_ready(size_t index) {
    const Result<EmptyReply> reply = wait_for_callback<EmptyReply>([&](auto callback) {
      session_->get_rpc_client().call(cluster_->get_coordinators()[index], CheckConnectivityRequest{}, 1s, callback);
    });
    return reply.has_value();
  }

  void expect_only_first_coordinator_unready() {
    simulator_.run_for(20s);
    for (int index = 0; index < 20; ++index, simulator_.run_for(300ms)) {
      EXPECT_FALSE(is_ready(0));
      EXPECT_TRUE(is_ready(1));
    }
    simulator_.get_network().heal_all();
    EXPECT_TRUE(wait_until([&] { return is_ready(0); }, 10s));
  }
};

TEST_F(ConnectivityTest, IsolatedCoordinatorIsNotReady) {
  cut_first_coordinator_from_nodes();
  cut_link(coordinator_names_[0], SimulatedMetadata::kMachineName);
  expect_only_first_coordinator_unready();
}

TEST_F(ConnectivityTest, CoordinatorThatReachesOnlyEtcdIsNotReady) {
  cut_first_coordinator_from_nodes();
  expect_only_first_coordinator_unready();
}

TEST_F(ConnectivityTest, CoordinatorStaysReadyWithoutEtcd) {
  simulator_.get_network().isolate_machine(SimulatedMetadata::kMachineName);
  simulator_.run_for(20s);
  EXPECT_TRUE(is_ready(0));
}

TEST_F(ConnectivityTest, CoordinatorStaysReadyWhileTheKeepersAreDown) {
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) stop_node(name);
  for (int index = 0; index < 60; ++index, simulator_.run_for(300ms)) EXPECT_TRUE(is_ready(0)) << index;
}

}  // namespace
}  // namespace storylog
