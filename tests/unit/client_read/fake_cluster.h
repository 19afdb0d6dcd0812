#pragma once

#include <array>
#include <functional>
#include <optional>

#include "rpc/rpc_server.h"
#include "schema/coordinator_messages.h"
#include "unit/client_read/story_model.h"

namespace storylog {

struct FakeNode {
  NodeEndpoint endpoint;
  SimulatedProcess* process = nullptr;
  Duration lag{};              // How far a keeper's replicas are behind the log.
  std::optional<Error> error;  // The reply to every read.
  Duration page_interval{};
  Duration page_delay{};
  size_t request_count = 0;
  size_t sent_bytes = 0;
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
  // Calls `try_reply` every millisecond until it returns true, which it must if its argument `is_due` is set.
  void poll_for_reply(FakeNode& node, Duration max_wait, const std::function<bool(bool is_due)>& try_reply);
  Timestamp get_view_time(const FakeNode& keeper) const;
  PartitionRoute get_route(PartitionId partition) const;
  StoryLayout add_endpoints(StoryLayout layout) const;

  Simulator& simulator_;
  StoryModel& model_;
  Timestamp stalled_at_ = Timestamp::max();
};

}  // namespace storylog
