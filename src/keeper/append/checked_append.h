#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keeper/append/append_scheduler.h"
#include "keeper/state/partition_state.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// The events of one append request on their way from validation, through the duplicate check, into the log.
// Every method's `shard` is the request's shard, which must be open.
class CheckedAppend {
 public:
  struct Decision {
    AppendReply reply;
    size_t stored_count = 0;
    size_t stored_bytes = 0;
  };

  explicit CheckedAppend(AppendCall call) : call_(std::move(call)) {}

  const AppendCall& get_call() const { return call_; }

  // Must succeed before any of the methods below is called.
  Result<void> validate_events(const StoredShard& shard);

  // Looks for the originals in memory, and returns the ids that need PublishedIds::find_ids.
  std::vector<std::string> start_duplicate_check(const StoredShard& shard, Timestamp partition_clock);
  void finish_lookup(const Result<std::vector<std::optional<IdRecord>>>& originals);
  bool is_waiting_for_lookup() const { return !lookup_indexes_.empty() || is_checking_expiry_; }

  // Returns the timestamp of the oldest original, unless the expiry was checked already.
  std::optional<Timestamp> find_unchecked_original() const;
  void start_expiry_check() { is_checking_expiry_ = true; }
  // Takes the result of PublishedIds::check_expiry. Returns whether the duplicate check must be started again.
  bool finish_expiry_check(const Result<ExpiryStatus>& status);
  // The duplicate check ignores the events below it.
  Timestamp get_expired_through() const { return expired_through_.value_or(Timestamp()); }

  // Fails if the lookup failed, or if an original could have been stored and trimmed since the check started.
  Result<void> confirm_duplicate_check(const StoredShard& shard) const;

  // Returns the time below which this or an earlier duplicate check may have ignored expired events.
  Timestamp get_min_id_horizon(const StoredShard& shard) const;
  // Checks AppendRequest::id_horizon. `closed_through` is the shard's.
  Result<void> validate_id_horizon(const StoredShard& shard, Timestamp closed_through) const;

  // Return whether an event that is not stored yet exists, and whether one needs a keeper stamp.
  bool has_new_event(const StoredShard& shard) const;
  bool needs_stamp(const StoredShard& shard) const;

  // Checks the new events whose ids may belong to a lost range. Returns kDataLoss for a claim, which may have been won
  // before, and kUnavailable while a merger may still publish the original.
  Result<void> check_lost_ids(const StoredShard& shard, Timestamp partition_clock) const;

  // Decides every event's outcome, reserves the ids of the accepted ones, and passes them to `proposer`.
  Decision store_events(const StoredShard& shard, Timestamp partition_clock, Proposer& proposer) const;

 private:
  struct CheckedEvent {
    EventView view;
    IdFingerprint fingerprint;
    std::optional<IdRecord> original;  // As of the duplicate check.
    Timestamp id_time;                 // The epoch unless the id is generated.
  };

  const IdRecord* find_unexpired_id(const StoredShard& shard, IdFingerprint fingerprint) const;
  const IdRecord* find_original(const StoredShard& shard, const CheckedEvent& event) const;
  AppendOutcome decide_outcome(const StoredShard& shard, const CheckedEvent& event, const AppendReply& bounds,
                               Proposer& proposer) const;
  // Both require that all events were just stored.
  bool can_store_frames(const ShardRecord& proposed_record, const AppendReply& reply) const;
  SharedBytes encode_with_digests(const StoredShard& shard) const;

  AppendCall call_;
  std::vector<CheckedEvent> events_;
  std::vector<size_t> lookup_indexes_;
  Result<void> lookup_result_;
  bool is_checking_expiry_ = false;
  std::optional<Timestamp> expired_through_;  // Absent until the expiry was checked.
  Timestamp checked_through_;                 // No event that was stored after the check started is earlier.
};

}  // namespace storylog::keeper
