#include <gmock/gmock.h>

#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using TimestampLeadTest = TierCluster;

TEST_F(TimestampLeadTest, LongWindowAcceptsTimestampsOnlyTenSecondsAhead) {
  start_cluster({.acceptance_window = 1h});
  simulator_.run_for(1min);
  const auto append_event = [&](Duration lead) {
    std::optional<AppendResult> result;
    writer_->append_event({.timestamp = simulator_.get_time() + lead},
                          [&](AppendResult appended) { result = std::move(appended); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  };
  EXPECT_TRUE(append_event(-50s));
  EXPECT_TRUE(append_event(9900ms));
  const AppendResult refused = append_event(10500ms);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kOutsideAcceptanceWindow);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("too far in the future"));
}

}  // namespace
}  // namespace storylog::simulation
