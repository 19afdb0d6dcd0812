#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "core/units.h"
#include "storylog/result.h"

namespace storylog {

// A buffer that has held a longer line is freed, so that an idle stream holds little memory.
constexpr size_t kMaxReusedLineBytes = 16 * kKiB;

std::string_view remove_byte_order_mark(std::string_view text);
void clear_line_buffer(std::string& buffer);

// Splits a stream of JSON Lines in bounded memory. Omits blank lines, and a byte order mark at the start of a line.
class LineSplitter {
 public:
  // `line_number` starts at 1 and counts blank lines. `line` is kInvalidArgument if it exceeds the limit, and is
  // otherwise valid during the call.
  using LineHandler = std::function<void(uint64_t line_number, Result<std::string_view> line)>;

  LineSplitter(size_t max_line_bytes, LineHandler on_line)
      : max_line_bytes_(max_line_bytes), on_line_(std::move(on_line)) {}

  void add_bytes(std::string_view bytes);
  // Reports the last line, if the input does not end with a newline.
  void finish_input() { finish_line({}); }
  size_t get_buffer_bytes() const { return line_.capacity(); }

 private:
  void buffer_bytes(std::string_view bytes);
  void finish_line(std::string_view suffix);

  size_t max_line_bytes_;
  LineHandler on_line_;
  std::string line_;
  uint64_t line_size_bytes_ = 0;  // Includes the bytes beyond the limit, which are not buffered.
  uint64_t line_number_ = 0;
};

}  // namespace storylog
