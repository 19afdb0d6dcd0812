#pragma once

#include <map>
#include <set>
#include <string>

#include "coordinator/coordinator_context.h"

namespace storylog {

// Enforces the quota `story_count`. It also counts the stories whose records this coordinator is still writing, so
// the quota is exact while one coordinator creates the chronicle's stories. See CreationDelegator.
class StoryCountLimiter {
 public:
  explicit StoryCountLimiter(const CoordinatorContext& context) : context_(context) {}

  // Returns kQuotaExceeded, or counts `path` until it is released. Both calls are idempotent.
  Result<void> reserve_story(const std::string& path);
  void release_story(const std::string& path);

 private:
  const CoordinatorContext& context_;
  std::map<std::string, std::set<std::string>> reserved_paths_;  // By chronicle.
};

}  // namespace storylog
