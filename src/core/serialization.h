// Encodes plain structs in the Protocol Buffers wire format, for messages and stored records.
//
// A struct numbers its fields with STORYLOG_FIELDS. A decoder skips unknown numbers and leaves missing fields at their
// defaults, so a released struct may gain fields.
// A field is a value, or an optional, vector or map of values, whose default must be empty. A value is an integer,
// bool, double, enum, string, Duration, Timestamp, identifier, or a non-recursive struct without base classes.
// Enum values are not range-checked.
//
// Content that the previous release must not skip, erase or misread has a gate, which names the first cluster version
// in which it may be written. Readers are never gated.
// - A field: (number, name, version) in STORYLOG_FIELDS. It must be an optional, vector or map.
// - An enum value: `constexpr ClusterVersion get_value_gate(Enum)`, declared beside the enum.
// - A method or a stored struct: `static constexpr ClusterVersion kGate`.
// A struct that contains a gate at any depth compiles only with the functions that take the permitted version.
// Other structs are not inspected at run time.
#pragma once

#include <boost/pfr/tuple_size.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "core/fields.h"
#include "core/format.h"
#include "core/identifiers.h"

namespace storylog {
namespace serialization {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename Map>
struct MapEntry {
  typename Map::key_type key;
  typename Map::mapped_type value;

  STORYLOG_FIELDS((1, key), (2, value))
};

// protozero drops an empty nested message, which would remove an optional's value or a vector's element. Such a
// message gets a field with this number.
constexpr uint32_t kPlaceholderNumber = 2047;

// Calls visitor(number, name, field) for each field of `message`.
template <typename Message>
void visit_fields(Message& message, const auto& visitor) {
  using Struct = std::remove_const_t<Message>;
  if constexpr (!std::is_empty_v<Struct>) {
    constexpr auto& kNumbers = FieldTable<Struct>::kFieldNumbers;
    static_assert(std::size(kNumbers) == boost::pfr::tuple_size_v<Struct>, "STORYLOG_FIELDS must list every member");
    static_assert(std::ranges::adjacent_find(kNumbers, std::greater_equal()) == std::end(kNumbers) && kNumbers[0] > 0 &&
                      std::ranges::max(kNumbers) < kPlaceholderNumber,
                  "field numbers must ascend from 1 to at most 2046");
    FieldTable<Struct>::visit_fields(message, visitor);
  }
}

template <typename T>
void write_fields(protozero::pbf_writer& writer, const T& message);
template <typename T>
void read_fields(protozero::pbf_reader reader, T& message);

template <typename T>
void write_field(protozero::pbf_writer& writer, uint32_t number, const T& field) {
  if constexpr (kIsInstance<T, std::optional>) {
    if (field) write_field(writer, number, *field);
  } else if constexpr (kIsInstance<T, std::vector>) {
    for (const typename T::value_type& element : field) write_field(writer, number, element);
  } else if constexpr (kIsInstance<T, std::map>) {
    for (const auto& [key, value] : field) write_field(writer, number, MapEntry<T>{key, value});
  } else if constexpr (kIsInstance<T, Identifier>) {
    writer.add_uint64(number, field.value);
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    writer.add_sint64(number, get_nanoseconds(field));
  } else if constexpr (std::is_same_v<T, Duration>) {
    writer.add_sint64(number, field.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.add_bytes(number, field);
  } else if constexpr (std::is_same_v<T, double>) {
    writer.add_double(number, field);
  } else if constexpr (std::is_signed_v<T>) {
    writer.add_sint64(number, field);
  } else if constexpr (std::is_scalar_v<T>) {
    writer.add_uint64(number, static_cast<uint64_t>(field));
  } else {
    protozero::pbf_writer nested_writer(writer, number);
    write_fields(nested_writer, field);
  }
}

template <typename T>
bool is_omitted(const T& field) {
  if constexpr (kIsInstance<T, std::optional>) return !field;
  if constexpr (kIsInstance<T, std::vector> || kIsInstance<T, std::map>) return field.empty();
  return false;
}

template <typename T>
void write_fields(protozero::pbf_writer& writer, const T& message) {
  bool is_empty = true;
  visit_fields(message, [&](uint32_t number, const char* /*name*/, const auto& field) {
    write_field(writer, number, field);
    is_empty = is_empty && is_omitted(field);
  });
  if (is_empty) writer.add_bool(kPlaceholderNumber, true);
}

inline protozero::pbf_reader& require_wire_type(protozero::pbf_reader& reader, protozero::pbf_wire_type expected) {
  if (reader.wire_type() != expected) throw std::invalid_argument("a field has the wrong wire type");
  return reader;
}

template <typename T>
void read_field(protozero::pbf_reader& reader, T& field) {
  using WireType = protozero::pbf_wire_type;
  if constexpr (kIsInstance<T, std::optional>) {
    field = typename T::value_type{};
    read_field(reader, *field);
  } else if constexpr (kIsInstance<T, std::vector>) {
    read_field(reader, field.emplace_back());
  } else if constexpr (kIsInstance<T, std::map>) {
    MapEntry<T> entry{};
    read_field(reader, entry);
    field.insert_or_assign(std::move(entry.key), std::move(entry.value));
  } else if constexpr (kIsInstance<T, Identifier>) {
    read_field(reader, field.value);
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    field = make_timestamp(require_wire_type(reader, WireType::varint).get_sint64());
  } else if constexpr (std::is_same_v<T, std::string>) {
    field = require_wire_type(reader, WireType::length_delimited).get_bytes();
  } else if constexpr (std::is_same_v<T, double>) {
    field = require_wire_type(reader, WireType::fixed64).get_double();
  } else if constexpr (std::is_signed_v<T> || std::is_same_v<T, Duration>) {
    field = static_cast<T>(require_wire_type(reader, WireType::varint).get_sint64());
  } else if constexpr (std::is_scalar_v<T>) {
    field = static_cast<T>(require_wire_type(reader, WireType::varint).get_uint64());
  } else {
    read_fields(require_wire_type(reader, WireType::length_delimited).get_message(), field);
  }
}

template <typename T>
void read_fields(protozero::pbf_reader reader, T& message) {
  while (reader.next()) {
    const uint32_t encoded_number = reader.tag();
    bool is_known = false;
    visit_fields(message, [&](uint32_t number, const char* /*name*/, auto& field) {
      if (number != encoded_number) return;
      is_known = true;
      read_field(reader, field);
    });
    if (!is_known) reader.skip();
  }
}

template <typename T>
using FieldListOf = decltype(FieldTable<T>::list_field_types(std::declval<T&>()));

template <typename T>
constexpr bool kIsContainer = kIsInstance<T, std::optional> || kIsInstance<T, std::vector> || kIsInstance<T, std::map>;

template <typename T>
constexpr bool kIsStruct =
    std::is_class_v<T> && !kIsContainer<T> && !kIsInstance<T, Identifier> && !std::is_same_v<T, Timestamp> &&
    !std::is_same_v<T, Duration> && !std::is_same_v<T, std::string>;

template <typename T>
constexpr ClusterVersion get_struct_gate() {
  if constexpr (requires { T::kGate; }) return T::kGate;
  return kBaseClusterVersion;
}

template <typename T>
constexpr ClusterVersion find_highest_gate();

// The highest version that any value of T can need.
template <typename T>
constexpr ClusterVersion kHighestGate = find_highest_gate<T>();

template <typename T>
constexpr bool kHasGate = kHighestGate<T> > kBaseClusterVersion;

template <typename... Types, ClusterVersion... kGates>
constexpr ClusterVersion find_highest_field_gate(FieldList<void, FieldType<Types, kGates>...> /*fields*/) {
  static_assert(((kGates == kBaseClusterVersion || kIsContainer<Types>)&&...),
                "a gated field must be able to be empty");
  return std::max({kGates..., kHighestGate<Types>...});
}

template <typename... Types, ClusterVersion... kGates>
constexpr std::array<ClusterVersion, sizeof...(kGates)> list_field_gates(
    FieldList<void, FieldType<Types, kGates>...> /*fields*/) {
  return {kGates...};
}

template <typename T>
constexpr ClusterVersion find_highest_gate() {
  ClusterVersion gate = get_struct_gate<T>();
  if constexpr (kIsInstance<T, std::map>) {
    gate = kHighestGate<MapEntry<T>>;
  } else if constexpr (kIsContainer<T>) {
    gate = kHighestGate<typename T::value_type>;
  } else if constexpr (std::is_enum_v<T>) {
    if constexpr (requires { get_value_gate(T{}); }) {
      static_assert(sizeof(T) == 1, "an enum with gates must have one byte");
      for (int value = 0; value <= UINT8_MAX; ++value) gate = std::max(gate, get_value_gate(static_cast<T>(value)));
    }
  } else if constexpr (kIsStruct<T> && !std::is_empty_v<T>) {
    gate = std::max(gate, find_highest_field_gate(FieldListOf<T>{}));
  }
  return gate;
}

// Ignores the gates, so the caller must check get_required_version. The encoding follows `prefix`.
template <typename T>
std::string encode_message(const T& message, std::string prefix = {}) {
  constexpr size_t kTypicalSizeBytes = 112;
  prefix.reserve(kTypicalSizeBytes);
  protozero::pbf_writer writer(prefix);
  write_fields(writer, message);
  return prefix;
}

}  // namespace serialization

// Returns the lowest cluster version in which `value` may be written.
template <typename T>
constexpr ClusterVersion get_required_version([[maybe_unused]] const T& value) {
  ClusterVersion version = serialization::get_struct_gate<T>();
  if constexpr (!serialization::kHasGate<T> || std::is_empty_v<T>) {
    return version;
  } else if constexpr (std::is_enum_v<T>) {
    return get_value_gate(value);
  } else if constexpr (serialization::kIsInstance<T, std::optional>) {
    return value ? get_required_version(*value) : version;
  } else if constexpr (serialization::kIsInstance<T, std::vector>) {
    for (const auto& element : value) version = std::max(version, get_required_version(element));
    return version;
  } else if constexpr (serialization::kIsInstance<T, std::map>) {
    for (const auto& [key, element] : value)
      version = std::max({version, get_required_version(key), get_required_version(element)});
    return version;
  } else {
    const auto gates = serialization::list_field_gates(serialization::FieldListOf<T>{});
    size_t index = 0;
    serialization::visit_fields(value, [&](uint32_t /*number*/, const char* /*name*/, const auto& field) {
      if (!serialization::is_omitted(field)) version = std::max({version, gates[index], get_required_version(field)});
      ++index;
    });
    return version;
  }
}

// The gate. Returns kUnavailable if `required` is above `permitted`: a node learns of a finalized upgrade a moment
// after its peers, whose content it may have to pass on.
inline Result<void> check_version_gate(ClusterVersion required, ClusterVersion permitted) {
  if (required <= permitted) return {};
  return make_error(ErrorCode::kUnavailable, "the content needs cluster_version={}, but version {} is in effect",
                    required, permitted);
}

template <typename T>
std::string serialize(const T& message) {
  static_assert(!serialization::kHasGate<T>, "a struct with a gate needs the permitted version");
  return serialization::encode_message(message);
}

template <typename T>
Result<std::string> serialize(const T& message, ClusterVersion permitted) {
  if (auto open = check_version_gate(get_required_version(message), permitted); !open) return open.error();
  return serialization::encode_message(message);
}

// Safe on untrusted input. Returns kInvalidArgument if `bytes` is not an encoded T. Truncation at a field
// boundary is not detected; the enclosing frame or file supplies the size and checksum.
template <typename T>
Result<T> deserialize(std::string_view bytes) {
  try {
    T message{};
    serialization::read_fields(protozero::pbf_reader(bytes.data(), bytes.size()), message);
    return message;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "malformed message of {} bytes: {}", bytes.size(), exception.what());
  }
}

// Encodes a value for storage: one byte with T::kFormatVersion, then the serialized value.
template <typename T>
std::string serialize_versioned(const T& value) {
  static_assert(!serialization::kHasGate<T>, "a struct with a gate needs the permitted version");
  return serialization::encode_message(value, std::string(1, static_cast<char>(T::kFormatVersion)));
}

// The first byte of a value with gated content is the version that it needs, so earlier releases refuse it. When a gate
// is deleted, T::kFormatVersion must therefore rise to it.
template <typename T>
Result<std::string> serialize_versioned(const T& value, ClusterVersion permitted) {
  const ClusterVersion required = get_required_version(value);
  if (auto open = check_version_gate(required, permitted); !open) return open.error();
  const uint8_t version = required > kBaseClusterVersion ? required : T::kFormatVersion;
  return serialization::encode_message(value, std::string(1, static_cast<char>(version)));
}

// Accepts the versions up to T::kFormatVersion or the highest gate, so raising either only excludes earlier releases.
// A higher one is kIncompatibleVersion.
template <typename T>
Result<T> deserialize_versioned(std::string_view bytes) {
  constexpr int kNewestVersion = serialization::kHasGate<T> ? serialization::kHighestGate<T> : T::kFormatVersion;
  const int version = bytes.empty() ? 0 : static_cast<uint8_t>(bytes.front());
  if (version == 0 || version > kNewestVersion) {
    return make_error(version == 0 ? ErrorCode::kInvalidArgument : ErrorCode::kIncompatibleVersion,
                      "record has format_version={}, expected {}{}", version, kNewestVersion,
                      version == 0 ? "" : "; it needs a newer release");
  }
  return deserialize<T>(bytes.substr(1));
}

}  // namespace storylog
