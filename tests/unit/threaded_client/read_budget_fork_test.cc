#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include "client/read/read_budget.h"

namespace storylog {
namespace {

TEST(ReadBudgetForkTest, ChildIsNotChargedForTheReadsOfItsParent) {
  ReadBudget& budget = get_process_read_budget();
  for (std::atomic<size_t>* counter :
       {&budget.granted_bytes, &budget.selected_bytes, &budget.queued_read_count, &budget.fetching_read_count}) {
    const size_t parent_value = ++*counter;
    const pid_t process_id = ::fork();
    if (process_id == 0) ::_exit(*counter == 0 ? 0 : 1);
    EXPECT_EQ(counter->fetch_sub(1), parent_value);
    ASSERT_GT(process_id, 0);
    int status = 0;
    ASSERT_EQ(::waitpid(process_id, &status, 0), process_id);
    EXPECT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace storylog
