#include "keeper/shards/shard_commands.h"

#include <set>

#include "core/coverage.h"
#include "core/names.h"
#include "keeper/rejections.h"
#include "keeper/shards/shard_restoration.h"
#include "keeper/shards/window_widening.h"
#include "schema/protocol/claim_messages.h"
#include "schema/registration_messages.h"
#include "schema/shard_coverage.h"

namespace storylog::keeper {
namespace {

Result<void> validate_new_shard(const StoryDescriptor& story, const ShardDescriptor& shard) {
  constexpr size_t kMaxPathBytes = 2 * kMaxNameBytes + 1;
  constexpr Duration kMaxWindow = 365 * 24h;
  if (!story.id || !shard.id || shard.hash_range.first > shard.hash_range.last || story.path.size() > kMaxPathBytes ||
      story.acceptance_window < 0ns || story.acceptance_window > kMaxWindow || story.created_at < Timestamp()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid descriptor: story={} path_bytes={} acceptance_window_ns={} created_at_ns={} shard={} "
                      "hash_range=[{}, {}]",
                      story.id, story.path.size(), story.acceptance_window.count(), get_nanoseconds(story.created_at),
                      shard.id, shard.hash_range.first, shard.hash_range.last);
  }
  return {};
}

// Checks that `parts` are distinct shards, other than `whole`, that cover its hash range exactly and in order.
Result<void> validate_parts(const ShardDescriptor& whole, const std::vector<ShardDescriptor>& parts) {
  std::set<ShardId> used_ids = {ShardId(), whole.id};
  for (const ShardDescriptor& part : parts) used_ids.insert(part.id);
  if (whole.id && used_ids.size() == parts.size() + 2 && covers_hash_range(parts, whole.hash_range)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} shards with distinct ids must cover [{}, {}] of shard={} in order",
                    parts.size(), whole.hash_range.first, whole.hash_range.last, whole.id);
}

// Only a shard with the whole hash range has all ids, so only its successors can start to route by writer.
Result<void> validate_routing(const ShardDescriptor& source, const ShardDescriptor& successor) {
  if (source.routes_by_writer == successor.routes_by_writer ||
      (successor.routes_by_writer && source.hash_range == HashRange()))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "shard={} must have routes_by_writer={} like its source shard={}",
                    successor.id, source.routes_by_writer, source.id);
}

Result<void> validate_count(std::string_view element_name, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument, "request has {} {}; the limit is {}", count, element_name, max_count);
}

// Starts to load the filters that `successor`, which may be null, will need once it opens. Returns whether they are
// being loaded.
bool preload_filters(const StoredShard* successor, bool has_chosen_ids) {
  if (successor == nullptr || successor->record.state != ShardState::kImporting) return false;
  const ShardDescriptor& shard = successor->record.shard;
  if (shard.routes_by_writer && !is_id_owner(shard)) return false;
  PublishedIds& published_ids = successor->ids->get_published_ids(shard.id);
  if (has_chosen_ids) published_ids.keep_filters();
  return published_ids.is_loading_filters();
}

}  // namespace

Result<ResolveNowReply> ShardCommands::execute_request(const ResolveNowRequest& request) const {
  const ShardRecord* record = proposer_.find_shard(request.shard);
  if (record == nullptr || record->state == ShardState::kImporting) {
    return ResolveNowReply{make_not_open_rejection(request.shard)};
  }
  // A deleted shard has no successor to answer for its last stamps, which lie above its handoff time.
  if (record->has_ended()) return ResolveNowReply{.rejection = make_ended_rejection(*record), .now = record->min_stamp};
  ResolveNowReply reply{.now = std::max(partition_.log.advance_clock() + 1ns, record->min_stamp),
                        .cluster_time = partition_.keeper.node.clock.get_time(),
                        .index = partition_.log.get_next_index()};
  for (const ShardId shard : request.other_shards) {
    record = proposer_.find_shard(shard);
    if (record != nullptr && record->is_open()) {
      reply.now = std::max(reply.now, record->min_stamp);
    } else {
      reply.unresolved_shards.push_back(shard);
    }
  }
  return reply;
}

ShardDescription ShardCommands::describe_shard(const ShardRecord& record) const {
  ShardDescription description{.story = record.story,
                               .shard = record.shard,
                               .state = record.state,
                               .end = record.get_end(),
                               .closed_through = record.get_closed_through(partition_.state.get_clock()),
                               .trimmed_through = record.trimmed_through,
                               .highest_timestamp = record.highest_timestamp,
                               .oldest_timestamp = record.highest_timestamp,
                               .predecessors = record.predecessors,
                               .min_stamp = record.min_stamp};
  const StoredShard* shard = partition_.state.find_shard(record.shard.id);
  if (shard == nullptr) return description;
  const StoryPosition trim_position{record.trimmed_through};
  const HashedFilter no_filter{EventFilter()};
  if (const auto oldest_timestamp = shard->index.find_first_match({trim_position, Timestamp::max(), no_filter})) {
    description.oldest_timestamp = *oldest_timestamp;
    description.event_count = shard->index.get_event_count();
    description.size_bytes = shard->index.get_record_bytes();
  }
  // Appends wait for the publication of a lost range, so it is due at once.
  if (record.lost_range.end > record.trimmed_through) {
    if (record.lost_through > record.trimmed_through) description.oldest_timestamp = record.story.created_at;
    description.lost_range = record.lost_range;
  }
  return description;
}

Result<DescribeShardReply> ShardCommands::execute_request(const DescribeShardRequest& request) const {
  const ShardRecord* record = proposer_.find_shard(request.shard);
  if (record == nullptr) return DescribeShardReply{make_not_open_rejection(request.shard)};
  DescribeShardReply reply{.description = describe_shard(*record)};
  if (const StoredShard* shard = partition_.state.find_shard(request.shard); shard != nullptr && request.counted_from)
    reply.totals = shard->index.count_events_from(std::max(*request.counted_from, record->trimmed_through));
  return reply;
}

Result<ListUnpublishedShardsReply> ShardCommands::execute_request(const ListUnpublishedShardsRequest& request) const {
  const std::set<ShardId>& shards = partition_.state.get_unpublished_shards();
  ListUnpublishedShardsReply reply;
  auto shard = shards.upper_bound(request.start_after);
  for (; shard != shards.end() && reply.shards.size() < kMaxListedShardCount; ++shard) {
    ShardRecord record = partition_.state.find_shard(*shard)->record;
    record.highest_timestamp = record.get_highest_id_time();
    reply.shards.push_back(describe_shard(record));
  }
  reply.has_more = shard != shards.end();
  return reply;
}

Result<ShardRecord> ShardCommands::copy_record(ShardId shard) const {
  if (const ShardRecord* record = proposer_.find_shard(shard)) return *record;
  return make_error(ErrorCode::kExpired, "partition={} has removed shard={}, or never had it", partition_.id, shard);
}

std::optional<Rejection> ShardCommands::check_repaired() const {
  if (!partition_.log.get_unrepaired_epoch()) return std::nullopt;
  return make_unavailable_rejection(fmt::format("the shards of partition={} are being restored", partition_.id));
}

std::optional<Rejection> ShardCommands::check_table_space() const {
  if (proposer_.can_add_shard()) return std::nullopt;
  return make_overload_rejection(fmt::format("the shard table of partition={} is full with {} shards", partition_.id,
                                             partition_.state.get_shards().size()),
                                 1s);
}

// The successor of a handoff is not checked, because its source has already stopped accepting events.
std::optional<Rejection> ShardCommands::check_table_share(const StoryDescriptor& story) const {
  const std::string_view chronicle = get_chronicle_name(story.path);
  if (!proposer_.has_excess_ended_shards(chronicle)) return std::nullopt;
  return make_overload_rejection(
      fmt::format("the deleted and resharded stories of chronicle {:?} fill its share of the shard table of "
                  "partition={}; each frees its part after {}",
                  chronicle, partition_.id, partition_.keeper.options.tombstone_retention),
      1s);
}

std::optional<Rejection> ShardCommands::check_new_shard(Timestamp deadline) const {
  // A request that outlived the shard's tombstone would open the shard a second time, without its events.
  deadline -= std::max<Duration>(kShardOpenTimeout - partition_.keeper.options.tombstone_retention / 2, 0s);
  if (partition_.log.advance_clock() <= deadline) return check_table_space();
  return make_unavailable_rejection(fmt::format("the deadline {} for opening the shard has passed", deadline));
}

Result<ControlReply> ShardCommands::execute_request(const CreateShardRequest& request) {
  if (auto rejection = check_repaired()) return ControlReply{std::move(rejection)};
  if (auto valid = validate_new_shard(request.story, request.shard); !valid) return valid.error();
  if (proposer_.find_shard(request.shard.id) != nullptr) return ControlReply();
  if (auto rejection = check_new_shard(request.deadline)) return ControlReply{std::move(rejection)};
  if (auto rejection = check_table_share(request.story)) return ControlReply{std::move(rejection)};
  proposer_.update_shard({.story = request.story,
                          .shard = request.shard,
                          .state = ShardState::kOpen,
                          .floor = request.story.created_at,
                          .min_stamp = request.story.created_at,
                          .min_retention = request.min_retention,
                          .claims = is_id_owner(request.shard) ? std::optional(ClaimSummary()) : std::nullopt});
  return ControlReply();
}

std::optional<Rejection> ShardCommands::check_source(const ShardRecord& source,
                                                     const std::vector<ShardDescriptor>& successors) const {
  if (source.successors == successors && !source.is_suspended) return std::nullopt;
  if (source.has_ended()) return make_ended_rejection(source);
  if (source.state == ShardState::kHandingOff) {
    return make_unavailable_rejection(fmt::format("shard={} is being handed off to other successors", source.shard.id));
  }
  const StoredShard* committed_shard = partition_.state.find_shard(source.shard.id);
  if (committed_shard == nullptr || !committed_shard->record.is_open()) return make_not_open_rejection(source.shard.id);
  if (auto rejection = check_table_share(source.story)) return rejection;
  return check_table_space();
}

Result<ControlReply> ShardCommands::execute_request(const HandOffShardRequest& request) {
  if (auto rejection = check_repaired()) return ControlReply{std::move(rejection)};
  if (auto valid = validate_count("successors", request.successors.size(), kMaxHandoffShardCount); !valid) {
    return valid.error();
  }
  Result<ShardRecord> record = copy_record(request.shard);
  if (!record) return record.error();
  if (auto valid = validate_parts(record->shard, request.successors); !valid) return valid.error();
  for (const ShardDescriptor& successor : request.successors) {
    if (auto valid = validate_routing(record->shard, successor); !valid) return valid.error();
  }
  if (auto rejection = check_source(*record, request.successors)) return ControlReply{std::move(rejection)};
  if (record->state == ShardState::kOpen) {
    record->state = ShardState::kHandingOff;
    record->successors = request.successors;
    proposer_.update_shard(std::move(*record));
  }
  return ControlReply();
}

std::string ShardCommands::admit_ids(std::string_view story_path, size_t id_count) {
  if (const std::string* cause = partition_.back_pressure.find_cause(story_path)) return *cause;
  IndexGrowthLimiter& limiter = partition_.index_growth;
  return !limiter.is_active() || limiter.admit_ids(story_path, id_count) ? "" : limiter.describe_limit(story_path);
}

void ShardCommands::import_ids(const std::vector<IdEntry>& entries, const StoredShard& shard, ShardRecord& record) {
  const IdTable& table = shard.ids->get_table();
  for (const IdEntry& entry : entries) table.prefetch_bucket(entry.record.fingerprint);
  std::string new_entries;
  for (const IdEntry& entry : entries) {
    // This keeps the log entries with the ids until their events are published.
    record.highest_timestamp = std::max(record.highest_timestamp, entry.record.timestamp);
    // The id is known if the request is a retry, or if its hash range was in this partition before. An earlier
    // record of it belongs to an expired event.
    const IdRecord* known_record = table.find_id(entry.record.fingerprint);
    if (known_record != nullptr && known_record->timestamp >= entry.record.timestamp) continue;
    shard.ids->reserve_id(entry);
    append_id_entry(new_entries, entry);
  }
  if (!new_entries.empty()) proposer_.add_imported_ids(record.shard.id, std::move(new_entries));
}

void ShardCommands::import_registration(RegisteredIds ids, const StoredShard& shard, ShardRecord& record) {
  const Timestamp bound = ids.registration.range.end;
  record.highest_bound = std::max(record.highest_bound, bound);
  // The registration with the highest bound is the valid one, and must remain the newest in the table.
  std::erase_if(ids.fingerprints, [&](IdFingerprint fingerprint) {
    const IdRecord* known_record = shard.ids->get_table().find_entries(fingerprint).registration;
    return known_record != nullptr && known_record->timestamp >= bound;
  });
  if (!ids.fingerprints.empty()) proposer_.add_registration(shard, ids);
}

Result<TransferShardReply> ShardCommands::execute_request(const TransferShardRequest& request) {
  if (auto rejection = check_repaired()) return TransferShardReply{std::move(rejection)};
  if (auto valid = validate_new_shard(request.story, request.shard); !valid) return valid.error();
  const Result<std::vector<IdEntry>> entries = parse_id_entries(request.ids);
  if (!entries) return entries.error();
  size_t id_count = entries->size();
  std::vector<RegisteredIds> registrations;
  for (const std::string& body : request.registrations) {
    Result<RegisteredIds> ids = parse_registration(body);
    if (!ids) return Error{ErrorCode::kInvalidArgument, ids.error().message};
    id_count += ids->fingerprints.size();
    registrations.push_back(std::move(*ids));
  }
  if (auto valid = validate_count("ids", id_count, kMaxTransferredIdCount); !valid) return valid.error();

  ShardRecord record{request.story, request.shard};
  if (const ShardRecord* existing_record = proposer_.find_shard(request.shard.id)) {
    if (existing_record->state != ShardState::kImporting) return TransferShardReply();
    // The lost entries may have imported ids, so the source starts again.
    if (existing_record->is_suspended && !request.is_first)
      return make_error(ErrorCode::kNotFound, "partition={} lost ids of shard={}", partition_.id, request.shard.id);
    record = *existing_record;
    record.is_suspended = false;
  } else if (!request.is_first) {
    return make_error(ErrorCode::kNotFound, "partition={} has no importing shard={}", partition_.id, request.shard.id);
  } else if (auto rejection = check_new_shard(request.deadline)) {
    return TransferShardReply{std::move(rejection)};
  }

  const StoredShard* shard = partition_.state.find_shard(request.shard.id);
  if (!entries->empty() || !registrations.empty()) {
    if (shard == nullptr) return TransferShardReply{make_not_open_rejection(request.shard.id)};
    if (std::string cause = request.is_deferrable ? admit_ids(record.story.path, id_count) : ""; !cause.empty())
      return TransferShardReply{.deferral_cause = std::move(cause)};
    import_ids(*entries, *shard, record);
    for (RegisteredIds& ids : registrations) import_registration(std::move(ids), *shard, record);
  }
  const bool has_chosen_ids = !registrations.empty() || std::ranges::any_of(*entries, &IdEntry::needs_id_record);
  const TransferShardReply reply{.is_loading_filters = preload_filters(shard, has_chosen_ids)};
  record.skipped_ids_through = std::max(record.skipped_ids_through, request.skipped_ids_through);
  if (request.inheritance) record.inherit_from(*request.inheritance);
  proposer_.update_shard(std::move(record));
  return reply;
}

Result<ControlReply> ShardCommands::execute_request(const JoinShardsRequest& request) {
  if (auto rejection = check_repaired()) return ControlReply{std::move(rejection)};
  if (auto valid = validate_count("sources", request.sources.size(), kMaxHandoffShardCount); !valid) {
    return valid.error();
  }
  std::vector<ShardRecord> sources;
  std::vector<ShardDescriptor> descriptors;
  for (const ShardId shard : request.sources) {
    Result<ShardRecord> source = copy_record(shard);
    if (!source) return source.error();
    if (auto rejection = check_source(*source, {request.successor})) return ControlReply{std::move(rejection)};
    if (auto valid = validate_routing(source->shard, request.successor); !valid) return valid.error();
    descriptors.push_back(source->shard);
    sources.push_back(std::move(*source));
  }
  if (auto valid = validate_parts(request.successor, descriptors); !valid) return valid.error();
  if (sources.front().has_ended()) return ControlReply();

  ShardRecord successor{sources.front().story, request.successor};
  const bool can_be_joined = std::ranges::all_of(sources, [&](const ShardRecord& source) {
    return source.story.id == successor.story.id && source.state == ShardState::kOpen;
  });
  if (!can_be_joined || proposer_.find_shard(successor.shard.id) != nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "shard={} must be new, and its sources open shards of one story",
                      successor.shard.id);
  }
  STORYLOG_COVER("keeper.shards_merged");
  // Readers may have been told that any source is closed through its own floor, so the highest one applies.
  const Timestamp partition_clock = partition_.log.advance_clock();
  for (ShardRecord& source : sources) {
    source.successors = {request.successor};
    source.end_at(partition_clock, ShardState::kEnded);
    successor.inherit_from(source.get_inheritance());
    proposer_.update_shard(std::move(source));
  }
  proposer_.update_shard(std::move(successor));
  return ControlReply();
}

Result<DescribeShardReply> ShardCommands::execute_request(const EndShardRequest& request) {
  if (auto rejection = check_repaired()) return DescribeShardReply{std::move(rejection)};
  Result<ShardRecord> record = copy_record(request.shard);
  if (!record) return record.error();
  // A repair restores no shard of a story whose catalog is deleted, but the story's tombstone needs the shard's end.
  if (record->is_suspended) {
    const Timestamp clock_limit = partition_.log.advance_clock() + partition_.keeper.node.clock.get_max_offset();
    record = restore_shard(&*record, {.story = record->story, .shard = record->shard, .state = ShardState::kEnded},
                           clock_limit);
    proposer_.update_shard(*record);
  }
  if (record->state == ShardState::kImporting) return DescribeShardReply{make_not_open_rejection(request.shard)};
  if (record->is_open()) {
    if (record->state == ShardState::kHandingOff) STORYLOG_COVER("keeper.handoff_cancelled");
    record->successors.clear();
    record->end_at(partition_.log.advance_clock(), ShardState::kEnded);
    proposer_.update_shard(*record);
  }
  return DescribeShardReply{.description = describe_shard(*record)};
}

void ShardCommands::trim_shard(ShardId shard, const StoryWatermark& watermark) {
  const ShardRecord* current_record = proposer_.find_shard(shard);
  if (current_record == nullptr) return;
  if (watermark.is_deleted && current_record->is_open()) {
    std::ignore = execute_request(EndShardRequest{partition_.id, shard});
  }
  if (!current_record->has_unpublished_events()) return;
  ShardRecord record = *current_record;
  // The open part of the shard's own lost range is published long after the loss, and lacks no claim.
  const bool is_own_loss = record.shard.hash_range == HashRange() && record.predecessors.empty() &&
                           watermark.lost_through <= record.lost_range.end;
  // The ids that leave memory now may be those of a lost predecessor, which no merger will find.
  if (watermark.lost_through > record.lost_through && !is_own_loss) {
    record.lost_through = watermark.lost_through;
    record.highest_timestamp = std::max(record.highest_timestamp, record.lost_through - 1ns);
  }
  record.last_loss_at = std::max(record.last_loss_at, watermark.last_loss_at);
  // A merger may publish events of a lost log after the shard was restored.
  if (record.lost_through != Timestamp() && watermark.max_id_lead > record.max_id_lead)
    restore_id_lead(record, record.lost_through, watermark.max_id_lead);
  const bool is_trimmed = record.trim_through(watermark.is_deleted ? Timestamp::max() : watermark.published_through);
  const bool extends_wait = watermark.has_pending_lost_events && record.trimmed_through < record.lost_through;
  if (extends_wait) record.lost_events_pending_at = partition_.log.advance_clock();
  if (is_trimmed || extends_wait) proposer_.update_shard(std::move(record));
}

Result<ControlReply> ShardCommands::execute_request(const TrimStoriesRequest& request) {
  if (auto valid = validate_count("watermarks", request.watermarks.size(), kMaxListedShardCount); !valid) {
    return valid.error();
  }
  for (const StoryWatermark& watermark : request.watermarks) {
    const std::set<ShardId>* shards = partition_.state.find_story_shards(watermark.story);
    if (shards == nullptr) continue;
    for (const ShardId shard : *shards) {
      trim_shard(shard, watermark);
      proposer_.request_entry();
    }
  }
  return ControlReply();
}

Result<RestoreShardReply> ShardCommands::execute_request(const RestoreShardRequest& request) {
  if (auto valid = validate_new_shard(request.story, request.shard); !valid) return valid.error();
  const ShardRecord* record = proposer_.find_shard(request.shard.id);
  if (const Epoch epoch = partition_.log.get_unrepaired_epoch()) {
    if (request.unrepaired_epoch != epoch) return RestoreShardReply{check_repaired()};
    if (record == nullptr || record->is_suspended) {
      record != nullptr ? STORYLOG_COVER("keeper.suspended_shard_restored") : STORYLOG_COVER("keeper.shard_recreated");
      const Timestamp clock_limit = partition_.log.advance_clock() + partition_.keeper.node.clock.get_max_offset();
      proposer_.update_shard(restore_shard(record, request, clock_limit));
      record = proposer_.find_shard(request.shard.id);
    }
  }
  if (record == nullptr) return RestoreShardReply{.has_ended = true};
  if (!record->has_ended()) return RestoreShardReply();
  return RestoreShardReply{.has_ended = true, .inheritance = record->get_inheritance()};
}

Result<ControlReply> ShardCommands::execute_request(const AcceptShardLossRequest& request) {
  const ShardRecord* current_record = proposer_.find_shard(request.shard);
  if (current_record == nullptr || !current_record->is_open())
    return ControlReply{make_not_open_rejection(request.shard)};
  ShardRecord record = *current_record;
  const Timestamp max_loss_time = request.max_loss_time.value_or(Timestamp::max());
  if (record.last_loss_at > max_loss_time) {
    return make_error(ErrorCode::kOperationIdConflict, "story {} has a loss at {}, after the request to accept losses",
                      record.story.path, record.last_loss_at);
  }
  const Timestamp now = partition_.log.advance_clock();
  // The table may have been loaded from events that are lost now.
  const bool has_loss = request.may_have_lost_range || record.last_loss_at > record.loss_accepted_at;
  if (has_loss) record.remove_claim_summary();
  if (has_loss || record.lost_through > record.accepted_loss_through ||
      record.unreadable_ranges_found_at > record.loss_accepted_at ||
      (record.story.may_repeat_claims && record.accepted_loss_through == Timestamp())) {
    const Timestamp max_bound = now + partition_.keeper.node.clock.get_max_offset() + kMaxStampBoundLead;
    record.revoked_bounds_through = std::max(record.revoked_bounds_through, max_bound);
  }
  record.loss_accepted_at = std::max({record.loss_accepted_at, record.last_loss_at, std::min(now, max_loss_time)});
  // A lost range of another shard may reach this one only with a later watermark. See restore_shard for its end.
  record.accepted_loss_through =
      std::max(record.lost_through, record.get_window_end(record.loss_accepted_at) + kMaxBoundLead + 1ns);
  proposer_.update_shard(std::move(record));
  return ControlReply();
}

Result<ControlReply> ShardCommands::execute_request(const AnnounceSegmentLossRequest& request) {
  if (auto rejection = check_open(request.shard)) return ControlReply{std::move(rejection)};
  ShardRecord record = *proposer_.find_shard(request.shard);
  record.last_loss_at = std::max(record.last_loss_at, request.loss_time);
  record.remove_claim_summary();
  proposer_.update_shard(std::move(record));
  return ControlReply();
}

std::optional<Rejection> ShardCommands::check_open(ShardId shard) const {
  const ShardRecord* record = proposer_.find_shard(shard);
  if (record == nullptr || record->state == ShardState::kImporting) return make_not_open_rejection(shard);
  if (record->has_ended()) return make_ended_rejection(*record);
  return std::nullopt;
}

Result<ControlReply> ShardCommands::execute_request(const WidenShardWindowRequest& request) {
  if (auto rejection = check_open(request.shard)) return ControlReply{std::move(rejection)};
  widen_shard_window(partition_, proposer_, request.shard);
  return ControlReply();
}

Result<ControlReply> ShardCommands::execute_request(const LowerMinRetentionRequest& request) {
  if (auto rejection = check_open(request.shard)) return ControlReply{std::move(rejection)};
  ShardRecord record = *proposer_.find_shard(request.shard);
  record.min_retention = std::min(record.min_retention.value_or(kMinRetention), request.min_retention);
  proposer_.update_shard(std::move(record));
  return ControlReply();
}

}  // namespace storylog::keeper
