#include "tls/fork_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <memory>

namespace storylog::tls {
namespace {

std::shared_mutex fork_mutex;

// The child cannot unlock the mutex, whose owner and waiters are threads of the parent.
[[maybe_unused]] const int kRegistration =
    pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); }, [] { std::construct_at(&fork_mutex); });

// OpenSSL would otherwise free a thread's state in a destructor of its own, which takes a global lock.
struct ThreadStateOwner {
  ~ThreadStateOwner() {
    const std::shared_lock guard(fork_mutex);
    OPENSSL_thread_stop();
  }
};

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() {
  thread_local const ThreadStateOwner kOwner;
  return std::shared_lock(fork_mutex);
}

}  // namespace storylog::tls
