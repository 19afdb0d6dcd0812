#include "simulator/simulated_process.h"

#include <deque>
#include <list>

#include "core/logging.h"
#include "runtime/callback_scope.h"
#include "simulator/simulator.h"

namespace storylog {

class SimulatedProcess::LoopTimer final : public Timer {
 public:
  explicit LoopTimer(SimulatedProcess& process) : process_(process) {}

  void start(Duration delay, Task task) override {
    constexpr Duration kMaxDelay = 24h * 365;  // Keeps the deadline from overflowing.
    task_ = std::move(task);
    deadline_ = process_.get_monotonic_time() + std::clamp(delay, Duration::zero(), kMaxDelay);
    schedule_expiration();
  }
  void cancel() override { task_ = nullptr; }
  bool is_pending() const override { return task_ != nullptr; }

 private:
  void schedule_expiration() {
    const auto expire = [this, generation = ++generation_] {
      if (generation != generation_ || !task_) return;
      if (process_.get_monotonic_time() < deadline_) return schedule_expiration();
      std::exchange(task_, nullptr)();
    };
    const Duration delay = process_.machine_.get_clock().estimate_delay(deadline_);
    process_.simulator_.schedule_task(delay, scope_.bind(expire), &process_.loop_);
  }

  SimulatedProcess& process_;
  Task task_;
  MonotonicTime deadline_;
  uint64_t generation_ = 0;
  CallbackScope scope_;
};

// A job takes effect at one instant, at the end of its latency. Its completion follows a little later.
class SimulatedProcess::JobQueue final : public WorkerPool {
 public:
  JobQueue(SimulatedProcess& process, std::string_view name, size_t thread_count)
      : process_(process),
        random_(process.simulator_.get_random()),
        faults_(process.machine_.get_disk().get_faults()),
        thread_count_(thread_count),
        name_(name) {
    process_.job_queues_.push_back(this);
  }
  ~JobQueue() override { std::erase(process_.job_queues_, this); }

  void submit_job(Task job, Task on_complete) override {
    queued_jobs_.push_back({std::move(job), std::move(on_complete)});
    start_next_job();
  }

  void interrupt_jobs(std::optional<uint64_t> job_operation_count) {
    constexpr uint64_t kMaxRandomOperationCount = 6;
    for (const Job& job : running_jobs_) {
      const uint64_t random_count = random_.draw_integer(0, random_.draw_integer(1, kMaxRandomOperationCount));
      const uint64_t operation_count = job_operation_count.value_or(random_count);
      process_.file_system_.limit_operations(operation_count);
      if (operation_count > 0) job.work();
    }
  }

 private:
  struct Job {
    Task work;
    Task on_complete;
  };

  template <typename Function>
  void schedule_step(DurationRange delay, Function step) {
    process_.simulator_.schedule_task(random_.draw_duration(delay), scope_.bind(std::move(step)), &process_.loop_);
  }

  void start_next_job() {
    if (queued_jobs_.empty() || running_jobs_.size() >= thread_count_) return;
    const auto job = queued_jobs_.begin();
    running_jobs_.splice(running_jobs_.end(), queued_jobs_, job);
    schedule_step(faults_.job_latency, [this, job] { execute_job(job); });
  }

  void execute_job(std::list<Job>::iterator job) {
    if (faults_.is_hung || faults_.hung_pool_name == name_)
      return schedule_step({1ms, 10ms}, [this, job] { execute_job(job); });
    job->work();
    completions_.push_back(std::move(job->on_complete));
    running_jobs_.erase(job);
    start_next_job();
    schedule_step({1us, 50us}, [this] {
      const Task on_complete = std::move(completions_.front());
      completions_.pop_front();
      if (on_complete) on_complete();
    });
  }

  SimulatedProcess& process_;
  SeededRandom& random_;
  const DiskFaults& faults_;
  size_t thread_count_;
  std::string name_;
  std::list<Job> queued_jobs_;
  std::list<Job> running_jobs_;
  std::deque<Task> completions_;
  CallbackScope scope_;
};

SimulatedProcess::SimulatedProcess(Simulator& simulator, SimulatedMachine& machine, std::string name)
    : simulator_(simulator),
      machine_(machine),
      loop_{.process_name = std::move(name), .machine_name = machine.get_name()},
      file_system_(machine.get_disk(), machine.get_file_locks(), loop_, simulator.get_random()),
      cluster_clock_(machine.get_clock()),
      network_(simulator.get_network().create_interface(loop_)),
      metadata_(simulator.get_metadata().create_client(loop_)) {}

MonotonicTime SimulatedProcess::get_monotonic_time() { return machine_.get_clock().get_monotonic_time(); }

Timestamp SimulatedProcess::get_wall_time() { return machine_.get_clock().get_wall_time(); }

void SimulatedProcess::CpuCounter::set_share(double new_share, Duration time) {
  const Duration total = get_total(time);
  share = new_share;
  offset += total - get_total(time);
}

Duration SimulatedProcess::get_busy_time() { return busy_counter_.get_total(simulator_.get_elapsed_time()); }

MachineCpuTime SimulatedProcess::read_machine_cpu_time() {
  const Duration time = simulator_.get_elapsed_time();
  const Duration stolen_time = stolen_counter_.get_total(time - get_busy_time());
  return {.busy = get_busy_time(), .stolen = stolen_time, .idle = time - get_busy_time() - stolen_time};
}

void SimulatedProcess::set_utilization(double utilization) {
  busy_counter_.set_share(utilization, simulator_.get_elapsed_time());
}

void SimulatedProcess::set_stolen_share(double share) {
  stolen_counter_.set_share(share, simulator_.get_elapsed_time() - get_busy_time());
}

uint64_t SimulatedProcess::generate_random() { return simulator_.get_random().draw_integer(1, UINT64_MAX); }

void SimulatedProcess::post_task(Task task) { simulator_.schedule_task({}, std::move(task), &loop_); }

std::unique_ptr<Timer> SimulatedProcess::create_timer() { return std::make_unique<LoopTimer>(*this); }

std::unique_ptr<WorkerPool> SimulatedProcess::create_worker_pool(std::string_view name, size_t thread_count) {
  return std::make_unique<JobQueue>(*this, name, thread_count);
}

void SimulatedProcess::terminate_process(const Error& error) {
  if (!std::exchange(loop_.is_alive, false)) return;
  STORYLOG_LOG(kError, "process terminated: {}", error);
  termination_error_ = error;
  file_system_.limit_operations(0);
  simulator_.get_network().remove_process(loop_);
  simulator_.schedule_task({}, [this] { kill(); });  // The caller's objects are still in use.
}

void SimulatedProcess::resume() {
  loop_.is_paused = false;
  simulator_.requeue_deferred_tasks();
}

void SimulatedProcess::kill(std::optional<uint64_t> job_operation_count) {
  if (loop_.is_alive) {
    for (JobQueue* queue : job_queues_) queue->interrupt_jobs(job_operation_count);
  }
  loop_.is_alive = false;
  resume();
  file_system_.limit_operations(0);
  simulator_.get_network().remove_process(loop_);
  while (!objects_.empty()) objects_.pop_back();
}

}  // namespace storylog
