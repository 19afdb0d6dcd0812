#pragma once

#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace storylog {

// Runs a task every `interval`, first after one interval, until destroyed. The task must not destroy the timer.
class PeriodicTimer {
 public:
  PeriodicTimer(Runtime& runtime, Duration interval, Task task)
      : timer_(runtime.create_timer()), interval_(interval), task_(std::move(task)) {
    schedule_task();
  }
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  void schedule_task() {
    timer_->start(interval_, [this] {
      schedule_task();
      task_();
    });
  }

  std::unique_ptr<Timer> timer_;
  Duration interval_;
  Task task_;
};

}  // namespace storylog
