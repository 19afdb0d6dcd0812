#include "keeper/claims/claim_loader.h"

#include <algorithm>

#include "schema/protocol/tier_messages.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxConditionCheckCount = 32;
constexpr size_t kMaxResultBytes = 64 * kMiB;
constexpr Duration kMergerTimeout = 1s;

}  // namespace

void ClaimLoader::load_claims(Timestamp start, std::optional<StoryLayout> layout, std::vector<NodeEndpoint> mergers,
                              Callback<void> callback) {
  applied_through_ = std::max(applied_through_, start);
  layout_ = std::move(layout);
  mergers_ = std::move(mergers);
  callback_ = std::move(callback);
  start_replay();
}

void ClaimLoader::start_replay() {
  // A provisional event is committed too. Repeating those of a failed call leaves the same table.
  ReplayOptions options{.start = applied_through_,
                        .filter = {.kinds = {std::string(kClaimKind), std::string(kClaimRenewalKind)}},
                        .wait = 0s,
                        .timeout = 5s,
                        .page_bytes = 256 * kKiB,
                        .skip_lost = true};
  reader_ = std::make_unique<RangeReader>(session_, story_, std::move(options));
  if (layout_) reader_->set_layout(*layout_);
  reader_->set_unreadable_range_observer([this] { claims_.has_unreadable_range = true; });
  read_next_batch();
}

void ClaimLoader::skip_deleted_events(const Error& expiration, size_t merger_index) {
  if (merger_index == mergers_.size()) return finish_load(expiration);
  const auto on_reply = [=, this](const Result<TierWatermarks>& watermarks) {
    if (!watermarks) return skip_deleted_events(expiration, merger_index + 1);
    const bool is_story_deleted = watermarks->deleted_through == Timestamp::max();
    if (is_story_deleted || watermarks->deleted_through <= applied_through_) return finish_load(expiration);
    applied_through_ = watermarks->deleted_through;
    start_replay();
  };
  session_.get_rpc_client().call(mergers_[merger_index].address, GetWatermarksRequest{story_}, kMergerTimeout,
                                 scope_.bind(on_reply));
}

void ClaimLoader::read_next_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    if (batch) return handle_batch(*batch);
    batch.error().code == ErrorCode::kExpired ? skip_deleted_events(batch.error(), 0) : finish_load(batch.error());
  });
}

void ClaimLoader::handle_batch(const EventBatch& batch) {
  for (const Event& event : batch.events) apply_event(event);
  for (const LostRange& range : batch.verdict ? batch.verdict->lost_ranges : batch.lost_ranges) {
    claims_.lost_through = std::max(claims_.lost_through, range.end);
    claims_.lost_times.add_range(range.start, range.end);
  }
  applied_through_ = std::max(applied_through_, batch.complete_through);
  if (!batch.verdict) return read_next_batch();
  // Without its leader, a replica may lack committed events.
  if (const std::vector<std::string>& keepers = batch.verdict->overdue_keepers; !keepers.empty())
    return finish_load(make_error(ErrorCode::kUnavailable, "keeper {} is overdue", keepers.front()));
  check_conditions();
}

void ClaimLoader::apply_event(const Event& event) {
  std::optional<ClaimEvent> decoded = decode_claim_event(event);
  if (!decoded) return;
  if (decoded->type != ClaimEventType::kPendingTake) undecided_takes_.erase(decoded->record.id);
  claims_.has_unleased_claims |= is_unleased_first_take(*decoded, event.operation_id);
  if (const auto result = claims_.legacy_results.extract(decoded->record.id)) result_bytes_ -= result.mapped().size();
  if (decoded->legacy) return apply_legacy_step(std::move(*decoded), event);
  claims_.table.apply_event(*decoded, event.operation_id, event.timestamp);
  claims_.table.remove_ended_claims(cutoff_);
  if (eviction_limit_)
    claims_.has_evicted_claims |=
        claims_.table.evict_released_claims(*eviction_limit_, /*has_unleased_claims=*/true, event.timestamp);
}

void ClaimLoader::apply_legacy_step(ClaimEvent step, const Event& event) {
  claims_.last_legacy_at = std::max(claims_.last_legacy_at, event.timestamp);
  const std::string claim_id = step.record.id;
  LegacyClaimStep& legacy = step.legacy.value();
  if (step.type == ClaimEventType::kCheckpoint) return set_state(claim_id, std::move(legacy.previous), event.timestamp);
  // The id owner finds a generated id only in its own hash range.
  if (is_unleased_first_take(step, event.operation_id) && !is_generated_id(claim_id))
    return claims_.table.remove_entry(claim_id);
  if (step.type == ClaimEventType::kFinish && step.payload && result_bytes_ + step.payload->size() <= kMaxResultBytes) {
    result_bytes_ += step.payload->size();
    claims_.legacy_results[claim_id] = std::move(*step.payload);
  }
  if (legacy.unchanged_since) {
    undecided_takes_[claim_id] = {{.start = *legacy.unchanged_since,
                                   .filter = {.kinds = std::move(legacy.kinds)},
                                   .take_timestamp = event.timestamp,
                                   .take_id = std::string(event.operation_id)},
                                  std::move(legacy.previous)};
  }
  claims_.table.set_entry(std::move(step.record), event.timestamp);
}

void ClaimLoader::set_state(const std::string& claim_id, std::optional<ClaimRecord> record, Timestamp stored_at) {
  record ? claims_.table.set_entry(std::move(*record), stored_at) : claims_.table.remove_entry(claim_id);
}

void ClaimLoader::check_conditions() {
  if (undecided_takes_.empty()) return finish_load({});
  for (const auto& [claim_id, take] : undecided_takes_) {
    if (condition_checks_.size() == kMaxConditionCheckCount) break;
    condition_checks_.try_emplace(claim_id, session_, story_.path, take.condition,
                                  std::bind_front(&ClaimLoader::handle_condition, this, claim_id));
  }
}

void ClaimLoader::handle_condition(const std::string& claim_id, const Result<ConditionCheck::Outcome>& outcome) {
  if (!outcome && is_retryable(outcome.error().code)) return finish_load(outcome.error());
  if (outcome && !outcome->is_final) {
    return finish_load(make_error(ErrorCode::kUnavailable,
                                  "claim {:?} has a take with unchanged_since whose range is open", claim_id));
  }
  // A take whose range can no longer be read keeps the claim, because its call may have won.
  UndecidedTake take = std::move(undecided_takes_.extract(claim_id).mapped());
  if (outcome && outcome->is_stale)
    set_state(claim_id, std::move(take.previous), take.condition.take_timestamp.value());
  condition_checks_.erase(claim_id);
  check_conditions();
}

void ClaimLoader::finish_load(Result<void> result) {
  reader_.reset();
  condition_checks_.clear();
  std::exchange(callback_, {})(std::move(result));
}

}  // namespace storylog::keeper
