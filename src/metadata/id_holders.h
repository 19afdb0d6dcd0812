#pragma once

#include <vector>

#include "schema/coordinator_messages.h"
#include "schema/id_messages.h"

namespace storylog {

constexpr size_t kIdHolderCount = 2;

// Like rank_mergers, except that the second is on another machine than the first if possible. These two are the
// holders, which keep the slice's id files. The ranks do not depend on `slice.bit_count`.
std::vector<NodeEndpoint> rank_id_holders(IdSlice slice, const std::vector<NodeStatus>& mergers);

}  // namespace storylog
