// The watchdog is the child of `storylog run` that starts the command, adopts its orphans, and ends them all if `run`
// dies. It exits once it has no descendant.
//
// On its socket, it receives the claim's generation, and sends a WatchdogReport after the start and after the exit of
// the command.
#pragma once

#include <sys/types.h>

#include <array>
#include <csignal>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/commands/group_kill_pipes.h"
#include "storylog/client.h"

namespace storylog::cli {

// The functions run in the watchdog, and get the claim's generation.
struct JobOptions {
  std::vector<std::string> arguments;
  Duration kill_delay{};
  // They have the form NAME=VALUE, and override those of this process.
  std::function<std::vector<std::string>(uint64_t)> list_variables;
  // After the death of `run`, the lease must last for as long as the job.
  std::function<Result<KeepAlive>(uint64_t)> keep_lease;
};

struct WatchdogReport {
  pid_t command_id = 0;
  int start_error = 0;  // An errno value.
  int wait_status = 0;
};

// The read ends of two pipes, whose write ends only `run` and the watchdog hold.
using KillPipes = std::array<int, 2>;

// Lets the command's process groups survive the exit of both `run` and the watchdog.
void disarm_kill_pipes(const KillPipes& kill_pipes);

// Requires a newly forked process that has had no other thread.
[[noreturn]] void run_watchdog(const JobOptions& options, int socket, const KillPipes& kill_pipes,
                               GroupKillPipes& group_pipes);

// For a process that waits for a job to end.
constexpr Duration kJobPollInterval = std::chrono::milliseconds(50);

// Returns the next signal of a signalfd, or 0. Waits until there is one, a socket is readable, or `timeout` has passed.
int wait_for_signal(int signal_descriptor, int socket, std::optional<Duration> timeout, int second_socket = -1);

}  // namespace storylog::cli
