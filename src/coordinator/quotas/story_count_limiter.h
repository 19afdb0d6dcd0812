#pragma once

#include <map>
#include <set>
#include <string>

#include "coordinator/coordinator_context.h"

namespace storylog {

// Enforces the quota `story_count`. It also counts the stories whose records this coordinator is still writing.
// CreationRounds accounts for the other coordinators.
class StoryCountLimiter {
 public:
  explicit StoryCountLimiter(const CoordinatorContext& context) : context_(context) {}

  // Counts `path` until it is released. Returns kQuotaExceeded instead, or kOverloaded if the chronicle exceeds its
  // share of the partitions' shard tables. Both calls are idempotent.
  Result<void> reserve_story(const std::string& path);
  void release_story(const std::string& path);

 private:
  Result<void> check_table_share(const std::string& chronicle) const;

  const CoordinatorContext& context_;
  std::map<std::string, std::set<std::string>> reserved_paths_;  // By chronicle.
};

}  // namespace storylog
