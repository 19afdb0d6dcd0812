#include "client/read/hedged_call.h"

#include <algorithm>
#include <tuple>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr Duration kDelayReportInterval = 1s;
constexpr Duration kRetryDelayStep = 3ms;
constexpr Duration kMaxRetryDelay = 100ms;

bool is_independent_of_node(ErrorCode code) {
  return code != ErrorCode::kUnavailable && code != ErrorCode::kOutcomeUnknown && code != ErrorCode::kOverloaded &&
         code != ErrorCode::kDataLoss;
}

}  // namespace

HedgedCall::HedgedCall(Session& session, Handler& handler)
    : session_(session), handler_(handler), timer_(session.get_runtime().create_timer()) {}

void HedgedCall::start_call(Duration hedge_delay, Duration timeout) {
  cancel_call();
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  is_active_ = true;
  asks_all_nodes_ = false;
  hedge_delay_ = hedge_delay;
  timeout_ = timeout;
  deadline_ = now + timeout;
  // The handler refreshes a stale node list at the report, so it must precede the deadline.
  next_delay_report_ = now + std::min(kDelayReportInterval, timeout / 2);
  attempts_.clear();
  last_failure_ = "no reply";
  data_loss_.reset();
  send_next_attempts();
}

void HedgedCall::cancel_call() {
  if (!std::exchange(is_active_, false)) return;
  timer_->cancel();
  scope_.cancel_callbacks();
}

void HedgedCall::report_success(const std::string& node_name) {
  // After a stall the first reply says nothing about the other nodes, and keeping its sender would move all readers
  // to the leader.
  if (asks_all_nodes_) return cancel_call();
  for (const auto& [name, attempts] : attempts_) {
    if (attempts.is_pending && attempts.sent_at < attempts_.at(node_name).sent_at) {
      STORYLOG_COVER("read.hedged_attempt_won");
      report_lag(name);
    }
  }
  preferred_node_ = node_name;
  cancel_call();
}

void HedgedCall::report_merger_page(const std::string& node_name) {
  session_.get_node_health().record_page(node_name, session_.get_runtime().get_monotonic_time());
  report_success(node_name);
}

void HedgedCall::report_stall(const std::string& node_name) {
  attempts_[node_name].is_pending = false;
  asks_all_nodes_ = true;
  deadline_ = session_.get_runtime().get_monotonic_time() + timeout_;
  timer_->start(kRetryDelayStep, [this] { send_next_attempts(); });
}

void HedgedCall::report_lag(const std::string& node_name) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  observed_health_.mark_suspect(node_name, now);
  session_.get_node_health().mark_suspect(node_name, now);
}

void HedgedCall::report_failure(const std::string& node_name, const Error& error, Duration retry_delay) {
  if (is_independent_of_node(error.code)) return fail_call(error);
  NodeAttempts& attempts = attempts_[node_name];
  attempts.is_pending = false;
  ++attempts.failure_count;
  const Duration backoff = std::min<Duration>(attempts.failure_count * kRetryDelayStep, kMaxRetryDelay);
  attempts.retry_at = session_.get_runtime().get_monotonic_time() + std::max(retry_delay, backoff);
  last_failure_ = fmt::format("{}: {}", node_name, error.message);
  if (error.code == ErrorCode::kDataLoss) {
    STORYLOG_COVER("read.copy_damaged");
    attempts.has_lost_data = true;
    data_loss_ = Error{ErrorCode::kDataLoss, last_failure_};
  }
  send_next_attempts();
}

void HedgedCall::send_next_attempts() {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  std::vector<NodeEndpoint> nodes = handler_.list_nodes();
  std::erase_if(nodes, [&](const NodeEndpoint& node) { return attempts_[node.name].has_lost_data; });
  if (data_loss_ && (nodes.empty() || now >= deadline_)) return fail_call(*data_loss_);
  if (now >= deadline_) {
    return fail_call(make_error(ErrorCode::kUnavailable, "none of {} nodes answered within timeout={} ({})",
                                nodes.size(), timeout_, last_failure_));
  }

  // Without nodes, the handler is fetching them.
  MonotonicTime next_attempt_time = std::min(now + (nodes.empty() ? kRetryDelayStep : hedge_delay_), deadline_);
  for (const NodeEndpoint& node : nodes) {
    const MonotonicTime retry_at = attempts_[node.name].retry_at;
    if (retry_at > now) next_attempt_time = std::min(next_attempt_time, retry_at);
  }
  for (const NodeEndpoint& node : select_nodes(std::move(nodes), now)) {
    attempts_[node.name].is_pending = true;
    attempts_[node.name].sent_at = now;
    next_attempt_time = std::min(now + hedge_delay_, deadline_);
    handler_.send_attempt(node);
  }
  if (next_delay_report_ > now) next_attempt_time = std::min(next_attempt_time, next_delay_report_);
  timer_->start(next_attempt_time - now, [this] { send_next_attempts(); });

  if (now >= next_delay_report_) {
    next_delay_report_ = now + kDelayReportInterval;
    handler_.handle_call_delay();
  }
}

// A node that sends other pages is busy, not silent, and hedging each queued request would multiply the overload.
bool HedgedCall::is_queued_at_busy_node(MonotonicTime now) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    return entry.second.is_pending && now - entry.second.sent_at < std::min(timeout_, kAttemptTimeout) / 2 &&
           session_.get_node_health().has_sent_page_since(entry.first, now - hedge_delay_);
  });
}

std::vector<NodeEndpoint> HedgedCall::select_nodes(std::vector<NodeEndpoint> nodes, MonotonicTime now) {
  if (is_queued_at_busy_node(now)) return {};
  std::erase_if(nodes, [&](const NodeEndpoint& node) {
    const NodeAttempts& attempts = attempts_[node.name];
    return attempts.is_pending || attempts.retry_at > now;
  });
  if (asks_all_nodes_ || nodes.empty()) return nodes;
  const auto get_rank = [&](const NodeEndpoint& node) {
    return std::tuple(attempts_[node.name].failure_count, observed_health_.is_suspect(node.name, now),
                      session_.get_node_health().is_suspect(node.name, now), node.name != preferred_node_);
  };
  return {std::move(*std::ranges::min_element(nodes, {}, get_rank))};
}

void HedgedCall::fail_call(const Error& error) {
  cancel_call();
  handler_.handle_call_failure(error);
}

}  // namespace storylog
