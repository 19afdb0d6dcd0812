// Spreads a pass of ArchiveScrubber over its interval. Performs no I/O.
#pragma once

#include <span>
#include <vector>

#include "core/units.h"
#include "schema/catalog.h"

namespace storylog {

// Estimates the segment bytes that each extent stands for. It is zero for an extent outside [start, end).
std::vector<double> estimate_scrubbed_bytes(std::span<const Extent> extents, Timestamp start, Timestamp end);

// Both return `scrub_interval`, unless it is zero. A pass then runs at the minimum pace unless that would take over a
// year.
inline Duration get_min_pass_interval(Duration scrub_interval) { return scrub_interval > 0s ? scrub_interval : 1h; }
inline Duration get_max_pass_duration(Duration scrub_interval) {
  return scrub_interval > 0s ? scrub_interval : 365 * 24h;
}

// Divides `duration` in proportion to `weights`. An inexact weight thus changes the pace, but not the total duration.
std::vector<Duration> divide_duration(Duration duration, std::span<const double> weights);

// Returns the time from the start of a segment's check to the next check. It is shorter than the segment's
// `time_budget` if that would be below the minimum pace, so the pass over a small archive finishes early.
Duration compute_scrub_delay(Duration time_budget, uint64_t size_bytes);

}  // namespace storylog
