#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/segment/record_buffer.h"

namespace storylog {

// Consecutive events of a BlockRead.
struct RecordWindow {
  RecordBuffer records;
  std::optional<StoryPosition> next_position;  // Present if the read has later events.
};

// Decodes an oversized BlockRead in story order, one window at a time, in bounded memory. Performs no I/O.
//
// The blocks are sorted by kind and run id, so any of them may hold the next event. The first window therefore needs
// all parts of the read, and each later one the parts whose events overlap it.
class WindowDecoder {
 public:
  static constexpr size_t kWindowBytes = 16 * kMiB;

  WindowDecoder(const BlockRead& read, SegmentQuery query);

  // Discards the current window. Requires that `start` is not before the query's start.
  void start_window(StoryPosition start);
  // Returns null if the window is complete.
  const BlockRead* get_next_part() const { return part_index_ < parts_.size() ? &parts_[part_index_].read : nullptr; }
  // `bytes` is the concatenation of the ranges of get_next_part(). An error changes nothing.
  Result<void> add_part(std::string_view bytes);
  // Requires a complete window.
  RecordWindow take_window();

 private:
  struct Part {
    BlockRead read;
    // Bounds of the positions of its selected events. They are exact once it has been decoded.
    StoryPosition first{Timestamp::min()};
    StoryPosition last{Timestamp::max()};
  };

  void skip_unneeded_parts();
  // Joins `runs_` into one, and lowers `end_` until it fits a window.
  void merge_runs();

  const SegmentQuery query_;
  std::vector<Part> parts_;
  size_t part_index_ = 0;
  StoryPosition start_;
  std::optional<StoryPosition> end_;
  std::vector<std::string> runs_;  // The events in [start_, end_) of the added parts. Each run is in story order.
  size_t size_bytes_ = 0;
};

}  // namespace storylog
