#include "coordinator/stories/story_record.h"

namespace storylog {
namespace {

std::string get_state_name(const StoryRecord& record) {
  if (is_active(record)) return is_settled(record) ? "active" : "resharding";
  return record.state == StoryState::kCreating ? "creating" : "deleting";
}

}  // namespace

bool is_settled(const StoryRecord& record) {
  if (record.state == StoryState::kDeleted) return true;
  return is_active(record) && record.handoffs.empty() && record.shards.size() == get_next_shard_count(record);
}

uint32_t get_next_shard_count(const StoryRecord& record) {
  return record.shards.size() > 1 && !record.shards.front().routes_by_writer ? 1 : record.target_shard_count;
}

StorySummary summarize_story(const StoryRecord& record) {
  return {.path = record.story.path,
          .state = get_state_name(record),
          .created_at = record.story.created_at,
          .acceptance_window = record.story.acceptance_window,
          .retention = record.retention,
          .shard_count = static_cast<uint32_t>(record.shards.size()),
          .is_shard_count_pinned = record.is_shard_count_pinned};
}

Error make_missing_story_error(std::string_view path, const StoryRecord* record) {
  if (record != nullptr) {
    return make_error(ErrorCode::kNotFound, "story {:?} was deleted; only `story create` reuses its name", path);
  }
  if (is_registry_path(path)) {
    return make_error(ErrorCode::kNotFound, "chronicle {:?} does not exist", path.substr(0, path.size() - 1));
  }
  return make_error(ErrorCode::kNotFound, "story {:?} does not exist", path);
}

}  // namespace storylog
