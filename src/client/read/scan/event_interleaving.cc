#include "client/read/scan/event_interleaving.h"

#include <algorithm>

namespace storylog {
namespace {

struct InterleavedInput {
  Timestamp first_timestamp;
  PageBuffer* buffer = nullptr;
  const PageBuffer::Page* retained_page = nullptr;  // The last page of `buffer` that the batch owns.
};

bool is_later(const InterleavedInput& left, const InterleavedInput& right) {
  if (left.first_timestamp != right.first_timestamp) return left.first_timestamp > right.first_timestamp;
  return left.buffer->get_first_key() > right.buffer->get_first_key();
}

// Returns the size of the event.
size_t move_first_event(InterleavedInput& input, EventBatch& batch) {
  const auto& page = input.buffer->get_first_page();
  if (std::exchange(input.retained_page, page.get()) != page.get()) batch.buffers.push_back(page);
  const EventView& event = input.buffer->get_first_event();
  // Copying a temporary Event would take longer than the rest of the interleaving.
  Event& added = batch.events.emplace_back();
  added.timestamp = event.timestamp;
  added.story = page->story_path;
  added.operation_id = event.operation_id;
  added.kind = event.kind;
  added.run_id = event.run_id;
  added.payload = event.payload;
  if (event.occurred_at) added.occurred_at = *event.occurred_at;
  const size_t size_bytes = event.get_record_size();
  input.buffer->pop_event();
  return size_bytes;
}

}  // namespace

void interleave_events(const std::vector<PageBuffer*>& buffers, const OrderKey& frontier, size_t max_bytes,
                       EventBatch& batch) {
  const auto compare = [](const InterleavedInput& left, const InterleavedInput& right) {
    return is_later(left, right);
  };
  std::vector<InterleavedInput> heap;
  for (PageBuffer* buffer : buffers) {
    if (buffer->get_first_key() < frontier) heap.push_back({buffer->get_first_event().timestamp, buffer});
  }
  std::make_heap(heap.begin(), heap.end(), compare);

  for (size_t moved_bytes = 0; !heap.empty() && moved_bytes < max_bytes;) {
    std::pop_heap(heap.begin(), heap.end(), compare);
    InterleavedInput& input = heap.back();
    moved_bytes += move_first_event(input, batch);
    if (input.buffer->is_empty() || input.buffer->get_first_key() >= frontier) {
      heap.pop_back();
    } else {
      input.first_timestamp = input.buffer->get_first_event().timestamp;
      std::push_heap(heap.begin(), heap.end(), compare);
    }
  }
  for (PageBuffer* buffer : buffers) buffer->report_first_event();
}

std::vector<PageBuffer*> select_buffers(VerdictTracker& tracker, size_t max_bytes, OrderKey& frontier) {
  std::vector<PageBuffer*> buffers;
  size_t first_event_bytes = 0;
  for (VerdictTracker::Source& source : tracker.get_buffered_sources()) {
    auto& buffer = static_cast<PageBuffer&>(source);
    const Timestamp timestamp = buffer.get_first_event().timestamp;
    if (timestamp > frontier.timestamp) break;
    if (first_event_bytes >= max_bytes && timestamp > buffers.back()->get_first_event().timestamp) {
      frontier = {timestamp};
      break;
    }
    if (buffer.get_first_key() >= frontier) continue;
    buffers.push_back(&buffer);
    first_event_bytes += buffer.get_first_event().get_record_size();
  }
  return buffers;
}

}  // namespace storylog
