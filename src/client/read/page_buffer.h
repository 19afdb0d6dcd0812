#pragma once

#include <list>
#include <memory>
#include <string>

#include "client/read/read_context.h"

namespace storylog {

// The events that one source has fetched and the merge has not consumed, and the position at which fetching continues.
// It decides when and how much the source may fetch, so that all buffers of a read stay within one memory budget.
class PageBuffer {
 public:
  struct Page {
    std::string story_path;
    SharedBytes records;
  };

  PageBuffer(ReadContext& context, StoryPosition position);
  PageBuffer(const PageBuffer&) = delete;
  PageBuffer& operator=(const PageBuffer&) = delete;
  ~PageBuffer();

  // Every matching event of the source below this position is buffered, consumed or skipped.
  const StoryPosition& get_fetch_position() const { return fetch_position_; }
  bool should_fetch() const;
  uint32_t get_page_size_bytes() const;
  // Raises the default page size to the maximum. For a source whose pages arrive compressed: they are no larger on the
  // network, and their round trip includes the decompression.
  void allow_large_pages() { allows_large_pages_ = true; }

  // Adds the events in [fetch position, `next_position`). Fails if `records` is malformed.
  Result<void> append_page(const std::string& story_path, SharedBytes records, const StoryPosition& next_position);
  // Raises the fetch position to `end`.
  void append_empty_range(Timestamp end);
  // Discards the events below `timestamp`, and raises the fetch position to it.
  void skip_to(Timestamp timestamp);
  // If the read exceeds its budget and the merge cannot use these events yet, discards them, to be fetched again.
  // Returns whether it did, which lowers the fetch position.
  bool evict_if_over_budget();

  bool is_empty() const { return pages_.empty(); }
  // These require a non-empty buffer.
  const EventView& get_first_event() const { return first_event_; }
  const std::shared_ptr<const Page>& get_first_page() const { return pages_.front(); }
  OrderKey get_first_key() const {
    return {first_event_.timestamp, pages_.front()->story_path, first_event_.operation_id};
  }
  void pop_event() {
    const char* next_record = first_event_.payload.end();
    if (next_record == pages_.front()->records.view().end()) return pop_page();
    first_event_ = decode_event_record(next_record);
  }

 private:
  void pop_page();
  bool has_spare_budget() const;

  ReadContext& context_;
  StoryPosition fetch_position_;
  std::list<std::shared_ptr<const Page>> pages_;
  EventView first_event_;
  size_t size_bytes_ = 0;
  size_t last_page_bytes_ = 0;
  bool allows_large_pages_ = false;
  bool was_evicted_ = false;
};

}  // namespace storylog
