#include "client/session_call.h"

#include "client/session.h"

namespace storylog::client {
namespace {

class SessionCall : protected RetriedCall::Handler {
 public:
  SessionCall(TaskId id, Session& session, NodeHealth* health, ErasedRequest request, Duration timeout)
      : session_(session),
        deadline_(session.get_runtime().get_monotonic_time() + timeout),
        call_(session.get_runtime(), *this, health),
        id_(id),
        request_(std::move(request)) {}

  void start_call(Duration hedge_delay = RetryPolicy::kNever) {
    call_.start_call({.timeout = session_.get_time_until(deadline_), .hedge_delay = hedge_delay});
  }

 protected:
  // Runs before an attempt is reported as failed.
  virtual void handle_failure(const Error& error) = 0;

  void send_request(const NodeEndpoint& node, Duration max_timeout) {
    request_.send_attempt(node.address, std::min(max_timeout, session_.get_time_until(deadline_)),
                          call_.get_scope().bind(std::bind_front(&SessionCall::handle_result, this, node.name)));
  }

  void fail_call(ErrorCode code, std::string_view target) {
    const auto self = session_.get_scheduler().release_task(id_);
    request_.report_error(make_error(code, "request to {} failed: {}", target, call_.get_last_failure().message));
  }

  Session& session_;
  const MonotonicTime deadline_;
  RetriedCall call_;

 private:
  void handle_result(const std::string& node_name, const Result<const Rejection*>& result, const Task& complete) {
    const Rejection* rejection = result ? *result : nullptr;
    if (result ? !rejection || rejection->reason == RejectionReason::kShardEnded : !is_retryable(result.error().code)) {
      call_.report_success(node_name);
      const auto self = session_.get_scheduler().release_task(id_);
      return complete();
    }
    if (result && rejection->route) session_.update_route(*rejection->route);
    const Error error = result ? convert_rejection(*rejection) : result.error();
    handle_failure(error);
    call_.report_failure(node_name, error, result ? rejection->retry_delay : 0ms);
  }

  const TaskId id_;
  const ErasedRequest request_;
};

class CoordinatorCall final : public SessionCall {
 public:
  using SessionCall::SessionCall;

 private:
  std::vector<NodeEndpoint> list_nodes() override { return session_.get_coordinators(); }
  void send_attempt(const NodeEndpoint& node) override {
    ++pending_attempt_count_;
    send_request(node, attempt_timeout_);
  }
  // If all coordinators are slow, hedging at most doubles their load.
  bool admit_hedge() override { return pending_attempt_count_ < 2; }
  void handle_failure(const Error& error) override {
    --pending_attempt_count_;
    if (error.code == ErrorCode::kOutcomeUnknown) attempt_timeout_ = std::min<Duration>(2 * attempt_timeout_, 1min);
  }
  void handle_call_failure(const Error& error) override { fail_call(error.code, "a coordinator"); }

  int pending_attempt_count_ = 0;
  Duration attempt_timeout_ = 1s;  // Starts short to skip a paused coordinator, and grows to allow a slow request.
};

// Starts again whenever the partition has a new epoch, for which it watches after a failure or a stall.
class LeaderCall final : public SessionCall {
 public:
  LeaderCall(TaskId id, Session& session, PartitionId partition, ErasedRequest request, Duration timeout)
      : SessionCall(id, session, nullptr, std::move(request), timeout), partition_(partition) {}

 private:
  std::vector<NodeEndpoint> list_nodes() override {
    if (const PartitionRoute* route = session_.find_route(partition_)) return {route->keepers.front()};
    watch_route();
    return {};
  }

  void send_attempt(const NodeEndpoint& node) override {
    watch_scope_.cancel_callbacks();
    epoch_ = session_.find_route(partition_)->epoch;
    stall_timer_->start(kStallTimeout, [this] { watch_route(); });
    send_request(node, Duration::max());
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
      session_.has_newer_route(partition_, epoch_) ? start_call() : watch_route();
    }));
  }

  const PartitionId partition_;
  Epoch epoch_;
  std::unique_ptr<Timer> stall_timer_ = session_.get_runtime().create_timer();
  CallbackScope watch_scope_;
};

}  // namespace

void start_coordinator_call(Session& session, NodeHealth& health, ErasedRequest request, Duration timeout,
                            Duration hedge_delay) {
  session.get_scheduler()
      .create_task<CoordinatorCall>(session, &health, std::move(request), timeout)
      .start_call(hedge_delay);
}

void start_leader_call(Session& session, PartitionId partition, ErasedRequest request, Duration timeout) {
  session.get_scheduler().create_task<LeaderCall>(session, partition, std::move(request), timeout).start_call();
}

}  // namespace storylog::client
