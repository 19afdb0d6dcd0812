#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog {

// Counts durations in the buckets that a node exports to Prometheus.
struct DurationHistogram {
  static constexpr auto kUpperBounds =
      std::to_array<Duration>({500us, 1ms, 2500us, 5ms, 7500us, 10ms, 15ms, 20ms, 30ms, 50ms, 100ms, 300ms, 1s, 5s});

  void add_sample(Duration duration) {
    ++bucket_counts[std::ranges::lower_bound(kUpperBounds, duration) - kUpperBounds.begin()];
    sum += duration;
  }

  std::array<uint64_t, kUpperBounds.size() + 1> bucket_counts{};  // The last bucket has no upper bound.
  std::chrono::duration<double> sum{};
};

}  // namespace storylog
