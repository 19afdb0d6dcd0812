#include "keeper/keeper_service.h"

#include <algorithm>

#include "client/session.h"
#include "core/compressed_batch.h"
#include "core/logging.h"
#include "core/resource_share.h"
#include "role/recipient_check.h"
#include "schema/coordinator_probe_messages.h"

namespace storylog::keeper {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;

// A saturated keeper takes tens of milliseconds to read each connection once. The steps of the handoff that relieves it
// must not each wait that long, nor must the requests on which the appends of other keepers depend.
template <typename Request>
constexpr bool kHasPriority =
    std::is_same_v<Request, HandOffShardRequest> || std::is_same_v<Request, TransferShardRequest> ||
    std::is_same_v<Request, RegisterIdsRequest> || std::is_same_v<Request, ResolveIdsRequest>;

// Returns the number of event records. Their content is validated after admission.
Result<size_t> validate_append_framing(const AppendCall& call) {
  if (call.request.sequence == 0) return Error{ErrorCode::kInvalidArgument, "append request has sequence=0"};
  if (call.records.size() > kMaxAppendRequestBytes) {
    return make_error(ErrorCode::kInvalidArgument, "append request has {} bytes of events; the limit is {}",
                      call.records.size(), kMaxAppendRequestBytes);
  }
  if (call.compressed_records.size() > call.records.size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes of events are compressed to {} bytes", call.records.size(),
                      call.compressed_records.size());
  }
  Result<size_t> event_count = count_event_records(call.records.view());
  if (event_count && *event_count > kMaxAppendEventCount) {
    return make_error(ErrorCode::kInvalidArgument, "append request has {} events; the limit is {}", *event_count,
                      kMaxAppendEventCount);
  }
  return event_count;
}

}  // namespace

KeeperService::KeeperService(const NodeContext& node, const KeeperOptions& options, Session& session,
                             PublishedIdsFactory create_published_ids, std::function<uint64_t()> get_wal_bytes)
    : context_{node, options, session},
      create_published_ids_(std::move(create_published_ids)),
      get_wal_bytes_(std::move(get_wal_bytes)),
      resource_monitor_(context_.node, context_.options),
      relay_(node.server, session.get_rpc_client(), std::bind_front(&KeeperService::is_peer, this)),
      maintenance_timer_(node.runtime, kMaintenanceInterval, [this] { run_maintenance(); }) {
  context_.quotas.set_allowances(quota_file_.get_allowances(), node.runtime.get_monotonic_time());
  register_handlers();
}

StateMachine& KeeperService::create_state_machine(PartitionId partition, ReplicatedLog& log) {
  const auto [replica, is_new] = replicas_.try_emplace(partition, context_, partition, log, create_published_ids_);
  STORYLOG_CHECK(is_new, "partition={} already has a state machine", partition);
  // The log may still be under construction, so its first route is read later.
  context_.node.runtime.post_task(scope_.bind([this, partition] {
    if (PartitionReplica* new_replica = find_replica(partition)) new_replica->handle_route_change();
  }));
  return replica->second;
}

void KeeperService::remove_state_machine(PartitionId partition) {
  replicas_.at(partition).fail_requests();
  replicas_.erase(partition);
}

template <typename Request, typename Function>
void KeeperService::register_partition_handler(Function get_partition) {
  context_.node.server.register_handler<Request>(
      [this, get_partition](Request request, Responder<typename Request::Reply> responder) {
        if (kHasPriority<Request>) responder.raise_connection_priority();
        const PartitionId partition = std::invoke(get_partition, request);
        PartitionReplica* replica = find_replica(partition);
        if (replica == nullptr) return send_rejection(responder, make_no_replica_rejection(partition));
        replica->handle_request(std::move(request), std::move(responder));
      });
}

void KeeperService::register_handlers() {
  const auto get_shard_partition = [](const auto& request) { return request.shard.partition; };
  register_partition_handler<ReadShardRequest>();
  register_partition_handler<ResolveNowRequest>();
  register_partition_handler<DescribeShardRequest>();
  register_partition_handler<HandOffShardRequest>();
  register_partition_handler<EndShardRequest>();
  register_partition_handler<ListUnpublishedShardsRequest>();
  register_partition_handler<TrimStoriesRequest>();
  register_partition_handler<AcceptShardLossRequest>();
  register_partition_handler<AnnounceSegmentLossRequest>();
  register_partition_handler<LowerMinRetentionRequest>();
  register_partition_handler<ChangeClaimRequest>();
  register_partition_handler<ListClaimsRequest>();
  register_partition_handler<GetClaimFloorRequest>();
  register_partition_handler<WidenShardWindowRequest>();
  register_partition_handler<RestoreShardRequest>(get_shard_partition);
  register_partition_handler<CreateShardRequest>(get_shard_partition);
  register_partition_handler<TransferShardRequest>(get_shard_partition);
  register_partition_handler<ResolveIdsRequest>(get_shard_partition);
  register_partition_handler<RegisterIdsRequest>([](const auto& request) { return request.owner.partition; });
  register_partition_handler<JoinShardsRequest>([](const auto& request) { return request.successor.partition; });

  RpcServer& server = context_.node.server;
  server.register_handler<AppendRequest>(
      [this](AppendRequest request, SharedBytes records, Responder<AppendReply> responder) {
        handle_append({.request = request, .records = std::move(records), .responder = std::move(responder)});
      });
  server.register_handler<FollowRequest>([this](FollowRequest request, Responder<FollowReply> responder) {
    follow_service_.handle_request(std::move(request), std::move(responder));
  });
  server.register_handler<GetRouteRequest>([this](GetRouteRequest request, Responder<PartitionRoute> responder) {
    PartitionReplica* replica = find_replica(request.partition);
    if (replica != nullptr) return replica->handle_request(request, std::move(responder));
    if (request.allows_lookup) return lookup_service_.handle_request(request, responder);
    responder.send_error({ErrorCode::kNotFound, make_no_replica_rejection(request.partition).message});
  });
  server.register_handler<GetShardsRequest>(
      [this](const GetShardsRequest& request, const Responder<GetShardsReply>& responder) {
        if (!request.is_local) return lookup_service_.handle_request(request, responder);
        GetShardsReply reply{request.story};
        for (const auto& [partition, replica] : replicas_) replica.add_open_shards(request, reply);
        responder.send_reply(reply);
      });
  server.register_handler<ProbeCoordinatorRequest>(
      [this](const ProbeCoordinatorRequest& /*request*/, const Responder<ListMergersReply>& responder) {
        context_.claims.coordinator_probe.handle_request(responder);
      });
  server.register_handler<BackPressureNotice>([this](const BackPressureNotice& notice) {
    if (PartitionReplica* replica = find_replica(notice.partition)) replica->apply_back_pressure(notice);
  });
  server.register_handler<IndexSpaceNotice>([this](const IndexSpaceNotice& notice) {
    if (PartitionReplica* replica = find_replica(notice.partition)) replica->apply_index_space(notice);
  });
  server.register_handler<GetKeeperLoadRequest>(
      [this](const GetKeeperLoadRequest& request, const Responder<KeeperLoad>& responder) {
        if (auto valid = validate_recipient(context_.node.self, request.node_name); !valid)
          return responder.send_error(valid.error());
        responder.raise_connection_priority();  // A late report misses the balancer's round.
        if (request.has_allowances) {
          context_.quotas.set_allowances(request.allowances, context_.node.runtime.get_monotonic_time());
          quota_file_.store_allowances(request.allowances);
        }
        responder.send_reply(make_load_report());
      });
}

PartitionReplica* KeeperService::find_replica(PartitionId partition) {
  const auto replica = replicas_.find(partition);
  return replica == replicas_.end() ? nullptr : &replica->second;
}

bool KeeperService::is_peer(const Address& address) const {
  return std::ranges::any_of(replicas_, [&](const auto& entry) {
    return std::ranges::count(entry.second.get_route().keepers, address, &NodeEndpoint::address) > 0;
  });
}

FeedIndex* KeeperService::find_feed_index(PartitionId partition) {
  PartitionReplica* replica = find_replica(partition);
  return replica == nullptr || has_stopped_feeds_ ? nullptr : &replica->get_feed_index();
}

void KeeperService::stop_feeds() {
  has_stopped_feeds_ = true;
  const std::string message = fmt::format("{} is stopping", context_.node.self.name);
  for (auto& [partition, replica] : replicas_)
    replica.get_feed_index().reject_feeds(make_wrong_keeper_rejection(message, replica.get_route()));
}

Rejection KeeperService::make_no_replica_rejection(PartitionId partition) const {
  return keeper::make_no_replica_rejection(context_.node.self.name, partition);
}

void KeeperService::handle_append(AppendCall call) {
  PartitionReplica* replica = find_replica(call.request.partition);
  if (call.request.is_compressed && call.request.dictionary_hash != 0) {
    if (replica != nullptr) call.dictionary = replica->find_dictionary(call.request);
    if (!call.dictionary)
      return send_rejection(call.responder,
                            {RejectionReason::kUnknownDictionary, "the keeper does not know the request's dictionary"});
  }
  if (call.request.is_compressed) {
    Result<DecompressedBatch> batch = decompress_batch(call.records, kMaxAppendRequestBytes, call.dictionary.get());
    if (!batch) return call.responder.send_error(batch.error());
    call.compressed_records = std::exchange(call.records, std::move(batch->records));
    call.record_frames = std::move(batch->record_frames);
    call.frame_indexes = std::move(batch->frame_indexes);
  }
  const Result<size_t> event_count = validate_append_framing(call);
  if (!event_count) return call.responder.send_error(event_count.error());
  call.event_count = *event_count;
  context_.tick_selector.count_append(call.request.writer, call.event_count);
  if (replica == nullptr) return send_rejection(call.responder, make_no_replica_rejection(call.request.partition));
  replica->handle_append(std::move(call));
}

size_t KeeperService::compute_index_bytes() const {
  size_t index_bytes = 0;
  for (const auto& [partition, replica] : replicas_) index_bytes += replica.get_index_bytes();
  return index_bytes;
}

KeeperLoad KeeperService::make_load_report() const {
  const CpuMeter& cpu_meter = resource_monitor_.get_cpu_meter();
  // Unused CPU time that is spent on latency is no load.
  const double load_factor = context_.tick_selector.compute_load_factor();
  const double own_utilization = std::min(load_factor * cpu_meter.get_own_utilization(), 1.0);
  const double other_utilization = cpu_meter.get_cpu_utilization() - cpu_meter.get_own_utilization();
  KeeperLoad report{.loop_utilization = std::min(load_factor * cpu_meter.get_loop_utilization(), 1.0),
                    .own_utilization = own_utilization,
                    .cpu_utilization = std::min(own_utilization + other_utilization, 1.0),
                    .stolen_share = cpu_meter.get_stolen_share(),
                    .timer_delay = resource_monitor_.get_timer_delay(),
                    .wal_bytes = get_wal_bytes_(),
                    .index_bytes = compute_index_bytes(),
                    .back_pressure_cause = resource_monitor_.get_exhaustion_cause(),
                    .clock_error = context_.node.clock.get_error_bound()};
  if (report.back_pressure_cause.empty()) report.back_pressure_cause = resource_monitor_.get_share_cause();
  if (report.back_pressure_cause.empty()) report.back_pressure_cause = resource_monitor_.find_missing_log_cause();
  ChronicleLoads chronicles;
  for (const auto& [partition, replica] : replicas_) {
    report.partitions.push_back(replica.make_load_report());
    replica.add_chronicle_loads(chronicles);
  }
  for (auto& [name, load] : chronicles) report.chronicles.push_back(std::move(load));
  for (const auto& [source, cause] : excess_holders_) report.refused_sources.push_back(source);
  return report;
}

// A keeper that has left only for a holder's share may be needed again, and has no room for a second copy of its logs.
bool KeeperService::must_remove_replicas() const {
  return get_resource_level() == ResourceLevel::kExhausted && resource_monitor_.get_share_cause().empty();
}

bool KeeperService::is_cpu_saturated() const {
  constexpr double kSaturatedUtilization = 0.8;
  // A keeper spends spare CPU time on a shorter tick, which it would give up under more load.
  const double load_factor = context_.tick_selector.compute_load_factor();
  return load_factor * resource_monitor_.get_cpu_meter().get_loop_utilization() >= kSaturatedUtilization;
}

bool KeeperService::update_excess_holders() {
  std::vector<const PartitionState*> states;
  states.reserve(replicas_.size());
  for (const auto& [partition, replica] : replicas_) states.push_back(&replica.get_state());
  const auto previous_holders = std::exchange(excess_holders_, {});
  bool is_share_low = false;
  for (const ResourceUsage& usage : resource_monitor_.list_resource_usage(compute_index_bytes(), get_wal_bytes_())) {
    // An exhausted keeper leaves its partitions, which refuses nobody.
    if (usage.free_bytes == 0) continue;
    ResourceUsage reduced_usage = usage;
    reduced_usage.free_bytes /= 2;
    if (find_excess_holders(reduced_usage, states, context_.node.self.name).empty()) continue;
    is_share_low = true;
    excess_holders_.merge(find_excess_holders(usage, states, context_.node.self.name));
  }
  for (const auto& [source, cause] : excess_holders_) {
    if (!previous_holders.contains(source)) STORYLOG_LOG(kWarning, "{}", cause);
  }
  return is_share_low;
}

void KeeperService::update_back_pressure() {
  const bool is_share_low = update_excess_holders();
  // If its peers have room for the holder, this keeper is the cause of the refusal, and leaves like an exhausted one.
  // Without a replacement, the logs would outgrow it, and one more failure would stop every chronicle.
  const bool should_leave = !excess_holders_.empty() && std::ranges::all_of(replicas_, [](const auto& entry) {
    return entry.second.is_replaceable();
  });
  resource_monitor_.update_resource_level(compute_index_bytes(), is_share_low,
                                          should_leave ? excess_holders_.begin()->second : std::string());
  const bool is_exhausted = resource_monitor_.get_resource_level() == ResourceLevel::kExhausted;
  for (auto& [partition, replica] : replicas_) {
    for (const auto& [source, cause] : excess_holders_) replica.report_back_pressure(source, cause, is_exhausted);
    if (resource_monitor_.needs_back_pressure())
      replica.report_back_pressure({}, resource_monitor_.get_exhaustion_cause(), is_exhausted);
  }
  if (!is_exhausted) report_index_space();
}

void KeeperService::report_index_space() {
  const uint64_t limit_bytes = context_.options.index_bytes;
  const uint64_t free_bytes = compute_free_amount(limit_bytes, compute_index_bytes());
  if (free_bytes >= limit_bytes / 2 || limit_bytes < context_.options.min_shared_index_bytes) return;
  for (auto& [partition, replica] : replicas_)
    replica.report_index_space(free_bytes / replicas_.size(),
                               compute_small_holder_reserve(limit_bytes) / replicas_.size());
}

// New events release trimmed memory too, but they are refused while too much of it is held.
void KeeperService::release_trimmed_memory() {
  constexpr Duration kStepInterval = 250us;
  for (auto& [partition, replica] : replicas_) {
    if (replica.release_trimmed_memory())
      return release_timer_->start(kStepInterval, [this] { release_trimmed_memory(); });
  }
}

void KeeperService::run_maintenance() {
  const Duration interval = resource_monitor_.take_sample(kMaintenanceInterval);
  const CpuMeter& cpu_meter = resource_monitor_.get_cpu_meter();
  context_.tick_selector.update_tick(interval, cpu_meter.get_tick_utilization(), cpu_meter.is_loop_bottleneck(),
                                     cpu_meter.get_machine_saturation());
  context_.node.keeper_statistics->tick = context_.tick_selector.get_writer_tick();
  for (auto& [partition, replica] : replicas_) replica.run_maintenance(interval);
  release_trimmed_memory();
  update_back_pressure();
}

}  // namespace storylog::keeper
