#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "json/line_splitter.h"

namespace storylog {

// Splits a stream into the JSON texts of its events, in bounded memory. The stream is a JSON array if it starts with
// "[{" or "[]", apart from whitespace, and is JSON Lines otherwise. The line number of an array's element is its
// position, starting at 1. An array that is not closed ends with an error. The lines after an array are JSON Lines,
// whose numbers continue after the last position.
class EventSplitter {
 public:
  // With `is_raw`, the stream is always JSON Lines, because a payload may be an array.
  EventSplitter(size_t max_event_bytes, const LineSplitter::LineHandler& on_event, bool is_raw = false)
      : max_event_bytes_(max_event_bytes),
        on_event_(on_event),
        lines_(max_event_bytes, std::bind_front(&EventSplitter::handle_line, this)),
        state_(is_raw ? State::kLines : State::kDetecting) {}
  EventSplitter(const EventSplitter&) = delete;
  EventSplitter& operator=(const EventSplitter&) = delete;

  void add_bytes(std::string_view bytes);
  void finish_input();
  size_t get_buffer_bytes() const { return text_.capacity() + lines_.get_buffer_bytes(); }

 private:
  enum class State { kDetecting, kLines, kArray, kString, kEscape };

  void detect_format(char byte);
  void select_format(State state);
  void add_array_byte(char byte);
  void buffer_bytes(std::string_view bytes);
  void finish_element();
  void finish_array();
  void handle_line(uint64_t line_number, const Result<std::string_view>& line);

  size_t max_event_bytes_;
  LineSplitter::LineHandler on_event_;
  LineSplitter lines_;
  State state_;
  std::string text_;                 // The start of the stream while kDetecting, and then the current element.
  uint64_t element_size_bytes_ = 0;  // Includes the bytes beyond the limit, which are not buffered.
  uint64_t element_count_ = 0;
  uint64_t nesting_depth_ = 0;  // Within the current element.
  uint64_t line_number_offset_ = 0;
  bool has_array_ = false;
  bool follows_empty_array_ = false;  // If a line follows, "[]" was a bad first line instead of the whole input.
};

}  // namespace storylog
