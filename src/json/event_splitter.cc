#include "json/event_splitter.h"

#include <algorithm>
#include <utility>

#include "core/format.h"

namespace storylog {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::string_view kWhitespaceAndByteOrderMark = " \t\r\n\xEF\xBB\xBF";
constexpr size_t kMaxDetectionBytes = 1024;
constexpr auto kIsStructuralByte = [](char byte) {
  return byte == '"' || byte == '\\' || byte == ',' || byte == '[' || byte == ']' || byte == '{' || byte == '}';
};

}  // namespace

void EventSplitter::add_bytes(std::string_view bytes) {
  for (; state_ == State::kDetecting && !bytes.empty(); bytes.remove_prefix(1)) detect_format(bytes.front());
  while (!bytes.empty()) {
    if (state_ == State::kLines) return lines_.add_bytes(bytes);
    if (state_ == State::kString || state_ == State::kArray) {
      const size_t size_bytes = std::ranges::find_if(bytes, kIsStructuralByte) - bytes.begin();
      buffer_bytes(bytes.substr(0, size_bytes));
      bytes.remove_prefix(size_bytes);
      if (bytes.empty()) return;
    }
    add_array_byte(bytes.front());
    bytes.remove_prefix(1);
  }
}

void EventSplitter::finish_input() {
  if (state_ == State::kDetecting) select_format(State::kLines);
  if (state_ == State::kLines) return lines_.finish_input();
  finish_element();
  on_event_(element_count_ + 1, Error{ErrorCode::kInvalidArgument, "the input ends before the ']' of its array"});
}

void EventSplitter::detect_format(char byte) {
  text_ += byte;
  if (text_.size() > kMaxDetectionBytes) return select_format(State::kLines);
  const size_t start = text_.find_first_not_of(kWhitespaceAndByteOrderMark);
  if (start == std::string::npos) return;
  if (text_[start] != '[') return select_format(State::kLines);
  if (text_.find_first_not_of(kWhitespace, start + 1) == std::string::npos) return;
  if (byte != '{' && byte != ']') return select_format(State::kLines);
  text_ = byte;
  select_format(State::kArray);
}

void EventSplitter::select_format(State state) {
  state_ = state;
  const std::string prefix = std::exchange(text_, {});
  state == State::kLines ? lines_.add_bytes(prefix) : add_array_byte(prefix.front());
}

void EventSplitter::add_array_byte(char byte) {
  if (state_ == State::kString) {
    if (byte == '"') state_ = State::kArray;
    if (byte == '\\') state_ = State::kEscape;
  } else if (state_ == State::kEscape || (state_ == State::kArray && byte == '"')) {
    state_ = State::kString;
  } else if (nesting_depth_ == 0 && (byte == ',' || byte == ']')) {
    return byte == ']' ? finish_array() : finish_element();
  } else if (byte == '{' || byte == '[') {
    ++nesting_depth_;
  } else if (nesting_depth_ > 0 && (byte == '}' || byte == ']')) {
    --nesting_depth_;
  }
  buffer_bytes({&byte, 1});
}

void EventSplitter::buffer_bytes(std::string_view bytes) {
  element_size_bytes_ += bytes.size();
  if (element_size_bytes_ <= max_event_bytes_) text_ += bytes;
}

void EventSplitter::finish_element() {
  if (element_size_bytes_ > max_event_bytes_) {
    on_event_(++element_count_, make_error(ErrorCode::kInvalidArgument, "the element has {} bytes; the limit is {}",
                                           element_size_bytes_, max_event_bytes_));
  } else if (text_.find_first_not_of(kWhitespace) != std::string::npos) {
    on_event_(++element_count_, std::string_view(text_));
  }
  clear_line_buffer(text_);
  element_size_bytes_ = 0;
}

void EventSplitter::finish_array() {
  finish_element();
  state_ = State::kLines;
  has_array_ = true;
  follows_empty_array_ = element_count_ == 0;
  line_number_offset_ = follows_empty_array_ ? 0 : element_count_ - 1;
}

void EventSplitter::handle_line(uint64_t line_number, const Result<std::string_view>& line) {
  const bool is_first_after_empty_array = std::exchange(follows_empty_array_, false);
  if (has_array_ && line_number == 1) {
    line_number_offset_ = element_count_;
    return on_event_(element_count_ + 1,
                     Error{ErrorCode::kInvalidArgument, "text follows the ']' of the array, and was not appended"});
  }
  if (is_first_after_empty_array) on_event_(1, Error{ErrorCode::kInvalidArgument, "the line is an empty array"});
  on_event_(line_number_offset_ + line_number, line);
}

}  // namespace storylog
