#pragma once

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "core/units.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

// Event records that are consumed from the front. A worker thread constructs it and finds the record boundaries,
// because walking the records on the event loop would cost a cache miss for each.
class RecordBuffer {
 public:
  RecordBuffer() = default;
  // Both require valid records.
  explicit RecordBuffer(std::string records) : RecordBuffer(SharedBytes(std::move(records))) {}
  explicit RecordBuffer(SharedBytes records) : records_(std::move(records)) {
    for (const EventView event : EventRecords(records_.view())) {
      record_ends_.push_back(event.payload.end() - records_.data());
    }
  }

  size_t get_size_bytes() const { return records_.size() - offset_; }
  std::string_view view_records() const { return records_.view().substr(offset_); }

  // Both require a remaining record.
  EventView get_first_event() const { return decode_event_record(records_.data() + offset_); }
  // Removes as many whole records as fit `max_bytes`, and at least one.
  SharedBytes take_records(size_t max_bytes) {
    const size_t max_end = offset_ + std::max(max_bytes, get_first_event().get_record_size());
    const size_t start = offset_;
    for (; taken_count_ < record_ends_.size() && record_ends_[taken_count_] <= max_end; ++taken_count_) {
      // A walk over the records would otherwise wait for one cache miss at a time.
      __builtin_prefetch(records_.data() + offset_);
      offset_ = record_ends_[taken_count_];
    }
    return records_.substr(start, offset_ - start);
  }

 private:
  SharedBytes records_;
  std::vector<size_t> record_ends_;
  size_t taken_count_ = 0;
  size_t offset_ = 0;
};

// Up to this record_bytes, decoding costs an event loop about as much as passing the job to a worker.
constexpr size_t kMaxEventLoopDecodeBytes = 64 * kKiB;

inline Result<RecordBuffer> decode_to_buffer(const BlockRead& read, std::string_view bytes, const SegmentQuery& query) {
  Result<std::string> records = decode_block_read(read, bytes, query);
  if (!records) return records.error();
  return RecordBuffer(std::move(*records));
}

}  // namespace storylog
