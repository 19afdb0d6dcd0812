#pragma once

#include "schema/keeper_messages.h"

namespace storylog::keeper {

// Turns the records of a PageSelection into the exact page for `request`: removes false matches, orders events with
// equal timestamps, and lowers `next_position` if that leaves more than `max_bytes`. Copies nothing if the records
// are already exact.
SharedBytes refine_page(const SharedBytes& records, const ReadShardRequest& request, StoryPosition& next_position);

}  // namespace storylog::keeper
