#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/periodic_timer.h"

namespace storylog {

// Tests an external service, such as an etcd member or the archive, for a health check. It also tests it periodically,
// and logs when it starts and stops failing. At most one attempt runs at a time, so a service that hangs costs no more
// than that attempt. Not thread-safe.
class DependencyProbe {
 public:
  // Calls its argument once, never inline, after any delay.
  using Attempt = std::function<void(Callback<void>)>;

  // `name` is the service's name in the log.
  DependencyProbe(Runtime& runtime, std::string name, Attempt attempt, Duration max_extra_timeout = {});

  // Succeeds only if an attempt that began after this call has succeeded. Yields an error if an attempt takes longer
  // than 600 ms plus get_extra_timeout. May call `callback` inline.
  void check_dependency(Callback<void> callback);
  const Result<void>& get_last_result() const { return last_result_; }
  // Follows the duration of the last successful attempt, so that a service that is slow but works passes.
  Duration get_extra_timeout() const { return extra_timeout_; }

 private:
  enum class State { kIdle, kRunning, kOverdue };

  void start_attempt();
  void finish_attempt(const Result<void>& result);
  void handle_timeout();
  void publish_result(const Result<void>& result);

  const std::string name_;
  const Attempt attempt_;
  Runtime& runtime_;
  const Duration max_extra_timeout_;
  Duration extra_timeout_{};
  MonotonicTime start_time_;  // Of the last attempt.
  State state_ = State::kIdle;
  Result<void> last_result_;
  std::vector<Callback<void>> current_callbacks_;  // Older than the running attempt.
  std::vector<Callback<void>> next_callbacks_;
  const std::unique_ptr<Timer> timeout_timer_;
  PeriodicTimer periodic_timer_;
};

}  // namespace storylog
