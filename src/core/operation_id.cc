#include "core/operation_id.h"

#include <algorithm>

#include "core/bytes.h"
#include "core/repeat_byte.h"

namespace storylog {
namespace {

constexpr size_t kTimeOffset = 1;
constexpr size_t kWriterOffset = 17;
constexpr size_t kCounterOffset = 33;
constexpr size_t kGeneratedIdBytes = 41;

constexpr size_t kDigitsPerWord = sizeof(uint64_t);

// Leaders and mergers parse every id. Random digits defeat branch prediction, so eight are handled at once instead.
uint64_t convert_digits_to_nibbles(uint64_t digits) {
  return ((digits & repeat_byte(0x0f)) + 9 * (digits >> 6 & repeat_byte(1))) & repeat_byte(0x0f);
}

uint64_t convert_nibbles_to_digits(uint64_t nibbles) {
  const uint64_t is_letter = (nibbles + repeat_byte(6)) >> 4 & repeat_byte(1);
  return nibbles + repeat_byte('0') + ('a' - '0' - 10) * is_letter;
}

template <typename Integer>
Integer parse_field(std::string_view operation_id, size_t offset) {
  uint64_t value = 0;
  for (const size_t end_offset = offset + 2 * sizeof(Integer); offset < end_offset; offset += kDigitsPerWord) {
    uint64_t bits = __builtin_bswap64(convert_digits_to_nibbles(load_value<uint64_t>(&operation_id[offset])));
    bits = (bits | bits >> 4) & 0x00ff00ff00ff00ff;
    bits = (bits | bits >> 8) & 0x0000ffff0000ffff;
    value = value << 32 | static_cast<uint32_t>(bits | bits >> 16);
  }
  return static_cast<Integer>(value);
}

template <typename Integer>
void format_field(std::string& operation_id, size_t offset, Integer value) {
  for (int shift = 8 * sizeof(Integer) - 32; shift >= 0; shift -= 32, offset += kDigitsPerWord) {
    uint64_t bits = static_cast<uint32_t>(value >> shift);
    bits = (bits | bits << 16) & 0x0000ffff0000ffff;
    bits = (bits | bits << 8) & 0x00ff00ff00ff00ff;
    const uint64_t digits = convert_nibbles_to_digits(__builtin_bswap64((bits | bits << 4) & repeat_byte(0x0f)));
    view_bytes(digits).copy(&operation_id[offset], kDigitsPerWord);
  }
}

std::string_view remove_low_counter_digits(std::string_view operation_id) {
  constexpr size_t kMaxDigitCount = 3;
  const size_t min_size = operation_id.size() - std::min(operation_id.size(), kMaxDigitCount);
  while (operation_id.size() > min_size && operation_id.back() >= '0' && operation_id.back() <= '9') {
    operation_id.remove_suffix(1);
  }
  return operation_id;
}

std::string_view get_routing_key(std::string_view operation_id) {
  if (is_generated_id(operation_id)) return operation_id.substr(kWriterOffset, kCounterOffset - kWriterOffset);
  const size_t open_index = operation_id.find('{');
  const size_t close_index = operation_id.find('}', open_index);
  if (close_index == std::string_view::npos || close_index == open_index + 1) {
    return remove_low_counter_digits(operation_id);
  }
  return operation_id.substr(open_index + 1, close_index - open_index - 1);
}

}  // namespace

std::string format_generated_id(const GeneratedId& id) {
  std::string text(kGeneratedIdBytes, '~');
  format_field(text, kTimeOffset, static_cast<uint64_t>(get_nanoseconds(id.time)));
  format_field(text, kWriterOffset, id.writer.value);
  format_field(text, kCounterOffset, id.counter);
  return text;
}

bool is_generated_id(std::string_view operation_id) {
  // A first digit above 7 would be a negative time.
  if (operation_id.size() != kGeneratedIdBytes || operation_id[0] != '~' || operation_id[kTimeOffset] > '7')
    return false;
  for (size_t offset = kTimeOffset; offset < kGeneratedIdBytes; offset += kDigitsPerWord) {
    const auto digits = load_value<uint64_t>(&operation_id[offset]);
    if (convert_nibbles_to_digits(convert_digits_to_nibbles(digits)) != digits) return false;
  }
  return true;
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

RoutingHash compute_writer_hash(WriterId writer) {
  return compute_routing_hash(format_generated_id({.writer = writer}));
}

// The lowest bits select a hash table's bucket. They are consecutive for the ids that one writer generates within a
// second, so that a batch touches few cache lines.
IdFingerprint compute_id_fingerprint(std::string_view operation_id) {
  Hash128 hash = compute_hash128(operation_id);
  if (const std::optional<GeneratedId> id = parse_generated_id(operation_id)) {
    constexpr uint64_t kSequentialMask = 0xffffff;
    const uint64_t base = compute_hash64(view_bytes(get_nanoseconds(id->time) >> 30), id->writer.value);
    hash.low = (hash.low & ~kSequentialMask) | ((base + id->counter) & kSequentialMask);
  }
  return {uint64_t{compute_routing_hash(operation_id)} << 32 | hash.high >> 32, hash.low};
}

}  // namespace storylog
