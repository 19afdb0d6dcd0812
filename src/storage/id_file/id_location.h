// The entries of id sections and id files. docs/internals/formats/id-file.md is the specification.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "core/event_record.h"
#include "schema/id_record.h"

namespace storylog {

// Half of an id's fingerprint: 48 bits of the id's own hash, so that keys are uniform, then 16 of its routing hash.
using IdKey = uint64_t;

inline IdKey make_id_key(IdFingerprint fingerprint) { return fingerprint.low << 16 | fingerprint.high >> 48; }

struct IdLocation {
  IdKey key = 0;
  Timestamp timestamp;
  uint64_t fingerprint_remainder = 0;
  uint64_t content_checksum = 0;

  // A location of version 1 has only a key and a timestamp, so a match must be confirmed by reading the event.
  bool is_confirmed() const { return fingerprint_remainder != 0 || content_checksum != 0; }
  IdFingerprint get_fingerprint() const {
    return {key << 48 | fingerprint_remainder >> 16, fingerprint_remainder << 48 | key >> 16};
  }
  auto operator<=>(const IdLocation&) const = default;
};

inline IdLocation make_id_location(const IdRecord& record) {
  const IdFingerprint fingerprint = record.fingerprint;
  return {make_id_key(fingerprint), record.timestamp, fingerprint.high << 16 | fingerprint.low >> 48,
          record.content_checksum};
}

// Returns the locations of the events for which needs_id_record holds.
std::string build_id_section(std::span<const EventView> events);

// Appends the whole locations in `bytes`, which are concatenated id sections of either version.
void decode_id_sections(std::string_view bytes, std::vector<IdLocation>& locations);

}  // namespace storylog
