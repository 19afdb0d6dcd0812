#pragma once

#include <set>

#include "core/lru_cache.h"
#include "merger/merger_context.h"
#include "merger/read/round_robin_queue.h"

namespace storylog {

// Knows the chronicles of the stories whose reads have had to queue. It only decides an order, so no read waits for it.
class ChronicleDirectory {
 public:
  explicit ChronicleDirectory(const MergerContext& context);

  // Returns zero if the chronicle is unknown. With `starts_lookup`, it then asks a coordinator in the background.
  ChronicleKey find_key(StoryId story, bool starts_lookup);
  std::function<ChronicleKey(StoryId)> get_lookup() {
    return [this](StoryId story) { return find_key(story, /*starts_lookup=*/true); };
  }

 private:
  const MergerContext& context_;
  LruCache<StoryId, ChronicleKey> keys_;
  std::set<StoryId> pending_lookups_;
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace storylog
