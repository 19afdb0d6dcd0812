#include "keeper/claims/claim_id_check.h"

#include "keeper/rejections.h"

namespace storylog::keeper {

ClaimIdCheck::ClaimIdCheck(PartitionContext& partition, const StoredShard& shard,
                           const std::vector<std::string>& operation_ids, Task on_progress)
    : partition_(partition), on_progress_(std::move(on_progress)) {
  for (const std::string& id : operation_ids) check_.add_id(shard, compute_id_fingerprint(id), std::nullopt);
}

Result<bool> ClaimIdCheck::advance_check(const StoredShard& shard, Timestamp cutoff) {
  while (state_ == State::kUnchecked || (state_ == State::kChecked && is_outdated(shard, cutoff))) start_check(shard);
  if (state_ == State::kLookingUp) return false;
  const Result<void> checked = state_ == State::kFailed ? error_ : check_lost_ids(shard);
  if (checked) return true;
  state_ = State::kUnchecked;
  return checked.error();
}

void ClaimIdCheck::start_check(const StoredShard& shard) {
  const IdStep step = check_.start_check(shard, {.expired_through = id_floor_, .storing_shard = shard.record.shard.id});
  state_ = step == IdStep::kDone ? State::kChecked : State::kLookingUp;
  if (state_ == State::kChecked) return;
  lookup_ = std::make_unique<IdLookup>(partition_, shard, check_, step, [this](const Result<IdStep>& done) {
    state_ = done ? State::kChecked : State::kFailed;
    if (!done) error_ = {ErrorCode::kUnavailable, done.error().message};
    lookup_.reset();
    const Task on_progress = on_progress_;
    on_progress();
  });
}

bool ClaimIdCheck::is_outdated(const StoredShard& shard, Timestamp cutoff) {
  const Timestamp previous_floor = id_floor_;
  for (const CheckedId& id : check_.get_ids()) {
    const IdRecord* original = check_.find_original(shard, id);
    if (original != nullptr && original->timestamp < cutoff) id_floor_ = std::max(id_floor_, original->timestamp + 1ns);
  }
  return id_floor_ > previous_floor || !check_.may_store_ids(shard, Timestamp::max());
}

// As for an append, a merger may still publish an original. Under a lost registration, another shard may have it.
Result<void> ClaimIdCheck::check_lost_ids(const StoredShard& shard) const {
  const ShardRecord& record = shard.record;
  if (const Timestamp lost_through = check_.get_unaccepted_lost_through(shard); lost_through != Timestamp())
    return make_unaccepted_loss_error(record.story.path, lost_through);
  if (!check_.may_miss_lost_events(shard)) return {};
  const Timestamp now = partition_.log.advance_clock();
  if (!record.shard.routes_by_writer && has_publication_wait_ended(record, now)) return {};
  shard.ids->load_surviving_ids(partition_.keeper.session, record, now);
  return Error{ErrorCode::kUnavailable, make_unpublished_loss_rejection().message};
}

Error make_unaccepted_loss_error(const std::string& story_path, Timestamp lost_through) {
  return make_error(ErrorCode::kDataLoss,
                    "story {0} may have lost events before {1}, so this claim may have been won already; to allow "
                    "new claims anyway, run `storylog story accept-loss {0}`, or with '*' for all stories",
                    story_path, lost_through);
}

}  // namespace storylog::keeper
