#include <gtest/gtest-spi.h>

#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using OutdatedMirrors = TierCluster;

// See journal/bugs/outdated-mirrors-list-all-keys.md.
TEST_F(OutdatedMirrors, KnownIssueEachCoordinatorListsAllKeysAtItsStart) {
  constexpr uint64_t kKeyCount = 1000;
  scenario_.coordinator_count = 3;
  scenario_.has_archive = false;
  start_cluster();
  SimulatedMetadata& metadata = simulator_.get_metadata();
  const auto count_sent_bytes = [&] {
    uint64_t size_bytes = 0;
    for (const auto& [component, traffic] : metadata.get_traffic()) size_bytes += traffic.sent_bytes;
    return size_bytes;
  };
  for (Host& host : cluster_->get_hosts()) host.process->kill();
  for (uint64_t index = 0; index < kKeyCount; ++index)
    metadata.put_key(fmt::format("padding/{}", index), std::string(kKiB, 'x'));
  metadata.compact_history();
  const uint64_t initial_bytes = count_sent_bytes();
  simulator_.run_for(5s);
  append_events();
  const uint64_t listing_count = (count_sent_bytes() - initial_bytes) / (kKeyCount * kKiB);
  ASSERT_GE(listing_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listing_count, 1), "listing_count");
}

}  // namespace
}  // namespace storylog::simulation
