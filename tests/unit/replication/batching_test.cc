#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class BatchingTest : public PartitionFixture {
 protected:
  // Returns the number of entries that the leader creates in 600 ms.
  LogIndex count_entries(size_t requests_per_burst, Duration burst_interval) {
    ReplicatedLog& log = *get_keeper(0).get_log();
    const LogIndex first_index = log.get_next_index();
    for (Duration time = 0ms; time < 600ms; time += burst_interval) {
      for (size_t count = 0; count < requests_per_burst; ++count) log.request_entry();
      simulator_.run_for(burst_interval);
    }
    return log.get_next_index() - first_index;
  }
};

TEST_F(BatchingTest, SteadyLowRateUsesMaxBatchInterval) {
  EXPECT_NEAR(count_entries(1, 500us), 600ms / options_.max_batch_interval, 10);
}

TEST_F(BatchingTest, HighRateUsesBatchInterval) {
  EXPECT_NEAR(count_entries(10, 500us), 600ms / options_.batch_interval, 30);
}

TEST_F(BatchingTest, PauseInRequestsEndsTheBatch) { EXPECT_NEAR(count_entries(4, 2500us), 600ms / 2500us, 24); }

}  // namespace
}  // namespace storylog
