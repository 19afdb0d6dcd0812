#include "cli/deferred_interrupt.h"

#include <unistd.h>

#include <atomic>

namespace storylog::cli {
namespace {

constexpr unsigned kGracePeriodSeconds = 2;

std::atomic<int> pending_signal = 0;

void record_signal(int signal_number) {
  pending_signal = signal_number;
  ::alarm(kGracePeriodSeconds);
}

}  // namespace

DeferredInterrupt::DeferredInterrupt() {
  struct sigaction action {};
  action.sa_handler = record_signal;
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    struct sigaction& previous_action = previous_actions_[signal_number];
    ::sigaction(signal_number, nullptr, &previous_action);
    if (previous_action.sa_handler != SIG_IGN) ::sigaction(signal_number, &action, nullptr);
  }
}

DeferredInterrupt::~DeferredInterrupt() {
  for (const auto& [signal_number, action] : previous_actions_) ::sigaction(signal_number, &action, nullptr);
  if (is_pending()) std::raise(pending_signal);
}

bool DeferredInterrupt::is_pending() { return pending_signal != 0; }

}  // namespace storylog::cli
