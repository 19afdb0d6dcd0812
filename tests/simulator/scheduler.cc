#include "simulator/scheduler.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr Duration kMaxNearDelay = 5ms;

}  // namespace

void Scheduler::schedule_task(Duration delay, Task task, const SimulatedLoop* loop) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index].loop = loop;
  tasks_[task_index].task.swap(task);
  Queue& queue = delay <= kMaxNearDelay ? near_queue_ : far_queue_;
  queue.push({elapsed_time_ + std::max(delay, Duration::zero()), next_sequence_++, task_index});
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
  for (const QueueEntry& entry : std::exchange(deferred_entries_, {})) near_queue_.push(entry);
}

void Scheduler::discard_tasks() {
  // The destructors of captured objects may schedule further tasks.
  while (!tasks_.empty()) {
    near_queue_ = far_queue_ = {};
    deferred_entries_.clear();
    free_task_indexes_.clear();
    std::exchange(tasks_, {}).clear();
  }
}

bool Scheduler::run_next_task(Duration end_time) {
  const bool is_far = near_queue_.empty() || (!far_queue_.empty() && near_queue_.top() > far_queue_.top());
  Queue& queue = is_far ? far_queue_ : near_queue_;
  if (queue.empty() || queue.top().time > end_time) return false;
  const QueueEntry entry = queue.top();
  queue.pop();
  elapsed_time_ = std::max(elapsed_time_, entry.time);
  const SimulatedLoop* loop = tasks_[entry.task_index].loop;
  if (loop != nullptr && loop->is_alive && loop->is_paused) {
    deferred_entries_.push_back(entry);
    return true;
  }
  const Task task = std::move(tasks_[entry.task_index].task);
  free_task_indexes_.push_back(entry.task_index);
  if (loop != nullptr && !loop->is_alive) return true;
  current_loop_ = loop;
  task();
  current_loop_ = nullptr;
  return true;
}

}  // namespace storylog
