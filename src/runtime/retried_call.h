#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/callback_scope.h"
#include "runtime/node_health.h"
#include "runtime/transfer_monitor.h"

namespace storylog {

inline bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kOverloaded;
}

// Exponential backoff. Up to half as much again is random, so that clients that failed together do not retry together.
class RetryBackoff {
 public:
  static constexpr Duration kMaxBaseDelay = 100ms;

  // Returns at least `min_delay`, unless that is implausibly long.
  Duration compute_next_delay(Runtime& runtime, Duration min_delay = {}, Duration max_base_delay = kMaxBaseDelay);

 private:
  Duration base_delay_ = 2ms;
};

struct RetryPolicy {
  static constexpr Duration kNever = Duration::max() / 4;

  Duration timeout{};
  Duration hedge_delay = kNever;  // The silence after which another node is asked too.
  // If false, the nodes are equivalent. A failure concerns the whole node, which later calls avoid, or the whole
  // service, so the call has one backoff, and more nodes do not mean more requests.
  // If true, a failure may concern only the node's copy of the data. The next node is asked at once, each has its own
  // backoff, and kDataLoss excludes one.
  bool has_independent_copies = false;
  // For nodes that silently drop requests. Each pending attempt then adds one hedge_delay to the next hedge's delay.
  bool repeats_pending_attempts = false;
  Duration max_base_delay = RetryBackoff::kMaxBaseDelay;
  Duration delay_report_interval = kNever;
};

// Decides when an idempotent request is sent to which node, until a node answers or the timeout passes. Its Handler
// does the I/O. It is reusable, for one call at a time.
//
// Invariants:
// - An attempt goes to the node with the fewest attempts, then by NodeHealth's rank, so failed nodes cannot starve a
//   working one.
// - A failed node is asked again only after a backoff, and a node has one pending attempt unless the policy allows
//   more, so retries cannot multiply an overload.
// - The time that an attempt spends in a slow transfer postpones the deadline, the delay reports and most hedges.
// - A call ends once, at the latest at its deadline. Nothing is sent after that, and get_scope() discards late replies.
class RetriedCall {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns the nodes in order of preference. While there are none, it is asked again after a backoff.
    virtual std::vector<NodeEndpoint> list_nodes() = 0;
    // Sends the request, with a callback that is bound to get_scope() and reports the attempt's result.
    virtual void send_attempt(const NodeEndpoint& node) = 0;
    // Returns whether an attempt may start now although another is pending.
    virtual bool admit_hedge() { return true; }
    // Runs every delay_report_interval while the call is unanswered, and first after at most half of its timeout.
    virtual void handle_call_delay() {}
    // The call has ended with an error that no node can resolve, or with kUnavailable at the timeout.
    virtual void handle_call_failure(const Error& error) = 0;
  };

  // `shared_health` may be null. Otherwise it carries suspicions between calls, and for equivalent nodes the
  // preference. Without `transfers`, an attempt is silent until it ends.
  RetriedCall(Runtime& runtime, Handler& handler, NodeHealth* shared_health, TransferMonitor* transfers = nullptr);

  // Replaces the active call, if any.
  void start_call(const RetryPolicy& policy);
  void cancel_call();
  bool is_active() const { return is_active_; }
  MonotonicTime get_deadline() const { return deadline_ + transfer_duration_; }
  const CallbackScope& get_scope() const { return scope_; }
  // Makes the next call follow the order of list_nodes again. Requires has_independent_copies.
  void forget_preferred_node() { own_health_.prefer_node({}); }
  bool has_pending_attempt() const { return pending_count_ > 0; }
  const Error& get_last_failure() const { return last_failure_; }

  // Ends the call. The node becomes the preferred one, and those that it overtook become suspect.
  void report_success(const std::string& node_name);
  // The node is responsive but has no new data. Restarts the timeout and asks all nodes.
  void report_stall(const std::string& node_name);
  // A node is working on its pending attempt. Restarts the timeout, and starts no hedge for `hedge_delay`.
  void report_progress(Duration hedge_delay);
  // Makes the node suspect without ending its attempt.
  void report_lag(const std::string& node_name);
  // May run handle_call_failure.
  void report_failure(const std::string& node_name, const Error& error, Duration min_delay = {});

 private:
  struct Retry {
    RetryBackoff backoff;
    MonotonicTime time;
  };

  struct NodeAttempts {
    std::string node_name;
    Address address;
    uint32_t count = 0;
    uint32_t pending_count = 0;
    bool was_preferred = false;
    bool has_lost_data = false;
    MonotonicTime send_time;
    Duration transfer_duration{};  // Of the last attempt, as last measured.
    Retry retry;
  };

  NodeHealth& get_health();
  NodeAttempts& get_attempts(const std::string& node_name);
  NodeAttempts& end_attempt(const std::string& node_name);
  void continue_call();
  void send_attempts(std::vector<NodeEndpoint> nodes, MonotonicTime now);
  Duration measure_transfer(const NodeAttempts& attempts);
  void measure_transfers();
  bool try_admit_hedge(const NodeEndpoint& node, MonotonicTime now, MonotonicTime& wake_time);
  bool is_queued_at_busy_node(MonotonicTime now) const;
  void fail_call(const Error& error);

  Runtime& runtime_;
  Handler& handler_;
  NodeHealth* shared_health_;
  TransferMonitor* transfers_;
  // Under overload each node lags for some of its copies, so `shared_health_` alone would suspect all of them equally.
  NodeHealth own_health_;
  std::unique_ptr<Timer> timer_;
  RetryPolicy policy_;
  std::vector<NodeAttempts> attempts_;
  int pending_count_ = 0;
  bool is_active_ = false;
  bool is_sending_ = false;
  bool asks_all_nodes_ = false;
  Retry retry_;
  MonotonicTime deadline_;
  MonotonicTime next_delay_report_;
  MonotonicTime min_hedge_time_;
  MonotonicTime progress_time_;   // Of the last report_progress, or else the start of the call.
  Duration transfer_duration_{};  // The longest of a pending attempt that started before `deadline_`.
  Error last_failure_;
  std::optional<Error> data_loss_;
  CallbackScope scope_;
};

}  // namespace storylog
