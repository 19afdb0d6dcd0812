#pragma once

#include <array>
#include <vector>

#include "core/units.h"
#include "replication/replicated_log.h"

namespace storylog {

// Limits a catch-up to the capacity that new entries leave. Performs no I/O.
//
// What a fetch takes beyond the fastest one is time in which it occupied, or waited for, a link, a disk or an event
// loop. Fetches are sized to keep that time short, and a pause in proportion to it lets the other traffic drain.
class CatchUpPacer {
 public:
  // Returns how many entries the next fetch requests, which is at least 1.
  LogIndex get_entry_count() const { return entry_count_; }
  // Notes a reply with `entry_count` > 0 entries, and returns the pause before the next fetch.
  Duration record_fetch(size_t entry_count, uint64_t size_bytes, Duration duration);

 private:
  LogIndex entry_count_ = 1;
  std::vector<Duration> fastest_durations_;     // Sorted.
  std::array<Duration, 3> recent_durations_{};  // The newest is last.
};

}  // namespace storylog
