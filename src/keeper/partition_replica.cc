#include "keeper/partition_replica.h"

#include "client/session.h"
#include "core/coverage.h"
#include "core/names.h"
#include "keeper/state/entry_compaction.h"

namespace storylog::keeper {

PartitionReplica::Leadership::Leadership(PartitionContext& partition)
    : proposer(partition.log, partition.state, partition.keeper.options),
      appender(partition, proposer, load_meter),
      id_owner(partition, proposer),
      claims(partition, proposer, load_meter),
      commands(partition, proposer),
      handoffs(partition, proposer),
      early_requests(partition) {}

PartitionReplica::PartitionReplica(KeeperContext& keeper, PartitionId partition, ReplicatedLog& log,
                                   PublishedIdsFactory create_published_ids)
    : partition_{keeper, partition, log, PartitionState(std::move(create_published_ids))},
      route_watchers_(keeper.node.runtime, partition),
      reader_(partition_),
      feed_index_(partition_) {}

void PartitionReplica::apply_entry(const LogEntry& entry) {
  const Timestamp previous_clock = partition_.state.get_clock();
  Result<void> applied = partition_.state.apply_entry(entry, feed_index_);
  if (const ClusterVersion version = partition_.state.get_version();
      version > partition_.keeper.node.runtime.get_supported_versions().newest) {
    applied =
        make_error(ErrorCode::kIncompatibleVersion, "it has cluster_version={}, and needs a newer release", version);
  }
  if (!applied) {
    return partition_.keeper.node.runtime.terminate_process(
        make_error(ErrorCode::kUnavailable, "partition={} cannot apply the entry at index={}: {}", partition_.id,
                   entry.index, applied.error().message));
  }
  if (leadership_) {
    const Duration commit_latency = partition_.keeper.node.clock.get_time() - entry.clock;
    leadership_->load_meter.count_commit(commit_latency);
    partition_.keeper.append_scheduler.count_commit(commit_latency);
    partition_.keeper.tick_selector.count_commit(commit_latency);
  }
  reader_.handle_applied_entry(previous_clock);
  feed_index_.handle_applied_entry(reader_.get_close_delay());
  if (leadership_) leadership_->proposer.handle_applied_entry(entry.index);
  if (leadership_) leadership_->early_requests.handle_applied_entry();
  if (leadership_ && partition_.state.has_ended_shard()) {
    leadership_->appender.handle_shard_end();
    leadership_->id_owner.handle_shard_end();
    leadership_->claims.handle_shard_end();
  }
}

void PartitionReplica::start_leading() { leadership_ = std::make_unique<Leadership>(partition_); }

void PartitionReplica::stop_leading() {
  leadership_->proposer.fail_commit_callbacks();
  leadership_->appender.reject_waiting_appends(make_not_leader_rejection());
  leadership_->id_owner.reject_waiting_requests(make_not_leader_rejection());
  leadership_->claims.reject_waiting_requests(make_not_leader_rejection());
  leadership_->handoffs.fail_handoffs();
  leadership_->early_requests.reject_requests(make_not_leader_rejection());
  leadership_.reset();
  partition_.state.drop_reservations();
}

EntryContent PartitionReplica::make_loss_content() const {
  EntryBuilder builder;
  builder.add_section({SectionType::kLogLoss});
  return builder.take_content();
}

void PartitionReplica::handle_route_change() {
  route_watchers_.update_route(partition_.log.get_route());
  reader_.set_epoch(get_route().epoch);
  feed_index_.set_epoch(get_route().epoch);
  if (!get_route().keepers.empty()) partition_.keeper.session.update_route(get_route());
}

EntryContent PartitionReplica::compact_entry(const LogEntry& entry, RetainedEvents& retained) const {
  return keeper::compact_entry(partition_.state, entry, retained);
}

bool PartitionReplica::needs_compaction(const RetainedEvents& retained) const {
  return keeper::needs_compaction(partition_.state, retained);
}

void PartitionReplica::fail_requests() {
  if (leadership_) stop_leading();
  const Rejection rejection = make_wrong_keeper_rejection("the keeper no longer holds the partition", get_route());
  feed_index_.reject_feeds(rejection);
  route_watchers_.answer_all_watchers();
}

std::optional<std::string> PartitionReplica::find_stall_cause() const {
  constexpr Duration kMinStallDuration = 1s;
  const std::string* cause = partition_.back_pressure.find_common_cause();
  if (cause == nullptr || partition_.keeper.node.clock.get_time() - partition_.state.get_clock() < kMinStallDuration)
    return std::nullopt;
  return fmt::format("partition={} does not commit on {}: {}", partition_.id, partition_.keeper.node.self.name, *cause);
}

Rejection PartitionReplica::make_not_leader_rejection() const {
  if (std::optional<std::string> cause = find_stall_cause())
    return make_wrong_keeper_rejection(std::move(*cause), get_route());
  if (const Result<void> readable = partition_.log.check_readable(); !readable)
    return make_wrong_keeper_rejection(readable.error().message, get_route());
  return make_wrong_keeper_rejection(
      fmt::format("{} does not lead partition={}", partition_.keeper.node.self.name, partition_.id), get_route());
}

bool PartitionReplica::send_data_loss(const ReplyChannel& channel) const {
  const Result<void> readable = partition_.log.check_readable();
  if (leadership_ || readable || readable.error().code != ErrorCode::kDataLoss) return false;
  channel.send_error(readable.error());
  return true;
}

const NodeEndpoint* PartitionReplica::find_remote_leader() const {
  const PartitionRoute& route = get_route();
  const bool is_remote = route.member_count > 0 && route.keepers.front().name != partition_.keeper.node.self.name;
  return is_remote ? &route.keepers.front() : nullptr;
}

// An unknown shard is rejected here, because it could open while the call is queued.
bool PartitionReplica::authorize_append(const AppendCall& call) const {
  const StoredShard* shard = partition_.state.find_shard(call.request.shard);
  if (shard == nullptr) {
    send_rejection(call.responder,
                   leadership_ ? make_not_open_rejection(call.request.shard) : make_not_leader_rejection());
    return false;
  }
  const std::string& path = shard->record.story.path;
  if (is_registry_path(path)) {
    call.responder.send_error({ErrorCode::kPermissionDenied, "appending to a registry requires a node certificate"});
    return false;
  }
  return call.responder.require_right(Right::kWrite, path);
}

SharedDictionary PartitionReplica::find_dictionary(const AppendRequest& request) const {
  if (!leadership_) return nullptr;
  return leadership_->appender.get_dictionaries().find_dictionary(request.shard, request.dictionary_hash);
}

void PartitionReplica::handle_append(AppendCall call) {
  if (call.responder.get_rights() != nullptr && !authorize_append(call)) return;
  if (leadership_) {
    if (std::optional<std::string> cause = find_stall_cause())
      return send_rejection(call.responder, make_unavailable_rejection(std::move(*cause)));
    if (leadership_->early_requests.should_hold_request(call.request.shard)) {
      return leadership_->early_requests.hold_request(call.request.shard, call.records.size(), call.responder,
                                                      [this, call] { handle_append(call); });
    }
    return leadership_->appender.submit_append(std::move(call));
  }
  if (call.request.waits_for_reopening || !send_data_loss(call.responder))
    send_rejection(call.responder, make_not_leader_rejection());
}

template <typename Request>
bool PartitionReplica::try_hold_request(ShardId shard, Request& request,
                                        const Responder<typename Request::Reply>& responder) {
  if (!leadership_ || !leadership_->early_requests.should_hold_request(shard)) return false;
  const size_t size_bytes = serialize(request).size();
  leadership_->early_requests.hold_request(
      shard, size_bytes, responder,
      [this, request = std::move(request), responder] { handle_request(request, responder); });
  return true;
}

void PartitionReplica::handle_request(RegisterIdsRequest request, Responder<RegisterIdsReply> responder) {
  if (try_hold_request(request.owner.id, request, responder)) return;
  if (auto rejection = check_command_capacity()) return send_rejection(responder, std::move(*rejection));
  leadership_->id_owner.register_ids(std::move(request), std::move(responder));
}

void PartitionReplica::handle_request(const ResolveIdsRequest& request, const Responder<ResolveIdsReply>& responder) {
  if (!leadership_) return send_rejection(responder, make_not_leader_rejection());
  responder.send_reply(resolve_ids(partition_.state, request));
}

void PartitionReplica::handle_request(ReadShardRequest request, Responder<ReadShardReply> responder) {
  if (try_hold_request(request.shard, request, responder)) return;
  reader_.read_shard(std::move(request), std::move(responder));
}

void PartitionReplica::handle_request(const ResolveNowRequest& request, Responder<ResolveNowReply> responder) {
  const auto find_record = [this](ShardId shard) {
    if (leadership_) return leadership_->proposer.find_shard(shard);
    const StoredShard* stored_shard = partition_.state.find_shard(shard);
    return stored_shard == nullptr ? nullptr : &stored_shard->record;
  };
  const auto is_permitted = [&](ShardId shard) {
    const ShardRecord* record = find_record(shard);
    return record == nullptr || responder.require_right(Right::kRead, record->story.path);
  };
  if (!is_permitted(request.shard) || !std::ranges::all_of(request.other_shards, is_permitted)) return;
  handle_request<ResolveNowRequest>(request, std::move(responder));
}

// An unknown shard is rejected here, because the rights cannot be checked for it.
template <typename Request>
void PartitionReplica::handle_claim_request(Request request, Responder<typename Request::Reply> responder) {
  const StoredShard* shard = partition_.state.find_shard(request.shard);
  if (shard != nullptr) {
    const std::string& path = shard->record.story.path;
    if (std::is_same_v<Request, ChangeClaimRequest> && !responder.require_right(Right::kWrite, path)) return;
    if (!responder.require_right(Right::kRead, path)) return;
  }
  if (send_data_loss(responder)) return;
  if (auto rejection = check_command_capacity()) {
    if constexpr (std::is_same_v<Request, ChangeClaimRequest>) {
      if (rejection->reason == RejectionReason::kOverloaded) leadership_->claims.handle_shed_request(request);
    }
    return send_rejection(responder, std::move(*rejection));
  }
  if (shard == nullptr) return send_rejection(responder, make_not_open_rejection(request.shard));
  leadership_->claims.handle_request(std::move(request), std::move(responder));
}

void PartitionReplica::handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder) {
  handle_claim_request(std::move(request), std::move(responder));
}

void PartitionReplica::handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder) {
  handle_claim_request(std::move(request), std::move(responder));
}

// `open_from` never falls below the clock of an earlier entry, so an outdated state gives a lower floor.
void PartitionReplica::handle_request(const GetClaimFloorRequest& request,
                                      const Responder<GetClaimFloorReply>& responder) {
  const StoredShard* shard = partition_.state.find_shard(request.shard);
  if (shard != nullptr && shard->record.has_ended())
    return send_rejection(responder, make_ended_rejection(shard->record));
  if (shard == nullptr || !shard->record.is_open())
    return send_rejection(responder,
                          leadership_ ? make_not_open_rejection(request.shard) : make_not_leader_rejection());
  const ShardRecord& record = shard->record;
  Timestamp needed_from =
      record.claims ? record.claims->open_from.value_or(Timestamp::max()) : record.paused_leases_from;
  if (is_registry_path(record.story.path)) needed_from = Timestamp::max();
  if (leadership_ && needed_from < request.deletable_through) leadership_->claims.load_table(request.shard);
  responder.send_reply({.claim_floor = std::min(needed_from, partition_.state.get_clock())});
}

void PartitionReplica::handle_request(const GetRouteRequest& request, Responder<PartitionRoute> responder) {
  route_watchers_.watch_route(request, std::move(responder));
}

void PartitionReplica::handle_request(const HandOffShardRequest& request, Responder<ControlReply> responder) {
  if (auto rejection = check_command_capacity()) return send_rejection(responder, std::move(*rejection));
  Result<ControlReply> reply = leadership_->commands.execute_request(request);
  if (!reply || reply->rejection) return leadership_->proposer.reply_after_commit(responder, std::move(reply));
  leadership_->proposer.request_entry();
  leadership_->handoffs.complete_handoff(request.shard, std::move(responder));
}

std::optional<Rejection> PartitionReplica::check_command_capacity() const {
  if (!leadership_) return make_not_leader_rejection();
  if (std::optional<std::string> cause = find_stall_cause()) return make_unavailable_rejection(std::move(*cause));
  // Commands relieve overload, so their limit lies well above that of appends.
  const size_t max_backlog_bytes = 4 * partition_.keeper.options.commit_backlog_bytes + 2 * kMaxEntryBytes;
  if (leadership_->proposer.get_backlog_bytes() < max_backlog_bytes) return std::nullopt;
  return make_overload_rejection("too many requests wait for the partition's log");
}

template <typename Notice>
void PartitionReplica::notify_leader(const Notice& notice) {
  const auto members = std::span(get_route().keepers).first(get_route().member_count);
  const NodeEndpoint* leader = find_remote_leader();
  if (leader != nullptr && std::ranges::count(members, partition_.keeper.node.self.name, &NodeEndpoint::name) > 0)
    partition_.keeper.session.get_rpc_client().notify(leader->address, notice);
}

void PartitionReplica::apply_back_pressure(const BackPressureNotice& notice) {
  if (partition_.log.try_suspend_follower(notice.exhausted_keeper)) return;
  partition_.back_pressure.add_cause(notice.source, notice.cause, partition_.keeper.node.runtime.get_monotonic_time());
}

void PartitionReplica::report_back_pressure(const std::string& source, const std::string& cause, bool is_exhausted) {
  const std::string& name = partition_.keeper.node.self.name;
  const BackPressureNotice notice{partition_.id, cause, source, is_exhausted ? name : std::string()};
  apply_back_pressure(notice);
  notify_leader(notice);
}

void PartitionReplica::apply_index_space(const IndexSpaceNotice& notice) {
  partition_.index_growth.add_notice(notice, partition_.keeper.node.runtime.get_monotonic_time());
}

void PartitionReplica::report_index_space(uint64_t free_bytes, uint64_t reserved_bytes) {
  const IndexSpaceNotice notice{partition_.id, partition_.keeper.node.self.name, free_bytes, reserved_bytes};
  apply_index_space(notice);
  notify_leader(notice);
}

void PartitionReplica::run_maintenance(Duration interval) {
  partition_.back_pressure.remove_expired_causes(partition_.keeper.node.runtime.get_monotonic_time());
  partition_.index_growth.remove_expired_notices(partition_.keeper.node.runtime.get_monotonic_time());
  if (const auto snapshot_index = partition_.state.take_trimmable_snapshot()) {
    partition_.log.trim_prefix(*snapshot_index);
  }
  if (partition_.state.has_open_claims())
    partition_.keeper.claims.coordinator_probe.continue_probing(/*is_leader=*/leadership_ != nullptr);
  if (!leadership_) return;
  if (std::optional<std::string> cause = find_stall_cause()) {
    leadership_->proposer.fail_replies();
    leadership_->appender.reject_waiting_appends(make_unavailable_rejection(std::move(*cause)));
  }
  partition_.log.set_tick(partition_.keeper.tick_selector.get_tick());
  leadership_->load_meter.finish_interval(interval);
  leadership_->claims.run_maintenance();
  leadership_->proposer.raise_version(partition_.keeper.node.runtime.get_cluster_version());
  leadership_->proposer.maintain_snapshots();
}

void PartitionReplica::add_open_shards(const GetShardsRequest& request, GetShardsReply& reply) const {
  const std::set<ShardId>* const shards = partition_.state.find_story_shards(request.story);
  if (shards == nullptr || !partition_.log.check_readable()) return;
  for (const ShardId id : *shards) {
    const StoredShard* const shard = partition_.state.find_open_shard(id);
    // The caller's right was checked for the path.
    if (shard != nullptr && shard->record.story.path == request.path) reply.shards.push_back(shard->record.shard);
  }
}

PartitionLoad PartitionReplica::make_load_report() const {
  PartitionLoad report{.partition = partition_.id,
                       .epoch = get_route().epoch,
                       .is_leader = leadership_ != nullptr,
                       .is_caught_up = partition_.log.check_readable().has_value(),
                       .shard_count = partition_.state.get_shards().size()};
  report.committed_through = partition_.state.get_clock();
  report.commit_lag = std::max<Duration>(partition_.keeper.node.clock.get_time() - report.committed_through, 0s);
  if (const Result<void> intact = partition_.log.check_intact(); !intact) report.loss_cause = intact.error().message;
  report.is_table_nearly_full = leadership_ && leadership_->proposer.is_table_nearly_full();
  if (leadership_) report.free_shard_count = leadership_->proposer.estimate_free_shard_count();
  if (leadership_) report.stuck_handoffs = leadership_->handoffs.list_stuck_handoffs();
  if (leadership_) report.open_events = count_open_events(partition_.state);
  if (leadership_) leadership_->load_meter.fill_report(partition_.state, report);
  return report;
}

}  // namespace storylog::keeper
