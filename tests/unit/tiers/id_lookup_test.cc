#include "schema/id_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using IdLookup = TierCluster;

TEST_F(IdLookup, RefusesExcessLookupsAndThenRecovers) {
  start_cluster();
  append_events();
  wait_until_merged();
  const FindIdsRequest request{layout_.story.id, {"absent"}, end_, {}, end_};
  const auto count_refusals = [&](size_t request_count) {
    size_t reply_count = 0;
    size_t refusal_count = 0;
    for (size_t index = 0; index < request_count; ++index) {
      session_->get_rpc_client().call(layout_.mergers.front().address, request, 5s,
                                      [&](const Result<FindIdsReply>& reply) {
                                        ++reply_count;
                                        if (reply) return;
                                        ++refusal_count;
                                        EXPECT_EQ(reply.error().code, ErrorCode::kOverloaded);
                                      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return reply_count == request_count; }));
    return refusal_count;
  };
  EXPECT_GT(count_refusals(5000), 0);
  EXPECT_EQ(count_refusals(200), 0);
}

}  // namespace
}  // namespace storylog::simulation
