#pragma once

#include <span>

#include "schema/keeper_messages.h"

namespace storylog::keeper {

// Turns the records of a PageSelection into the exact page for `request`: fills in the timestamps, removes false
// matches, orders events with equal timestamps, and lowers `next_position` if that leaves more than `max_bytes`. Copies
// nothing if the records are already exact.
SharedBytes refine_page(std::string stored_records, std::span<const Timestamp> timestamps,
                        const ReadShardRequest& request, StoryPosition& next_position);

}  // namespace storylog::keeper
