#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "storylog/result.h"
#include "storylog/timestamp.h"

namespace storylog::cli {

// Runs a command in a process group of its own, which ends with this object or this process, even after SIGKILL.
class SupervisedCommand {
 public:
  SupervisedCommand() = default;
  SupervisedCommand(const SupervisedCommand&) = delete;
  SupervisedCommand& operator=(const SupervisedCommand&) = delete;
  ~SupervisedCommand();

  // `variables` have the form NAME=VALUE, and override those of this process. Requires that every other thread blocks
  // all signals.
  Result<void> start_command(std::vector<std::string> arguments, std::vector<std::string> variables);
  // Makes wait_for_exit send SIGTERM to the group, and then SIGKILL. Thread-safe. Requires that the command has
  // started.
  static void request_stop();
  // Forwards this process's terminating and user-defined signals to the group until the command exits. SIGTSTP stops
  // the group for as long as this process. Returns the command's exit status, or 128 plus the number of the signal that
  // ended it.
  int wait_for_exit(Duration kill_delay) const;

 private:
  pid_t group_id_ = 0;  // That of the watchdog, a child that kills the group when `pipe_descriptor_` is closed.
  pid_t command_id_ = 0;
  int pipe_descriptor_ = -1;
  std::optional<sigset_t> previous_mask_;
};

}  // namespace storylog::cli
