// Which events have expired. The answer follows from two committed records, and reads no clock.
#pragma once

#include <algorithm>

#include "core/running_time.h"
#include "metadata/keys.h"
#include "schema/protocol/story.h"

namespace storylog {

// Returns the story's cutoff: the time below which its events have expired. `running_time` must be a value of
// kAppliedRunningTimeKey, and `record` must have every change of the retention that was committed before that value.
// The result is then at most the committed cutoff, which never decreases.
inline Timestamp apply_retention(const StoryRecord& record, const RunningTime& running_time) {
  if (!record.retention || record.is_retention_suspended || record.state == StoryState::kCreating)
    return record.expired_through;
  // A writer's id horizon must lie between the expired and the open range.
  const Duration min_retention = record.story.acceptance_window + kMinRetention / 2;
  const Timestamp cutoff = running_time.subtract_duration(std::max(*record.retention, min_retention));
  return cutoff > record.story.created_at ? std::max(cutoff, record.expired_through) : record.expired_through;
}

}  // namespace storylog
