#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "client/read/read_budget.h"

namespace {

thread_local bool delays_registration = false;
std::atomic<bool> is_fork_allowed = false;
std::atomic<bool> has_forked = false;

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

namespace storylog {
namespace {

// See journal/bug-fork-during-first-connect.md.
TEST(ForkRegistrationTest, KnownIssueChildHangsAfterAForkDuringTheFirstUseOfTheReadBudget) {
  constexpr unsigned kChildTimeoutSeconds = 2;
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
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_timed_out), "has_timed_out");
}

}  // namespace
}  // namespace storylog
