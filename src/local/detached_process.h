#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog::local {

// A process in its own session that outlives its parent. Its pid file also records the boot and the start time,
// so a later process with the same pid is never mistaken for it.
class DetachedProcess {
 public:
  explicit DetachedProcess(std::string pid_path) : pid_path_(std::move(pid_path)) {}

  // Runs `command`, which is looked up on PATH, with this process's environment. Appends its output to `log_path`.
  Result<void> start_process(std::vector<std::string> command, const std::string& log_path) const;

  // Returns nullopt unless the process is running or suspended.
  std::optional<pid_t> find_pid() const;

  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;

  // Sends SIGTERM, after recording that for is_stopping.
  void request_stop() const;
  // Returns whether the process is still running after a request_stop, which another program may have called.
  bool is_stopping() const;

 private:
  std::string get_stop_marker_path() const { return pid_path_ + ".stopping"; }

  std::string pid_path_;
};

// Sends SIGTERM, and SIGKILL after `grace_period`. Returns once all have exited, suspended ones included.
Result<void> stop_processes(const std::vector<DetachedProcess>& processes, Duration grace_period);

}  // namespace storylog::local
