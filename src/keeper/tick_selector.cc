#include "keeper/tick_selector.h"

#include <algorithm>
#include <utility>

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr double kSmoothingSeconds = 0.5;
constexpr double kEndShare = 0.55;          // A tick ends below this share of its threshold.
constexpr double kOverloadEndShare = 0.85;  // Doubling the tick does not reduce the bytes, and doubles each entry.
constexpr Duration kOverloadEndDelay = 3s;
constexpr Duration kCommitSmoothingDuration = 2s;

}  // namespace

void TickSelector::count_commit(Duration latency) {
  // The limit keeps a single stall from counting as an overload.
  commit_latency_sum_ += std::clamp(latency, 0ns, kOverloadTick);
  ++commit_count_;
}

void TickSelector::update_overload(Duration interval) {
  const Duration latency = std::exchange(commit_latency_sum_, 0ns) / std::max(std::exchange(commit_count_, 0), 1);
  const double weight = std::min(1.0 * interval / kCommitSmoothingDuration, 1.0);
  mean_commit_latency_ += std::chrono::round<Duration>(weight * (latency - mean_commit_latency_));
  const double share = tick_ == kOverloadTick ? kOverloadEndShare : 1;
  const bool is_overloaded = mean_utilization_ >= thresholds_.overload_utilization * share &&
                             mean_commit_latency_ >= thresholds_.overload_commit_latency * share;
  remaining_overload_duration_ =
      is_overloaded ? kOverloadEndDelay : std::max(remaining_overload_duration_ - interval, 0ns);
}

void TickSelector::update_tick(Duration interval, double utilization) {
  const double seconds = std::chrono::duration<double>(interval).count();
  const double weight = std::min(seconds / kSmoothingSeconds, 1.0);
  mean_events_per_second_ += weight * (std::exchange(event_count_, 0) / seconds - mean_events_per_second_);
  mean_utilization_ += weight * (utilization - mean_utilization_);
  update_overload(interval);
  if (remaining_overload_duration_ > 0ns) {
    STORYLOG_COVER("keeper.overload_tick");
    tick_ = kOverloadTick;
  } else if (mean_utilization_ >= thresholds_.long_tick_utilization * (tick_ >= kLongTick ? kEndShare : 1)) {
    STORYLOG_COVER("keeper.long_tick");
    tick_ = kLongTick;
  } else if (mean_events_per_second_ >= thresholds_.short_tick_events_per_second * (tick_ > 0ns ? kEndShare : 1)) {
    tick_ = kShortTick;
  } else {
    tick_ = 0ns;
  }
}

}  // namespace storylog::keeper
