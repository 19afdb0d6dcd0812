#include <gtest/gtest.h>
#include <pthread.h>

#include "runtime/linux/host_resolver.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog {
namespace {

// While it exists, pthread_create fails as it does at RLIMIT_NPROC, because no stack can be allocated.
class ThreadLimit {
 public:
  ThreadLimit() {
    ::pthread_getattr_default_np(&previous_attributes_);
    pthread_attr_t attributes;
    ::pthread_attr_init(&attributes);
    ::pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    ::pthread_setattr_default_np(&attributes);
  }
  ThreadLimit(const ThreadLimit&) = delete;
  ThreadLimit& operator=(const ThreadLimit&) = delete;
  ~ThreadLimit() { ::pthread_setattr_default_np(&previous_attributes_); }

 private:
  pthread_attr_t previous_attributes_{};
};

TEST(ThreadLimitTest, JobWaitsUntilItsPoolHasAThread) {
  LinuxRuntime runtime;
  std::optional<ThreadLimit> limit(std::in_place);
  const std::unique_ptr<WorkerPool> pool = runtime.create_worker_pool("test", 2);
  bool has_run = false;
  pool->submit_job([&] { has_run = true; }, [&] { runtime.stop(); });
  EXPECT_FALSE(has_run);
  limit.reset();
  runtime.run();
  EXPECT_TRUE(has_run);
}

TEST(ThreadLimitTest, ResolverNamesTheLimit) {
  const ThreadLimit limit;
  const auto addresses = io::HostResolver("localhost:1").wait_for_addresses(1min);
  ASSERT_FALSE(addresses);
  EXPECT_NE(addresses.error().message.find("cannot start a thread"), std::string::npos);
}

}  // namespace
}  // namespace storylog
