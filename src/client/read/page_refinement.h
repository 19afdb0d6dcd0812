// Turns the records that a keeper's index selects into an exact page. The keeper does that itself unless a record is
// in a compressed frame.
#pragma once

#include <span>

#include "schema/keeper_messages.h"

namespace storylog {

// Fills in the timestamps, removes false matches, orders events with equal timestamps, and lowers `next_position` if
// that leaves more than the request's `max_bytes`. Copies nothing if the records are already exact.
SharedBytes refine_page(std::string located_records, std::span<const RecordLocation> locations,
                        const ReadShardRequest& request, StoryPosition& next_position);

// Returns the exact page of a reply in any of its forms, and may lower its `next_position`. Safe on untrusted input.
Result<SharedBytes> decode_page(const ReadShardRequest& request, ReadShardReply& reply, SharedBytes attachment);

}  // namespace storylog
