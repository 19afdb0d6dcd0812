#include "replication/replication_service.h"

#include <map>

#include "core/coverage.h"
#include "core/logging.h"
#include "core/resource_share.h"
#include "metadata/keys.h"
#include "metadata/machine.h"
#include "metadata/record_cache.h"
#include "replication/failover/epoch_file.h"
#include "replication/failover/membership.h"
#include "replication/failover/missing_logs.h"
#include "replication/failover/reachability_monitor.h"
#include "replication/replica.h"
#include "runtime/periodic_timer.h"

namespace storylog {

class ReplicationService::Implementation final : private LocalRequestHandler {
 public:
  Implementation(const NodeContext& node, const ReplicationOptions& options, StateMachineHost& host)
      : context_(node, options, *this), host_(host) {
    node.health->add_check([this](Problems& problems) { check_copies(problems); });
    node.health->add_asynchronous_check(
        [this](const HealthChecks::ProblemsCallback& callback) { check_wal(callback); });
    context_.wal.recover_records(
        [this](const WalRecord& record, WalLocation location, std::string_view payload) {
          get_replica(record.partition).get_state().store.recover_record(record, std::move(location), payload);
        },
        [this] { start_serving(); });
  }

  void prepare_shutdown(Task on_stopped) {
    constexpr Duration kShutdownTimeout = 1500ms;
    context_.is_stopping = true;
    shutdown_deadline_ = context_.get_monotonic_time() + kShutdownTimeout;
    on_stopped_ = std::move(on_stopped);
    if (!tick_timer_) context_.node.runtime.post_task(std::exchange(on_stopped_, nullptr));
  }

  uint64_t get_wal_bytes() const { return context_.wal.get_size_bytes(); }

 private:
  void start_serving() {
    const NodeContext& node = context_.node;
    register_handlers(node.server);
    reachability_.emplace(context_, [this] { return list_peers(); });
    assignments_.emplace(node.runtime, node.metadata, make_assignment_prefix(node.self.name),
                         std::bind_front(&Implementation::handle_assignment_change, this));
    tick_timer_.emplace(node.runtime, FailureDetector::kCheckInterval, [this] { handle_tick(); });
  }

  void handle_assignment_change(const PartitionRecord* previous, const PartitionRecord* current) {
    // A removed replica stays removed until refresh_node_status sees room for its log.
    const bool needs_replica = current != nullptr && (previous == nullptr || !context_.must_remove_replicas);
    Replica* replica = needs_replica ? &get_replica(current->id) : find_replica(previous->id);
    if (replica == nullptr) return;
    PartitionKey& key = replica->get_state().key;
    if (previous == nullptr || current == nullptr) return key.invalidate_version();
    // The balancer writes the record and its assignments in one transaction, and for most partitions when a zone fails.
    const std::string assignment_key = make_assignment_key(context_.node.self.name, current->id);
    key.adopt_version({context_.node.cluster, assignments_->get_stored_record(assignment_key).revision, *current});
  }

  void check_wal(const HealthChecks::ProblemsCallback& callback) {
    constexpr Duration kMaxSyncDelay = 1s;
    if (!tick_timer_ || context_.wal.get_sync_delay() > kMaxSyncDelay) {
      return context_.node.runtime.post_task(
          std::bind_front(callback, Problems{tick_timer_ ? "cannot sync its WAL" : "is verifying its WAL"}));
    }
    context_.wal.verify_files([callback](const Result<void>& verified) {
      callback(verified ? Problems() : Problems{"must be restarted to restore its WAL: " + verified.error().message});
    });
  }

  // The commit rule covers the entries of the active epoch. Every member needs the earlier ones on its disk.
  void check_copies(Problems& problems) {
    if (!tick_timer_) return;
    if (context_.is_stopping) problems.emplace_back("is stopping");
    reachability_->report_problems(problems);
    for (auto& [partition, replica] : replicas_) {
      if (const Leader* leader = replica.find_leader()) leader->report_slow_members(problems);
      ReplicaState& state = replica.get_state();
      if (const Result<void> readable = state.store.check_disk_reads(); !readable)
        problems.push_back(readable.error().message);
      const EpochRecord& epoch = get_active_epoch(state.key.get_record());
      if (find_member(epoch, state.get_node_name()) == nullptr) continue;
      const LogIndex missing_index = state.store.find_first_missing();
      if (!state.is_member() || state.durable_index < epoch.base_index || missing_index <= state.applied_index ||
          state.store.needs_repair(missing_index))
        problems.push_back(fmt::format("is restoring its copy of partition {}", partition));
    }
  }

  void register_handlers(RpcServer& server) {
    server.register_handler<ReplicateRequest>([this](const ReplicateRequest& request, const SharedBytes& payloads,
                                                     const Responder<ReplicaStatus>& responder) {
      if (request.member != context_.node.self.incarnation) {
        return responder.send_error(make_error(ErrorCode::kNotFound, "{} has restarted since epoch {} began",
                                               context_.node.self.name, request.epoch));
      }
      context_.missed_commit_time.reset();
      context_.link_monitor.record_request(responder);
      responder.raise_connection_priority();
      responder.set_close_handler([this] {
        for (auto& [partition, replica] : replicas_) replica.handle_tick();
      });
      get_replica(request.partition).handle_replicate(request, payloads, responder);
    });
    server.register_handler<ProbeRequest>([this](const ProbeRequest& request, const Responder<ProbeReply>& responder) {
      if (check_cluster(request.version, responder)) serve_request(request, responder);
    });
    server.register_handler<FenceRequest>([this](const FenceRequest& request, const Responder<FenceReply>& responder) {
      if (check_cluster(request.version, responder)) serve_request(request, responder);
    });
    server.register_handler<FetchRequest>([this](const FetchRequest& request, const Responder<FetchReply>& responder) {
      if (!check_cluster(request.version, responder)) return;
      Replica* replica = find_replica(request.version.record.id);
      replica != nullptr ? replica->handle_fetch(request, responder) : responder.send_reply({});
    });
    server.register_handler<RecordEpochRequest>(
        [this](const RecordEpochRequest& request, const Responder<EmptyReply>& responder) {
          serve_request(request, responder);
        });
    server.register_handler<GetLogSizeRequest>(
        [this](const GetLogSizeRequest& request, const Responder<LogSizeReply>& responder) {
          responder.send_result(get_log_size(request.partition));
        });
    server.register_handler<HandoverRequest>([this](const HandoverRequest& request) {
      Replica* replica = find_replica(request.version.record.id);
      if (replica != nullptr && check_cluster(request.version, ReplyChannel())) replica->handle_handover(request);
    });
    server.register_handler<FrequentClosesRequest>([this](const FrequentClosesRequest& request) {
      if (Replica* replica = find_replica(request.partition)) replica->handle_frequent_closes();
    });
  }

  template <typename Request, typename Reply>
  void serve_request(const Request& request, const Responder<Reply>& responder) {
    handle_request(request, [responder](const Result<Reply>& reply) { responder.send_result(reply); });
  }

  void handle_request(const ProbeRequest& request, Callback<ProbeReply> callback) override {
    Replica* replica = find_replica(request.version.record.id);
    ProbeReply reply = replica != nullptr ? replica->handle_probe(request)
                                          : ProbeReply{context_.node.self.name, context_.get_node_status()};
    reply.machine = get_machine_id(context_.node.self);
    callback(std::move(reply));
  }

  void handle_request(const FenceRequest& request, Callback<FenceReply> callback) override {
    callback(get_replica(request.version.record.id).handle_fence(request));
  }

  void handle_request(const RecordEpochRequest& request, Callback<EmptyReply> callback) override {
    if (request.member != context_.node.self.incarnation)
      return callback(make_error(ErrorCode::kNotFound, "{} has restarted", context_.node.self.name));
    if (request.record.epochs.empty())
      return callback(Error{ErrorCode::kInvalidArgument, "the partition record has no epoch"});
    epoch_file_.record_epoch(request.record, [callback = std::move(callback)](const Result<void>& recorded) {
      recorded ? callback(EmptyReply{}) : callback(recorded.error());
    });
  }

  Result<LogSizeReply> get_log_size(PartitionId partition) {
    Replica* replica = find_replica(partition);
    if (replica == nullptr || !replica->check_readable()) {
      return make_error(ErrorCode::kUnavailable, "{} has no current replica of partition {}", context_.node.self.name,
                        partition);
    }
    return LogSizeReply{replica->get_state().store.get_committed_bytes()};
  }

  // A keeper of another cluster can reuse a peer's former address, name and partition numbers.
  bool check_cluster(const PartitionVersion& version, const ReplyChannel& channel) const {
    if (version.cluster == context_.node.cluster) return true;
    channel.send_error(make_error(ErrorCode::kUnavailable, "this keeper belongs to cluster {}, not {}",
                                  context_.node.cluster, version.cluster));
    return false;
  }

  Replica* find_replica(PartitionId partition) {
    const auto iterator = replicas_.find(partition);
    return iterator == replicas_.end() ? nullptr : &iterator->second;
  }

  // Creates the replica if there is none.
  Replica& get_replica(PartitionId partition) {
    Replica& replica = replicas_.try_emplace(partition, context_, partition, host_).first->second;
    if (const auto removed = removed_versions_.extract(partition))
      replica.get_state().key.adopt_version(removed.mapped());
    return replica;
  }

  // A standby tests this keeper's address only while the members are too few.
  std::vector<NodeEndpoint> list_peers() {
    std::vector<NodeEndpoint> peers;
    for (auto& [partition, replica] : replicas_) {
      const PartitionRecord& record = replica.get_state().key.get_record();
      for (const NodeEndpoint& keeper : list_eligible_keepers(record)) {
        const bool is_needed = is_assignee(record, keeper.name) || !has_assignee_members(record);
        if (is_needed && keeper.name != context_.node.self.name && !contains_node(peers, keeper.name))
          peers.push_back(keeper);
      }
    }
    return peers;
  }

  uint64_t poll_missing_log_bytes() {
    uint64_t size_bytes = 0;
    for (const auto& [key, assignment] : assignments_->get_entries()) {
      Replica* replica = find_replica(assignment.record.id);
      if (replica != nullptr && replica->check_readable()) continue;
      size_bytes += compute_free_amount(missing_logs_.poll_size_bytes(assignment.record),
                                        replica == nullptr ? 0 : replica->get_state().store.get_committed_bytes());
    }
    return size_bytes;
  }

  void manage_disk_space() {
    host_.set_missing_log_bytes(context_.resource_level == ResourceLevel::kExhausted ? poll_missing_log_bytes() : 0);
    context_.has_spare_disk_space = host_.has_disk_space(2 * context_.options.wal_file_bytes);
    context_.wal.set_preallocation(context_.has_spare_disk_space);
    if (context_.must_remove_replicas && replicas_.empty()) context_.wal.discard_all_records();
    if (context_.disk_reserve.used_bytes > 0) context_.wal.delete_spare_files(context_.disk_reserve.used_bytes);
    context_.wal.collect_unreferenced_files();
  }

  void refresh_node_status() {
    context_.resource_level = host_.get_resource_level();
    if (std::exchange(context_.must_remove_replicas, host_.must_remove_replicas()) && !context_.must_remove_replicas) {
      for (const auto& [key, assignment] : assignments_->get_entries()) get_replica(assignment.record.id);
    }
    context_.is_needed_while_exhausted = host_.is_needed_while_exhausted();
    context_.disk_reserve = host_.get_disk_reserve();
    context_.is_cpu_saturated = host_.is_cpu_saturated();
    context_.follower_latency = {};
    for (const auto& [partition, replica] : replicas_) {
      if (const Leader* leader = replica.find_leader())
        context_.follower_latency = std::max(context_.follower_latency, leader->get_latencies().get_follower_latency());
    }
    const MonotonicTime now = context_.get_monotonic_time();
    if (context_.is_cpu_saturated) context_.stall_history.record_cpu_shortage(now);
    context_.stall_history.record_stolen_share(host_.get_stolen_cpu_share(), now);
    context_.announced_silence_timeout = context_.stall_history.get_silence_timeout(now, context_.follower_latency);
  }

  void refresh_link_delay() {
    constexpr Duration kRoundTripInterval = 200ms;
    const MonotonicTime now = context_.get_monotonic_time();
    context_.link_monitor.poll_connections(now);
    if (now >= next_round_trip_time_) {
      next_round_trip_time_ = now + kRoundTripInterval;
      context_.link_monitor.measure_round_trips(context_.control_rpc, list_peers());
    }
    context_.link_delay = context_.link_monitor.get_link_delay(now);
  }

  void handle_tick() {
    context_.record_tick(FailureDetector::kCheckInterval);
    refresh_node_status();
    refresh_link_delay();
    reachability_->handle_tick();
    for (auto iterator = replicas_.begin(); iterator != replicas_.end();) {
      auto& [partition, replica] = *iterator;
      if (!replica.is_obsolete()) {
        replica.handle_tick();
        ++iterator;
        continue;
      }
      STORYLOG_COVER("replication.replica_removed");
      STORYLOG_LOG(kInfo, "partition={} is no longer stored on this keeper", partition);
      removed_versions_[partition] = replica.get_state().key.get_version();
      host_.remove_state_machine(partition);
      iterator = replicas_.erase(iterator);
    }
    manage_disk_space();
    if (on_stopped_ && is_ready_to_stop()) context_.wal.stop_writing(std::exchange(on_stopped_, nullptr));
  }

  bool is_ready_to_stop() {
    return context_.get_monotonic_time() >= shutdown_deadline_ ||
           std::ranges::none_of(replicas_, [](auto& entry) { return entry.second.get_state().is_member(); });
  }

  ReplicationContext context_;
  StateMachineHost& host_;
  EpochFile epoch_file_{context_.node.runtime, context_.node.data_directory};
  std::map<PartitionId, Replica> replicas_;
  MissingLogs missing_logs_{context_};
  // Keeps the epochs of a removed replica fenced against delayed requests.
  std::map<PartitionId, PartitionVersion> removed_versions_;
  std::optional<RecordCache<PartitionRecord>> assignments_;
  std::optional<ReachabilityMonitor> reachability_;
  std::optional<PeriodicTimer> tick_timer_;
  Task on_stopped_;
  MonotonicTime shutdown_deadline_;
  MonotonicTime next_round_trip_time_;
};

ReplicationService::ReplicationService(const NodeContext& node, const ReplicationOptions& options,
                                       StateMachineHost& host)
    : implementation_(std::make_unique<Implementation>(node, options, host)) {}

ReplicationService::~ReplicationService() = default;

void ReplicationService::prepare_shutdown(Task on_stopped) { implementation_->prepare_shutdown(std::move(on_stopped)); }

uint64_t ReplicationService::get_wal_bytes() const { return implementation_->get_wal_bytes(); }

}  // namespace storylog
