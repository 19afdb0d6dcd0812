#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "core/units.h"
#include "unreachable_client.h"

namespace {

thread_local void (*before_next_clock_read)() = nullptr;

}  // namespace

// Replaces the C library's function, so that a test can run code in the middle of a timed wait.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock_id, timespec* tp) noexcept {
  if (before_next_clock_read != nullptr) std::exchange(before_next_clock_read, nullptr)();
  return static_cast<int>(::syscall(SYS_clock_gettime, clock_id, tp));
}

namespace storylog {
namespace {

// Buffers an event that fails after `timeout`.
Writer buffer_failing_event(Duration timeout, ClientOptions options = {}) {
  Writer writer = create_unreachable_client(std::move(options)).story("chronicle/story").writer({.timeout = timeout});
  EXPECT_TRUE(writer.append({"buffered"}));
  return writer;
}

// Loads the library at `path`, calls its function run_plugin, and returns its handle.
void* load_plugin(const char* path) {
  void* library = ::dlopen(path, RTLD_NOW);
  STORYLOG_CHECK(library != nullptr, "{}", ::dlerror());
  reinterpret_cast<void (*)()>(::dlsym(library, "run_plugin"))();
  return library;
}

// Returns the signals that had a handler.
std::vector<int> reset_signal_actions() {
  std::vector<int> signal_numbers;
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM, SIGPIPE, SIGALRM, SIGUSR1, SIGUSR2, SIGXCPU}) {
    const auto handler = std::signal(signal_number, SIG_DFL);
    if (handler != SIG_DFL && handler != SIG_IGN) signal_numbers.push_back(signal_number);
  }
  return signal_numbers;
}

TEST(ProcessExitDeathTest, ExitWaitsForTheResultsOfBufferedEvents) {
  const auto run_program = [] {
    const Writer writer = buffer_failing_event(100ms);
    std::exit(7);
  };
  EXPECT_EXIT(run_program(), testing::ExitedWithCode(7), "a buffered append failed: UNAVAILABLE: the append timed out");
}

TEST(ProcessExitDeathTest, ExitWaitsForCallbacksWithoutAWriter) {
  const auto run_program = [](bool is_claim) {
    const Story story = create_unreachable_client({}).story("chronicle/story");
    const auto on_result = [](const auto&) { std::fputs("the callback ran", stderr); };
    is_claim ? story.claim("task", "owner", 100ms, on_result) : story.append({"pending"}, 100ms, on_result);
    std::exit(7);
  };
  EXPECT_EXIT(run_program(false), testing::ExitedWithCode(7), "the callback ran");
  EXPECT_EXIT(run_program(true), testing::ExitedWithCode(7), "the callback ran");
}

// Like a signal handler that calls std::exit, the hook interrupts the wait, and waits for the thread that sets the
// value.
TEST(ProcessExitDeathTest, HandlerThatInterruptsAWaitDoesNotBlockTheResult) {
  const auto run_program = [] {
    static Completion<int> completion;
    ::alarm(60);
    before_next_clock_read = [] { std::thread([] { completion.set_value(7); }).join(); };
    std::_Exit(completion.wait_for(1min) ? completion.get_value() : 1);
  };
  EXPECT_EXIT(run_program(), testing::ExitedWithCode(7), "");
}

TEST(ProcessExitDeathTest, HandlerThatCallsExitDoesNotDeadlockWithAnAppend) {
  const auto run_program = [] {
    ::alarm(60);
    std::signal(SIGTERM, [](int) { std::exit(7); });  // NOLINT(bugprone-signal-handler)
    const Writer writer = buffer_failing_event(1ms);
    // A page fault raises SIGTERM while the append holds its lock to copy the payload.
    static void* const kPage = ::mmap(nullptr, kKiB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::signal(SIGSEGV, [](int) {
      ::mprotect(kPage, kKiB, PROT_READ);  // NOLINT(bugprone-signal-handler)
      std::raise(SIGTERM);
    });
    while (true) std::ignore = writer.append({std::string_view(static_cast<const char*>(kPage), kKiB)});
  };
  EXPECT_EXIT(run_program(), testing::ExitedWithCode(7), "a buffered append failed: UNAVAILABLE");
}

// Repeats `call` until a signal's handler calls std::exit.
void expect_exit_during_call(const std::function<void(client::ClientLoop&, const Writer&)>& call) {
  const auto run_program = [&] {
    ::alarm(60);
    std::signal(SIGTERM, [](int) { std::exit(7); });  // NOLINT(bugprone-signal-handler)
    const std::shared_ptr<ClientThread> client_thread = create_unreachable_client_thread({});
    const Writer writer = Client(client_thread).story("chronicle/story").writer({.timeout = 100ms});
    EXPECT_TRUE(writer.append({"buffered"}));
    std::atomic<int> poll_count = 0;
    std::thread([&poll_count, thread = ::pthread_self()] {
      while (poll_count < 10'000) std::this_thread::yield();
      ::pthread_kill(thread, SIGTERM);  // NOLINT(bugprone-bad-signal-to-kill-thread)
    }).detach();
    for (;; ++poll_count) call(*client_thread->get_loop(), writer);
  };
  for (int run_index = 0; run_index < 10 && !testing::Test::HasFailure(); ++run_index)
    EXPECT_EXIT(run_program(), testing::ExitedWithCode(7), "");
}

TEST(ProcessExitDeathTest, HandlerThatCallsExitDoesNotDeadlockWithAPollForFailures) {
  expect_exit_during_call([](client::ClientLoop&, const Writer& writer) { std::ignore = writer.take_failures(); });
}

TEST(ProcessExitDeathTest, HandlerThatCallsExitDoesNotDeadlockWithTheReleaseOfAHandle) {
  expect_exit_during_call(
      [](client::ClientLoop& loop, const Writer&) { loop.release_object(loop.allocate_object_id()); });
}

TEST(ProcessExitDeathTest, UnhandledSignalEndsTheProcessAfterABoundedFlush) {
  const auto run_program = [] {
    const Writer writer = buffer_failing_event(5min);
    std::raise(SIGTERM);
    std::exit(0);
  };
  EXPECT_EXIT(run_program(), testing::KilledBySignal(SIGTERM), "a buffered append failed: UNAVAILABLE");
}

TEST(ProcessExitDeathTest, BlockedSignalIsLeftToSigwait) {
  const auto run_program = [] {
    const Writer writer = buffer_failing_event(100ms);
    sigset_t signals;
    ::sigemptyset(&signals);
    ::sigaddset(&signals, SIGTERM);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    ::kill(::getpid(), SIGTERM);
    std::ignore = writer.flush();  // A thread of the client that accepted the signal has received it by now.
    const timespec no_wait{};
    std::exit(::sigtimedwait(&signals, nullptr, &no_wait));
  };
  EXPECT_EXIT(run_program(), testing::ExitedWithCode(SIGTERM), "");
}

TEST(ProcessExitDeathTest, HandlerThatCallsItsPredecessorEndsTheProcessAfterAFlush) {
  const auto run_program = [] {
    const Writer writer = buffer_failing_event(100ms);
    static void (*previous_handler)(int) = nullptr;
    previous_handler = std::signal(SIGTERM, [](int signal_number) { previous_handler(signal_number); });
    std::raise(SIGTERM);
    std::exit(0);
  };
  EXPECT_EXIT(run_program(), testing::KilledBySignal(SIGTERM), "a buffered append failed: UNAVAILABLE");
}

TEST(ProcessExitDeathTest, FlushPrecedesTheHandlerOfADataLoaderWorker) {
  const auto run_program = [] {
    load_plugin(FAKE_TORCH_PATH);
    const Writer writer = buffer_failing_event(100ms);
    std::raise(SIGTERM);
    std::exit(0);
  };
  EXPECT_EXIT(run_program(), testing::ExitedWithCode(5), "a buffered append failed: UNAVAILABLE");
}

TEST(ProcessExitDeathTest, SignalAfterDlcloseEndsTheProcessWithoutACrash) {
  const auto run_program = [] {
    ::dlclose(load_plugin(WRITER_PLUGIN_PATH));
    std::raise(SIGTERM);
    std::exit(0);
  };
  EXPECT_EXIT(run_program(), testing::KilledBySignal(SIGTERM), "");
}

TEST(ProcessExitDeathTest, HandlesOnlyTerminationRequestsAndOnlyWithFlushOnSignal) {
  const auto run_program = [](bool flush_on_signal, const std::vector<int>& expected_signals) {
    reset_signal_actions();
    const Writer writer = buffer_failing_event(100ms, {.flush_on_signal = flush_on_signal});
    std::exit(reset_signal_actions() == expected_signals ? 0 : 1);
  };
  EXPECT_EXIT(run_program(true, {SIGHUP, SIGINT, SIGTERM}), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(run_program(false, {}), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace storylog
