#include "coordinator/quotas/story_count_limiter.h"

#include "coordinator/stories/story_record.h"
#include "core/resource_share.h"

namespace storylog {

Result<void> StoryCountLimiter::reserve_story(const std::string& path) {
  if (is_registry_path(path)) return {};
  const std::string chronicle(get_chronicle_name(path));
  if (auto within_share = check_table_share(chronicle); !within_share) return within_share;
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

Result<void> StoryCountLimiter::check_table_share(const std::string& chronicle) const {
  constexpr uint64_t kMinRefusedStoryCount = 8192;
  const uint64_t story_count = context_.stories.get_story_count(chronicle);
  if (story_count < kMinRefusedStoryCount) return {};
  const ClusterView& view = context_.cluster.get_view();
  uint64_t free_count = 0;
  for (const auto& [id, partition] : view.partitions) {
    if (const PartitionLoad* load = view.find_leader_load(partition)) free_count += load->free_shard_count;
    if (!exceeds_chronicle_share(story_count, free_count)) return {};
  }
  return make_error(ErrorCode::kOverloaded,
                    "chronicle {:?} exceeds its share of the shard tables: it has {} stories, and {} more fit; add "
                    "keepers or delete stories",
                    chronicle, story_count, free_count);
}

void StoryCountLimiter::release_story(const std::string& path) {
  const auto paths = reserved_paths_.find(std::string(get_chronicle_name(path)));
  if (paths == reserved_paths_.end()) return;
  paths->second.erase(path);
  if (paths->second.empty()) reserved_paths_.erase(paths);
}

}  // namespace storylog
