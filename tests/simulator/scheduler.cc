#include "simulator/scheduler.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return left.time_and_sequence > right.time_and_sequence;
};

}  // namespace

void Scheduler::schedule_task(Duration delay, Task task, const SimulatedLoop* loop) {
  push_task({{elapsed_time_ + std::max(delay, Duration::zero()), next_sequence_++}, loop, std::move(task)});
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration end_time = elapsed_time_ + timeout;
  while (!predicate()) {
    if (!run_next_task(end_time)) {
      elapsed_time_ = end_time;
      return predicate();
    }
  }
  return true;
}

void Scheduler::requeue_deferred_tasks() {
  for (ScheduledTask& task : std::exchange(deferred_tasks_, {})) push_task(std::move(task));
}

void Scheduler::discard_tasks() {
  requeue_deferred_tasks();
  // The destructors of captured objects may schedule further tasks.
  while (!heap_.empty()) std::exchange(heap_, {}).clear();
}

void Scheduler::push_task(ScheduledTask task) {
  heap_.push_back(std::move(task));
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

bool Scheduler::run_next_task(Duration end_time) {
  if (heap_.empty() || heap_.front().time_and_sequence.first > end_time) return false;
  std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
  ScheduledTask next = std::move(heap_.back());
  heap_.pop_back();
  elapsed_time_ = std::max(elapsed_time_, next.time_and_sequence.first);
  if (next.loop != nullptr && !next.loop->is_alive) return true;
  if (next.loop != nullptr && next.loop->is_paused) {
    deferred_tasks_.push_back(std::move(next));
    return true;
  }
  current_loop_ = next.loop;
  next.task();
  current_loop_ = nullptr;
  return true;
}

}  // namespace storylog
