#include "merger/merge/build_pacer.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

constexpr uint64_t kBuildBytes = 16 * kMiB;

int count_builds_per_second(BuildPacer& pacer, uint64_t unpublished_bytes) {
  int build_count = 0;
  for (Duration time = 0s; time < 1s; time += BuildPacer::kInterval) {
    pacer.start_interval(unpublished_bytes, 5s);
    for (; pacer.can_start_build(); ++build_count) pacer.consume_bytes(kBuildBytes);
  }
  return build_count;
}

TEST(BuildPacerTest, RateIsProportionalToBacklog) {
  BuildPacer pacer;
  EXPECT_NEAR(count_builds_per_second(pacer, 25 * kBuildBytes), 10, 1);
  EXPECT_NEAR(count_builds_per_second(pacer, 250 * kBuildBytes), 100, 1);
}

TEST(BuildPacerTest, IdleTimeAllowsNoBurst) {
  BuildPacer pacer;
  for (int count = 0; count < 100; ++count) pacer.start_interval(25 * kBuildBytes, 5s);
  EXPECT_NEAR(count_builds_per_second(pacer, 25 * kBuildBytes), 10, 1);
}

TEST(BuildPacerTest, SmallBuildsDoNotWait) {
  BuildPacer pacer;
  pacer.start_interval(kKiB, 5s);
  pacer.consume_bytes(kKiB);
  EXPECT_TRUE(pacer.can_start_build());
}

}  // namespace
}  // namespace storylog
