#include "clock/clock_selection.h"

#include <algorithm>
#include <functional>

#include "metadata/machine.h"

namespace storylog {
namespace {

bool share_machine(const ClockReading& left, const ClockReading& right) {
  return is_same_machine(left.machine, right.machine);
}

// The two are equal unless exactly half of the votes are at or below the lower one.
struct Medians {
  Duration lower{};
  Duration upper{};

  Duration select_nearest(Duration offset) const { return offset - lower <= upper - offset ? lower : upper; }
};

// The readings of a machine share one vote. No mean is taken, since that could be a time that no clock shows.
template <typename Projection>
Medians compute_medians(std::vector<ClockReading> readings, Projection projection) {
  constexpr int64_t kMachineWeight = 2520;  // Each count up to 10 divides it.
  std::ranges::sort(readings, {}, projection);
  std::vector<int64_t> cumulative_weights;
  int64_t total_weight = 0;
  for (const ClockReading& reading : readings) {
    total_weight += kMachineWeight / std::ranges::count_if(readings, std::bind_front(share_machine, reading));
    cumulative_weights.push_back(2 * total_weight);
  }
  const auto get_value = [&](auto weight) -> Duration {
    return std::invoke(projection, readings.at(weight - cumulative_weights.begin()));
  };
  return {get_value(std::ranges::lower_bound(cumulative_weights, total_weight)),
          get_value(std::ranges::upper_bound(cumulative_weights, total_weight))};
}

// Returns the references whose `field` is within `max_distance` of `offset`.
std::vector<ClockReading> select_references(std::vector<ClockReading> readings, Duration ClockReading::*field,
                                            Duration offset, Duration max_distance) {
  std::erase_if(readings, [&](const ClockReading& reading) {
    return !reading.is_reference || std::chrono::abs(reading.*field - offset) > max_distance;
  });
  return readings;
}

// Of two references that disagree, the one nearer to `offset` counts, so that neither moves the time on its own.
std::optional<Duration> select_reference_wall_offset(const std::vector<ClockReading>& readings, Duration offset,
                                                     Duration max_distance) {
  const std::vector<ClockReading> references =
      select_references(readings, &ClockReading::wall_offset, offset, max_distance);
  if (references.empty()) return std::nullopt;
  return compute_medians(references, &ClockReading::wall_offset).select_nearest(offset);
}

}  // namespace

std::vector<ClockReading> limit_unconfirmed_leads(const std::vector<ClockReading>& readings,
                                                  const ClockReading& own_reading, const ClockOptions& options) {
  std::vector<ClockReading> limited_readings = readings;
  const size_t machine_count = select_machine_readings(readings).size();
  if (machine_count > 2) return limited_readings;
  for (ClockReading& reading : limited_readings) {
    std::optional<Duration> limit;
    for (const ClockReading& other : readings) {
      if (machine_count == 2 && share_machine(reading, other)) continue;
      const Duration offset = other.offset + (machine_count == 2 ? other.error : -other.suspected_lead);
      limit = std::max(limit.value_or(offset), offset);
    }
    if (!limit || reading.offset - reading.error <= *limit + options.max_offset) continue;
    const auto confirms_lead = [&](const ClockReading& other) {
      return !share_machine(reading, other) &&
             std::chrono::abs(other.wall_offset - reading.offset) <
                 std::min(std::chrono::abs(other.wall_offset - *limit), options.max_reference_offset);
    };
    if (!confirms_lead(own_reading) && std::ranges::none_of(readings, confirms_lead)) reading.offset = *limit;
  }
  return limited_readings;
}

// The upper median wins a tie, because a clock that is behind can step whereas one that is ahead cannot.
ClockTarget select_clock_target(const std::vector<ClockReading>& readings, const ClockOptions& options) {
  ClockTarget target{.offset = compute_medians(readings, &ClockReading::offset).upper};
  const std::vector<ClockReading> references =
      select_references(readings, &ClockReading::offset, target.offset, options.max_offset);
  if (!references.empty()) target.offset = compute_medians(references, &ClockReading::offset).upper;
  for (const ClockReading& reading : readings) {
    if (reading.is_reference) target.error = std::max(target.error, reading.error);
  }
  target.wall_offset = select_reference_wall_offset(readings, target.offset, Duration::max());
  target.plausible_wall_offset = select_reference_wall_offset(readings, target.offset, options.max_reference_offset);
  return target;
}

Duration compute_majority_lead(const std::vector<ClockReading>& readings) {
  return compute_medians(readings, [](const ClockReading& reading) { return reading.offset - reading.error; }).upper;
}

std::vector<ClockReading> select_machine_readings(std::vector<ClockReading> readings) {
  // Labelled nodes come first, because one unlabelled node can match several labels.
  std::ranges::stable_sort(readings, {}, [](const ClockReading& reading) {
    return std::pair(reading.machine.label_hash == 0, !reading.is_reference);
  });
  std::vector<ClockReading> selected;
  for (const ClockReading& reading : readings) {
    if (std::ranges::none_of(selected, std::bind_front(share_machine, reading))) selected.push_back(reading);
  }
  return selected;
}

WallClockVote count_wall_clock_votes(const std::vector<ClockReading>& readings, size_t reference_count,
                                     const ClockOptions& options) {
  const auto has_majority = [&](Duration offset, Duration max_distance) {
    const auto agrees = [&](const ClockReading& reading) {
      return std::chrono::abs(reading.wall_offset - offset) <= max_distance;
    };
    return 2 * std::ranges::count_if(readings, agrees) > std::ssize(readings);
  };
  const Duration median = compute_medians(readings, &ClockReading::wall_offset).lower;
  // Only the references need a time daemon, so the other wall clocks may all be seconds off.
  const Duration offset = select_reference_wall_offset(readings, median, options.max_reference_offset).value_or(median);
  if (select_references(readings, &ClockReading::wall_offset, offset, options.max_offset).size() > 1)
    return {offset, has_majority(median, options.max_reference_offset)};
  if (has_majority(median, options.max_offset))
    return {select_reference_wall_offset(readings, median, options.max_offset).value_or(median), true};
  const auto reaches_offset = [&](const ClockReading& reading) {
    return reading.is_reference && reading.wall_offset >= offset;
  };
  if (reference_count == 1 || std::ranges::count_if(readings, reaches_offset) > 1) return {offset, false};
  return {std::min(offset, median), false};
}

}  // namespace storylog
