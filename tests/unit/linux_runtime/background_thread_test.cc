#include "runtime/linux/background_thread.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <future>

namespace storylog::io {
namespace {

using namespace std::chrono_literals;

// A thread function whose move, which happens inside the constructor of std::thread, runs `on_move` once.
class MoveObserver {
 public:
  explicit MoveObserver(std::function<void()> on_move) : on_move_(std::move(on_move)) {}
  MoveObserver(MoveObserver&& other) noexcept {
    if (other.on_move_) other.on_move_();
  }

  void operator()() const {}

 private:
  std::function<void()> on_move_;
};

TEST(BackgroundThreadTest, ForkWaitsForTheCreationOfAThread) {
  std::future<pid_t> child;
  Result<std::thread> thread = start_background_thread(MoveObserver([&] {
    child = std::async(std::launch::async, [] {
      const pid_t process_id = ::fork();
      if (process_id == 0) ::_exit(0);
      return process_id;
    });
    EXPECT_EQ(child.wait_for(200ms), std::future_status::timeout);
  }));
  ASSERT_TRUE(thread);
  const pid_t process_id = child.get();
  thread->join();
  EXPECT_EQ(::waitpid(process_id, nullptr, 0), process_id);
}

}  // namespace
}  // namespace storylog::io
