#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/lru_cache.h"
#include "runtime/runtime.h"
#include "schema/protocol/story.h"

namespace storylog {

// What the reads of a session have learned about one chronicle.
struct CachedChronicle {
  struct Entry {
    Timestamp timestamp;
    RegistryEntry content;
  };

  struct Member {
    std::optional<StoryLayout> layout;  // Absent if the story was deleted.
    MonotonicTime request_time;
  };

  Timestamp final_through;
  std::vector<Entry> entries;  // All that the registry has below `final_through`, in order.
  std::map<StoryId, Member> members;
};

class ChronicleCache {
 public:
  // Returns an empty chronicle if `registry` is unknown. A chronicle stays cached while it is referenced.
  std::shared_ptr<CachedChronicle> get_chronicle(StoryId registry) {
    const auto* cached = chronicles_.find(registry);
    auto chronicle = cached != nullptr ? *cached : std::make_shared<CachedChronicle>();
    chronicles_.insert(registry, chronicle, 1 + chronicle->members.size() + chronicle->entries.size());
    return chronicle;
  }

  // Accounts for the growth of a chronicle.
  void update_size(StoryId registry) { get_chronicle(registry); }

 private:
  static constexpr size_t kCapacity = 200'000;  // In entries and members.

  LruCache<StoryId, std::shared_ptr<CachedChronicle>> chronicles_{
      kCapacity, [](const auto& chronicle) { return chronicle.use_count() > 1; }};
};

}  // namespace storylog
