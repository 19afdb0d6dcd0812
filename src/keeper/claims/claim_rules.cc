#include "keeper/claims/claim_rules.h"

#include <algorithm>

#include "core/format.h"
#include "core/hash.h"
#include "core/logging.h"
#include "core/operation_id.h"

namespace storylog::keeper {
namespace {

// The writers of a released claim get bounds of at most this lead, and the claim is free for an interval before each.
constexpr Duration kMaxReleasedBoundLead = 5s;
constexpr Duration kMinFreeInterval = 1s;

ClaimDecision make_failure(Error error) { return {ClaimVerdict::kFailed, std::move(error)}; }

std::vector<uint64_t> list_unreleased_generations(const ClaimRecord& previous) {
  std::vector<uint64_t> generations = previous.unreleased_generations;
  if (previous.phase != ClaimPhase::kReleased) {
    generations.push_back(previous.generation);
  } else if (generations.empty()) {
    generations.push_back(previous.generation - 1);
  }
  if (generations.size() > kMaxUnreleasedGenerationCount) generations.erase(generations.begin());
  return generations;
}

ClaimDecision decide_take(const ChangeClaimRequest& request, const ClaimRecord* current, const ClaimTable& table,
                          ClaimTime time) {
  if (current != nullptr) {
    if (current->nonce == request.nonce) return {};  // An earlier leader has stored this call's take.
    const ClaimState state = get_claim_state(*current, time);
    if (state == ClaimState::kHeld || state == ClaimState::kFinished) return {ClaimVerdict::kTaken};
  } else if (is_generated_id(request.claim_id) || can_affect_claim({.operation_id = request.claim_id})) {
    return make_failure(make_error(ErrorCode::kInvalidArgument,
                                   "operation_id {:?} has the form of an id that storylog generates, so it cannot name "
                                   "a new claim",
                                   request.claim_id));
  }
  if (request.pool.empty()) return {.stores_event = true};
  PoolAdmission admission = table.plan_admission(request.pool, request.pool_limit, request.claim_id, time);
  if (admission.is_full) return {ClaimVerdict::kPoolFull};
  if (request.unchanged_since) admission = {};  // Its confirmation revokes the members.
  return {.stores_event = true, .admission = std::move(admission)};
}

bool has_requested_event(const ChangeClaimRequest& request, const ClaimRecord& record) {
  return !request.result_kind || *request.result_kind == record.result_kind;
}

ClaimDecision make_lease_loss(const ChangeClaimRequest& request, const ClaimRecord* current) {
  std::string cause = "it is free";
  if (current != nullptr && current->phase == ClaimPhase::kRevoked) {
    cause = fmt::format("its lease has expired, and another claim has its slot in pool {:?}", current->pool);
  } else if (current != nullptr && current->phase != ClaimPhase::kReleased) {
    cause = fmt::format("{:?} has {} it with generation {}, taken at {}", current->owner,
                        current->phase == ClaimPhase::kFinished ? "finished" : "won", current->generation,
                        current->taken_at);
  }
  if (current != nullptr && is_holder(request, *current) && current->phase != ClaimPhase::kRevoked &&
      !has_requested_event(request, *current))
    cause += fmt::format(", and no event of kind {:?} was stored then", request.result_kind.value());
  return make_failure(make_error(ErrorCode::kLeaseLost, "{:?} does not hold claim {:?} with generation {}: {}",
                                 request.owner, request.claim_id, request.generation, cause));
}

// Returns whether the holder's request needs no event although the claim is no longer taken.
bool is_satisfied(const ChangeClaimRequest& request, const ClaimRecord& record) {
  if (!has_requested_event(request, record)) return false;
  if (record.phase == ClaimPhase::kReleased) return request.action == ClaimAction::kRelease;
  if (record.phase != ClaimPhase::kFinished) return false;
  const bool has_same_result = request.payload
                                   ? !record.result_id.empty() && record.result_hash == compute_hash64(*request.payload)
                                   : record.result_id.empty();
  return request.requests_bound || (request.action == ClaimAction::kFinish && has_same_result);
}

// `updated_at` remains the time of the release. The claim does not return to its pool, which may be full.
ClaimEvent make_released_fence_event(ClaimRecord record, Timestamp stamp) {
  record.fenced_until = stamp + std::min(record.lease.value_or(kMaxReleasedBoundLead), kMaxReleasedBoundLead);
  record.extended_at = stamp;
  record.pool.clear();
  return {ClaimEventType::kCheckpoint, std::move(record)};
}

}  // namespace

bool is_holder(const ChangeClaimRequest& request, const ClaimRecord& record) {
  return record.owner == request.owner && record.generation == request.generation &&
         record.taken_at == request.taken_at.value_or(record.taken_at);
}

void start_lease(ClaimRecord& record, ClaimTime time, Duration min_duration) {
  if (!record.lease) return;
  const Duration delay = std::max(min_duration - *record.lease, Duration());
  record.lease_start = time.partition_clock + delay;
  record.lease_clock = time.lease_clock + time.unconfirmed_time + delay;
}

ClaimDecision decide_claim_change(const ChangeClaimRequest& request, const ClaimRecord* current,
                                  const ClaimTable& table, ClaimTime time) {
  if (request.action == ClaimAction::kTake) return decide_take(request, current, table, time);
  if (current == nullptr || !is_holder(request, *current)) return make_lease_loss(request, current);
  if (current->phase == ClaimPhase::kReleased && request.requests_bound) {
    // The interval lets a take win against a writer that never stops.
    const bool is_bound_due = time.partition_clock >= current->fenced_until + kMinFreeInterval;
    return {.stores_event = is_bound_due && !table.has_pending_take(current->id)};
  }
  if (current->phase != ClaimPhase::kTaken)
    return is_satisfied(request, *current) ? ClaimDecision() : make_lease_loss(request, current);
  if (request.requests_bound && !request.lease && !current->lease) {
    return make_failure(make_error(ErrorCode::kInvalidArgument, "claim {:?} has no lease, so it cannot fence a writer",
                                   request.claim_id));
  }
  return {.stores_event = !request.known_lease || request.known_lease != current->lease || !current->is_kept_alive};
}

ClaimEvent make_take_event(const ChangeClaimRequest& request, const ClaimRecord* current, bool may_have_missed_take,
                           const std::string& operation_id, ClaimTime time) {
  const Timestamp stamp = time.partition_clock;
  STORYLOG_CHECK(current == nullptr || (current->phase != ClaimPhase::kFinished && stamp >= current->fenced_until));
  uint64_t previous_generation = current == nullptr ? 0 : current->generation;
  // Microseconds, which JSON numbers hold exactly.
  if (may_have_missed_take)
    previous_generation = std::max<uint64_t>(previous_generation, get_nanoseconds(stamp) / 1000);
  ClaimRecord record{.id = request.claim_id,
                     .owner = request.owner,
                     .generation = previous_generation + 1,
                     .nonce = request.nonce,
                     .run_id = request.run_id,
                     .pool = request.pool,
                     .taken_at = stamp,
                     .payload_id = request.payload ? operation_id : std::string(),
                     .updated_at = stamp,
                     .lease = request.lease};
  if (current != nullptr && !may_have_missed_take)
    record.unreleased_generations = list_unreleased_generations(*current);
  record.is_evictable = current != nullptr
                            ? current->is_evictable
                            : request.lease || request.unchanged_since || operation_id != request.claim_id;
  start_lease(record, time);
  return {request.unchanged_since ? ClaimEventType::kPendingTake : ClaimEventType::kTake, std::move(record),
          request.payload};
}

ClaimEvent make_update_event(const ChangeClaimRequest& request, const ClaimRecord& current, ClaimTime time) {
  if (current.phase == ClaimPhase::kReleased && request.requests_bound)
    return make_released_fence_event(current, time.partition_clock);
  STORYLOG_CHECK(request.action != ClaimAction::kTake && current.phase == ClaimPhase::kTaken);
  ClaimRecord record = current;
  record.updated_at = time.partition_clock;
  record.extended_at = {};
  if (request.action == ClaimAction::kRenew) {
    // A keep-alive may still follow the previous lease.
    Duration notice{};
    if (current.is_kept_alive) {
      const ClaimTime start_time{time.partition_clock, time.lease_clock + time.unconfirmed_time};
      notice =
          current.lease ? std::min(get_remaining_lease(current, start_time), kLeaseChangeNotice) : kLeaseChangeNotice;
    }
    if (request.lease) record.lease = request.lease;
    record.is_kept_alive |= request.keeps_alive;
    start_lease(record, time, notice);
    if (request.requests_bound) {
      const Timestamp bound = time.partition_clock + std::min(record.lease.value(), kMaxStampBoundLead);
      record.fenced_until = std::max(record.fenced_until, bound);
    }
    return {ClaimEventType::kRenewal, std::move(record)};
  }
  record.is_kept_alive = false;
  record.result_kind = request.result_kind.value_or("");
  if (request.action == ClaimAction::kRelease) {
    record.phase = ClaimPhase::kReleased;
    return {ClaimEventType::kRelease, std::move(record)};
  }
  record.phase = ClaimPhase::kFinished;
  record.lease.reset();
  record.lease_start = {};
  record.lease_clock = {};
  record.finished_at = time.partition_clock;
  if (request.payload) {
    record.result_id = format_finish_id(record.id);
    record.result_hash = compute_hash64(*request.payload);
  }
  return {ClaimEventType::kFinish, std::move(record), request.payload};
}

ClaimEvent make_confirmation_event(ClaimRecord pending, ClaimTime time) {
  pending.updated_at = time.partition_clock;
  start_lease(pending, time);
  return {ClaimEventType::kRenewal, std::move(pending)};
}

ReportedClaim report_claim(const ClaimRecord& record, ClaimTime time, ClaimAction action) {
  ReportedClaim claim{record, get_claim_state(record, time)};
  // A caller that finds its name in the reply to a take concludes that it holds the claim.
  if (action == ClaimAction::kTake && record.phase == ClaimPhase::kReleased) claim.record.owner.clear();
  return claim;
}

// A finished claim cannot be won until the story expires its finish.
Timestamp get_stamp_bound(const ClaimRecord& record, Timestamp partition_clock, Duration retention) {
  if (record.phase != ClaimPhase::kFinished) return record.fenced_until;
  const Duration lead = std::min(retention - (partition_clock - record.updated_at), kMaxStampBoundLead);
  return std::max(record.fenced_until, partition_clock + lead);
}

}  // namespace storylog::keeper
