#pragma once

#include "merger/tiers.h"

namespace storylog {

// A summary needs a catalog record that was refreshed within this time; see RecordValidator.
inline constexpr Duration kMaxCatalogRecordAge = 2s;

// Updates the cached catalog record of `story` for a read, and yields it. If etcd is slow or down, the record comes
// from a coordinator's mirror. It may then be outdated, so it locates segments but proves no loss.
void refresh_catalog_record(Tiers& tiers, StoryId story, Callback<CatalogRecordPointer> callback);
void register_catalog_refresh_handler(Tiers& tiers);

}  // namespace storylog
