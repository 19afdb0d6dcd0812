#include "bench/measurements.h"

#include <algorithm>
#include <set>

#include "core/serialization.h"

namespace storylog::bench {
namespace {

constexpr size_t kMaxDescribedViolationCount = 20;

void combine_value(uint64_t& total, uint64_t other) { total += other; }

void combine_value(RoleUsage& total, const RoleUsage& other) {
  total.cpu_time += other.cpu_time;
  total.peak_resident_bytes = std::max(total.peak_resident_bytes, other.peak_resident_bytes);
}

void combine_value(StoryMeasurements& total, const StoryMeasurements& other) {
  total.appends.add_history(other.appends);
  total.reads.insert(total.reads.end(), other.reads.begin(), other.reads.end());
  total.time_to_final.add_histogram(other.time_to_final);
  total.longest_freeze = std::max(total.longest_freeze, other.longest_freeze);
}

template <typename Map>
void combine_map(Map& total, const Map& other) {
  for (const auto& [key, value] : other) combine_value(total[key], value);
}

void combine_intervals(std::vector<IntervalMeasurements>& totals, const std::vector<IntervalMeasurements>& others) {
  totals.resize(std::max(totals.size(), others.size()));
  for (size_t index = 0; index < others.size(); ++index) {
    totals[index].add_measurements(others[index]);
  }
}

// Requires that `total` has the phases of all `results`.
void separate_starved_processes(const std::vector<ProcessResult>& results, Measurements& total) {
  for (size_t phase_index = 0; phase_index < total.phases.size(); ++phase_index) {
    IntervalMeasurements& phase = total.phases[phase_index];
    std::vector<const IntervalMeasurements*> unstarved_phases;
    for (const ProcessResult& result : results) {
      if (phase_index >= result.measurements.phases.size()) continue;
      const IntervalMeasurements& process_phase = result.measurements.phases[phase_index];
      if (const Duration delay = process_phase.host_delay.get_quantile(0.99); delay > kMaxUnstarvedHostDelay) {
        phase.starved_processes[result.process_index.value()] = delay;
      } else {
        unstarved_phases.push_back(&process_phase);
      }
    }
    for (size_t writer_index = 0; writer_index < phase.by_writer_process.size(); ++writer_index) {
      if (phase.starved_processes.contains(writer_index)) continue;
      for (const IntervalMeasurements* process_phase : unstarved_phases) {
        if (writer_index < process_phase->by_writer_process.size())
          phase.unstarved.add_measurements(process_phase->by_writer_process[writer_index]);
      }
    }
    phase.by_writer_process.clear();
  }
}

}  // namespace

void UnstarvedMeasurements::add_measurements(const UnstarvedMeasurements& other) {
  acknowledgement_latency.add_histogram(other.acknowledgement_latency);
  background_time_to_final.add_histogram(other.background_time_to_final);
  hot_time_to_final.add_histogram(other.hot_time_to_final);
}

void FollowerMeasurements::add_freeze(Duration freeze, uint32_t story_index) {
  if (freeze <= longest_freeze) return;
  longest_freeze = freeze;
  frozen_story_index = story_index;
}

void FollowerMeasurements::add_measurements(const FollowerMeasurements& other) {
  time_to_final.add_histogram(other.time_to_final);
  add_freeze(other.longest_freeze, other.frozen_story_index);
}

void IntervalMeasurements::add_measurements(const IntervalMeasurements& other) {
  offered_count += other.offered_count;
  combine_map(error_counts, other.error_counts);
  hot_acknowledgement_latency.add_histogram(other.hot_acknowledgement_latency);
  background_acknowledgement_latency.add_histogram(other.background_acknowledgement_latency);
  background_followers.add_measurements(other.background_followers);
  hot_followers.add_measurements(other.hot_followers);
  filtered_followers.add_measurements(other.filtered_followers);
  slowest_acknowledgement.add_event(other.slowest_acknowledgement);
  slowest_read.add_event(other.slowest_read);
  host_delay.add_histogram(other.host_delay);
  send_delay.add_histogram(other.send_delay);
  time_to_stamp.add_histogram(other.time_to_stamp);
  stamp_to_final.add_histogram(other.stamp_to_final);
  by_writer_process.resize(std::max(by_writer_process.size(), other.by_writer_process.size()));
  for (size_t index = 0; index < other.by_writer_process.size(); ++index)
    by_writer_process[index].add_measurements(other.by_writer_process[index]);
  unstarved.add_measurements(other.unstarved);
  claim_latency.add_histogram(other.claim_latency);
  starved_processes.insert(other.starved_processes.begin(), other.starved_processes.end());
}

LatencyHistogram IntervalMeasurements::combine_acknowledgements() const {
  LatencyHistogram total = background_acknowledgement_latency;
  total.add_histogram(hot_acknowledgement_latency);
  return total;
}

FollowerMeasurements IntervalMeasurements::combine_followers() const {
  FollowerMeasurements total = background_followers;
  total.add_measurements(hot_followers);
  total.add_measurements(filtered_followers);
  return total;
}

void Measurements::add_violation(std::string description) {
  ++violation_count;
  if (violations.size() < kMaxDescribedViolationCount) violations.push_back(std::move(description));
}

void Measurements::add_measurements(const Measurements& other) {
  acknowledgement_latency.add_histogram(other.acknowledgement_latency);
  send_delay.add_histogram(other.send_delay);
  first_append_latency.add_histogram(other.first_append_latency);
  idle_replay_latency.add_histogram(other.idle_replay_latency);
  catch_up_latency.add_histogram(other.catch_up_latency);
  claim_latency.add_histogram(other.claim_latency);
  claim_listing_latency.add_histogram(other.claim_listing_latency);
  combine_map(stories, other.stories);
  duplicate_latency.add_histogram(other.duplicate_latency);
  checked_duplicate_count += other.checked_duplicate_count;
  combine_intervals(timeline, other.timeline);
  combine_intervals(phases, other.phases);
  combine_map(error_counts, other.error_counts);
  combine_map(usage_by_role, other.usage_by_role);
  repeated_replay_count += other.repeated_replay_count;
  clock_error_bound = std::max(clock_error_bound, other.clock_error_bound);
  for (const std::string& violation : other.violations) add_violation(violation);
  violation_count += other.violation_count - other.violations.size();
}

Result<Measurements> combine_results(const std::vector<ProcessResult>& results, bool allows_missing) {
  Measurements total;
  std::set<uint64_t> process_indexes;
  for (const ProcessResult& result : results) {
    if (!result.process_index) return Error{ErrorCode::kInvalidArgument, "a result file is truncated"};
    if (serialize(result.workload) != serialize(results.front().workload)) {
      return make_error(ErrorCode::kInvalidArgument, "the result of process_index={} has different workload options",
                        *result.process_index);
    }
    if (!process_indexes.insert(*result.process_index).second) {
      return make_error(ErrorCode::kInvalidArgument, "two results have process_index={}", *result.process_index);
    }
    total.add_measurements(result.measurements);
  }
  separate_starved_processes(results, total);
  if (const uint64_t process_count = results.front().workload.process_count; results.size() != process_count) {
    const Error error = make_error(ErrorCode::kInvalidArgument, "result_count={} differs from process_count={}",
                                   results.size(), process_count);
    if (!allows_missing) return error;
    total.add_violation(error.message + ", so the stories are not verified");
    for (auto& [story_index, story] : total.stories) {
      story.appends = {};
      story.reads.clear();
    }
  }
  return total;
}

void verify_histories(const Workload& workload, Measurements& measurements) {
  for (const auto& [story_index, story] : measurements.stories) {
    const std::string prefix = fmt::format("story={}: ", workload.get_story_path(story_index));
    if (!story.appends.buckets.empty() && std::ranges::all_of(story.reads, &ReadHistory::is_filtered)) {
      measurements.add_violation(prefix + "no unfiltered follower read it to the end");
    }
    for (const ReadHistory& reads : story.reads) {
      for (const std::string& violation : compare_histories(story.appends, reads)) {
        measurements.add_violation(prefix + violation);
      }
    }
  }
}

}  // namespace storylog::bench
