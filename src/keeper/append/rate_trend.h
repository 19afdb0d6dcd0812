#pragma once

#include <algorithm>
#include <array>

#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog::keeper {

// Estimates a rate and its growth from the last six samples. It uses order statistics instead of means, so that neither
// the burst after a stall nor a step to a new constant rate looks like growth. Missing samples count as zero.
class RateTrend {
 public:
  void add_sample(double rate) {
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = rate;
  }

  // Returns the lower median, which follows a change after four samples.
  double compute_rate() const { return select_element(samples_, 2); }

  // Returns the median rise of the rate per second, or 0 unless it rose in four of the last five intervals.
  double compute_growth(Duration sample_interval) const {
    constexpr double kMinRelativeRise = 0.02;  // A smaller one is sampling noise.
    std::array<double, kSampleCount - 1> rises{};
    for (size_t index = 0; index < rises.size(); ++index) rises[index] = samples_[index + 1] - samples_[index];
    if (select_element(rises, 1) <= kMinRelativeRise * compute_rate()) return 0;
    return select_element(rises, 2) * 1s / sample_interval;
  }

 private:
  static constexpr size_t kSampleCount = 6;

  template <size_t kSize>
  static double select_element(std::array<double, kSize> values, size_t rank) {
    std::ranges::sort(values);
    return values[rank];
  }

  std::array<double, kSampleCount> samples_{};
};

}  // namespace storylog::keeper
