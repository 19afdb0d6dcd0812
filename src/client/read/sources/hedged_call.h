#pragma once

#include "client/session.h"

namespace storylog {

// A replica lags if its partition clock is this far behind the cluster time.
constexpr Duration kMaxReplicaLag = 150ms;

// A RetriedCall for data of which several keepers or mergers have a copy. The reads of a session share suspicions.
class HedgedCall : public RetriedCall {
 public:
  // How long to wait for one node before asking it again.
  static constexpr Duration kAttemptTimeout = 5s;

  HedgedCall(Session& session, Handler& handler)
      : RetriedCall(session.get_runtime(), handler, &session.get_node_health(), &session.get_rpc_client()),
        session_(session) {}

  void start_call(Duration hedge_delay, Duration timeout, Duration delay_report_interval = 1s) {
    RetriedCall::start_call({.timeout = timeout,
                             .hedge_delay = hedge_delay,
                             .has_independent_copies = true,
                             .delay_report_interval = delay_report_interval});
  }

  // Like report_success, and delays the hedging of the session's other requests to that merger. That would be wrong
  // for a keeper, which can serve one partition while another is stalled.
  void report_merger_page(const std::string& node_name) {
    session_.get_node_health().record_page(node_name, session_.get_runtime().get_monotonic_time());
    report_success(node_name);
  }

  // Returns whether the call ended with `error` only because `mergers` are busy with the session's other requests.
  bool is_queued_at_mergers(const Error& error, const std::vector<NodeEndpoint>& mergers, Duration timeout) const {
    return error.code == ErrorCode::kUnavailable && get_last_failure().code == ErrorCode::kOverloaded &&
           has_merger_sent_page(mergers, timeout);
  }

  bool has_merger_sent_page(const std::vector<NodeEndpoint>& mergers, Duration max_age) const {
    const MonotonicTime start_time = session_.get_runtime().get_monotonic_time() - max_age;
    return std::ranges::any_of(mergers, [&](const NodeEndpoint& merger) {
      return session_.get_node_health().has_sent_page_since(merger.name, start_time);
    });
  }

  // Starts with the leader instead of a random member. It learns of each commit one log entry before the followers.
  void prefer_leader() { set_member_offset(0); }
  void prefer_next_member() { set_member_offset(member_offset_ + 1); }
  void prefer_follower() {
    if (member_offset_ != 1 && member_offset_ != 2) set_member_offset(1 + session_.get_runtime().generate_random() % 2);
  }

  // Returns the members, starting at a random one so that readers spread over them, then the other assignees.
  std::vector<NodeEndpoint> list_replicas(PartitionId partition) {
    const PartitionRoute* route = session_.find_route(partition);
    if (route == nullptr) {
      session_.refresh_route(partition);
      return {};
    }
    std::vector<NodeEndpoint> keepers = route->keepers;
    const auto count = static_cast<int>(std::clamp<size_t>(route->member_count, 1, keepers.size()));
    std::rotate(keepers.begin(), keepers.begin() + member_offset_ % count, keepers.begin() + count);
    return keepers;
  }

  // Updates the session's route from a replica's `reply`. Returns false if it has reported the attempt as failed.
  template <typename Reply>
  bool check_reply(PartitionId partition, const std::string& node_name, const Result<Reply>& reply) {
    if (!reply) {
      report_failure(node_name, reply.error());
    } else if (const std::optional<Rejection>& rejection = reply->rejection) {
      if (rejection->route) session_.update_route(*rejection->route);
      if (!rejection->route && rejection->reason == RejectionReason::kWrongKeeper) session_.refresh_route(partition);
      const bool is_overloaded = rejection->reason == RejectionReason::kOverloaded;
      report_failure(node_name, {is_overloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable, rejection->message},
                     rejection->retry_delay);
    } else {
      observe_reply(partition, *reply);
      return true;
    }
    return false;
  }

  // Like check_reply, for a reply without a rejection. It need not belong to an attempt.
  template <typename Reply>
  void observe_reply(PartitionId partition, const Reply& reply) {
    const PartitionRoute* route = session_.find_route(partition);
    if (route == nullptr || reply.epoch > route->epoch) session_.refresh_route(partition);
    session_.observe_cluster_time(reply.cluster_time);
  }

 private:
  void set_member_offset(uint16_t offset) {
    if (std::exchange(member_offset_, offset) != offset) forget_preferred_node();
  }

  Session& session_;
  uint16_t member_offset_ = session_.get_runtime().generate_random();
};

}  // namespace storylog
