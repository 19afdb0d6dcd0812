// Decides which of several nodes' clocks to follow. All offsets are relative to the local cluster clock.
// Medians and majorities count machines, whose nodes share a clock. The nodes of a single machine have equal votes.
#pragma once

#include <optional>
#include <vector>

#include "clock/clock_options.h"
#include "schema/topology.h"

namespace storylog {

struct ClockReading {
  Duration offset{};  // Of the node's cluster clock.
  Duration wall_offset{};
  Duration error{};  // Bounds the measurement error of both offsets.
  bool is_reference = false;
  bool is_synchronized = false;
  uint64_t jump_count = 0;
  MachineId machine;
  Timestamp recorded_time;
  bool is_provisional = false;
  Duration suspected_lead{};
};

struct ClockTarget {
  // The median of the references that agree with most machines; without such references, the median of all nodes.
  Duration offset{};
  Duration error{};
  // The median of the references' wall clocks, and of those within `max_reference_offset` of `offset`.
  std::optional<Duration> wall_offset;
  std::optional<Duration> plausible_wall_offset;
};

struct WallClockVote {
  Duration offset{};
  bool has_majority = false;  // Otherwise the machines that have not answered could change the result.
};

// Each function requires at least one reading.

// With readings of only two machines, the one that is ahead would win the tie. This lowers each reading that leads the
// other machine by more than `max_offset`, unless the wall clock of another machine, or of `own_reading`, confirms it.
// The readings of a single machine are lowered likewise, to the latest time that one has without its `suspected_lead`.
std::vector<ClockReading> limit_unconfirmed_leads(const std::vector<ClockReading>& readings,
                                                  const ClockReading& own_reading, const ClockOptions& options);

ClockTarget select_clock_target(const std::vector<ClockReading>& readings, const ClockOptions& options);

// Returns the largest offset that at least half of the votes certainly reach.
Duration compute_majority_lead(const std::vector<ClockReading>& readings);

// Returns one reading of each machine, if possible a reference's.
std::vector<ClockReading> select_machine_readings(std::vector<ClockReading> readings);

// Selects the wall offset at which a stopped cluster starts, from one reading of each machine: one that two references
// show, or else one that more than half show, or else one that two references or the only one reach. Otherwise the
// earlier clock wins, because only a start in the future is permanent. `reference_count` includes silent references.
WallClockVote count_wall_clock_votes(const std::vector<ClockReading>& readings, size_t reference_count,
                                     const ClockOptions& options);

}  // namespace storylog
