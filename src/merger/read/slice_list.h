#pragma once

#include <vector>

#include "merger/merger_directory.h"
#include "schema/merger_messages.h"

namespace storylog {

// Groups the consecutive parts of a range into slices that are each worth a request of their own.
class SliceList {
 public:
  explicit SliceList(size_t min_slice_bytes) : min_slice_bytes_(min_slice_bytes) {}

  // Adds the part of the segment at `extent` that ends at `end`.
  void add_part(const Extent& extent, Timestamp end, size_t record_bytes);
  // Adds all of a segment, up to `max_end`.
  void add_segment(const Extent& extent, Timestamp max_end);

  void remove_slices_through(Timestamp end) {
    std::erase_if(slices_, [end](const Slice& slice) { return slice.end <= end; });
  }

  // Returns whether reading the slices concurrently is faster than continuing one scan.
  bool is_worth_splitting() const { return slices_.size() > 2; }
  // Names the holders of each slice's first segment. All readers get the same two mergers for an archived segment.
  std::vector<TierSlice> assign_mergers(const MergerDirectory& directory) const;

 private:
  struct Slice {
    Extent extent;
    Timestamp end;
    size_t record_bytes = 0;
  };

  size_t min_slice_bytes_;
  std::vector<Slice> slices_;
};

}  // namespace storylog
