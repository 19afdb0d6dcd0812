#include "fault/history/column.h"

#include <algorithm>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

namespace storylog::fault {

void write_varint(std::string& output, uint64_t value) { protozero::add_varint_to_buffer(&output, value); }

void write_bytes(std::string& output, std::string_view bytes) {
  write_varint(output, bytes.size());
  output += bytes;
}

uint64_t read_varint(std::string_view& input) {
  const char* position = input.data();
  const uint64_t value = protozero::decode_varint(&position, input.data() + input.size());
  input.remove_prefix(position - input.data());
  return value;
}

std::string_view read_bytes(std::string_view& input) {
  const size_t size_bytes = read_varint(input);
  const std::string_view bytes = input.substr(0, size_bytes);
  input = input.substr(size_bytes);
  return bytes;
}

void ColumnEncoder::write_value(const std::string& value) {
  const size_t prefix_bytes = std::ranges::mismatch(value, previous_string_).in1 - value.begin();
  write_varint(bytes_, prefix_bytes);
  write_bytes(bytes_, std::string_view(value).substr(prefix_bytes));
  previous_string_ = value;
}

void ColumnEncoder::write_integer(uint64_t value) {
  write_varint(bytes_, protozero::encode_zigzag64(static_cast<int64_t>(value - previous_integer_)));
  previous_integer_ = value;
}

void ColumnDecoder::read_value(std::string& value) {
  previous_string_.resize(read_varint(input_));
  previous_string_ += read_bytes(input_);
  value = previous_string_;
}

uint64_t ColumnDecoder::read_integer() { return previous_integer_ += protozero::decode_zigzag64(read_varint(input_)); }

}  // namespace storylog::fault
