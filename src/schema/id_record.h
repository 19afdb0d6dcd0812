#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "core/fields.h"
#include "core/operation_id.h"
#include "core/units.h"

namespace storylog {

// The content_checksum of an id whose event, if it exists, lies in an unreadable range from `timestamp` on.
constexpr uint64_t kLostContentChecksum = UINT64_MAX;

// What a retry needs to know about the event that holds an operation id.
struct IdRecord {
  IdFingerprint fingerprint;
  Timestamp timestamp;
  uint64_t content_checksum = 0;

  bool operator==(const IdRecord&) const = default;

  STORYLOG_FIELDS((1, fingerprint), (2, timestamp), (3, content_checksum))
};

// The event of a generated id nearly always lies within these distances of the id's own time, and is then found
// by reading that part of the story, so it needs no index.
constexpr Duration kMaxIdLead = 50ms;
constexpr Duration kMaxIdLag = 2s;

// The retry horizon of an event that an earlier call may have stored at any time. For a generated id, the leader
// derives a higher one from the id's time.
constexpr Timestamp kUnknownRetryHorizon{};

// Returns whether an event must be listed in an id file, because its id does not imply its timestamp.
inline bool needs_id_record(std::string_view operation_id, Timestamp timestamp) {
  const std::optional<GeneratedId> id = parse_generated_id(operation_id);
  return !id || id->time > timestamp + kMaxIdLead || id->time <= timestamp - kMaxIdLag;
}

}  // namespace storylog
