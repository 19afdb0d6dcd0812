#pragma once

#include <vector>

#include "client/read/sources/page_buffer.h"
#include "storylog/read.h"

namespace storylog {

// Moves the events below `frontier` from the non-empty `buffers` into `batch`, in the global order, without copying
// their bytes. Stops once it has moved `max_bytes`.
void interleave_events(const std::vector<PageBuffer*>& buffers, const OrderKey& frontier, size_t max_bytes,
                       EventBatch& batch);

// Returns buffers of `tracker` that include all from which interleave_events would take its first `max_bytes`, and
// lowers `frontier` to the first event of the others. The work is proportional to `max_bytes`, not to the number of
// buffers.
std::vector<PageBuffer*> select_buffers(VerdictTracker& tracker, size_t max_bytes, OrderKey& frontier);

}  // namespace storylog
