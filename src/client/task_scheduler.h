#pragma once

#include <map>
#include <memory>
#include <utility>

#include "core/identifiers.h"
#include "runtime/runtime.h"

namespace storylog::client {

using TaskId = Identifier<struct TaskTag>;

// Owns delayed tasks, for operations that have no other owner. Destruction discards them.
class TaskScheduler {
 public:
  explicit TaskScheduler(Runtime& runtime) : runtime_(runtime) {}

  TaskId schedule_task(Duration delay, Task task) {
    const TaskId id{++task_count_};
    const auto& timer = timers_[id] = runtime_.create_timer();
    timer->start(delay, [this, id, task = std::move(task)]() mutable {
      const Task due_task = std::move(task);
      cancel_task(id);
      due_task();
    });
    return id;
  }

  // Does nothing if the task has run.
  void cancel_task(TaskId id) { timers_.erase(id); }

 private:
  Runtime& runtime_;
  uint64_t task_count_ = 0;
  std::map<TaskId, std::unique_ptr<Timer>> timers_;
};

}  // namespace storylog::client
