#include "local/detached_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <filesystem>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "core/units.h"
#include "runtime/files.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/linux_file_system.h"

namespace storylog::local {
namespace {

constexpr Duration kKillTimeout = 30s;
constexpr Duration kExitPollInterval = 5ms;

std::string read_first_line(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns "PID START_TIME BOOT_ID", or nullopt if the process has exited.
std::optional<std::string> get_process_identity(pid_t pid) {
  // Indexes among the fields of /proc/PID/stat that follow the parenthesized program name.
  constexpr size_t kStateIndex = 0;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;

  const std::string status = read_first_line(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(status.substr(status.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeIndex) return std::nullopt;
  // The main thread becomes a zombie while other threads may still hold the process's ports and locks.
  if (fields[kStateIndex] == "Z" && std::stoi(fields[kThreadCountIndex]) <= 1) return std::nullopt;
  return fmt::format("{} {} {}", pid, fields[kStartTimeIndex], read_first_line("/proc/sys/kernel/random/boot_id"));
}

// etcd takes each ETCD_* variable as an option, and exits if one repeats an argument.
std::vector<char*> list_inherited_variables() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

Result<pid_t> spawn_process(std::vector<std::string>& command, const std::string& log_path) {
  constexpr mode_t kLogPermissions = 0600;
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kLogPermissions));
  if (!log) return make_errno_error("open", log_path);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& argument) { return argument.data(); });

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // posix_spawn_file_actions_addclosefrom_np needs glibc 2.34.
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO) ::posix_spawn_file_actions_addclose(&actions, descriptor);
  }
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error_number = ::posix_spawnp(&pid, arguments.front(), &actions, &attributes, arguments.data(),
                                          list_inherited_variables().data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return pid;
  return make_error(ErrorCode::kUnavailable, "cannot run the program '{}': {}", command.front(),
                    error_number == ENOENT ? "it is not installed, or not on PATH" : describe_errno(error_number));
}

// Returns the pid of a process that is still running after `timeout`.
std::optional<pid_t> wait_for_exit(const std::vector<DetachedProcess>& processes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const DetachedProcess& process : processes) {
    while (const std::optional<pid_t> pid = process.find_pid()) {
      if (std::chrono::steady_clock::now() >= deadline) return pid;
      std::this_thread::sleep_for(kExitPollInterval);
    }
  }
  return std::nullopt;
}

}  // namespace

Result<void> DetachedProcess::start_process(std::vector<std::string> command, const std::string& log_path) const {
  const Result<pid_t> pid = spawn_process(command, log_path);
  if (!pid) return pid.error();
  LinuxFileSystem file_system;
  Result<void> result = write_file_atomically(file_system, pid_path_, get_process_identity(*pid).value_or("") + '\n');
  if (!result) ::kill(*pid, SIGKILL);
  return result;
}

std::optional<pid_t> DetachedProcess::find_pid() const {
  const std::string identity = read_first_line(pid_path_);
  const pid_t pid = std::atoi(identity.c_str());
  return get_process_identity(pid) == identity ? std::optional(pid) : std::nullopt;
}

void DetachedProcess::send_signal(int signal_number) const {
  if (const std::optional<pid_t> pid = find_pid()) ::kill(*pid, signal_number);
}

void DetachedProcess::request_stop() const {
  if (!find_pid()) return;
  // A full disk must not prevent the stop.
  LinuxFileSystem file_system;
  std::ignore = write_file_atomically(file_system, get_stop_marker_path(), read_first_line(pid_path_) + '\n');
  send_signal(SIGTERM);
  send_signal(SIGCONT);
}

bool DetachedProcess::is_stopping() const {
  return find_pid() && read_first_line(get_stop_marker_path()) == read_first_line(pid_path_);
}

Result<void> stop_processes(const std::vector<DetachedProcess>& processes, Duration grace_period) {
  for (const DetachedProcess& process : processes) process.request_stop();
  if (!wait_for_exit(processes, grace_period)) return {};
  for (const DetachedProcess& process : processes) process.send_signal(SIGKILL);
  if (const std::optional<pid_t> pid = wait_for_exit(processes, kKillTimeout)) {
    return make_error(ErrorCode::kUnavailable, "pid={} is still running {} after SIGKILL", *pid, kKillTimeout);
  }
  return {};
}

}  // namespace storylog::local
