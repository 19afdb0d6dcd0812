#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>
#include <utility>

namespace storylog::io {

// Starts a thread that blocks all signals, which leaves the process's signals to the threads that expect them.
template <typename Function>
std::thread start_background_thread(Function function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread thread(std::move(function));
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return thread;
}

}  // namespace storylog::io
