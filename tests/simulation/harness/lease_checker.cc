#include "simulation/harness/lease_checker.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "client/claims/claim_step.h"
#include "core/format.h"

namespace storylog::simulation {
namespace {

// The step after a checkpoint has more than this until its number is late: kMaxAnchorLag, less 2^27 ns of rounding.
constexpr Duration kMinCheckpointInterval = std::chrono::milliseconds(100);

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
      if (call->status->expires_at) check_takeover(*call, *call->status, *call->status->expires_at);
      if (call->status->state == ClaimState::kFinished) check_result(*call, *call->status);
      if (call->won && call->action != ClaimAction::kTake) check_update(*call, *call->status);
      if (call->stale && history_.has_final_replay && !has_matching_event(*call, Timestamp::max()))
        report_violation("unchanged since: no event explains", *call);
    }
    check_generation_order();
    check_step_count();
    check_checkpoint_count();
  }

 private:
  void report_violation(std::string_view problem, const LeaseCall& call) {
    violations_.push_back(fmt::format("{} {}", problem, describe_call(call)));
  }

  const LeaseCall* find_call(const auto& predicate) const {
    const auto call = std::ranges::find_if(calls_, [&](const LeaseCall* other) { return predicate(*other); });
    return call == calls_.end() ? nullptr : *call;
  }

  bool is_own_checkpoint(const StoredEvent& event) const {
    return event.content.checkpointed_claim == calls_.front()->operation_id;
  }

  bool has_matching_event(const LeaseCall& take, Timestamp end) const {
    if (!take.unchanged_since || *take.unchanged_since >= end) return false;
    return std::any_of(events_.lower_bound({*take.unchanged_since}), events_.lower_bound({end}),
                       [&](const StoredEvent& event) {
                         return event.story == take.story && !event.content.checkpointed_claim &&
                                (take.kinds.empty() || std::ranges::count(take.kinds, event.content.kind) > 0);
                       });
  }

  void check_winner(const LeaseCall& call, const ClaimStatus& status) {
    if (history_.may_lose_data && !call.won) return;  // A stale take counts as valid once its range is lost.
    const ClaimStatus& first = *winners_.emplace(status.generation, &status).first->second;
    if (first.owner != status.owner || first.timestamp != status.timestamp)
      return report_violation("one winner: another call has won the generation of", call);
    if (history_.may_lose_data && !status.payload) return;
    const LeaseCall* take = find_call([&](const LeaseCall& other) {
      return may_have_succeeded(other, ClaimAction::kTake) && other.payload == status.payload;
    });
    if (take == nullptr || take->owner != status.owner ||
        (call.action == ClaimAction::kTake && call.won && take != &call))
      return report_violation("one winner: no winning call explains", call);
    if (has_matching_event(*take, status.timestamp))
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
    if (finished_ == nullptr) finished_ = &status;
    const LeaseCall* finish = find_call([&](const LeaseCall& other) {
      return may_have_succeeded(other, ClaimAction::kFinish) && other.payload == status.result &&
             other.generation == status.generation;
    });
    if (finish == nullptr || finished_->result != status.result ||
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

  void check_step_count() {
    const auto may_have_stored = [](const LeaseCall* call) {
      return call->stale || (call->action && may_have_succeeded(*call, *call->action));
    };
    // A repeated release or finish stores nothing.
    const auto has_stored = [](const LeaseCall* call) {
      return call->won && (call->action == ClaimAction::kTake || call->action == ClaimAction::kRenew);
    };
    const int64_t step_count = std::ranges::count_if(events_, [&](const StoredEvent& event) {
      return is_claim_step(event, *calls_.front()) && !is_own_checkpoint(event);
    });
    if (step_count > std::ranges::count_if(calls_, may_have_stored))
      report_violation("refused means absent: there are more steps than calls for", *calls_.front());
    if (history_.has_final_replay && !history_.may_lose_data && step_count < std::ranges::count_if(calls_, has_stored))
      report_violation("durable: there are fewer steps than successful calls for", *calls_.front());
  }

  // A checkpoint records the outcome of a take's condition, or takes a number for which its call is too late.
  void check_checkpoint_count() {
    int64_t condition_count = 0;
    int64_t delay_count = 0;  // How often a number can have become late during a call.
    int64_t call_count = 0;   // Each call may start with a late number.
    for (const LeaseCall* call : calls_) {
      if (!call->action) continue;
      ++call_count;
      delay_count += std::min(call->return_time - call->call_time, call->timeout) / kMinCheckpointInterval;
      if (call->unchanged_since && (call->stale || may_have_succeeded(*call, ClaimAction::kTake))) ++condition_count;
    }
    int64_t checkpoint_count = 0;
    int64_t timely_count = 0;       // Any other step could have had the same number and stamp.
    int64_t consecutive_count = 0;  // Their numbers are never late.
    for (const StoredEvent& event : events_) {
      if (!is_own_checkpoint(event)) continue;
      const client::StepNumber number = std::stoull(event.operation_id.substr(event.operation_id.rfind('/') + 1));
      ++checkpoint_count;
      if (event.timestamp <= client::compute_max_anchor_time(number)) ++timely_count;
      if (number <= client::kLastConsecutiveStep) ++consecutive_count;
    }
    if (consecutive_count > condition_count || timely_count > condition_count + delay_count ||
        checkpoint_count > condition_count + delay_count + call_count) {
      report_violation(fmt::format("checkpoints: the calls do not explain checkpoint_count={} for", checkpoint_count),
                       *calls_.front());
    }
  }

  const History& history_;
  const std::set<StoredEvent>& events_;
  const std::vector<const LeaseCall*>& calls_;
  std::vector<std::string>& violations_;
  std::map<uint64_t, const ClaimStatus*> winners_;  // By generation.
  const ClaimStatus* finished_ = nullptr;
};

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

bool is_claim_step(const StoredEvent& event, const LeaseCall& call) {
  if (event.content.kind != "claim" || event.story != call.story) return false;
  std::string prefix = client::format_step_id(call.operation_id, 1);
  prefix.pop_back();
  return event.operation_id == call.operation_id || event.operation_id.starts_with(prefix);
}

std::vector<std::string> check_leases(const History& history, const std::set<StoredEvent>& events) {
  std::map<std::string, std::vector<const LeaseCall*>> calls_by_id;
  for (const LeaseCall& call : history.leases) {
    if (!history.accepted_loss_stories.contains(call.story)) calls_by_id[call.operation_id].push_back(&call);
  }
  std::vector<std::string> violations;
  for (const auto& [id, calls] : calls_by_id) LeaseChecker(history, events, calls, violations).check_calls();
  return violations;
}

}  // namespace storylog::simulation
