#pragma once

#include <chrono>
#include <map>

#include "core/units.h"
#include "schema/protocol/event_totals.h"
#include "storylog/timestamp.h"

namespace storylog::keeper {

// Counts a shard's events by the second of their timestamps, so that those in the open range can count towards a quota
// before they are merged, and never twice.
class OpenEventTotals {
 public:
  // With a shorter one, merging takes longer than closing.
  static constexpr Duration kMinOpenDuration = 5s;

  void add_event(Timestamp timestamp, uint64_t record_bytes) {
    seconds_[std::chrono::floor<std::chrono::seconds>(timestamp)] += {1, record_bytes};
    totals_ += {1, record_bytes};
  }

  void remove_events_before(Timestamp end) {
    totals_ = count_events_from(end);
    seconds_.erase(seconds_.begin(), seconds_.lower_bound(end));
  }

  // Omits the rest of the second that contains `start`.
  EventTotals count_events_from(Timestamp start) const {
    EventTotals totals = totals_;
    for (auto second = seconds_.begin(); second != seconds_.end() && second->first < start; ++second)
      totals -= second->second;
    return totals;
  }

 private:
  std::map<Timestamp, EventTotals> seconds_;
  EventTotals totals_;
};

}  // namespace storylog::keeper
