#include "core/operation_id.h"

#include <fmt/compile.h>

#include <charconv>

namespace storylog {
namespace {

constexpr size_t kTimeOffset = 1;
constexpr size_t kWriterOffset = 17;
constexpr size_t kCounterOffset = 33;
constexpr size_t kGeneratedIdBytes = 41;

bool is_generated_id(std::string_view operation_id) {
  // A first digit above 7 would be a negative time.
  if (operation_id.size() != kGeneratedIdBytes || operation_id[0] != '~' || operation_id[kTimeOffset] > '7')
    return false;
  // Counting without an early exit lets the compiler vectorize the loop.
  uint8_t digit_count = 0;
  for (size_t index = kTimeOffset; index < kGeneratedIdBytes; ++index) {
    const char digit = operation_id[index];
    digit_count += static_cast<uint8_t>((digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f'));
  }
  return digit_count == kGeneratedIdBytes - kTimeOffset;
}

template <typename Integer>
Integer parse_field(std::string_view operation_id, size_t offset) {
  Integer value = 0;
  std::from_chars(operation_id.data() + offset, operation_id.data() + offset + 2 * sizeof value, value, 16);
  return value;
}

std::string_view get_routing_key(std::string_view operation_id) {
  if (is_generated_id(operation_id)) return operation_id.substr(kWriterOffset, kCounterOffset - kWriterOffset);
  const size_t open_index = operation_id.find('{');
  const size_t close_index = operation_id.find('}', open_index);
  if (close_index == std::string_view::npos || close_index == open_index + 1) return operation_id;
  return operation_id.substr(open_index + 1, close_index - open_index - 1);
}

}  // namespace

std::string format_generated_id(const GeneratedId& id) {
  std::string text(kGeneratedIdBytes, '\0');
  fmt::format_to(text.data(), FMT_COMPILE("~{:016x}{:016x}{:08x}"), static_cast<uint64_t>(get_nanoseconds(id.time)),
                 id.writer.value, id.counter);
  return text;
}

std::optional<GeneratedId> parse_generated_id(std::string_view operation_id) {
  if (!is_generated_id(operation_id)) return std::nullopt;
  return GeneratedId{make_timestamp(parse_field<int64_t>(operation_id, kTimeOffset)),
                     WriterId{parse_field<uint64_t>(operation_id, kWriterOffset)},
                     parse_field<uint32_t>(operation_id, kCounterOffset)};
}

RoutingHash compute_routing_hash(std::string_view operation_id) {
  return compute_hash32(get_routing_key(operation_id));
}

IdFingerprint compute_id_fingerprint(std::string_view operation_id) {
  const Hash128 hash = compute_hash128(operation_id);
  return {uint64_t{compute_routing_hash(operation_id)} << 32 | hash.high >> 32, hash.low};
}

}  // namespace storylog
