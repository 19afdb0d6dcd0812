#pragma once

#include <functional>
#include <map>
#include <set>

#include "merger/catalog/catalog.h"
#include "merger/merger_context.h"

namespace storylog {

// Has no entry for a story whose events never expire.
using Retentions = std::map<StoryId, Duration>;

// Asks a coordinator which of `stories` are deleted or have outlived their retention, and records that in the
// catalog, which is what permits deleting their files. Yields the retentions that it learned, also if a step failed.
void apply_expiry(const MergerContext& context, Catalog& catalog, const std::set<StoryId>& stories,
                  const std::function<void(const Retentions&)>& callback);

}  // namespace storylog
