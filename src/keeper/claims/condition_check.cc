#include "keeper/claims/condition_check.h"

#include <algorithm>

#include "core/coverage.h"
#include "schema/claim_event.h"

namespace storylog::keeper {
namespace {

ReplayOptions make_replay_options(const ClaimCondition& condition) {
  ReplayOptions options{.start = condition.start, .filter = condition.filter, .wait = 0s, .page_bytes = 64 * kKiB};
  if (condition.take_timestamp) {
    options.start = std::min(condition.start, *condition.take_timestamp);
    options.end = *condition.take_timestamp + 1ns;
    options.wait = condition.close_timeout;
  }
  return options;
}

}  // namespace

ConditionCheck::ConditionCheck(Session& session, const std::string& story_path, ClaimCondition condition,
                               Callback<Outcome> callback, std::optional<StoryLayout> layout)
    : condition_(std::move(condition)),
      callback_(std::move(callback)),
      reader_(session, std::vector{story_path}, make_replay_options(condition_)) {
  if (layout) reader_.set_layout(std::move(*layout));
  STORYLOG_COVER("keeper.condition_checked");
  read_next_batch();
}

void ConditionCheck::read_next_batch() {
  reader_.read_batch([this](const Result<EventBatch>& batch) {
    std::optional<Result<Outcome>> outcome = evaluate_batch(batch);
    outcome ? std::exchange(callback_, {})(std::move(*outcome)) : read_next_batch();
  });
}

bool ConditionCheck::violates_condition(const Event& event) const {
  if (event.timestamp < condition_.start) return false;
  if (event.timestamp == condition_.take_timestamp && event.operation_id >= condition_.take_id) return false;
  if (event.kind == kClaimRenewalKind && condition_.filter.kinds.empty()) return false;
  const std::optional<ClaimEvent> claim_event = decode_claim_event(event);
  if (!claim_event) return true;
  // No call has stored the first two, so no caller can have seen their timestamps.
  const ClaimEventType type = claim_event->type;
  return type != ClaimEventType::kCheckpoint && type != ClaimEventType::kFinishReference &&
         (type != ClaimEventType::kPendingTake || claim_event->record.nonce != condition_.nonce);
}

std::optional<Result<ConditionCheck::Outcome>> ConditionCheck::evaluate_batch(const Result<EventBatch>& batch) const {
  if (!batch) return make_error(batch.error().code, "checking unchanged_since failed: {}", batch.error().message);
  // A provisional event is committed too.
  if (std::ranges::any_of(batch->events, [this](const Event& event) { return violates_condition(event); }))
    return Outcome{.is_stale = true, .is_final = true};
  if (!batch->verdict) return std::nullopt;
  const Verdict& verdict = *batch->verdict;
  return Outcome{.is_final = verdict.complete,
                 .unchanged_through = std::max(condition_.start, verdict.complete_through),
                 .close_delay = verdict.closes_at.value_or(verdict.end) - verdict.end};
}

}  // namespace storylog::keeper
