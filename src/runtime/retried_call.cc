#include "runtime/retried_call.h"

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr std::string_view kNoNodes = "no node could be asked";
constexpr Duration kStallRetryDelay = 3ms;
constexpr Duration kMaxQueueingDuration = 2500ms;

}  // namespace

Duration RetryBackoff::compute_next_delay(Runtime& runtime, Duration min_delay, Duration max_base_delay) {
  const Duration delay = std::clamp<Duration>(min_delay, base_delay_, 5s);
  base_delay_ = std::min(2 * base_delay_, max_base_delay);
  return delay + Duration(runtime.generate_random() % static_cast<uint64_t>(delay.count() / 2));
}

RetriedCall::RetriedCall(Runtime& runtime, Handler& handler, NodeHealth* shared_health, TransferMonitor* transfers)
    : runtime_(runtime),
      handler_(handler),
      shared_health_(shared_health),
      transfers_(transfers),
      timer_(runtime.create_timer()) {}

void RetriedCall::start_call(const RetryPolicy& policy) {
  STORYLOG_CHECK(policy.hedge_delay > 0ns && policy.max_base_delay >= 1ms);
  cancel_call();
  const MonotonicTime now = runtime_.get_monotonic_time();
  policy_ = policy;
  attempts_.clear();
  pending_count_ = 0;
  is_active_ = true;
  asks_all_nodes_ = false;
  retry_ = {};
  min_hedge_time_ = progress_time_ = now;
  transfer_duration_ = {};
  deadline_ = now + policy.timeout;
  // The handler refreshes a stale node list at the report, so it must precede the deadline.
  next_delay_report_ = policy.delay_report_interval == RetryPolicy::kNever
                           ? MonotonicTime::max()
                           : now + std::min(policy.delay_report_interval, policy.timeout / 2);
  last_failure_ = {ErrorCode::kUnavailable, std::string(kNoNodes)};
  data_loss_.reset();
  if (policy.timeout <= 0ns) return timer_->start(0ns, [this] { continue_call(); });
  send_attempts(handler_.list_nodes(), now);
}

void RetriedCall::cancel_call() {
  STORYLOG_CHECK(!is_sending_, "a completion callback ran inside send_attempt");
  if (!std::exchange(is_active_, false)) return;
  timer_->cancel();
  scope_.cancel_callbacks();
}

void RetriedCall::report_success(const std::string& node_name) {
  const NodeAttempts& winner = end_attempt(node_name);
  cancel_call();
  if (shared_health_ != nullptr) shared_health_->record_answered_call();
  // After a stall the first reply says nothing about the other nodes, and preferring its sender would move all readers
  // to the leader.
  if (asks_all_nodes_) return;
  for (const NodeAttempts& attempts : attempts_) {
    if (attempts.pending_count == 0 || attempts.send_time >= winner.send_time) continue;
    STORYLOG_COVER("read.hedged_attempt_won");
    report_lag(attempts.node_name);
    if (shared_health_ != nullptr && attempts.transfer_duration > 0ns && winner.transfer_duration == 0ns)
      shared_health_->record_fast_hedge();
  }
  // Otherwise each late reply of the previously preferred node would undo a concurrent call's change.
  if (!winner.was_preferred) get_health().prefer_node(node_name);
}

void RetriedCall::report_stall(const std::string& node_name) {
  end_attempt(node_name);
  asks_all_nodes_ = true;
  deadline_ = runtime_.get_monotonic_time() + policy_.timeout;
  timer_->start(kStallRetryDelay, [this] { continue_call(); });
}

void RetriedCall::report_progress(Duration hedge_delay) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  // Otherwise a request that always fails after some progress would never time out.
  const auto is_first_attempt = [](const NodeAttempts& attempts) {
    return attempts.pending_count == 1 && attempts.count == 1;
  };
  if (std::ranges::any_of(attempts_, is_first_attempt)) deadline_ = now + std::max(policy_.timeout, hedge_delay);
  min_hedge_time_ = now + hedge_delay;
  progress_time_ = now;
}

void RetriedCall::report_lag(const std::string& node_name) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  own_health_.mark_suspect(node_name, now);
  if (shared_health_ != nullptr) shared_health_->mark_suspect(node_name, now);
}

void RetriedCall::report_failure(const std::string& node_name, const Error& error, Duration min_delay) {
  NodeAttempts& attempts = end_attempt(node_name);
  last_failure_ = add_error_context(error, node_name);
  // A node that fails in the middle of a long transfer must leave time for the others.
  if (error.code == ErrorCode::kOutcomeUnknown && attempts.count == 1) deadline_ += measure_transfer(attempts);
  if (error.code == ErrorCode::kDataLoss && policy_.has_independent_copies) {
    STORYLOG_COVER("read.copy_damaged");
    attempts.has_lost_data = true;
    data_loss_ = last_failure_;
  } else if (!is_retryable(error.code)) {
    return fail_call(error);
  }
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (!policy_.has_independent_copies) get_health().mark_failed(node_name, now);
  Retry& retry = policy_.has_independent_copies ? attempts.retry : retry_;
  retry.time = now + retry.backoff.compute_next_delay(runtime_, min_delay, policy_.max_base_delay);
  continue_call();
}

NodeHealth& RetriedCall::get_health() {
  return policy_.has_independent_copies || shared_health_ == nullptr ? own_health_ : *shared_health_;
}

RetriedCall::NodeAttempts& RetriedCall::get_attempts(const std::string& node_name) {
  const auto attempts = std::ranges::find(attempts_, node_name, &NodeAttempts::node_name);
  return attempts != attempts_.end() ? *attempts : attempts_.emplace_back(NodeAttempts{node_name});
}

RetriedCall::NodeAttempts& RetriedCall::end_attempt(const std::string& node_name) {
  STORYLOG_CHECK(!is_sending_, "a completion callback ran inside send_attempt");
  NodeAttempts& attempts = get_attempts(node_name);
  STORYLOG_CHECK(is_active_ && attempts.pending_count > 0, "node {} has no pending attempt", node_name);
  --attempts.pending_count;
  --pending_count_;
  return attempts;
}

void RetriedCall::continue_call() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  std::vector<NodeEndpoint> nodes = handler_.list_nodes();
  std::erase_if(nodes, [&](const NodeEndpoint& node) { return get_attempts(node.name).has_lost_data; });
  measure_transfers();
  if (data_loss_ && (nodes.empty() || now >= get_deadline())) return fail_call(Error(*data_loss_));
  if (now >= get_deadline()) {
    for (const NodeAttempts& attempts : attempts_) {
      if (attempts.pending_count == 0) continue;
      if (last_failure_.message == kNoNodes) last_failure_.message = "no reply from " + attempts.node_name;
      if (!policy_.has_independent_copies) get_health().mark_failed(attempts.node_name, now);
    }
    return fail_call(make_error(ErrorCode::kUnavailable, "none of {} nodes answered within timeout={} ({})",
                                nodes.size(), policy_.timeout, last_failure_.message));
  }
  const bool is_report_due = now - transfer_duration_ >= next_delay_report_;
  if (is_report_due) next_delay_report_ = now - transfer_duration_ + policy_.delay_report_interval;
  send_attempts(std::move(nodes), now);
  if (is_report_due) handler_.handle_call_delay();
}

void RetriedCall::send_attempts(std::vector<NodeEndpoint> nodes, MonotonicTime now) {
  MonotonicTime wake_time = now + policy_.hedge_delay;
  if (nodes.empty()) wake_time = now + retry_.backoff.compute_next_delay(runtime_, {}, policy_.max_base_delay);
  std::erase_if(nodes, [&](const NodeEndpoint& node) {
    const NodeAttempts& attempts = get_attempts(node.name);
    const MonotonicTime retry_time = std::max(attempts.retry.time, retry_.time);
    if (retry_time > now) wake_time = std::min(wake_time, retry_time);
    return retry_time > now || (attempts.pending_count > 0 && !policy_.repeats_pending_attempts);
  });
  const auto get_rank = [&](const NodeEndpoint& node) {
    return std::pair(get_attempts(node.name).count, get_health().get_rank(node.name, now, shared_health_));
  };
  const auto best_node = std::ranges::min_element(nodes, {}, get_rank);
  if (!nodes.empty() && (pending_count_ == 0 || try_admit_hedge(*best_node, now, wake_time))) {
    is_sending_ = true;
    for (const NodeEndpoint& node : asks_all_nodes_ ? std::span(nodes) : std::span(best_node, 1)) {
      NodeAttempts& attempts = get_attempts(node.name);
      ++attempts.count;
      ++attempts.pending_count;
      ++pending_count_;
      attempts.address = node.address;
      attempts.send_time = now;
      attempts.transfer_duration = {};
      attempts.was_preferred = node.name == get_health().get_preferred_node();
      handler_.send_attempt(node);
    }
    is_sending_ = false;
    wake_time = now + policy_.hedge_delay * (policy_.repeats_pending_attempts ? pending_count_ : 1);
  } else if (pending_count_ > 1 && wake_time == now + policy_.hedge_delay && !policy_.has_independent_copies &&
             !policy_.repeats_pending_attempts) {
    // Thousands of calls can wait for overloaded nodes. The end of an attempt continues this one at once.
    const auto newest = std::ranges::max_element(attempts_, {}, &NodeAttempts::send_time);
    wake_time = std::max(wake_time, now + (now - newest->send_time));
  }
  wake_time = std::min(wake_time, std::min(next_delay_report_, deadline_) + transfer_duration_);
  timer_->start(wake_time - now, [this] { continue_call(); });
}

Duration RetriedCall::measure_transfer(const NodeAttempts& attempts) {
  if (transfers_ == nullptr) return {};
  return transfers_->measure_transfer_duration(attempts.address, std::max(attempts.send_time, progress_time_));
}

// Later attempts do not count. Otherwise a request that always fails after some progress would never time out.
void RetriedCall::measure_transfers() {
  transfer_duration_ = {};
  for (NodeAttempts& attempts : attempts_) {
    if (attempts.pending_count == 0) continue;
    attempts.transfer_duration = measure_transfer(attempts);
    if (attempts.send_time < deadline_) transfer_duration_ = std::max(transfer_duration_, attempts.transfer_duration);
  }
}

// If it refuses, it may lower `wake_time`.
bool RetriedCall::try_admit_hedge(const NodeEndpoint& node, MonotonicTime now, MonotonicTime& wake_time) {
  if (is_queued_at_busy_node(now)) return false;
  bool is_transferring = false;
  for (const NodeAttempts& attempts : attempts_) {
    if (attempts.pending_count == 0 || transfers_ == nullptr) continue;
    // A nearer node is asked as early as on a short link.
    const Duration round_trip_time =
        std::min(transfers_->get_round_trip_time(attempts.address), transfers_->get_round_trip_time(node.address));
    const MonotonicTime hedge_time = attempts.send_time + policy_.hedge_delay + round_trip_time;
    if (round_trip_time > 0ns && now < hedge_time) {
      wake_time = std::min(wake_time, hedge_time);
      return false;
    }
    const MonotonicTime silence_start = std::max(attempts.send_time, progress_time_) + attempts.transfer_duration;
    is_transferring |= attempts.transfer_duration > 0ns && now < silence_start + policy_.hedge_delay + round_trip_time;
  }
  if (is_transferring && (shared_health_ == nullptr || !shared_health_->try_hedge_transfer())) {
    STORYLOG_COVER("rpc.transfer_not_hedged");
    wake_time = std::min(wake_time, now + policy_.hedge_delay / 2);
    return false;
  }
  return handler_.admit_hedge();
}

// Hedging each request in a busy node's queue would multiply the overload.
bool RetriedCall::is_queued_at_busy_node(MonotonicTime now) const {
  if (now < min_hedge_time_) return true;
  return shared_health_ != nullptr && std::ranges::any_of(attempts_, [&](const NodeAttempts& attempts) {
           return attempts.pending_count > 0 &&
                  now - attempts.send_time < std::min(policy_.timeout / 2, kMaxQueueingDuration) &&
                  shared_health_->has_sent_page_since(attempts.node_name, now - policy_.hedge_delay);
         });
}

void RetriedCall::fail_call(const Error& error) {
  cancel_call();
  handler_.handle_call_failure(error);
}

}  // namespace storylog
