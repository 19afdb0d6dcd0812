#include "cli/commands/supervised_command.h"

#include <fcntl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <system_error>

#include "core/format.h"

namespace storylog::cli {
namespace {

constexpr int kStopSignal = SIGURG;  // It is ignored by default, so a late one is harmless.
constexpr int kSignalStatusBase = 128;

std::atomic<bool> is_stop_requested = false;

sigset_t make_signal_set(std::initializer_list<int> numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : numbers) ::sigaddset(&signals, signal);
  return signals;
}

sigset_t make_awaited_set() {
  return make_signal_set({SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGTSTP, SIGCHLD, kStopSignal});
}

bool is_ignored(int signal) {
  struct sigaction action {};
  ::sigaction(signal, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Error make_start_error(const std::string& program, int error_number) {
  return make_error(ErrorCode::kInvalidArgument, "cannot start {:?}: {}", program,
                    std::generic_category().message(error_number));
}

}  // namespace

SupervisedCommand::~SupervisedCommand() {
  for (const int descriptor : descriptors_) ::close(descriptor);
  if (watchdog_id_ > 0) ::waitpid(watchdog_id_, nullptr, 0);
}

Result<void> SupervisedCommand::start_watchdog(const JobOptions& options) {
  program_ = options.arguments.front();
  kill_delay_ = options.kill_delay;
  std::ignore = std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit status would be discarded.
  Result<ProcessTree> tree = ProcessTree::create_tree(options.kill_delay, ::getpgrp());
  if (!tree) return tree.error();
  tree_ = *std::move(tree);
  std::array<int, 2> sockets{};
  std::array<std::array<int, 2>, 2> pipes{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0 ||
      ::pipe2(pipes[0].data(), O_CLOEXEC) != 0 || ::pipe2(pipes[1].data(), O_CLOEXEC) != 0 ||
      !group_pipes_.create_socket())
    return make_start_error(program_, errno);
  watchdog_id_ = ::fork();
  if (watchdog_id_ < 0) return make_start_error(program_, errno);
  kill_pipes_ = {pipes[0][0], pipes[1][0]};
  if (watchdog_id_ == 0) {
    ::close(sockets[0]);
    run_watchdog(options, sockets[1], kill_pipes_, group_pipes_);
  }
  ::close(sockets[1]);
  group_id_ = watchdog_id_;
  tree_->set_watchdog(watchdog_id_);
  socket_ = sockets[0];
  const sigset_t awaited_signals = make_awaited_set();
  signal_descriptor_ = ::signalfd(-1, &awaited_signals, SFD_CLOEXEC | SFD_NONBLOCK);
  descriptors_ = {socket_, pipes[0][0], pipes[1][0], pipes[0][1], pipes[1][1], signal_descriptor_};
  if (signal_descriptor_ < 0) return make_start_error(program_, errno);
  const sigset_t stop_signal = make_signal_set({kStopSignal});
  ::pthread_sigmask(SIG_BLOCK, &stop_signal, nullptr);
  return {};
}

Result<void> SupervisedCommand::start_command(uint64_t generation) {
  const sigset_t awaited_signals = make_awaited_set();
  ::pthread_sigmask(SIG_BLOCK, &awaited_signals, nullptr);
  start_time_ = Clock::now();
  next_scan_time_ = start_time_ + kJobPollInterval;
  WatchdogReport report;
  if (::send(socket_, &generation, sizeof(generation), MSG_NOSIGNAL) < 0) return make_start_error(program_, errno);
  // Without a report the watchdog has died, perhaps after the start. wait_for_exit handles that.
  ::recv(socket_, &report, sizeof(report), 0);
  if (report.start_error != 0) return make_start_error(program_, report.start_error);
  command_id_ = report.command_id;
  return {};
}

void SupervisedCommand::request_stop() {
  is_stop_requested = true;
  ::kill(::getpid(), kStopSignal);
}

void SupervisedCommand::unblock_signals() {
  sigset_t pending_signals;
  ::sigpending(&pending_signals);
  const auto is_pending = [&](int signal) {
    return ::sigismember(&pending_signals, signal) == 1 && !is_ignored(signal);
  };
  if (!late_signal_time_ && (is_pending(SIGTERM) || is_pending(SIGHUP))) late_signal_time_ = Clock::now();
  const bool is_overdue = late_signal_time_ && Clock::now() - *late_signal_time_ >= kill_delay_;
  const sigset_t signals =
      is_overdue ? make_signal_set({SIGTERM, SIGHUP}) : make_signal_set({SIGINT, SIGQUIT, SIGTSTP});
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

CommandExit SupervisedCommand::wait_for_exit() {
  ProcessTree& tree = tree_.value();
  bool is_restricted = false;
  while (true) {
    const Duration timeout = tree.is_terminating() ? kJobPollInterval : update_group_pipes();
    const int signal = wait_for_signal(signal_descriptor_, exit_ ? -1 : socket_, timeout);
    handle_signal(signal);
    // All pending signals are handled before the exit that they may have caused.
    if (signal == 0 && !exit_) receive_exit();
    reap_children();
    // A command that exits with status 0 after the loss of its lease has detached nothing.
    if (exit_ && exit_->is_success() && !tree.is_terminating()) {
      tree.restrict_to_group(group_id_);
      is_restricted = true;
    }
    if (exit_ && (watchdog_id_ == 0 || is_restricted) && tree.is_empty()) return *exit_;
    if (exit_ || is_stop_requested) tree.begin_termination();
    tree.kill_overdue_members();
  }
}

// Jobs create most groups at their start. Later, the scans of /proc take at most 0.5% of a core.
Duration SupervisedCommand::update_group_pipes() {
  const Clock::time_point now = Clock::now();
  if (now < next_scan_time_) return next_scan_time_ - now;
  const Duration initial_cpu_time = read_thread_cpu_time();
  std::set<pid_t> group_ids = tree_.value().list_groups();
  group_ids.erase(group_id_);
  group_ids.erase(command_id_);
  group_pipes_.set_groups(group_ids);
  const Duration max_interval =
      std::max<Duration>(std::chrono::seconds(1), 200 * (read_thread_cpu_time() - initial_cpu_time));
  const Duration interval = std::min<Duration>(now - start_time_, max_interval);
  next_scan_time_ = Clock::now() + interval;
  return interval;
}

void SupervisedCommand::detach_remaining_processes() {
  group_pipes_.set_groups({});
  disarm_kill_pipes(kill_pipes_);
  if (watchdog_id_ > 0) ::kill(watchdog_id_, SIGKILL);
}

void SupervisedCommand::handle_signal(int signal) {
  if (signal == 0 || signal == SIGCHLD || signal == kStopSignal) return;
  if (signal == SIGHUP && is_ignored(signal)) return;  // Even under nohup, `timeout` would end its command.
  ProcessTree& tree = tree_.value();
  if (signal == SIGTSTP) {
    // The job must not run while no lease is renewed, and it could ignore SIGTSTP.
    tree.stop_members();
    ::kill(::getpid(), SIGSTOP);
    tree.send_signal(SIGCONT);
  } else if (signal == SIGUSR1 || signal == SIGUSR2) {
    // They would kill the helpers that have left the command's group to avoid its signals.
    if (!exit_ && command_id_ > 0) tree.send_user_signal(signal, ::getpgid(command_id_));
  } else {
    tree.send_signal(signal);
    if (is_ignored(signal)) {
      ignored_signal_ = {signal, Clock::now()};
    } else {
      interrupting_signal_ = signal;
    }
  }
}

void SupervisedCommand::reap_children() {
  for (pid_t child_id = 0; (child_id = ::waitpid(-1, nullptr, WNOHANG)) > 0;) {
    if (child_id != watchdog_id_) continue;
    watchdog_id_ = 0;
    tree_.value().set_watchdog(0);
  }
}

void SupervisedCommand::receive_exit() {
  WatchdogReport report{.wait_status = SIGKILL};  // For the case that the watchdog has died.
  if (::recv(socket_, &report, sizeof(report), MSG_DONTWAIT) < 0 && errno == EAGAIN) return;
  const int status = report.wait_status;
  if (status == 0 && !interrupting_signal_) {
    // A scheduler may have signalled the command just before this process.
    constexpr timespec kSignalDelay{.tv_nsec = 100'000'000};
    const sigset_t signals = make_signal_set({SIGTERM, SIGINT, SIGHUP, SIGQUIT});
    handle_signal(std::max(::sigtimedwait(&signals, nullptr, &kSignalDelay), 0));
  }
  // The command ignores that signal as well, unless it has a handler.
  if (!interrupting_signal_ && ignored_signal_ && Clock::now() - ignored_signal_->second < kill_delay_)
    interrupting_signal_ = ignored_signal_->first;
  exit_ = {WIFSIGNALED(status) ? kSignalStatusBase + WTERMSIG(status) : WEXITSTATUS(status), interrupting_signal_};
}

}  // namespace storylog::cli
