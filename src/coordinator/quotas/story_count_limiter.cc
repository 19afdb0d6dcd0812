#include "coordinator/quotas/story_count_limiter.h"

#include "coordinator/stories/story_record.h"

namespace storylog {

Result<void> StoryCountLimiter::reserve_story(const std::string& path) {
  if (is_registry_path(path)) return {};
  const std::string chronicle(get_chronicle_name(path));
  std::set<std::string>& paths = reserved_paths_[chronicle];
  if (!paths.insert(path).second) return {};
  const uint64_t max_count = context_.get_quota(chronicle).story_count;
  const uint64_t count = context_.stories.get_story_count(chronicle) + paths.size();
  const auto is_counted_twice = [this](const std::string& reserved_path) {
    const StoryRecord* record = context_.stories.find_story(reserved_path);
    return record != nullptr && is_listed(*record);
  };
  if (count <= max_count || count - std::ranges::count_if(paths, is_counted_twice) <= max_count) return {};
  release_story(path);
  return make_error(ErrorCode::kQuotaExceeded,
                    "cannot create story {:?}: its chronicle has reached its quota story_count={}", path, max_count);
}

void StoryCountLimiter::release_story(const std::string& path) {
  const auto paths = reserved_paths_.find(std::string(get_chronicle_name(path)));
  if (paths == reserved_paths_.end()) return;
  paths->second.erase(path);
  if (paths->second.empty()) reserved_paths_.erase(paths);
}

}  // namespace storylog
