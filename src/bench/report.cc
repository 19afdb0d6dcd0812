#include "bench/report.h"

#include <algorithm>
#include <cmath>

#include "core/format.h"

namespace storylog::bench {
namespace {

// With fewer samples, a story's p99 is merely its maximum.
constexpr uint64_t kMinSamplesForStoryQuantile = 100;

void add_latency(json::object& report, const std::string& name, const LatencyHistogram& histogram) {
  if (histogram.sample_count == 0) return;
  report[name + "_p50_us"] = count_microseconds(histogram.get_quantile(0.5));
  report[name + "_p99_us"] = count_microseconds(histogram.get_quantile(0.99));
  report[name + "_max_us"] = count_microseconds(histogram.max);
}

template <typename Function>
void add_worst_story(json::object& report, const std::string& name, const Workload& workload,
                     const Measurements& measurements, const Function& get_duration) {
  const auto worst =
      std::ranges::max_element(measurements.stories, {}, [&](const auto& entry) { return get_duration(entry.second); });
  if (worst == measurements.stories.end() || get_duration(worst->second) == Duration::zero()) return;
  report[name + "_us"] = count_microseconds(get_duration(worst->second));
  report[name + "_story"] = workload.get_story_name(worst->first);
}

void add_reader_figures(json::object& report, const Workload& workload, const Measurements& measurements) {
  LatencyHistogram time_to_final;
  for (const auto& [story_index, story] : measurements.stories) time_to_final.add_histogram(story.time_to_final);
  add_latency(report, "time_to_final", time_to_final);
  if (const auto hot = measurements.stories.find(workload.get_hot_story_index()); hot != measurements.stories.end()) {
    add_latency(report, "hot_time_to_final", hot->second.time_to_final);
  }
  add_worst_story(report, "worst_p99", workload, measurements, [](const StoryMeasurements& story) {
    return story.time_to_final.sample_count < kMinSamplesForStoryQuantile ? 0ns
                                                                          : story.time_to_final.get_quantile(0.99);
  });
  add_worst_story(report, "worst_freeze", workload, measurements,
                  [](const StoryMeasurements& story) { return story.longest_freeze; });
  // An idle story's mark advances only every kIdleUpdateInterval, which hides shorter freezes.
  add_worst_story(report, "worst_busy_freeze", workload, measurements, [&](const StoryMeasurements& story) {
    constexpr Duration kMaxBusyEventGap = 5ms;
    const auto event_count = static_cast<int64_t>(story.time_to_final.sample_count);
    return event_count * kMaxBusyEventGap >= workload.duration ? story.longest_freeze : 0ns;
  });
}

void add_server_figures(json::object& report, const Measurements& measurements, uint64_t event_count) {
  Duration cpu_time{};  // Of the servers.
  Duration total_cpu_time{};
  for (const auto& [role, usage] : measurements.usage_by_role) {
    if (role != kClientRole) cpu_time += usage.cpu_time;
    total_cpu_time += usage.cpu_time;
    report[role + "_cpu_ms"] = usage.cpu_time / 1ms;
    if (usage.peak_resident_bytes > 0) report[role + "_peak_mib"] = usage.peak_resident_bytes / kMiB;
  }
  if (cpu_time > 0s) report["events_per_server_cpu_second"] = compute_rate_per_second(event_count, cpu_time);
  if (total_cpu_time > 0s) report["events_per_cpu_second"] = compute_rate_per_second(event_count, total_cpu_time);
}

uint64_t count_errors(const std::map<std::string, uint64_t>& error_counts) {
  uint64_t total = 0;
  for (const auto& [name, count] : error_counts) total += count;
  return total;
}

void add_error_figures(json::object& report, const std::map<std::string, uint64_t>& error_counts) {
  for (const auto& [name, count] : error_counts) report["errors_" + name] = count;
  report["error_count"] = count_errors(error_counts);
}

void add_verification_figures(json::object& report, const Measurements& measurements) {
  add_error_figures(report, measurements.error_counts);
  uint64_t digest_checked_count = 0;
  uint64_t count_checked_count = 0;
  for (const auto& [story_index, story] : measurements.stories) {
    for (const auto& [bucket_index, bucket] : story.appends.buckets) {
      (bucket.unknown_count == 0 ? digest_checked_count : count_checked_count) += bucket.acknowledged.event_count;
    }
  }
  report["events_checked_by_digest"] = digest_checked_count;
  if (count_checked_count > 0) report["events_checked_by_count"] = count_checked_count;
  if (measurements.checked_duplicate_count > 0) report["duplicates_checked"] = measurements.checked_duplicate_count;
  if (measurements.repeated_replay_count > 0) report["repeated_replay_count"] = measurements.repeated_replay_count;
  report["violation_count"] = measurements.violation_count;
}

void add_hot_story_columns(json::object& row, const IntervalMeasurements& entry) {
  row["background_ack_p99_us"] = count_microseconds(entry.background_acknowledgement_latency.get_quantile(0.99));
  row["background_p99_us"] = count_microseconds(entry.background_followers.time_to_final.get_quantile(0.99));
  row["hot_p99_us"] = count_microseconds(entry.hot_followers.time_to_final.get_quantile(0.99));
  row["filtered_p99_us"] = count_microseconds(entry.filtered_followers.time_to_final.get_quantile(0.99));
  row["hot_freeze_us"] = count_microseconds(entry.hot_followers.longest_freeze);
}

void add_slowest_event(json::object& report, const std::string& name, const Workload& workload,
                       const SlowestEvent& event) {
  if (event.latency == 0ns) return;
  report[name + "_story"] = workload.get_story_name(event.story_index);
  report[name + "_second"] = std::chrono::floor<std::chrono::seconds>(event.due_time).count();
  report[name + "_writer_process"] = event.writer_process_index;
  report[name + "_process"] = event.observer_process_index;
  if (event.send_delay > 0ns) report[name + "_send_delay_us"] = count_microseconds(event.send_delay);
  report[name + "_time_to_stamp_us"] = count_microseconds(event.stamp_delay);
  report[name + "_after_stamp_us"] = count_microseconds(event.latency - event.stamp_delay);
}

void add_unstarved_figures(json::object& report, const IntervalMeasurements& phase) {
  const UnstarvedMeasurements& unstarved = phase.unstarved;
  LatencyHistogram time_to_final = unstarved.background_time_to_final;
  time_to_final.add_histogram(unstarved.hot_time_to_final);
  if (time_to_final.sample_count == 0 && phase.starved_processes.empty()) return;
  report["starved_process_count"] = phase.starved_processes.size();
  add_latency(report, "unstarved_ack", unstarved.acknowledgement_latency);
  add_latency(report, "unstarved_time_to_final", time_to_final);
  add_latency(report, "unstarved_background_time_to_final", unstarved.background_time_to_final);
  add_latency(report, "unstarved_hot_time_to_final", unstarved.hot_time_to_final);
}

json::object make_phase_summary(const Workload& workload, std::string_view name, Duration start, Duration end,
                                const IntervalMeasurements& phase) {
  const LatencyHistogram acknowledgements = phase.combine_acknowledgements();
  const FollowerMeasurements followers = phase.combine_followers();
  json::object report;
  report["phase"] = name;
  report["start_second"] = start / 1s;
  report["end_second"] = end / 1s;
  report["offered_per_second"] = compute_rate_per_second(phase.offered_count, end - start);
  report["goodput_per_second"] = compute_rate_per_second(acknowledgements.sample_count, end - start);
  add_latency(report, "ack", acknowledgements);
  add_latency(report, "hot_ack", phase.hot_acknowledgement_latency);
  add_latency(report, "time_to_final", followers.time_to_final);
  add_latency(report, "background_time_to_final", phase.background_followers.time_to_final);
  add_latency(report, "hot_time_to_final", phase.hot_followers.time_to_final);
  add_latency(report, "filtered_time_to_final", phase.filtered_followers.time_to_final);
  add_latency(report, "send_delay", phase.send_delay);
  add_latency(report, "time_to_stamp", phase.time_to_stamp);
  add_latency(report, "stamp_to_final", phase.stamp_to_final);
  add_latency(report, "claim", phase.claim_latency);
  add_latency(report, "host_delay", phase.host_delay);
  add_unstarved_figures(report, phase);
  add_slowest_event(report, "slowest_ack", workload, phase.slowest_acknowledgement);
  add_slowest_event(report, "slowest_final", workload, phase.slowest_read);
  report["worst_freeze_us"] = count_microseconds(followers.longest_freeze);
  report["worst_freeze_story"] = workload.get_story_name(followers.frozen_story_index);
  add_error_figures(report, phase.error_counts);
  return report;
}

}  // namespace

int64_t compute_rate_per_second(uint64_t count, Duration duration) {
  return duration > 0s ? std::llround(static_cast<double>(count) * 1s / duration) : 0;
}

json::object make_summary(const Workload& workload, const Measurements& measurements) {
  uint64_t offered_count = 0;
  uint64_t acknowledged_count = 0;
  for (const IntervalMeasurements& entry : measurements.timeline) {
    offered_count += entry.offered_count;
    acknowledged_count += entry.combine_acknowledgements().sample_count;
  }
  json::object report;
  report["chronicle"] = workload.chronicle;
  report["offered_per_second"] = compute_rate_per_second(offered_count, workload.duration);
  report["goodput_per_second"] = compute_rate_per_second(acknowledged_count, workload.duration);
  add_latency(report, "ack", measurements.acknowledgement_latency);
  add_reader_figures(report, workload, measurements);
  add_latency(report, "duplicate_ack", measurements.duplicate_latency);
  add_latency(report, "first_append", measurements.first_append_latency);
  add_latency(report, "idle_replay", measurements.idle_replay_latency);
  add_latency(report, "catch_up", measurements.catch_up_latency);
  add_latency(report, "claim", measurements.claim_latency);
  add_latency(report, "claim_listing", measurements.claim_listing_latency);
  add_latency(report, "send_delay", measurements.send_delay);
  // A latency is the difference of two clock readings.
  report["clock_error_bound_us"] = count_microseconds(2 * measurements.clock_error_bound);
  add_server_figures(report, measurements, acknowledged_count);
  add_verification_figures(report, measurements);
  return report;
}

std::vector<json::object> make_timeline(const Workload& workload, const Measurements& measurements) {
  std::vector<json::object> rows;
  for (const IntervalMeasurements& entry : measurements.timeline) {
    const FollowerMeasurements followers = entry.combine_followers();
    const LatencyHistogram acknowledgements = entry.combine_acknowledgements();
    rows.push_back({{"second", rows.size()},
                    {"offered", entry.offered_count},
                    {"acknowledged", acknowledgements.sample_count},
                    {"read", followers.time_to_final.sample_count},
                    {"errors", count_errors(entry.error_counts)},
                    {"ack_p99_us", count_microseconds(acknowledgements.get_quantile(0.99))},
                    {"time_to_final_p99_us", count_microseconds(followers.time_to_final.get_quantile(0.99))},
                    {"time_to_final_max_us", count_microseconds(followers.time_to_final.max)},
                    {"worst_freeze_us", count_microseconds(followers.longest_freeze)},
                    {"slowest_time_to_stamp_us", count_microseconds(entry.slowest_read.stamp_delay)},
                    {"slowest_writer_process", entry.slowest_read.writer_process_index},
                    {"slowest_reader_process", entry.slowest_read.observer_process_index},
                    {"host_delay_max_us", count_microseconds(entry.host_delay.max)}});
    if (workload.has_hot_story()) add_hot_story_columns(rows.back(), entry);
  }
  return rows;
}

std::vector<json::object> make_phase_summaries(const Workload& workload, const Measurements& measurements) {
  const std::vector<Phase>& phases = workload.phases;
  const auto get_start = [&](size_t index) -> Duration {
    return index < phases.size() ? std::chrono::seconds(phases[index].start_second) : workload.duration;
  };
  const auto get_group_name = [&](size_t index) { return phases[index].name.substr(0, phases[index].name.find('/')); };
  std::vector<json::object> summaries;
  for (size_t index = 0; index < phases.size();) {
    const size_t first_index = index;
    const std::string group_name = get_group_name(first_index);
    IntervalMeasurements group;
    for (; index < phases.size() && get_group_name(index) == group_name; ++index) {
      const IntervalMeasurements& phase = measurements.phases.at(index);
      summaries.push_back(
          make_phase_summary(workload, phases[index].name, get_start(index), get_start(index + 1), phase));
      group.add_measurements(phase);
    }
    if (index == first_index + 1) continue;
    summaries.push_back(make_phase_summary(workload, group_name, get_start(first_index), get_start(index), group));
  }
  return summaries;
}

}  // namespace storylog::bench
