#pragma once

#include <list>
#include <memory>
#include <vector>

#include "client/read/sources/slice_fetch.h"

namespace storylog {

// Reads consecutive slices of an unfiltered story, or of a summary, from several mergers at once, and yields their
// events in order.
// All instances of a session divide one memory budget.
class SliceReadAhead {
 public:
  struct Page {
    SharedBytes records;
    StoryPosition next_position;
  };

  // Returns whether the budget of `session` suffices for another instance.
  static bool has_capacity(Session& session);

  SliceReadAhead(ReadContext& context, const StorySelection& story, const StoryPosition& start,
                 const std::vector<TierSlice>& slices);
  SliceReadAhead(const SliceReadAhead&) = delete;
  SliceReadAhead& operator=(const SliceReadAhead&) = delete;
  ~SliceReadAhead();

  // Starts as many of the next fetches as the budget allows, and always the first.
  void start_fetches();
  // Returns whether the next page, or the error in its place, is ready.
  bool has_page() const { return !ranges_.empty() && ranges_.front().fetch && ranges_.front().fetch->get_result(); }
  // Requires has_page(). A page exceeds `max_bytes` only if it has one event.
  Result<Page> take_page(size_t max_bytes);
  bool is_exhausted() const { return ranges_.empty(); }

 private:
  struct Range {
    StoryPosition start;
    TierSlice slice;
    std::unique_ptr<SliceFetch> fetch;
    StoryPosition page_end;  // Known after the reply. It may lie among equal timestamps.
  };
  using RangeIterator = std::list<Range>::iterator;

  void insert_ranges(RangeIterator next, StoryPosition start, const std::vector<TierSlice>& slices);
  // Shortens `range` to its first page, and inserts ranges for the remainder.
  void split_range(RangeIterator range, const ReadTierReply& reply, const NodeEndpoint& merger);

  ReadContext& context_;
  const StorySelection& story_;
  std::list<Range> ranges_;  // Contiguous.
};

}  // namespace storylog
