#include <gmock/gmock.h>

#include "bench/arrival_process.h"
#include "bench/cluster/reference_clock_monitor.h"
#include "bench/report.h"
#include "bench/runner.h"
#include "bench/step_schedule.h"
#include "bench/usage_monitor.h"
#include "core/serialization.h"
#include "simulator/simulator.h"

namespace storylog::bench {
namespace {

using testing::HasSubstr;

TEST(LatencyHistogram, MergedQuantilesAreTightUpperBounds) {
  LatencyHistogram odd;
  LatencyHistogram total;
  for (int index = 1; index <= 100'000; ++index) (index % 2 == 1 ? odd : total).add_sample(index * 10us);
  total.add_histogram(odd);
  for (const double quantile : {0.001, 0.5, 0.99}) {
    EXPECT_GE(total.get_quantile(quantile), quantile * 1s);
    EXPECT_LE(total.get_quantile(quantile), quantile * 1016ms);
  }
  EXPECT_EQ(total.get_quantile(1), 1s);
}

TEST(ZipfDistribution, SharesAreInverselyProportionalToRank) {
  const ZipfDistribution distribution(3, 1);
  std::vector<int> counts(3);
  for (int index = 0; index < 1100; ++index) ++counts.at(distribution.get_story_index((index + 0.5) / 1100));
  EXPECT_THAT(counts, testing::ElementsAre(600, 300, 200));
  EXPECT_EQ(distribution.get_story_index(1), 2);
}

TEST(ThreadAssignment, CoversEachIndexOnceWithDifferentThreadCounts) {
  std::vector<int> counts(100);
  for (uint32_t process = 0; process < 3; ++process) {
    for (uint32_t thread = 0; thread <= process; ++thread) {
      for (const uint32_t index : ThreadAssignment{process, 3, thread, process + 1}.list_indexes(100))
        ++counts.at(index);
    }
  }
  EXPECT_THAT(counts, testing::Each(1));
}

TEST(ArrivalProcess, FollowsRampAndKeepsScheduleThroughPause) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.start_process("host");
  const Workload workload{.warmup = 0s, .duration = 3s};
  RunState run(workload, 1);
  ThreadContext context(process, run);
  run.load_start = context.get_time();
  std::vector<double> counts(3);
  Duration max_delay{};
  ArrivalProcess arrivals(context, 10'000, {.rate = 50'000, .start = 1s, .duration = 1s}, 0.5, [&](Duration due_time) {
    ++counts.at((due_time - run.load_start) / 1s);
    max_delay = std::max(max_delay, context.get_time() - due_time);
  });
  process.pause();
  simulator.run_for(1s);
  process.resume();
  simulator.run_for(3s);
  EXPECT_NEAR(counts[0], 5000, 300);
  EXPECT_NEAR(counts[1], 15'000, 500);
  EXPECT_NEAR(counts[2], 25'000, 700);
  EXPECT_GT(max_delay, 900ms);
}

TEST(StepSchedule, RanksOfOneJobAppendTogetherOnAllThreads) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.start_process("host");
  const Workload workload{.warmup = 0s, .duration = 2s, .step_rank_count = 4};
  RunState run(workload, 2);
  ThreadContext even_context(process, run);
  ThreadContext odd_context(process, run);
  run.load_start = even_context.get_time();
  std::vector<std::vector<Duration>> times_by_writer(8);
  const StepSchedule even_steps(even_context, {0, 2, 4, 6}, 100ms, [&](size_t position, Duration due_time) {
    times_by_writer[2 * position].push_back(due_time);
  });
  const StepSchedule odd_steps(odd_context, {1, 3, 5, 7}, 100ms, [&](size_t position, Duration due_time) {
    times_by_writer[2 * position + 1].push_back(due_time);
  });
  simulator.run_for(3s);
  EXPECT_TRUE(even_steps.is_finished() && odd_steps.is_finished());
  // The last step can end after the load.
  ASSERT_THAT(times_by_writer, testing::Each(testing::SizeIs(testing::AnyOf(19, 20))));
  int shared_step_count = 0;
  for (size_t step = 0; step < 19; ++step) {
    const auto get_distance = [&](size_t writer, size_t other) {
      return std::chrono::abs(times_by_writer[writer][step] - times_by_writer[other][step]);
    };
    for (size_t writer = 0; writer < 8; ++writer) EXPECT_LT(get_distance(writer, writer / 4 * 4), 10ms);
    shared_step_count += get_distance(0, 4) < 10ms ? 1 : 0;
  }
  EXPECT_LT(shared_step_count, 10);
}

TEST(ClockOffsetEstimator, PrefersShortRoundTripsUntilTheyAge) {
  ClockOffsetEstimator estimator;
  estimator.add_sample(MonotonicTime(0ms), 1h + 1ms, MonotonicTime(2ms));
  estimator.add_sample(MonotonicTime(10ms), 1h + 11ms, MonotonicTime(50ms));
  EXPECT_EQ(estimator.get_offset(), 1h);
  EXPECT_EQ(estimator.get_error_bound(MonotonicTime(2ms)), 1ms);
  EXPECT_EQ(estimator.get_error_bound(MonotonicTime(10s + 2ms)), 3ms);

  estimator.add_sample(MonotonicTime(20s), 1h + 20s + 3ms, MonotonicTime(20s + 4ms));
  EXPECT_EQ(estimator.get_offset(), 1h + 1ms);
}

TEST(ClockOffsetEstimator, IgnoresRebootedReference) {
  ClockOffsetEstimator estimator;
  estimator.add_sample(MonotonicTime(0ms), 1h + 1ms, MonotonicTime(2ms));
  estimator.add_sample(MonotonicTime(30s), 5s, MonotonicTime(30s));
  EXPECT_EQ(estimator.get_offset(), 1h);
}

TEST(MergeResults, RequiresEachProcessOfOneRunExactlyOnce) {
  const Workload workload{.process_count = 2};
  const ProcessResult first{workload, {}, 0};
  EXPECT_TRUE(combine_results({first, {workload, {}, 1}}));
  EXPECT_THAT(combine_results({first}).error().message, HasSubstr("result_count=1"));
  EXPECT_THAT(combine_results({first, first}).error().message, HasSubstr("two results"));
  EXPECT_THAT(combine_results({first, {workload}}).error().message, HasSubstr("truncated"));
  EXPECT_THAT(combine_results({first, {{.seed = 1, .process_count = 2}, {}, 1}}).error().message,
              HasSubstr("different"));
}

TEST(MergeResults, SeparatesTheEventsThatAStarvedProcessWroteOrRead) {
  const Workload workload{.process_count = 3, .duration = 1s, .phases = {{"peak", 0}}};
  std::vector<ProcessResult> results;
  for (uint32_t reader_index = 0; reader_index < 3; ++reader_index) {
    IntervalMeasurements phase;
    phase.host_delay.add_sample(reader_index == 1 ? 200ms : 1ms);
    phase.by_writer_process.resize(3);
    for (uint32_t writer_index = 0; writer_index < 3; ++writer_index) {
      const Duration latency = reader_index == 1 || writer_index == 1 ? 1s : 10ms;
      phase.by_writer_process[writer_index].hot_time_to_final.add_sample(latency);
      phase.slowest_read.add_event({.latency = latency + 1ms * (reader_index + 2 * writer_index),
                                    .writer_process_index = writer_index,
                                    .observer_process_index = reader_index});
    }
    const std::string file = serialize_versioned(ProcessResult{workload, {.phases = {phase}}, reader_index});
    results.push_back(*deserialize_versioned<ProcessResult>(file));
  }
  const Measurements total = *combine_results(results);
  EXPECT_EQ(total.phases.at(0).unstarved.hot_time_to_final.sample_count, 4);
  const json::object summary = make_phase_summaries(workload, total).at(0);
  EXPECT_EQ(summary.at("starved_process_count"), 1);
  EXPECT_EQ(summary.at("unstarved_time_to_final_max_us"), 10'000);
  EXPECT_EQ(summary.at("slowest_final_writer_process"), 2);
  EXPECT_EQ(summary.at("slowest_final_process"), 1);
}

TEST(HostDelayMonitor, WeighsAPauseByItsDuration) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.start_process("host");
  const Workload workload{.warmup = 0s, .duration = 20s, .phases = {{"quiet", 0}, {"starved", 10}}};
  RunState run(workload, 1);
  ThreadContext context(process, run);
  run.load_start = context.get_time();
  HostDelayMonitor monitor(context);
  monitor.start_run();
  simulator.run_for(12s);
  process.pause();
  simulator.run_for(1s);
  process.resume();
  simulator.run_for(8s);
  EXPECT_TRUE(monitor.is_finished());
  EXPECT_LT(context.measurements.phases[0].host_delay.max, 1ms);
  EXPECT_GT(context.measurements.phases[1].host_delay.get_quantile(0.95), 200ms);
}

TEST(Workload, NamesTheProcessToWhichAWriterIsAssigned) {
  const Workload workload{.process_count = 5, .follower_process_count = 2, .writer_count = 10};
  for (const uint32_t index : ThreadAssignment{2, 3}.list_indexes(10)) {
    EXPECT_EQ(workload.get_writer_process_index(index), 2);
    EXPECT_EQ(workload.get_writer_process_index(10 + index), 2);
  }
}

}  // namespace
}  // namespace storylog::bench
