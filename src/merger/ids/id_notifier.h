#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "merger/tiers.h"
#include "schema/id_messages.h"

namespace storylog {

// Returns the mergers that may hold id files, all marked as live: those that are neither draining nor have been absent
// for 20 times tiers.repair_after.
std::vector<NodeStatus> list_eligible_id_holders(const Tiers& tiers);

// Returns the holders of `slice` among the `eligible` mergers.
std::vector<NodeEndpoint> select_id_holders(IdSlice slice, const std::vector<NodeStatus>& eligible);

std::vector<IdSlice> list_id_slices(StoryId story, uint8_t bit_count);

// Makes the holders of `slices` index them as far as `records` say that their stories are published. Yields whether
// all have done so, after at most kIdRequestTimeout. It does not wait for a holder that must copy id files.
void notify_id_holders(Tiers& tiers, const std::vector<IdSlice>& slices, const CatalogRecords& records,
                       const std::function<void(const IndexIdsReply&)>& callback);

// For each story, the time through which each of its slices is known to be indexed by at least one holder. Slices
// without a live holder do not count, and a story that has only those is absent.
using IndexedTimes = std::map<StoryId, Timestamp>;

// Does that for all slices of the stories of `records`, which have just changed.
void notify_id_holders(Tiers& tiers, const CatalogRecords& records,
                       const std::function<void(const IndexedTimes&)>& callback);

// Does that for stories that may have been idle for long, so that an index is rebuilt even if no merger has it.
void check_id_holders(Tiers& tiers, const CatalogRecords& records);

}  // namespace storylog
