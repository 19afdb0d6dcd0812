#pragma once

#include <optional>

#include "keeper/state/partition_state.h"

namespace storylog::keeper {

// Returns times that include those of the events below `end` that the request's selection may return, or nothing if it
// may return any. The index has only hashes of kinds and run ids, so it never proves that two events share one.
std::optional<TimeSet> find_selected_times(const StoredShard& shard, const ReadShardRequest& request, Timestamp end);

}  // namespace storylog::keeper
