#include "simulation/harness/lease_checker.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "core/format.h"

namespace storylog::simulation {
namespace {

// For a call that did not return, and so did not report how many leaders it has asked.
constexpr int64_t kMaxAttemptCount = 100;

// The generation, whether it has ended, and its expiry. It never decreases, since no renewal shortens a lease.
using Progress = std::tuple<uint64_t, bool, Timestamp>;

// For kLeaseLost, the result is a lower bound.
std::optional<Progress> get_progress(const LeaseCall& call) {
  if (call.error.code == ErrorCode::kLeaseLost) return Progress(call.generation, true, {});
  if (!call.status) return std::nullopt;
  const bool has_ended = call.status->state == ClaimState::kFree || call.status->state == ClaimState::kFinished;
  return Progress(call.status->generation, has_ended, call.status->expires_at.value_or(Timestamp()));
}

bool may_have_succeeded(const LeaseCall& call, ClaimAction action) {
  return call.action == action && (call.status ? call.won : call.error.code == ErrorCode::kOutcomeUnknown);
}

bool is_claim_event(const StoredEvent& event, const LeaseCall& call) {
  return event.story == call.story && event.content.claim_event_type && event.content.claim_id == call.operation_id;
}

bool is_result_event(const StoredEvent& event, const LeaseCall& call) {
  return event.story == call.story && event.content.kind == call.result_kind &&
         event.content.payload_hash == compute_hash64(call.payload.value_or(""));
}

bool contains_or_is_empty(const std::vector<std::string>& values, const std::string& value) {
  return values.empty() || std::ranges::count(values, value) > 0;
}

// Checks the calls of one claim.
class LeaseChecker {
 public:
  LeaseChecker(const History& history, const std::set<StoredEvent>& events, const std::vector<const LeaseCall*>& calls,
               std::vector<std::string>& violations)
      : history_(history), events_(events), calls_(calls), violations_(violations) {}

  void check_calls() {
    for (const LeaseCall* call : calls_) {
      if (call->status && call->status->state != ClaimState::kFree) check_winner(*call, *call->status);
    }
    for (const LeaseCall* call : calls_) {
      if (!call->status) continue;
      if (!history_.may_lose_data) check_freshness(*call);
      // After a loss, an incomplete status may be that of a replaced owner, whose lease the leader has started again.
      const bool may_be_outdated = history_.may_lose_data && !call->status->complete;
      if (call->status->expires_at && !may_be_outdated) check_takeover(*call, *call->status, *call->status->expires_at);
      if (call->status->state == ClaimState::kFinished) check_result(*call, *call->status);
      if (call->won && call->action != ClaimAction::kTake) check_update(*call, *call->status);
      if (call->stale && history_.has_final_replay && !has_matching_event(*call, Timestamp::max()))
        report_violation("unchanged since: no event explains", *call);
    }
    check_generation_order();
    check_event_counts();
    check_result_events();
  }

 private:
  void report_violation(std::string_view problem, const LeaseCall& call) {
    violations_.push_back(fmt::format("{} {}", problem, describe_call(call)));
  }

  const LeaseCall* find_call(const auto& predicate) const {
    const auto call = std::ranges::find_if(calls_, [&](const LeaseCall* other) { return predicate(*other); });
    return call == calls_.end() ? nullptr : *call;
  }

  bool has_matching_event(const LeaseCall& take, Timestamp end) const {
    if (!take.unchanged_since || *take.unchanged_since >= end) return false;
    const auto stored_take = std::find_if(events_.lower_bound({end}), events_.end(), [&](const StoredEvent& event) {
      return event.timestamp == end && is_claim_event(event, take);
    });
    const bool is_winner = end != Timestamp::max();
    return std::any_of(
        events_.lower_bound({*take.unchanged_since}), events_.lower_bound({end}), [&](const StoredEvent& event) {
          const EventContent& content = event.content;
          // A winner's own pending take, which a failover has cancelled, may precede it.
          if (is_winner && is_claim_event(event, take) && content.claim_event_type == ClaimEventType::kPendingTake &&
              (stored_take == events_.end() || stored_take->content.claim_nonce == content.claim_nonce))
            return false;
          return event.story == take.story && content.kind != kClaimRenewalKind &&
                 contains_or_is_empty(take.kinds, content.kind) && contains_or_is_empty(take.run_ids, content.run_id);
        });
  }

  void check_winner(const LeaseCall& call, const ClaimStatus& status) {
    if (history_.may_lose_data && !call.won) return;  // A stale take counts as valid once its range is lost.
    const ClaimStatus& first = *winners_.emplace(status.generation, &status).first->second;
    if (first.owner != status.owner || first.timestamp != status.timestamp)
      return report_violation("one winner: another call has won the generation of", call);
    const bool may_lack_payload = (history_.may_lose_data || !status.complete) && !status.payload;
    // A failover can lose the reply to a win. If that generation ends meanwhile, the retry wins a later one.
    const auto may_have_won_again = [&](const LeaseCall& other) {
      return other.leader_count > 1 && other.status->generation > status.generation;
    };
    const auto may_be_winner = [&](const LeaseCall& other) {
      return may_have_succeeded(other, ClaimAction::kTake) && other.owner == status.owner &&
             (may_lack_payload || other.payload == status.payload) &&
             (!other.status || other.status->generation == status.generation || may_have_won_again(other)) &&
             (call.action != ClaimAction::kTake || !call.won || &other == &call);
    };
    if (find_call(may_be_winner) == nullptr) return report_violation("one winner: no winning call explains", call);
    const auto is_valid_winner = [&](const LeaseCall& other) {
      return may_be_winner(other) && !has_matching_event(other, status.timestamp);
    };
    if (find_call(is_valid_winner) == nullptr)
      report_violation("unchanged since: a matching event precedes the winner of", call);
  }

  void check_generation_order() {
    const auto is_reversed = [](const auto& lower, const auto& higher) {
      return lower.second->timestamp >= higher.second->timestamp;
    };
    if (std::ranges::adjacent_find(winners_, is_reversed) != winners_.end())
      report_violation("generations rise: a later take has a lower generation for", *calls_.front());
  }

  void check_takeover(const LeaseCall& call, const ClaimStatus& status, Timestamp expires_at) {
    const auto successor = winners_.upper_bound(status.generation);
    const LeaseCall* release = find_call([&](const LeaseCall& other) {
      return may_have_succeeded(other, ClaimAction::kRelease) && other.generation == status.generation;
    });
    if (successor != winners_.end() && successor->second->timestamp < expires_at && release == nullptr)
      report_violation("lease: a takeover precedes the expiry of", call);
  }

  void check_result(const LeaseCall& call, const ClaimStatus& status) {
    const bool has_result = status.complete || status.result;  // Otherwise it could not be read in time.
    if (finished_ == nullptr && has_result) finished_ = &status;
    const LeaseCall* finish = find_call([&](const LeaseCall& other) {
      return may_have_succeeded(other, ClaimAction::kFinish) && (!has_result || other.payload == status.result) &&
             other.generation == status.generation;
    });
    if (finish == nullptr || (has_result && finished_->result != status.result) ||
        winners_.upper_bound(status.generation) != winners_.end())
      report_violation("one result: another result or a later winner contradicts", call);
  }

  void check_update(const LeaseCall& call, const ClaimStatus& status) {
    const ClaimState ended_state = call.action == ClaimAction::kFinish ? ClaimState::kFinished : ClaimState::kFree;
    if (status.generation != call.generation || status.result != call.payload ||
        status.state != (call.action == ClaimAction::kRenew ? ClaimState::kHeld : ended_state))
      report_violation("lease: the caller did not hold the claim in", call);
  }

  void check_freshness(const LeaseCall& call) {
    const std::optional<Progress> progress = get_progress(call);
    const LeaseCall* earlier = find_call(
        [&](const LeaseCall& other) { return other.return_time < call.call_time && get_progress(other) > progress; });
    if (earlier != nullptr)
      report_violation(fmt::format("lease: call {} saw a later state than", earlier->index), call);
  }

  int64_t count_events(std::initializer_list<ClaimEventType> types) const {
    return std::ranges::count_if(events_, [&](const StoredEvent& event) {
      return is_claim_event(event, *calls_.front()) && std::ranges::count(types, event.content.claim_event_type) > 0;
    });
  }

  void check_event_counts() {
    int64_t max_change_count = 0;  // Of unconditional takes, releases and finishes.
    int64_t max_renewal_count = 0;
    int64_t max_pending_count = 0;
    int64_t min_count = 0;
    for (const LeaseCall* call : calls_) {
      if (!call->action) continue;
      // Each new leader stores an unfinished renewal or pending take again.
      const int64_t attempt_count =
          call->return_time == Timestamp::max() ? kMaxAttemptCount : static_cast<int64_t>(call->leader_count);
      if (call->unchanged_since) max_pending_count += attempt_count;
      if (!may_have_succeeded(*call, *call->action)) continue;
      if (call->action == ClaimAction::kRenew) {
        max_renewal_count +=
            call->may_lose_cached_reply && call->has_unanswered_attempt ? kMaxAttemptCount : attempt_count;
      } else {
        // A take can win at each leader. A renewal confirms a pending take.
        (call->unchanged_since ? max_renewal_count : max_change_count) +=
            call->action == ClaimAction::kTake ? std::max<int64_t>(static_cast<int64_t>(call->leader_count), 1) : 1;
      }
      // A repeated release or finish stores nothing.
      if (call->won && (call->action == ClaimAction::kTake || call->action == ClaimAction::kRenew)) ++min_count;
    }
    const int64_t change_count =
        count_events({ClaimEventType::kTake, ClaimEventType::kRelease, ClaimEventType::kFinish});
    const int64_t renewal_count = count_events({ClaimEventType::kRenewal});
    if (change_count > max_change_count || renewal_count > max_renewal_count ||
        count_events({ClaimEventType::kPendingTake}) > max_pending_count)
      report_violation("refused means absent: there are more events than calls for", *calls_.front());
    if (history_.has_final_replay && !history_.may_lose_data && change_count + renewal_count < min_count)
      report_violation("durable: there are fewer events than successful calls for", *calls_.front());
  }

  void check_result_events() {
    for (const LeaseCall* call : calls_) {
      if (!call->result_kind) continue;
      const int64_t event_count =
          std::ranges::count_if(events_, [&](const StoredEvent& event) { return is_result_event(event, *call); });
      const bool is_result = finished_ != nullptr && finished_->result == call->payload;
      const bool must_be_stored = is_result && history_.has_final_replay && !history_.may_lose_data;
      if (event_count > (finished_ == nullptr || is_result ? 1 : 0) || (must_be_stored && event_count == 0))
        report_violation(fmt::format("one result: the story has {} result events of", event_count), *call);
    }
  }

  const History& history_;
  const std::set<StoredEvent>& events_;
  const std::vector<const LeaseCall*>& calls_;
  std::vector<std::string>& violations_;
  std::map<uint64_t, const ClaimStatus*> winners_;  // By generation.
  const ClaimStatus* finished_ = nullptr;
};

// Tells which checkpoints a delayed renewal explains. Each restarts the lease of that renewal's generation, of which
// half has elapsed. It is stored during the call, or once for each leader that an unanswered attempt reaches
// later.
class LeaseRestartChecker {
 public:
  explicit LeaseRestartChecker(const History& history) : history_(history) {}

  // Requires all claim events, in order.
  bool is_explained_restart(const StoredEvent& event) {
    const Duration max_clock_error = 500ms + history_.total_clock_lag;
    const EventContent& content = event.content;
    if (!content.started_lease) return false;
    const Timestamp previous_start = std::exchange(start_times_[content.claim_id], event.timestamp);
    if (content.claim_event_type != ClaimEventType::kCheckpoint ||
        event.timestamp - previous_start < *content.started_lease / 2)
      return false;
    const LeaseCall* late_call = nullptr;
    for (const LeaseCall& call : history_.leases) {
      if (call.action != ClaimAction::kRenew || !is_claim_event(event, call) ||
          call.generation != content.claim_generation || event.timestamp < call.call_time - max_clock_error)
        continue;
      const Timestamp end_time = call.has_unanswered_attempt ? call.call_time + call.timeout : call.return_time;
      if (event.timestamp <= end_time + max_clock_error) return true;
      if (call.has_unanswered_attempt && late_counts_[&call] < call.leader_count) late_call = &call;
    }
    if (late_call != nullptr) ++late_counts_[late_call];
    return late_call != nullptr;
  }

 private:
  const History& history_;
  std::map<std::string, Timestamp> start_times_;  // By claim id.
  std::map<const LeaseCall*, size_t> late_counts_;
};

// A leader stores at most one checkpoint with each event of a call. Only a full load, which follows an accepted loss,
// a retention and a delayed renewal cause others. No finish needs a reference, because no claim is from an earlier
// release.
void check_checkpoint_counts(const History& history, const std::set<StoredEvent>& events,
                             std::vector<std::string>& violations) {
  if (!history.has_final_replay || history.may_lose_data) return;
  if (history.has_clock_jumps) return;            // Every claim may then seem to approach the cluster's retention.
  std::map<std::string, int64_t> allowed_counts;  // By story.
  LeaseRestartChecker restarts(history);
  for (const StoredEvent& event : events) {
    const std::optional<ClaimEventType> type = event.content.claim_event_type;
    if (!type || history.may_remove_events(event.story) || history.accepted_loss_stories.contains(event.story))
      continue;
    if (restarts.is_explained_restart(event)) continue;
    int64_t& allowed_count = allowed_counts[event.story];
    allowed_count = type == ClaimEventType::kCheckpoint ? allowed_count - 1 : 1;
    if (allowed_count < 0 || type == ClaimEventType::kFinishReference)
      violations.push_back(
          fmt::format("checkpoints: no call explains the event of {} at {}", event.story, event.timestamp));
  }
}

}  // namespace

std::string describe_call(const LeaseCall& call) {
  const std::string request =
      fmt::format("call {} with story={} id={} action={} owner={} generation={}", call.index, call.story,
                  call.operation_id, call.action ? static_cast<int>(*call.action) : -1, call.owner, call.generation);
  if (!call.status) return fmt::format("{}, which failed with {}", request, call.error);
  const ClaimStatus& status = *call.status;
  return fmt::format("{}, which got won={} stale={} state={} owner={} generation={} timestamp={} expires_at={}",
                     request, call.won, call.stale, static_cast<int>(status.state), status.owner, status.generation,
                     status.timestamp, status.expires_at.value_or(Timestamp()));
}

bool may_have_stored_event(const LeaseCall& call, const StoredEvent& event) {
  return is_claim_event(event, call) ||
         (may_have_succeeded(call, ClaimAction::kFinish) && is_result_event(event, call));
}

std::vector<std::string> check_leases(const History& history, const std::set<StoredEvent>& events) {
  std::map<std::string, std::vector<const LeaseCall*>> calls_by_id;
  for (const LeaseCall& call : history.leases) {
    if (!history.accepted_loss_stories.contains(call.story)) calls_by_id[call.operation_id].push_back(&call);
  }
  std::vector<std::string> violations;
  for (const auto& [id, calls] : calls_by_id) LeaseChecker(history, events, calls, violations).check_calls();
  check_checkpoint_counts(history, events, violations);
  return violations;
}

}  // namespace storylog::simulation
