#pragma once

#include <shared_mutex>

namespace storylog::io {

// Delays fork until the result is destroyed. Hold it while a library's global state is locked or inconsistent, since a
// child inherits that state without the thread that would restore it.
[[nodiscard]] std::shared_lock<std::shared_mutex> block_fork();

}  // namespace storylog::io
