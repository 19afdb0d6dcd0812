#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <list>
#include <unordered_map>
#include <utility>

namespace storylog {

// Identifies a chronicle. Zero stands for all stories whose chronicle is unknown.
using ChronicleKey = uint64_t;

// A queue that alternates between chronicles, and between the sources of each chronicle, such as its clients. The
// items of one source keep their order.
template <typename Source, typename Item>
class RoundRobinQueue {
 public:
  size_t get_size() const { return size_; }

  void push_item(ChronicleKey chronicle_key, const Source& source, Item item) {
    Chronicle& chronicle = chronicles_.find_or_add_entry(chronicle_key);
    chronicle.sources.find_or_add_entry(source).push_back(std::move(item));
    ++chronicle.size;
    ++size_;
  }

  // Requires that it is not empty, like the next function.
  Item pop_item() {
    const auto chronicle = chronicles_.rotate_entries();
    const auto source = chronicle->second.sources.rotate_entries();
    Item item = std::move(source->second.front());
    source->second.pop_front();
    record_removal(chronicle, source, 1);
    return item;
  }

  // Removes the newest item of the longest source of the longest chronicle. Of equal ones, it takes the given one.
  Item pop_excess_item(ChronicleKey chronicle_key, const Source& source_key) {
    const auto chronicle = chronicles_.find_longest(chronicle_key, [](const Chronicle& entry) { return entry.size; });
    const auto source = chronicle->second.sources.find_longest(source_key, std::ranges::size);
    Item item = std::move(source->second.back());
    source->second.pop_back();
    record_removal(chronicle, source, 1);
    return item;
  }

  // `should_remove` must not use the queue.
  void remove_items(const auto& should_remove) {
    for (auto next_chronicle = chronicles_.entries.begin(); next_chronicle != chronicles_.entries.end();) {
      const auto chronicle = next_chronicle++;
      auto next_source = chronicle->second.sources.entries.begin();
      for (size_t count = chronicle->second.sources.entries.size(); count > 0; --count) {
        const auto source = next_source++;
        record_removal(chronicle, source, std::erase_if(source->second, should_remove));
      }
    }
  }

 private:
  template <typename Key, typename Value>
  struct RotatingMap {
    using Entries = std::list<std::pair<Key, Value>>;

    Value& find_or_add_entry(const Key& key) {
      const auto [entry, is_new] = entries_by_key.try_emplace(key);
      if (is_new) entry->second = entries.emplace(entries.end(), key, Value());
      return entry->second->second;
    }
    // Moves the first entry to the end, and returns it.
    auto rotate_entries() {
      entries.splice(entries.end(), entries, entries.begin());
      return std::prev(entries.end());
    }
    auto find_longest(const Key& preferred_key, const auto& get_size) {
      return std::ranges::max_element(entries, {}, [&](const auto& entry) {
        return std::pair(get_size(entry.second), entry.first == preferred_key);
      });
    }
    void erase_entry(typename Entries::iterator entry) {
      entries_by_key.erase(entry->first);
      entries.erase(entry);
    }

    Entries entries;
    std::unordered_map<Key, typename Entries::iterator> entries_by_key;
  };
  struct Chronicle {
    RotatingMap<Source, std::deque<Item>> sources;  // None is empty.
    size_t size = 0;
  };

  void record_removal(auto chronicle, auto source, size_t item_count) {
    size_ -= item_count;
    chronicle->second.size -= item_count;
    if (source->second.empty()) chronicle->second.sources.erase_entry(source);
    if (chronicle->second.size == 0) chronicles_.erase_entry(chronicle);
  }

  RotatingMap<ChronicleKey, Chronicle> chronicles_;
  size_t size_ = 0;
};

}  // namespace storylog
