#pragma once

#include <functional>

#include "storage/segment/segment_reader.h"

namespace storylog {

// Decodes the events of `read` that match `query`, and passes each with its rank (see EventOrder) to `visit_event`, in
// the order of the blocks. `bytes` is the concatenation of read.ranges. Without `needs_payloads`, the payloads are
// empty. Visits nothing if it fails. Requires a query that starts at a whole timestamp, and a read that is not
// oversized.
Result<void> visit_block_events(const BlockRead& read, std::string_view bytes, const SegmentQuery& query,
                                bool needs_payloads,
                                const std::function<void(const EventView&, uint32_t rank)>& visit_event);

}  // namespace storylog
