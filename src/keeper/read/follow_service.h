#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "keeper/read/feed.h"
#include "role/node_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Serves FollowRequest: keeps the credit of each stream, and sends the due updates of its feeds in one reply.
class FollowService {
 public:
  // `find_index` returns null if the keeper has no replica of the partition. An index must outlive the service, or
  // reject its feeds first.
  FollowService(const NodeContext& node, std::function<FeedIndex*(PartitionId)> find_index)
      : node_(node), find_index_(std::move(find_index)) {}

  void handle_request(FollowRequest request, Responder<FollowReply> responder);

 private:
  struct ScheduledFeed {
    std::unique_ptr<Feed> feed;
    MonotonicTime update_time;  // Of its last update.
    MonotonicTime deadline;     // For the next one.
  };

  struct Stream {
    ReplyChannel channel;  // Of the first request.
    Duration phase{};
    uint64_t next_sequence = 0;
    std::deque<Responder<FollowReply>> credit;
    std::map<uint64_t, ScheduledFeed> feeds;
    MonotonicTime request_time;
    std::unique_ptr<Timer> timer;
    CallbackScope scope;
  };

  Result<void> apply_changes(FollowRequest& request, Stream& stream);
  // May remove the stream.
  void send_updates(uint64_t stream_id);
  // Returns the updates that are due, with those that would otherwise soon need a packet of their own.
  FollowReply take_updates(Stream& stream, MonotonicTime now, std::vector<SharedBytes>& parts) const;
  void end_stream(uint64_t stream_id, const Result<FollowReply>& reply);

  const NodeContext& node_;
  std::function<FeedIndex*(PartitionId)> find_index_;
  std::map<uint64_t, Stream> streams_;
};

}  // namespace storylog::keeper
