#include "client/threaded/process_exit.h"

#include <dlfcn.h>
#include <poll.h>
#include <semaphore.h>
#include <unistd.h>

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

  const pid_t process_id = ::getpid();
  std::mutex mutex;
  std::vector<std::weak_ptr<ClientLoop>> loops;
  std::once_flag installation;
  std::atomic<bool> has_signal_thread = false;
  std::atomic<int> pending_signal = 0;
  sem_t signal_semaphore{};
};

std::atomic<ProcessState*> current_state = nullptr;
std::atomic<void (*)()> termination_hook = nullptr;
std::atomic<void (*)(int, siginfo_t*, void*)> data_loader_handler = nullptr;
siginfo_t data_loader_signal{};

ProcessState& get_state() {
  ProcessState* state = current_state;
  if (state != nullptr && state->process_id == ::getpid()) return *state;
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
  if (state.process_id != ::getpid() || !state.has_signal_thread) end_process(signal_number);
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

[[noreturn]] void wait_for_signal(ProcessState& state) {
  while (::sem_wait(&state.signal_semaphore) != 0) continue;
  // Either step may block forever, for example on a full standard error. The futures are never destroyed.
  const auto stopped = std::async(std::launch::async, [] {
    if (const auto stop_program = termination_hook.load()) stop_program();
  });
  stopped.wait_for(kProgramStopTimeout / 2);
  const auto closed = std::async(std::launch::async, flush_clients, kTerminationTimeout);
  closed.wait_for(kTerminationTimeout + 1s);
  end_process(state.pending_signal);
}

}  // namespace

void register_client(const std::shared_ptr<ClientLoop>& loop) {
  ProcessState& state = get_state();
  const std::lock_guard lock(state.mutex);
  std::erase_if(state.loops, [](const auto& weak_loop) { return weak_loop.expired(); });
  state.loops.push_back(loop);
}

void install_exit_handler() {
  [[maybe_unused]] static const int kRegistration = std::atexit([] { flush_all_clients(std::nullopt); });
}

void install_signal_handlers() {
  ProcessState& state = get_state();
  std::call_once(state.installation, [&state] {
    ::dlopen(find_library_path(handle_signal), RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
    io::start_background_thread([&state] { wait_for_signal(state); }).detach();
    state.has_signal_thread = true;
  });
  restore_signal_handlers();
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
