#pragma once

#include <cstdint>

#include "core/fields.h"
#include "rpc/message.h"
#include "storylog/timestamp.h"

namespace storylog {

struct ProcessStatistics {
  uint64_t instance_id = 0;  // Random; changes when the process restarts.
  Duration cpu_time{};       // User and system time of all threads since the process started.
  uint64_t peak_resident_bytes = 0;
  Duration monotonic_time{};  // Since the machine booted. Unaffected by steps of any wall clock.

  STORYLOG_FIELDS((1, instance_id), (2, cpu_time), (3, peak_resident_bytes), (4, monotonic_time))
};

// Served by every server process.
struct GetProcessStatisticsRequest {
  static constexpr MethodId kMethod = 10;
  using Reply = ProcessStatistics;
};

}  // namespace storylog
