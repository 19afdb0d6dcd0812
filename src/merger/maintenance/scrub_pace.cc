#include "merger/maintenance/scrub_pace.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "merger/catalog/catalog_edits.h"

namespace storylog {
namespace {

constexpr double kMinBytesPerSecond = 128 * kKiB;

}  // namespace

// A manifest's extent does not have the size of its segments, so they are assumed to be as large as those beside it.
std::vector<double> estimate_scrubbed_bytes(std::span<const Extent> extents, Timestamp start, Timestamp end) {
  double total_bytes = 0;
  for (const Extent& extent : extents) total_bytes += static_cast<double>(extent.bytes.size_bytes);
  const double mean_bytes =
      total_bytes / std::max(1.0, static_cast<double>(std::ranges::count(extents, 0, &Extent::level)));
  std::vector<double> sizes;
  sizes.reserve(extents.size());
  for (const Extent& extent : extents) {
    if (extent.end <= start || extent.start >= end) {
      sizes.push_back(0);
    } else if (extent.level == 0) {
      sizes.push_back(static_cast<double>(extent.bytes.size_bytes));
    } else {
      const double share = start <= extent.start && extent.end <= end ? 1 : 0.5;
      sizes.push_back(mean_bytes * std::pow(kManifestFanOut, extent.level) * share);
    }
  }
  return sizes;
}

std::vector<Duration> divide_duration(Duration duration, std::span<const double> weights) {
  const double total_weight = std::max(1.0, std::accumulate(weights.begin(), weights.end(), 0.0));
  std::vector<Duration> parts;
  parts.reserve(weights.size());
  for (const double weight : weights) parts.push_back(std::chrono::round<Duration>(duration * (weight / total_weight)));
  return parts;
}

Duration compute_scrub_delay(Duration time_budget, uint64_t size_bytes) {
  const std::chrono::duration<double> read_time(static_cast<double>(size_bytes) / kMinBytesPerSecond);
  return read_time < time_budget ? std::chrono::round<Duration>(read_time) : time_budget;
}

}  // namespace storylog
