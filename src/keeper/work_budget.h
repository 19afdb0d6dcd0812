#pragma once

#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace storylog::keeper {

// Limits one kind of work per event loop iteration, so that replication messages are handled between its slices.
class WorkBudget {
 public:
  // `on_renewal` runs in a later iteration after the budget was exhausted.
  WorkBudget(Runtime& runtime, size_t limit, Task on_renewal)
      : timer_(runtime.create_timer()), limit_(limit), on_renewal_(std::move(on_renewal)) {}

  bool is_available(size_t limit_factor = 1) const { return used_ < limit_factor * limit_; }

  void consume_cost(size_t cost) {
    const bool was_available = is_available();
    used_ += cost;
    if (was_available && !is_available()) schedule_renewal(0ms);
  }

  void schedule_renewal(Duration delay) {
    timer_->start(delay, [this] {
      used_ = 0;
      on_renewal_();
    });
  }

 private:
  std::unique_ptr<Timer> timer_;
  size_t limit_;
  Task on_renewal_;
  size_t used_ = 0;
};

}  // namespace storylog::keeper
