#include "clock/clock_selection.h"

#include <algorithm>

namespace storylog {
namespace {

// Of an even count, returns the higher middle value: a mean could be a time that no clock shows, and a clock that is
// behind can step whereas one that is ahead cannot.
Duration compute_median(std::vector<Duration> values) {
  std::sort(values.begin(), values.end());
  return values.at(values.size() / 2);
}

template <typename Projection>
Duration compute_median(const std::vector<ClockReading>& readings, Projection projection) {
  std::vector<Duration> values(readings.size());
  std::ranges::transform(readings, values.begin(), projection);
  return compute_median(std::move(values));
}

}  // namespace

ClockTarget select_clock_target(const std::vector<ClockReading>& readings, const ClockOptions& options) {
  ClockTarget target{.offset = compute_median(readings, &ClockReading::offset)};
  std::vector<Duration> reference_offsets;
  std::vector<Duration> wall_offsets;
  for (const ClockReading& reading : readings) {
    if (!reading.is_reference) continue;
    if (std::chrono::abs(reading.offset - target.offset) <= options.max_offset)
      reference_offsets.push_back(reading.offset);
    wall_offsets.push_back(reading.wall_offset);
    target.error = std::max(target.error, reading.error);
  }
  if (!reference_offsets.empty()) target.offset = compute_median(reference_offsets);
  if (!wall_offsets.empty()) target.wall_offset = compute_median(wall_offsets);
  std::erase_if(wall_offsets, [&](Duration wall_offset) {
    return std::chrono::abs(wall_offset - target.offset) > options.max_reference_offset;
  });
  if (!wall_offsets.empty()) target.plausible_wall_offset = compute_median(wall_offsets);
  return target;
}

Duration compute_majority_lead(const std::vector<ClockReading>& readings) {
  return compute_median(readings, [](const ClockReading& reading) { return reading.offset - reading.error; });
}

Duration select_initial_wall_offset(std::vector<ClockReading> readings, const ClockOptions& options) {
  // Two hosts cannot outvote each other.
  if (readings.size() < 3) std::erase_if(readings, [](const ClockReading& reading) { return !reading.is_reference; });
  for (ClockReading& reading : readings) reading.offset = reading.wall_offset;
  return select_clock_target(readings, {.max_offset = options.max_reference_offset}).offset;
}

}  // namespace storylog
