#pragma once

#include <map>
#include <memory>
#include <optional>

#include "core/time_set.h"
#include "keeper/claims/claim_table.h"
#include "keeper/claims/condition_check.h"

namespace storylog::keeper {

using ClaimResults = std::map<std::string, std::string>;  // By claim id.

struct LoadedClaims {
  ClaimTable table;
  bool has_unleased_claims = false;
  Timestamp lost_through;             // The end of the last lost range that was read across, or the epoch.
  TimeSet lost_times;                 // Of all those ranges.
  bool has_unreadable_range = false;  // One of those ranges is a segment that no operator has given up.
  Timestamp last_legacy_at;           // The stamp of the newest event of a release before 0.5.0, or the epoch.
  bool has_evicted_claims = false;
  ClaimResults legacy_results;  // Of the entries that such a release has finished, as far as they fit a limit.
};

// Builds a story's table by replaying its claim events up to now. No claim event may be proposed meanwhile.
class ClaimLoader {
 public:
  // With `eviction_limit`, see ClaimTable::evict_released_claims. It removes the claims that `cutoff`
  // ends as it reads them, which would take too long in one task. Those of releases before 0.5.0 may remain.
  ClaimLoader(Session& session, StoryDescriptor story, std::optional<size_t> eviction_limit, Timestamp cutoff)
      : session_(session), story_(std::move(story)), eviction_limit_(eviction_limit), cutoff_(cutoff) {}

  // Reads from `start`, or from where a failed call stopped if that is later. With `layout`, reads only its shards and
  // their predecessors, and needs no coordinator. It skips the events that `mergers` have deleted, but no other expired
  // ones. Destruction is allowed inside `callback`.
  void load_claims(Timestamp start, std::optional<StoryLayout> layout, std::vector<NodeEndpoint> mergers,
                   Callback<void> callback);
  // Requires that load_claims has succeeded.
  LoadedClaims take_claims() { return std::move(claims_); }

 private:
  // A legacy take with a condition that is its claim's newest event, so no event records its outcome.
  struct UndecidedTake {
    ClaimCondition condition;
    std::optional<ClaimRecord> previous;
  };

  void start_replay();
  void skip_deleted_events(const Error& expiration, size_t merger_index);
  void read_next_batch();
  void handle_batch(const EventBatch& batch);
  void apply_event(const Event& event);
  void apply_legacy_step(ClaimEvent step, const Event& event);
  void set_state(const std::string& claim_id, std::optional<ClaimRecord> record, Timestamp stored_at);
  void check_conditions();
  void handle_condition(const std::string& claim_id, const Result<ConditionCheck::Outcome>& outcome);
  void finish_load(Result<void> result);

  Session& session_;
  const StoryDescriptor story_;
  const std::optional<size_t> eviction_limit_;
  const Timestamp cutoff_;
  size_t result_bytes_ = 0;  // Of LoadedClaims::legacy_results.
  std::optional<StoryLayout> layout_;
  std::vector<NodeEndpoint> mergers_;
  Callback<void> callback_;
  LoadedClaims claims_;
  Timestamp applied_through_;  // Every event below it is applied or skipped.
  std::map<std::string, UndecidedTake> undecided_takes_;
  std::map<std::string, ConditionCheck> condition_checks_;  // Of some of those.
  std::unique_ptr<RangeReader> reader_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
