#include "fault/history/content.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <bit>
#include <charconv>

namespace storylog::fault {
namespace {

constexpr size_t kMaxTypicalBytes = 2000;
constexpr size_t kMaxLargeBytes = 256 << 10;

uint64_t hash_integer(uint64_t value) { return XXH3_64bits(&value, sizeof(value)); }

// Payloads are substrings of this sequence of 8-byte words.
std::string_view get_corpus() {
  static const std::string corpus = [] {
    std::string bytes;
    while (bytes.size() < 2 * kMaxLargeBytes) {
      const uint64_t word = hash_integer(hash_integer(bytes.size()) % 64);
      bytes.append(reinterpret_cast<const char*>(&word), sizeof(word));
    }
    return bytes;
  }();
  return corpus;
}

}  // namespace

std::string format_run_id(int64_t run_key) { return fmt::format("run-{:x}", run_key); }

std::string_view get_kind(ContentId content_id) {
  const uint64_t percentile = hash_integer(content_id) % 100;
  if (percentile == 0) return "crash";
  return percentile < 20 ? "checkpoint" : "probe";
}

std::string format_content_id(ContentId content_id) { return fmt::format("#{:016x}", content_id); }

ContentId parse_content_id(std::string_view text) {
  const size_t offset = text.find('#');
  if (offset == std::string_view::npos) return 0;
  const std::string_view digits = text.substr(offset + 1, 16);
  ContentId content_id = 0;
  std::from_chars(digits.begin(), digits.end(), content_id, 16);
  return content_id;
}

Content make_content(ContentId content_id) {
  const uint64_t hash = hash_integer(~content_id);
  const size_t size_bytes = (hash >> 20) % (hash % 4999 == 0 ? kMaxLargeBytes : kMaxTypicalBytes);
  std::string payload = format_content_id(content_id);
  payload += get_corpus().substr((hash >> 40) % kMaxLargeBytes, size_bytes);
  return {get_kind(content_id), format_run_id(get_run_key(content_id)), std::move(payload)};
}

uint64_t hash_event(const Event& event) {
  uint64_t hash = hash_integer(get_nanoseconds(event.timestamp));
  for (std::string_view field : {event.story, event.operation_id, event.kind, event.run_id}) {
    hash = XXH3_64bits_withSeed(field.data(), field.size(), hash);
  }
  if (event.kind == "claim") return hash_integer(hash ^ parse_content_id(event.payload));
  return hash_integer(hash ^ XXH3_64bits(event.payload.data(), event.payload.size()));
}

void Digest::add_event(uint64_t event_hash) {
  ++event_count;
  set_hash += event_hash;
  sequence_hash = (std::rotl(sequence_hash, 23) ^ event_hash) * 0x9e3779b97f4a7c15;
}

}  // namespace storylog::fault
