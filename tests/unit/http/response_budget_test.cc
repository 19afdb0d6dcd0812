#include "http/protocol/response_budget.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace storylog::http {
namespace {

using testing::ElementsAre;

class ResponseBudgetTest : public testing::Test {
 protected:
  using Account = ResponseBudget::Account;

  ResponseBudgetTest() { stalled_.set_unsent_bytes(50); }

  void wait_for_reservation(Account& account, const std::string& name, bool is_first_chunk = false) {
    account.wait_for_reservation(30, is_first_chunk, [this, name] { admitted_names_.push_back(name); });
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.start_process("coordinator");
  ResponseBudget budget_{runtime_, 100};
  Account stalled_{budget_, "slow"};
  Account first_{budget_, "slow"};
  Account second_{budget_, "slow"};
  std::vector<std::string> admitted_names_;
};

TEST_F(ResponseBudgetTest, ChronicleAtItsShareDoesNotDelayAnother) {
  EXPECT_FALSE(first_.try_reserve(1));
  wait_for_reservation(first_, "first");
  Account other(budget_, "other");
  EXPECT_TRUE(other.try_reserve(10));
  simulator_.run_for(5s);
  EXPECT_THAT(admitted_names_, ElementsAre());
  EXPECT_EQ(first_.get_stall_duration(), 5s);
}

TEST_F(ResponseBudgetTest, AdmitsFirstChunksFirstAndEndsUnusedReservations) {
  wait_for_reservation(first_, "later");
  wait_for_reservation(second_, "new", /*is_first_chunk=*/true);
  stalled_.set_unsent_bytes(0);
  EXPECT_FALSE(stalled_.try_reserve(1)) << "it must not overtake the queue";
  simulator_.run_for(ResponseBudget::kReservationDuration / 2);
  EXPECT_THAT(admitted_names_, ElementsAre("new"));
  simulator_.run_for(ResponseBudget::kReservationDuration);
  EXPECT_THAT(admitted_names_, ElementsAre("new", "later"));
}

TEST_F(ResponseBudgetTest, ReservationLastsLongerWhileTheChronicleGetsLargeChunks) {
  stalled_.set_unsent_bytes(0);
  ASSERT_TRUE(first_.try_reserve(30));
  wait_for_reservation(second_, "second");
  simulator_.run_for(1ms);
  stalled_.set_unsent_bytes(10);
  simulator_.run_for(ResponseBudget::kMaxReservationDuration - 1s);
  EXPECT_THAT(admitted_names_, ElementsAre());
  simulator_.run_for(2s);
  EXPECT_THAT(admitted_names_, ElementsAre("second"));
}

TEST_F(ResponseBudgetTest, DestructionReleasesMemoryAndLeavesTheQueue) {
  {
    Account holder(budget_, "slow");
    Account waiter(budget_, "slow");
    holder.set_unsent_bytes(50);
    stalled_.set_unsent_bytes(0);
    wait_for_reservation(waiter, "destroyed");
    wait_for_reservation(first_, "first");
    simulator_.run_for(1s);
  }
  simulator_.run_for(1ms);
  EXPECT_THAT(admitted_names_, ElementsAre("first"));
}

TEST_F(ResponseBudgetTest, ReleaseInEachLoopIterationDoesNotPostponeAnAdmission) {
  constexpr int kMaxReleaseCount = 20;
  wait_for_reservation(first_, "first");
  simulator_.run_for(1ms);
  int release_count = 0;
  const std::unique_ptr<Timer> timer = runtime_.create_timer();
  std::function<void()> release_byte = [&] {
    if (!admitted_names_.empty() || ++release_count == kMaxReleaseCount) return;
    timer->start(0ms, release_byte);
    stalled_.set_unsent_bytes(kMaxReleaseCount - release_count);
  };
  release_byte();
  simulator_.run_for(1ms);
  EXPECT_THAT(admitted_names_, ElementsAre("first"));
  EXPECT_LE(release_count, 2);
}

TEST_F(ResponseBudgetTest, ManyChroniclesStayWithinTheCapacity) {
  std::list<Account> accounts;
  size_t reserved_bytes = 0;
  for (int index = 0; index < 100; ++index) {
    if (accounts.emplace_back(budget_, std::to_string(index)).try_reserve(5)) reserved_bytes += 5;
  }
  EXPECT_EQ(reserved_bytes, 50);
}

}  // namespace
}  // namespace storylog::http
