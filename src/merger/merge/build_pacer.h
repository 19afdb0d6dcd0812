#pragma once

#include <algorithm>
#include <cstdint>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog {

// Spreads a merger's builds over time. Stories that start together are due together, and merging them at full speed
// would take CPU time and disk bandwidth from the appends in a burst.
class BuildPacer {
 public:
  // The time between two calls of start_interval.
  static constexpr Duration kInterval = 50ms;

  // If events arrive and leave at a steady rate, those of half of `merge_after` are unpublished. So the rate equals the
  // arrival rate then, and rises with any backlog.
  void start_interval(uint64_t unpublished_bytes, Duration merge_after) {
    constexpr double kMinIntervalBytes = 2 * kMiB;
    const double interval_bytes = 2.0 * kInterval / merge_after * static_cast<double>(unpublished_bytes);
    available_bytes_ = std::min(available_bytes_, 0.0) + std::max(interval_bytes, kMinIntervalBytes);
  }

  bool can_start_build() const { return available_bytes_ > 0; }
  void consume_bytes(uint64_t size_bytes) { available_bytes_ -= static_cast<double>(size_bytes); }

 private:
  double available_bytes_ = 0;  // Negative after a build that was larger.
};

}  // namespace storylog
