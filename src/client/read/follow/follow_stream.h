#pragma once

#include <map>
#include <vector>

#include "client/session.h"
#include "runtime/callback_scope.h"
#include "schema/protocol/follow_messages.h"

namespace storylog {

// A session's stream of FollowRequest to one keeper. It sends the changes of its feeds, keeps the keeper supplied with
// credit, and passes on the updates in order. The stream is open while it has a feed.
class FollowStream {
 public:
  class FeedHandler {
   public:
    virtual ~FeedHandler() = default;

    // Fills in what has changed since the last call. Returns false if nothing has.
    virtual bool take_change(FeedChange& change) = 0;
    // `attachment` has the update's pages. Both methods may open and close feeds.
    virtual void handle_update(FeedUpdate update, SharedBytes attachment) = 0;
    // The feed has ended.
    virtual void handle_stream_failure(uint64_t feed, const Error& error) = 0;
  };

  FollowStream(Session& session, Address address, Duration phase)
      : session_(session), address_(std::move(address)), phase_(phase) {}

  void open_feed(uint64_t feed, PartitionId partition, FeedHandler& handler);
  void close_feed(uint64_t feed);
  // Calls take_change of all feeds later in this iteration of the event loop.
  void schedule_request();

 private:
  struct OpenFeed {
    FeedHandler* handler = nullptr;
    PartitionId unsent_partition;
  };

  void send_requests();
  void send_request(FollowRequest request);
  void handle_reply(uint64_t sequence, Result<FollowReply> reply, SharedBytes attachment);
  void fail_stream(const Error& error);
  void reset_stream();

  Session& session_;
  Address address_;
  Duration phase_;
  std::map<uint64_t, OpenFeed> feeds_;
  std::vector<uint64_t> closed_feeds_;  // The keeper has yet to learn of these.
  uint64_t stream_id_ = 0;
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
  bool is_request_scheduled_ = false;
  CallbackScope reply_scope_;
  CallbackScope scope_;
};

}  // namespace storylog
