#include "unit/client_writer/fake_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/compressed_batch.h"

#include "rpc/relay.h"

namespace storylog {
namespace {

constexpr size_t kKeeperCount = 3;
constexpr Duration kAcceptanceWindow = 15ms;

RpcServer& start_server(SimulatedProcess& process) {
  auto& server = process.emplace<RpcServer>(process);
  EXPECT_TRUE(server.listen(process.get_name() + ":1"));
  return server;
}

}  // namespace

FakeCluster::FakeCluster(uint64_t seed) : simulator(seed) {
  start_coordinator();
  for (size_t index = 0; index < kKeeperCount; ++index) start_keeper(index);
  reshard_story(1);
}

Session& FakeCluster::start_session(const std::string& machine_name) {
  SimulatedProcess& process = simulator.start_process(machine_name);
  return process.emplace<Session>(process, std::vector<Address>{"coordinator:1"});
}

void FakeCluster::elect_leader(size_t keeper_index) {
  ++epoch_.value;
  leader_index_ = keeper_index;
  last_sequences_.clear();
  for (auto& [index, reply] : std::exchange(route_polls_, {})) {
    if (keepers[index]->is_alive()) keepers[index]->post_task(reply);
  }
}

void FakeCluster::reshard_story(uint32_t shard_count) {
  const std::vector<ShardDescriptor> predecessors = std::exchange(open_shards, {});
  for (uint64_t index = 0; index < shard_count; ++index) {
    const HashRange range{static_cast<RoutingHash>((index << 32) / shard_count),
                          static_cast<RoutingHash>(((index + 1) << 32) / shard_count - 1)};
    ++shard_count_;
    open_shards.push_back(
        {ShardId{shard_count_}, PartitionId{shard_count_}, range, routes_by_writer && shard_count > 1});
  }
  for (const ShardDescriptor& shard : predecessors) ended_shards[shard.id] = {get_cluster_time(), open_shards};
}

Timestamp FakeCluster::get_cluster_time() const {
  return make_timestamp(1'800'000'000'000'000'000) + simulator.get_elapsed_time() + clock_step;
}

PartitionRoute FakeCluster::get_route(PartitionId partition) const {
  PartitionRoute route{partition, epoch_, {}, kKeeperCount};
  for (size_t offset = 0; offset < kKeeperCount; ++offset) {
    const std::string& name = keepers[(leader_index_ + offset) % kKeeperCount]->get_name();
    route.keepers.push_back({name, name + ":1"});
  }
  return route;
}

void FakeCluster::start_coordinator() {
  coordinator = &simulator.start_process("coordinator");
  RpcServer& server = start_server(*coordinator);
  server.register_handler<GetRouteRequest>([this](GetRouteRequest request, const Responder<PartitionRoute>& responder) {
    responder.send_reply(get_route(request.partition));
  });
  server.register_handler<ResolveStoryRequest>(
      [this](const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder) {
        ++resolve_count;
        if (stale_layout) return responder.send_reply({.layout = *stale_layout, .cluster_time = get_cluster_time()});
        if (open_shards.empty()) return responder.send_error({ErrorCode::kNotFound, "the story was deleted"});
        StoryLayout layout{{story_id, request.path, kAcceptanceWindow}, open_shards};
        layout.retention = retention;
        for (const ShardDescriptor& shard : open_shards) layout.routes.push_back(get_route(shard.partition));
        responder.send_reply({.layout = layout, .cluster_time = get_cluster_time()});
      });
}

void FakeCluster::start_keeper(size_t keeper_index) {
  SimulatedProcess& process = simulator.start_process(fmt::format("keeper-{}", keeper_index));
  keepers.push_back(&process);
  schedulers_.push_back(&process.emplace<client::TaskScheduler>(process));
  RpcServer& server = start_server(process);
  process.emplace<rpc::Relay>(server, process.emplace<RpcClient>(process), [this](const Address& /*target*/) {
    ++relayed_count;
    return true;
  });
  server.register_handler<AppendRequest>([this, keeper_index](const AppendRequest& request, const SharedBytes& records,
                                                              const Responder<AppendReply>& responder) {
    handle_append(keeper_index, request,
                  request.is_compressed ? decompress_batch(records, kMaxAppendRequestBytes)->records : records,
                  responder);
  });
  server.register_handler<GetRouteRequest>(
      [this, keeper_index](GetRouteRequest request, const Responder<PartitionRoute>& responder) {
        const Task reply = [this, request, responder] { responder.send_reply(get_route(request.partition)); };
        schedulers_[keeper_index]->schedule_task(epoch_ > request.known_epoch ? 0ms : request.max_wait, reply);
        route_polls_.emplace_back(keeper_index, reply);
      });
  server.register_handler<GetShardsRequest>([this](GetShardsRequest, const Responder<GetShardsReply>& responder) {
    if (!serves_shard_lookups) return responder.send_error({ErrorCode::kUnavailable, "the lookup has no answer"});
    responder.send_reply({story_id, open_shards});
  });
  server.register_handler<ResolveNowRequest>(
      [this](const ResolveNowRequest& /*request*/, const Responder<ResolveNowReply>& responder) {
        responder.send_reply({.now = get_cluster_time(), .cluster_time = get_cluster_time()});
      });
}

void FakeCluster::handle_append(size_t keeper_index, const AppendRequest& request, const SharedBytes& records,
                                const Responder<AppendReply>& responder) {
  if (keeper_index != leader_index_) {
    return responder.send_reply(
        {Rejection{RejectionReason::kWrongKeeper, "no leader", {}, get_route(request.partition)}});
  }
  const Error lost_reply_error{ErrorCode::kOutcomeUnknown, "the leader was deposed"};
  if (drops_request && drops_request(request)) return responder.send_error(lost_reply_error);
  requests.push_back(request);
  EXPECT_LE(records.size(), kMaxAppendRequestBytes);
  if (auto rejection = check_request(request)) {
    const bool refuses_horizon = rejection->reason == RejectionReason::kInvalidIdHorizon;
    return responder.send_reply({.rejection = rejection, .id_lookback = refuses_horizon ? 250ms : 0ms});
  }
  size_t event_count = 0;
  for ([[maybe_unused]] const EventView event : EventRecords(records.view())) ++event_count;
  if (event_count > max_searchable_count) {
    last_sequences_.erase({request.writer, request.shard});
    schedulers_[keeper_index]->schedule_task(3s, [responder] {
      responder.send_reply({Rejection{RejectionReason::kUnavailable, "the id search timed out"}});
    });
    return;
  }

  const Timestamp now = get_cluster_time();
  AppendReply reply{.window_start = now - kAcceptanceWindow,
                    .window_end = now + kAcceptanceWindow,
                    .cluster_time = now,
                    .lost_through = lost_through,
                    .tick = tick};
  for (const EventView event : EventRecords(records.view())) {
    if (defers_event && defers_event(event)) {
      reply.outcomes.push_back({AppendStatus::kDeferred});
      reply.deferral = Rejection{RejectionReason::kOverloaded, "the disk is full", 20ms};
      last_sequences_.erase({request.writer, request.shard});
    } else {
      reply.outcomes.push_back(store_event(request, event));
    }
  }
  if (loses_reply && loses_reply(request)) return responder.send_error(lost_reply_error);
  schedulers_[keeper_index]->schedule_task(commit_delay, [responder, reply] { responder.send_reply(reply); });
}

std::optional<Rejection> FakeCluster::check_request(const AppendRequest& request) {
  if (ended_shards.contains(request.shard)) {
    return Rejection{.reason = RejectionReason::kShardEnded, .shard_end = ended_shards[request.shard]};
  }
  if (std::ranges::count(open_shards, request.shard, &ShardDescriptor::id) == 0) {
    return Rejection{RejectionReason::kShardNotOpen};
  }
  if (request.id_owner && request.id_owner->id != open_shards.front().id) {
    Rejection rejection{RejectionReason::kIdOwnerEnded};
    if (ended_shards.contains(request.id_owner->id)) rejection.shard_end = ended_shards[request.id_owner->id];
    return rejection;
  }
  uint64_t& last_sequence = last_sequences_[{request.writer, request.shard}];
  if (request.previous_sequence != 0 && request.previous_sequence != last_sequence) {
    return Rejection{RejectionReason::kOutOfSequence};
  }
  std::optional<Rejection> rejection = reject_request ? reject_request(request) : std::nullopt;
  if (!rejection) last_sequence = request.sequence;
  return rejection;
}

AppendOutcome FakeCluster::store_event(const AppendRequest& request, const EventView& event) {
  const ShardDescriptor& shard = *std::ranges::find(open_shards, request.shard, &ShardDescriptor::id);
  if (shard.routes_by_writer && !is_generated_id(event.operation_id)) {
    EXPECT_TRUE(shard.hash_range.contains(compute_writer_hash(request.writer)));
    EXPECT_NE(shard.hash_range.contains(0), request.id_owner.has_value());
  } else {
    EXPECT_TRUE(shard.hash_range.contains(compute_routing_hash(event.operation_id)));
  }
  if (has_unreadable_range) return {AppendStatus::kOriginalLost, 1, get_cluster_time()};
  if (const auto index = event_indexes_.find(event.operation_id); index != event_indexes_.end()) {
    const StoredEvent& original = events[index->second];
    return {original.payload == event.payload ? AppendStatus::kDuplicate : AppendStatus::kConflict, 1,
            original.timestamp};
  }
  const Timestamp now = get_cluster_time();
  if (now > request.deadline) return {AppendStatus::kDeadlinePassed};
  Timestamp timestamp = event.timestamp;
  if (timestamp == kUnstamped) timestamp = last_stamp_ = std::max(now, last_stamp_ + 1ns);
  if (timestamp < now - kAcceptanceWindow) return {AppendStatus::kTimestampTooEarly};
  if (timestamp > now + kAcceptanceWindow) return {AppendStatus::kTimestampTooLate};
  event_indexes_.emplace(event.operation_id, events.size());
  events.push_back({timestamp, std::string(event.operation_id), std::string(event.kind), std::string(event.run_id),
                    std::string(event.payload), request.shard});
  return {AppendStatus::kStored, 1, timestamp};
}

}  // namespace storylog
