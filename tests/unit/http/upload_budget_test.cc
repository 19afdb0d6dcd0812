#include "http/protocol/upload_budget.h"

#include <gtest/gtest.h>

namespace storylog::http {
namespace {

class UploadBudgetTest : public testing::Test {
 protected:
  UploadBudgetTest() {
    stalled_.set_tenant("throttled");
    stalled_.set_size(UploadBudget::kCapacityBytes + 1);
    EXPECT_TRUE(stalled_.request_growth());  // It has the turn.
  }

  UploadBudget budget_;
  UploadBudget::Reservation stalled_{budget_};
  UploadBudget::Reservation other_{budget_};
};

TEST_F(UploadBudgetTest, TenantThatHoldsTheCapacityTakesTurns) {
  other_.set_tenant("throttled");
  other_.set_size(kMiB);
  EXPECT_FALSE(other_.request_growth());
}

TEST_F(UploadBudgetTest, OtherTenantGrowsToItsShareOfTheReserve) {
  for (const char* tenant : {"first", "second", "third"}) {
    other_.set_tenant(tenant);
    other_.set_size(UploadBudget::kReserveBytes / 2);
    EXPECT_TRUE(other_.request_growth());
    other_.set_size(UploadBudget::kReserveBytes / 2 + 1);
    EXPECT_FALSE(other_.request_growth());
  }
}

}  // namespace
}  // namespace storylog::http
