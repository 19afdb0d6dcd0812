#pragma once

#include <map>
#include <string>

#include "merger/tiers.h"
#include "schema/merger_messages.h"

namespace storylog {

// Ranges that contain all events of each operation id. An id has several if it was stored again after an expiry that
// the catalog does not have yet.
using IdTimes = std::multimap<std::string, TimeRange, std::less<>>;

// Asks the holders of the story's id index for the request's ids, from its position up to the published `end`.
// Yields kUnavailable if a holder knows of abandoned extents that `catalog_record` does not mark as lost.
void find_id_times(Tiers& tiers, const ReadTierRequest& request, const CatalogRecord& catalog_record, Timestamp end,
                   const Callback<IdTimes>& callback);

}  // namespace storylog
