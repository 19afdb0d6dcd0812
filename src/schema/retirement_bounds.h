// What a registry's record says about its chronicle's retired stories, whose own records are gone.
#pragma once

#include <algorithm>

#include "schema/protocol/story.h"

namespace storylog {

// Returns a bound on the deletion times of the retired stories that may have been created below `created_before`; zero
// if there is none. A registry is never deleted, so its `deleted_at` stores the bound for all.
inline Timestamp get_retired_through(const StoryRecord& registry, Timestamp created_before = Timestamp::max()) {
  const auto bound =
      std::ranges::lower_bound(registry.retirement_bounds, created_before, {}, &RetirementBound::created_before);
  return bound == registry.retirement_bounds.end() ? registry.deleted_at : bound->deleted_through;
}

// Raises the bounds for the retirement of `deleted`. `lost_through` is the end of the registry's last lost range, whose
// own bound keeps the later stories from failing the reads that cross that range.
inline void raise_retirement_bounds(StoryRecord& registry, const StoryRecord& deleted, Timestamp lost_through) {
  std::vector<RetirementBound>& bounds = registry.retirement_bounds;
  if (lost_through > (bounds.empty() ? Timestamp() : bounds.back().created_before))
    bounds.push_back({lost_through, registry.deleted_at});
  for (auto& [created_before, deleted_through] : bounds) {
    // The record also stands for the earlier stories of its path, whose creation times are unknown.
    deleted_through = std::max(
        deleted_through, deleted.story.created_at < created_before ? deleted.deleted_at : deleted.expired_through);
  }
  registry.deleted_at = std::max(registry.deleted_at, deleted.deleted_at);
}

}  // namespace storylog
