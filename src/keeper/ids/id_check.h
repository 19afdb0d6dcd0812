#pragma once

#include <optional>
#include <vector>

#include "keeper/state/partition_state.h"

namespace storylog::keeper {

// What an id's check needs next. A check as a whole is at the highest step of its ids.
enum class IdStep : uint8_t {
  kDone,
  kSearch,  // PublishedIds::find_ids.
};

struct CheckedId {
  IdFingerprint fingerprint;
  Timestamp id_time;  // The epoch unless the id is generated.
  IdStep step = IdStep::kDone;
  bool matches_filter = false;  // And was not searched yet.
  std::optional<IdRecord> original;
};

// The search for the originals of some operation ids on one open shard, which is every method's `shard`. It decides
// which requests are needed, and takes their replies; IdLookup sends them.
//
// Invariant: the check pins the shard's id table, so an id that enters the table after the start is still there at the
// end. A check therefore covers all events, however long it waits.
class IdCheck {
 public:
  void reserve_ids(size_t count) { ids_.reserve(count); }
  void add_id(const StoredShard& shard, IdFingerprint fingerprint, std::optional<GeneratedId> generated_id);
  const std::vector<CheckedId>& get_ids() const { return ids_; }

  // Discards earlier results, and ignores the events below `expired_through`. No id has an event below
  // `absent_through`, unless that is the epoch.
  IdStep start_check(const StoredShard& shard, Timestamp expired_through, Timestamp absent_through = {});
  // Reads the id table again. Required after each step.
  IdStep continue_check(const StoredShard& shard);

  std::vector<QueriedId> list_searched_ids() const;
  void finish_search(const std::vector<std::optional<IdRecord>>& originals);

  // Also finds an event that was stored after the last step. The result is valid until the id table changes.
  const IdRecord* find_original(const StoredShard& shard, const CheckedId& id) const;
  Timestamp get_expired_through() const { return expired_through_; }
  // Returns the time below which this or an earlier check may have ignored expired events.
  Timestamp get_min_id_horizon(const StoredShard& shard) const;
  // Returns whether the shard's lost range was unpublished at the start, so that an original in it may be missed.
  bool may_miss_lost_events(const StoredShard& shard) const { return trimmed_through_ < shard.record.lost_through; }

 private:
  const IdRecord* select_unexpired(const IdRecord* record) const;

  std::vector<CheckedId> ids_;
  TrimPin pin_;
  Timestamp trimmed_through_;  // The shard's, at the start.
  Timestamp expired_through_;
};

// Returns whether a generated id is too new for any event below the trim point. This needs no filter, so such
// appends do not depend on the mergers after a handoff or a restart.
inline bool is_newer_than_published_ids(const StoredShard& shard, Timestamp id_time) {
  return id_time > shard.record.highest_future_id_time && id_time - kMaxIdLead >= shard.ids->get_trim_point();
}

}  // namespace storylog::keeper
