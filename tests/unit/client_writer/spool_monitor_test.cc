#include "client/spool/spool_monitor.h"

#include <gtest/gtest.h>

namespace storylog::client {
namespace {

using State = SpoolMonitor::State;

struct SpoolMonitorTest : testing::Test {
  SpoolMonitorTest() { monitor.start_checks(now); }

  // Returns the last decision.
  SpoolMonitor::Decision run_checks(Duration duration, const SpoolMonitor::Observation& observation) {
    SpoolMonitor::Decision decision;
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      decision = monitor.check_progress(now += SpoolMonitor::kCheckInterval, observation);
      sync_count += decision.is_sync_due ? 1 : 0;
      notice_count += decision.is_full_notice_due ? 1 : 0;
    }
    return decision;
  }

  MonotonicTime now{1h};
  SpoolMonitor monitor{/*append_timeout=*/5s};
  int sync_count = 0;
  int notice_count = 0;
};

TEST_F(SpoolMonitorTest, AnOutageBeginsAfterThreeSecondsAndSyncsOnceASecond) {
  EXPECT_EQ(run_checks(900ms, {.has_unsent_events = true}).state, State::kSending);
  EXPECT_EQ(run_checks(2s, {.has_unsent_events = true}).state, State::kDelayed);
  EXPECT_EQ(run_checks(3s, {.has_unsent_events = true}).state, State::kOutage);
  EXPECT_EQ(sync_count, 3);
  monitor.handle_progress();
  EXPECT_EQ(run_checks(100ms, {.has_unsent_events = true}).state, State::kSending);
}

TEST_F(SpoolMonitorTest, NeitherAPauseNorASlowDiskEndsAFlush) {
  const Duration deadline = monitor.compute_flush_deadline(now);
  now += 1min;
  EXPECT_EQ(run_checks(100ms, {.has_unsent_events = true}).state, State::kSending);
  EXPECT_EQ(run_checks(1min, {.has_unsent_events = true, .waits_for_disk = true}).state, State::kSending);
  EXPECT_FALSE(monitor.has_flush_timed_out(deadline, now));
  run_checks(2500ms, {.has_unsent_events = true});
  EXPECT_TRUE(monitor.has_flush_timed_out(deadline, now));
}

TEST_F(SpoolMonitorTest, LaterFlushesOfAnOutageWaitLess) {
  monitor.record_unfinished_flush(now);
  EXPECT_TRUE(monitor.has_flush_timed_out(monitor.compute_flush_deadline(now), now));
  monitor.handle_progress();
  EXPECT_FALSE(monitor.has_flush_timed_out(monitor.compute_flush_deadline(now), now));
}

TEST_F(SpoolMonitorTest, AppendsToAFullSpoolTimeOutAfterOneNotice) {
  EXPECT_FALSE(run_checks(4900ms, {.has_unsent_events = true, .is_full = true}).has_append_timed_out);
  EXPECT_TRUE(run_checks(100ms, {.has_unsent_events = true, .is_full = true}).has_append_timed_out);
  EXPECT_EQ(notice_count, 1);
}

TEST_F(SpoolMonitorTest, AnAppendKeepsTheFilesOpenForTenSeconds) {
  run_checks(9s, {});
  monitor.handle_append();
  EXPECT_EQ(run_checks(9s, {}).state, State::kIdle);
  EXPECT_EQ(run_checks(1s, {}).state, State::kUnused);
}

}  // namespace
}  // namespace storylog::client
