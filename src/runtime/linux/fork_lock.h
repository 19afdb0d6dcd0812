#pragma once

#include <shared_mutex>

namespace storylog::io {

// Delays fork until the result is destroyed. Hold it while a library's global state is locked or inconsistent, since a
// child inherits that state without the thread that would restore it.
[[nodiscard]] std::shared_lock<std::shared_mutex> block_fork();

// Like block_fork, for a call that can block for long. It delays fork for at most 250 ms after its construction.
// The constructing thread must hold neither another one nor the result of block_fork.
class TimedForkGuard {
 public:
  TimedForkGuard();
  TimedForkGuard(const TimedForkGuard&) = delete;
  TimedForkGuard& operator=(const TimedForkGuard&) = delete;
  ~TimedForkGuard();
};

}  // namespace storylog::io
