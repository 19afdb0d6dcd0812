#include "bench/runner.h"

#include <unistd.h>

#include <deque>
#include <thread>
#include <utility>

#include "bench/story_follower.h"
#include "bench/usage_monitor.h"
#include "bench/writer_group.h"
#include "core/format.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/periodic_timer.h"

namespace storylog::bench {
namespace {

// How long followers may take to catch up after the deadline of the last append.
constexpr Duration kDrainTimeout = 60s;
// Saves wakeups on cores that the servers may share. The delay counts towards the measured latencies.
constexpr Duration kPollInterval = 300us;

bool has_free_descriptor() { return ::close(::dup(STDERR_FILENO)) == 0; }

Error make_descriptor_limit_error(size_t writer_count) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the limit of {} open files is too low for this process's {} writers and its readers: a storylog "
                    "writer needs 2 descriptors, and 4 or more with TLS or while its keeper is slow; raise "
                    "`ulimit -Hn`, or divide the load with --process-count",
                    ::getdtablesize(), writer_count);
}

// The processes of a run by their job, in the order of their indexes.
struct ProcessCounts {
  explicit ProcessCounts(const Workload& workload)
      : shared_count(workload.process_count - workload.follower_process_count),
        hot_follower_count(
            workload.has_hot_story() ? std::min(workload.hot_follower_count, workload.follower_process_count) : 0),
        reader_count(workload.follower_process_count - hot_follower_count) {}

  uint64_t shared_count;        // They share the writers, the probes and the remaining readers.
  uint64_t hot_follower_count;  // Each runs one unfiltered follower of the hot story.
  uint64_t reader_count;        // Each runs the reader of one of the busiest Zipf stories.
};

// An event loop with its activities.
class Worker {
 public:
  Worker(RunState& run, const BenchTarget& target) : runtime_(target.get_network_decorator()), context_(runtime_, run) {
    runtime_.set_poll_interval(kPollInterval);
  }

  ThreadContext& get_context() { return context_; }
  const Result<void>& get_preparation_result() const { return preparation_result_; }

  void add_activities(ActivityList activities) { std::ranges::move(activities, std::back_inserter(activities_)); }

  void add_writers(BenchTarget& target, const ThreadAssignment& assignment, size_t max_pending_count) {
    const Workload& workload = context_.workload;
    const double initial_rate = workload.rate * (1.0 * workload.writer_count / workload.count_initial_writers());
    add_writer_group(target, assignment, 0,
                     {workload.writer_count, initial_rate, workload.ramp, workload.is_saturating, max_pending_count,
                      workload.step_rank_count > 0});
    if (!workload.has_hot_story()) return;
    add_writer_group(
        target, assignment, workload.writer_count,
        {workload.hot_writer_count, workload.rate - initial_rate, workload.hot_ramp, false, max_pending_count});
  }

  // Every Zipf story gets a follower and every reader gets a story, whichever of the two counts is higher.
  void add_reader(BenchTarget& target, uint32_t reader_index) {
    const Workload& workload = context_.workload;
    const std::shared_ptr<LogClient> client = target.create_client(context_);
    for (uint32_t rank = reader_index % workload.story_count; rank < workload.story_count;
         rank += workload.reader_count) {
      add_follower(client, rank, false);
      if (workload.has_campaign()) add_follower(client, workload.get_campaign_story_index(rank), false);
    }
    const uint32_t idle_count = std::min(workload.idle_story_count, workload.followed_idle_story_count);
    for (uint32_t index = reader_index; index < idle_count; index += workload.reader_count) {
      add_follower(client, workload.get_idle_story_index(index), false);
    }
  }

  // Adds the thread's share of the readers that have no process or thread of their own.
  void add_followers(BenchTarget& target, const ThreadAssignment& assignment) {
    const Workload& workload = context_.workload;
    for (const uint32_t reader_index : assignment.list_indexes(workload.reader_count)) {
      if (reader_index >= ProcessCounts(workload).reader_count) add_reader(target, reader_index);
    }
    if (!workload.has_hot_story()) return;
    add_hot_followers(target, assignment.list_indexes(workload.hot_filtered_follower_count).size(), true);
  }

  void add_hot_followers(BenchTarget& target, size_t follower_count, bool is_filtered) {
    for (size_t index = 0; index < follower_count; ++index) {
      add_follower(target.create_client(context_), context_.workload.get_hot_story_index(), is_filtered);
    }
  }

  void prepare_activities() {
    run_operations(
        runtime_, activities_.size(), kPreparationConcurrency,
        [this](size_t index, Callback<void> callback) { activities_[index]->prepare_run(std::move(callback)); },
        [this](Result<void> result) {
          preparation_result_ = std::move(result);
          runtime_.stop();
        });
    runtime_.run();
  }

  void run_activities() {
    for (const auto& activity : activities_) activity->start_run();
    run_until([this] { return std::ranges::all_of(writer_groups_, &Activity::is_finished); });
    context_.run.progress.add_finished_thread(context_.measurements);
    run_until([this] { return std::ranges::all_of(activities_, &Activity::is_finished); });
    for (const auto& activity : activities_) activity->finish_run();
  }

 private:
  void add_writer_group(BenchTarget& target, const ThreadAssignment& assignment, uint32_t first_writer_index,
                        const WriterGroupOptions& options) {
    auto group = std::make_unique<WriterGroup>(context_, options, target.create_client(context_));
    for (const uint32_t index : assignment.list_indexes(options.total_writer_count)) {
      group->add_writer(target.create_client(context_), first_writer_index + index);
    }
    writer_groups_.push_back(group.get());
    activities_.push_back(std::move(group));
  }

  void add_follower(std::shared_ptr<LogClient> client, uint32_t story_index, bool is_filtered) {
    activities_.push_back(std::make_unique<StoryFollower>(context_, std::move(client), story_index, is_filtered));
  }

  // Runs the event loop until the load has ended and `is_finished` holds, or the process has no descriptor left.
  void run_until(const std::function<bool()>& is_finished) {
    // A busy loop can run the timer again before it stops, and a second stop would end the next run.
    bool is_stopping = false;
    const PeriodicTimer timer(runtime_, 50ms, [&] {
      const Duration now = context_.get_time();
      if (is_stopping) return;
      if (!has_free_descriptor()) context_.run.has_reached_descriptor_limit = true;
      if (!context_.run.has_reached_descriptor_limit && (now < context_.run.get_load_end() || !is_finished())) {
        if (now < context_.run.get_last_deadline() + kDrainTimeout) return;
        context_.measurements.add_violation(
            fmt::format("operations are pending {} after the last deadline", kDrainTimeout));
      }
      is_stopping = true;
      runtime_.stop();
    });
    runtime_.run();
  }

  LinuxRuntime runtime_;
  ThreadContext context_;
  ActivityList activities_;
  std::vector<Activity*> writer_groups_;
  Result<void> preparation_result_;
};

void run_in_parallel(std::deque<Worker>& workers, void (Worker::*phase)()) {
  std::deque<std::jthread> threads;
  for (Worker& worker : workers) threads.emplace_back(phase, &worker);
}

size_t count_writers_per_process(const Workload& workload) {
  const size_t writer_count = workload.writer_count + (workload.has_hot_story() ? workload.hot_writer_count : 0);
  const size_t process_count = ProcessCounts(workload).shared_count;
  return (writer_count + process_count - 1) / process_count;
}

size_t compute_max_pending_count(const Workload& workload, const ProcessOptions& options) {
  return std::max<size_t>(
      1, options.max_pending_mib * kMiB / workload.payload_bytes / count_writers_per_process(workload));
}

// Each unfiltered follower of the hot story has a thread of its own, because it verifies every event of that story.
// They are assigned from the last process down, since the first ones follow the busiest Zipf stories.
size_t count_hot_follower_threads(const Workload& workload, const ProcessOptions& options) {
  if (!workload.has_hot_story()) return 0;
  const ProcessCounts counts(workload);
  const ThreadAssignment process{.process_index = counts.shared_count - 1 - options.process_index,
                                 .process_count = counts.shared_count};
  return process.list_indexes(workload.hot_follower_count - counts.hot_follower_count).size();
}

void add_shared_workers(RunState& run, const ProcessOptions& options, BenchTarget& target,
                        std::deque<Worker>& workers) {
  const Workload& workload = run.workload;
  const uint64_t process_count = ProcessCounts(workload).shared_count;
  for (uint32_t thread_index = 0; thread_index < options.thread_count; ++thread_index) {
    const ThreadAssignment assignment{options.process_index, process_count, thread_index, options.thread_count};
    Worker& worker = workers.emplace_back(run, target);
    worker.add_writers(target, assignment, compute_max_pending_count(workload, options));
    if (options.reader_thread_count == 0) worker.add_followers(target, assignment);
    worker.add_activities(target.create_probes(worker.get_context(), assignment));
  }
  for (uint32_t thread_index = 0; thread_index < options.reader_thread_count; ++thread_index) {
    workers.emplace_back(run, target)
        .add_followers(target, {options.process_index, process_count, thread_index, options.reader_thread_count});
  }
  for (size_t index = 0; index < count_hot_follower_threads(workload, options); ++index) {
    workers.emplace_back(run, target).add_hot_followers(target, 1, false);
  }
}

Result<Duration> choose_load_start(const RunState& run, Duration now) {
  if (!run.workload.start_time) return now + 10ms;
  const Duration load_start = *run.workload.start_time - run.reference_clock_epoch;
  if (load_start < now || load_start > now + 1h) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--start-time={} must be within an hour after the clients are ready, at cluster time {}",
                      *run.workload.start_time, run.reference_clock_epoch + now);
  }
  return load_start;
}

}  // namespace

std::vector<uint32_t> ThreadAssignment::list_indexes(uint32_t count) const {
  std::vector<uint32_t> indexes;
  for (uint64_t position = thread_index; position * process_count + process_index < count; position += thread_count) {
    indexes.push_back(position * process_count + process_index);
  }
  return indexes;
}

Result<Measurements> run_workload(const Workload& workload, const ProcessOptions& options, BenchTarget& target) {
  const ProcessCounts counts(workload);
  const bool is_shared = options.process_index < counts.shared_count;
  const size_t load_thread_count =
      is_shared ? options.thread_count + options.reader_thread_count + count_hot_follower_threads(workload, options)
                : 1;
  const size_t writer_count = is_shared ? count_writers_per_process(workload) : 0;
  if (std::cmp_greater_equal(writer_count * target.get_min_connection_count(), ::getdtablesize()))
    return make_descriptor_limit_error(writer_count);
  RunState run(workload, 1 + load_thread_count);
  run.process_index = options.process_index;
  std::deque<Worker> workers;
  Worker& monitor = workers.emplace_back(run, target);
  ActivityList monitors = target.create_monitors(monitor.get_context(), options.process_index);
  monitors.push_back(std::make_unique<ClientUsageMonitor>(monitor.get_context()));
  monitors.push_back(std::make_unique<HostDelayMonitor>(monitor.get_context()));
  monitor.add_activities(std::move(monitors));
  if (is_shared) {
    add_shared_workers(run, options, target, workers);
  } else if (const uint64_t index = options.process_index - counts.shared_count; index < counts.hot_follower_count) {
    workers.emplace_back(run, target).add_hot_followers(target, 1, false);
  } else {
    workers.emplace_back(run, target).add_reader(target, index - counts.hot_follower_count);
  }

  run_in_parallel(workers, &Worker::prepare_activities);
  if (!has_free_descriptor()) return make_descriptor_limit_error(writer_count);
  for (const Worker& worker : workers) {
    if (!worker.get_preparation_result()) return worker.get_preparation_result().error();
  }
  const Result<Duration> load_start = choose_load_start(run, monitor.get_context().get_time());
  if (!load_start) return load_start.error();
  run.load_start = *load_start;
  run_in_parallel(workers, &Worker::run_activities);
  if (run.has_reached_descriptor_limit) return make_descriptor_limit_error(writer_count);

  Measurements total;
  for (Worker& worker : workers) total.add_measurements(worker.get_context().measurements);
  return total;
}

}  // namespace storylog::bench
