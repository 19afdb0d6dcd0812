#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>

#include "core/compressed_blocks.h"
#include "replication/replicated_log.h"
#include "storage/wal/wal.h"

namespace storylog {

struct StoredEntry {
  WalRecord record;
  WalLocation location;
  std::vector<BlockBoundary> blocks;    // Of a compressed entry, once its content has been in memory.
  std::optional<EntryContent> content;  // An entry that this process wrote keeps it until it is synced and committed.
  bool is_synced = false;
  bool is_committed = false;
  bool is_replacement = false;  // Of another committed copy, which may have had events that this one lacks.
};

// Bounds the payload memory of all of a keeper's replicas by evicting the oldest entries.
class EntryCache {
 public:
  explicit EntryCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Makes the payload of `entry` evictable if the entry is synced and committed.
  void offer_entry(const std::shared_ptr<StoredEntry>& entry) {
    if (!entry->is_synced || !entry->is_committed || !entry->content) return;
    items_.push_back(
        {entry, entry->content->payload.size() + entry->content->compressed_payload.size() + kOverheadBytes});
    size_bytes_ += items_.back().size_bytes;
    // Without any payload, even the newest entries would be read from the disk.
    const size_t max_bytes = capacity_bytes_ - std::min(metadata_bytes_, capacity_bytes_ / 8 * 7);
    for (; size_bytes_ > max_bytes; items_.pop_front()) {
      size_bytes_ -= items_.front().size_bytes;
      if (const auto oldest = items_.front().entry.lock()) oldest->content.reset();
    }
  }
  // Counts the memory that locates the evicted entries towards the capacity.
  void add_metadata_bytes(size_t size_bytes) { metadata_bytes_ += size_bytes; }
  void remove_metadata_bytes(size_t size_bytes) { metadata_bytes_ -= size_bytes; }

 private:
  static constexpr size_t kOverheadBytes = 4 * kKiB;  // Also bounds the number of items for empty entries.

  struct Item {
    std::weak_ptr<StoredEntry> entry;
    size_t size_bytes = 0;
  };

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  size_t metadata_bytes_ = 0;
  std::deque<Item> items_;
};

}  // namespace storylog
