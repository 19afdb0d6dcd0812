#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/claims/claim_view.h"
#include "client/claims/condition_check.h"
#include "client/claims/surviving_step_index.h"

namespace storylog {
namespace client {

struct ClaimSearchRequest {
  std::string story_path;
  std::optional<std::vector<std::string>> claim_ids;  // If absent, a scan of the story finds all claims.
  Duration timeout = 10s;
  StepNumber stored_number = 0;      // A step that is known to be stored, which shortens the search.
  std::optional<Timestamp> start{};  // If known, a time at or before the take of the newest step.
  Timestamp lost_through{};          // The end of the last loss that a keeper has reported.
};

struct ClaimSnapshot {
  std::vector<ClaimView> views;  // In the order of `claim_ids`, or else sorted by id.
  // The views have every step that was acknowledged before it, and the session's later stamps are above it. The epoch
  // if the story does not exist.
  Timestamp time;
  Timestamp open_from;        // No step with a lower stamp is stored after the search began.
  Timestamp expired_through;  // No claim with a lower anchor time is reported. The epoch if no event has expired.
  // By claim id, why a newest take's condition has no outcome: kExpired, kDataLoss, or kUnavailable if it is pending.
  std::map<std::string, Error> condition_errors{};
  Timestamp max_intact_from = Timestamp::max();  // That of the SurvivingStepIndex, which may be older than `time`.
  Timestamp lost_through{};                      // The end of the last lost range.
  bool may_have_forgotten_claims = false;
};

// Returns whether events under the story's path have expired, or were deleted or lost with an earlier story.
inline bool may_have_forgotten_claims(const StoryLayout& layout) {
  return layout.expired_through != Timestamp() || !layout.unknown_ranges.empty();
}

// Finds the newest step of claims, with a number of lookups that is logarithmic in their step count, and evaluates its
// condition. Destruction is allowed inside the callback.
class ClaimSearch {
 public:
  ClaimSearch(Session& session, ClaimSearchRequest request, Callback<ClaimSnapshot> callback);
  ~ClaimSearch();

 private:
  struct Entry {
    ClaimView view;
    std::vector<StepNumber> probed_numbers;  // Sorted.
    Timestamp probed_expiry;
    Timestamp probed_loss;
    std::optional<Error> condition_error;
    std::optional<Error> id_conflict;  // The claim's id belongs to an event that is not a step.
  };

  Result<void> validate_request() const;
  void start_search();
  bool has_unprobed_expiry(const Entry& entry) const;
  // Returns the first end of a lost range after which the claim may continue unnoticed.
  std::optional<Timestamp> find_unprobed_loss(const Entry& entry) const;
  bool is_resolved(const Entry& entry) const;
  std::vector<StepNumber> choose_numbers(Entry& entry);
  void add_following_numbers(const ClaimStep& step, std::vector<StepNumber>& numbers) const;
  // Returns the unscanned parts of the lost ranges in which a claim without a known finish may have a surviving step.
  std::vector<TimeRange> list_unscanned_losses() const;
  // Returns the claim's indexed steps below `end_` that are retained, and newer than those that lookups have found.
  std::vector<StepNumber> list_indexed_numbers(const Entry& entry) const;
  bool is_in_lost_range(Timestamp time) const;
  void start_lookup();
  void start_loss_scan(const std::vector<TimeRange>& ranges);
  void release_step_index();
  // Returns whether the lookups have found the newest indexed step below `end_` of every claim.
  bool verify_indexed_steps();
  void start_read(ReplayOptions options);
  void read_next_batch();
  void handle_batch(const EventBatch& batch);
  void handle_verdict(const Verdict& verdict);
  void update_expiry(Timestamp retained_from);
  void handle_read_error(const Error& error);
  void check_missing_story();
  void restart_search();
  void check_conditions();
  void handle_condition(ClaimView& view, const Result<ConditionCheck::Outcome>& outcome);
  ClaimSnapshot make_snapshot();
  void finish_search(Result<ClaimSnapshot> result);

  Session& session_;
  ClaimSearchRequest request_;
  Callback<ClaimSnapshot> callback_;
  MonotonicTime deadline_;
  std::map<std::string, Entry> entries_;
  std::optional<Timestamp> end_;  // Fixed by the first read, so that a busy owner cannot prolong the search.
  Timestamp open_from_;
  Timestamp created_at_;
  // A claim may continue after the story's expired range, and inside or after each lost range.
  Timestamp expired_through_;
  std::map<Timestamp, Timestamp> lost_starts_by_end_;
  TimeSet scanned_times_;
  std::shared_ptr<SurvivingStepIndex> step_index_;
  uint64_t scan_request_id_ = 0;
  bool may_be_lost_story_ = false;  // A recovery may have lost a story with this path, and its claims.
  bool may_have_forgotten_claims_ = false;
  std::unique_ptr<RangeReader> reader_;
  std::vector<ClaimView*> unchecked_views_;
  std::map<std::string, ConditionCheck> condition_checks_;  // By claim id.
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace client

// Reports the status of the claims with `operation_ids`, in that order, or else of all claims of the story. Destruction
// is allowed inside `callback`.
class ClaimListing {
 public:
  ClaimListing(Session& session, std::string story_path, std::optional<std::vector<std::string>> operation_ids,
               Duration timeout, Callback<std::vector<ClaimStatus>> callback);

 private:
  client::ClaimSearch search_;
};

}  // namespace storylog
