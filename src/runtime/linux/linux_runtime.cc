#include "runtime/linux/linux_runtime.h"

#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>
#include <random>

#include "core/logging.h"
#include "runtime/linux/linux_file_system.h"
#include "runtime/linux/machine_cpu_time.h"
#include "runtime/linux/tcp_network.h"
#include "runtime/linux/thread_pool.h"

namespace storylog {
namespace {

std::mt19937_64 create_random_engine() {
  std::array<uint32_t, 6> words{};
  STORYLOG_CHECK(::getentropy(words.data(), sizeof(words)) == 0);
  std::seed_seq seed(words.begin(), words.end());
  return std::mt19937_64(seed);
}

}  // namespace

struct LinuxRuntime::State {
  LinuxFileSystem file_system;
  std::mt19937_64 random_engine = create_random_engine();
  io::EventLoop loop;
  io::TcpNetwork network{loop};
  std::unique_ptr<Network> decorated_network;
  FileDescriptor signal_descriptor;
  io::EventHandler signal_handler;
  bool allows_inline_jobs = false;
};

LinuxRuntime::LinuxRuntime(const NetworkDecorator& decorator) : state_(std::make_unique<State>()) {
  if (decorator) state_->decorated_network = decorator(state_->network);
}

LinuxRuntime::~LinuxRuntime() = default;

void LinuxRuntime::run() { state_->loop.run(); }

void LinuxRuntime::stop() { state_->loop.stop(); }

void LinuxRuntime::post_from_any_thread(Task task) { state_->loop.post_from_any_thread(std::move(task)); }

void LinuxRuntime::set_poll_interval(Duration interval) { state_->loop.set_poll_interval(interval); }

void LinuxRuntime::allow_inline_jobs() { state_->allows_inline_jobs = true; }

void LinuxRuntime::handle_termination_signals(Task task) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  state_->signal_descriptor = FileDescriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  state_->signal_handler = [this, task = std::move(task)](uint32_t) {
    signalfd_siginfo information{};
    if (::read(state_->signal_descriptor.get(), &information, sizeof information) > 0) task();
  };
  state_->loop.watch_descriptor(state_->signal_descriptor, EPOLLIN, state_->signal_handler);
}

MonotonicTime LinuxRuntime::get_monotonic_time() { return io::read_monotonic_clock(); }

Timestamp LinuxRuntime::get_wall_time() { return std::chrono::system_clock::now(); }

Duration LinuxRuntime::get_busy_time() { return state_->loop.get_busy_time(); }

MachineCpuTime LinuxRuntime::read_machine_cpu_time() { return io::read_machine_cpu_time(); }

uint64_t LinuxRuntime::generate_random() { return std::uniform_int_distribution<uint64_t>(1)(state_->random_engine); }

void LinuxRuntime::post_task(Task task) { state_->loop.post_task(std::move(task)); }

std::unique_ptr<Timer> LinuxRuntime::create_timer() { return std::make_unique<io::LoopTimer>(state_->loop); }

std::unique_ptr<WorkerPool> LinuxRuntime::create_worker_pool(std::string_view name, size_t thread_count) {
  return std::make_unique<io::ThreadPool>(state_->loop, name, thread_count, state_->allows_inline_jobs);
}

Network& LinuxRuntime::get_network() {
  return state_->decorated_network ? *state_->decorated_network : state_->network;
}

Network& LinuxRuntime::get_tcp_network() { return state_->network; }

FileSystem& LinuxRuntime::get_file_system() { return state_->file_system; }

uint64_t LinuxRuntime::get_socket_send_count() const { return state_->loop.get_socket_send_count(); }

void LinuxRuntime::terminate_process(const Error& error) {
  write_log(LogLevel::kError, fmt::format("terminating: {}", error));
  // A restart would meet the same configuration or data. The systemd unit does not restart a node after this status.
  constexpr int kPermanentFailureStatus = 2;
  const bool is_permanent = error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kDataLoss;
  std::_Exit(is_permanent ? kPermanentFailureStatus : EXIT_FAILURE);
}

}  // namespace storylog
