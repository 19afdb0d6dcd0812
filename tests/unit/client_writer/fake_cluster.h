#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/session.h"
#include "rpc/rpc_server.h"
#include "schema/protocol/append_messages.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/route_messages.h"
#include "simulator/simulator.h"

namespace storylog {

// One coordinator and three keepers that serve one story. The keepers share their state, as if replication were
// instantaneous, and every partition has the same route. Tests script them through the public fields.
struct FakeCluster {
  struct StoredEvent {
    Timestamp timestamp;
    std::string operation_id;
    std::string kind;
    std::string run_id;
    std::string payload;
    ShardId shard;
  };

  explicit FakeCluster(uint64_t seed = 1);

  Session& start_session(const std::string& machine_name = "client");
  void elect_leader(size_t keeper_index);
  // Ends all open shards, and opens `shard_count` equal ones in new partitions. Zero deletes the story.
  void reshard_story(uint32_t shard_count);
  Timestamp get_cluster_time() const;

  Simulator simulator;
  SimulatedProcess* coordinator = nullptr;
  std::optional<StoryLayout> stale_layout;  // If set, the coordinator resolves every path to it.
  std::vector<SimulatedProcess*> keepers;

  StoryId story_id{1};
  std::vector<ShardDescriptor> open_shards;
  std::map<ShardId, ShardEnd> ended_shards;
  std::vector<StoredEvent> events;
  int relayed_count = 0;
  std::vector<AppendRequest> requests;  // Every append request that reached the leader.
  size_t resolve_count = 0;

  std::function<std::optional<Rejection>(const AppendRequest&)> reject_request;
  std::function<bool(const EventView&)> defers_event;
  std::function<bool(const AppendRequest&)> drops_request;
  std::function<bool(const AppendRequest&)> loses_reply;  // The client gets kOutcomeUnknown instead.
  size_t max_searchable_count = SIZE_MAX;                 // A request with more events is rejected after 3 s.
  Duration commit_delay = 2ms;
  Duration tick{};
  Duration clock_step{};
  std::optional<Duration> retention;  // Only the layout has it.
  Timestamp lost_through;
  bool has_unreadable_range = false;  // Every id may be in it.
  bool serves_shard_lookups = false;
  bool routes_by_writer = false;  // Of the shards of later splits.

 private:
  void start_coordinator();
  void start_keeper(size_t keeper_index);
  PartitionRoute get_route(PartitionId partition) const;
  void handle_append(size_t keeper_index, const AppendRequest& request, const SharedBytes& records,
                     const Responder<AppendReply>& responder);
  std::optional<Rejection> check_request(const AppendRequest& request);
  AppendOutcome store_event(const AppendRequest& request, const EventView& event);

  Epoch epoch_{1};
  size_t leader_index_ = 0;
  uint64_t shard_count_ = 0;
  Timestamp last_stamp_;
  std::map<std::string, size_t, std::less<>> event_indexes_;
  std::map<std::pair<WriterId, ShardId>, uint64_t> last_sequences_;
  std::vector<client::TaskScheduler*> schedulers_;
  std::vector<std::pair<size_t, Task>> route_polls_;  // With the index of the polled keeper.
};

}  // namespace storylog
