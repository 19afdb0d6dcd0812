// Runs blocking calls on several threads.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "storylog/result.h"

namespace storylog {

// Calls `call` with each index below `count`, in ascending order of their starts. Starts no call after an error, and
// returns the first. Blocks.
Result<void> call_in_parallel(size_t count, size_t thread_count, const std::function<Result<void>(size_t)>& call);

// Limits the bytes that concurrent calls hold in memory. Thread-safe.
class ByteBudget {
 public:
  explicit ByteBudget(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // Runs `call` once `size_bytes` fit into the budget, or once no other call is running. Blocks.
  Result<void> run_within(uint64_t size_bytes, const std::function<Result<void>()>& call);

 private:
  const uint64_t max_bytes_;
  std::mutex queue_mutex_;  // Held by the next call, so that small ones do not starve a large one.
  std::mutex mutex_;
  std::condition_variable call_ended_;
  uint64_t used_bytes_ = 0;
};

}  // namespace storylog
