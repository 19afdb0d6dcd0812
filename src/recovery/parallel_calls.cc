#include "recovery/parallel_calls.h"

#include <algorithm>
#include <thread>
#include <vector>

namespace storylog {

Result<void> call_in_parallel(size_t count, size_t thread_count, const std::function<Result<void>(size_t)>& call) {
  std::mutex mutex;
  size_t next_index = 0;
  Result<void> status;
  const auto make_calls = [&] {
    std::unique_lock lock(mutex);
    while (status && next_index < count) {
      const size_t index = next_index++;
      lock.unlock();
      Result<void> result = call(index);
      lock.lock();
      if (status) status = std::move(result);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(thread_count, count)) threads.emplace_back(make_calls);
  make_calls();
  threads.clear();
  return status;
}

Result<void> ByteBudget::run_within(uint64_t size_bytes, const std::function<Result<void>()>& call) {
  {
    const std::scoped_lock queue_lock(queue_mutex_);
    std::unique_lock lock(mutex_);
    call_ended_.wait(lock, [&] { return used_bytes_ == 0 || used_bytes_ + size_bytes <= max_bytes_; });
    used_bytes_ += size_bytes;
  }
  Result<void> result = call();
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= size_bytes;
  call_ended_.notify_one();
  return result;
}

}  // namespace storylog
