#pragma once

#include <protozero/pbf_reader.hpp>

#include <string_view>

#include "http/otlp/schema.h"

namespace storylog::http::otlp {

// Iterates over the fields of a message. Every function throws a protozero::exception if the message is malformed.
class ProtobufReader {
 public:
  using WireType = protozero::pbf_wire_type;

  explicit ProtobufReader(std::string_view message) : reader_(message.data(), message.size()) {}

  // Skips the current field unless it was read.
  bool advance_field() {
    if (is_unread_) reader_.skip();
    return is_unread_ = reader_.next();
  }
  FieldNumber get_number() const { return reader_.tag(); }

  std::string_view read_bytes() {
    const protozero::data_view bytes = start_read(WireType::length_delimited).get_view();
    return {bytes.data(), bytes.size()};
  }
  int64_t read_integer() { return start_read(WireType::varint).get_int64(); }
  uint64_t read_fixed64() { return start_read(WireType::fixed64).get_fixed64(); }
  double read_double() { return start_read(WireType::fixed64).get_double(); }

 private:
  // protozero only asserts the wire type.
  protozero::pbf_reader& start_read(WireType wire_type) {
    if (!reader_.has_wire_type(wire_type)) throw protozero::unknown_pbf_wire_type_exception();
    is_unread_ = false;
    return reader_;
  }

  protozero::pbf_reader reader_;
  bool is_unread_ = false;
};

// Returns the last value of a length-delimited field, or an empty string.
inline std::string_view find_bytes(std::string_view message, FieldNumber number) {
  std::string_view bytes;
  for (ProtobufReader reader(message); reader.advance_field();) {
    if (reader.get_number() == number) bytes = reader.read_bytes();
  }
  return bytes;
}

// Calls `function` with each value of a repeated, length-delimited field.
void for_each_value(std::string_view message, FieldNumber number, const auto& function) {
  for (ProtobufReader reader(message); reader.advance_field();) {
    if (reader.get_number() == number) function(reader.read_bytes());
  }
}

}  // namespace storylog::http::otlp
