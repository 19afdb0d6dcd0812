#include "client/claims/condition_check.h"

#include <algorithm>

#include "core/units.h"

namespace storylog::client {

ConditionCheck::ConditionCheck(Session& session, const std::string& story_path, const ClaimStep& take, Duration timeout,
                               Callback<Outcome> callback)
    : session_(session),
      step_id_(format_step_id(take.claim_id, take.number)),
      take_timestamp_(take.timestamp),
      unchanged_since_(take.unchanged_since.value()),
      is_stored_(take.timestamp != Timestamp()),
      timeout_(timeout),
      callback_(std::move(callback)),
      reader_(session, std::vector{story_path},
              ReplayOptions{.start = is_stored_ ? std::min(unchanged_since_, take.timestamp) : unchanged_since_,
                            .end = is_stored_ ? TimeBound(take.timestamp + 1ns) : Now{},
                            .filter = {.kinds = take.kinds},
                            .wait = is_stored_ ? timeout : 0ms,
                            .timeout = timeout,
                            .page_bytes = 16 * kKiB}) {
  read_next_batch();
}

void ConditionCheck::read_next_batch() {
  reader_.read_batch([this](const Result<EventBatch>& batch) {
    std::optional<Result<Outcome>> outcome = evaluate_batch(batch);
    outcome ? std::exchange(callback_, {})(std::move(*outcome)) : read_next_batch();
  });
}

bool ConditionCheck::violates_condition(const Event& event) const {
  if (event.timestamp < unchanged_since_) return false;
  if (event.timestamp == take_timestamp_ && event.operation_id >= step_id_) return false;
  // A checkpoint changes no claim, and no call returns its timestamp.
  const std::optional<ClaimStep> step = decode_step(event);
  return !step || !step->is_checkpoint;
}

std::optional<Result<ConditionCheck::Outcome>> ConditionCheck::evaluate_batch(const Result<EventBatch>& batch) const {
  if (!batch) return make_error(batch.error().code, "checking unchanged_since failed: {}", batch.error().message);
  // A provisional event is committed too.
  if (std::ranges::any_of(batch->events, [this](const Event& event) { return violates_condition(event); }))
    return Outcome{.is_stale = true};
  if (!batch->verdict) return std::nullopt;
  const Verdict& verdict = *batch->verdict;
  if (!is_stored_ && unchanged_since_ > session_.get_min_timestamp() + kMaxStampLead) {
    return make_error(ErrorCode::kInvalidArgument, "unchanged_since={} is after the cluster's time, {}",
                      unchanged_since_, session_.get_min_timestamp());
  }
  const Duration close_delay = verdict.closes_at.value_or(verdict.end) - verdict.end;
  if (!is_stored_ && close_delay > timeout_) {
    return make_error(ErrorCode::kUnavailable,
                      "unchanged_since needs a final range, and the story closes one after {}, but timeout is {}",
                      close_delay, timeout_);
  }
  if (is_stored_ && !verdict.complete) {
    return make_error(ErrorCode::kUnavailable, "checking unchanged_since failed: the story is not closed through {}",
                      verdict.end);
  }
  return Outcome{.unchanged_through = std::max(unchanged_since_, verdict.complete_through)};
}

}  // namespace storylog::client
