#pragma once

#include "merger/tiers.h"

namespace storylog {

// Updates the cached catalog record of `story` for a read, and yields it. If etcd is slow or down, the record comes
// from a coordinator's mirror. It may then be outdated, so it locates segments but proves no loss.
void refresh_catalog_record(Tiers& tiers, StoryId story, Callback<CatalogRecordPointer> callback);

}  // namespace storylog
