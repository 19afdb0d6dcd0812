#pragma once

#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

#include "core/format.h"
#include "runtime/linux/fork_lock.h"

namespace storylog::io {

// Starts a thread that blocks all signals, which leaves the process's signals to the threads that expect them.
// Fails with kUnavailable if the process cannot have another thread.
template <typename Function>
Result<std::thread> start_background_thread(Function function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  Result<std::thread> thread = std::thread();
  try {
    // When glibc reuses a stack, it frees the thread-local blocks before it clears their pointers. A child that is
    // forked in between would free them again.
    const auto guard = block_fork();
    thread = std::thread(std::move(function));
  } catch (const std::system_error& error) {
    thread = make_error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return thread;
}

// Like start_background_thread, for a thread that nobody joins.
template <typename Function>
Result<void> start_detached_thread(Function function) {
  Result<std::thread> thread = start_background_thread(std::move(function));
  if (!thread) return thread.error();
  thread->detach();
  return {};
}

}  // namespace storylog::io
