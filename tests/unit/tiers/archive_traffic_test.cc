// The bytes that mergers read from the archive without a reader.
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class ArchiveTraffic : public ArchiveCluster {
 protected:
  static constexpr size_t kPayloadBytes = 512 * kKiB;
  static constexpr size_t kEventCount = 40;

  // Each event is incompressible, and gets its own object.
  void archive_events() {
    options_.archive_after = 10ms;
    options_.collect_interval = MergerOptions().collect_interval;
    options_.permanent_pack_bytes = kPayloadBytes;
    start_cluster();
    for (size_t index = 0; index < kEventCount; ++index) {
      append_events(1, kPayloadBytes, false);
      simulator_.run_for(2s);
    }
    wait_until_archived();
  }

  double count_reads_per_byte() const {
    return static_cast<double>(store_.get_read_bytes()) / kPayloadBytes / kEventCount;
  }
};

TEST_F(ArchiveTraffic, EachUploadIsReadBackOnce) {
  options_.archive_grace = MergerOptions().archive_grace;
  archive_events();
  EXPECT_NEAR(count_reads_per_byte(), 1.1, 0.1);
}

TEST_F(ArchiveTraffic, ScrubSpreadsOnePassOverItsInterval) {
  options_.scrub_interval = 1min;
  archive_events();
  simulator_.run_for(options_.scrub_interval);
  for (int quarter = 0; quarter < 4; ++quarter) {
    const double initial_count = count_reads_per_byte();
    simulator_.run_for(options_.scrub_interval / 4);
    EXPECT_NEAR(count_reads_per_byte() - initial_count, 0.25, 0.06) << "quarter=" << quarter;
  }
}

}  // namespace
}  // namespace storylog::simulation
