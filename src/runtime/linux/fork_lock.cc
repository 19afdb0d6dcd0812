#include "runtime/linux/fork_lock.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <thread>

namespace storylog::io {
namespace {

constexpr std::chrono::milliseconds kTimedGuardTimeout(250);
constexpr std::chrono::microseconds kTimedGuardPollInterval(200);

std::shared_mutex fork_mutex;

std::mutex timed_guard_mutex;  // Protects the deadline, and delays new guards during a fork.
std::chrono::steady_clock::time_point timed_guard_deadline;
std::atomic<int> timed_guard_count = 0;

// Locks fork_mutex last, so that event loops that call block_fork do not wait for a TimedForkGuard.
void prepare_fork() {
  timed_guard_mutex.lock();
  while (timed_guard_count > 0 && std::chrono::steady_clock::now() < timed_guard_deadline)
    std::this_thread::sleep_for(kTimedGuardPollInterval);
  fork_mutex.lock();
}

void unlock_mutexes_in_parent() {
  fork_mutex.unlock();
  timed_guard_mutex.unlock();
}

void reset_state_in_child() {
  // The child cannot unlock this mutex, whose owner and waiters are threads of the parent.
  std::construct_at(&fork_mutex);
  timed_guard_count = 0;
  timed_guard_mutex.unlock();
}

[[maybe_unused]] const int kRegistration = pthread_atfork(prepare_fork, unlock_mutexes_in_parent, reset_state_in_child);

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() { return std::shared_lock(fork_mutex); }

TimedForkGuard::TimedForkGuard() {
  const std::lock_guard lock(timed_guard_mutex);
  timed_guard_deadline = std::chrono::steady_clock::now() + kTimedGuardTimeout;
  ++timed_guard_count;
}

TimedForkGuard::~TimedForkGuard() { --timed_guard_count; }

}  // namespace storylog::io
