#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog {

// Estimates the growth of a story from the sum of its shards' rates, which is less noisy than each of them.
class StoryGrowth {
 public:
  void add_sample(MonotonicTime time, uint64_t rate) {
    samples_.push_back({time, static_cast<double>(rate)});
    if (samples_.size() > kSampleCount) samples_.pop_front();
  }

  // Returns the rise per second as a share of the current rate. It takes the lower rise of the two halves of the
  // samples, so that neither a step nor the recovery from a stall counts.
  double compute_relative_growth() const {
    if (samples_.size() < kSampleCount) return 0;
    const double middle_rate = samples_[kSampleCount / 2].rate;
    const double rise = std::min(middle_rate - samples_.front().rate, samples_.back().rate - middle_rate);
    const Duration duration = std::max<Duration>(samples_.back().time - samples_.front().time, 1ms);
    return rise <= 0 ? 0 : 2 * rise / samples_.back().rate * 1s / duration;
  }

 private:
  static constexpr size_t kSampleCount = 5;

  struct Sample {
    MonotonicTime time;
    double rate = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace storylog
