#pragma once

#include <vector>

#include "schema/coordinator_messages.h"
#include "schema/id_messages.h"

namespace storylog {

constexpr size_t kIdHolderCount = 2;

// Like rank_mergers, except that the live holders come first. The holders keep the slice's id files. They are the two
// active mergers that place_copies chooses, live or not. The ranks do not depend on `slice.bit_count`.
std::vector<NodeEndpoint> rank_id_holders(IdSlice slice, const std::vector<NodeStatus>& mergers);

}  // namespace storylog
