#pragma once

#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog {

// These are not settings.
struct ClockOptions {
  Duration max_offset = 250ms;          // The largest difference between the cluster clocks of two healthy nodes.
  Duration max_reference_offset = 10s;  // A coordinator's wall clock is ignored if it is further from cluster time.
};

}  // namespace storylog
