#include "storage/segment/window_decoder.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {

WindowDecoder::WindowDecoder(const BlockRead& read, SegmentQuery query) : query_(std::move(query)) {
  for (BlockRead& part : split_oversized_reads({read})) parts_.push_back({std::move(part)});
}

void WindowDecoder::start_window(StoryPosition start) {
  start_ = std::move(start);
  end_.reset();
  runs_.clear();
  size_bytes_ = 0;
  part_index_ = 0;
  skip_unneeded_parts();
}

void WindowDecoder::skip_unneeded_parts() {
  const auto is_unneeded = [this](const Part& part) { return part.last < start_ || (end_ && part.first >= *end_); };
  while (part_index_ < parts_.size() && is_unneeded(parts_[part_index_])) ++part_index_;
}

Result<void> WindowDecoder::add_part(std::string_view bytes) {
  Part& part = parts_.at(part_index_);
  const Result<std::string> records = decode_block_read(part.read, bytes, query_);
  if (!records) return records.error();
  std::string run;
  EventView last_event{Timestamp::min()};
  for (const EventView event : EventRecords(*records)) {
    last_event = event;
    if (!is_before(event, start_) && (!end_ || is_before(event, *end_))) append_event_record(run, event);
  }
  if (!records->empty()) part.first = get_position_before(decode_event_record(records->data()));
  part.last = get_position_before(last_event);
  size_bytes_ += run.size();
  runs_.push_back(std::move(run));
  if (size_bytes_ > kWindowBytes + kWindowBytes / 2) merge_runs();
  ++part_index_;
  skip_unneeded_parts();
  return {};
}

void WindowDecoder::merge_runs() {
  std::vector<EventView> events;
  for (const std::string& run : runs_) {
    const auto previous_count = static_cast<std::ptrdiff_t>(events.size());
    for (const EventView event : EventRecords(run)) events.push_back(event);
    std::inplace_merge(events.begin(), events.begin() + previous_count, events.end(),
                       [](const EventView& left, const EventView& right) { return is_before(left, right); });
  }
  std::string records;
  records.reserve(std::min(size_bytes_, kWindowBytes));
  for (const EventView& event : events) {
    if (records.size() + event.get_record_size() > kWindowBytes) {
      end_ = get_position_before(event);
      break;
    }
    append_event_record(records, event);
  }
  size_bytes_ = records.size();
  runs_.clear();
  runs_.push_back(std::move(records));
}

RecordWindow WindowDecoder::take_window() {
  STORYLOG_CHECK(get_next_part() == nullptr);
  merge_runs();
  return {RecordBuffer(std::move(std::exchange(runs_, {}).front())), end_};
}

}  // namespace storylog
