#include "keeper/claims/claim_call.h"

#include "core/logging.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kLayoutTimeout = 1s;
constexpr Duration kBatchInterval = 2ms;
// A take with less time left reports a lease as running rather than wait for a delayed lease clock.
constexpr Duration kMinTimeoutForCommitDelay = 2s;
constexpr Duration kMinClockDelay = 50us;
// A matching event makes a take stale at any time before its range closes.
constexpr Duration kConditionPollInterval = 250ms;
// Each poll reads the whole open range, so a keeper's pending takes share one in this interval.
constexpr Duration kSharedPollInterval = 10ms;
constexpr Duration kMaxOverduePollInterval = 1s;
constexpr Duration kCloseTimeout = 500ms;

std::string describe_pending_take(Timestamp take_timestamp, const StoryDescriptor& story) {
  return fmt::format("it has a take with unchanged_since whose range closes at {}",
                     take_timestamp + story.get_open_duration());
}

Error make_conflict_error(const std::string& operation_id, std::string_view description) {
  return make_error(ErrorCode::kOperationIdConflict, "operation_id {:?} belongs to an event {} that is not a claim",
                    operation_id, description);
}

}  // namespace

ClaimCall::ClaimCall(const ClaimLeader& leader, ClaimStore& store, ChangeClaimRequest request, Task on_progress)
    : leader_(leader), store_(store), request_(std::move(request)), on_progress_(std::move(on_progress)) {}

ClaimCall::~ClaimCall() {
  cancel_pending_take();
  if (is_counted_as_pending_) --leader_.partition.keeper.claims.pending_take_count;
}

std::optional<ChangeClaimReply> ClaimCall::advance_call() {
  if (reply_ || is_waiting_) return std::move(reply_);
  if (leader_.partition.log.advance_clock() > request_.deadline) return make_timeout_reply(wait_cause_);
  if (!require_table()) return std::move(reply_);
  switch (stage_) {
    case Stage::kDeciding:
    case Stage::kChecked:
      if (require_record()) decide_change();
      break;
    case Stage::kPending:
      check_condition();
      break;
    case Stage::kConfirming:
      if (require_storage()) store_confirmation();
      break;
    case Stage::kStale:
      finish_call(ClaimVerdict::kStale);
      break;
  }
  return std::move(reply_);
}

bool ClaimCall::require_table() {
  const Result<void> loaded = store_.require_table(/*is_change=*/true);
  if (std::exchange(table_version_, store_.get_table_version()) != store_.get_table_version()) {
    stage_ = Stage::kDeciding;
    ids_.reset();
    lookup_ = {};
  }
  if (loaded) return true;
  // The store reports its changes, and the service retries at each maintenance.
  wait_cause_ = loaded.error();
  if (wait_cause_.code == ErrorCode::kDataLoss) fail_call(wait_cause_);
  return false;
}

bool ClaimCall::require_status(bool is_needed) {
  if (!is_needed || std::exchange(has_requested_status_, true)) return true;
  start_wait("no coordinator has reported the story's retention");
  store_.refresh_cutoff(scope_.bind([this](std::optional<Duration> retention) {
    retention_ = retention;
    end_wait({});
  }));
  return false;
}

bool ClaimCall::require_lease_clock(const ClaimRecord* current) {
  const ClaimTime time = store_.read_clocks();
  if (!store_.get_table().has_unconfirmed_expiry(time)) return true;
  if (store_.get_commit_delay() > 0ns && request_.deadline - time.partition_clock > kMinTimeoutForCommitDelay &&
      request_.action == ClaimAction::kTake && current != nullptr && has_running_lease(*current, time) &&
      !has_running_lease(*current, {time.partition_clock, time.lease_clock + time.unconfirmed_time})) {
    has_confirmed_clock_ = false;
    wait_to_retry({ErrorCode::kUnavailable, "the log has delayed the renewals"}, kRetryDelay);
    return false;
  }
  if (std::exchange(has_confirmed_clock_, true)) return true;
  start_wait("no coordinator has confirmed that the leases were running");
  leader_.partition.keeper.claims.coordinator_probe.confirm_availability(scope_.bind([this] { end_wait({}); }));
  return false;
}

bool ClaimCall::require_ids(const std::vector<std::string>& operation_ids) {
  for (const std::string& operation_id : operation_ids) {
    if (std::ranges::count(operation_ids_, operation_id) > 0) continue;
    operation_ids_.push_back(operation_id);
    ids_.reset();
  }
  const StoredShard& shard = store_.get_shard();
  if (!ids_) ids_.emplace(leader_.partition, shard, operation_ids_, on_progress_);
  const Result<bool> is_checked = ids_->advance_check(shard, store_.get_summary().expired_through);
  if (!is_checked) {
    lookup_failure_ = is_checked.error().message;
    is_checked.error().code == ErrorCode::kDataLoss ? fail_call(is_checked.error())
                                                    : wait_to_retry(is_checked.error(), kRetryDelay);
    return false;
  }
  if (!*is_checked) {
    wait_cause_ = {ErrorCode::kUnavailable, lookup_failure_.value_or("the lookup of its operation id has not ended")};
    return false;
  }
  for (size_t index = 0; index < operation_ids_.size(); ++index) {
    const IdRecord* original = ids_->find_original(shard, index);
    if (!require_status(original != nullptr && store_.may_have_expired(original->timestamp))) return false;
  }
  return true;
}

const IdRecord* ClaimCall::find_original(const std::string& operation_id) const {
  const auto index = static_cast<size_t>(std::ranges::find(operation_ids_, operation_id) - operation_ids_.begin());
  return ids_.value().find_original(store_.get_shard(), index);
}

// Afterwards, the store has the claim's state in memory unless it has none.
bool ClaimCall::require_record() {
  if (const ClaimRecord* record = store_.find_record(request_.claim_id)) {
    if (has_running_lease(*record, store_.read_clocks())) return true;  // No cutoff ends it.
    const Duration lead = request_.requests_bound && record->phase == ClaimPhase::kFinished ? kMaxStampBoundLead : 0s;
    return require_status(store_.may_have_expired(record->get_retention_start(), lead));
  }
  const std::string finish_id = format_finish_id(request_.claim_id);
  const bool has_chosen_id = !is_generated_id(request_.claim_id);
  if (!require_ids(has_chosen_id ? std::vector{finish_id, request_.claim_id} : std::vector{finish_id})) return false;
  const StoredShard& shard = store_.get_shard();
  const IdRecord* finish = find_original(finish_id);
  if (finish != nullptr && finish->timestamp != lookup_.foreign_finish_at) {
    return require_event(finish_id, finish->timestamp);
  }
  const IdRecord* take = has_chosen_id ? find_original(request_.claim_id) : nullptr;
  if (take != nullptr && take->timestamp != lookup_.superseded_take_at) {
    const Timestamp taken_at = take->timestamp;
    const ClaimSummary& summary = store_.get_summary();
    if (!summary.has_evicted_claims || !summary.has_unleased_claims) return require_event(request_.claim_id, taken_at);
    const std::string release_id = format_release_id(request_.claim_id);
    if (!require_ids({release_id})) return false;
    // An earlier release belongs to a claim whose take has expired.
    if (const IdRecord* release = find_original(release_id); release == nullptr || release->timestamp < taken_at)
      return require_event(request_.claim_id, taken_at);
    lookup_.superseded_take_at = taken_at;
  }
  // The generation depends on whether any event has expired.
  return require_status(request_.action == ClaimAction::kTake && store_.get_summary().expired_through == Timestamp() &&
                        store_.may_have_expired(shard.record.story.created_at));
}

// Another call may have changed the claim during the read, so only the lookup's present result selects the event.
bool ClaimCall::require_event(const std::string& operation_id, Timestamp timestamp) {
  if (!lookup_.record || lookup_.record->updated_at != timestamp) {
    read_event(operation_id, timestamp);
    return false;
  }
  store_.cache_record(*lookup_.record);
  return true;
}

void ClaimCall::read_event(const std::string& operation_id, Timestamp timestamp) {
  // No read finds an event with a supplied timestamp in the future.
  if (timestamp > std::max(leader_.partition.log.advance_clock(), store_.get_shard().record.min_stamp))
    return fail_call(make_conflict_error(operation_id, fmt::format("at the future time {}", timestamp)), timestamp);
  start_wait(fmt::format("the read of its event at {} has not ended", timestamp));
  const auto on_read = [=, this](const Result<ClaimEventRead::Outcome>& outcome) {
    if (!store_.is_open()) return;
    if (outcome) {
      if (table_version_ == store_.get_table_version()) handle_event(operation_id, timestamp, *outcome);
      return end_wait({});
    }
    if (outcome.error().code == ErrorCode::kDataLoss) return end_wait(outcome.error());
    has_requested_status_ = false;  // The event may have expired since.
    end_wait(Error{ErrorCode::kUnavailable, outcome.error().message});
  };
  event_read_ = std::make_unique<ClaimEventRead>(leader_.partition.keeper.session, store_.make_layout(), operation_id,
                                                 timestamp, on_read);
}

void ClaimCall::handle_event(const std::string& operation_id, Timestamp timestamp,
                             const ClaimEventRead::Outcome& outcome) {
  const std::optional<ClaimEvent>& event = outcome.event;
  const bool is_of_claim = event && event->record.id == request_.claim_id;
  if (operation_id != request_.claim_id) {
    if (is_of_claim && event->record.phase == ClaimPhase::kFinished && event->record.updated_at == timestamp) {
      lookup_.record = event->record;
    } else {
      lookup_.foreign_finish_at = timestamp;
    }
  } else if (!is_of_claim) {
    fail_call(make_conflict_error(operation_id, fmt::format("of kind {:?}", outcome.kind)), timestamp);
  } else if (is_unleased_first_take(*event, operation_id) && event->record.updated_at == timestamp) {
    lookup_.record = event->record;
  } else {
    lookup_.superseded_take_at = timestamp;
    lookup_.has_won_take = event->type == ClaimEventType::kTake && !(event->legacy && event->legacy->unchanged_since);
  }
}

void ClaimCall::decide_change() {
  const ClaimRecord* current = store_.find_record(request_.claim_id);
  const ClaimDecision decision = decide_claim_change(request_, current, store_.get_table(), store_.read_clocks());
  if (decision.error) return fail_call(*decision.error);
  if (request_.action == ClaimAction::kRenew && current->phase == ClaimPhase::kTaken &&
      store_.get_table().has_pending_take(request_.claim_id)) {
    wait_cause_ = {ErrorCode::kUnavailable, "its lease has expired, and it has a take with unchanged_since"};
    return;
  }
  if (!decision.stores_event) {
    if (decision.verdict != ClaimVerdict::kApplied && !require_lease_clock(current)) return;
    // A member may have ended.
    const bool may_have_room = decision.verdict == ClaimVerdict::kPoolFull &&
                               !store_.get_table().get_entries().empty() &&
                               store_.may_have_expired(store_.get_table().get_min_retention_start());
    if (require_status(may_have_room)) finish_call(decision.verdict);
    return;
  }
  if (current == nullptr && (request_.lease || request_.unchanged_since) && !store_.try_make_room()) {
    return fail_call(make_error(
        ErrorCode::kOverloaded,
        "story {} has {} unfinished claims, which is its limit; finish or release some, or use another story",
        store_.get_shard().record.story.path, store_.get_table().get_entries().size()));
  }
  if (current == nullptr && store_.may_have_ended_fence()) {
    return wait_to_retry(
        {ErrorCode::kUnavailable, "a shorter retention may have ended a claim whose writers are fenced"},
        kConditionPollInterval);
  }
  if (!require_retention(current)) return;
  if (request_.action != ClaimAction::kTake) {
    if (request_.action == ClaimAction::kFinish && !require_ids({format_finish_id(request_.claim_id)})) return;
    if (needs_release_id(*current) && !require_ids({format_release_id(request_.claim_id)})) return;
    if (require_storage()) store_update();
  } else if (request_.unchanged_since && stage_ == Stage::kDeciding) {
    check_condition();
  } else if (require_storage() && require_pool_slot(decision.admission)) {
    store_take();
  }
}

// A lease that does not fit the retention needs two checkpoints in each retention period, so no call may start one.
bool ClaimCall::require_retention(const ClaimRecord* current) {
  const std::optional<Duration> lease = request_.lease;
  if (!lease || (request_.action == ClaimAction::kRenew && lease <= current->lease) ||
      *lease + kClaimRetentionMargin <= store_.get_min_retention())
    return true;
  if (!require_status(true)) return false;
  if (retention_ && *lease + kClaimRetentionMargin <= *retention_) return true;
  const std::string& path = store_.get_shard().record.story.path;
  if (retention_) {
    fail_call(make_error(ErrorCode::kInvalidArgument,
                         "lease={} needs a retention of at least {}, but story {} has retention={}", *lease,
                         *lease + kClaimRetentionMargin, path, *retention_));
  } else {
    has_requested_status_ = false;
    wait_to_retry(
        make_error(ErrorCode::kUnavailable,
                   "cannot check lease={} against the retention of story {}: no coordinator answers", *lease, path),
        kRetryDelay);
  }
  return false;
}

bool ClaimCall::require_storage() {
  if (const Result<void> storable = store_.check_storage(); !storable) {
    storable.error().code == ErrorCode::kOverloaded ? wait_to_retry(storable.error(), kRetryDelay)
                                                    : fail_call(storable.error());
    return false;
  }
  // Appends leave this much of the backlog free, and the rest of it is for renewals.
  if (request_.action != ClaimAction::kRenew &&
      leader_.proposer.get_backlog_bytes() > 3 * leader_.partition.keeper.options.commit_backlog_bytes) {
    wait_to_retry({ErrorCode::kOverloaded, "too many requests wait for the partition's log"}, kRetryDelay);
    return false;
  }
  ClusterClock& clock = leader_.partition.keeper.node.clock;
  const Timestamp now = leader_.partition.log.advance_clock();
  const Timestamp required_clock =
      std::max({request_.min_timestamp, store_.get_shard().record.min_stamp - 1ns, unchanged_through_ - 1ns});
  if (now >= required_clock) return true;
  wait_to_retry(make_error(ErrorCode::kUnavailable, "the stamp must be above {}, but the keeper's time is {}",
                           required_clock, now),
                std::clamp(required_clock - clock.get_time(), kMinClockDelay, kRetryDelay));
  return false;
}

bool ClaimCall::require_pool_slot(const PoolAdmission& admission) {
  for (const ClaimRecord& revoked : admission.revoked) store_.store_checkpoint(revoked);
  if (!admission.needs_more) return true;
  leader_.proposer.request_entry();
  wait_to_retry(make_error(ErrorCode::kUnavailable, "pool {:?} has more expired members to revoke", request_.pool),
                kBatchInterval);
  return false;
}

// A call that is stale already stores nothing.
void ClaimCall::check_condition() {
  const Timestamp now = leader_.partition.log.advance_clock();
  const Timestamp unchanged_since = request_.unchanged_since.value();
  if (unchanged_since > now + kMaxStampLead) {
    const std::string cause = fmt::format("unchanged_since={} is after the cluster's time, {}", unchanged_since, now);
    // The client may have seen that time at a keeper whose clock has stepped forward before this one's.
    return unchanged_since <= request_.min_timestamp + kMaxStampLead
               ? wait_to_retry({ErrorCode::kUnavailable, cause}, kRetryDelay)
               : fail_call({ErrorCode::kInvalidArgument, cause});
  }
  const StoryDescriptor& story = store_.get_shard().record.story;
  if (!require_layout()) return;
  ClaimCondition condition{std::max(unchanged_since, unchanged_through_),
                           {.kinds = request_.unchanged_kinds, .run_ids = request_.unchanged_run_ids},
                           request_.nonce};
  if (stage_ == Stage::kPending) {
    condition.take_timestamp = pending_record_.taken_at;
    condition.take_id = pending_event_id_;
    // A read that waits is a subscription, which examines every new event.
    if (get_close_delay() <= kConditionPollInterval) condition.close_timeout = kCloseTimeout;
  }
  start_wait(describe_pending_take(condition.take_timestamp.value_or(now), story));
  const auto on_outcome = [this](const Result<ConditionCheck::Outcome>& outcome) {
    if (!store_.is_open()) return;
    outcome ? handle_condition(*outcome) : end_wait(outcome.error());
  };
  Session& session = leader_.partition.keeper.session;
  // Only a coordinator knows what happened to the path before this story.
  const bool uses_layout = !session.has_cached_layout(story.path, story.id) && condition.start >= story.created_at;
  condition_check_ = std::make_unique<ConditionCheck>(session, story.path, std::move(condition), on_outcome,
                                                      uses_layout ? layout_ : std::nullopt);
}

bool ClaimCall::require_layout() {
  Session& session = leader_.partition.keeper.session;
  const StoryDescriptor& story = store_.get_shard().record.story;
  if (layout_ || session.has_cached_layout(story.path, story.id)) return true;
  start_wait("no coordinator or keeper has reported the story's shards");
  session.update_route(leader_.partition.log.get_route());  // It names keepers that can be asked.
  StoryLayout known_layout = store_.make_layout();
  known_layout.expired_through = store_.get_summary().expired_through;
  session.fetch_story_shards({.path = story.path}, std::move(known_layout), kLayoutTimeout,
                             scope_.bind([this](const Result<StoryLayout>& layout) {
                               if (!store_.is_open()) return;
                               if (layout) layout_ = *layout;
                               end_wait(layout ? Result<void>() : layout.error());
                             }));
  return false;
}

Duration ClaimCall::get_close_delay() const {
  return pending_record_.taken_at + store_.get_shard().record.story.get_open_duration() -
         leader_.partition.log.advance_clock();
}

void ClaimCall::schedule_condition_check() {
  const auto pending_count = static_cast<int64_t>(leader_.partition.keeper.claims.pending_take_count);
  const Duration interval = std::max(kConditionPollInterval, kSharedPollInterval * pending_count);
  const Duration close_delay = get_close_delay();
  wait_to_retry(
      {ErrorCode::kUnavailable, describe_pending_take(pending_record_.taken_at, store_.get_shard().record.story)},
      std::min(interval, close_delay > 0ns ? close_delay : kMaxOverduePollInterval));
}

void ClaimCall::handle_condition(const ConditionCheck::Outcome& outcome) {
  unchanged_through_ = std::max(unchanged_through_, outcome.unchanged_through);
  const Duration remaining_time = request_.deadline - leader_.partition.log.advance_clock();
  if (outcome.is_stale) {
    cancel_pending_take();
    stage_ = Stage::kStale;
  } else if (stage_ == Stage::kPending) {
    if (!outcome.is_final) return schedule_condition_check();
    stage_ = Stage::kConfirming;
  } else if (outcome.close_delay > remaining_time) {
    fail_call(make_error(ErrorCode::kUnavailable,
                         "unchanged_since needs a final range, and the story closes one after {}, but the timeout ends "
                         "in {}",
                         outcome.close_delay, remaining_time - remaining_time % 1ms));
  } else {
    stage_ = Stage::kChecked;
  }
  end_wait({});
}

void ClaimCall::store_take() {
  const StoredShard& shard = store_.get_shard();
  ClaimEventWriter& writer = store_.get_writer();
  const ClaimRecord* current = store_.find_record(request_.claim_id);
  const ClaimSummary& summary = store_.get_summary();
  const Timestamp lost_through = std::max(summary.lost_through, shard.record.lost_through);
  const bool may_be_evicted = summary.has_evicted_claims && lookup_.superseded_take_at != Timestamp();
  const bool may_have_ended = request_.may_have_former_claim || shard.record.story.may_repeat_claims ||
                              lookup_.has_won_take || may_be_evicted || summary.expired_through != Timestamp() ||
                              (!retention_ && store_.may_have_expired(shard.record.story.created_at));
  // A later call of the surviving owner does not show that the lost range had no take.
  const bool may_have_missed_take = current != nullptr
                                        ? current->taken_at < std::max(lost_through, shard.record.last_loss_at)
                                        : may_have_ended || lost_through != Timestamp();
  const bool is_first = current == nullptr && find_original(request_.claim_id) == nullptr;
  if (is_first) ids_.value().log_id_floor(shard, leader_.proposer);
  const ClaimTime time = store_.allocate_stamp();
  const std::string operation_id = is_first ? request_.claim_id : writer.generate_id(time.partition_clock);
  const ClaimEvent take = make_take_event(request_, current, may_have_missed_take, operation_id, time);
  store_.store_event(take, operation_id, time.partition_clock);
  has_stored_event_ = true;
  store_.checkpoint_oldest_entry();
  if (take.type == ClaimEventType::kTake) return finish_call(ClaimVerdict::kApplied);
  leader_.proposer.request_entry();
  store_.get_table().add_pending_take(request_.claim_id, request_.pool);
  stage_ = Stage::kPending;
  pending_record_ = take.record;
  pending_event_id_ = operation_id;
  ids_.reset();
  if (!std::exchange(is_counted_as_pending_, true)) ++leader_.partition.keeper.claims.pending_take_count;
  get_close_delay() <= kConditionPollInterval ? check_condition() : schedule_condition_check();
}

bool ClaimCall::needs_release_id(const ClaimRecord& record) const {
  return request_.action == ClaimAction::kRelease && !record.is_evictable && !is_generated_id(record.id) &&
         store_.get_summary().has_unleased_claims && store_.can_evict_claims();
}

void ClaimCall::store_update() {
  const StoredShard& shard = store_.get_shard();
  const ClaimRecord current = *store_.find_record(request_.claim_id);
  const bool is_finish = request_.action == ClaimAction::kFinish;
  ClaimEventWriter& writer = store_.get_writer();
  if (is_finish) {
    if (const IdRecord* original = find_original(format_finish_id(current.id)))
      return fail_call(make_conflict_error(format_finish_id(current.id), "of the story"), original->timestamp);
    ids_.value().log_id_floor(shard, leader_.proposer);
  }
  const bool gets_release_id = needs_release_id(current) && find_original(format_release_id(current.id)) == nullptr;
  if (gets_release_id) ids_.value().log_id_floor(shard, leader_.proposer);
  if (request_.action == ClaimAction::kRelease) store_.try_make_room();  // A take without a lease evicts nothing.
  const Timestamp min_stamp_bound = store_.get_min_stamp_bound();
  if (request_.result_kind) {
    const Timestamp stamp = writer.allocate_stamp();
    const std::string payload = request_.event_payload.value_or(request_.payload.value_or(""));
    writer.store_event({stamp, writer.generate_id(stamp), *request_.result_kind, current.run_id, payload});
  }
  const ClaimTime time = store_.allocate_stamp();
  ClaimEvent update = make_update_event(request_, current, time);
  if (request_.action == ClaimAction::kRenew && request_.requests_bound)
    update.record.fenced_until = std::max(update.record.fenced_until, min_stamp_bound);
  update.record.is_evictable |= gets_release_id;
  const std::string operation_id = is_finish         ? format_finish_id(current.id)
                                   : gets_release_id ? format_release_id(current.id)
                                                     : writer.generate_id(time.partition_clock);
  store_.store_event(update, operation_id, time.partition_clock);
  has_stored_event_ = true;
  store_.checkpoint_oldest_entry();
  finish_call(ClaimVerdict::kApplied);
}

void ClaimCall::store_confirmation() {
  // An expired member may have been renewed during the wait.
  const PoolAdmission admission = request_.pool.empty()
                                      ? PoolAdmission()
                                      : store_.get_table().plan_admission(request_.pool, request_.pool_limit,
                                                                          request_.claim_id, store_.read_clocks());
  if (admission.is_full) return finish_call(ClaimVerdict::kPoolFull);
  if (!require_pool_slot(admission)) return;
  const ClaimTime time = store_.allocate_stamp();
  store_.store_event(make_confirmation_event(pending_record_, time),
                     store_.get_writer().generate_id(time.partition_clock), time.partition_clock);
  finish_call(ClaimVerdict::kApplied);
}

void ClaimCall::cancel_pending_take() {
  if ((stage_ == Stage::kPending || stage_ == Stage::kConfirming) && table_version_ == store_.get_table_version())
    store_.get_table().remove_pending_take(request_.claim_id);
}

void ClaimCall::start_wait(std::string cause) {
  STORYLOG_CHECK(!is_waiting_);
  is_waiting_ = true;
  wait_cause_ = {ErrorCode::kUnavailable, std::move(cause)};
}

void ClaimCall::end_wait(const Result<void>& result) {
  STORYLOG_CHECK(is_waiting_);
  if (!result && is_retryable(result.error().code))
    return wait_to_retry({ErrorCode::kUnavailable, result.error().message}, kRetryDelay);
  if (!result) fail_call(result.error());
  is_waiting_ = false;
  const Task on_progress = on_progress_;
  on_progress();
}

void ClaimCall::wait_to_retry(Error cause, Duration delay) {
  is_waiting_ = true;
  wait_cause_ = std::move(cause);
  if (!retry_timer_) retry_timer_ = leader_.partition.keeper.node.runtime.create_timer();
  retry_timer_->start(delay, [this] { end_wait({}); });
}

ChangeClaimReply ClaimCall::make_timeout_reply(const Error& cause) const {
  return {
      .error = make_error(cause.code, "claim {:?} is unchanged at the timeout: {}", request_.claim_id, cause.message),
      .time = leader_.partition.log.advance_clock()};
}

void ClaimCall::fail_call(Error error, std::optional<Timestamp> conflict_timestamp) {
  if (error.code == ErrorCode::kLeaseLost) {
    finish_call(ClaimVerdict::kFailed);
  } else {
    reply_ = {.time = leader_.partition.log.advance_clock(), .conflict_timestamp = conflict_timestamp};
  }
  reply_.value().error = std::move(error);
}

void ClaimCall::finish_call(ClaimVerdict verdict) {
  const ClaimTime time = store_.read_clocks();
  ChangeClaimReply& reply = reply_.emplace();
  const ClaimRecord* record = store_.find_record(request_.claim_id);
  reply = {.verdict = verdict,
           .time = time.partition_clock,
           .lost_through = store_.get_lost_through(record != nullptr ? record->updated_at : Timestamp::max())};
  if (record == nullptr) return;
  reply.claim = report_claim(*record, time, request_.action);
  if (verdict == ClaimVerdict::kApplied && request_.requests_bound)
    reply.stamp_bound = get_stamp_bound(*record, time.partition_clock, retention_.value_or(store_.get_min_retention()));
  if (verdict != ClaimVerdict::kApplied || record->phase != ClaimPhase::kFinished) return;
  if (request_.requests_bound) reply.stamp_bound = std::max(reply.stamp_bound, store_.get_min_stamp_bound());
  store_.record_finish_fence(*record, std::max(record->fenced_until, reply.stamp_bound));
}

}  // namespace storylog::keeper
