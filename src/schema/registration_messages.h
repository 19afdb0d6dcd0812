// The requests by which the shards of a story that routes by writer agree on which of them stores an operation id.
// docs/internals/id-registration.md describes the protocol.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/message.h"
#include "schema/id_record.h"
#include "schema/protocol/rejection.h"

namespace storylog {

// An id owner grants no bound that is further above the end of its own acceptance window.
constexpr Duration kMaxBoundLead = 5s;

// How a deferred append should be sent again.
enum class Deferral : uint8_t {
  kTogether = 1,  // It waits for a merger at most, as all appends do while the owner has no filter.
  kSeparately = 2,
};

struct RegisterIdsReply {
  std::optional<Rejection> rejection;
  std::optional<Rejection> append_rejection;  // For all ids that have no original. No id was registered.
  std::map<uint32_t, IdRecord> originals;     // By the index of the fingerprint. All other ids are registered.
  // By index, the appends that would have delayed the others. None of their ids was registered.
  std::map<uint32_t, Deferral> deferred_appends;
  Timestamp expired_through;  // Events below it may have been ignored, by this or an earlier check.
  Timestamp lost_through;     // The end of the story's last lost range.

  STORYLOG_FIELDS((1, rejection), (2, append_rejection), (3, originals), (4, deferred_appends), (5, expired_through),
                  (7, lost_through))
};

// Asks the id owner for the original of each id. For an id without one, the owner logs that only `shard` may store it,
// with a timestamp in `range`, and replies after the commit. The error is kNotFound if `owner` names no id owner.
struct RegisterIdsRequest {
  static constexpr MethodId kMethod = 62;
  using Reply = RegisterIdsReply;

  StoryId story;
  ShardReference owner;
  ShardReference shard;
  TimeRange range;            // From a time through which `shard` is closed, to the bound.
  Timestamp trim_point;       // Of the id table of `shard`.
  Timestamp expired_through;  // The events below it have expired.
  std::string fingerprints;   // An array of IdFingerprint.
  // The number of ids of each append, if the owner may defer appends. Otherwise it is empty.
  std::vector<uint32_t> id_counts;
  bool waits_for_tick = false;  // The owner logs the registration at its next slot.

  STORYLOG_FIELDS((1, story), (2, owner), (3, shard), (4, range), (5, trim_point), (6, expired_through),
                  (7, fingerprints), (8, id_counts), (9, waits_for_tick))
};

struct ResolveIdsReply {
  std::optional<Rejection> rejection;
  std::map<uint32_t, IdRecord> originals;  // By the index of the fingerprint.
  // The shard stores nothing more under a bound at or below it. Timestamp::max() if the shard has ended, and the epoch
  // if it is unknown or suspended.
  Timestamp passed_bound;
  Timestamp trim_point;            // Originals below it may be omitted.
  Timestamp awaited_lost_through;  // `lost_through`, or the epoch once the wait for its publication has ended.
  Timestamp lost_through;          // The end of the shard's last lost range.
  Timestamp last_loss_at;          // When the last loss that the shard knows was recorded.

  STORYLOG_FIELDS((1, rejection), (2, originals), (3, passed_bound), (4, trim_point), (5, awaited_lost_through),
                  (6, lost_through), (7, last_loss_at))
};

// Asks a shard whether it has stored ids that are registered for it. The reply reflects committed state only.
struct ResolveIdsRequest {
  static constexpr MethodId kMethod = 63;
  using Reply = ResolveIdsReply;

  ShardReference shard;
  std::string fingerprints;  // An array of IdFingerprint.

  STORYLOG_FIELDS((1, shard), (2, fingerprints))
};

}  // namespace storylog
