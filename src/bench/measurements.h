// What a thread, a process or a whole run observed. All of it is serializable and combinable.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/history.h"
#include "bench/latency_histogram.h"
#include "bench/workload.h"
#include "core/fields.h"

namespace storylog::bench {

struct StoryMeasurements {
  AppendHistory appends;
  std::vector<ReadHistory> reads;
  LatencyHistogram time_to_final;
  Duration longest_freeze{};

  STORYLOG_FIELDS((1, appends), (2, reads), (3, time_to_final), (4, longest_freeze))
};

struct FollowerMeasurements {
  LatencyHistogram time_to_final;
  Duration longest_freeze{};
  uint32_t frozen_story_index = 0;  // Of longest_freeze.

  void add_freeze(Duration freeze, uint32_t story_index);
  void add_measurements(const FollowerMeasurements& other);

  STORYLOG_FIELDS((1, time_to_final), (2, longest_freeze), (3, frozen_story_index))
};

// What happened in one second after the warm-up, or in one phase. The background is every story but the hot one.
struct IntervalMeasurements {
  uint64_t offered_count = 0;
  std::map<std::string, uint64_t> error_counts;
  LatencyHistogram hot_acknowledgement_latency;
  LatencyHistogram background_acknowledgement_latency;
  FollowerMeasurements background_followers;
  FollowerMeasurements hot_followers;
  FollowerMeasurements filtered_followers;
  LatencyHistogram send_delay;  // Only of a phase.

  void add_measurements(const IntervalMeasurements& other);
  LatencyHistogram combine_acknowledgements() const;
  FollowerMeasurements combine_followers() const;

  STORYLOG_FIELDS((1, offered_count), (2, error_counts), (3, hot_acknowledgement_latency),
                  (4, background_acknowledgement_latency), (5, background_followers), (6, hot_followers),
                  (7, filtered_followers), (8, send_delay))
};

// The key of the benchmark's own processes in Measurements::usage_by_role.
constexpr std::string_view kClientRole = "client";

struct RoleUsage {
  Duration cpu_time{};               // Summed over the role's processes.
  uint64_t peak_resident_bytes = 0;  // Of its largest process.

  STORYLOG_FIELDS((1, cpu_time), (2, peak_resident_bytes))
};

struct Measurements {
  // The histograms cover operations whose intended start is after the warm-up.
  LatencyHistogram acknowledgement_latency;
  LatencyHistogram send_delay;  // From the intended to the actual start of an append: the benchmark's own lag.
  LatencyHistogram first_append_latency;
  LatencyHistogram idle_replay_latency;
  LatencyHistogram duplicate_latency;
  LatencyHistogram catch_up_latency;  // Of a restarting agent's whole replay.
  std::map<uint32_t, StoryMeasurements> stories;
  std::vector<IntervalMeasurements> timeline;
  std::vector<IntervalMeasurements> phases;      // One for each of Workload::phases.
  std::map<std::string, uint64_t> error_counts;  // By name, such as "append_OVERLOADED".
  std::map<std::string, RoleUsage> usage_by_role;
  uint64_t repeated_replay_count = 0;
  uint64_t checked_duplicate_count = 0;
  Duration clock_error_bound{};  // Of the least accurate process.
  uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first few.

  void add_violation(std::string description);
  void add_measurements(const Measurements& other);

  STORYLOG_FIELDS((1, acknowledgement_latency), (2, send_delay), (3, first_append_latency), (4, idle_replay_latency),
                  (5, stories), (6, timeline), (7, error_counts), (8, usage_by_role), (9, repeated_replay_count),
                  (10, clock_error_bound), (11, violation_count), (12, violations), (13, duplicate_latency),
                  (14, phases), (15, checked_duplicate_count), (16, catch_up_latency))
};

// The content of a result file.
struct ProcessResult {
  static constexpr uint8_t kFormatVersion = 2;

  Workload workload;
  Measurements measurements;
  std::optional<uint64_t> process_index;  // Encoded last, so a truncated file lacks it.

  STORYLOG_FIELDS((1, workload), (2, measurements), (3, process_index))
};

// Requires exactly one result from each process of one run, and otherwise returns kInvalidArgument.
// With `allows_missing`, missing results are a violation instead.
Result<Measurements> combine_results(const std::vector<ProcessResult>& results, bool allows_missing = false);

// Adds the violations that the histories reveal. `measurements` must include every process of the run.
void verify_histories(const Workload& workload, Measurements& measurements);

}  // namespace storylog::bench
