#pragma once

#include <list>
#include <string>

#include "client/read/hedged_call.h"
#include "client/read/read_context.h"
#include "schema/watch_messages.h"

namespace storylog {

// Advances all idle shards that the reads of a session have in one partition with a single long poll.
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
    ReadContext* context = nullptr;
    StoryIndex story = 0;
    ShardId id;
    std::string chronicle;
    LogIndex index = 0;
    Duration open_duration{};                 // As of `index`.
    Timestamp wake_clock = Timestamp::max();  // The partition clock at which `story` is updated.
    MonotonicTime waiting_since;
    bool is_requested = false;  // The pending request would report its changes.
  };
  using Subscription = std::list<IdleShard>::iterator;

  PartitionWatch(Session& session, PartitionId partition);

  Subscription add_shard(IdleShard idle_shard);
  void remove_shard(Subscription shard);
  // Must be repeated after the update that it causes.
  void set_wake_clock(Subscription shard, Timestamp wake_clock);

 private:
  std::vector<NodeEndpoint> list_nodes() override { return call_.list_replicas(request_.partition); }
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override;
  void handle_call_failure(const Error& error) override;

  bool is_covered_by_request(const IdleShard& shard) const;
  void schedule_request();
  void send_request();
  void handle_reply(const std::string& node_name, const WatchPartitionReply& reply);
  void advance_shards(const WatchPartitionReply& reply);
  // Returns the shard after it.
  Subscription release_shard(Subscription shard);

  Session& session_;
  HedgedCall call_;
  std::list<IdleShard> shards_;
  WatchPartitionRequest request_;
  MonotonicTime call_start_time_;  // Of the first request since the last reply with progress.
  MonotonicTime last_reply_time_;
  bool is_request_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
