#include "cli/deferred_interrupt.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>

namespace storylog::cli {
namespace {

constexpr unsigned kGracePeriodSeconds = 3;
constexpr std::chrono::milliseconds kMinRepeatInterval(500);

std::atomic<int> pending_signal = 0;
std::atomic<std::chrono::steady_clock::time_point> earliest_repeat_time = std::chrono::steady_clock::time_point::max();

void raise_pending_signal(int) {
  std::signal(pending_signal, SIG_DFL);
  std::raise(pending_signal);
}

// The remaining output then seldom has to wait for a slow consumer.
void enlarge_output_pipe() {
  constexpr int kPipeBytes = 1 << 20;  // The default limit for users.
  const int saved_errno = errno;
  if (::fcntl(STDOUT_FILENO, F_GETPIPE_SZ) < kPipeBytes) ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
  errno = saved_errno;
}

void record_signal(int signal_number) {
  const auto now = std::chrono::steady_clock::now();
  if (pending_signal.exchange(signal_number) == 0) {
    earliest_repeat_time = now + kMinRepeatInterval;
    std::signal(SIGALRM, raise_pending_signal);
    ::alarm(kGracePeriodSeconds);
    enlarge_output_pipe();
  } else if (signal_number == SIGINT && now >= earliest_repeat_time.load()) {
    raise_pending_signal(signal_number);
  }
}

}  // namespace

DeferredInterrupt::DeferredInterrupt() {
  struct sigaction action {};
  action.sa_handler = record_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction& previous_action = previous_actions_[signal_number];
    ::sigaction(signal_number, nullptr, &previous_action);
    if (previous_action.sa_handler != SIG_IGN) ::sigaction(signal_number, &action, nullptr);
  }
}

DeferredInterrupt::~DeferredInterrupt() {
  for (const auto& [signal_number, action] : previous_actions_) ::sigaction(signal_number, &action, nullptr);
  if (is_pending()) raise_pending_signal(0);
}

bool DeferredInterrupt::is_pending() { return pending_signal != 0; }

void DeferredInterrupt::record_progress() {
  if (is_pending()) ::alarm(kGracePeriodSeconds);
}

}  // namespace storylog::cli
