// The rate of entries while keepers write into their disk reserve.
#include <gtest/gtest-spi.h>

#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class LowReserveTest : public PartitionFixture {
 protected:
  void use_reserve(const std::vector<size_t>& indexes, uint64_t used_bytes = 100 * kMiB) {
    for (const size_t index : indexes) get_keeper(index).set_disk_reserve({used_bytes, 512 * kMiB - used_bytes});
    simulator_.run_for(2s);
  }

  // Readers and commands keep asking for entries meanwhile.
  size_t count_entries(Duration duration) {
    const size_t entry_count = applied_log_.size();
    for (Duration time = 0s; time < duration; time += 10ms, simulator_.run_for(10ms)) {
      get_keeper(0).get_log()->request_frequent_closes();
      if (get_keeper(0).is_leading()) get_keeper(0).get_log()->request_entry(EntryTiming::kImmediate);
    }
    return applied_log_.size() - entry_count;
  }
};

TEST_F(LowReserveTest, LeaderCreatesTwoEntriesASecondWithoutAFailover) {
  const Epoch epoch = get_record().last_claimed_epoch;
  use_reserve({1, 2});
  EXPECT_NEAR(count_entries(60s), 120, 2);
  use_reserve({0});
  EXPECT_NEAR(count_entries(60s), 120, 2);
  use_reserve({0, 1, 2}, 0);
  EXPECT_LT(measure_freeze(2s), 70ms);
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
}

TEST_F(LowReserveTest, OneFullKeeperOfThreeDelaysNothing) {
  use_reserve({2});
  EXPECT_LT(measure_freeze(2s), 70ms);
}

TEST_F(LowReserveTest, SmallUseOfTheReserveDelaysNothing) {
  use_reserve({0, 1, 2}, 10 * kMiB);
  EXPECT_LT(measure_freeze(2s), 70ms);
}

TEST_F(LowReserveTest, SilentLeaderIsStillReplaced) {
  use_reserve({0, 1, 2});
  get_machine(0).cut_power();
  EXPECT_LT(measure_freeze(10s), 2s);
}

TEST_F(LowReserveTest, KnownIssueIdleEntriesLeaveTheLastMebibyteOfTheReserve) {
  use_reserve({0, 1, 2}, 511 * kMiB);
  const Duration freeze = measure_freeze(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(freeze, 10s), "freeze");
}

}  // namespace
}  // namespace storylog
