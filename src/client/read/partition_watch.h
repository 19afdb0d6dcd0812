#pragma once

#include <map>
#include <string>

#include "client/read/read_context.h"
#include "client/read/replica_set.h"
#include "schema/watch_messages.h"

namespace storylog {

// Advances all idle shards that a read has in one partition with a single long poll.
//
// A shard is idle as of a log index if it was open and the read had fetched all of its committed events. If it has not
// changed between that index and a later one, it has no other event below its closed_through at the later one.
class PartitionWatch final : private HedgedCall::Handler {
 public:
  class Subscriber {
   public:
    virtual ~Subscriber() = default;

    virtual void handle_idle_progress(Timestamp closed_through) = 0;
    // The shard may have changed, and is no longer watched.
    virtual void handle_shard_change() = 0;
  };

  struct IdleShard {
    Subscriber* subscriber = nullptr;
    LogIndex index = 0;
    Timestamp closed_through;
    Duration acceptance_window{};
  };

  PartitionWatch(ReadContext& context, PartitionId partition);

  void add_shard(ShardId shard, std::string_view chronicle, const IdleShard& idle_shard);
  void remove_shard(ShardId shard) { shards_.erase(shard); }
  // Sends a request, unless the pending one will return soon enough.
  void request_progress();

 private:
  std::vector<NodeEndpoint> list_nodes() override { return replicas_.list_replicas(); }
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override { replicas_.refresh_route(); }
  void handle_call_failure(const Error& error) override;
  void handle_reply(const std::string& node_name, const WatchPartitionReply& reply);
  void advance_shards(const WatchPartitionReply& reply);

  ReadContext& context_;
  ReplicaSet replicas_;
  HedgedCall call_;
  std::map<ShardId, IdleShard> shards_;
  WatchPartitionRequest request_;
};

using PartitionWatches = std::map<PartitionId, PartitionWatch>;

}  // namespace storylog
