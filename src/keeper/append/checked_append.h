#pragma once

#include <optional>
#include <vector>

#include "keeper/append/append_scheduler.h"
#include "keeper/ids/id_check.h"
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

  // Starts the duplicate check, or starts it again. It must be done before any of the last five methods is called.
  IdStep start_id_check(const StoredShard& shard);
  IdCheck& get_id_check() { return id_check_; }
  const IdCheck& get_id_check() const { return id_check_; }

  // Returns whether the finished check still permits storing the events. Otherwise it must be repeated.
  bool is_check_current(const StoredShard& shard, Timestamp partition_clock) const;
  IdStep repeat_id_check(const StoredShard& shard);
  // Returns the least distance from the end of the acceptance window to the bound of its registration.
  Duration get_bound_lead() const { return bound_lead_; }
  bool has_supplied_timestamp() const;
  // The time from the last registration's request until the id owner's reply.
  Duration get_registration_latency() const { return registration_latency_; }
  void set_registration_latency(Duration latency) { registration_latency_ = latency; }

  // Returns the timestamp of the oldest original, unless the expiry was checked already.
  std::optional<Timestamp> find_unchecked_original() const;
  // Takes the result of PublishedIds::check_expiry. Unless it is the epoch, the duplicate check must start again.
  void set_expired_through(Timestamp expired_through) { expired_through_ = expired_through; }

  // Checks AppendRequest::id_horizon. `closed_through` is the shard's.
  Result<void> validate_id_horizon(const StoredShard& shard, Timestamp closed_through) const;

  // Checks AppendRequest::required_ids_from.
  Result<void> check_required_ids(const StoredShard& shard) const;

  // Return whether an event that is not stored yet exists, and whether one needs a keeper stamp.
  bool has_new_event(const StoredShard& shard) const;
  bool needs_stamp(const StoredShard& shard) const;

  // Checks the new events whose ids may belong to a lost range. Returns kDataLoss for a claim, which may have been won
  // before, and kUnavailable while a merger may still publish the original.
  Result<void> check_lost_ids(const StoredShard& shard, Timestamp partition_clock) const;

  // Decides every event's outcome, reserves the ids of the accepted ones, and passes them to `proposer`.
  Decision store_events(const StoredShard& shard, Timestamp partition_clock, Proposer& proposer) const;

 private:
  const IdRecord* find_original(const StoredShard& shard, size_t index) const;
  AppendOutcome decide_outcome(const StoredShard& shard, size_t index, const AppendReply& bounds,
                               Proposer& proposer) const;

  AppendCall call_;
  std::vector<EventView> events_;
  IdCheck id_check_;                          // Has the id of each event.
  std::optional<Timestamp> expired_through_;  // Absent until the expiry was checked.
  Duration bound_lead_ = 250ms;
  Duration registration_latency_{};
};

}  // namespace storylog::keeper
