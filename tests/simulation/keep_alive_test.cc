// A live owner keeps its lease through steps of the cluster time, and behind its own appends.
#include <list>
#include <random>

#include "client/claims/lease_renewer.h"
#include "schema/clock_messages.h"
#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

// The parameter is the simulator's seed.
struct KeepAliveTest : testing::WithParamInterface<uint64_t>, ClaimTest {
  KeepAliveTest() : ClaimTest(GetParam()) { call_coordinator(CreateStoryRequest{kStory, {.retention = 24h}}); }

  void start_renewer(Duration lease) {
    ASSERT_TRUE(take_claim(first, "first", {.lease = lease})->won);
    renewer.emplace(first, kStory, ClaimHolder{claim_id, "first", 1}, [this](Result<void> result) { end = result; });
    simulator.run_for(1s);
  }

  void step_cluster_time(Duration step) {
    for (Host& host : cluster.get_hosts()) host.machine.get_clock().step_wall_time(step);
    simulator.run_for(5s);
    ASSERT_GT(call_coordinator(AcceptClockJumpRequest{}).offset, step / 2);
    simulator.run_for(3s);
  }

  void expect_no_takeover(Duration duration) {
    for (const Timestamp until = simulator.get_time() + duration; simulator.get_time() < until;
         simulator.run_for(200ms))
      ASSERT_FALSE(take_claim(second, "second")->won);
    EXPECT_FALSE(end);
  }

  std::optional<LeaseRenewer> renewer;
  std::optional<Result<void>> end;
};

TEST_P(KeepAliveTest, KeepsAShortLeaseAndReportsItsLossAfterSteps) {
  start_renewer(2s);
  for (int count = 0; count < 2; ++count) {
    step_cluster_time(5min);
    expect_no_takeover(6s);
  }
  simulator.get_network().isolate_machine("agent-0");
  step_cluster_time(5min);
  ASSERT_TRUE(take_claim(second, "second")->won);
  simulator.get_network().heal_all();
  ASSERT_TRUE(simulator.run_until([this] { return end.has_value(); }, 30s));
  EXPECT_EQ(end.value().error().code, ErrorCode::kLeaseLost);
}

TEST_P(KeepAliveTest, FirstCallOfAnIdleClientSucceedsAfterAStep) {
  ASSERT_TRUE(take_claim(first, "first")->won);
  step_cluster_time(5min);
  const Timestamp start_time = simulator.get_time();
  EXPECT_TRUE(update_claim(first, ClaimAction::kFinish));
  EXPECT_LT(simulator.get_time() - start_time, 1s);
}

TEST_P(KeepAliveTest, RenewalsDoNotWaitBehindAppendsOnASlowLink) {
  constexpr size_t kWriterCount = 16;
  start_renewer(2s);
  simulator.get_network().set_link_faults("agent-0", {.delay = 10ms, .bytes_per_second = 2'500'000});
  std::string payload(kMaxPayloadBytes, 0);
  std::ranges::generate(payload, std::mt19937(GetParam()));
  std::list<StoryWriter> writers;
  size_t stored_count = 0;
  while (writers.size() < kWriterCount) {
    writers.emplace_back(first, kStory, StoryWriterOptions{.timeout = 1min})
        .append_event({.payload = payload}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
  }
  expect_no_takeover(15s);
  EXPECT_EQ(stored_count, kWriterCount);
}

TEST_P(KeepAliveTest, FinishWhileTheStartIsDelayedIsNoLoss) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 10s})->won);
  ASSERT_TRUE(update_claim(second, ClaimAction::kFinish));
  simulator.run_for(1s);
  renewer.emplace(
      first, kStory, ClaimHolder{claim_id, "first", 1}, [this](Result<void> result) { end = result; }, 2s);
  simulator.run_for(1s);
  EXPECT_TRUE(end.value());
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeepAliveTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace storylog::simulation
