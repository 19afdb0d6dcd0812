#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "cli/commands/group_kill_pipes.h"
#include "cli/commands/job_watchdog.h"
#include "cli/commands/process_tree.h"

namespace storylog::cli {

struct CommandExit {
  int status = 0;  // The command's, or 128 plus the number of the signal that ended it.
  // The terminating signal that this process had received by then, so that the command may have left its work undone.
  std::optional<int> interrupting_signal;

  bool is_success() const { return status == 0 && !interrupting_signal; }
};

// Runs a command below a watchdog (see job_watchdog.h). Every process that the command starts ends with it, and with
// this process, even after SIGKILL. It gets SIGTERM, and SIGKILL after the kill delay.
class SupervisedCommand {
 public:
  SupervisedCommand() = default;
  SupervisedCommand(const SupervisedCommand&) = delete;
  SupervisedCommand& operator=(const SupervisedCommand&) = delete;
  ~SupervisedCommand();

  // Requires that this process has had no other thread. Later threads must block all signals.
  Result<void> start_watchdog(const JobOptions& options);
  // From here on, the signals that wait_for_exit forwards do not end this process.
  Result<void> start_command(uint64_t generation);
  // Makes wait_for_exit end the job. Thread-safe. Requires that the watchdog has started.
  static void request_stop();
  // Forwards this process's terminating and user-defined signals until no process of the job is left. SIGTSTP stops
  // the job for as long as this process. After a success, the processes that have left the command's first group run
  // until the destruction, since the command may have detached its work.
  CommandExit wait_for_exit();
  // Lets those processes outlive this one.
  void detach_remaining_processes();
  // Call it repeatedly during a long wait after the job's end. It lets the terminal's signals take their effect on this
  // process at once, and SIGTERM and SIGHUP after the kill delay. SIGUSR1 and SIGUSR2 stay blocked.
  void unblock_signals();

 private:
  using Clock = std::chrono::steady_clock;

  // Updates `group_pipes_` if that is due, and returns the time until the next update.
  Duration update_group_pipes();
  void handle_signal(int signal);
  void reap_children();
  void receive_exit();

  std::string program_;
  Duration kill_delay_{};
  std::optional<ProcessTree> tree_;
  pid_t watchdog_id_ = 0;  // Until it is reaped.
  pid_t group_id_ = 0;     // Of the watchdog's process group, in which the command starts.
  pid_t command_id_ = 0;
  int socket_ = -1;
  int signal_descriptor_ = -1;
  KillPipes kill_pipes_{};
  GroupKillPipes group_pipes_;    // For the groups that `kill_pipes_` lacks.
  Clock::time_point start_time_;  // Of the command.
  Clock::time_point next_scan_time_;
  std::vector<int> descriptors_;
  std::optional<int> interrupting_signal_;
  // The last terminating signal that this process was started to ignore, as in the background of a script, and its
  // time.
  std::optional<std::pair<int, Clock::time_point>> ignored_signal_;
  std::optional<CommandExit> exit_;
  std::optional<Clock::time_point> late_signal_time_;  // When unblock_signals first found SIGTERM or SIGHUP pending.
};

}  // namespace storylog::cli
