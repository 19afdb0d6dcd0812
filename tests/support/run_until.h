#pragma once

#include <functional>

#include "runtime/linux/linux_runtime.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Runs the event loop until `condition` holds, and returns false if it does not within a minute.
[[nodiscard]] inline bool run_until(LinuxRuntime& runtime, const std::function<bool()>& condition) {
  const MonotonicTime deadline = runtime.get_monotonic_time() + 1min;
  const PeriodicTimer poll_timer(runtime, 1ms, [&] { runtime.stop(); });
  while (!condition()) {
    if (runtime.get_monotonic_time() > deadline) return false;
    runtime.run();
  }
  return true;
}

}  // namespace storylog
