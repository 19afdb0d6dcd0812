#pragma once

#include <cstdint>

#include "core/fields.h"

namespace storylog {

struct EventTotals {
  uint64_t event_count = 0;
  uint64_t record_bytes = 0;

  EventTotals& operator+=(const EventTotals& other) {
    return *this = {event_count + other.event_count, record_bytes + other.record_bytes};
  }
  EventTotals& operator-=(const EventTotals& other) {
    return *this = {event_count - other.event_count, record_bytes - other.record_bytes};
  }

  STORYLOG_FIELDS((1, event_count), (2, record_bytes))
};

}  // namespace storylog
