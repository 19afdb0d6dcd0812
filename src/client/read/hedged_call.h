#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/session.h"
#include "runtime/callback_scope.h"

namespace storylog {

// Schedules the attempts of an idempotent request that any of several nodes can answer. It starts with the node that
// answered the previous call, and adds another whenever the earlier ones fail or are silent for the hedge delay.
class HedgedCall {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns the nodes in order of preference.
    virtual std::vector<NodeEndpoint> list_nodes() = 0;
    // Sends the request, with a callback that is bound to get_scope() and reports the attempt's result.
    virtual void send_attempt(const NodeEndpoint& node) = 0;
    // Runs once a second while the call is unanswered, and first after at most half of its timeout.
    virtual void handle_call_delay() = 0;
    // Ends the call with an error that no node can resolve, or with kUnavailable at the timeout.
    virtual void handle_call_failure(const Error& error) = 0;
  };

  // How long to wait for one node before asking it again, in addition to a long poll's duration.
  static constexpr Duration kAttemptTimeout = 5s;

  HedgedCall(Session& session, Handler& handler);

  void start_call(Duration hedge_delay, Duration timeout);
  void cancel_call();
  bool is_active() const { return is_active_; }
  const CallbackScope& get_scope() const { return scope_; }

  // Ends the call and discards the other attempts.
  void report_success(const std::string& node_name);
  // Like report_success, and delays the hedging of the session's other requests to that merger.
  void report_merger_page(const std::string& node_name);
  // The node is responsive but has no new data. Restarts the timeout and asks all nodes.
  void report_stall(const std::string& node_name);
  // Makes all reads of the session prefer other nodes for a few seconds.
  void report_lag(const std::string& node_name);
  void report_failure(const std::string& node_name, const Error& error, Duration retry_delay = {});

 private:
  struct NodeAttempts {
    uint32_t failure_count = 0;
    bool is_pending = false;
    bool has_lost_data = false;
    MonotonicTime sent_at;
    MonotonicTime retry_at;
  };

  void send_next_attempts();
  bool is_queued_at_busy_node(MonotonicTime now) const;
  std::vector<NodeEndpoint> select_nodes(std::vector<NodeEndpoint> nodes, MonotonicTime now);
  void fail_call(const Error& error);

  Session& session_;
  Handler& handler_;
  std::unique_ptr<Timer> timer_;
  std::string preferred_node_;
  // Under overload each keeper lags for some partition, so the session alone would suspect all of them equally.
  NodeHealth observed_health_;
  std::map<std::string, NodeAttempts> attempts_;
  bool is_active_ = false;
  bool asks_all_nodes_ = false;
  Duration hedge_delay_{};
  Duration timeout_{};
  MonotonicTime deadline_;
  MonotonicTime next_delay_report_;
  std::string last_failure_;
  std::optional<Error> data_loss_;
  CallbackScope scope_;
};

}  // namespace storylog
