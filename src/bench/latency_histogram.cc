#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace storylog::bench {
namespace {

using std::chrono::microseconds;

constexpr uint64_t kBinsPerOctave = 64;

size_t get_bin_index(Duration latency) {
  const uint64_t value = std::max(latency, Duration::zero()) / microseconds(1);
  const uint64_t shift = std::bit_width(value / (2 * kBinsPerOctave));
  return shift * kBinsPerOctave + (value >> shift);
}

Duration get_bin_end(size_t bin_index) {
  const uint64_t shift = std::max<uint64_t>(bin_index / kBinsPerOctave, 1) - 1;
  return microseconds((bin_index - shift * kBinsPerOctave + 1) << shift);
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const size_t bin_index = get_bin_index(latency);
  if (bin_index >= bin_counts.size()) bin_counts.resize(bin_index + 1);
  ++bin_counts[bin_index];
  ++sample_count;
  max = std::max(max, latency);
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  bin_counts.resize(std::max(bin_counts.size(), other.bin_counts.size()));
  for (size_t index = 0; index < other.bin_counts.size(); ++index) bin_counts[index] += other.bin_counts[index];
  sample_count += other.sample_count;
  max = std::max(max, other.max);
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(sample_count)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bin_counts.size(); ++index) {
    cumulative_count += bin_counts[index];
    if (cumulative_count >= rank) return std::min(max, get_bin_end(index));
  }
  return max;
}

}  // namespace storylog::bench
