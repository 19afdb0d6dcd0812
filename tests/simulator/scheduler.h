#pragma once

#include <functional>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "simulator/seeded_random.h"

namespace storylog {

// The scheduling state of one process.
struct SimulatedLoop {
  std::string process_name;
  std::string machine_name;
  bool is_alive = true;
  bool is_paused = false;
};

// Runs tasks in the order of simulated time; tasks with equal times run in the order of scheduling.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  // Returns the true time, which no simulated clock fault affects.
  Timestamp get_time() const { return kStartTime + elapsed_time_; }
  Duration get_elapsed_time() const { return elapsed_time_; }
  SeededRandom& get_random() { return random_; }

  // A task with a `loop` is deferred while that loop is paused, and discarded once it is not alive.
  void schedule_task(Duration delay, Task task, const SimulatedLoop* loop = nullptr);

  void run_for(Duration duration);
  // Evaluates `predicate` after each task. Returns false if it is still false after `timeout` of simulated time.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 60s);

  // Must be called after a loop stops being paused.
  void requeue_deferred_tasks();
  // Attributes the rest of the current task to `loop`.
  void set_current_loop(const SimulatedLoop* loop) { current_loop_ = loop; }

 protected:
  ~Scheduler() = default;
  const SimulatedLoop* get_current_loop() const { return current_loop_; }
  void discard_tasks();

 private:
  struct ScheduledTask {
    const SimulatedLoop* loop = nullptr;
    Task task;
  };
  // Small, because sifting these is the simulator's largest cost.
  struct QueueEntry {
    Duration time{};
    uint64_t sequence = 0;
    size_t task_index = 0;

    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };
  using Queue = std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>>;

  static constexpr Timestamp kStartTime = make_timestamp(1'800'000'000'000'000'000);

  bool run_next_task(Duration end_time);

  SeededRandom random_;
  Duration elapsed_time_{};
  uint64_t next_sequence_ = 0;
  const SimulatedLoop* current_loop_ = nullptr;
  std::vector<ScheduledTask> tasks_;
  std::vector<size_t> free_task_indexes_;
  // Most tasks are due at once, and would have to pass hundreds of timers in a single heap.
  Queue near_queue_;
  Queue far_queue_;
  std::vector<QueueEntry> deferred_entries_;
};

}  // namespace storylog
