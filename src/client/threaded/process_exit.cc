#include "client/threaded/process_exit.h"

#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <future>
#include <latch>
#include <string_view>

#include "runtime/linux/background_thread.h"

namespace storylog::client {
namespace {

constexpr std::array kTerminatingSignals = {SIGHUP, SIGINT, SIGTERM};
constexpr std::chrono::milliseconds kProgramStopTimeout = 100ms;

// Never destroyed, since it is used during exit. A forked child makes its own, because it inherits no threads.
struct ProcessState {
  ProcessState() { ::sem_init(&signal_semaphore, 0, 0); }

  // A child in a new PID namespace can have its parent's id, and one that bypasses fork runs no handler.
  bool is_inherited() const { return is_forked || process_id != ::getpid(); }

  const pid_t process_id = ::getpid();
  std::atomic<bool> is_forked = false;
  std::mutex mutex;
  std::vector<std::weak_ptr<ClientLoop>> loops;
  std::mutex installation_mutex;
  bool has_reported_failure = false;  // To start the signal thread.
  std::atomic<bool> has_signal_thread = false;
  std::atomic<int> pending_signal = 0;
  sem_t signal_semaphore{};
};

std::atomic<ProcessState*> current_state = nullptr;
std::atomic<void (*)()> termination_hook = nullptr;
std::atomic<void (*)(int, siginfo_t*, void*)> data_loader_handler = nullptr;
siginfo_t data_loader_signal{};

[[maybe_unused]] const int kRegistration = ::pthread_atfork(nullptr, nullptr, [] {
  if (ProcessState* state = current_state) state->is_forked = true;
});

ProcessState& get_state() {
  ProcessState* state = current_state;
  if (state != nullptr && !state->is_inherited()) return *state;
  auto new_state = std::make_unique<ProcessState>();
  return current_state.compare_exchange_strong(state, new_state.get()) ? *new_state.release() : *state;
}

// Async-signal-safe.
[[noreturn]] void end_process(int signal_number) {
  // The worker's parent raises an error unless the worker ends through this handler.
  if (data_loader_signal.si_signo == signal_number)
    data_loader_handler.load()(signal_number, &data_loader_signal, nullptr);
  std::signal(signal_number, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(signal_number);
  ::_exit(128 + signal_number);  // The first process of a container ignores default actions.
}

void handle_signal(int signal_number) {
  ProcessState& state = *current_state;
  if (state.is_inherited() || !state.has_signal_thread) end_process(signal_number);
  int no_signal = 0;
  if (!state.pending_signal.compare_exchange_strong(no_signal, signal_number)) return;
  const int saved_errno = errno;
  ::sem_post(&state.signal_semaphore);
  // The interrupted thread should not continue, but it may hold a lock that the flush needs.
  ::poll(nullptr, 0, kProgramStopTimeout.count());
  errno = saved_errno;
}

void handle_data_loader_signal(int signal_number, siginfo_t* information, void*) {
  data_loader_signal = *information;
  handle_signal(signal_number);
}

// Returns the path of the loaded file that contains `handler`, or an empty string.
const char* find_library_path(void (*handler)(int)) {
  Dl_info library{};
  return ::dladdr(reinterpret_cast<void*>(handler), &library) != 0 ? library.dli_fname : "";
}

void replace_terminating_action(int signal_number) {
  struct sigaction action {};
  ::sigaction(signal_number, nullptr, &action);
  if (action.sa_handler == SIG_DFL) {
    action.sa_handler = handle_signal;
    action.sa_flags = SA_RESTART;
  } else if (std::string_view(find_library_path(action.sa_handler)).ends_with("/libtorch_python.so")) {
    data_loader_handler = std::exchange(action.sa_sigaction, handle_data_loader_signal);
    action.sa_flags = SA_RESTART | SA_SIGINFO;
  } else {
    return;
  }
  ::sigaction(signal_number, &action, nullptr);
}

void flush_clients(std::optional<Duration> timeout) {
  std::vector<std::shared_ptr<ClientLoop>> loops;
  {
    ProcessState& state = get_state();
    const std::lock_guard lock(state.mutex);
    for (const auto& weak_loop : state.loops) {
      if (auto loop = weak_loop.lock()) loops.push_back(std::move(loop));
    }
  }
  const auto remaining = std::make_shared<std::latch>(std::ssize(loops));
  for (const auto& loop : loops) {
    if (timeout) loop->begin_close(timeout);
    loop->notify_when_flushed([remaining] { remaining->count_down(); });
  }
  remaining->wait();
  for (const auto& loop : loops) loop->get_failure_log().print_failures();
}

// Runs `task` on its own thread, and waits for up to `timeout`. Returns false if no thread can be started.
bool run_with_timeout(Task task, Duration timeout) {
  std::packaged_task<void()> packaged_task(std::move(task));
  const std::future<void> finished = packaged_task.get_future();
  if (!io::start_detached_thread(std::move(packaged_task))) return false;
  finished.wait_for(timeout);
  return true;
}

// Uses SIGALRM, because timer_create needs librt with the oldest supported glibc.
void schedule_kill(std::chrono::seconds delay) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGALRM);
  ::signal(SIGALRM, SIG_DFL);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  ::alarm(delay.count());
}

[[noreturn]] void wait_for_signal(ProcessState& state) {
  constexpr auto kFlushTimeout = std::chrono::ceil<std::chrono::seconds>(kTerminationTimeout + 1s);
  while (::sem_wait(&state.signal_semaphore) != 0) continue;
  // Either step may block forever, for example on a full standard error.
  if (const auto stop_program = termination_hook.load()) run_with_timeout(stop_program, kProgramStopTimeout / 2);
  if (!run_with_timeout([] { flush_clients(kTerminationTimeout); }, kFlushTimeout)) {
    schedule_kill(kFlushTimeout);
    flush_clients(kTerminationTimeout);
  }
  end_process(state.pending_signal);
}

bool is_program_handler(int signal_number) {
  struct sigaction action {};
  ::sigaction(signal_number, nullptr, &action);
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && action.sa_handler != handle_signal;
}

// The answer is at most one tick of the kernel's clock old, which keeps system calls out of most appends.
bool has_program_handler() {
  static std::atomic<Duration> check_time{Duration()};
  static std::atomic<bool> has_handler = false;
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  if (const Duration now = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); check_time.load() != now) {
    has_handler = std::ranges::any_of(kTerminatingSignals, is_program_handler);
    check_time = now;
  }
  return has_handler;
}

}  // namespace

void register_client(const std::shared_ptr<ClientLoop>& loop) {
  ProcessState& state = get_state();
  const std::lock_guard lock(state.mutex);
  std::erase_if(state.loops, [](const auto& weak_loop) { return weak_loop.expired(); });
  state.loops.push_back(loop);
}

SignalDeferral::SignalDeferral() {
  // A program with a termination hook is an interpreter, whose handlers only set a flag.
  if (termination_hook != nullptr || !has_program_handler()) return;
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : kTerminatingSignals) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_.emplace());
}

SignalDeferral::~SignalDeferral() {
  if (previous_mask_) ::pthread_sigmask(SIG_SETMASK, &*previous_mask_, nullptr);
}

void install_exit_handler(AppendSource source) {
  static std::array<std::atomic_flag, 2> is_registered;
  std::atomic_flag& flag = is_registered.at(static_cast<size_t>(source));
  if (!flag.test() && !flag.test_and_set()) std::atexit([] { flush_all_clients(std::nullopt); });
}

bool install_signal_handlers() {
  ProcessState& state = get_state();
  {
    const std::lock_guard lock(state.installation_mutex);
    if (!state.has_signal_thread) {
      const Result<void> started = io::start_detached_thread([&state] { wait_for_signal(state); });
      if (!started) {
        if (!std::exchange(state.has_reported_failure, true))
          print_notice(fmt::format("a signal cannot flush the writers yet: {}", started.error().message));
        return false;
      }
      ::dlopen(find_library_path(handle_signal), RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
      state.has_signal_thread = true;
    }
  }
  restore_signal_handlers();
  return true;
}

void restore_signal_handlers() {
  if (!get_state().has_signal_thread) return;
  for (const int signal_number : kTerminatingSignals) replace_terminating_action(signal_number);
}

void flush_all_clients(std::optional<Duration> timeout) {
  flush_clients(timeout);
  while (get_state().pending_signal != 0) ::pause();  // The exit status must be that of the signal.
}

void set_termination_hook(void (*stop_program)()) { termination_hook = stop_program; }

}  // namespace storylog::client
