#include "keeper/admission/quota_enforcer.h"

#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

TEST(QuotaEnforcerTest, AdmitsTheAllowedRateAtAnyRequestSize) {
  for (const size_t event_count : {1, 70, 1000}) {
    QuotaEnforcer quotas;
    size_t admitted_count = 0;
    for (MonotonicTime now; now < MonotonicTime() + 100s; now += 1ms) {
      if (now.time_since_epoch() % 250ms == 0ms) quotas.set_allowances({{"c", 100, 300}}, now);
      if (!quotas.find_limiter("c/story")->admit_events(event_count, now)) admitted_count += event_count;
    }
    EXPECT_NEAR(admitted_count, 10'000, 100 + event_count);
  }
}

TEST(QuotaEnforcerTest, LimitsOnlyTheStoriesOfTheChroniclesInTheLastList) {
  QuotaEnforcer quotas;
  quotas.set_allowances({{"old", 1, 1}}, {});
  quotas.set_allowances({{"c", 1, 1}}, {});
  EXPECT_NE(quotas.find_limiter("c/story"), nullptr);
  for (const char* path : {"old/story", "cc/story", "c/"}) EXPECT_EQ(quotas.find_limiter(path), nullptr) << path;
}

}  // namespace
}  // namespace storylog::keeper
