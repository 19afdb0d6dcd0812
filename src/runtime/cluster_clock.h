#pragma once

#include "storylog/timestamp.h"

namespace storylog {

// A node's estimate of the time that all nodes share. Safety never depends on its accuracy. Not thread-safe.
class ClusterClock {
 public:
  virtual ~ClusterClock() = default;

  // Never decreases.
  virtual Timestamp get_time() = 0;

  // Returns at most get_time(), and at most a few seconds more than other nodes have confirmed. It may decrease.
  virtual Timestamp get_confirmed_time() = 0;

  // Returns a bound on the difference from the time references.
  virtual Duration get_error_bound() = 0;

  // Returns the configured limit on the difference between two healthy nodes' clocks (`max_clock_offset`).
  virtual Duration get_max_offset() const = 0;
};

}  // namespace storylog
