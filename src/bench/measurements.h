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

// The event with the longest latency of an interval. The delays count from `due_time`.
struct SlowestEvent {
  Duration latency{};
  Duration due_time{};  // After the warm-up.
  uint32_t story_index = 0;
  uint32_t writer_process_index = 0;
  uint32_t observer_process_index = 0;  // It received the acknowledgement, or read the event.
  Duration send_delay{};                // Only the writer knows it.
  Duration stamp_delay{};

  void add_event(const SlowestEvent& other) {
    if (other.latency > latency) *this = other;
  }

  STORYLOG_FIELDS((1, latency), (2, due_time), (3, story_index), (4, writer_process_index), (5, observer_process_index),
                  (6, send_delay), (7, stamp_delay))
};

// The latencies of one phase that involve no starved process. See combine_results.
struct UnstarvedMeasurements {
  LatencyHistogram acknowledgement_latency;
  LatencyHistogram background_time_to_final;
  LatencyHistogram hot_time_to_final;  // Of filtered followers too.

  void add_measurements(const UnstarvedMeasurements& other);

  STORYLOG_FIELDS((1, acknowledgement_latency), (2, background_time_to_final), (3, hot_time_to_final))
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
  SlowestEvent slowest_acknowledgement;
  SlowestEvent slowest_read;
  // How late an idle thread of the process woke up. That is the host's delay, and not the cluster's.
  LatencyHistogram host_delay;

  // Only a phase has the remaining fields.
  LatencyHistogram send_delay;
  LatencyHistogram time_to_stamp;  // From the intended start until the event's timestamp.
  LatencyHistogram stamp_to_final;
  // By the index of the writer's process: what remains unless that process or this one turns out to be starved.
  // combine_results replaces it with the next two.
  std::vector<UnstarvedMeasurements> by_writer_process;
  UnstarvedMeasurements unstarved;
  std::map<uint64_t, Duration> starved_processes;  // The p99 of the host delay, by process index.
  LatencyHistogram claim_latency;

  void add_measurements(const IntervalMeasurements& other);
  LatencyHistogram combine_acknowledgements() const;
  FollowerMeasurements combine_followers() const;

  STORYLOG_FIELDS((1, offered_count), (2, error_counts), (3, hot_acknowledgement_latency),
                  (4, background_acknowledgement_latency), (5, background_followers), (6, hot_followers),
                  (7, filtered_followers), (8, send_delay), (9, slowest_acknowledgement), (10, slowest_read),
                  (11, host_delay), (12, time_to_stamp), (13, stamp_to_final), (14, by_writer_process), (15, unstarved),
                  (16, starved_processes), (17, claim_latency))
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
  LatencyHistogram claim_latency;     // Of takes and renewals.
  LatencyHistogram claim_listing_latency;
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
                  (14, phases), (15, checked_duplicate_count), (16, catch_up_latency), (17, claim_latency),
                  (18, claim_listing_latency))
};

// The content of a result file.
struct ProcessResult {
  static constexpr uint8_t kFormatVersion = 2;

  Workload workload;
  Measurements measurements;
  std::optional<uint64_t> process_index;  // Encoded last, so a truncated file lacks it.

  STORYLOG_FIELDS((1, workload), (2, measurements), (3, process_index))
};

constexpr Duration kMaxUnstarvedHostDelay = 20ms;

// Requires exactly one result from each process of one run, and otherwise returns kInvalidArgument.
// With `allows_missing`, missing results are a violation instead.
//
// A process is starved in a phase if the p99 of its host delay exceeds kMaxUnstarvedHostDelay.
Result<Measurements> combine_results(const std::vector<ProcessResult>& results, bool allows_missing = false);

// Adds the violations that the histories reveal. `measurements` must include every process of the run.
void verify_histories(const Workload& workload, Measurements& measurements);

}  // namespace storylog::bench
