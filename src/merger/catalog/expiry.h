#pragma once

#include <set>

#include "merger/catalog/catalog.h"
#include "merger/merger_context.h"

namespace storylog {

// Asks a coordinator which of `stories` are deleted or have outlived their retention, and records that in the
// catalog, which is what permits deleting their files. Runs `on_done` afterwards, also if a step failed.
void apply_expiry(const MergerContext& context, Catalog& catalog, const std::set<StoryId>& stories,
                  const Task& on_done);

}  // namespace storylog
