#include "keeper/tick_selector.h"

#include <algorithm>
#include <utility>

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr double kSmoothingSeconds = 0.5;
constexpr double kEndShare = 0.55;  // A tick ends below this share of its threshold.

}  // namespace

void TickSelector::update_tick(Duration interval, double utilization) {
  const double seconds = std::chrono::duration<double>(interval).count();
  const double weight = std::min(seconds / kSmoothingSeconds, 1.0);
  mean_events_per_second_ += weight * (std::exchange(event_count_, 0) / seconds - mean_events_per_second_);
  mean_utilization_ += weight * (utilization - mean_utilization_);
  if (mean_utilization_ >= thresholds_.long_tick_utilization * (tick_ == kLongTick ? kEndShare : 1)) {
    STORYLOG_COVER("keeper.long_tick");
    tick_ = kLongTick;
  } else if (mean_events_per_second_ >= thresholds_.short_tick_events_per_second * (tick_ > 0ns ? kEndShare : 1)) {
    tick_ = kShortTick;
  } else {
    tick_ = 0ns;
  }
}

}  // namespace storylog::keeper
