#pragma once

#include <deque>
#include <map>

#include "rpc/rpc_server.h"
#include "schema/protocol/follow_messages.h"
#include "unit/client_read/story_model.h"

namespace storylog {

// A keeper's side of a stream of FollowRequest, which answers from a StoryModel.
class FakeStream {
 public:
  struct ReplicaView {
    const StoryModel& model;
    Timestamp now;
    Timestamp view_time;
    Duration page_interval{};
  };

  // Returns false if the stream has ended.
  bool handle_request(const FollowRequest& request, const Responder<FollowReply>& responder);
  // Returns whether it has sent a reply.
  bool send_due_updates(const ReplicaView& view);

 private:
  struct Feed {
    std::map<uint64_t, ReadShardRequest> subscriptions;
    uint64_t last_subscription = 0;
    Timestamp wake_clock;
    Timestamp busy_until;
    Timestamp paced_until;
    Timestamp sent_clock;
    Timestamp update_time;
  };

  static std::optional<FeedUpdate> take_update(Feed& feed, const ReplicaView& view, std::string& attachment);

  uint64_t next_sequence_ = 0;
  std::deque<Responder<FollowReply>> credit_;
  std::map<uint64_t, Feed> feeds_;
};

}  // namespace storylog
