#include "client/session_call.h"

#include <set>

#include "client/session.h"

namespace storylog::client {
namespace {

// A failover ends before a probe fails, so a relay is used only for a leader that its followers can reach.
constexpr Duration kProbeTimeout = 290ms;
constexpr Duration kProbeInterval = 500ms;

class SessionCall : protected RetriedCall::Handler {
 public:
  SessionCall(TaskId id, Session& session, NodeHealth* health, ErasedRequest&& request)
      : session_(session),
        call_(session.get_runtime(), *this, health, &session.get_rpc_client()),
        id_(id),
        request_(std::move(request)) {}

  void start_call(const RetryPolicy& policy) { call_.start_call(policy); }

 protected:
  // Runs before an attempt is reported as failed.
  virtual void handle_failure(const Error& error) = 0;
  virtual void handle_rejection(const std::string& /*node_name*/) {}
  virtual void handle_success(const std::string& /*node_name*/) {}
  // Returns whether another node may succeed where one has failed with `error`.
  virtual bool can_retry(const Error& error) const { return is_retryable(error.code); }
  virtual void report_failure(const std::string& node_name, const Error& error, Duration min_delay) {
    call_.report_failure(node_name, error, min_delay);
  }

  Duration get_remaining_time() const { return session_.get_time_until(call_.get_deadline()); }

  // `node_name` is that of the destination's relay, if it has one.
  void send_request(const std::string& node_name, const Destination& destination, Duration max_timeout) {
    request_.send_attempt(destination, std::min(max_timeout, get_remaining_time()),
                          call_.get_scope().bind(std::bind_front(&SessionCall::handle_result, this, node_name)));
  }

  void fail_call(const Error& error) {
    const auto self = session_.get_scheduler().release_task(id_);
    request_.report_error(error);
  }

  void fail_call(ErrorCode code, std::string_view target) {
    std::string cause = lacks_replica_ && replica_failure_ ? *replica_failure_ : call_.get_last_failure().message;
    if (is_unanswered_ && definite_failure_) cause += "; before that, " + *definite_failure_;
    fail_call(make_error(code, "request to {} failed: {}", target, cause));
  }

  Session& session_;
  RetriedCall call_;

 private:
  void handle_result(const std::string& node_name, const Result<const Rejection*>& result, const Task& complete) {
    const Rejection* rejection = result ? *result : nullptr;
    if (result ? !rejection || rejection->reason == RejectionReason::kShardEnded : !can_retry(result.error())) {
      call_.report_success(node_name);
      handle_success(node_name);
      const auto self = session_.get_scheduler().release_task(id_);
      return complete();
    }
    if (result && rejection->route) session_.update_route(*rejection->route);
    const Error error = result ? convert_rejection(*rejection) : result.error();
    lacks_replica_ = result && rejection->reason == RejectionReason::kWrongKeeper && !rejection->route;
    if (result && !lacks_replica_) replica_failure_ = add_error_context(error, node_name).message;
    is_unanswered_ = error.code == ErrorCode::kOutcomeUnknown;
    if (!is_unanswered_ && !lacks_replica_) definite_failure_ = add_error_context(error, node_name).message;
    if (result) handle_rejection(node_name);
    handle_failure(error);
    report_failure(node_name, error, result ? rejection->retry_delay : 0ms);
  }

  const TaskId id_;
  const ErasedRequest request_;
  // A keeper without a replica of the partition cannot know the cause, so its rejection must not hide another's.
  bool lacks_replica_ = false;  // Of the last failed attempt.
  std::optional<std::string> replica_failure_;
  // The deadline can leave the last attempt too little time for a reply, which must not hide the cause either.
  bool is_unanswered_ = false;  // Of the last failed attempt.
  std::optional<std::string> definite_failure_;
};

class CoordinatorCall final : public SessionCall {
 public:
  CoordinatorCall(TaskId id, Session& session, NodeHealth& health, ErasedRequest request, Duration max_reply_delay)
      : SessionCall(id, session, &health, std::move(request)), max_reply_delay_(max_reply_delay) {}

 private:
  std::vector<NodeEndpoint> list_nodes() override { return session_.get_coordinators(); }
  void send_attempt(const NodeEndpoint& node) override {
    ++pending_attempt_count_;
    // The attempt ends before the call does, because its error says whether the connection could be opened.
    constexpr Duration kDeadlineMargin = 200us;
    const Duration remaining_time = std::max(get_remaining_time() - kDeadlineMargin, kDeadlineMargin);
    send_request(node.name, {node.address}, std::min(std::max(attempt_timeout_, max_reply_delay_), remaining_time));
  }
  // If all coordinators are slow, hedging at most doubles their load. Long attempts must not keep the call from a third
  // coordinator.
  bool admit_hedge() override { return pending_attempt_count_ < 2 || max_reply_delay_ > 0s; }
  void handle_failure(const Error& error) override {
    --pending_attempt_count_;
    if (error.code == ErrorCode::kOutcomeUnknown) attempt_timeout_ = std::min<Duration>(2 * attempt_timeout_, 1min);
  }
  // A bad certificate or another protocol version concerns one coordinator, so each is tried before the call fails.
  bool can_retry(const Error& error) const override { return is_retryable(error.code) || is_refusal(error); }
  static bool is_refusal(const Error& error) {
    return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kIncompatibleVersion;
  }
  void report_failure(const std::string& node_name, const Error& error, Duration min_delay) override {
    failed_nodes_.insert(node_name);
    if (is_refusal(error)) refusal_ = error;
    if (!refusal_) return call_.report_failure(node_name, error, min_delay);
    if (failed_nodes_.size() >= session_.get_coordinators().size()) return fail_call(*refusal_);
    call_.report_failure(node_name, {ErrorCode::kUnavailable, error.message}, min_delay);
  }
  void handle_call_failure(const Error& error) override {
    refusal_ ? fail_call(*refusal_) : fail_call(error.code, "a coordinator");
  }

  const Duration max_reply_delay_;
  std::set<std::string> failed_nodes_;
  std::optional<Error> refusal_;  // The last error for which is_refusal holds.
  int pending_attempt_count_ = 0;
  Duration attempt_timeout_ = 1s;  // Starts short to skip a paused coordinator, and grows to allow a slow request.
};

// Starts again whenever the partition has a new epoch, for which it watches after a failure or a stall.
class LeaderCall final : public SessionCall {
 public:
  LeaderCall(TaskId id, Session& session, PartitionId partition, ErasedRequest request)
      : SessionCall(id, session, &session.get_node_health(), std::move(request)), partition_(partition) {}

  void start_attempts(Duration timeout) {
    start_call({.timeout = timeout, .hedge_delay = 100ms, .has_independent_copies = true});
  }

 private:
  std::vector<NodeEndpoint> list_nodes() override {
    if (const PartitionRoute* route = session_.find_route(partition_)) {
      // Another path would only repeat the leader's answer.
      if (has_leader_rejected_) return {route->keepers.front()};
      if (call_.get_last_failure().code != ErrorCode::kOverloaded) return route->keepers;
      return {session_.get_node_health().select_node(route->keepers, session_.get_runtime().get_monotonic_time())};
    }
    watch_route();
    return {};
  }

  void send_attempt(const NodeEndpoint& node) override {
    watch_scope_.cancel_callbacks();
    const PartitionRoute& route = *session_.find_route(partition_);
    epoch_ = route.epoch;
    stall_timer_->start(kStallTimeout, [this] { watch_route(); });
    has_leader_rejected_ = false;
    const NodeEndpoint& leader = route.keepers.front();
    if (node != leader) renew_suspicion(leader);
    send_request(node.name, {leader.address, node != leader ? node.address : Address()}, Duration::max());
  }

  // Relaying to a leader that is only slow would add to its load.
  bool admit_hedge() override {
    const NodeEndpoint& leader = session_.find_route(partition_)->keepers.front();
    if (session_.get_node_health().is_suspect(leader.name, get_time())) return true;
    if (get_time() >= next_probe_time_) probe_leader(leader);
    return false;
  }

  // The suspicion lasts until the leader answers a probe, so that no later call waits for its hedge.
  void renew_suspicion(const NodeEndpoint& leader) {
    NodeHealth& health = session_.get_node_health();
    const bool is_recent = health.is_suspect(leader.name, get_time() + NodeHealth::kSuspicionDuration - kProbeInterval);
    if (is_recent || !health.is_suspect(leader.name, get_time())) return;
    health.mark_suspect(leader.name, get_time());
    probe_leader(leader);
  }

  void probe_leader(const NodeEndpoint& leader) {
    next_probe_time_ = get_time() + kProbeInterval;
    const auto on_reply = [&session = session_, name = leader.name](const Result<PartitionRoute>& route) {
      if (route) return session.get_node_health().clear_suspicion(name);
      session.get_node_health().mark_suspect(name, session.get_runtime().get_monotonic_time());
    };
    session_.get_rpc_client().call(leader.address, GetRouteRequest{partition_}, kProbeTimeout, on_reply);
  }

  MonotonicTime get_time() const { return session_.get_runtime().get_monotonic_time(); }

  // A leader that answers other requests is reachable, so it needs no probe.
  void handle_success(const std::string& node_name) override {
    session_.get_node_health().record_page(node_name, get_time());
  }

  void handle_rejection(const std::string& node_name) override {
    has_leader_rejected_ = node_name == session_.find_route(partition_)->keepers.front().name;
  }

  void handle_failure(const Error& error) override {
    stall_timer_->cancel();
    // Watching under overload would add to the load.
    error.code == ErrorCode::kOverloaded ? watch_scope_.cancel_callbacks() : watch_route();
  }

  void handle_call_failure(const Error& error) override {
    const bool is_overloaded = call_.get_last_failure().code == ErrorCode::kOverloaded && !call_.has_pending_attempt();
    fail_call(is_overloaded ? ErrorCode::kOverloaded : error.code,
              fmt::format("the leader of partition {}", partition_));
  }

  void watch_route() {
    watch_scope_.cancel_callbacks();
    session_.wait_for_newer_route(partition_, epoch_, kRouteWatchTimeout, watch_scope_.bind([this] {
      session_.has_newer_route(partition_, epoch_) ? start_attempts(get_remaining_time()) : watch_route();
    }));
  }

  const PartitionId partition_;
  Epoch epoch_;
  bool has_leader_rejected_ = false;  // The last attempt, on the direct path.
  MonotonicTime next_probe_time_;
  std::unique_ptr<Timer> stall_timer_ = session_.get_runtime().create_timer();
  CallbackScope watch_scope_;
};

}  // namespace

void start_coordinator_call(Session& session, NodeHealth& health, ErasedRequest request, Duration timeout,
                            Duration hedge_delay, Duration max_reply_delay) {
  session.get_scheduler()
      .create_task<CoordinatorCall>(session, health, std::move(request), max_reply_delay)
      .start_call({.timeout = timeout, .hedge_delay = hedge_delay});
}

void start_leader_call(Session& session, PartitionId partition, ErasedRequest request, Duration timeout) {
  session.get_scheduler().create_task<LeaderCall>(session, partition, std::move(request)).start_attempts(timeout);
}

}  // namespace storylog::client
