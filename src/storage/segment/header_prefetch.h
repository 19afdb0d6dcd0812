#pragma once

#include <span>

#include "core/event_record.h"

namespace storylog {

// For loops over the ids, kinds or run ids of a slice. Payloads separate them, so each would be a cache miss.
[[gnu::always_inline]] inline void prefetch_later_header(std::span<const EventView> events, size_t index) {
  constexpr size_t kPrefetchDistance = 16;
  if (index + kPrefetchDistance >= events.size()) return;
  __builtin_prefetch(events[index + kPrefetchDistance].operation_id.data());
  __builtin_prefetch(events[index + kPrefetchDistance].payload.data());
}

}  // namespace storylog
