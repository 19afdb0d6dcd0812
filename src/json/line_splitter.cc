#include "json/line_splitter.h"

#include "core/format.h"

namespace storylog {

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

void clear_line_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxReusedLineBytes) buffer.shrink_to_fit();
}

void LineSplitter::add_bytes(std::string_view bytes) {
  for (size_t end = bytes.find('\n'); end != std::string_view::npos; end = bytes.find('\n')) {
    finish_line(bytes.substr(0, end));
    bytes.remove_prefix(end + 1);
  }
  buffer_bytes(bytes);
}

void LineSplitter::buffer_bytes(std::string_view bytes) {
  line_size_bytes_ += bytes.size();
  if (line_size_bytes_ <= max_line_bytes_) line_ += bytes;
}

void LineSplitter::finish_line(std::string_view suffix) {
  buffer_bytes(suffix);
  ++line_number_;
  const std::string_view line = remove_byte_order_mark(line_);
  if (line_size_bytes_ > max_line_bytes_) {
    on_line_(line_number_, make_error(ErrorCode::kInvalidArgument, "the line has {} bytes; the limit is {}",
                                      line_size_bytes_, max_line_bytes_));
  } else if (line.find_first_not_of(" \t\r") != std::string_view::npos) {
    on_line_(line_number_, line);
  }
  clear_line_buffer(line_);
  line_size_bytes_ = 0;
}

}  // namespace storylog
