#pragma once

#include <span>

#include "core/event_record.h"
#include "core/prefetch_bytes.h"

namespace storylog {

// For loops over the ids, kinds or run ids of a slice. Payloads separate them, so each would be a cache miss.
[[gnu::always_inline]] inline void prefetch_later_header(std::span<const EventView> events, size_t index) {
  constexpr size_t kPrefetchDistance = 16;
  if (index + kPrefetchDistance >= events.size()) return;
  __builtin_prefetch(events[index + kPrefetchDistance].operation_id.data());
  __builtin_prefetch(events[index + kPrefetchDistance].payload.data());
}

// For loops that read whole payloads. The hardware continues the prefetch of a long one.
[[gnu::always_inline]] inline void prefetch_payload(const EventView& event) {
  constexpr size_t kMaxPrefetchBytes = 2048;
  __builtin_prefetch(event.operation_id.data());
  prefetch_bytes(event.payload.substr(0, kMaxPrefetchBytes));
}

}  // namespace storylog
