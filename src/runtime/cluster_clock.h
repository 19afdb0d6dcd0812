#pragma once

#include "core/running_time.h"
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

  // Returns a time since which the cluster has run for at least `duration`, not counting downtime and clock jumps.
  // Whatever deletes by age must use this or monotonic time. It advances only on coordinators, and may decrease.
  virtual Timestamp subtract_running_time(Duration duration) = 0;

  // Returns the running time until get_confirmed_time() or a later time that the saved one confirms, or until an
  // earlier time if this node cannot account for the rest. With `includes_unsaved_time`, it has what only this node has
  // measured, which another may yet save as a gap.
  virtual RunningTime get_running_time(bool includes_unsaved_time) = 0;

  // Returns a bound on the difference from the time references.
  virtual Duration get_error_bound() = 0;

  // Returns the configured limit on the difference between two healthy nodes' clocks (`max_clock_offset`).
  virtual Duration get_max_offset() const = 0;
};

}  // namespace storylog
