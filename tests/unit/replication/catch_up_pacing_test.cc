// A follower misses 8 s of entries, and catches up while the leader goes on committing 2.5 MB/s.
#include "replication/catch_up_pacer.h"
#include "replication/catch_up_schedule.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class CatchUpPacingTest : public PartitionFixture {
 protected:
  struct Outcome {
    int64_t catch_up_ms = 0;
    int64_t max_commit_latency_ms = 0;
  };

  CatchUpPacingTest() { options_ = {.idle_interval = 10ms}; }

  Outcome measure_catch_up(const LinkFaults& leader_link) {
    // Without a standby, nothing is copied before the follower returns.
    PartitionRecord record = get_record();
    record.standbys.clear();
    write_record(record);
    get_keeper(0).set_padding_bytes_per_second(2'500'000);
    get_process(2).pause();
    simulator_.run_for(8s);
    simulator_.get_network().set_link_faults(get_name(0), leader_link);
    const LogIndex target_index = applied_log_.size();
    const Timestamp start_time = simulator_.get_time();
    get_process(2).resume();
    Duration max_latency{};
    EXPECT_TRUE(simulator_.run_until(
        [&] {
          max_latency = std::max(max_latency, simulator_.get_time() - applied_log_.rbegin()->second.clock);
          return get_keeper(2).get_applied_index() >= target_index;
        },
        2min));
    EXPECT_TRUE(get_keeper(0).is_leading());
    return {(simulator_.get_time() - start_time) / 1ms, max_latency / 1ms};
  }
};

TEST_F(CatchUpPacingTest, IsFastWithSpareCapacity) {
  EXPECT_LT(measure_catch_up({.sent_bytes_per_second = 1'000'000'000}).catch_up_ms, 500);
}

TEST_F(CatchUpPacingTest, IsFastOnALongLink) { EXPECT_LT(measure_catch_up({.delay = 10ms}).catch_up_ms, 1500); }

TEST_F(CatchUpPacingTest, IsFastDespiteJitter) {
  simulator_.get_network().get_faults().latency = {1ms, 15ms};
  EXPECT_LT(measure_catch_up({}).catch_up_ms, 3000);
}

// The new entries take 5 MB/s of the link.
TEST_F(CatchUpPacingTest, YieldsInASharedQueue) {
  const Outcome outcome = measure_catch_up({.sent_bytes_per_second = 8'000'000});
  EXPECT_LT(outcome.max_commit_latency_ms, 100);
  EXPECT_LT(outcome.catch_up_ms, 12'000);
}

TEST_F(CatchUpPacingTest, YieldsIfConnectionsGetEqualShares) {
  const Outcome outcome = measure_catch_up({.bytes_per_second = 6'500'000});
  EXPECT_LT(outcome.max_commit_latency_ms, 100);
  EXPECT_LT(outcome.catch_up_ms, 30'000);
}

TEST(CatchUpSchedule, ACandidateSharesTheRateLimitButNotThePausesOfOtherPartitions) {
  CatchUpSchedule schedule;
  const MonotonicTime now(1h);
  schedule.record_fetch(1ms, 100ms, now);
  schedule.record_fetch(1ms, 100ms, now);
  schedule.record_fetch(5ms, 0ms, now);
  EXPECT_EQ(schedule.get_next_fetch_time(/*is_paced=*/false), now + 7ms);
  EXPECT_EQ(schedule.get_next_fetch_time(/*is_paced=*/true), now + 205ms);
}

TEST(CatchUpPacer, KeepsFetchingHoweverSlowTheRepliesAre) {
  CatchUpPacer pacer;
  for (Duration duration = 1ms; duration < 1s; duration += 20ms)
    EXPECT_LE(pacer.record_fetch(pacer.get_entry_count(), pacer.get_entry_count() * kKiB, duration), 100ms);
  EXPECT_EQ(pacer.get_entry_count(), 64);
}

}  // namespace
}  // namespace storylog
