// Properties that are derived from a StoryRecord.
#pragma once

#include <string>
#include <string_view>

#include "core/names.h"
#include "schema/protocol/story.h"
#include "storylog/admin_types.h"

namespace storylog {

// Returns whether the story was created and its deletion has not started.
inline bool is_active(const StoryRecord& record) { return record.state == StoryState::kActive; }

// Returns whether the story appears in lists and counts.
inline bool is_listed(const StoryRecord& record) {
  return record.state != StoryState::kDeleted && !is_registry_path(record.story.path);
}

// Returns whether no creation, resharding or deletion is unfinished.
bool is_settled(const StoryRecord& record);
// Returns the target of the next handoffs. The shards of a story that a release before 0.3.0 has split are joined
// first, because none of them is an id owner, which claims need.
uint32_t get_next_shard_count(const StoryRecord& record);

StorySummary summarize_story(const StoryRecord& record);

// Returns the kNotFound error for a story that was deleted, or that never existed if `record` is null.
Error make_missing_story_error(std::string_view path, const StoryRecord* record);

}  // namespace storylog
