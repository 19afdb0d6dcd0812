#pragma once

#include <optional>
#include <vector>

#include "keeper/state/partition_state.h"
#include "schema/registration_messages.h"

namespace storylog::keeper {

// What an id's check needs next. A check as a whole is at the highest step of its ids.
enum class IdStep : uint8_t {
  kDone,
  kRegister,  // RegisterIdsRequest.
  kSearch,    // PublishedIds::find_ids.
  kResolve,   // ResolveIdsRequest.
};

struct CheckedId {
  IdFingerprint fingerprint;
  Timestamp id_time;  // The epoch unless the id is generated.
  bool is_generated = false;
  IdStep step = IdStep::kDone;
  bool matches_filter = false;  // And was not searched yet.
  std::optional<IdRecord> original;
  TimeRange registered_range;  // Covers the registrations and doubtful events seen so far, which may be in no filter.
  Timestamp searched_through;  // The end of the part of that range that has no published original.
  Timestamp void_bound;        // Of the last registration under which nothing was or will be stored.
};

struct IdCheckOptions {
  Timestamp expired_through;  // Events below it are ignored.
  Timestamp absent_through;   // No id has an event below it.
  ShardId storing_shard;
  Timestamp storing_trim_point;   // If that is another shard.
  bool may_precede_loss = false;  // An original may lie below the shard's `lost_through`, so its id may have any time.
};

// The ids that are registered for one other shard.
struct IdResolution {
  ResolveIdsRequest request;
  std::vector<std::pair<size_t, Timestamp>> indexes_and_bounds;
};

// The search for the originals of some operation ids on one open shard, which is every method's `shard`. It decides
// which requests are needed, and takes their replies; IdLookup and IdRegistrar send them.
//
// Invariant: the check pins the shard's id table, so an id that enters the table after the start is still there at the
// end. A check therefore covers all events, however long it waits.
class IdCheck {
 public:
  void reserve_ids(size_t count) { ids_.reserve(count); }
  void add_id(const StoredShard& shard, IdFingerprint fingerprint, std::optional<GeneratedId> generated_id);
  const std::vector<CheckedId>& get_ids() const { return ids_; }

  // Discards earlier results.
  IdStep start_check(const StoredShard& shard, const IdCheckOptions& options);
  // Reads the id table again. Required after a resolution and after a search.
  IdStep continue_check(const StoredShard& shard);

  std::vector<IdResolution> list_resolutions(const StoredShard& shard) const;
  // Returns false if the registered shard may still store one of the ids, or may have lost it.
  bool finish_resolution(const StoredShard& shard, const IdResolution& resolution, const ResolveIdsReply& reply);
  std::vector<QueriedId> list_searched_ids() const;
  void finish_search(const StoredShard& shard, const std::vector<std::optional<IdRecord>>& originals);
  // Appends the fingerprints of the ids at kRegister, and returns their number.
  uint32_t append_unregistered_ids(std::string& fingerprints) const;
  // Those ids were in a request with `bound`, from `first_index` on. The check is then done.
  void finish_registration(const RegisterIdsReply& reply, uint32_t first_index, Timestamp bound);

  // Returns whether the shard still has the sole right to store the new ids, at timestamps up to `max_timestamp`.
  bool may_store_ids(const StoredShard& shard, Timestamp max_timestamp) const;
  // Also finds an event that was stored after the last step. The result is valid until the id table changes.
  const IdRecord* find_original(const StoredShard& shard, const CheckedId& id) const;
  Timestamp get_expired_through() const { return expired_through_; }
  // Returns the time below which this or an earlier check may have ignored expired events.
  Timestamp get_min_id_horizon(const StoredShard& shard) const;
  // Returns whether an original may be missed, because the shard's lost range was neither published nor replaced by
  // SurvivingIds at the start.
  bool may_miss_lost_events(const StoredShard& shard) const {
    const Timestamp read_through = surviving_ids_ ? surviving_ids_->get_complete_through() : Timestamp();
    return std::max(trimmed_through_, read_through) < shard.record.lost_through;
  }
  // Returns the end of the last lost range of this shard, the id owner or a resolved shard, or the epoch.
  Timestamp get_lost_through(const StoredShard& shard) const {
    return std::max({owner_lost_through_, resolved_lost_through_, shard.record.lost_through});
  }
  Timestamp get_last_loss_at(const StoredShard& shard) const {
    return std::max(resolved_last_loss_at_, shard.record.last_loss_at);
  }
  // Returns the end of the last lost range that this shard has not accepted, or the epoch.
  Timestamp get_unaccepted_lost_through(const StoredShard& shard) const;

 private:
  const IdRecord* select_unexpired(const StoredShard& shard, const CheckedId& id, const IdRecord* record) const;
  // Returns whether `story accept-loss` may have given up the event, which only a search at the mergers can tell.
  bool may_be_given_up(const StoredShard& shard, const IdRecord& record) const;
  // Both require that `id` has no original yet. The first returns false if the table has one.
  bool read_table(const StoredShard& shard, CheckedId& id) const;
  IdStep select_step(const StoredShard& shard, const CheckedId& id) const;
  bool is_registered_elsewhere(const StoredShard& shard, const CheckedId& id, const IdRecord* registration) const;
  TimeRange get_unsearched_range(const CheckedId& id) const;

  std::vector<CheckedId> ids_;
  ShardId storing_shard_;
  TrimPin pin_;
  std::shared_ptr<const SurvivingIds> surviving_ids_;
  Timestamp trimmed_through_;    // The shard's, at the start.
  Timestamp published_through_;  // The highest trim point of the id tables that the check relies on.
  Timestamp expired_through_;
  // The end of an unpublished lost range of a shard whose registration is void. No watermark has reported it yet.
  Timestamp resolved_lost_through_;
  Timestamp resolved_last_loss_at_;
  // From the id owner, if that is another shard.
  Timestamp bound_;
  Timestamp owner_expired_through_;
  Timestamp owner_lost_through_;
};

// Returns whether a generated id is too new for any event below the trim point. This needs no filter, so such
// appends do not depend on the mergers after a handoff or a restart. The result does not apply to events below
// `lost_through`, because `highest_future_id_time` may have been lost with the log.
inline bool is_newer_than_published_ids(const StoredShard& shard, Timestamp id_time) {
  return id_time > shard.record.highest_future_id_time && id_time - kMaxIdLead >= shard.ids->get_trim_point();
}

}  // namespace storylog::keeper
