// Properties of an operation id. Each is a function of the id's bytes alone and must never change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/fields.h"
#include "core/hash.h"
#include "core/identifiers.h"
#include "storylog/timestamp.h"

namespace storylog {

// The text form is '~' followed by 16, 16 and 8 lowercase hexadecimal digits. Every other id is caller-chosen.
struct GeneratedId {
  Timestamp time;  // The client's estimate of the cluster time when it generated the id.
  WriterId writer;
  uint32_t counter = 0;
};

std::string format_generated_id(const GeneratedId& id);
bool is_generated_id(std::string_view operation_id);
std::optional<GeneratedId> parse_generated_id(std::string_view operation_id);

// Selects the shard of an event.
using RoutingHash = uint32_t;

// Hashes the writer id of a generated id; otherwise the text between the first '{' and the next '}' if that is
// not empty; otherwise the id without up to three trailing decimal digits. Ids that end in a counter therefore change
// their shard, which costs an ordered writer a round trip, only once in 1,000 events.
RoutingHash compute_routing_hash(std::string_view operation_id);
// Equals the routing hash of the ids that `writer` generates.
RoutingHash compute_writer_hash(WriterId writer);

// Identifies an id within its story: 32 bits of routing hash, then 96 bits of a hash of the whole id.
// Fingerprints therefore sort by routing hash.
using IdFingerprint = Hash128;

IdFingerprint compute_id_fingerprint(std::string_view operation_id);
inline RoutingHash get_routing_hash(IdFingerprint fingerprint) {
  return static_cast<RoutingHash>(fingerprint.high >> 32);
}

// An inclusive range of routing hashes. The default is the whole hash space.
struct HashRange {
  RoutingHash first = 0;
  RoutingHash last = UINT32_MAX;

  bool contains(RoutingHash hash) const { return first <= hash && hash <= last; }
  bool overlaps(HashRange other) const { return first <= other.last && other.first <= last; }
  auto operator<=>(const HashRange&) const = default;

  STORYLOG_FIELDS((1, first), (2, last))
};

}  // namespace storylog
