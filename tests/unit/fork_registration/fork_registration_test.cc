#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "client/read/read_budget.h"
#include "support/temporary_directory.h"
#include "unit/threaded_client/unreachable_client.h"

namespace {

thread_local bool delays_registration = false;
std::atomic<bool> is_fork_allowed = false;
std::atomic<bool> has_forked = false;
std::atomic<int> guard_count = 0;

void wait_for_fork() {
  is_fork_allowed = true;
  while (!has_forked) std::this_thread::yield();
}

}  // namespace

// The linker option --wrap=pthread_atfork defines the meaning of both symbols.
int call_real_atfork(void (*prepare)(), void (*parent)(), void (*child)()) asm("__real_pthread_atfork");
int intercept_atfork(void (*prepare)(), void (*parent)(), void (*child)()) asm("__wrap_pthread_atfork");

// With delays_registration, it blocks until the fork has ended, as glibc's function does during a fork.
// ThreadSanitizer calls it before instrumented code can run.
#if __has_attribute(disable_sanitizer_instrumentation)
__attribute__((disable_sanitizer_instrumentation))
#endif
int intercept_atfork(void (*prepare)(), void (*parent)(), void (*child)()) {
  if (delays_registration) wait_for_fork();
  return call_real_atfork(prepare, parent, child);
}

// Likewise for the function that precedes the initialization of a function-local static.
int acquire_real_guard(void* guard) asm("__real___cxa_guard_acquire");
int intercept_guard(void* guard) asm("__wrap___cxa_guard_acquire");

int intercept_guard(void* guard) {
  ++guard_count;
  return acquire_real_guard(guard);
}

namespace storylog {
namespace {

TEST(ForkRegistrationTest, ChildUsesTheReadBudgetAfterAForkDuringItsFirstUse) {
  constexpr unsigned kChildTimeoutSeconds = 30;
  std::thread first_caller([] {
    delays_registration = true;
    get_process_read_budget();
    wait_for_fork();
  });
  while (!is_fork_allowed) std::this_thread::yield();
  const pid_t process_id = ::fork();
  if (process_id == 0) {
    ::alarm(kChildTimeoutSeconds);
    get_process_read_budget();
    ::_exit(0);
  }
  has_forked = true;
  first_caller.join();
  ASSERT_GT(process_id, 0);
  int status = 0;
  ASSERT_EQ(::waitpid(process_id, &status, 0), process_id);
  const bool has_timed_out = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
  EXPECT_FALSE(has_timed_out);
}

// A child that is forked during such an initialization would wait forever for its guard.
TEST(ForkRegistrationTest, ClientInitializesNoFunctionLocalStatic) {
  const TemporaryDirectory directory;
  guard_count = 0;
  const Client client = create_unreachable_client({.flush_on_signal = false});
  const Story story = client.story("lab/run");
  const bool is_appended = story.writer({.spool_directory = directory.get_path()}).append({.payload = "x"}).has_value();
  const bool is_parsed = parse_timestamp("2027-01-08T01:02:03Z").has_value();
  std::ignore = client.close(0s);
  const int initialization_count = guard_count;
  EXPECT_TRUE(is_appended && is_parsed);
  EXPECT_EQ(initialization_count, 0);
}

}  // namespace
}  // namespace storylog
