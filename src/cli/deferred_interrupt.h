#pragma once

#include <csignal>

#include <map>

namespace storylog::cli {

// While an instance exists, SIGHUP, SIGINT and SIGTERM take effect only at its destruction, or after three seconds
// without record_progress, so that a command can finish its output. A second SIGINT takes effect at once if it comes at
// least 500 ms after the first signal. Other repeats do not, since a process often gets one signal from its parent and
// one through its group. At most one instance may exist at a time.
class DeferredInterrupt {
 public:
  DeferredInterrupt();
  DeferredInterrupt(const DeferredInterrupt&) = delete;
  DeferredInterrupt& operator=(const DeferredInterrupt&) = delete;
  ~DeferredInterrupt();

  // Thread-safe.
  static bool is_pending();
  // Restarts the three seconds of a pending signal.
  static void record_progress();

 private:
  std::map<int, struct sigaction> previous_actions_;
};

}  // namespace storylog::cli
