#include "merger/concurrent_loop.h"

#include <utility>

namespace storylog {
namespace {

struct Loop {
  size_t count = 0;
  size_t max_concurrency = 0;
  IndexedOperation operation;
  Task on_finished;
  size_t started_count = 0;
  size_t done_count = 0;
  bool is_starting = false;  // Keeps operations that complete at once from recursing.
};

void start_operations(const std::shared_ptr<Loop>& loop) {
  if (std::exchange(loop->is_starting, true)) return;
  while (loop->started_count < loop->count && loop->started_count - loop->done_count < loop->max_concurrency) {
    loop->operation(loop->started_count++, [loop] {
      ++loop->done_count;
      start_operations(loop);
    });
  }
  loop->is_starting = false;
  if (loop->done_count == loop->count) loop->on_finished();
}

}  // namespace

void run_concurrent_loop(size_t count, size_t max_concurrency, IndexedOperation operation, Task on_finished) {
  start_operations(std::make_shared<Loop>(Loop{count, max_concurrency, std::move(operation), std::move(on_finished)}));
}

}  // namespace storylog
