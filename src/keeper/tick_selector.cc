#include "keeper/tick_selector.h"

#include <algorithm>
#include <utility>

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr double kSmoothingSeconds = 0.5;
constexpr double kLongTickStartUtilization = 0.5;
constexpr double kLongTickEndUtilization = 0.28;

}  // namespace

void TickSelector::update_tick(Duration interval, double utilization) {
  const double seconds = std::chrono::duration<double>(interval).count();
  const double weight = std::min(seconds / kSmoothingSeconds, 1.0);
  mean_events_per_second_ += weight * (std::exchange(event_count_, 0) / seconds - mean_events_per_second_);
  mean_utilization_ += weight * (utilization - mean_utilization_);
  if (mean_utilization_ >= (tick_ == kLongTick ? kLongTickEndUtilization : kLongTickStartUtilization)) {
    STORYLOG_COVER("keeper.long_tick");
    tick_ = kLongTick;
  } else {
    tick_ = mean_events_per_second_ >= min_events_per_second_ * (tick_ == 0ns ? 1 : 0.5) ? kShortTick : 0ns;
  }
}

}  // namespace storylog::keeper
