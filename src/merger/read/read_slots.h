#pragma once

#include <cstddef>

#include "merger/catalog/catalog.h"

namespace storylog {

// Returns whether the newest cached record of `story` locates the first events of [start, end) in the archive.
bool starts_in_archive(Catalog& catalog, StoryId story, Timestamp start, Timestamp end);

// Counts running reads. Those of the archive have a separate limit, so that a stalled archive blocks no other read.
class ReadSlots {
 public:
  explicit ReadSlots(size_t max_count) : max_count_(max_count) {}

  void add_read(bool uses_archive) { ++(uses_archive ? archive_count_ : merged_count_); }
  bool has_free_slot(bool uses_archive) const { return (uses_archive ? archive_count_ : merged_count_) < max_count_; }

 private:
  size_t max_count_;
  size_t archive_count_ = 0;
  size_t merged_count_ = 0;
};

}  // namespace storylog
