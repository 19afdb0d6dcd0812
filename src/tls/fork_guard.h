#pragma once

#include <shared_mutex>

namespace storylog::tls {

// Delays fork until the result is destroyed. Hold it during calls that take OpenSSL's global locks: a child inherits
// such a lock without the thread that would release it.
[[nodiscard]] std::shared_lock<std::shared_mutex> block_fork();

}  // namespace storylog::tls
