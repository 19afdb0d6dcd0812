#include "cli/deferred_interrupt.h"

#include <gtest/gtest.h>

#include <chrono>
#include <cstdlib>
#include <thread>

namespace storylog::cli {
namespace {

// Exits with 0 if both signals are deferred.
[[noreturn]] void raise_two_interrupts(std::chrono::milliseconds interval) {
  std::signal(SIGINT, SIG_DFL);
  const DeferredInterrupt interrupt;
  std::raise(SIGINT);
  std::this_thread::sleep_for(interval);
  std::raise(SIGINT);
  std::_Exit(0);
}

TEST(DeferredInterruptDeathTest, AnImmediateRepeatIsDeferred) {
  EXPECT_EXIT(raise_two_interrupts({}), testing::ExitedWithCode(0), "");
}

TEST(DeferredInterruptDeathTest, ALaterRepeatEndsTheProcess) {
  EXPECT_EXIT(raise_two_interrupts(std::chrono::milliseconds(600)), testing::KilledBySignal(SIGINT), "");
}

}  // namespace
}  // namespace storylog::cli
