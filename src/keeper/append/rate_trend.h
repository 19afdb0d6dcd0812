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
    constexpr double kMinRelativeRise = 0.02;  // A smaller one is sampling noise.
    const double min_rise = kMinRelativeRise * compute_rate();
    // Growth starts with rises in four of five intervals. It survives noisy samples, such as those with one tick fewer.
    is_growing_ =
        (is_growing_ || select_element(compute_rises<1>(), 1) > min_rise) && compute_smoothed_rise() > min_rise;
  }

  // Returns the lower median, which follows a change after four samples.
  double compute_rate() const { return select_element(samples_, 2); }

  // Returns the rise of the rate per second, or 0 unless it is growing.
  double compute_growth(Duration sample_interval) const {
    return is_growing_ ? compute_smoothed_rise() * 1s / sample_interval : 0;
  }

 private:
  static constexpr size_t kSampleCount = 6;

  // Returns the rises per interval between the samples that are kDistance intervals apart.
  template <size_t kDistance>
  std::array<double, kSampleCount - kDistance> compute_rises() const {
    std::array<double, kSampleCount - kDistance> rises{};
    for (size_t index = 0; index < rises.size(); ++index)
      rises[index] = (samples_[index + kDistance] - samples_[index]) / kDistance;
    return rises;
  }

  double compute_smoothed_rise() const { return select_element(compute_rises<3>(), 1); }

  template <size_t kSize>
  static double select_element(std::array<double, kSize> values, size_t rank) {
    std::ranges::sort(values);
    return values[rank];
  }

  std::array<double, kSampleCount> samples_{};
  bool is_growing_ = false;
};

}  // namespace storylog::keeper
