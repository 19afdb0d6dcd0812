#pragma once

#include <memory>
#include <optional>
#include <string>

#include "keeper/claims/claim_event_read.h"
#include "keeper/claims/claim_rules.h"
#include "keeper/claims/claim_store.h"

namespace storylog::keeper {

// One call that changes a claim, from its first attempt until its reply is decided. Apart from renewals, only one call
// of a claim advances at a time.
//
// Invariant: the call decides and stores in one task, from the table and the id check as they are in that task. What
// it has fetched earlier is only ever an input that stays true: a retention, a stored event, or a final range.
class ClaimCall {
 public:
  // `request` is valid. `on_progress` runs when advance_call should be called again, and may destroy the call.
  ClaimCall(const ClaimLeader& leader, ClaimStore& store, ChangeClaimRequest request, Task on_progress);
  ~ClaimCall();

  // Requires that the store is open. Returns the reply, which may be sent once the next entry has committed, or nothing
  // if the call waits.
  std::optional<ChangeClaimReply> advance_call();
  const ChangeClaimRequest& get_request() const { return request_; }
  bool has_stored_event() const { return has_stored_event_; }
  const Error& get_wait_cause() const { return wait_cause_; }
  // Returns the reply of a call that was still waiting for `cause` at its deadline.
  ChangeClaimReply make_timeout_reply(const Error& cause) const;

 private:
  enum class Stage : uint8_t {
    kDeciding,    // Nothing is stored.
    kChecked,     // The same, and the condition held through `unchanged_through_`.
    kPending,     // The take is stored, and its range is not known to be final.
    kConfirming,  // That range is final, and the condition holds.
    kStale,
  };

  // What the events with the claim's id and its finish id say of a claim that is not in memory.
  struct Lookup {
    Timestamp foreign_finish_at;        // Of an event with the finish id that is not a finish.
    Timestamp superseded_take_at;       // Of a claim event with the claim's id that does not hold its state.
    bool has_won_take = false;          // That take has won, so its later events are lost.
    std::optional<ClaimRecord> record;  // Of a finish or an unleased first take that has been read.
  };

  // Each `require` step returns true if the call may continue. Otherwise it has set `reply_`, or the call waits.
  bool require_table();
  // Fetches the cutoff and the retention, unless `is_needed` is false or the call has tried already.
  bool require_status(bool is_needed);
  // Lets the lease clock catch up, if a lease may have expired.
  bool require_lease_clock(const ClaimRecord* current);
  // Checks these ids, and all that the call has required before.
  bool require_ids(const std::vector<std::string>& operation_ids);
  // Requires that require_ids has succeeded in this task, and has been given `operation_id`.
  const IdRecord* find_original(const std::string& operation_id) const;
  bool require_record();
  bool require_event(const std::string& operation_id, Timestamp timestamp);
  void read_event(const std::string& operation_id, Timestamp timestamp);
  void handle_event(const std::string& operation_id, Timestamp timestamp, const ClaimEventRead::Outcome& outcome);
  void decide_change();
  bool require_retention(const ClaimRecord* current);
  bool require_storage();
  // Stores the revocations. Unless they are the last ones, the call waits and then decides again.
  bool require_pool_slot(const PoolAdmission& admission);
  // Finds all shards of the story, from the keepers if no coordinator answers.
  bool require_layout();
  void check_condition();
  // Returns the time until the range of the pending take is expected to close. It is negative afterwards.
  Duration get_close_delay() const;
  void schedule_condition_check();
  void handle_condition(const ConditionCheck::Outcome& outcome);
  void store_take();
  // Returns whether the call releases a claim that would look held after its eviction.
  bool needs_release_id(const ClaimRecord& record) const;
  void store_update();
  void store_confirmation();
  void cancel_pending_take();

  // The call waits until a callback calls end_wait. If it yields an error, that is final or retried, by its code.
  void start_wait(std::string cause);
  void end_wait(const Result<void>& result);
  void wait_to_retry(Error cause, Duration delay);
  void fail_call(Error error, std::optional<Timestamp> conflict_timestamp = std::nullopt);
  void finish_call(ClaimVerdict verdict);

  const ClaimLeader& leader_;
  ClaimStore& store_;
  const ChangeClaimRequest request_;
  const Task on_progress_;
  Stage stage_ = Stage::kDeciding;
  bool is_waiting_ = false;  // For a callback or the retry timer.
  Error wait_cause_{ErrorCode::kUnavailable, "the request arrived late"};
  std::optional<ChangeClaimReply> reply_;

  uint64_t table_version_ = 0;
  bool has_stored_event_ = false;
  bool is_counted_as_pending_ = false;  // In ClaimContext::pending_take_count.
  bool has_requested_status_ = false;
  bool has_confirmed_clock_ = false;
  std::optional<Duration> retention_;          // If a coordinator has answered.
  std::vector<std::string> operation_ids_;     // Only the needed ones, since an id that exists may need a merger.
  std::optional<ClaimIdCheck> ids_;            // Of those.
  std::optional<std::string> lookup_failure_;  // The last one, which explains a timeout during the retry.
  Lookup lookup_;
  std::optional<StoryLayout> layout_;  // The result of require_layout's request.
  Timestamp unchanged_through_;
  ClaimRecord pending_record_;  // From kPending on.
  std::string pending_event_id_;

  std::unique_ptr<ClaimEventRead> event_read_;
  std::unique_ptr<ConditionCheck> condition_check_;
  std::unique_ptr<Timer> retry_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
