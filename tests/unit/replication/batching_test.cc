#include "replication/leader/entry_pacer.h"
#include "replication/sync_pacer.h"
#include "schema/protocol/tick.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

using enum EntryTiming;

class BatchingTest : public PartitionFixture {
 protected:
  // Returns the number of entries that the leader creates in 600 ms. The first burst is at a tick.
  LogIndex count_entries(EntryTiming timing, size_t requests_per_burst, Duration burst_interval) {
    ReplicatedLog& log = *get_keeper(0).get_log();
    const Timestamp now = get_process(0).get_cluster_clock().get_time();
    simulator_.run_for(compute_next_tick(now, kLongTick) - now);
    const LogIndex first_index = log.get_next_index();
    for (Duration time = 0ms; time < 600ms; time += burst_interval) {
      for (size_t count = 0; count < requests_per_burst; ++count) log.request_entry(timing);
      log.request_frequent_closes();
      simulator_.run_for(burst_interval);
    }
    return log.get_next_index() - first_index;
  }
};

TEST_F(BatchingTest, ConcurrentRequestsShareEntries) {
  EXPECT_NEAR(count_entries(kImmediate, 10, 500us), 600ms / 2ms, 30);
}

TEST_F(BatchingTest, RequestsAndClosesShareOneEntryPerLongTick) {
  get_keeper(0).get_log()->set_tick(kLongTick);
  EXPECT_NEAR(count_entries(kTick, 10, kLongTick), 600ms / kLongTick, 1);
}

TEST_F(BatchingTest, SteadyRequestsGetOneEntryPerSlot) {
  for (const Duration tick : {kShortTick / 2, kShortTick, kLongTick, 2 * kLongTick}) {
    get_keeper(0).get_log()->set_tick(tick);
    EXPECT_NEAR(count_entries(kTick, 1, 300us), 600ms / get_slot_interval(tick), 1);
  }
}

class SyncPacerTest : public testing::Test {
 protected:
  using Delays = std::vector<Duration>;

  // Records the keeper's own entry and then those of other leaders, at the main slot of the next long tick.
  Delays record_slot(size_t entry_count) {
    slot_time_ += kLongTick;
    Delays delays;
    for (Duration lateness = -100us; delays.size() < entry_count; lateness += 3ms) {
      delays.push_back(pacer_.record_entry(slot_time_ + lateness, kShortTick,
                                           delays.empty() ? SyncPacer::Role::kLeader : SyncPacer::Role::kFollower));
    }
    return delays;
  }

  Timestamp slot_time_{1h + 7500us};
  SyncPacer pacer_;
};

TEST_F(SyncPacerTest, BatchWaitsOnlyForTheEntriesThatTheSlotHadLately) {
  EXPECT_EQ(record_slot(3), Delays({0ns, 0ns, 0ns}));
  EXPECT_EQ(record_slot(3), Delays({4500us, 3ms, 0ns}));
  EXPECT_EQ(pacer_.record_entry(slot_time_ + kShortTick, kShortTick, SyncPacer::Role::kLeader), 0ns);
  EXPECT_EQ(record_slot(2), Delays({4500us, 3ms}));
  record_slot(2);
  EXPECT_EQ(record_slot(2), Delays({4500us, 0ns}));
  slot_time_ += 1h;
  EXPECT_EQ(record_slot(1), Delays({0ns}));
}

TEST_F(SyncPacerTest, EntryWithoutAValidSlotNeverWaits) {
  record_slot(3);
  record_slot(1);
  for (const Duration interval : {Duration::min(), 0ns, 1ns, Duration::max()})
    EXPECT_EQ(pacer_.record_entry(slot_time_, interval, SyncPacer::Role::kFollower), 0ns);
  EXPECT_EQ(pacer_.record_entry(slot_time_ - kLongTick, kShortTick, SyncPacer::Role::kFollower), 0ns);
}

// Times are relative to a multiple of all ticks in cluster time.
class EntryPacerTest : public testing::Test {
 protected:
  static constexpr MonotonicTime kStartTime{1234567us};

  static EntryPacer::Instant make_instant(Duration time) { return {kStartTime + time, Timestamp(1h) + time}; }
  void record_entry(Duration time) { pacer_.record_entry(make_instant(time)); }
  void request_entry(EntryTiming timing, Duration time) { pacer_.request_entry(timing, make_instant(time)); }
  Duration get_due_time(bool has_uncommitted_entry = false) const {
    return pacer_.get_due_time(has_uncommitted_entry) - kStartTime;
  }

  EntryPacer pacer_{40ms};
};

TEST_F(EntryPacerTest, RequestThatMissesTheMainSlotWaitsAtMostHalfATick) {
  pacer_.set_tick(kLongTick);
  record_entry(0ms);
  request_entry(kTick, 1ms);
  request_entry(kTick, 8ms);
  EXPECT_EQ(get_due_time(), 7500us);
  record_entry(8ms);
  request_entry(kTick, 9ms);
  EXPECT_EQ(get_due_time(), 17500us);
}

TEST_F(EntryPacerTest, ImmediateRequestWaitsNeitherForASlotNorForItsCommit) {
  pacer_.set_tick(kLongTick);
  request_entry(kTick, 1ms);
  request_entry(kTick, 2ms);
  record_entry(7500us);
  request_entry(kTick, 7600us);
  request_entry(kImmediate, 8ms);
  EXPECT_LE(get_due_time(/*has_uncommitted_entry=*/true), 8ms);
  record_entry(8ms);
  request_entry(kImmediate, 9ms);
  EXPECT_LE(get_due_time(), 9ms);
  EXPECT_EQ(get_due_time(/*has_uncommitted_entry=*/true), 10ms);
}

TEST_F(EntryPacerTest, OnlyAnEntryThatWaitsForASlotMayDelayItsSync) {
  pacer_.set_tick(kLongTick);
  record_entry(0ms);
  EXPECT_EQ(pacer_.get_due_slot_interval(), 0ns);
  request_entry(kTick, 1ms);
  EXPECT_EQ(pacer_.get_due_slot_interval(), kShortTick);
  request_entry(kImmediate, 2ms);
  EXPECT_EQ(pacer_.get_due_slot_interval(), 0ns);
}

TEST_F(EntryPacerTest, NoRequestWaitsOnceTheTickHasEnded) {
  record_entry(0ms);
  EXPECT_EQ(get_due_time(), 40ms);
  request_entry(kTick, 1ms);
  EXPECT_LE(get_due_time(), 1ms);
}

TEST_F(EntryPacerTest, SharedTickClosesAtBothSlots) {
  pacer_.set_tick(kLongTick);
  pacer_.request_frequent_closes(kStartTime);
  record_entry(7450us);
  EXPECT_EQ(get_due_time(), 27500us);
  request_entry(kSharedTick, 21ms);
  record_entry(27500us);
  EXPECT_EQ(get_due_time(), 37500us);
  pacer_.set_tick(kShortTick);
  EXPECT_EQ(get_due_time(), 32500us);
}

TEST_F(EntryPacerTest, StoppedClusterClockNeitherStopsNorFloodsTheCloses) {
  pacer_.set_tick(kLongTick);
  pacer_.request_frequent_closes(kStartTime);
  for (Duration phase = 0ms; phase < kLongTick; phase += 50us) {
    pacer_.record_entry({kStartTime, Timestamp(1h) + phase});
    EXPECT_GE(get_due_time(), 2ms);
    EXPECT_LE(get_due_time(), kLongTick + 1ms);
  }
}

}  // namespace
}  // namespace storylog
