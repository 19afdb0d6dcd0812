#include "keeper/append/checked_append.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"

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

// Returns whether a generated id is too new for any event below the trim point. This needs no filter, so such
// appends do not depend on the mergers after a handoff or a restart.
bool is_newer_than_published_ids(const StoredShard& shard, Timestamp id_time) {
  return id_time > shard.record.highest_future_id_time && id_time - kMaxIdLead >= shard.ids->get_trim_point();
}

// Logs what later duplicate checks must know about the events in the same entry.
void raise_id_times(Proposer& proposer, const StoredShard& shard, Timestamp future_id_time, Timestamp expired_through) {
  const ShardRecord& proposed = *proposer.find_shard(shard.record.shard.id);
  if (future_id_time <= proposed.highest_future_id_time && expired_through <= proposed.ids_expired_through) return;
  ShardRecord record = proposed;
  record.highest_future_id_time = std::max(record.highest_future_id_time, future_id_time);
  record.ids_expired_through = std::max(record.ids_expired_through, expired_through);
  shard.ids->raise_expired_through(expired_through);
  proposer.update_shard(std::move(record));
}

}  // namespace

Result<void> CheckedAppend::validate_events(const StoredShard& shard) {
  const HashRange hash_range = shard.record.shard.hash_range;
  events_.reserve(call_.event_count);
  for (const EventView event : EventRecords(call_.records.view())) {
    if (auto valid = validate_event(event); !valid) {
      return make_error(ErrorCode::kInvalidArgument, "event {}: {}", events_.size(), valid.error().message);
    }
    const IdFingerprint fingerprint = compute_id_fingerprint(event.operation_id);
    if (!hash_range.contains(get_routing_hash(fingerprint))) {
      return make_error(ErrorCode::kInvalidArgument, "event {}: routing hash {} is outside [{}, {}] of shard={}",
                        events_.size(), get_routing_hash(fingerprint), hash_range.first, hash_range.last,
                        shard.record.shard.id);
    }
    shard.ids->get_table().prefetch_bucket(fingerprint);
    events_.push_back({event, fingerprint});
  }
  return {};
}

std::vector<std::string> CheckedAppend::start_duplicate_check(const StoredShard& shard, Timestamp partition_clock) {
  checked_through_ = std::max(shard.record.get_closed_through(partition_clock), shard.ids->get_trim_point());
  PublishedIds& published_ids = shard.ids->get_published_ids(shard.record.shard.id);
  const Timestamp absent_through = call_.request.ids_absent_through;
  const bool may_be_published = absent_through == Timestamp() || absent_through < shard.ids->get_trim_point();
  std::vector<std::string> lookup_ids;
  for (size_t index = 0; index < events_.size(); ++index) {
    CheckedEvent& event = events_[index];
    event.id_time = parse_generated_id(event.view.operation_id).value_or(GeneratedId{}).time;
    event.original.reset();
    if (const IdRecord* original = find_unexpired_id(shard, event.fingerprint)) {
      event.original = *original;
    } else if (may_be_published && !is_newer_than_published_ids(shard, event.id_time) &&
               published_ids.may_contain(event.view.operation_id, event.fingerprint, get_expired_through())) {
      lookup_indexes_.push_back(index);
      lookup_ids.emplace_back(event.view.operation_id);
    }
  }
  return lookup_ids;
}

void CheckedAppend::finish_lookup(const Result<std::vector<std::optional<IdRecord>>>& originals) {
  if (originals) {
    STORYLOG_CHECK(originals->size() == lookup_indexes_.size());
    for (size_t index = 0; index < originals->size(); ++index) {
      events_[lookup_indexes_[index]].original = (*originals)[index];
    }
  } else {
    STORYLOG_COVER("keeper.id_lookup_failed");
    lookup_result_ = make_error(ErrorCode::kUnavailable, "cannot check operation ids against published events: {}",
                                originals.error().message);
  }
  lookup_indexes_.clear();
}

std::optional<Timestamp> CheckedAppend::find_unchecked_original() const {
  if (expired_through_ || !lookup_result_) return std::nullopt;
  std::optional<Timestamp> oldest;
  for (const CheckedEvent& event : events_) {
    if (event.original) oldest = std::min(oldest.value_or(Timestamp::max()), event.original->timestamp);
  }
  return oldest;
}

bool CheckedAppend::finish_expiry_check(const Result<ExpiryStatus>& status) {
  is_checking_expiry_ = false;
  expired_through_ = status ? status->expired_through : Timestamp();
  if (!status) {
    lookup_result_ = make_error(ErrorCode::kUnavailable, "cannot reuse an operation id: {}", status.error().message);
  }
  return expired_through_ != Timestamp();
}

Result<void> CheckedAppend::confirm_duplicate_check(const StoredShard& shard) const {
  PublishedIds& published_ids = shard.ids->get_published_ids(shard.record.shard.id);
  const auto may_be_trimmed = [&](const CheckedEvent& event) {
    return !event.original && published_ids.may_contain(event.view.operation_id, event.fingerprint, checked_through_);
  };
  if (std::ranges::none_of(events_, may_be_trimmed)) return lookup_result_;
  STORYLOG_COVER("keeper.duplicate_check_outdated");
  return Error{ErrorCode::kUnavailable, "the story was trimmed past the start of the request's duplicate check"};
}

Timestamp CheckedAppend::get_min_id_horizon(const StoredShard& shard) const {
  return std::max({get_expired_through(), shard.ids->get_expired_through(),
                   shard.ids->get_published_ids(shard.record.shard.id).get_expired_through()});
}

Result<void> CheckedAppend::validate_id_horizon(const StoredShard& shard, Timestamp closed_through) const {
  const Timestamp expired_through = get_min_id_horizon(shard);
  const Timestamp horizon = call_.request.id_horizon;
  if (horizon > closed_through)
    return make_error(ErrorCode::kUnavailable, "id_horizon={} is above closed_through={}", horizon, closed_through);
  const auto may_have_expired = [&](const CheckedEvent& event) {
    const IdRecord* original = find_original(shard, event);
    if (original == nullptr) return !is_newer_than_published_ids(shard, event.id_time);
    return original->content_checksum != compute_content_checksum(event.view);
  };
  if (horizon >= expired_through ||
      (horizon >= get_expired_through() && std::ranges::none_of(events_, may_have_expired)))
    return {};
  STORYLOG_COVER("keeper.id_horizon_expired");
  return make_error(ErrorCode::kUnavailable, "the operation ids of the events before {} have expired", expired_through);
}

const IdRecord* CheckedAppend::find_unexpired_id(const StoredShard& shard, IdFingerprint fingerprint) const {
  const IdRecord* record = shard.ids->get_table().find_id(fingerprint);
  return record != nullptr && record->timestamp >= get_expired_through() ? record : nullptr;
}

const IdRecord* CheckedAppend::find_original(const StoredShard& shard, const CheckedEvent& event) const {
  return event.original ? &*event.original : find_unexpired_id(shard, event.fingerprint);
}

bool CheckedAppend::has_new_event(const StoredShard& shard) const {
  return std::ranges::any_of(events_, [&](const auto& event) { return find_original(shard, event) == nullptr; });
}

bool CheckedAppend::needs_stamp(const StoredShard& shard) const {
  return std::ranges::any_of(events_, [&](const CheckedEvent& event) {
    return event.view.timestamp == kUnstamped && find_original(shard, event) == nullptr;
  });
}

Result<void> CheckedAppend::check_lost_ids(const StoredShard& shard, Timestamp partition_clock) const {
  // Mergers have long dropped what they read before the loss by then, and a cluster may have none.
  constexpr Duration kMaxPublicationWait = 30s;
  const ShardRecord& record = shard.record;
  if (record.lost_through <= std::min(record.trimmed_through, record.accepted_loss_through)) return {};
  for (const CheckedEvent& event : events_) {
    if (event.id_time - kMaxIdLead >= record.lost_through || find_original(shard, event) != nullptr) continue;
    if (record.trimmed_through < record.lost_through && partition_clock < record.lost_through + kMaxPublicationWait)
      return Error{ErrorCode::kUnavailable, "the mergers have not recorded the story's lost range yet"};
    if (event.view.kind == kClaimKind && record.accepted_loss_through < record.lost_through) {
      return make_error(ErrorCode::kDataLoss,
                        "story {0} has lost events before {1}, so this claim may have been won already; to allow new "
                        "claims anyway, run `storylog story accept-loss {0}`",
                        record.story.path, record.lost_through);
    }
  }
  return {};
}

AppendOutcome CheckedAppend::decide_outcome(const StoredShard& shard, const CheckedEvent& event,
                                            const AppendReply& bounds, Proposer& proposer) const {
  if (const IdRecord* original = find_original(shard, event)) {
    if (original->content_checksum == kLostContentChecksum)
      return {AppendStatus::kOriginalLost, 1, original->timestamp};
    const bool has_same_content = original->content_checksum == compute_content_checksum(event.view);
    return {has_same_content ? AppendStatus::kDuplicate : AppendStatus::kConflict, 1, original->timestamp};
  }
  if (bounds.cluster_time > call_.request.deadline) return {AppendStatus::kDeadlinePassed};
  EventView stored_event = event.view;
  if (stored_event.timestamp == kUnstamped) {
    stored_event.timestamp = proposer.allocate_stamp();
    STORYLOG_CHECK(stored_event.timestamp >= std::max(bounds.window_start, shard.record.min_stamp), "stamp={}",
                   stored_event.timestamp);
  } else if (stored_event.timestamp < bounds.window_start) {
    return {AppendStatus::kTimestampTooEarly};
  } else if (stored_event.timestamp > bounds.window_end) {
    return {AppendStatus::kTimestampTooLate};
  }
  shard.ids->reserve_id(make_id_entry(stored_event, event.fingerprint));
  return {AppendStatus::kStored, 1, stored_event.timestamp};
}

// A digest lacks the operation id, which the index needs for an event that is not later than all others.
bool CheckedAppend::can_store_frames(const ShardRecord& proposed_record, const AppendReply& reply) const {
  return !call_.record_frames.empty() && reply.outcomes.front().timestamp > proposed_record.highest_timestamp &&
         std::ranges::all_of(events_, [](const CheckedEvent& event) { return event.view.timestamp == kUnstamped; });
}

SharedBytes CheckedAppend::encode_with_digests(const StoredShard& shard) const {
  STORYLOG_COVER("keeper.frames_stored");
  const IdTable& ids = shard.ids->get_table();
  std::vector<EventDigest> digests;
  digests.reserve(events_.size());
  for (size_t index = 0; index < events_.size(); ++index) {
    const EventView& event = events_[index].view;
    const IdEntry reservation = ids.get_entry(ids.get_end_sequence() - events_.size() + index);
    digests.push_back({.fingerprint = reservation.record.fingerprint,
                       .content_checksum = reservation.record.content_checksum,
                       .record_size = static_cast<uint32_t>(event.get_record_size()),
                       .frame_index = static_cast<uint8_t>(call_.frame_indexes[index]),
                       .needs_id_record = reservation.needs_id_record ? 1U : 0U,
                       .kind_hash = compute_field_hash(event.kind),
                       .run_id_hash = compute_field_hash(event.run_id)});
  }
  return SharedBytes(encode_compressed_events(digests, call_.record_frames.view()));
}

CheckedAppend::Decision CheckedAppend::store_events(const StoredShard& shard, Timestamp partition_clock,
                                                    Proposer& proposer) const {
  Decision decision;
  decision.reply.window_start = shard.record.get_closed_through(partition_clock);
  decision.reply.window_end = partition_clock + shard.record.story.acceptance_window;
  decision.reply.cluster_time = partition_clock;

  // Each run of consecutive accepted records becomes one section, which refers to the request's bytes.
  size_t run_offset = 0;
  size_t run_bytes = 0;
  Timestamp highest_timestamp;
  Timestamp future_id_time;
  const auto propose_run = [&] {
    if (run_bytes == 0) return;
    const ShardId shard_id = shard.record.shard.id;
    if (run_bytes == call_.records.size() && can_store_frames(*proposer.find_shard(shard_id), decision.reply)) {
      proposer.add_events(shard_id, SectionType::kCompressedEvents, encode_with_digests(shard), highest_timestamp);
    } else {
      proposer.add_events(shard_id, SectionType::kEvents, call_.records.substr(run_offset, run_bytes),
                          highest_timestamp);
    }
    decision.stored_bytes += run_bytes;
  };
  for (const CheckedEvent& event : events_) {
    const AppendOutcome outcome = decide_outcome(shard, event, decision.reply, proposer);
    add_outcome(decision.reply.outcomes, outcome);
    if (outcome.status == AppendStatus::kStored) {
      ++decision.stored_count;
      run_bytes += event.view.get_record_size();
      highest_timestamp = std::max(highest_timestamp, outcome.timestamp);
      if (event.id_time > outcome.timestamp + kMaxIdLead) future_id_time = std::max(future_id_time, event.id_time);
    } else {
      propose_run();
      run_offset += std::exchange(run_bytes, 0) + event.view.get_record_size();
    }
  }
  propose_run();
  if (decision.stored_count > 0) raise_id_times(proposer, shard, future_id_time, get_min_id_horizon(shard));
  return decision;
}

}  // namespace storylog::keeper
