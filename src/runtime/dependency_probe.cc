#include "runtime/dependency_probe.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

constexpr Duration kAttemptTimeout = 600ms;  // Below the time for which a coordinator waits for a node's health report.
constexpr Duration kAttemptInterval = 30s;

}  // namespace

DependencyProbe::DependencyProbe(Runtime& runtime, std::string name, Attempt attempt, Duration max_extra_timeout)
    : name_(std::move(name)),
      attempt_(std::move(attempt)),
      runtime_(runtime),
      max_extra_timeout_(max_extra_timeout),
      timeout_timer_(runtime.create_timer()),
      periodic_timer_(runtime, kAttemptInterval, [this] { start_attempt(); }) {}

void DependencyProbe::check_dependency(Callback<void> callback) {
  if (state_ == State::kOverdue) return callback(last_result_);
  next_callbacks_.push_back(std::move(callback));
  start_attempt();
}

void DependencyProbe::start_attempt() {
  if (state_ != State::kIdle) return;
  state_ = State::kRunning;
  current_callbacks_ = std::exchange(next_callbacks_, {});
  start_time_ = runtime_.get_monotonic_time();
  timeout_timer_->start(kAttemptTimeout + extra_timeout_, [this] { handle_timeout(); });
  attempt_(std::bind_front(&DependencyProbe::finish_attempt, this));
}

void DependencyProbe::finish_attempt(const Result<void>& result) {
  STORYLOG_CHECK(state_ != State::kIdle, "the probe of {} has no running attempt", name_);
  timeout_timer_->cancel();
  if (result) {
    const Duration duration = runtime_.get_monotonic_time() - start_time_;
    extra_timeout_ = std::clamp<Duration>(2 * duration - kAttemptTimeout, 0s, max_extra_timeout_);
  }
  if (state_ == State::kRunning || !result) publish_result(result);
  state_ = State::kIdle;
  if (!next_callbacks_.empty()) start_attempt();
}

void DependencyProbe::handle_timeout() {
  state_ = State::kOverdue;
  std::ranges::move(std::exchange(next_callbacks_, {}), std::back_inserter(current_callbacks_));
  // An attempt may retry for longer than the timeout, and the previous error then names the cause.
  publish_result(last_result_
                     ? make_error(ErrorCode::kUnavailable, "no reply within {}", kAttemptTimeout + extra_timeout_)
                     : last_result_.error());
}

void DependencyProbe::publish_result(const Result<void>& result) {
  if (result && !last_result_) STORYLOG_LOG(kInfo, "{} passes its health check again", name_);
  if (!result && (last_result_ || last_result_.error().message != result.error().message))
    STORYLOG_LOG(kWarning, "{} fails its health check: {}", name_, result.error().message);
  last_result_ = result;
  for (const Callback<void>& callback : std::exchange(current_callbacks_, {})) callback(result);
}

}  // namespace storylog
