#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "bench/events/event_generator.h"
#include "core/format.h"

namespace storylog::bench {
namespace {

struct OptionRange {
  std::string_view option;
  double value;
  double min;
  double max;

  OptionRange(std::string_view option, double value, double min, double max)
      : option(option), value(value), min(min), max(max) {}
};

std::vector<OptionRange> list_option_ranges(const Workload& workload) {
  constexpr double kMaxCount = 1'000'000;
  constexpr double kMaxRate = 100'000'000;
  static_assert(2 * kMaxCount < kMaxWriterCount);
  return {OptionRange("--process-count", workload.process_count, 1, kMaxCount),
          OptionRange("--follower-processes", workload.follower_process_count, 0,
                      std::min(workload.process_count - 1, workload.reader_count)),
          OptionRange("--duplicate-share", workload.duplicate_share, 0, 1),
          OptionRange("--writers", workload.writer_count, 1, kMaxCount),
          OptionRange("--readers", workload.reader_count, 1, kMaxCount),
          OptionRange("--stories", workload.story_count, 1, kMaxCount),
          OptionRange("--zipf-exponent", workload.zipf_exponent, 0, 10),
          OptionRange("--rate", workload.rate, 0, kMaxRate),
          OptionRange("--ramp-rate", workload.ramp.rate, 0, kMaxRate),
          OptionRange("--batch-size", workload.batch_size, 1, 10'000),
          OptionRange("--pipeline-depth", workload.pipeline_depth, workload.batch_size, kMaxCount),
          OptionRange("--payload-bytes", workload.payload_bytes, kMinPayloadBytes, kMaxPayloadBytes),
          OptionRange("--hot-rate", workload.hot_ramp.rate, 0, kMaxRate),
          OptionRange("--hot-writers", workload.hot_writer_count, 1, kMaxCount),
          OptionRange("--hot-followers", workload.hot_follower_count, 1, 1000),
          OptionRange("--hot-filtered-followers", workload.hot_filtered_follower_count, 0, kMaxCount),
          OptionRange("--idle-stories", workload.idle_story_count, 0, kMaxCount),
          OptionRange("--story-creation-rate", workload.story_creation_rate, 0, kMaxCount),
          OptionRange("--step-ranks", workload.step_rank_count, 0, kMaxCount),
          OptionRange("--restarting-agents", workload.restarting_agent_count, 0, kMaxCount),
          OptionRange("--claim-agents", workload.claim_agent_count, 0, kMaxCount),
          OptionRange("--claim-stories", workload.claim_story_count, 1, kMaxCount),
          OptionRange("--leases", workload.lease_count, 0, kMaxCount),
          OptionRange("--replayers", workload.replayer_count, 0, kMaxCount)};
}

}  // namespace

double RateRamp::get_rate(double initial_rate, Duration elapsed) const {
  if (rate == 0 || elapsed < start || (stop > 0s && elapsed >= stop)) return initial_rate;
  if (elapsed >= start + duration) return rate;
  return std::lerp(initial_rate, rate, 1.0 * (elapsed - start) / duration);
}

Duration Workload::get_campaign_start(uint32_t writer_index) const {
  const RateRamp& writer_ramp = writer_index < writer_count ? ramp : hot_ramp;
  // Multiples of the golden ratio spread the consecutive writers of each story evenly over the ramp.
  const double fraction = std::fmod(writer_index * std::numbers::phi, 1);
  return writer_ramp.start + std::chrono::floor<Duration>(fraction * writer_ramp.duration);
}

std::string Workload::get_story_name(uint32_t story_index) const {
  if (story_index < story_count) return fmt::format("story-{}", story_index);
  if (story_index == get_hot_story_index()) return "hot";
  if (story_index >= get_campaign_story_index(0)) {
    return fmt::format("campaign-{}", story_index - get_campaign_story_index(0));
  }
  return fmt::format("idle-{}", story_index - get_idle_story_index(0));
}

int64_t Workload::get_bucket_index(Duration send_time) const {
  return send_time / std::max<Duration>(1s, (warmup + duration) / 64);
}

Result<void> validate_workload(const Workload& workload) {
  for (const OptionRange& range : list_option_ranges(workload)) {
    if (range.value >= range.min && range.value <= range.max) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be between {} and {}", range.option, range.value,
                      range.min, range.max);
  }
  if (workload.duration < 1s || workload.duration > 24h) {
    return make_error(ErrorCode::kInvalidArgument, "--duration={} must be between 1s and 24h", workload.duration);
  }
  if (workload.step_rank_count > 0 && (workload.is_saturating || workload.ramp.rate > 0 || workload.rate < 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--step-ranks={} requires a --rate of at least 1, without --saturate or --ramp-rate",
                      workload.step_rank_count);
  }
  if (workload.restarting_agent_count > 0 && workload.agent_restart_time >= workload.duration) {
    return make_error(ErrorCode::kInvalidArgument, "--agent-restart-time={} must be before --duration={}",
                      workload.agent_restart_time, workload.duration);
  }
  if (workload.lease_duration < 1s) {
    return make_error(ErrorCode::kInvalidArgument, "--lease-duration={} must be at least 1s", workload.lease_duration);
  }
  uint64_t min_start_second = 0;
  for (const Phase& phase : workload.phases) {
    if (phase.start_second < min_start_second || std::cmp_greater_equal(phase.start_second, workload.duration / 1s)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--phase={}:{} must start after the previous phase and before --duration={}",
                        phase.start_second, phase.name, workload.duration);
    }
    min_start_second = phase.start_second + 1;
  }
  if (workload.process_count > 1 && !workload.start_time) {
    return make_error(ErrorCode::kInvalidArgument, "--process-count={} requires --start-time", workload.process_count);
  }
  return {};
}

ZipfDistribution::ZipfDistribution(uint32_t story_count, double exponent) {
  double total_weight = 0;
  for (uint32_t rank = 1; rank <= story_count; ++rank) {
    total_weight += std::pow(rank, -exponent);
    cumulative_weights_.push_back(total_weight);
  }
}

uint32_t ZipfDistribution::get_story_index(double quantile) const {
  const auto first = cumulative_weights_.begin();
  return std::upper_bound(first, cumulative_weights_.end() - 1, quantile * cumulative_weights_.back()) - first;
}

}  // namespace storylog::bench
