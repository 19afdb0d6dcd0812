#include "keeper/append/checked_append.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "keeper/append/event_section_builder.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

void add_outcome(std::vector<AppendOutcome>& groups, const AppendOutcome& outcome) {
  const bool extends_group = !groups.empty() && groups.back().status == outcome.status &&
                             (outcome.timestamp == Timestamp() ||
                              outcome.timestamp == groups.back().timestamp + Duration(groups.back().count));
  if (extends_group) {
    ++groups.back().count;
  } else {
    groups.push_back(outcome);
  }
}

bool has_matching_index(size_t count, const auto& predicate) {
  for (size_t index = 0; index < count; ++index) {
    if (predicate(index)) return true;
  }
  return false;
}

Timestamp resolve_retry_horizon(Timestamp horizon, const ShardRecord& record, const CheckedId& id,
                                const EventView& event) {
  if (horizon != kUnknownRetryHorizon || !id.is_generated) return horizon;
  const Timestamp id_horizon = std::max(Timestamp(), record.get_lowest_event_time(id.id_time));
  return event.timestamp == kUnstamped ? id_horizon : std::min(id_horizon, event.timestamp);
}

// Returns whether an earlier attempt or call may have stored an event of `request` below `record.lost_through`. Only
// the lost log had the `highest_future_id_time` of those events, so the time of a generated id excludes none of them.
bool may_precede_loss(const AppendRequest& request, const ShardRecord& record) {
  if (std::max(request.ids_absent_through, Timestamp()) >= record.lost_through) return false;
  return request.id_horizon < record.lost_through ||
         std::ranges::any_of(request.retry_horizons,
                             [&](const auto& entry) { return entry.second < record.lost_through; });
}

}  // namespace

Result<void> CheckedAppend::validate_events(const StoredShard& shard) {
  const HashRange hash_range = shard.record.shard.hash_range;
  std::optional<RoutingHash> writer_hash;
  events_.reserve(call_.event_count);
  id_check_.reserve_ids(call_.event_count);
  for (const EventView event : EventRecords(call_.records.view())) {
    if (auto valid = validate_event(event); !valid) {
      return make_error(ErrorCode::kInvalidArgument, "event {}: {}", events_.size(), valid.error().message);
    }
    if (call_.request.stamp_bound && event.timestamp != kUnstamped)
      return make_error(ErrorCode::kInvalidArgument, "event {}: a fenced writer supplies no timestamp", events_.size());
    const IdFingerprint fingerprint = compute_id_fingerprint(event.operation_id);
    const std::optional<GeneratedId> generated_id = parse_generated_id(event.operation_id);
    const bool follows_writer = !generated_id && shard.record.shard.routes_by_writer;
    if (follows_writer && !writer_hash) writer_hash = compute_writer_hash(call_.request.writer);
    const RoutingHash hash = follows_writer ? *writer_hash : get_routing_hash(fingerprint);
    if (!hash_range.contains(hash)) {
      return make_error(ErrorCode::kInvalidArgument, "event {}: routing hash {} is outside [{}, {}] of shard={}",
                        events_.size(), hash, hash_range.first, hash_range.last, shard.record.shard.id);
    }
    id_check_.add_id(shard, fingerprint, generated_id);
    events_.push_back(event);
  }
  if (writer_hash && !call_.request.id_owner && !is_id_owner(shard.record.shard))
    return make_error(ErrorCode::kInvalidArgument, "shard={} needs id_owner for caller-chosen ids",
                      shard.record.shard.id);
  return {};
}

IdStep CheckedAppend::start_id_check(const StoredShard& shard) {
  id_check_failure_.reset();
  return id_check_.start_check(shard, {.expired_through = expired_through_.value_or(Timestamp()),
                                       .absent_through = call_.request.ids_absent_through,
                                       .storing_shard = shard.record.shard.id,
                                       .may_precede_loss = may_precede_loss(call_.request, shard.record)});
}

bool CheckedAppend::has_known_original() const {
  return std::ranges::any_of(id_check_.get_ids(), [](const CheckedId& id) { return id.original.has_value(); });
}

bool CheckedAppend::is_check_current(const StoredShard& shard, Timestamp partition_clock) const {
  // Each keeper stamp raises the partition clock by one nanosecond.
  const Timestamp max_timestamp = shard.record.get_window_end(partition_clock) + Duration(events_.size());
  return id_check_failure_ || partition_clock > call_.request.deadline || id_check_.may_store_ids(shard, max_timestamp);
}

IdStep CheckedAppend::repeat_id_check(const StoredShard& shard) {
  bound_lead_ = std::min(2 * bound_lead_, kMaxBoundLead);
  return start_id_check(shard);
}

bool CheckedAppend::has_supplied_timestamp() const {
  return std::ranges::any_of(events_, [](const EventView& event) { return event.timestamp != kUnstamped; });
}

// An append with the original's content is a retry, which frees no id.
std::optional<Timestamp> CheckedAppend::find_conflict_time(size_t index) const {
  const std::optional<IdRecord>& original = id_check_.get_ids()[index].original;
  if (!original || original->content_checksum == compute_content_checksum(events_[index])) return std::nullopt;
  return original->timestamp;
}

std::optional<Timestamp> CheckedAppend::find_unchecked_original() const {
  if (expired_through_) return std::nullopt;
  std::optional<Timestamp> oldest;
  for (size_t index = 0; index < events_.size(); ++index) {
    if (const auto timestamp = find_conflict_time(index)) oldest = std::min(oldest.value_or(*timestamp), *timestamp);
  }
  return oldest;
}

// The id floor rises no further than this append needs, so that the fewest replays and retries fail.
bool CheckedAppend::free_expired_ids(Timestamp cutoff) {
  Timestamp id_floor;
  for (size_t index = 0; index < events_.size(); ++index) {
    if (const auto timestamp = find_conflict_time(index); timestamp && *timestamp < cutoff)
      id_floor = std::max(id_floor, *timestamp + 1ns);
  }
  expired_through_ = id_floor;
  return id_floor != Timestamp();
}

Result<void> CheckedAppend::validate_id_horizon(const StoredShard& shard, Timestamp closed_through) const {
  const Timestamp expired_through = id_check_.get_min_id_horizon(shard);
  const Timestamp horizon = call_.request.id_horizon;
  if (horizon > closed_through)
    return make_error(ErrorCode::kUnavailable, "id_horizon={} is above closed_through={}", horizon, closed_through);
  const bool is_before_loss = may_precede_loss(call_.request, shard.record);
  const auto may_have_expired = [&](size_t index) {
    const IdRecord* original = find_original(shard, index);
    if (original == nullptr)
      return is_before_loss || !is_newer_than_published_ids(shard, id_check_.get_ids()[index].id_time);
    return original->content_checksum != compute_content_checksum(events_[index]);
  };
  if (horizon >= expired_through ||
      (horizon >= id_check_.get_expired_through() && !has_matching_index(events_.size(), may_have_expired)))
    return {};
  STORYLOG_COVER("keeper.id_horizon_expired");
  return make_error(ErrorCode::kUnavailable, "the operation ids of the events before {} have expired", expired_through);
}

const IdRecord* CheckedAppend::find_original(const StoredShard& shard, size_t index) const {
  return id_check_.find_original(shard, id_check_.get_ids()[index]);
}

bool CheckedAppend::needs_stamp(const StoredShard& shard, const EventRefusals& refusals) const {
  return has_matching_index(events_.size(), [&](size_t index) {
    return events_[index].timestamp == kUnstamped && !refusals.find_status(index) && is_new_event(shard, index);
  });
}

EventRefusals CheckedAppend::list_initial_refusals(const StoredShard& shard, bool accepts_claim_events) const {
  EventRefusals refusals(events_.size());
  // A release before 0.5.0 may have stored the event, so its retry is still a duplicate.
  const auto is_reserved = [&](size_t index) {
    if (accepts_claim_events || !can_affect_claim(events_[index])) return false;
    const IdRecord* original = find_original(shard, index);
    if (original == nullptr) return !id_check_failure_;
    return original->content_checksum != compute_content_checksum(events_[index]);
  };
  if (has_matching_index(events_.size(), is_reserved)) {
    refusals.refuse_claims({ErrorCode::kInvalidArgument,
                            "the kinds claim and claim-renewal, and operation ids of the form claim/HASH/NUMBER, are "
                            "reserved for the events of claims"},
                           is_reserved);
  }
  if (id_check_failure_)
    refusals.defer_events(*id_check_failure_, [&](size_t index) { return is_new_event(shard, index); });
  return refusals;
}

bool CheckedAppend::check_lost_ids(const StoredShard& shard, Timestamp partition_clock, EventRefusals& refusals) const {
  const ShardRecord& record = shard.record;
  const auto is_new = [&](size_t index) { return is_new_event(shard, index); };
  const bool is_before_loss = may_precede_loss(call_.request, record);
  const auto may_be_lost = [&](size_t index) {
    return (is_before_loss || id_check_.get_ids()[index].id_time - kMaxIdLead < record.lost_through) && is_new(index);
  };
  bool is_deferring = false;
  if (id_check_.may_miss_lost_events(shard)) {
    refusals.defer_events(make_unpublished_loss_rejection(), [&](size_t index) {
      if (is_deferring || !may_be_lost(index)) return is_deferring && is_new(index);
      // Under a lost registration, the original may be an intact event of another shard, so waiting does not suffice.
      const bool may_be_registered =
          record.shard.routes_by_writer && is_id_owner(record.shard) && !id_check_.get_ids()[index].is_generated;
      is_deferring = may_be_registered || !has_publication_wait_ended(record, partition_clock);
      return is_deferring;
    });
  }
  return is_deferring;
}

void CheckedAppend::defer_after_lost_original(const StoredShard& shard, EventRefusals& refusals) const {
  if (!call_.request.waits_for_reopening) return;
  const std::vector<CheckedId>& ids = id_check_.get_ids();
  const auto lost_id = std::ranges::find_if(
      ids, [](const CheckedId& id) { return id.original && id.original->content_checksum == kLostContentChecksum; });
  if (lost_id == ids.end()) return;
  const auto lost_index = static_cast<size_t>(lost_id - ids.begin());
  refusals.interrupt_sequence();
  refusals.defer_events(make_unavailable_rejection("an earlier event's id may belong to an unreadable range"),
                        [&](size_t index) { return index > lost_index && is_new_event(shard, index); });
}

AppendOutcome CheckedAppend::decide_outcome(const StoredShard& shard, size_t index, const AppendReply& bounds,
                                            Proposer& proposer) const {
  const auto horizon = call_.request.retry_horizons.find(static_cast<uint32_t>(index));
  const bool may_be_dropped = horizon != call_.request.retry_horizons.end() &&
                              resolve_retry_horizon(horizon->second, shard.record, id_check_.get_ids()[index],
                                                    events_[index]) < id_check_.get_min_id_horizon(shard);
  if (const IdRecord* original = find_original(shard, index)) {
    if (original->content_checksum == kLostContentChecksum)
      return {AppendStatus::kOriginalLost, 1, original->timestamp};
    const bool has_same_content = original->content_checksum == compute_content_checksum(events_[index]);
    if (has_same_content || !may_be_dropped)
      return {has_same_content ? AppendStatus::kDuplicate : AppendStatus::kConflict, 1, original->timestamp};
  }
  if (may_be_dropped) return {AppendStatus::kIdExpired};
  if (bounds.cluster_time > call_.request.deadline) return {AppendStatus::kDeadlinePassed};
  EventView stored_event = events_[index];
  if (stored_event.timestamp == kUnstamped) {
    stored_event.timestamp = proposer.allocate_stamp();
    STORYLOG_CHECK(stored_event.timestamp >= std::max(bounds.window_start, shard.record.min_stamp), "stamp={}",
                   stored_event.timestamp);
  } else if (stored_event.timestamp < bounds.window_start) {
    return {AppendStatus::kTimestampTooEarly};
  } else if (stored_event.timestamp > bounds.window_end) {
    return {AppendStatus::kTimestampTooLate};
  }
  shard.ids->reserve_id(make_id_entry(stored_event, id_check_.get_ids()[index].fingerprint));
  return {AppendStatus::kStored, 1, stored_event.timestamp};
}

CheckedAppend::Decision CheckedAppend::store_events(const StoredShard& shard, Timestamp partition_clock,
                                                    const EventRefusals& refusals, Proposer& proposer) const {
  Decision decision;
  refusals.copy_causes(decision.reply);
  decision.reply.window_start = proposer.find_shard(call_.request.shard)->get_window_start(partition_clock);
  decision.reply.window_end = proposer.get_max_supplied_timestamp(shard.record, partition_clock);
  decision.reply.cluster_time = partition_clock;
  decision.reply.lost_through = id_check_.get_lost_through(shard);

  EventSectionBuilder sections(call_, has_supplied_timestamp(), proposer);
  const IdTable& ids = shard.ids->get_table();
  Timestamp future_id_time;
  Duration id_lead{};
  for (size_t index = 0; index < events_.size(); ++index) {
    const Timestamp id_time = id_check_.get_ids()[index].id_time;
    const std::optional<AppendStatus> refusal = refusals.find_status(index);
    const AppendOutcome outcome =
        refusal ? AppendOutcome{*refusal} : decide_outcome(shard, index, decision.reply, proposer);
    add_outcome(decision.reply.outcomes, outcome);
    if (outcome.status == AppendStatus::kStored) {
      ++decision.stored_count;
      decision.stored_bytes += events_[index].get_record_size();
      sections.add_event(events_[index], ids.get_entry(ids.get_end_sequence() - 1));
      if (id_time > outcome.timestamp + kMaxIdLead) {
        future_id_time = std::max(future_id_time, id_time);
        id_lead = std::max(id_lead, id_time - outcome.timestamp);
      }
    } else {
      sections.skip_event(events_[index]);
    }
  }
  sections.propose_section();
  if (decision.stored_count > 0)
    proposer.raise_id_times(shard, future_id_time, id_check_.get_min_id_horizon(shard), id_lead);
  return decision;
}

}  // namespace storylog::keeper
