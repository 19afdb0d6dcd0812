#pragma once

#include <functional>

#include "runtime/runtime.h"

namespace storylog {

// Calls `on_done` once, possibly before it returns.
using IndexedOperation = std::function<void(size_t index, Task on_done)>;

// Runs `operation` for each index below `count`, in order and at most `max_concurrency` at a time, then runs
// `on_finished`, possibly inside this call.
void run_concurrent_loop(size_t count, size_t max_concurrency, IndexedOperation operation, Task on_finished);

}  // namespace storylog
