#pragma once

#include <algorithm>

#include "schema/story.h"

namespace storylog {

// Returns the time below which the story's events have expired. `subtract_running_time(Duration)` returns the cluster
// time since which the cluster has run for that long.
template <typename Function>
Timestamp apply_retention(const StoryRecord& record, const Function& subtract_running_time) {
  if (!record.retention || record.is_retention_suspended || record.state == StoryState::kCreating)
    return record.expired_through;
  // A writer's id horizon must lie between the expired and the open range.
  const Duration min_retention = record.story.acceptance_window + kMinRetention / 2;
  const Timestamp cutoff = subtract_running_time(std::max(*record.retention, min_retention));
  return cutoff > record.story.created_at ? std::max(cutoff, record.expired_through) : record.expired_through;
}

}  // namespace storylog
