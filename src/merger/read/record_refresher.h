#pragma once

#include "merger/tiers.h"

namespace storylog {

// Updates the cached catalog record of `story` for a read, and yields it. If etcd is slow or down, the record comes
// from a coordinator's mirror. It may then be outdated, so it locates segments but proves no loss.
void refresh_catalog_record(Tiers& tiers, StoryId story, Callback<CatalogRecordPointer> callback);
// Makes each live merger do so. One that does not reply in time keeps its record until a read needs a newer one.
void refresh_all_catalog_records(Tiers& tiers, StoryId story, const Task& on_done);
void register_catalog_refresh_handler(Tiers& tiers);

}  // namespace storylog
