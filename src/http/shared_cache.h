#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>

namespace storylog::http {

// Keeps objects for reuse by later requests. Beyond its capacity it evicts the least recently used object that has no
// other owner. Not thread-safe.
template <typename T>
class SharedCache {
 public:
  explicit SharedCache(size_t capacity) : capacity_(capacity) {}

  std::shared_ptr<T> find_object(const std::string& key) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return nullptr;
    entry->second.access_number = ++access_count_;
    return entry->second.object;
  }

  std::shared_ptr<T> add_object(const std::string& key, std::shared_ptr<T> object) {
    if (entries_.size() >= capacity_) evict_object();
    entries_[key] = {object, ++access_count_};
    return object;
  }

 private:
  struct Entry {
    std::shared_ptr<T> object;
    uint64_t access_number = 0;

    bool is_in_use() const { return object.use_count() > 1; }
  };

  void evict_object() {
    const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& element) {
      return std::pair(element.second.is_in_use(), element.second.access_number);
    });
    if (!oldest->second.is_in_use()) entries_.erase(oldest);
  }

  size_t capacity_;
  uint64_t access_count_ = 0;
  std::map<std::string, Entry> entries_;
};

}  // namespace storylog::http
