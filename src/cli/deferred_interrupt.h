#pragma once

#include <csignal>

#include <map>

namespace storylog::cli {

// While an instance exists, SIGINT and SIGTERM take effect only at its destruction, so that a command can finish its
// output. A repeated signal ends the process at once, and so does the end of a two-second grace period.
// At most one instance may exist at a time.
class DeferredInterrupt {
 public:
  DeferredInterrupt();
  DeferredInterrupt(const DeferredInterrupt&) = delete;
  DeferredInterrupt& operator=(const DeferredInterrupt&) = delete;
  ~DeferredInterrupt();

  // Thread-safe.
  static bool is_pending();

 private:
  std::map<int, struct sigaction> previous_actions_;
};

}  // namespace storylog::cli
