#include "client/write/append_queue.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "client/write/append_outcome.h"
#include "core/logging.h"
#include "core/operation_id.h"
#include "runtime/retried_call.h"

namespace storylog::client {
namespace {

constexpr Duration kFutureTimestampRetryDelay = 100ms;
// With less time left on the local clock, a passed deadline is an ordinary timeout.
constexpr Duration kMinDeadlineExtension = 100ms;
// Bounds the search for a request if each event of a run belongs to another shard.
constexpr size_t kMaxBlockedBatchCount = 64;

// An event reuses the previous event's deadline, and so can share its request, if that shortens its timeout by at
// most this much. A short timeout loses a larger fraction, or a backlog would be sent in many small requests.
Duration get_deadline_resolution(Duration timeout) {
  return std::max(timeout / 64, std::min<Duration>(timeout / 16, 100ms));
}

bool is_routed(const AppendBatch& batch) { return batch.state >= BatchState::kQueued; }

// The records have left the cache by the time of their reply, and each one's address depends on the previous header.
void prefetch_operation_ids(const AppendBatch& batch) {
  constexpr size_t kHeaderAndIdBytes = 64;
  const std::string_view records = batch.get_records();
  size_t offset = 0;
  for (const PendingAppend& append : batch.appends) {
    __builtin_prefetch(&records[offset]);
    __builtin_prefetch(&records[offset + std::min<size_t>(kHeaderAndIdBytes, append.record_bytes) - 1]);
    offset += append.record_bytes;
  }
}

// The runs that have an earlier event which a request does not follow.
class BlockedRuns {
 public:
  void add_runs(const AppendBatch& batch) {
    for (const EventView event : EventRecords(batch.get_records())) {
      if (event.timestamp == kUnstamped) run_ids_.insert(event.run_id);
    }
  }

  bool blocks_batch(const AppendBatch& batch) const {
    if (run_ids_.empty()) return false;
    for (const EventView event : EventRecords(batch.get_records())) {
      if (event.timestamp == kUnstamped && run_ids_.contains(event.run_id)) return true;
    }
    return false;
  }

 private:
  boost::unordered_flat_set<std::string_view> run_ids_;
};

}  // namespace

bool AppendQueue::holds_events(MonotonicTime now) const {
  if (!options_.shared_timeout) return false;
  if (state_ != State::kOpen) return true;
  if (batches_.empty()) return false;
  // An event gets at least 7/8 of the timeout.
  return batches_.back().state == BatchState::kHeld ||
         (deadline_ - now < *options_.shared_timeout - *options_.shared_timeout / 8 && is_deadline_fixed());
}

// No retry can change the order of supplied timestamps, and a hold would use up their acceptance windows.
bool AppendQueue::is_deadline_fixed() const {
  return options_.shared_timeout && std::ranges::any_of(batches_, &AppendBatch::needs_stamp);
}

void AppendQueue::select_deadline(MonotonicTime now, Duration timeout) {
  const MonotonicTime deadline = now + options_.shared_timeout.value_or(timeout);
  const bool can_reuse = deadline >= deadline_ && deadline <= deadline_reuse_limit_;
  if (!(options_.shared_timeout && batches_.empty()) && (can_reuse || is_deadline_fixed())) return;
  deadline_ = deadline;
  deadline_reuse_limit_ = deadline_ + get_deadline_resolution(deadline - now);
}

AppendBatch& AppendQueue::prepare_last_batch(size_t size_bytes, MonotonicTime now, Duration timeout,
                                             TickTime tick_time) {
  const BatchState state = holds_events(now) ? BatchState::kHeld : BatchState::kUnrouted;
  if (state != BatchState::kHeld) select_deadline(now, timeout);
  if (!batches_.empty()) {
    AppendBatch& last = batches_.back();
    if (last.state == state && last.delivery.deadline.local_time == deadline_ && last.can_add_bytes(size_bytes))
      return last;
  }
  AppendBatch& batch = batches_.emplace_back();
  batch.id = ++last_batch_id_;
  batch.state = state;
  batch.delivery.deadline.local_time = deadline_;
  batch.tick_time = tick_time;
  return batch;
}

void AppendQueue::add_event(const EventView& event, PendingAppend&& append, MonotonicTime now, Duration timeout,
                            TickTime tick_time) {
  constexpr size_t kTypicalEventsPerTick = 4;
  constexpr size_t kTypicalBulkEventCount = 256;
  const size_t size_bytes = get_batched_size(event);
  // A batch that follows a nearly full one is likely to fill too.
  const bool is_bulk = !batches_.empty() && batches_.back().open_records.size() > kMaxBatchBytes / 2;
  AppendBatch& batch = prepare_last_batch(size_bytes, now, timeout, tick_time);
  if (batch.appends.empty()) {
    const size_t tick_bytes = tick_time ? std::min(kTypicalEventsPerTick * size_bytes, kMinBulkBatchBytes) : 0;
    batch.appends.reserve(is_bulk ? kTypicalBulkEventCount : tick_time ? kTypicalEventsPerTick : 1);
    batch.open_records.reserve(std::max(size_bytes, is_bulk ? kMaxBatchBytes : tick_bytes));
  }
  append.index = next_index_++;
  batch.add_event(event, std::move(append));
  // The wait would use up the acceptance window of a supplied timestamp.
  if (!tick_time || batch.has_supplied_timestamp || batch.open_records.size() >= kMinBulkBatchBytes) flush_events();
}

void AppendQueue::add_batch(AppendBatch&& batch, MonotonicTime now, Duration timeout, TickTime tick_time) {
  STORYLOG_CHECK(!batch.appends.empty() && !batch.is_sealed());
  for (PendingAppend& append : batch.appends) append.index = next_index_++;
  AppendBatch& last = prepare_last_batch(batch.open_records.size(), now, timeout, tick_time);
  if (last.appends.empty()) {
    last.has_supplied_timestamp = batch.has_supplied_timestamp;
    last.needs_stamp = batch.needs_stamp;
    last.appends = std::move(batch.appends);
    last.open_records = std::move(batch.open_records);
  } else {
    last.add_events(std::move(batch));
  }
  if (!tick_time || last.has_supplied_timestamp || last.open_records.size() >= kMinBulkBatchBytes) flush_events();
}

void AppendQueue::refuse_event(const EventView& event, PendingAppend&& append, const Error& error) {
  append.index = next_index_++;
  finish_event(event, append, {}, 0, AppendError{error, std::string(event.operation_id)});
}

void AppendQueue::release_held_batches(MonotonicTime now) {
  if (state_ != State::kOpen || batches_.empty() || batches_.front().state != BatchState::kHeld) return;
  deadline_ = now + options_.shared_timeout.value();
  for (AppendBatch& batch : batches_) {
    batch.state = BatchState::kUnrouted;
    batch.delivery.deadline.local_time = deadline_;
  }
  flush_events();
}

const AppendBatch* AppendQueue::find_first_unrouted() const {
  const auto first = std::find_if(batches_.rbegin(), batches_.rend(), is_routed).base();
  return first != batches_.end() && first->state == BatchState::kUnrouted ? &*first : nullptr;
}

bool AppendQueue::has_unrouted_timestamp() const {
  return std::ranges::any_of(batches_, [](const AppendBatch& batch) {
    return batch.state == BatchState::kUnrouted && batch.has_supplied_timestamp;
  });
}

void AppendQueue::route_batches(const StoryRoute& route) {
  auto next_batch = std::find_if(batches_.rbegin(), batches_.rend(), is_routed).base();
  while (next_batch != batches_.end() && next_batch->state == BatchState::kUnrouted) {
    const auto batch = next_batch++;
    // Equal local deadlines must stay equal, although the estimate of the cluster time changes.
    if (const MonotonicTime deadline = batch->delivery.deadline.local_time; deadline != routed_deadline_.local_time)
      routed_deadline_ = {deadline, route.cluster_time + (deadline - route.now)};
    batch->delivery = {.deadline = routed_deadline_, .story = route.story};
    generate_ids(*batch, route.cluster_time);
    assign_shards(batch, route.shards);
  }
}

void AppendQueue::generate_ids(AppendBatch& batch, Timestamp cluster_time) {
  if (std::ranges::none_of(batch.appends, &PendingAppend::has_own_id)) return;
  batch.for_each_event([&](const EventView& event, const PendingAppend& append) {
    if (!append.has_own_id) return;
    const std::string id = format_generated_id({cluster_time, options_.writer, generated_id_count_++});
    id.copy(&batch.open_records[event.operation_id.data() - batch.open_records.data()], event.operation_id.size());
  });
}

void AppendQueue::reroute_batches(ShardId shard, const StoryRoute& route, const Error& deletion_error) {
  STORYLOG_CHECK(get_counts(shard).in_flight_count == 0, "shard={}", shard);
  mark_overtaken_batches(shard);
  for (auto next_batch = batches_.begin(); next_batch != batches_.end() && is_routed(*next_batch);) {
    const auto batch = next_batch++;
    if (batch->shard != shard) continue;
    if (batch->appends.empty() || batch->delivery.has_expired(route.now)) {
      fail_batch(batch, {ErrorCode::kUnavailable, "the append timed out while it waited to be sent"});
    } else if (batch->delivery.story != route.story && batch->delivery.unanswered_attempt_count > 0) {
      fail_batch(batch, deletion_error);  // A new story with the same path knows no ids of the deleted one.
    } else {
      AppendBatch unrouted = batch->create_sibling();
      unrouted.state = BatchState::kUnrouted;
      unrouted.delivery.story = route.story;
      unrouted.add_events(std::move(*batch));
      assign_shards(insert_batch(erase_batch(batch), std::move(unrouted)), route.shards);
    }
  }
}

// Replaces an unrouted batch by one queued batch for each series of events that belong to one shard.
void AppendQueue::assign_shards(Iterator batch, const ShardMap& shards) {
  const RoutingHash writer_hash = compute_writer_hash(options_.writer);
  const auto find_shard = [&](const EventView& event) {
    return shards.route_event(event.operation_id, writer_hash).id;
  };
  const EventRecords records(batch->open_records);
  ShardId shard = find_shard(*records.begin());
  auto record = shards.has_one_shard() ? records.end() : records.begin();
  while (record != records.end() && find_shard(*record) == shard) ++record;
  if (record == records.end()) return queue_batch(batch, shard);

  const AppendBatch empty_part{.delivery = batch->delivery};
  Iterator part = insert_batch(batch, AppendBatch(empty_part));
  batch->for_each_event([&](const EventView& event, PendingAppend& append) {
    if (const ShardId event_shard = find_shard(event); event_shard != shard) {
      queue_batch(part, std::exchange(shard, event_shard));
      part = insert_batch(batch, AppendBatch(empty_part));
    }
    part->add_event(event, std::move(append));
  });
  queue_batch(part, shard);
  erase_batch(batch);
}

void AppendQueue::queue_batch(Iterator batch, ShardId shard) {
  STORYLOG_CHECK(batch->state == BatchState::kUnrouted && shard != ShardId());
  batch->state = BatchState::kQueued;
  batch->shard = shard;
  ShardCounts& counts = find_counts(shard);
  ++counts.batch_count;
  counts.queued_event_count += batch->appends.size();
  counts.offered_event_count += batch->appends.size();
  if (batch != batches_.begin()) try_merge_batch(std::prev(batch), batch);
}

bool AppendQueue::try_merge_batch(Iterator batch, Iterator later_batch) {
  if (batch->state != BatchState::kQueued || batch->shard != later_batch->shard || later_batch->is_sealed() ||
      batch->delivery != later_batch->delivery || batch->retry_time != later_batch->retry_time ||
      !batch->can_add_bytes(later_batch->open_records.size())) {
    return false;
  }
  batch->id = ++last_batch_id_;
  batch->add_events(std::move(*later_batch));
  if (!later_batch->tick_time || batch->open_records.size() >= kMinBulkBatchBytes) batch->tick_time.reset();
  later_batch->appends.clear();
  erase_batch(later_batch);
  return true;
}

AppendQueue::Iterator AppendQueue::insert_batch(Iterator position, AppendBatch&& batch) {
  STORYLOG_CHECK(batch.state != BatchState::kInFlight);
  batch.id = ++last_batch_id_;
  if (is_routed(batch)) {
    ShardCounts& counts = find_counts(batch.shard);
    ++counts.batch_count;
    counts.queued_event_count += batch.appends.size();
  }
  return batches_.insert(position, std::move(batch));
}

AppendQueue::Iterator AppendQueue::erase_batch(Iterator batch) {
  if (batch->state == BatchState::kInFlight) end_attempt(batch);
  if (is_routed(*batch)) {
    ShardCounts& counts = find_counts(batch->shard);
    counts.queued_event_count -= batch->appends.size();
    if (--counts.batch_count == 0) {
      STORYLOG_CHECK(counts.queued_event_count == 0 && counts.in_flight_count == 0 && counts.in_flight_bytes == 0);
      shards_.erase(shards_.begin() + (&counts - shards_.data()));
    }
  }
  return batches_.erase(batch);
}

ShardCounts& AppendQueue::find_counts(ShardId shard) {
  const auto counts = std::ranges::find(shards_, shard, &ShardCounts::shard);
  return counts != shards_.end() ? *counts : shards_.emplace_back(ShardCounts{shard});
}

ShardCounts AppendQueue::get_counts(ShardId shard) const {
  const auto counts = std::ranges::find(shards_, shard, &ShardCounts::shard);
  return counts != shards_.end() ? *counts : ShardCounts{shard};
}

std::optional<AppendQueue::Iterator> AppendQueue::find_batch(uint64_t id) {
  const auto batch = std::ranges::find(batches_, id, &AppendBatch::id);
  return batch != batches_.end() ? std::optional(batch) : std::nullopt;
}

std::optional<AppendQueue::Iterator> AppendQueue::select_batch(ShardId shard, MonotonicTime now) {
  if (new_clock_offset_) {
    if (std::ranges::any_of(shards_, &ShardCounts::in_flight_count)) return std::nullopt;
    extend_deadlines();
  }
  const ShardCounts counts = get_counts(shard);
  size_t remaining_count = counts.batch_count - counts.in_flight_count;
  size_t blocked_count = 0;
  BlockedRuns blocked_runs;
  std::optional<Iterator> selected;
  for (auto next_batch = batches_.begin(); remaining_count > 0 && blocked_count < kMaxBlockedBatchCount;) {
    const auto batch = next_batch++;
    if (batch->shard != shard) {
      if (options_.is_ordered) blocked_runs.add_runs(*batch);
      continue;
    }
    if (batch->state == BatchState::kInFlight) {
      if (selected) break;  // A later event would precede this batch when both are sent again.
      continue;
    }
    --remaining_count;
    if (batch->retry_time > now) continue;
    if (blocked_runs.blocks_batch(*batch)) {
      blocked_runs.add_runs(*batch);
      ++blocked_count;
    } else if (!selected) {
      selected = batch;
    } else if (!try_merge_batch(*selected, batch)) {
      break;
    }
  }
  return selected;
}

std::vector<AppendQueue::Iterator> AppendQueue::list_closed_batches(ShardId shard) {
  constexpr size_t kMaxScannedCount = 128;
  const ShardCounts counts = get_counts(shard);
  const size_t queued_count = counts.batch_count - counts.in_flight_count;
  std::vector<Iterator> closed_batches;
  auto batch = batches_.begin();
  for (size_t count = 0; count < kMaxScannedCount && closed_batches.size() + 1 < queued_count; ++count, ++batch) {
    if (batch->shard == shard && batch->state == BatchState::kQueued) closed_batches.push_back(batch);
  }
  return closed_batches;
}

void AppendQueue::split_batch(Iterator batch, size_t max_bytes, size_t max_count) {
  STORYLOG_CHECK(batch->state == BatchState::kQueued);
  AppendBatch tail = batch->take_tail(max_bytes, max_count);
  find_counts(batch->shard).queued_event_count -= tail.appends.size();
  if (!tail.appends.empty()) insert_batch(std::next(batch), std::move(tail));
}

void AppendQueue::add_empty_batch(Iterator batch) {
  AppendBatch empty_batch = batch->create_sibling();
  empty_batch.delivery = {.deadline = batch->delivery.deadline, .story = batch->delivery.story};
  insert_batch(std::next(batch), std::move(empty_batch));
}

void AppendQueue::start_attempt(Iterator batch, uint64_t sequence) {
  STORYLOG_CHECK(batch->state == BatchState::kQueued && batch->open_records.empty() && can_send(), "batch={}",
                 batch->id);
  batch->state = BatchState::kInFlight;
  batch->sequence = sequence;
  ++batch->delivery.unanswered_attempt_count;
  ShardCounts& counts = find_counts(batch->shard);
  ++counts.in_flight_count;
  counts.in_flight_bytes += batch->sent_records.size();
  counts.queued_event_count -= batch->appends.size();
  counts.offered_event_count = 0;
}

void AppendQueue::end_attempt(Iterator batch) {
  STORYLOG_CHECK(batch->state == BatchState::kInFlight, "batch={}", batch->id);
  batch->state = BatchState::kQueued;
  batch->sequence = 0;
  batch->tick_time.reset();
  ShardCounts& counts = find_counts(batch->shard);
  --counts.in_flight_count;
  counts.in_flight_bytes -= batch->sent_records.size();
  counts.queued_event_count += batch->appends.size();
}

void AppendQueue::end_attempts(ShardId shard) {
  for (auto batch = batches_.begin(); batch != batches_.end(); ++batch) {
    if (batch->shard == shard && batch->state == BatchState::kInFlight) end_attempt(batch);
  }
}

// The attempts that are in flight do not count.
Timestamp AppendQueue::find_latest_unanswered_deadline(ShardId shard) const {
  Timestamp deadline;
  for (const AppendBatch& batch : batches_) {
    const uint32_t in_flight_count = batch.state == BatchState::kInFlight ? 1 : 0;
    if (batch.shard == shard && batch.delivery.unanswered_attempt_count > in_flight_count)
      deadline = std::max(deadline, batch.delivery.deadline.cluster_time);
  }
  return deadline;
}

// In an ordered queue, no later event may have been stored while the batch was refused. A shared deadline
// excludes that.
bool AppendQueue::can_extend_deadline(const AppendBatch& batch, Timestamp latest_unanswered_deadline) const {
  if (!options_.is_ordered || options_.shared_timeout || batch.appends.empty()) return true;
  return !batch.delivery.may_be_overtaken && batch.appends.front().index >= get_counts(batch.shard).stored_end_index &&
         batch.delivery.deadline.cluster_time >= latest_unanswered_deadline;
}

// The counts and the other batches of `shard` are unknown to can_extend_deadline once a batch has another shard.
void AppendQueue::mark_overtaken_batches(ShardId shard) {
  const Timestamp latest_unanswered_deadline = find_latest_unanswered_deadline(shard);
  for (AppendBatch& batch : batches_) {
    if (batch.shard == shard) batch.delivery.may_be_overtaken = !can_extend_deadline(batch, latest_unanswered_deadline);
  }
}

// Returns whether the batch should be sent again because the cluster time has stepped over its deadline.
bool AppendQueue::has_early_deadline(const AppendBatch& batch, const AppendReply& reply, MonotonicTime now) const {
  const DeliveryState& delivery = batch.delivery;
  if (reply.cluster_time <= delivery.deadline.cluster_time || state_ != State::kOpen ||
      delivery.deadline.local_time - now < kMinDeadlineExtension)
    return false;
  const bool may_be_lost =
      delivery.unanswered_attempt_count > 0 && reply.lost_through > std::max(delivery.id_horizon, Timestamp());
  return !may_be_lost && can_extend_deadline(batch, find_latest_unanswered_deadline(batch.shard));
}

void AppendQueue::extend_deadlines() {
  const Duration offset = std::exchange(new_clock_offset_, std::nullopt).value();
  if (state_ != State::kOpen) return;  // No event may be stored after one that has timed out.
  const auto extend_deadline = [offset](AppendDeadline& deadline) {
    deadline.cluster_time = std::max(deadline.cluster_time, Timestamp(deadline.local_time.time_since_epoch() + offset));
  };
  for (const ShardCounts& counts : shards_) {
    const Timestamp latest_unanswered_deadline = find_latest_unanswered_deadline(counts.shard);
    for (AppendBatch& batch : batches_) {
      if (batch.shard == counts.shard && can_extend_deadline(batch, latest_unanswered_deadline))
        extend_deadline(batch.delivery.deadline);
    }
  }
  extend_deadline(routed_deadline_);
}

Timestamp AppendQueue::apply_outcomes(Iterator batch, const AppendReply& reply,
                                      const std::optional<Error>& timeout_error, MonotonicTime now) {
  STORYLOG_CHECK(batch->state == BatchState::kQueued, "batch={}", batch->id);
  const DeliveryState& delivery = batch->delivery;
  std::optional<Iterator> deferred_batch;
  std::optional<Iterator> delayed_batch;
  std::optional<Iterator> extended_batch;
  const bool is_deadline_early = has_early_deadline(*batch, reply, now);
  ShardCounts& counts = find_counts(batch->shard);
  const auto keep_event = [&](std::optional<Iterator>& target, const EventView& event, PendingAppend& append) {
    if (!target) target = insert_batch(batch, batch->create_sibling());
    (*target)->add_event(event, std::move(append));
    ++counts.queued_event_count;
  };
  prefetch_operation_ids(*batch);
  Timestamp highest_stamp;
  auto append = batch->appends.begin();
  auto record = EventRecords(batch->get_records()).begin();
  if (finished_appends_.empty()) finished_appends_.reserve(batch->appends.size());
  for (const AppendOutcome& outcome : reply.outcomes) {
    for (uint32_t index = 0; index < outcome.count; ++index, ++append, ++record) {
      const EventView event = *record;
      const Timestamp timestamp = outcome.timestamp + Duration(index);
      if (outcome.status == AppendStatus::kDeferred) {
        keep_event(deferred_batch, event, *append);
      } else if (outcome.status == AppendStatus::kTimestampTooLate && delivery.unanswered_attempt_count > 0) {
        // The unanswered attempt may be accepted once the window reaches the timestamp, so the refusal is not
        // definitive. The event is retried until it is stored, or its timestamp or deadline has passed.
        keep_event(delayed_batch, event, *append);
        (*delayed_batch)->retry_time = now + kFutureTimestampRetryDelay;
      } else if (outcome.status == AppendStatus::kDeadlinePassed && is_deadline_early) {
        keep_event(extended_batch, event, *append);
        (*extended_batch)->delivery.unanswered_attempt_count = 0;
        new_clock_offset_ = reply.cluster_time.time_since_epoch() - now.time_since_epoch();
      } else {
        if (outcome.status == AppendStatus::kStored || delivery.unanswered_attempt_count > 0)
          counts.stored_end_index = std::max(counts.stored_end_index, append->index + 1);
        if (event.timestamp == kUnstamped && may_name_keeper_stamp(outcome.status, timestamp, reply))
          highest_stamp = std::max(highest_stamp, timestamp);
        finish_event(event, *append, delivery, event.get_record_size(),
                     make_append_result(outcome.status, timestamp, event, reply, delivery, timeout_error));
      }
    }
  }
  if (deferred_batch) (*deferred_batch)->id = batch->id;
  erase_batch(batch);
  return highest_stamp;
}

void AppendQueue::fail_batch(Iterator batch, const Error& error) {
  const auto fail_event = [&](const EventView& event, PendingAppend& append) {
    finish_event(event, append, batch->delivery, get_batched_size(event),
                 make_append_error(error, batch->delivery, std::string(event.operation_id)));
  };
  if (batch->delivery.unanswered_attempt_count > 0 && is_routed(*batch) && !batch->appends.empty()) {
    uint64_t& end_index = find_counts(batch->shard).stored_end_index;
    end_index = std::max(end_index, batch->appends.back().index + 1);
  }
  is_routed(*batch) ? batch->for_each_event(fail_event) : batch->for_each_unrouted_event(fail_event);
  erase_batch(batch);
}

void AppendQueue::expire_batches(ShardId shard, MonotonicTime now, const Error& error) {
  for (auto next_batch = batches_.begin(); next_batch != batches_.end() && next_batch->state != BatchState::kHeld;) {
    const auto batch = next_batch++;
    if (batch->shard == shard && batch->delivery.has_expired(now)) fail_batch(batch, error);
  }
}

void AppendQueue::finish_event(const EventView& event, PendingAppend& append, const DeliveryState& delivery,
                               size_t size_bytes, AppendResult&& result) {
  FinishedAppend& finished = finished_appends_.emplace_back(
      FinishedAppend{std::move(append.callback), std::move(result), append.index, size_bytes});
  if (finished.result) return;
  const ErrorCode code = finished.result.error().code;
  if (append.reports_failure) {
    finished.failure = std::make_unique<FinishedAppend::Failure>(FinishedAppend::Failure{{}, append.retry_horizon});
    append_event_record(finished.failure->record, event);
    if (code == ErrorCode::kOutcomeUnknown) {
      const Timestamp lowest_time = event.timestamp == kUnstamped ? delivery.get_lowest_stamp() : event.timestamp;
      finished.failure->retry_horizon = std::min(append.retry_horizon, lowest_time);
    }
  }
  handle_failure(code);
}

void AppendQueue::handle_failure(ErrorCode code) {
  const bool has_timed_out = options_.shared_timeout && is_retryable(code);
  if (has_timed_out && state_ == State::kOpen) {
    state_ = State::kDraining;
    stop_error_ = {code == ErrorCode::kOverloaded ? code : ErrorCode::kUnavailable,
                   "the event was not sent, because an earlier one timed out"};
  }
  // An event with an unanswered attempt can fail before the deadline that it shares with the later events.
  if ((has_timed_out && code == ErrorCode::kOutcomeUnknown) || (options_.should_stop && options_.should_stop(code)))
    stop_sending();
}

void AppendQueue::stop_sending() {
  if (state_ == State::kOpen)
    stop_error_ = {ErrorCode::kUnavailable, "the event was not sent, because an earlier one failed"};
  if (state_ != State::kCancelled) state_ = State::kStopped;
}

void AppendQueue::cancel_appends() {
  state_ = State::kCancelled;
  stop_error_ = {ErrorCode::kUnavailable, "the append was cancelled"};
}

void AppendQueue::fail_remaining_events() {
  if (state_ == State::kOpen) return;
  // Another shard's clock may not have passed the deadline yet, so a first attempt could overtake the failed event.
  for (auto next_batch = batches_.begin(); state_ == State::kDraining && next_batch != batches_.end();) {
    const auto batch = next_batch++;
    if (batch->delivery.unanswered_attempt_count == 0) fail_batch(batch, stop_error_);
  }
  if (state_ == State::kDraining) return;
  const Error cancellation =
      state_ == State::kCancelled
          ? stop_error_
          : Error{ErrorCode::kUnavailable, "the append was cancelled, because another event of its writer failed"};
  while (!batches_.empty())
    fail_batch(batches_.begin(), batches_.front().state == BatchState::kHeld ? stop_error_ : cancellation);
}

AppendQueue::Results AppendQueue::take_results() {
  if (state_ == State::kOpen) return {std::exchange(finished_appends_, {})};
  if (!batches_.empty()) return {};
  std::ranges::sort(finished_appends_, {}, &FinishedAppend::index);
  if (state_ != State::kCancelled) state_ = State::kOpen;
  new_clock_offset_.reset();
  return {std::exchange(finished_appends_, {}), stop_error_};
}

}  // namespace storylog::client
