#include "runtime/linux/host_resolver.h"

#include <dlfcn.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <resolv.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "runtime/linux/event_loop.h"

namespace {

std::atomic<bool> is_lookup_blocked = false;
std::atomic<bool> has_inherited_state = false;  // Of the last lookup of "blocked.test".

}  // namespace

// Replaces glibc's function in this binary. A lookup of "blocked.test" lasts until the test resets is_lookup_blocked.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** entries) {
  if (host == nullptr || std::string_view(host) != "blocked.test" || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, entries);
  has_inherited_state = (_res.options & RES_INIT) != 0;
  ::res_init();  // As the real function does. It sends no query.
  is_lookup_blocked = true;
  while (is_lookup_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return EAI_AGAIN;
}

namespace storylog::io {
namespace {

bool is_lookup_running() { return is_lookup_blocked; }

// Returns the result of `check_child` in the child.
bool fork_during_blocked_lookup(bool (*check_child)() = is_lookup_running) {
  HostResolver resolver("blocked.test:1");
  resolver.refresh_addresses();
  while (!is_lookup_blocked) std::this_thread::sleep_for(1ms);
  const pid_t process_id = ::fork();
  if (process_id == 0) ::_exit(check_child() ? 1 : 0);
  int status = 0;
  EXPECT_EQ(::waitpid(process_id, &status, 0), process_id);
  std::atomic<bool> has_finished = false;
  resolver.refresh_addresses(&resolver, [&] { has_finished = true; });
  is_lookup_blocked = false;
  while (!has_finished) std::this_thread::sleep_for(1ms);
  return status != 0;
}

// The lookup ends only after the fork, so an unbounded wait would hang the test.
TEST(HostResolverTest, ForkWaitsForALookupUntilItsDeadline) {
  const MonotonicTime start_time = read_monotonic_clock();
  fork_during_blocked_lookup();
  EXPECT_GE(read_monotonic_clock() - start_time, 250ms);
}

TEST(HostResolverTest, LookupThreadHasNoResolverStateAtExit) {
  HostResolver resolver("blocked.test:1");
  std::atomic<int> name_server_count = -1;
  resolver.refresh_addresses(&resolver, [&] { name_server_count = _res.nscount; });
  while (!is_lookup_blocked) std::this_thread::sleep_for(1ms);
  is_lookup_blocked = false;
  while (name_server_count < 0) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(name_server_count, 0);
}

// The child's lookup thread reuses the stack of the parent's, whose _res has the socket of a running lookup.
TEST(HostResolverTest, ChildDoesNotUseTheResolverStateOfItsParent) {
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer cannot start a thread in the child of a process with several threads";
#endif
#endif
  EXPECT_FALSE(fork_during_blocked_lookup([] {
    is_lookup_blocked = false;
    HostResolver("blocked.test:1").refresh_addresses();
    while (!is_lookup_blocked) std::this_thread::sleep_for(1ms);
    return has_inherited_state.load();
  }));
}

// See journal/bugs/fork-during-host-lookup.md.
TEST(HostResolverTest, KnownIssueChildInheritsTheStateOfASlowLookup) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fork_during_blocked_lookup()), "fork_during_blocked_lookup");
}

}  // namespace
}  // namespace storylog::io
