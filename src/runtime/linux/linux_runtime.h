#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace storylog {

// The production Runtime. While run() is not executing, any one thread may use it and its objects.
class LinuxRuntime final : public Runtime {
 public:
  // Throws std::system_error if the process has no file descriptors left.
  // get_network() returns the result of `decorator`, if one is given.
  explicit LinuxRuntime(const NetworkDecorator& decorator = {});
  ~LinuxRuntime() override;

  // Runs the event loop on the calling thread until stop(). It may be called again afterwards.
  void run();
  // Ends the current or next run(), after the tasks posted so far. Thread-safe.
  void stop();
  // Like post_task, and thread-safe. The tasks of one thread run in order.
  void post_from_any_thread(Task task);

  // While events arrive concurrently, polls at most once per `interval`, which saves a wakeup per event.
  // Under high load the interval doubles. Timers may be late by as much, unless a connection has priority.
  void set_poll_interval(Duration interval);
  // Makes later worker pools run their jobs on the loop while they cannot start any thread.
  void allow_inline_jobs();
  // Runs `task` on each SIGTERM and SIGINT. Call it at most once, while worker pools own all other threads.
  void handle_termination_signals(Task task);

  // Returns the network without the decorator.
  Network& get_tcp_network();
  // Returns how often a connection has passed its queued bytes to the kernel, which makes at least one packet.
  uint64_t get_socket_send_count() const;

  MonotonicTime get_monotonic_time() override;
  Timestamp get_wall_time() override;
  Duration get_busy_time() override;
  MachineCpuTime read_machine_cpu_time() override;
  uint64_t generate_random() override;
  void post_task(Task task) override;
  std::unique_ptr<Timer> create_timer() override;
  std::unique_ptr<WorkerPool> create_worker_pool(std::string_view name, size_t thread_count) override;
  Network& get_network() override;
  FileSystem& get_file_system() override;
  [[noreturn]] void terminate_process(const Error& error) override;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace storylog
