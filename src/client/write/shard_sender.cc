#include "client/write/shard_sender.h"

#include <algorithm>

#include "core/logging.h"
#include "schema/tick.h"

namespace storylog::client {
namespace {

constexpr size_t kMaxBatchBytes = 256 * kKiB;
constexpr size_t kMinBackgroundCompressionBytes = kMaxBatchBytes / 2;
constexpr size_t kMaxInFlightCount = 64;
constexpr size_t kMaxSmallInFlightCount = 4;
constexpr size_t kMinLateReplyCount = 2;
constexpr Duration kLayoutRefreshInterval = 1s;

bool has_valid_outcomes(const AppendReply& reply, size_t event_count) {
  size_t outcome_count = 0;
  for (const AppendOutcome& outcome : reply.outcomes) {
    const AppendStatus status = outcome.status;
    const bool is_valid =
        (status >= AppendStatus::kStored && status <= AppendStatus::kOriginalLost) ||
        status == AppendStatus::kIdExpired || (status == AppendStatus::kClaimRefused && reply.claim_refusal) ||
        (status == AppendStatus::kRefused && reply.refusal) || (status == AppendStatus::kDeferred && reply.deferral);
    if (!is_valid) return false;
    outcome_count += outcome.count;
  }
  return outcome_count == event_count;
}

bool can_add_event(const AppendBatch& batch, const EventView& event, const DeliveryState& delivery) {
  return batch.sequence == 0 && batch.sent_records.empty() && batch.delivery == delivery &&
         batch.open_records.size() + event.get_record_size() <= kMaxBatchBytes;
}

void reserve_events(AppendBatch& batch, size_t first_record_bytes, bool is_bulk) {
  constexpr size_t kTypicalEventsPerTick = 4;
  constexpr size_t kTypicalBulkEventCount = 256;
  if (!is_bulk && !batch.tick_time) return batch.open_records.reserve(first_record_bytes);
  batch.appends.reserve(is_bulk ? kTypicalBulkEventCount : kTypicalEventsPerTick);
  const size_t expected_bytes =
      is_bulk ? kMaxBatchBytes : std::min(kTypicalEventsPerTick * first_record_bytes, kMinBulkBatchBytes);
  batch.open_records.reserve(std::max(first_record_bytes, expected_bytes));
}

}  // namespace

ShardSender::ShardSender(Session& session, Owner& owner, const ShardDescriptor& shard, Duration id_lookback)
    : session_(session),
      owner_(owner),
      shard_(shard),
      target_(session, shard.partition, [this] { resend_batches(); }),
      id_lookback_(id_lookback),
      tick_timer_(session.get_runtime().create_timer()),
      retry_timer_(session.get_runtime().create_timer()),
      progress_timer_(session.get_runtime().create_timer()) {}

void ShardSender::start_batch(const DeliveryState& delivery) {
  batches_.push_back({++batch_count_, delivery});
  if (!progress_timer_->is_pending()) progress_timer_->start(kStallTimeout, [this] { check_progress(); });
}

bool ShardSender::add_event(const EventView& event, PendingAppend&& append, const DeliveryState& delivery,
                            TickTime tick_time) {
  if (batches_.empty() || !can_add_event(batches_.back(), event, delivery)) {
    // A batch that follows a nearly full, unsent one is likely to fill too.
    const bool is_bulk =
        !batches_.empty() && batches_.back().sequence == 0 && batches_.back().get_records().size() > kMaxBatchBytes / 2;
    if (is_bulk) compress_in_background(batches_.back());
    start_batch(delivery);
    batches_.back().tick_time = tick_time;
    reserve_events(batches_.back(), event.get_record_size(), is_bulk);
  }
  AppendBatch& batch = batches_.back();
  append_event_record(batch.open_records, event);
  batch.appends.push_back(std::move(append));
  ++offered_event_count_;
  ++backlog_event_count_;
  if (!tick_time || batch.open_records.size() >= kMinBulkBatchBytes) flushed_batch_id_ = batch_count_;
  if (!waits_for_tick(batch)) return true;
  if (!tick_timer_->is_pending()) start_tick_timer(batch.tick_time.value());
  return false;
}

void ShardSender::start_tick_timer(MonotonicTime expiry) {
  tick_timer_expiry_ = expiry;
  tick_timer_->start(session_.get_time_until(expiry), [this] { send_batches(); });
}

void ShardSender::flush_events() {
  // If the last request is waiting on the keeper already, an empty one makes the keeper create its entry.
  if (!batches_.empty() && batches_.back().sequence != 0 && waits_for_tick(batches_.back()))
    start_batch({.deadline = batches_.back().delivery.deadline, .story = batches_.back().delivery.story});
  flushed_batch_id_ = batch_count_;
}

// Late replies mean a saturated keeper or a slow registration. Half as many requests relieve both.
MonotonicTime ShardSender::get_tick_time(const AppendBatch& batch) const {
  const Duration tick = owner_.get_tick();
  const bool skips_tick = tick >= kLongTick && late_reply_count_ >= kMinLateReplyCount &&
                          batch.tick_time.value() < last_tick_time_ + tick * 3 / 2;
  return batch.tick_time.value() + (skips_tick ? tick : 0ns);
}

// A second unanswered request costs the keeper a TCP ACK, so a batch waits for the reply, but at most half a tick.
// On a split story, that delay and the registration would make every later request miss its slot too.
MonotonicTime ShardSender::get_send_time(const AppendBatch& batch) const {
  if (!waits_for_tick(batch)) return MonotonicTime::min();
  return get_tick_time(batch) +
         (in_flight_count_ > 0 && shard_.hash_range == HashRange() ? owner_.get_tick() / 2 : 0ns);
}

void ShardSender::send_batches() {
  if (is_recovering_) finish_recovery();
  if (is_recovering_ || batches_.size() == in_flight_count_ || !owner_.prepare_requests()) return;
  // Requests are ordered only on one connection, so the target changes only when none is in flight.
  if (in_flight_count_ > 0 && target_.is_outdated()) return;
  if (!target_.refresh_target()) {
    last_error_ = make_error(ErrorCode::kUnavailable, "no route to partition {} is known", shard_.partition);
    return target_.watch_route();
  }
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (in_flight_count_ == 0) last_progress_time_ = now;
  for (auto batch = batches_.begin(); batch != batches_.end(); ++batch) {
    if (batch->sequence != 0) continue;
    if (const MonotonicTime send_time = get_send_time(*batch); send_time > now) {
      if (tick_timer_expiry_ != send_time || !tick_timer_->is_pending()) start_tick_timer(send_time);
      return;
    }
    is_window_limited_ = in_flight_bytes_ + batch->get_records().size() > congestion_window_.get_size_bytes();
    if (in_flight_count_ > 0 && (is_window_limited_ || !can_pipeline_batch(*batch))) return;
    const size_t max_bytes = congestion_window_.get_size_bytes();
    if (batch->appends.size() > (batch->get_records().size() > max_bytes ? 1 : max_event_count_))
      batches_.insert(std::next(batch), batch->take_tail(max_bytes, max_event_count_, ++batch_count_));
    compress_in_background(*batch);
    if (batch->is_compressing) return;
    DeliveryState delivery = batch->delivery;
    const Timestamp min_timestamp = prepare_delivery(delivery, now);
    if (!owner_.accept_attempt(delivery)) return;
    batch->delivery = delivery;
    send_batch(*batch, min_timestamp, now);
  }
}

// Compression would be half of the event loop's work for a writer that pipelines large batches.
void ShardSender::compress_in_background(AppendBatch& batch) {
  const size_t size_bytes = batch.open_records.size();
  if (size_bytes < kMinBackgroundCompressionBytes || size_bytes > congestion_window_.get_size_bytes()) return;
  const SharedBytes records = batch.seal_records();
  if (compressor_.skip_batch()) return;
  batch.is_compressing = true;
  session_.get_compression_pool().compute_result(
      [records] { return try_compress_records(records); },
      scope_.bind([this, batch_id = batch.id, records](SharedBytes compressed_records) {
        compressor_.record_result(compressed_records);
        const auto sealed = std::ranges::find(batches_, batch_id, &AppendBatch::id);
        // The batch may have failed or been split in the meantime.
        if (sealed == batches_.end() || sealed->sent_records.data() != records.data()) return;
        sealed->compressed_records = std::move(compressed_records);
        sealed->is_compressing = false;
        send_batches();
      }));
}

void ShardSender::stop_sending() {
  if (!reported_shard_end_) reported_shard_end_ = ShardEnd{.successors = {shard_}};
  is_recovering_ = true;
  finish_recovery();
}

bool ShardSender::can_pipeline_batch(const AppendBatch& batch) const {
  // A request costs far more than an event, so a slow keeper gets fewer and larger requests.
  const bool can_grow =
      &batch == &batches_.back() && batch.sent_records.empty() && batch.open_records.size() < kMinBulkBatchBytes;
  return in_flight_count_ < (can_grow ? kMaxSmallInFlightCount : kMaxInFlightCount);
}

// Extends the bounds of `delivery` to an attempt at `now`, and returns that attempt's `min_timestamp`.
Timestamp ShardSender::prepare_delivery(DeliveryState& delivery, MonotonicTime now) const {
  Timestamp min_timestamp = session_.get_min_timestamp();
  // A recent bound lets try_raise_id_horizon succeed if this attempt is unanswered.
  if (!is_clock_suspect_)
    min_timestamp = std::max(min_timestamp, session_.convert_to_cluster_time(now - kMaxStampLead));
  if (delivery.unanswered_attempt_count == 0) {
    delivery.id_horizon = session_.convert_to_cluster_time(now - id_lookback_);
    delivery.min_timestamp = min_timestamp;
  }
  delivery.min_timestamp = std::min(delivery.min_timestamp, min_timestamp);
  return min_timestamp;
}

void ShardSender::send_batch(AppendBatch& batch, Timestamp min_timestamp, MonotonicTime now) {
  STORYLOG_CHECK(batch.sequence == 0 && !is_recovering_ && !shard_end_, "batch={} cannot be sent in order", batch.id);
  AppendRequest request = owner_.create_request(shard_, batch.delivery.deadline.cluster_time);
  request.previous_sequence = in_flight_count_ > 0 ? last_sequence_ : 0;
  request.min_timestamp = min_timestamp;
  request.waits_for_tick = waits_for_tick(batch);
  if (request.waits_for_tick) batch.tick_time = last_tick_time_ = get_tick_time(batch);
  tick_timer_->cancel();
  backlog_event_count_ -= batch.appends.size();
  request.backlog_event_count = backlog_event_count_;
  request.offered_event_count = std::exchange(offered_event_count_, 0);

  if (batch.delivery.unanswered_attempt_count == 0 && std::ranges::all_of(batch.appends, &PendingAppend::has_own_id)) {
    batch.ids_absent_through = closed_through_;
  }
  request.ids_absent_through = batch.ids_absent_through;
  request.id_horizon = batch.delivery.id_horizon;
  request.retry_horizons = batch.list_retry_horizons();

  const SharedBytes attachment = compressor_.encode_batch(batch, request, now);
  batch.sequence = last_sequence_ = request.sequence;
  ++batch.delivery.unanswered_attempt_count;
  ++in_flight_count_;
  in_flight_bytes_ += batch.sent_records.size();

  const Attempt attempt{batch.id, request.sequence, now, request.id_owner.value_or(ShardReference{}).id};
  // The batch expires before the call times out, so slowness alone never causes a retry.
  const Duration timeout = session_.get_time_until(batch.delivery.deadline.local_time) + 2 * kOutcomeGracePeriod;
  session_.get_rpc_client().call(
      target_.get_destination(), request, attachment, timeout,
      scope_.bind([this, attempt](const Result<AppendReply>& reply) { handle_reply(attempt, reply); }));
}

void ShardSender::observe_reply(const Attempt& attempt, const AppendReply& reply) {
  target_.report_reply(last_progress_time_ - attempt.send_time);
  closed_through_ = std::max(closed_through_, reply.window_start);
  if (reply.id_lookback != 0ns) id_lookback_ = reply.id_lookback;
  if (reply.max_event_count != 0 || !reply.rejection)
    max_event_count_ = reply.max_event_count != 0 ? reply.max_event_count : SIZE_MAX;
  session_.observe_cluster_time(reply.cluster_time, attempt.send_time);
  if (reply.cluster_time != Timestamp()) is_clock_suspect_ = false;
}

void ShardSender::handle_reply(const Attempt& attempt, const Result<AppendReply>& reply) {
  const auto batch = std::ranges::find(batches_, attempt.batch_id, &AppendBatch::id);
  if (batch == batches_.end()) return;
  const bool had_no_effect = reply ? reply->rejection.has_value() : reply.error().code != ErrorCode::kOutcomeUnknown;
  if (had_no_effect) --batch->delivery.unanswered_attempt_count;
  if (batch->sequence != attempt.sequence) return;  // The attempt was superseded.

  if (reply && reply->rejection && reply->rejection->reason == RejectionReason::kOverloaded && !is_recovering_) {
    congestion_window_.handle_overload(in_flight_bytes_);
  }
  const TickTime tick_time = waits_for_tick(*batch) ? batch->tick_time : std::nullopt;
  end_attempt(*batch);
  last_progress_time_ = session_.get_runtime().get_monotonic_time();
  if (reply) observe_reply(attempt, *reply);
  if (!reply) {
    handle_error(batch, reply.error());
  } else if (reply->rejection) {
    handle_rejection(batch, attempt, *reply->rejection);
  } else if (!has_valid_outcomes(*reply, batch->appends.size())) {
    start_recovery({ErrorCode::kUnavailable, "the outcomes in the keeper's reply do not match the request"}, 0ms);
  } else {
    --batch->delivery.unanswered_attempt_count;
    const Duration latency = last_progress_time_ - attempt.send_time;
    congestion_window_.handle_acknowledgement(batch->sent_records.size(), latency, reply->commit_latency,
                                              is_window_limited_);
    const bool is_late = tick_time && last_progress_time_ > *tick_time + reply->tick;
    late_reply_count_ = is_late ? late_reply_count_ + 1 : 0;
    if (!reply->dictionary.empty()) compressor_.set_dictionary(reply->dictionary, attempt.send_time);
    backoff_ = {};
    next_layout_refresh_time_.reset();
    has_reported_unknown_shard_ = false;
    std::optional<Error> timeout_error;
    if (std::ranges::count(reply->outcomes, AppendStatus::kDeadlinePassed, &AppendOutcome::status) > 0) {
      timeout_error = make_timeout_error();
    } else if (!is_recovering_) {
      last_error_.reset();
    }
    if (reply->claim_refusal || reply->refusal || reply->deferral) {
      handle_refusals(batch, attempt, *reply, timeout_error);
    } else {
      owner_.handle_outcomes(remove_batch(batch), *reply, timeout_error);
    }
  }
  send_batches();
}

// The deferred events keep the batch's position, so they are sent again before all later ones.
void ShardSender::handle_refusals(BatchIterator batch, const Attempt& attempt, AppendReply reply,
                                  const std::optional<Error>& timeout_error) {
  AppendBatch refused_claims = batch->take_events(AppendStatus::kClaimRefused, reply.outcomes);
  AppendBatch refused = batch->take_events(AppendStatus::kRefused, reply.outcomes);
  AppendBatch deferred = batch->take_events(AppendStatus::kDeferred, reply.outcomes);
  AppendBatch answered = std::exchange(*batch, std::move(deferred));
  backlog_event_count_ -= refused_claims.appends.size() + refused.appends.size() + answered.appends.size();
  if (batch->appends.empty()) {
    remove_batch(batch);
  } else {
    handle_rejection(batch, attempt, reply.deferral.value());
  }
  if (reply.claim_refusal) owner_.handle_failure(std::move(refused_claims), *reply.claim_refusal);
  if (reply.refusal) owner_.handle_failure(std::move(refused), *reply.refusal);
  owner_.handle_outcomes(std::move(answered), reply, timeout_error);
}

void ShardSender::handle_error(BatchIterator batch, const Error& error) {
  if (!is_retryable(error.code)) {
    owner_.handle_failure(remove_batch(batch), error);
    return;
  }
  if (error.code == ErrorCode::kOverloaded) return start_recovery(error, 0ms);
  target_.report_connection_failure();
  start_recovery({ErrorCode::kUnavailable, error.message}, 0ms);
}

// The unanswered attempts store an event only at its supplied timestamp, or with a stamp above their `min_timestamp`.
bool ShardSender::try_raise_id_horizon(AppendBatch& batch) const {
  Timestamp horizon = session_.convert_to_cluster_time(session_.get_runtime().get_monotonic_time() - id_lookback_);
  for (const EventView event : EventRecords(batch.get_records()))
    horizon = std::min(horizon, event.timestamp == kUnstamped ? batch.delivery.min_timestamp : event.timestamp);
  if (horizon <= batch.delivery.id_horizon) return false;
  batch.delivery.id_horizon = horizon;
  return true;
}

void ShardSender::handle_rejection(BatchIterator batch, const Attempt& attempt, const Rejection& rejection) {
  if (rejection.reason == RejectionReason::kInvalidIdHorizon && batch->delivery.unanswered_attempt_count > 0 &&
      !try_raise_id_horizon(*batch))
    owner_.handle_failure(remove_batch(batch), convert_rejection(rejection));
  if (rejection.reason == RejectionReason::kUnavailable) is_clock_suspect_ = true;
  if (rejection.reason == RejectionReason::kInvalidIdHorizon) owner_.refresh_layout();
  const bool is_shard_unknown = rejection.reason == RejectionReason::kShardNotOpen ||
                                (rejection.reason == RejectionReason::kIdOwnerEnded && !rejection.shard_end);
  if (is_shard_unknown && !std::exchange(has_reported_unknown_shard_, true)) owner_.handle_unknown_shard();
  if (rejection.reason == RejectionReason::kUnknownDictionary) compressor_.discard_dictionary();
  if (rejection.route) session_.update_route(*rejection.route);
  if (rejection.shard_end && rejection.reason == RejectionReason::kIdOwnerEnded) {
    owner_.handle_id_owner_end(attempt.id_owner, *rejection.shard_end);
  } else if (rejection.shard_end) {
    reported_shard_end_ = rejection.shard_end;
  }
  // This rejection is the consequence of an earlier failure, whose error and delay are the ones that matter.
  if (rejection.reason == RejectionReason::kOutOfSequence && is_recovering_) return;
  // A deposed leader can give any reason, but watching under overload would add to the load.
  if (rejection.reason != RejectionReason::kOverloaded && !rejection.shard_end) target_.watch_route();
  start_recovery(convert_rejection(rejection), rejection.retry_delay);
}

void ShardSender::start_recovery(Error error, Duration min_delay) {
  last_error_ = std::move(error);
  if (std::exchange(is_recovering_, true)) return;
  retry_timer_->start(backoff_.compute_next_delay(session_.get_runtime(), min_delay), [this] { send_batches(); });
}

void ShardSender::finish_recovery() {
  if (in_flight_count_ > 0 || shard_end_) return;
  if (reported_shard_end_) {
    shard_end_ = reported_shard_end_;
    owner_.handle_shard_end();
  } else if (!retry_timer_->is_pending()) {
    is_recovering_ = false;
  }
}

void ShardSender::resend_batches() {
  for (AppendBatch& batch : batches_) end_attempt(batch);
  retry_timer_->cancel();
  backoff_ = {};
  is_recovering_ = reported_shard_end_.has_value();
  congestion_window_.handle_failover();
  compressor_.discard_dictionary();
  send_batches();
}

void ShardSender::end_attempt(AppendBatch& batch) {
  if (std::exchange(batch.sequence, 0) == 0) return;
  STORYLOG_CHECK(in_flight_count_ > 0 && in_flight_bytes_ >= batch.sent_records.size());
  batch.tick_time.reset();
  backlog_event_count_ += batch.appends.size();
  --in_flight_count_;
  in_flight_bytes_ -= batch.sent_records.size();
}

AppendBatch ShardSender::remove_batch(BatchIterator batch) {
  end_attempt(*batch);
  backlog_event_count_ -= batch->appends.size();
  AppendBatch removed_batch = std::move(*batch);
  batches_.erase(batch);
  if (batches_.empty()) progress_timer_->cancel();
  return removed_batch;
}

void ShardSender::check_progress() {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  expire_batches(now);
  send_batches();
  if (batches_.empty()) return;
  check_layout(now);
  const Duration silence = in_flight_count_ > 0 ? now - last_progress_time_ : 0ms;
  const bool is_stalled = silence >= kStallTimeout;
  if (is_stalled) target_.report_stall(silence);
  progress_timer_->start(is_stalled ? kStallTimeout : kStallTimeout - silence, [this] { check_progress(); });
}

void ShardSender::check_layout(MonotonicTime now) {
  if (!last_error_ || last_error_->code == ErrorCode::kOverloaded) return;
  if (next_layout_refresh_time_ && now < *next_layout_refresh_time_) return;
  if (next_layout_refresh_time_) owner_.refresh_layout();
  next_layout_refresh_time_ = now + kLayoutRefreshInterval;
}

void ShardSender::expire_batches(MonotonicTime now) {
  for (auto next_batch = batches_.begin(); next_batch != batches_.end();) {
    const auto batch = next_batch++;
    if (batch->delivery.has_expired(now)) owner_.handle_failure(remove_batch(batch), make_timeout_error());
  }
}

Error ShardSender::make_timeout_error() const {
  const Error cause = (last_error_ ? last_error_ : owner_.get_wait_cause())
                          .value_or(make_error(ErrorCode::kUnavailable, "no reply from keeper {} before the deadline",
                                               target_.get_destination().target));
  return make_error(cause.code, "the append timed out: {}", cause.message);
}

}  // namespace storylog::client
