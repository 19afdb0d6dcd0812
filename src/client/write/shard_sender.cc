#include "client/write/shard_sender.h"

#include <algorithm>

#include "core/logging.h"
#include "core/operation_id.h"
#include "schema/id_record.h"
#include "schema/protocol/route_messages.h"
#include "schema/protocol/tick.h"

namespace storylog::client {
namespace {

constexpr size_t kMinBackgroundCompressionBytes = kMaxBatchBytes / 2;
constexpr size_t kMaxInFlightCount = 64;
constexpr size_t kMaxSmallInFlightCount = 4;
constexpr size_t kMaxLateInFlightCount = 2;
// Until a retry succeeds. It is 160 ms of a writer with 200 events of 1 KiB a second.
constexpr size_t kMaxRetryBytes = 32 * kKiB;
constexpr size_t kMinLateReplyCount = 2;
constexpr Duration kLayoutRefreshInterval = 1s;
// A keeper gives up the search for a request's ids after a few seconds.
constexpr Duration kMinSearchTimeout = 2s;
constexpr size_t kMaxLimitedSearchCount = 8192;
constexpr MonotonicTime kNever = MonotonicTime::max();

// Returns whether the first event has a generated id that the keeper may have to search in the story's merged events.
bool starts_with_old_id(const AppendBatch& batch, Timestamp now) {
  if (batch.appends.empty()) return false;
  const std::optional<GeneratedId> id = parse_generated_id((*EventRecords(batch.get_records()).begin()).operation_id);
  return id && id->time < now - kMaxIdLag;
}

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

}  // namespace

ShardSender::ShardSender(Session& session, Owner& owner, AppendQueue& queue, WindowFloor& window_floor,
                         const ShardDescriptor& shard, Duration id_lookback)
    : session_(session),
      owner_(owner),
      queue_(queue),
      shard_(shard),
      target_(session, shard.partition, [this] { resend_batches(); }),
      congestion_window_(window_floor),
      id_lookback_(id_lookback) {}

// Late replies mean a saturated keeper or a slow registration. Half as many requests relieve both.
bool ShardSender::has_late_replies() const {
  return owner_.get_tick() > kShortTick && late_reply_count_ >= kMinLateReplyCount;
}

MonotonicTime ShardSender::get_tick_time(const AppendBatch& batch) const {
  const Duration tick = owner_.get_tick();
  const bool skips_tick = has_late_replies() && batch.tick_time.value() < last_tick_time_ + tick * 3 / 2;
  return batch.tick_time.value() + (skips_tick ? tick : 0ns);
}

// A second unanswered request costs the keeper a TCP ACK, so a batch waits for the reply, but at most half a tick.
// On a split story, that delay and the registration would make every later request miss its slot too.
MonotonicTime ShardSender::get_send_time(const AppendBatch& batch) const {
  if (!queue_.waits_for_tick(batch)) return MonotonicTime::min();
  return get_tick_time(batch) +
         (get_counts().in_flight_count > 0 && shard_.hash_range == HashRange() ? owner_.get_tick() / 2 : 0ns);
}

// If the last request is waiting on the keeper when it is flushed, an empty one makes the keeper create its entry.
void ShardSender::flush_waiting_request() {
  if (tick_batch_id_ == 0 || get_counts().queued_event_count > 0) return;
  const std::optional<BatchIterator> batch = queue_.find_batch(tick_batch_id_);
  if (batch && queue_.waits_for_tick(**batch)) return;
  tick_batch_id_ = 0;
  if (batch && (*batch)->state == BatchState::kInFlight) queue_.add_empty_batch(*batch);
}

MonotonicTime ShardSender::send_batches(MonotonicTime now) {
  const ShardCounts counts = get_counts();
  if (counts.batch_count == 0) return check_time_ = kNever;
  if (check_time_ == kNever) check_time_ = now + kStallTimeout;
  if (state_ == State::kRecovering && counts.in_flight_count == 0) {
    if (now < retry_time_) return std::min(check_time_, retry_time_);
    state_ = State::kSending;
  }
  if (state_ != State::kSending) return check_time_;
  flush_waiting_request();
  const MonotonicTime send_time = send_due_batches(now);
  for (const BatchIterator batch : queue_.list_closed_batches(shard_.id)) compress_in_background(*batch);
  return std::min(check_time_, send_time);
}

// Returns the time at which the next batch is due, or kNever if it waits for something else.
MonotonicTime ShardSender::send_due_batches(MonotonicTime now) {
  ShardCounts counts = get_counts();
  if (counts.batch_count == counts.in_flight_count || !owner_.prepare_requests()) return kNever;
  // Requests are ordered only on one connection, so the target changes only when none is in flight.
  if (counts.in_flight_count > 0 && target_.is_outdated()) return kNever;
  if (!target_.refresh_target()) {
    last_error_ = make_error(ErrorCode::kUnavailable, "no route to partition {} is known", shard_.partition);
    target_.watch_route();
    return kNever;
  }
  if (owner_.records_attempts() && !prepare_connection()) return kNever;
  if (counts.in_flight_count == 0) last_progress_time_ = now;
  for (; const std::optional<BatchIterator> selected = queue_.select_batch(shard_.id, now); counts = get_counts()) {
    const BatchIterator batch = *selected;
    if (const MonotonicTime send_time = get_send_time(*batch); send_time > now) return send_time;
    const size_t max_bytes = congestion_window_.get_size_bytes();
    is_window_limited_ = counts.in_flight_bytes + batch->get_records().size() > max_bytes;
    if (counts.in_flight_count > 0 && (is_window_limited_ || !can_pipeline_batch(*batch))) break;
    if (last_sequence_ == 0 && starts_with_old_id(*batch, session_.convert_to_cluster_time(now)))
      max_searched_count_ = 1;
    const size_t max_count = std::min(max_event_count_, max_searched_count_);
    if (batch->appends.size() > (batch->get_records().size() > max_bytes ? 1 : max_count))
      queue_.split_batch(batch, max_bytes, max_count);
    compress_in_background(*batch);
    if (batch->is_compressing) break;
    DeliveryState delivery = batch->delivery;
    const Timestamp min_timestamp = prepare_delivery(delivery, now);
    if (!owner_.accept_attempt(*batch, delivery)) break;
    batch->delivery = delivery;
    if (owner_.records_attempts()) answered_address_ = {};
    send_batch(batch, min_timestamp, now);
  }
  return kNever;
}

// Returns whether a request would leave this host at once. Otherwise it opens the connection with a request that has no
// events. After a permanent error, the next batch is sent, and so fails with that error.
bool ShardSender::prepare_connection() {
  constexpr Duration kConnectionTimeout = 500ms;
  const Destination& destination = target_.get_destination();
  const Address& address = destination.relay.empty() ? destination.target : destination.relay;
  RpcClient& rpc_client = session_.get_rpc_client();
  if (rpc_client.is_connected(address) || address == answered_address_) return true;
  if (std::exchange(connecting_address_, address) == address) return false;
  rpc_client.call(address, GetRouteRequest{shard_.partition}, kConnectionTimeout,
                  scope_.bind([this, address](const Result<PartitionRoute>& route) {
                    if (address != connecting_address_) return;
                    connecting_address_ = {};
                    owner_.schedule_step();
                    if (session_.get_rpc_client().is_connected(address)) return;
                    if (route || !is_retryable(route.error().code)) {
                      answered_address_ = address;
                    } else {
                      target_.report_connection_failure();
                      start_recovery({ErrorCode::kUnavailable, route.error().message}, 0ms);
                    }
                  }));
  return false;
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
        const std::optional<BatchIterator> sealed = queue_.find_batch(batch_id);
        // The batch may have failed or been split in the meantime.
        if (!sealed || (*sealed)->sent_records.data() != records.data()) return;
        (*sealed)->compressed_records = std::move(compressed_records);
        (*sealed)->is_compressing = false;
        owner_.schedule_step();
      }));
}

void ShardSender::stop_sending() {
  if (std::exchange(state_, State::kEnding) != State::kEnding) shard_end_ = {.successors = {shard_}};
}

void ShardSender::abandon_shard() {
  state_ = State::kEnding;
  shard_end_ = {};
}

const ShardEnd* ShardSender::find_shard_end() const {
  return state_ == State::kEnding && get_counts().in_flight_count == 0 ? &shard_end_ : nullptr;
}

bool ShardSender::can_pipeline_batch(const AppendBatch& batch) const {
  if (max_searched_count_ != SIZE_MAX) return false;
  const ShardCounts counts = get_counts();
  // The keeper would receive and decompress the whole backlog at each retry, only to reject it again.
  if (is_retrying_ && counts.in_flight_bytes + batch.get_records().size() > kMaxRetryBytes) return false;
  // A request costs far more than an event, so a slow keeper gets fewer and larger requests.
  const bool can_grow = counts.batch_count == counts.in_flight_count + 1 && !batch.is_sealed() &&
                        batch.open_records.size() < kMinBulkBatchBytes;
  if (!can_grow) return counts.in_flight_count < kMaxInFlightCount;
  return counts.in_flight_count < (has_late_replies() ? kMaxLateInFlightCount : kMaxSmallInFlightCount);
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

void ShardSender::send_batch(BatchIterator position, Timestamp min_timestamp, MonotonicTime now) {
  AppendBatch& batch = *position;
  const ShardCounts counts = get_counts();
  AppendRequest request = owner_.create_request(shard_, batch.delivery.deadline.cluster_time);
  request.previous_sequence = counts.in_flight_count > 0 ? last_sequence_ : 0;
  request.min_timestamp = min_timestamp;
  request.waits_for_tick = queue_.waits_for_tick(batch);
  if (request.waits_for_tick) batch.tick_time = last_tick_time_ = get_tick_time(batch);
  tick_batch_id_ = request.waits_for_tick ? batch.id : 0;
  request.backlog_event_count = counts.queued_event_count - batch.appends.size();
  request.offered_event_count = counts.offered_event_count;

  if (batch.delivery.unanswered_attempt_count == 0 && std::ranges::all_of(batch.appends, &PendingAppend::has_own_id)) {
    batch.ids_absent_through = closed_through_;
  }
  request.ids_absent_through = batch.ids_absent_through;
  request.id_horizon = batch.delivery.id_horizon;
  request.retry_horizons = batch.list_retry_horizons();

  const SharedBytes attachment = compressor_.encode_batch(batch, request, now);
  last_sequence_ = request.sequence;
  queue_.start_attempt(position, request.sequence);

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
  const std::optional<BatchIterator> found_batch = queue_.find_batch(attempt.batch_id);
  if (!found_batch) return;
  const auto batch = *found_batch;
  const bool had_no_effect = reply ? reply->rejection.has_value() : reply.error().code != ErrorCode::kOutcomeUnknown;
  if (had_no_effect) --batch->delivery.unanswered_attempt_count;
  if (batch->sequence != attempt.sequence) return;  // The attempt was superseded.

  if (reply && reply->rejection && reply->rejection->reason == RejectionReason::kOverloaded &&
      state_ == State::kSending) {
    congestion_window_.handle_overload(get_counts().in_flight_bytes);
  }
  const TickTime tick_time = queue_.waits_for_tick(*batch) ? batch->tick_time : std::nullopt;
  queue_.end_attempt(batch);
  last_progress_time_ = session_.get_runtime().get_monotonic_time();
  if (reply) observe_reply(attempt, *reply);
  if (!reply) {
    handle_error(batch, reply.error());
  } else if (reply->rejection) {
    handle_rejection(batch, attempt, *reply->rejection);
  } else if (!has_valid_outcomes(*reply, batch->appends.size())) {
    start_recovery({ErrorCode::kUnavailable, "the outcomes in the keeper's reply do not match the request"}, 0ms);
  } else {
    handle_outcomes(batch, attempt, *reply, tick_time);
  }
  owner_.schedule_step();
}

void ShardSender::handle_outcomes(BatchIterator batch, const Attempt& attempt, const AppendReply& reply,
                                  TickTime tick_time) {
  const MonotonicTime now = last_progress_time_;
  --batch->delivery.unanswered_attempt_count;
  // A smaller window cannot shorten the time that a reply waits for this process, whose machine may be starved.
  const Duration latency = now - attempt.send_time;
  const Duration reply_delay =
      reply.cluster_time == Timestamp() ? 0ns : session_.convert_to_cluster_time(now) - reply.cluster_time;
  congestion_window_.handle_acknowledgement(batch->sent_records.size(), latency - std::clamp(reply_delay, 0ns, latency),
                                            reply.commit_latency, is_window_limited_, now);
  if (!reply.deferral)
    max_searched_count_ = max_searched_count_ < kMaxLimitedSearchCount ? 2 * max_searched_count_ : SIZE_MAX;
  late_reply_count_ = tick_time && now > *tick_time + reply.tick ? late_reply_count_ + 1 : 0;
  owner_.set_tick(reply.tick);
  if (!reply.dictionary.empty()) compressor_.set_dictionary(reply.dictionary, attempt.send_time);
  backoff_ = {};
  is_retrying_ = false;
  next_layout_refresh_time_.reset();
  has_reported_unknown_shard_ = false;
  std::optional<Error> timeout_error;
  if (std::ranges::count(reply.outcomes, AppendStatus::kDeadlinePassed, &AppendOutcome::status) > 0) {
    timeout_error = owner_.get_refusal().value_or(make_timeout_error());
  } else if (state_ == State::kSending) {
    last_error_.reset();
  }
  session_.raise_min_timestamp(queue_.apply_outcomes(batch, reply, timeout_error, now));
  if (!reply.deferral) return;
  // The deferred events keep the batch's position, so they are sent again before all later ones.
  if (const auto deferred = queue_.find_batch(attempt.batch_id)) handle_rejection(*deferred, attempt, *reply.deferral);
}

void ShardSender::handle_error(BatchIterator batch, const Error& error) {
  if (!is_retryable(error.code)) return queue_.fail_batch(batch, error);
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
    queue_.fail_batch(batch, convert_rejection(rejection));
  if (rejection.reason == RejectionReason::kUnavailable) is_clock_suspect_ = true;
  // The search for an old generated id reads the story's events of its time. For a backlog that can be more than one
  // request has time for, so the sender continues with one event, and doubles that number after each reply. The latency
  // is no criterion for that, because a slow link or commit would keep the number at one.
  if (rejection.reason == RejectionReason::kUnavailable && last_progress_time_ - attempt.send_time >= kMinSearchTimeout)
    max_searched_count_ = 1;
  if (rejection.reason == RejectionReason::kInvalidIdHorizon) owner_.refresh_layout();
  const bool is_shard_unknown = rejection.reason == RejectionReason::kShardNotOpen ||
                                (rejection.reason == RejectionReason::kIdOwnerEnded && !rejection.shard_end);
  if (is_shard_unknown && !std::exchange(has_reported_unknown_shard_, true)) owner_.handle_unknown_shard();
  if (rejection.reason == RejectionReason::kStampBoundReached) owner_.handle_reached_bound();
  if (rejection.reason == RejectionReason::kUnknownDictionary) compressor_.discard_dictionary();
  if (rejection.route) session_.update_route(*rejection.route);
  if (rejection.shard_end && rejection.reason == RejectionReason::kIdOwnerEnded) {
    owner_.handle_id_owner_end(attempt.id_owner, *rejection.shard_end);
  } else if (rejection.shard_end) {
    state_ = State::kEnding;
    shard_end_ = *rejection.shard_end;
  }
  // This rejection is the consequence of an earlier failure, whose error and delay are the ones that matter.
  if (rejection.reason == RejectionReason::kOutOfSequence && state_ != State::kSending) return;
  // A deposed leader can give any reason, but watching under overload would add to the load.
  if (rejection.reason != RejectionReason::kOverloaded && !rejection.shard_end) target_.watch_route();
  start_recovery(convert_rejection(rejection), rejection.retry_delay);
}

void ShardSender::start_recovery(Error error, Duration min_delay) {
  last_error_ = std::move(error);
  if (state_ != State::kSending) return;
  state_ = State::kRecovering;
  is_retrying_ = true;
  Runtime& runtime = session_.get_runtime();
  retry_time_ = runtime.get_monotonic_time() + backoff_.compute_next_delay(runtime, min_delay);
}

void ShardSender::resend_batches() {
  queue_.end_attempts(shard_.id);
  if (state_ == State::kRecovering) state_ = State::kSending;
  backoff_ = {};
  is_retrying_ = false;
  congestion_window_.handle_failover();
  compressor_.discard_dictionary();
  owner_.schedule_step();
}

void ShardSender::check_progress(MonotonicTime now) {
  if (now < check_time_) return;
  check_time_ = kNever;
  expire_batches(now);
  const ShardCounts counts = get_counts();
  if (counts.batch_count == 0) return;
  check_layout(now);
  const Duration silence = counts.in_flight_count > 0 ? now - last_progress_time_ : 0ms;
  const bool is_stalled = silence >= kStallTimeout;
  if (is_stalled) target_.report_stall(silence);
  // The target ignores a silence that recent latencies explain, so it is asked again soon while a failover may be
  // ending.
  const Duration stalled_interval = silence < 3 * kStallTimeout ? kStallTimeout / 3 : kStallTimeout;
  check_time_ = now + (is_stalled ? stalled_interval : kStallTimeout - silence);
}

void ShardSender::check_layout(MonotonicTime now) {
  if (!last_error_ || last_error_->code == ErrorCode::kOverloaded) return;
  if (next_layout_refresh_time_ && now < *next_layout_refresh_time_) return;
  if (next_layout_refresh_time_) owner_.refresh_layout();
  next_layout_refresh_time_ = now + kLayoutRefreshInterval;
}

void ShardSender::expire_batches(MonotonicTime now) { queue_.expire_batches(shard_.id, now, make_timeout_error()); }

Error ShardSender::make_timeout_error() const {
  const Error cause = (last_error_ ? last_error_ : owner_.get_wait_cause())
                          .value_or(make_error(ErrorCode::kUnavailable, "no reply from keeper {} before the deadline",
                                               target_.get_destination().target));
  return make_error(cause.code, "the append timed out: {}", cause.message);
}

}  // namespace storylog::client
