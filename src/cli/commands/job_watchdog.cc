#include "cli/commands/job_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "cli/commands/process_tree.h"

namespace storylog::cli {
namespace {

constexpr std::string_view kProcessName = "job-watchdog";
// Above the descriptors that shell scripts redirect.
constexpr int kMinKillPipeDescriptor = 100;

// A kill by the name, the command line or the executable of `run` must not select the watchdog too.
void rename_process() {
  constexpr size_t kArgumentStartField = 45;
  ::prctl(PR_SET_NAME, std::string(kProcessName).c_str());
  const std::vector<std::string> fields = read_process_fields("self");
  if (fields.size() > kArgumentStartField + 1) {
    const uintptr_t start = std::stoull(fields[kArgumentStartField]);
    const size_t size_bytes = std::stoull(fields[kArgumentStartField + 1]) - start;
    if (size_bytes > kProcessName.size()) {
      char* const command_line = reinterpret_cast<char*>(start);  // NOLINT(performance-no-int-to-ptr)
      std::fill(std::ranges::copy(kProcessName, command_line).out, command_line + size_bytes, '\0');
    }
  }
  ::prctl(PR_SET_DUMPABLE, 0);  // Only root can then read /proc/PID/exe.
}

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

void add_inherited_variables(std::vector<std::string>& variables) {
  const std::vector<std::string> overrides = variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const auto has_same_name = [&](const std::string& other) {
      return variable.starts_with(other.substr(0, other.find('=') + 1));
    };
    if (std::ranges::none_of(overrides, has_same_name)) variables.emplace_back(variable);
  }
}

// The command joins the watchdog's group. As a group's leader, it could not call setsid.
WatchdogReport spawn_command(std::vector<std::string> arguments, std::vector<std::string> variables,
                             const sigset_t& signal_mask) {
  sigset_t default_signals;
  ::sigemptyset(&default_signals);
  ::sigaddset(&default_signals, SIGPIPE);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  ::posix_spawnattr_setsigmask(&attributes, &signal_mask);
  ::posix_spawnattr_setsigdefault(&attributes, &default_signals);
  add_inherited_variables(variables);
  WatchdogReport report;
  report.start_error = ::posix_spawnp(&report.command_id, arguments.front().c_str(), nullptr, &attributes,
                                      list_pointers(arguments).data(), list_pointers(variables).data());
  ::posix_spawnattr_destroy(&attributes);
  return report;
}

// If both `run` and the watchdog die, the kernel then kills the group, provided that any process still has the pipe.
void arm_kill_pipe(int descriptor, pid_t group_id) {
  ::fcntl(descriptor, F_SETOWN, -group_id);
  ::fcntl(descriptor, F_SETSIG, SIGKILL);
  ::fcntl(descriptor, F_SETFL, O_ASYNC);
  ::close(descriptor);
}

WatchdogReport start_command(const JobOptions& options, uint64_t generation, const KillPipes& kill_pipes,
                             const sigset_t& signal_mask) {
  KillPipes inherited_pipes{};
  std::ranges::transform(kill_pipes, inherited_pipes.begin(),
                         [](int descriptor) { return ::fcntl(descriptor, F_DUPFD, kMinKillPipeDescriptor); });
  arm_kill_pipe(kill_pipes[0], ::getpid());
  const WatchdogReport report = spawn_command(options.arguments, options.list_variables(generation), signal_mask);
  if (report.start_error == 0) arm_kill_pipe(kill_pipes[1], report.command_id);  // The group that it may create.
  for (const int descriptor : inherited_pipes) ::close(descriptor);
  return report;
}

void send_report(int socket, const WatchdogReport& report) { ::send(socket, &report, sizeof(report), MSG_NOSIGNAL); }

bool is_closed(int socket) {
  char byte = 0;
  return ::recv(socket, &byte, 1, MSG_DONTWAIT) == 0 || errno != EAGAIN;
}

// Returns whether any child remains.
bool reap_children(int socket, WatchdogReport& report) {
  int status = 0;
  pid_t child_id = 0;
  while ((child_id = ::waitpid(-1, &status, WNOHANG)) > 0) {
    if (child_id != report.command_id) continue;
    report = {.wait_status = status};
    send_report(socket, report);
  }
  return child_id == 0;
}

}  // namespace

void disarm_kill_pipes(const KillPipes& kill_pipes) {
  for (const int descriptor : kill_pipes) ::fcntl(descriptor, F_SETFL, 0);
}

int wait_for_signal(int signal_descriptor, int socket, std::optional<Duration> timeout, int second_socket) {
  std::array<pollfd, 3> descriptors = {
      {{signal_descriptor, POLLIN, 0}, {socket, POLLIN, 0}, {second_socket, POLLIN, 0}}};
  ::poll(descriptors.data(), descriptors.size(),
         timeout ? static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(*timeout).count()) : -1);
  signalfd_siginfo details{};
  return ::read(signal_descriptor, &details, sizeof(details)) > 0 ? static_cast<int>(details.ssi_signo) : 0;
}

void run_watchdog(const JobOptions& options, int socket, const KillPipes& kill_pipes, GroupKillPipes& group_pipes) {
  sigset_t signals;
  sigset_t command_mask;
  ::sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, &command_mask);
  Result<ProcessTree> tree = ProcessTree::create_tree(options.kill_delay, ::getpgrp());
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  rename_process();
  const int signal_descriptor = ::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK);
  uint64_t generation = 0;
  if (!tree || signal_descriptor < 0 || ::recv(socket, &generation, sizeof(generation), 0) <= 0) ::_exit(1);

  WatchdogReport report = start_command(options, generation, kill_pipes, command_mask);
  send_report(socket, report);
  std::optional<Result<KeepAlive>> renewals;
  while (reap_children(socket, report)) {
    group_pipes.receive_pipes();
    if (!renewals && is_closed(socket)) {
      tree->begin_termination();
      renewals = options.keep_lease(generation);
      if (!*renewals) tree->skip_kill_delay();
    }
    tree->kill_overdue_members();
    wait_for_signal(signal_descriptor, renewals ? -1 : socket,
                    tree->is_terminating() ? std::optional(kJobPollInterval) : std::nullopt,
                    group_pipes.get_receiving_socket());
  }
  ::_exit(0);
}

}  // namespace storylog::cli
