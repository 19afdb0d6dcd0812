#include "cli/commands/supervised_command.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <system_error>

#include "core/format.h"

namespace storylog::cli {
namespace {

constexpr int kStopSignal = SIGURG;  // It is ignored by default, so a late one is harmless.
constexpr int kSignalStatusBase = 128;
constexpr std::array kAwaitedSignals = {SIGTERM, SIGINT,  SIGHUP,  SIGQUIT,    SIGUSR1,
                                        SIGUSR2, SIGTSTP, SIGCHLD, kStopSignal};

sigset_t make_awaited_set() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : kAwaitedSignals) ::sigaddset(&signals, signal);
  return signals;
}

Error make_start_error(const std::string& program, int error_number) {
  return make_error(ErrorCode::kInvalidArgument, "cannot start {:?}: {}", program,
                    std::generic_category().message(error_number));
}

// Runs in the forked child of a process with threads, so it makes only async-signal-safe calls.
[[noreturn]] void run_watchdog(const std::array<int, 2>& pipe_descriptors) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::setpgid(0, 0);
  ::close(pipe_descriptors[1]);
  for (char byte = 0; ::read(pipe_descriptors[0], &byte, 1) < 0 && errno == EINTR;) {
  }
  ::kill(-::getpid(), SIGKILL);
  ::_exit(1);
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

}  // namespace

SupervisedCommand::~SupervisedCommand() {
  if (pipe_descriptor_ >= 0) ::close(pipe_descriptor_);
  if (group_id_ > 0) ::waitpid(group_id_, nullptr, 0);
  if (previous_mask_) ::pthread_sigmask(SIG_SETMASK, &*previous_mask_, nullptr);
}

Result<void> SupervisedCommand::start_command(std::vector<std::string> arguments, std::vector<std::string> variables) {
  const sigset_t awaited_signals = make_awaited_set();
  ::pthread_sigmask(SIG_BLOCK, &awaited_signals, &previous_mask_.emplace());
  std::ignore = std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit status would be discarded.
  std::array<int, 2> pipe_descriptors{};
  if (::pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) return make_start_error(arguments.front(), errno);
  pipe_descriptor_ = pipe_descriptors[1];
  group_id_ = ::fork();
  if (group_id_ == 0) run_watchdog(pipe_descriptors);
  const int fork_error = errno;
  ::close(pipe_descriptors[0]);
  if (group_id_ < 0) return make_start_error(arguments.front(), fork_error);
  ::setpgid(group_id_, group_id_);

  sigset_t default_signals;
  ::sigemptyset(&default_signals);
  ::sigaddset(&default_signals, SIGPIPE);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  ::posix_spawnattr_setpgroup(&attributes, group_id_);
  ::posix_spawnattr_setsigmask(&attributes, &*previous_mask_);
  ::posix_spawnattr_setsigdefault(&attributes, &default_signals);
  add_inherited_variables(variables);
  const int error_number = ::posix_spawnp(&command_id_, arguments.front().c_str(), nullptr, &attributes,
                                          list_pointers(arguments).data(), list_pointers(variables).data());
  ::posix_spawnattr_destroy(&attributes);
  if (error_number != 0) return make_start_error(arguments.front(), error_number);
  return {};
}

void SupervisedCommand::request_stop() { ::kill(::getpid(), kStopSignal); }

int SupervisedCommand::wait_for_exit(Duration kill_delay) const {
  using Clock = std::chrono::steady_clock;
  constexpr timespec kPollInterval{.tv_nsec = 50'000'000};
  const sigset_t awaited_signals = make_awaited_set();
  std::optional<Clock::time_point> stop_time;
  int status = 0;
  while (::waitpid(command_id_, &status, WNOHANG) == 0) {
    siginfo_t details{};
    const int signal = ::sigtimedwait(&awaited_signals, &details, stop_time ? &kPollInterval : nullptr);
    if (signal == kStopSignal && details.si_pid == ::getpid() && !stop_time) {
      stop_time = Clock::now();
      ::kill(-group_id_, SIGTERM);
      ::kill(-group_id_, SIGCONT);
    } else if (signal == SIGTSTP) {
      // The command must not run while no lease is renewed, and it could ignore SIGTSTP. The watchdog stays awake.
      ::kill(-group_id_, SIGSTOP);
      ::kill(group_id_, SIGCONT);
      ::kill(::getpid(), SIGSTOP);
      ::kill(-group_id_, SIGCONT);
    } else if (signal > 0 && signal != SIGCHLD && signal != kStopSignal) {
      ::kill(-group_id_, signal);
      // A stopped process handles no signal until it is continued.
      if (signal != SIGUSR1 && signal != SIGUSR2) ::kill(-group_id_, SIGCONT);
    }
    if (stop_time && Clock::now() - *stop_time >= kill_delay) ::kill(-group_id_, SIGKILL);
  }
  return WIFSIGNALED(status) ? kSignalStatusBase + WTERMSIG(status) : WEXITSTATUS(status);
}

}  // namespace storylog::cli
