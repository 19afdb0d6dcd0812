#pragma once

#include "client/read/hedged_call.h"

namespace storylog {

// A live partition advances at least every 100 ms, so a long poll without progress indicates a fault.
constexpr Duration kLongPollDuration = 110ms;
constexpr Duration kLongPollHedgeDelay = 150ms;
// A replica lags if its partition clock is this far behind the cluster time.
constexpr Duration kMaxReplicaLag = 150ms;

// The replicas of one partition as one reader uses them. It keeps the session's route up to date from their replies.
class ReplicaSet {
 public:
  ReplicaSet(Session& session, PartitionId partition);

  // Starts with the leader instead of a random member. It learns of each commit one log entry before the followers.
  void prefer_leader() { member_offset_ = 0; }

  // Returns the members, starting at a random one so that readers spread over them, then the other home keepers.
  std::vector<NodeEndpoint> list_replicas();
  void refresh_route();

  // Returns whether `reply` is an answer. Otherwise reports the attempt to `call` as failed.
  template <typename Reply>
  bool check_reply(HedgedCall& call, const std::string& node_name, const Result<Reply>& reply) {
    if (!reply) {
      call.report_failure(node_name, reply.error());
    } else if (reply->rejection) {
      handle_rejection(call, node_name, *reply->rejection);
    } else {
      observe_reply(reply->epoch, reply->cluster_time);
      return true;
    }
    return false;
  }

 private:
  void handle_rejection(HedgedCall& call, const std::string& node_name, const Rejection& rejection);
  void observe_reply(Epoch epoch, Timestamp cluster_time);

  Session& session_;
  PartitionId partition_;
  uint64_t member_offset_;
  bool is_refreshing_route_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
