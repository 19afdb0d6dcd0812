#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace storylog {

// The times at which the catch-ups of a keeper's partitions may fetch again. They share its rate limit. The paced ones
// also share their pauses, which must not delay a failover. Performs no I/O.
class CatchUpSchedule {
 public:
  // `transfer_time` is the share of the rate limit that the fetch has used, and `pause` is from its CatchUpPacer.
  void record_fetch(Duration transfer_time, Duration pause, MonotonicTime now) {
    transfer_end_time_ = std::max(transfer_end_time_, now) + transfer_time;
    pause_end_time_ = std::max(pause_end_time_, now) + std::max(transfer_time, pause);
  }

  MonotonicTime get_next_fetch_time(bool is_paced) const { return is_paced ? pause_end_time_ : transfer_end_time_; }

 private:
  MonotonicTime transfer_end_time_;
  MonotonicTime pause_end_time_;
};

}  // namespace storylog
