#include "client/read/shared_read_state.h"
#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

// Other sessions hold all of the budget but one grant. The chronicle "wide" has 2 MB in 100 stories.
class ReadBudgetTest : public ReadTest {
 protected:
  static constexpr size_t kForeignBytes = ReadBudget::kCapacityBytes - ReadAllowance::kDefaultGrantBytes;

  ReadBudgetTest() {
    budget_.granted_bytes = kForeignBytes;
    for (int index = 0; index < 100; ++index) model.create_story(fmt::format("wide/{}", index));
    for (int index = 0; index < 2000; ++index, simulator.run_for(100us))
      model.append_event(fmt::format("wide/{}", index % 100), "probe", std::string(1000, 'x'));
    simulator.run_for(100ms);
  }

  std::unique_ptr<RecordedRead> start_wide_replay(Duration batch_delay = {}) {
    auto read = start_read(ReplayOptions{.page_bytes = 20'000}, {"wide"});
    read->batch_delay = batch_delay;
    simulator.run_for(50ms);
    return read;
  }

  ReadBudget& budget_ = *session.get_read_state().budget;
};

TEST_F(ReadBudgetTest, OnlyAWideReadWithABacklogWaitsForAGrant) {
  budget_.granted_bytes = ReadBudget::kCapacityBytes;
  const auto wide_read = start_wide_replay(10ms);
  simulator.run_for(20s);
  EXPECT_FALSE(wide_read->is_finished());
  expect_complete(*run_replay({}, {"wide/17"}), "wide/17");
  expect_complete(*run_replay({.start = simulator.get_time() - 110ms}, {"wide"}), "wide");

  budget_.granted_bytes = kForeignBytes;
  wait_until_finished(*wide_read);
  expect_complete(*wide_read, "wide");
  EXPECT_EQ(budget_.granted_bytes, kForeignBytes);
  EXPECT_EQ(budget_.queued_read_count + budget_.fetching_read_count, 0);
}

TEST_F(ReadBudgetTest, StalledConsumerGivesItsGrantToAQueuedRead) {
  const auto stalled_read = start_wide_replay(5s);
  const auto read = start_wide_replay(1ms);
  EXPECT_TRUE(simulator.run_until([&] { return read->is_finished(); }, 1s));
  expect_complete(*read, "wide");
  stalled_read->batch_delay = {};
  wait_until_finished(*stalled_read);
  expect_complete(*stalled_read, "wide");
}

TEST_F(ReadBudgetTest, LongReadGivesItsGrantToAQueuedReadAfterATimeSlice) {
  const auto long_read = start_wide_replay(200ms);
  const auto read = start_wide_replay(1ms);
  EXPECT_FALSE(simulator.run_until([&] { return read->is_finished(); }, 9s));
  EXPECT_TRUE(simulator.run_until([&] { return read->is_finished(); }, 2s));
  wait_until_finished(*long_read);
  expect_complete(*long_read, "wide");
}

TEST_F(ReadBudgetTest, ReadsThatStartTogetherDivideTheRequests) {
  const ReplayOptions options{.start = Timestamp(), .end = simulator.get_time() - 50ms};
  for (FakeNode& keeper : cluster.keepers) keeper.page_delay = 90ms;
  std::vector<std::unique_ptr<RecordedRead>> reads(200);
  for (auto& read : reads) read = start_read(options, {"wide"});
  simulator.run_for(170ms);
  EXPECT_THAT(cluster.count_keeper_requests(),
              testing::AllOf(testing::Gt(400), testing::Lt(5 * ReadBudget::kRequestCapacity)));
}

TEST_F(ReadBudgetTest, StalledReadBuffersNothingWhileMemoryIsScarce) {
  constexpr size_t kUngrantedBytes = ReadBudget::kUngrantedCapacityBytes + 1;
  budget_.granted_bytes = ReadBudget::kCapacityBytes;
  model.create_story("large/story");
  for (int index = 0; index < 10; ++index, simulator.run_for(1ms))
    model.append_event("large/story", "probe", std::string(kMiB, 'x'));
  simulator.run_for(100ms);
  for (const size_t foreign_bytes : {size_t{0}, kUngrantedBytes}) {
    budget_.ungranted_bytes = foreign_bytes;
    auto read = start_read(ReplayOptions{}, {"large/story"});
    read->batch_delay = 1s;
    simulator.run_for(3500ms);
    EXPECT_EQ(budget_.ungranted_bytes > foreign_bytes, foreign_bytes == 0);
    wait_until_finished(*read);
    expect_complete(*read, "large/story");
    read.reset();
    EXPECT_EQ(budget_.ungranted_bytes, foreign_bytes);
  }
}

TEST_F(ReadBudgetTest, ReplaysAndFollowsFinishWhileMemoryIsScarce) {
  budget_.ungranted_bytes = ReadBudget::kUngrantedCapacityBytes + 1;
  expect_complete(*run_replay({}, {"wide"}), "wide");
  budget_.granted_bytes = ReadBudget::kCapacityBytes;
  expect_complete(*run_replay({.end = simulator.get_time() - 90ms, .wait = 0s}, {"wide/17"}), "wide/17");
  const auto read = start_read(FollowOptions{}, {"wide/17"});
  for (int index = 0; index < 10; ++index, simulator.run_for(200ms)) model.append_event("wide/17", "probe", "new");
  EXPECT_EQ(read->final_events.size(), 30);
}

TEST_F(ReadBudgetTest, FollowHoldsNoGrantOnceItHasCaughtUp) {
  const auto read = start_read(FollowOptions{}, {"wide"});
  simulator.run_for(200ms);
  EXPECT_EQ(read->final_events.size(), 2000);
  EXPECT_EQ(budget_.granted_bytes, kForeignBytes);
}

}  // namespace
}  // namespace storylog
