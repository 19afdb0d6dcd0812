#include "keeper/append/appender.h"

#include "core/coverage.h"
#include "core/hash.h"
#include "core/logging.h"
#include "core/names.h"
#include "core/resource_share.h"
#include "keeper/rejections.h"
#include "keeper/shards/window_widening.h"

namespace storylog::keeper {
namespace {

constexpr Duration kSequenceRetention = 2s;
constexpr Duration kMinHoldDuration = 50us;

// With a short retention, the horizon lies midway between its limits, so that it remains valid for a while.
Duration compute_id_lookback(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock) {
  const Timestamp closed_through = shard.record.get_window_start(partition_clock);
  return partition_clock - closed_through +
         std::min(kDefaultIdLookback, (closed_through - append.get_id_check().get_min_id_horizon(shard)) / 2);
}

size_t count_new_events(const CheckedAppend& append, const StoredShard& shard) {
  size_t new_count = 0;
  for (size_t index = 0; index < append.get_call().event_count; ++index)
    new_count += append.is_new_event(shard, index) ? 1 : 0;
  return new_count;
}

EntryTiming choose_entry_timing(const AppendRequest& request, const ShardDescriptor& shard) {
  if (!request.waits_for_tick) return EntryTiming::kImmediate;
  return shard.hash_range == HashRange() ? EntryTiming::kTick : EntryTiming::kSharedTick;
}

}  // namespace

Appender::Appender(PartitionContext& partition, Proposer& proposer, LoadMeter& load_meter)
    : partition_(partition),
      proposer_(proposer),
      load_meter_(load_meter),
      sequence_expiry_timer_(partition.keeper.node.runtime, kSequenceRetention, [this] {
        older_sequences_.swap(recent_sequences_);
        recent_sequences_.clear();
      }) {}

void Appender::submit_append(AppendCall call) {
  const StoredShard* shard = require_open_shard(call);
  if (shard == nullptr) return;
  const ChronicleLimiter* limiter = partition_.keeper.quotas.find_limiter(shard->record.story.path);
  if (limiter != nullptr && limiter->is_throttling(partition_.keeper.node.runtime.get_monotonic_time())) {
    // The balancer must not add shards for events that wait for a quota.
    call.request.backlog_event_count = 0;
    call.request.offered_event_count = std::min<size_t>(call.request.offered_event_count, call.event_count);
  }
  load_meter_.count_request(call.request);
  const Admission admission = partition_.keeper.append_scheduler.submit_call(*this, shard->record.story, call);
  if (admission == Admission::kDelayed) load_meter_.count_delayed_request(shard->record.shard.id);
  if (admission != Admission::kShed) return;
  load_meter_.count_shed_request(call.request.shard);
  send_rejection(call.responder, make_overload_rejection("the story's append queue on the keeper is full"));
}

void Appender::handle_shard_end() {
  partition_.keeper.node.runtime.post_task(scope_.bind([this] {
    for (auto stream = held_streams_.begin(); stream != held_streams_.end();) {
      const StreamKey key = (stream++)->first;
      if (partition_.state.find_open_shard(key.first) == nullptr) resume_stream(key);
    }
  }));
}

void Appender::reject_waiting_appends(const Rejection& rejection) {
  for (const auto& [key, stream] : std::exchange(held_streams_, {})) {
    for (const HeldAppend& held : stream.appends) send_rejection(held.append.get_call().responder, rejection);
  }
  held_cost_ = 0;
  chronicle_held_costs_ = {};
  for (const AppendCall& call : partition_.keeper.append_scheduler.take_calls(partition_.id)) {
    send_rejection(call.responder, rejection);
  }
}

const StoredShard* Appender::require_open_shard(const AppendCall& call) {
  const ShardRecord* proposed_record = proposer_.find_shard(call.request.shard);
  if (proposed_record != nullptr && proposed_record->has_ended()) {
    proposer_.reply_after_commit(call.responder, AppendReply{make_ended_rejection(*proposed_record)});
    return nullptr;
  }
  const StoredShard* shard = partition_.state.find_shard(call.request.shard);
  if (shard != nullptr && shard->record.is_open() && proposed_record != nullptr) return shard;
  send_rejection(call.responder, make_not_open_rejection(call.request.shard));
  return nullptr;
}

// Half of the limit, which varies with the keeper's part of the quota.
uint64_t Appender::get_max_event_count(const StoredShard& shard) const {
  const ChronicleLimiter* limiter = partition_.keeper.quotas.find_limiter(shard.record.story.path);
  return limiter == nullptr ? 0 : (limiter->get_max_event_count() + 1) / 2;
}

void Appender::throttle_append(const AppendCall& call, const StoredShard& shard, Rejection rejection) {
  load_meter_.count_throttled_events(call.request.shard, call.event_count);
  call.responder.send_reply({.rejection = std::move(rejection), .max_event_count = get_max_event_count(shard)});
}

bool Appender::require_event_count(const AppendCall& call, const StoredShard& shard) {
  const ChronicleLimiter* limiter = partition_.keeper.quotas.find_limiter(shard.record.story.path);
  if (limiter == nullptr || call.event_count <= limiter->get_max_event_count()) return true;
  throttle_append(call, shard, limiter->make_rejection(0ns));
  return false;
}

// Duplicates are free. Otherwise each repetition of a long upload would spend its timeout on the stored prefix.
bool Appender::require_rate_quota(const CheckedAppend& append, const StoredShard& shard) {
  ChronicleLimiter* limiter = partition_.keeper.quotas.find_limiter(shard.record.story.path);
  if (limiter == nullptr) return true;
  std::optional<Rejection> rejection =
      limiter->admit_events(count_new_events(append, shard), partition_.keeper.node.runtime.get_monotonic_time());
  if (!rejection) return true;
  throttle_append(append.get_call(), shard, std::move(*rejection));
  return false;
}

void Appender::check_storage(const CheckedAppend& append, const StoredShard& shard, EventRefusals& refusals) const {
  const auto is_new = [&](size_t index) { return append.is_new_event(shard, index); };
  const ChronicleLimiter* limiter = partition_.keeper.quotas.find_limiter(shard.record.story.path);
  if (limiter != nullptr && !limiter->get_refusal_cause().empty()) {
    refusals.refuse_events({ErrorCode::kQuotaExceeded, limiter->get_refusal_cause()}, is_new);
  } else if (const std::string* cause = partition_.back_pressure.find_cause(shard.record.story.path)) {
    STORYLOG_COVER("keeper.append_back_pressure");
    refusals.defer_events(make_back_pressure_rejection(*cause), is_new);
  } else if (IndexGrowthLimiter& growth = partition_.index_growth; growth.is_active()) {
    const size_t new_count = count_new_events(append, shard);
    const size_t admitted_count = growth.admit_events(shard.record.story.path, new_count);
    if (admitted_count == new_count) return;
    size_t visited_count = 0;
    refusals.defer_events(make_back_pressure_rejection(growth.describe_limit(shard.record.story.path)),
                          [&](size_t index) { return is_new(index) && ++visited_count > admitted_count; });
  }
}

bool Appender::require_sequence(const AppendCall& call, uint64_t last_sequence) {
  const AppendRequest& request = call.request;
  const bool follows_last = request.previous_sequence == 0 || request.previous_sequence == last_sequence;
  if (follows_last && request.sequence > last_sequence) return true;
  STORYLOG_COVER("keeper.append_out_of_sequence");
  send_rejection(call.responder, {RejectionReason::kOutOfSequence,
                                  fmt::format("sequence={} with previous_sequence={} does not follow sequence={}",
                                              request.sequence, request.previous_sequence, last_sequence)});
  return false;
}

bool Appender::require_id_horizon(const CheckedAppend& append, const StoredShard& shard,
                                  Timestamp partition_clock) const {
  const Result<void> valid = append.validate_id_horizon(shard, shard.record.get_window_start(partition_clock));
  if (valid) return true;
  append.get_call().responder.send_reply(
      {.rejection = Rejection{RejectionReason::kInvalidIdHorizon, valid.error().message},
       .cluster_time = partition_.keeper.node.clock.get_time(),
       .id_lookback = compute_id_lookback(append, shard, partition_clock)});
  return false;
}

uint64_t Appender::get_last_sequence(const StreamKey& key) const {
  for (const SequenceMap* sequences : {&recent_sequences_, &older_sequences_}) {
    if (const auto found = sequences->find(key); found != sequences->end()) return found->second;
  }
  return 0;
}

void Appender::process_append(AppendCall call) {
  const StoredShard* shard = require_open_shard(call);
  if (shard == nullptr) return;
  const StreamKey key(call.request.shard, call.request.writer);
  const auto stream = held_streams_.find(key);
  const bool is_behind_held_append = stream != held_streams_.end();
  const uint64_t last_sequence =
      is_behind_held_append ? stream->second.appends.back().append.get_call().request.sequence : get_last_sequence(key);
  if (!require_sequence(call, last_sequence) || !require_event_count(call, *shard)) return;

  CheckedAppend append(std::move(call));
  if (auto valid = append.validate_events(*shard); !valid) return append.get_call().responder.send_error(valid.error());
  const IdStep step = append.start_id_check(*shard);
  if (is_behind_held_append || step != IdStep::kDone || find_expirable_original(append, *shard) ||
      try_finish_append(append, *shard, partition_.log.advance_clock()) > 0ns) {
    hold_append(std::move(append), *shard, step);
  }
}

void Appender::hold_append(CheckedAppend append, const StoredShard& shard, IdStep step) {
  const AppendCall& call = append.get_call();
  // Above half of the limit, a stream holds one request at a time, which leaves room for the other stories.
  const StreamKey key(call.request.shard, call.request.writer);
  const size_t max_cost = partition_.keeper.options.append_queue_bytes;
  size_t& chronicle_cost =
      chronicle_held_costs_[compute_hash64(get_chronicle_name(shard.record.story.path)) % chronicle_held_costs_.size()];
  if (held_cost_ > max_cost / (held_streams_.contains(key) ? 2 : 1) ||
      exceeds_chronicle_share(chronicle_cost, max_cost - held_cost_)) {
    return send_rejection(call.responder, make_overload_rejection("too many appends wait for id lookups or the clock"));
  }
  held_cost_ += call.get_cost();
  chronicle_cost += call.get_cost();
  HeldStream& stream = held_streams_[key];
  stream.chronicle_cost = &chronicle_cost;
  std::list<HeldAppend>& appends = stream.appends;
  start_step(appends.emplace_back(std::move(append)), shard, step);
  if (appends.size() == 1 && appends.front().state == HoldState::kChecked) resume_stream(key);
}

std::optional<Timestamp> Appender::find_expirable_original(const CheckedAppend& append,
                                                           const StoredShard& shard) const {
  const std::optional<Timestamp> timestamp = append.find_unchecked_original();
  if (!timestamp || is_registry_path(shard.record.story.path)) return std::nullopt;
  ClusterClock& clock = partition_.keeper.node.clock;
  const Duration max_age = clock.get_time() + clock.get_max_offset() - *timestamp;
  return max_age > shard.record.min_retention.value_or(kMinRetention) ? timestamp : std::nullopt;
}

void Appender::start_step(HeldAppend& held, const StoredShard& shard, IdStep step) {
  if (step == IdStep::kRegister) {
    held.state = HoldState::kRegisteringIds;
    registrar_.register_ids(shard, held.append, held.scope,
                            [this, &held](const Rejection* rejection) { finish_registration(held, rejection); });
  } else if (step != IdStep::kDone) {
    STORYLOG_COVER("keeper.append_held_for_lookup");
    held.state = HoldState::kLookingUpIds;
    held.lookup = std::make_unique<IdLookup>(partition_, shard, held.append.get_id_check(), step,
                                             [this, &held](const Result<IdStep>& next) { finish_lookup(held, next); });
  } else if (const std::optional<Timestamp> timestamp = find_expirable_original(held.append, shard)) {
    held.state = HoldState::kCheckingExpiry;
    const auto on_checked = [this, &held](const Result<ExpiryStatus>& status) { finish_expiry_check(held, status); };
    shard.ids->get_published_ids(shard.record.shard.id).check_expiry(*timestamp, held.scope.bind(on_checked));
  } else {
    held.state = HoldState::kChecked;
  }
}

void Appender::finish_lookup(HeldAppend& held, const Result<IdStep>& step) {
  STORYLOG_CHECK(held.state == HoldState::kLookingUpIds);
  held.lookup.reset();
  if (!step) return fail_id_check(held, make_unavailable_rejection(step.error().message));
  const StreamKey key = held.get_stream_key();
  start_step(held, *partition_.state.find_open_shard(key.first), *step);
  resume_stream(key);
}

void Appender::finish_registration(HeldAppend& held, const Rejection* rejection) {
  STORYLOG_CHECK(held.state == HoldState::kRegisteringIds);
  if (rejection != nullptr) return fail_id_check(held, *rejection);
  const StreamKey key = held.get_stream_key();
  if (const StoredShard* shard = partition_.state.find_open_shard(key.first)) start_step(held, *shard, IdStep::kDone);
  resume_stream(key);
}

void Appender::finish_expiry_check(HeldAppend& held, const Result<ExpiryStatus>& status) {
  STORYLOG_CHECK(held.state == HoldState::kCheckingExpiry);
  if (!status) {
    return reject_held_append(held,
                              make_unavailable_rejection("cannot reuse an operation id: " + status.error().message));
  }
  const StreamKey key = held.get_stream_key();
  if (const StoredShard* shard = partition_.state.find_open_shard(key.first)) {
    if (status->min_retention) proposer_.initialize_min_retention(key.first, *status->min_retention);
    const bool frees_id = held.append.free_expired_ids(status->expired_through);
    start_step(held, *shard, frees_id ? held.append.start_id_check(*shard) : IdStep::kDone);
  }
  resume_stream(key);
}

void Appender::fail_id_check(HeldAppend& held, Rejection rejection) {
  const StreamKey key = held.get_stream_key();
  const StoredShard* shard = partition_.state.find_open_shard(key.first);
  if (shard == nullptr || !held.append.has_known_original()) return reject_held_append(held, std::move(rejection));
  held.append.fail_id_check(std::move(rejection));
  start_step(held, *shard, IdStep::kDone);
  resume_stream(key);
}

void Appender::reject_held_append(HeldAppend& held, Rejection rejection) {
  held.state = HoldState::kRejected;
  held.rejection = std::make_unique<Rejection>(std::move(rejection));
  resume_stream(held.get_stream_key());
}

void Appender::resume_stream(StreamKey key) {
  const auto stream = held_streams_.find(key);
  for (std::list<HeldAppend>& appends = stream->second.appends; !appends.empty(); appends.pop_front()) {
    if (!try_finish_first_append(stream->second)) return;
    const size_t cost = appends.front().append.get_call().get_cost();
    held_cost_ -= cost;
    *stream->second.chronicle_cost -= cost;
  }
  held_streams_.erase(stream);
}

bool Appender::try_finish_first_append(HeldStream& stream) {
  HeldAppend& held = stream.appends.front();
  const AppendCall& call = held.append.get_call();
  const StreamKey key = held.get_stream_key();
  const StoredShard* shard = require_open_shard(call);
  if (shard == nullptr || !require_sequence(call, get_last_sequence(key))) return true;
  if (held.state == HoldState::kRejected) {
    // With `window_start`, the writer's next request may need no lookup.
    call.responder.send_reply({.rejection = std::move(*held.rejection),
                               .window_start = shard->record.get_closed_through(partition_.state.get_clock())});
    return true;
  }
  if (held.state != HoldState::kChecked) return false;
  const Timestamp partition_clock = partition_.log.advance_clock();
  if (!held.append.is_check_current(*shard, partition_clock)) {
    STORYLOG_COVER("keeper.id_check_repeated");
    // One round trip for each would let the bounds of the writer's next appends pass too.
    for (HeldAppend& other : stream.appends) {
      if (other.state == HoldState::kChecked && !other.append.is_check_current(*shard, partition_clock))
        start_step(other, *shard, other.append.repeat_id_check(*shard));
    }
    if (held.state != HoldState::kChecked) return false;
  }
  const Duration delay = try_finish_append(held.append, *shard, partition_clock);
  if (delay == 0ns) return true;
  if (!stream.clock_timer) stream.clock_timer = partition_.keeper.node.runtime.create_timer();
  stream.clock_timer->start(delay, [this, key] { resume_stream(key); });
  return false;
}

Duration Appender::try_finish_append(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock) {
  const AppendCall& call = append.get_call();
  ClusterClock& cluster_clock = partition_.keeper.node.clock;
  if (!require_id_horizon(append, shard, partition_clock)) return 0ns;
  const Timestamp required_clock = std::max(call.request.min_timestamp, shard.record.min_stamp - 1ns);
  const bool may_store = partition_clock <= call.request.deadline;

  EventRefusals refusals = append.list_initial_refusals(shard, partition_.keeper.options.accepts_claim_events);
  if (may_store && !refusals.interrupts_sequence()) {
    if (append.check_lost_ids(shard, partition_clock, refusals))
      shard.ids->load_surviving_ids(partition_.keeper.session, shard.record, partition_clock);
    check_storage(append, shard, refusals);
  }
  if (may_store) append.defer_after_lost_original(shard, refusals);
  // Each stamp raises the partition clock by one nanosecond.
  if (const std::optional<Timestamp>& bound = call.request.stamp_bound;
      bound && may_store &&
      (std::max(partition_clock + Duration(call.event_count), required_clock) >= *bound ||
       *bound <= shard.record.revoked_bounds_through)) {
    refusals.defer_events(
        {RejectionReason::kStampBoundReached, fmt::format("stamp_bound={} is reached or revoked", *bound)},
        [&](size_t index) { return append.is_new_event(shard, index); });
  }
  if (refusals.try_refuse_request(call.responder)) return 0ns;

  if (!may_store || partition_clock >= required_clock || !append.needs_stamp(shard, refusals)) {
    store_events(append, shard, partition_clock, refusals);
  } else if (required_clock <= partition_clock + cluster_clock.get_max_offset()) {
    STORYLOG_COVER("keeper.append_held_for_clock");
    return std::max(required_clock - cluster_clock.get_time(), kMinHoldDuration);
  } else {
    refusals.defer_events(
        make_unavailable_rejection(
            fmt::format("the stamp must be above {}, which is more than max_clock_offset={} ahead of the keeper's {}",
                        required_clock, cluster_clock.get_max_offset(), partition_clock)),
        [&](size_t index) { return append.is_new_event(shard, index); });
    if (!refusals.try_refuse_request(call.responder)) store_events(append, shard, partition_clock, refusals);
  }
  return 0ns;
}

void Appender::store_events(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock,
                            const EventRefusals& refusals) {
  const AppendCall& call = append.get_call();
  if (partition_clock <= call.request.deadline && !require_rate_quota(append, shard)) return;
  if (shard.record.story.is_window_narrow && append.has_supplied_timestamp())
    widen_story_window(partition_, proposer_, call.request.shard);
  CheckedAppend::Decision decision = append.store_events(shard, partition_clock, refusals, proposer_);
  decision.reply.id_lookback = compute_id_lookback(append, shard, partition_clock);
  if (decision.stored_count == call.event_count) dictionaries_.sample_append(call);
  decision.reply.dictionary = dictionaries_.offer_dictionary(call, shard.record.story.path);
  load_meter_.count_stored_events(call.request.shard, decision.stored_count, decision.stored_bytes);
  if (!refusals.interrupts_sequence())
    recent_sequences_[{call.request.shard, call.request.writer}] = call.request.sequence;
  decision.reply.commit_latency = append.get_registration_latency();
  decision.reply.max_event_count = get_max_event_count(shard);
  decision.reply.tick = partition_.keeper.tick_selector.get_writer_tick(shard.record.shard.hash_range != HashRange());
  auto send_reply = [&node = partition_.keeper.node, responder = call.responder,
                     reply = std::move(decision.reply)](bool is_committed) mutable {
    if (!is_committed) return responder.send_error(Proposer::make_deposed_error());
    const Timestamp decision_time = std::exchange(reply.cluster_time, node.clock.get_time());
    reply.commit_latency += reply.cluster_time - decision_time;
    // The entry's pages leave first, because its many acknowledgements can occupy the network for milliseconds.
    node.runtime.post_task(
        [responder = std::move(responder), reply = std::move(reply)] { responder.send_reply(reply); });
  };
  proposer_.wait_to_reply(std::move(send_reply), choose_entry_timing(call.request, shard.record.shard));
}

}  // namespace storylog::keeper
