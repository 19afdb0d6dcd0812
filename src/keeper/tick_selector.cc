#include "keeper/tick_selector.h"

#include <algorithm>
#include <utility>

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr double kSmoothingSeconds = 0.5;
constexpr double kEndShare = 0.55;  // A tick ends below this share of its threshold.
// With these events per request, the short and the long tick differ by about a third of the requests.
constexpr double kMaxShortTickEventsPerRequest = 1.6;
constexpr double kMinLongTickEventsPerRequest = 2;
constexpr double kSaturationEndShare = 0.85;  // Sparse writers send almost as many requests at the long tick.

}  // namespace

bool TickSelector::can_writers_keep_short_tick() const {
  const bool is_long = writer_tick_ == kLongTick;
  return mean_utilization_ < thresholds_.saturation_utilization * (is_long ? kSaturationEndShare : 1) &&
         mean_events_per_second_ <
             mean_requests_per_second_ * (is_long ? kMinLongTickEventsPerRequest : kMaxShortTickEventsPerRequest);
}

void TickSelector::update_tick(Duration interval, double utilization) {
  const double seconds = std::chrono::duration<double>(interval).count();
  const double weight = std::min(seconds / kSmoothingSeconds, 1.0);
  mean_events_per_second_ += weight * (std::exchange(event_count_, 0) / seconds - mean_events_per_second_);
  mean_requests_per_second_ += weight * (std::exchange(request_count_, 0) / seconds - mean_requests_per_second_);
  mean_utilization_ += weight * (utilization - mean_utilization_);
  if (mean_utilization_ >= thresholds_.long_tick_utilization * (tick_ == kLongTick ? kEndShare : 1)) {
    STORYLOG_COVER("keeper.long_tick");
    tick_ = kLongTick;
  } else if (mean_events_per_second_ >= thresholds_.short_tick_events_per_second * (tick_ > 0ns ? kEndShare : 1)) {
    tick_ = kShortTick;
  } else {
    tick_ = 0ns;
  }
  writer_tick_ = can_writers_keep_short_tick() ? std::min(tick_, kShortTick) : tick_;
}

}  // namespace storylog::keeper
