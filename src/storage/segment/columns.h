// The encodings of the columns in blocks and run tables.
#pragma once

#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include <algorithm>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include "storylog/timestamp.h"

namespace storylog {

inline void append_varint(std::string& column, uint64_t value) { protozero::add_varint_to_buffer(&column, value); }

// Unsigned arithmetic wraps, so every pair of values has a representable difference.
inline void append_difference(std::string& column, uint64_t value, uint64_t base) {
  append_varint(column, protozero::encode_zigzag64(static_cast<int64_t>(value - base)));
}

inline void append_text(std::string& column, std::string_view text, std::string_view previous_text) {
  const size_t prefix_size = std::ranges::mismatch(text, previous_text).in1 - text.begin();
  append_varint(column, prefix_size);
  append_varint(column, text.size() - prefix_size);
  column.append(text.substr(prefix_size));
}

// Throws if the column ends early.
class ColumnReader {
 public:
  explicit ColumnReader(std::string_view column) : cursor_(column.begin()), end_(column.end()) {}

  bool is_at_end() const { return cursor_ == end_; }
  uint64_t read_varint() { return protozero::decode_varint(&cursor_, end_); }
  uint64_t read_difference(uint64_t base) { return base + protozero::decode_zigzag64(read_varint()); }
  Timestamp read_timestamp(Timestamp base) {
    return make_timestamp(static_cast<int64_t>(read_difference(get_nanoseconds(base))));
  }
  std::string_view read_bytes(uint64_t size_bytes) {
    if (size_bytes > static_cast<uint64_t>(end_ - cursor_)) throw std::out_of_range("a column ends early");
    return {std::exchange(cursor_, cursor_ + size_bytes), size_bytes};
  }

 private:
  const char* cursor_;
  const char* end_;
};

}  // namespace storylog
