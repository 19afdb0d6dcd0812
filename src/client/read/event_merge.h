#pragma once

#include <optional>
#include <vector>

#include "client/read/page_buffer.h"
#include "storylog/read.h"

namespace storylog {

// Moves the events below `frontier` from the non-empty `buffers` into `batch`, in the global order, without copying
// their bytes. Stops once it has moved `max_bytes`.
void merge_events(const std::vector<PageBuffer*>& buffers, const OrderKey& frontier, size_t max_bytes,
                  EventBatch& batch);

// Returns the timestamp of the earliest event in `buffers`, if there is one.
std::optional<Timestamp> find_oldest_event(const std::vector<PageBuffer*>& buffers);

}  // namespace storylog
