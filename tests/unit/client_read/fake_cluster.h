#pragma once

#include <array>
#include <optional>

#include "rpc/rpc_server.h"
#include "schema/coordinator_messages.h"
#include "unit/client_read/fake_stream.h"

namespace storylog {

struct FakeNode {
  NodeEndpoint endpoint;
  SimulatedProcess* process = nullptr;
  RpcServer* server = nullptr;
  Duration lag{};              // How far a keeper's replicas are behind the log.
  std::optional<Error> error;  // The reply to every read.
  Duration page_interval{};
  Duration page_delay{};
  size_t request_count = 0;  // A FollowRequest counts once it is answered.
  size_t sent_bytes = 0;
  std::map<uint64_t, FakeStream> streams;
};

// Three keepers, two mergers and a coordinator that answer from a StoryModel. The first keeper leads every partition.
class FakeCluster {
 public:
  FakeCluster(Simulator& simulator, StoryModel& model);

  // While the log is stalled, no replica advances and the leader commits nothing.
  void stall_log() { stalled_at_ = simulator_.get_time(); }
  void resume_log() { stalled_at_ = Timestamp::max(); }
  size_t count_keeper_requests() const;

  std::array<FakeNode, 3> keepers;
  std::array<FakeNode, 2> mergers;
  FakeNode coordinator;

 private:
  RpcServer& start_node(FakeNode& node, const std::string& name);
  void serve_shard_reads(FakeNode& keeper, RpcServer& server);
  void serve_partition_requests(FakeNode& keeper, RpcServer& server);
  void serve_tier_reads(FakeNode& merger, RpcServer& server);
  void serve_layouts(RpcServer& server);
  // Sends the due updates of a stream every millisecond.
  void poll_stream(FakeNode& keeper, uint64_t stream_id);
  Timestamp get_view_time(const FakeNode& keeper) const;
  PartitionRoute get_route(PartitionId partition) const;
  StoryLayout add_endpoints(StoryLayout layout) const;

  Simulator& simulator_;
  StoryModel& model_;
  Timestamp stalled_at_ = Timestamp::max();
};

}  // namespace storylog
