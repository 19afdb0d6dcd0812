#pragma once

#include <list>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/read/read_context.h"
#include "schema/protocol/read_messages.h"

namespace storylog {

// What the sources of one story read.
struct StorySelection {
  StoryLayout layout;
  const EventFilter& filter;
  const EventSelection& selection;
  std::optional<Tier> tier;
  StoryIndex index = 0;
  bool skips_lost = false;
  const SummaryQuery* summary = nullptr;
  Task refresh_layout;
};

// The events that one source has fetched and the interleaving has not consumed. It decides when and how much the source
// may fetch, so that all buffers of a read stay within one memory budget.
class PageBuffer : public VerdictTracker::Source {
 public:
  struct Page {
    std::string story_path;
    SharedBytes records;
    std::vector<uint32_t> prefetch_offsets;  // Of the records.

    // Another core wrote the records, and iterating over them would wait for one header at a time.
    [[gnu::always_inline]] void prefetch_header(size_t record_index) const {
      if (record_index < prefetch_offsets.size()) __builtin_prefetch(records.data() + prefetch_offsets[record_index]);
    }
  };

  PageBuffer(VerdictTracker& tracker, ReadUsage& usage, std::string story_path, StoryIndex story_index,
             StoryPosition position, Timestamp end);
  ~PageBuffer();

  StoryIndex get_story_index() const { return story_index_; }
  // If the answer is no, the story is updated again once the interleaving has consumed from this buffer or needs it.
  bool should_fetch();
  uint32_t get_page_size_bytes() const;
  // Raises the default page size to the maximum. For a source whose pages arrive compressed: they are no larger on the
  // network, and their round trip includes the decompression.
  void allow_large_pages() { allows_large_pages_ = true; }
  // Asks for enough memory for a bounded number of sources to all prefetch large pages. Without spare memory,
  // each fetches only once it is empty, and the interleaving waits for their round trips one after another.
  void reserve_prefetch_budget();

  // Adds the events in [fetch position, `next_position`). Fails if `records` is malformed.
  Result<void> append_page(SharedBytes records, const StoryPosition& next_position, Timestamp closed_through);
  // Like append_page, for `records` that are known to be well-formed. `locations` only guides prefetching.
  void append_valid_page(SharedBytes records, std::span<const RecordLocation> locations,
                         const StoryPosition& next_position, Timestamp closed_through);
  // Leaves the events below `timestamp`, which must be final, to another source.
  void skip_to(Timestamp timestamp);
  // If the read exceeds its budget and the interleaving cannot use these events yet, discards them, to be fetched
  // again. Returns whether it did, which lowers the fetch position.
  bool evict_if_over_budget();

  bool is_empty() const { return pages_.empty(); }
  // These require a non-empty buffer.
  const EventView& get_first_event() const { return first_event_; }
  const std::shared_ptr<const Page>& get_first_page() const { return pages_.front(); }
  OrderKey get_first_key() const {
    return {first_event_.timestamp, pages_.front()->story_path, first_event_.operation_id};
  }
  // The tracker learns of the removed events from the next report_first_event call.
  void pop_event() {
    const char* next_record = first_event_.payload.end();
    if (next_record == pages_.front()->records.view().end()) return pop_page();
    // An assignment would copy a temporary, with loads that stall on the narrower stores before them.
    new (&first_event_) EventView(decode_event_record(next_record));
    pages_.front()->prefetch_header(++first_event_index_ + kPrefetchDistance);
  }
  void report_first_event() { set_first_buffered(is_empty() ? std::nullopt : std::optional(first_event_.timestamp)); }

 private:
  static constexpr size_t kPrefetchDistance = 16;  // In records.

  void start_first_page();
  void pop_page();

  const VerdictTracker& tracker_;
  ReadUsage& usage_;
  StoryIndex story_index_;
  std::list<std::shared_ptr<const Page>> pages_;
  EventView first_event_;
  size_t first_event_index_ = 0;  // In the first page.
  size_t size_bytes_ = 0;
  size_t last_page_bytes_ = 0;
  bool allows_large_pages_ = false;
  bool has_delayed_read_ = false;  // The source held the frontier back until its last page arrived.
  bool was_evicted_ = false;
};

}  // namespace storylog
