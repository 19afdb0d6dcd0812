#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/claims/claim_fence.h"
#include "client/claims/claim_search.h"
#include "client/write/story_writer.h"

namespace storylog {

struct ClaimRequest {
  std::string story_path;
  ClaimHolder holder;  // A take ignores the generation.
  ClaimAction action = ClaimAction::kTake;
  ClaimOptions options{};  // A renewal uses the lease, and a finish has its result as the payload.
};

ClaimRequest make_update_request(std::string story_path, ClaimHolder holder, ClaimUpdate update);

// Takes, renews, releases or finishes a claim by appending its next step; see docs/internals/claims.md.
//
// The step has a random nonce. Only this call can have stored that content, so the step is the call's own if the
// append succeeds, even as a duplicate. After a conflict, the call reads the claim and decides again.
class ClaimOperation {
 public:
  // Destruction is allowed inside `callback`.
  ClaimOperation(Session& session, ClaimRequest request, ClaimCallback callback);

  // Makes a pending call fail soon, without waiting for replies.
  void cancel_claim();

 private:
  enum class Phase { kReading, kAppending, kConfirming };

  Result<void> validate_request() const;
  void start_operation();
  void start_first_take();
  void start_search(client::StepNumber stored_number, std::optional<Timestamp> start,
                    std::optional<Duration> timeout = std::nullopt);
  void retry_search();
  void wait_for_pending_take(const Error& error);
  void handle_snapshot(client::ClaimSnapshot snapshot);
  void resolve_story(std::function<void(const StoryLayout&)> on_layout);
  void decide_take();
  void check_condition(const client::ClaimStep& take);
  void append_take(client::ClaimStep take);
  void decide_update();
  const client::ClaimStep* find_own_step() const;
  bool is_holder() const;
  client::ClaimStep make_successor() const;
  client::ClaimStep make_next_step() const;
  client::ClaimStep make_checkpoint() const;
  void append_step(client::ClaimStep step);
  void send_step(const client::ClaimStep& step);
  void handle_append_error(const client::ClaimStep& step, const AppendError& error);
  void check_retention(const client::ClaimStep& step);
  void check_stored_retention(const client::ClaimStep& step);
  void append_if_retained(const client::ClaimStep& step, const StoryLayout& layout, uint64_t change_count);
  void handle_stored_step(client::ClaimStep step);
  void record_condition(bool is_stale);
  void report_stored_step();
  void fail_claim(Error error);
  void finish_claim(ClaimResult result);

  Session& session_;
  const ClaimRequest request_;
  ClaimCallback callback_;
  Phase phase_ = Phase::kReading;
  bool is_cancelled_ = false;
  bool is_stale_ = false;                // The call's condition has failed.
  bool is_recording_condition_ = false;  // The take is stored and evaluated, and a checkpoint follows it.
  bool may_have_lost_step_ = false;      // An unanswered attempt may have stored a step in a lost range.
  bool may_have_missed_take_ = false;    // A take that the last search did not find may have expired or been lost.
  Timestamp story_created_at_;           // Of the story in which a take needs no search.
  std::optional<uint64_t> checked_change_count_;  // See AppendRequest.
  Timestamp lost_through_;  // The end of the last loss that a keeper reported before the latest search.
  Timestamp max_intact_from_ = Timestamp::max();  // See ClaimSnapshot.
  MonotonicTime deadline_;
  client::ClaimView view_;
  Timestamp view_time_;  // See ClaimSnapshot::time. The epoch until the claim has been read.
  std::optional<Timestamp> conflict_timestamp_;
  client::StepNumber conflict_number_ = 0;
  std::optional<Error> pending_take_error_;  // Of the first search, whose message has the timeout of the call.
  std::optional<client::ClaimSnapshot> unfenced_snapshot_;  // It has no step, but some may have expired.
  std::unique_ptr<client::ClaimSearch> search_;
  std::unique_ptr<client::ClaimFence> fence_;
  std::unique_ptr<client::ConditionCheck> condition_check_;
  std::unique_ptr<StoryWriter> writer_;
  CallbackScope scope_;
};

}  // namespace storylog
