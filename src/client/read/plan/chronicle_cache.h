#pragma once

#include <map>
#include <memory>
#include <utility>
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
  // By the session and the registry. The capacity is in entries and members.
  class Store : public LruCache<std::pair<uint64_t, StoryId>, std::shared_ptr<CachedChronicle>> {
   public:
    explicit Store(size_t capacity)
        : LruCache(capacity, [](const auto& chronicle) { return chronicle.use_count() > 1; }) {}
  };

  ChronicleCache() = default;
  // The sessions of one event loop may share `store`, if each has another `owner`.
  ChronicleCache(std::shared_ptr<Store> store, uint64_t owner) : store_(std::move(store)), owner_(owner) {}

  // Returns an empty chronicle if `registry` is unknown. A chronicle stays cached while it is referenced.
  std::shared_ptr<CachedChronicle> get_chronicle(StoryId registry) {
    const auto* cached = store_->find({owner_, registry});
    auto chronicle = cached != nullptr ? *cached : std::make_shared<CachedChronicle>();
    store_->insert({owner_, registry}, chronicle, 1 + chronicle->members.size() + chronicle->entries.size());
    return chronicle;
  }

  // Accounts for the growth of a chronicle.
  void update_size(StoryId registry) { get_chronicle(registry); }

 private:
  static constexpr size_t kDefaultCapacity = 200'000;

  std::shared_ptr<Store> store_ = std::make_shared<Store>(kDefaultCapacity);
  uint64_t owner_ = 0;
};

}  // namespace storylog
