#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "keeper/append/append_scheduler.h"
#include "keeper/append/event_refusals.h"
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

  // Starts the duplicate check, or starts it again. It must be done before is_new_event or a method below it is called.
  IdStep start_id_check(const StoredShard& shard);
  IdCheck& get_id_check() { return id_check_; }
  const IdCheck& get_id_check() const { return id_check_; }

  // Ends a check that has failed for some ids. The events without an original are then deferred with `rejection`.
  void fail_id_check(Rejection rejection) { id_check_failure_ = std::make_unique<Rejection>(std::move(rejection)); }
  bool has_known_original() const;

  // Returns whether the finished check still permits storing the events. Otherwise it must be repeated.
  bool is_check_current(const StoredShard& shard, Timestamp partition_clock) const;
  IdStep repeat_id_check(const StoredShard& shard);
  // Returns the least distance from the end of the acceptance window to the bound of its registration.
  Duration get_bound_lead() const { return bound_lead_; }
  bool has_supplied_timestamp() const;
  // The time from the last registration's request until the id owner's reply.
  Duration get_registration_latency() const { return registration_latency_; }
  void set_registration_latency(Duration latency) { registration_latency_ = latency; }

  // Returns the timestamp of the oldest original that has other content, unless the expiry was checked already.
  std::optional<Timestamp> find_unchecked_original() const;
  // Takes the result of PublishedIds::check_expiry, and ignores those originals below `cutoff`. Returns whether there
  // is one, in which case the duplicate check must start again.
  bool free_expired_ids(Timestamp cutoff);

  // Checks AppendRequest::id_horizon. `closed_through` is the shard's.
  Result<void> validate_id_horizon(const StoredShard& shard, Timestamp closed_through) const;

  bool is_new_event(const StoredShard& shard, size_t index) const { return find_original(shard, index) == nullptr; }
  // Returns whether a new event that is not refused needs a keeper stamp.
  bool needs_stamp(const StoredShard& shard, const EventRefusals& refusals) const;

  // Returns the refusals that apply after the deadline too: for the events of claims, and for an abandoned check.
  EventRefusals list_initial_refusals(const StoredShard& shard, bool accepts_claim_events) const;
  // Checks the new events whose ids may belong to a lost range. While a merger may still publish an event's original,
  // defers it and all later new events, and returns true.
  bool check_lost_ids(const StoredShard& shard, Timestamp partition_clock, EventRefusals& refusals) const;
  // A spool sends an event with kOriginalLost again, so this defers the new events and the requests that follow it.
  void defer_after_lost_original(const StoredShard& shard, EventRefusals& refusals) const;

  // Decides every event's outcome, reserves the ids of the accepted ones, and passes them to `proposer`.
  Decision store_events(const StoredShard& shard, Timestamp partition_clock, const EventRefusals& refusals,
                        Proposer& proposer) const;

 private:
  std::optional<Timestamp> find_conflict_time(size_t index) const;
  const IdRecord* find_original(const StoredShard& shard, size_t index) const;
  AppendOutcome decide_outcome(const StoredShard& shard, size_t index, const AppendReply& bounds,
                               Proposer& proposer) const;

  AppendCall call_;
  std::vector<EventView> events_;
  IdCheck id_check_;                          // Has the id of each event.
  std::optional<Timestamp> expired_through_;  // Absent until the expiry was checked.
  std::unique_ptr<Rejection> id_check_failure_;
  Duration bound_lead_ = 250ms;
  Duration registration_latency_{};
};

}  // namespace storylog::keeper
