#include "runtime/linux/fork_lock.h"

#include <pthread.h>

#include <memory>

namespace storylog::io {
namespace {

std::shared_mutex fork_mutex;

// The child cannot unlock the mutex, whose owner and waiters are threads of the parent.
[[maybe_unused]] const int kRegistration =
    pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); }, [] { std::construct_at(&fork_mutex); });

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() { return std::shared_lock(fork_mutex); }

}  // namespace storylog::io
