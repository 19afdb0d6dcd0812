#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "storylog/timestamp.h"

namespace storylog::fault {

void write_varint(std::string& output, uint64_t value);
void write_bytes(std::string& output, std::string_view bytes);
// These consume a prefix of `input`, and throw if it is too short.
uint64_t read_varint(std::string_view& input);
std::string_view read_bytes(std::string_view& input);

// Encodes one field of consecutive records: an integer as its difference from the previous one, and a string as the
// length of the prefix that it shares with the previous one, followed by the rest.
class ColumnEncoder {
 public:
  void write_value(const std::string& value);
  void write_value(Timestamp value) { write_integer(get_nanoseconds(value)); }
  template <typename Integer>
  void write_value(Integer value) {
    write_integer(static_cast<uint64_t>(value));
  }

  const std::string& get_bytes() const { return bytes_; }

 private:
  void write_integer(uint64_t value);

  std::string bytes_;
  uint64_t previous_integer_ = 0;
  std::string previous_string_;
};

class ColumnDecoder {
 public:
  explicit ColumnDecoder(std::string bytes) : bytes_(std::move(bytes)), input_(bytes_) {}
  ColumnDecoder(const ColumnDecoder&) = delete;

  void read_value(std::string& value);
  void read_value(Timestamp& value) { value = make_timestamp(read_integer()); }
  template <typename Integer>
  void read_value(Integer& value) {
    value = static_cast<Integer>(read_integer());
  }

  bool has_values() const { return !input_.empty(); }

 private:
  uint64_t read_integer();

  std::string bytes_;
  std::string_view input_;
  uint64_t previous_integer_ = 0;
  std::string previous_string_;
};

}  // namespace storylog::fault
