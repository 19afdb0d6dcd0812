#include "tls/fork_guard.h"

#include <openssl/crypto.h>

#include "runtime/linux/fork_lock.h"

namespace storylog::tls {
namespace {

// OpenSSL would otherwise free a thread's state in a destructor of its own, which takes a global lock.
struct ThreadStateOwner {
  ~ThreadStateOwner() {
    const auto guard = io::block_fork();
    OPENSSL_thread_stop();
  }
};

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() {
  thread_local const ThreadStateOwner kOwner;
  return io::block_fork();
}

}  // namespace storylog::tls
