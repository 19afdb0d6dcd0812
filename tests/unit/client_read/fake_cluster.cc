#include "unit/client_read/fake_cluster.h"

#include "core/logging.h"
#include "schema/protocol/route_messages.h"

namespace storylog {

FakeCluster::FakeCluster(Simulator& simulator, StoryModel& model) : simulator_(simulator), model_(model) {
  for (size_t index = 0; index < keepers.size(); ++index) {
    RpcServer& server = start_node(keepers.at(index), fmt::format("keeper-{}", index));
    serve_shard_reads(keepers.at(index), server);
    serve_partition_requests(keepers.at(index), server);
  }
  for (size_t index = 0; index < mergers.size(); ++index) {
    serve_tier_reads(mergers.at(index), start_node(mergers.at(index), fmt::format("merger-{}", index)));
  }
  serve_layouts(start_node(coordinator, "coordinator"));
}

size_t FakeCluster::count_keeper_requests() const {
  return keepers[0].request_count + keepers[1].request_count + keepers[2].request_count;
}

RpcServer& FakeCluster::start_node(FakeNode& node, const std::string& name) {
  node.endpoint = {name, name + ":7000"};
  node.process = &simulator_.start_process(name);
  auto& server = node.process->emplace<RpcServer>(*node.process);
  node.server = &server;
  STORYLOG_CHECK(server.listen(node.endpoint.address).has_value());
  server.register_handler<GetRouteRequest>(
      [this](const GetRouteRequest& request, const Responder<PartitionRoute>& responder) {
        responder.send_reply(get_route(request.partition));
      });
  return server;
}

void FakeCluster::serve_shard_reads(FakeNode& keeper, RpcServer& server) {
  server.register_handler<ReadShardRequest>(
      [&](const ReadShardRequest& request, const Responder<ReadShardReply>& responder) {
        ++keeper.request_count;
        if (keeper.error) return responder.send_error(*keeper.error);
        const auto send_page = [this, &keeper, request, responder] {
          std::string records;
          ReadShardReply reply = model_.read_shard(request, get_view_time(keeper), records);
          reply.cluster_time = simulator_.get_time();
          keeper.sent_bytes += records.size();
          responder.send_reply(reply, SharedBytes(std::move(records)));
        };
        if (keeper.page_delay == 0ms) return send_page();
        simulator_.schedule_task(keeper.page_delay, [&keeper, send_page] { keeper.process->post_task(send_page); });
      });
}

void FakeCluster::serve_partition_requests(FakeNode& keeper, RpcServer& server) {
  server.register_handler<ResolveNowRequest>(
      [this](const ResolveNowRequest& request, const Responder<ResolveNowReply>& responder) {
        if (stalled_at_ == Timestamp::max()) responder.send_reply(model_.resolve_now(request.shard));
      });
  server.register_handler<FollowRequest>([&](const FollowRequest& request, const Responder<FollowReply>& responder) {
    if (keeper.error) return responder.send_error(*keeper.error);
    if (!keeper.streams[request.stream].handle_request(request, responder)) keeper.streams.erase(request.stream);
    if (request.sequence == 0) poll_stream(keeper, request.stream);
  });
}

void FakeCluster::serve_tier_reads(FakeNode& merger, RpcServer& server) {
  server.register_handler<ReadTierRequest>(
      [&](const ReadTierRequest& request, const Responder<ReadTierReply>& responder) {
        ++merger.request_count;
        std::string records;
        const Result<ReadTierReply> reply = merger.error ? *merger.error : model_.read_tier(request, records);
        reply ? responder.send_reply(*reply, SharedBytes(std::move(records))) : responder.send_error(reply.error());
      });
}

void FakeCluster::serve_layouts(RpcServer& server) {
  server.register_handler<ResolveStoryRequest>([this](const ResolveStoryRequest& request,
                                                      const Responder<ResolveStoryReply>& responder) {
    const StoryId expected_story = request.expected_story;
    const StoryLayout* layout = expected_story ? model_.find_layout(expected_story) : model_.find_layout(request.path);
    if (layout == nullptr)
      return responder.send_error({expected_story ? ErrorCode::kExpired : ErrorCode::kNotFound, request.path});
    responder.send_reply({.layout = add_endpoints(*layout), .cluster_time = simulator_.get_time()});
  });
  server.register_handler<GetStoryRequest>(
      [this](const GetStoryRequest& request, const Responder<GetStoryReply>& responder) {
        GetStoryReply reply;
        if (const StoryLayout* layout = model_.find_layout(request.story)) reply.layout = add_endpoints(*layout);
        responder.send_reply(reply);
      });
}

void FakeCluster::poll_stream(FakeNode& keeper, uint64_t stream_id) {
  const auto stream = keeper.streams.find(stream_id);
  if (stream == keeper.streams.end()) return;
  if (stream->second.send_due_updates({model_, simulator_.get_time(), get_view_time(keeper), keeper.page_interval}))
    ++keeper.request_count;
  simulator_.schedule_task(1ms, [this, &keeper, stream_id] {
    keeper.process->post_task([this, &keeper, stream_id] { poll_stream(keeper, stream_id); });
  });
}

Timestamp FakeCluster::get_view_time(const FakeNode& keeper) const {
  return std::min(simulator_.get_time(), stalled_at_) - keeper.lag;
}

PartitionRoute FakeCluster::get_route(PartitionId partition) const {
  return {partition, Epoch{1}, {keepers[0].endpoint, keepers[1].endpoint, keepers[2].endpoint}, 3};
}

StoryLayout FakeCluster::add_endpoints(StoryLayout layout) const {
  for (const ShardDescriptor& shard : layout.shards) layout.routes.push_back(get_route(shard.partition));
  layout.mergers = {mergers[0].endpoint, mergers[1].endpoint};
  return layout;
}

}  // namespace storylog
