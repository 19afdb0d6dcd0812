#include "runtime/retried_call.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RetryPolicy kSequential{.timeout = 10s};
constexpr RetryPolicy kCopies{.timeout = 10s, .hedge_delay = 100ms, .has_independent_copies = true};

// A node is silent unless it has an entry in `error_codes`, with which it fails after 1 µs.
struct RetriedCallTest : testing::Test, RetriedCall::Handler {
  std::vector<NodeEndpoint> list_nodes() override { return nodes; }
  bool admit_hedge() override {
    ++hedge_check_count;
    return admits_hedges;
  }
  void handle_call_delay() override { ++delay_report_count; }
  void handle_call_failure(const Error& error) override { failures.push_back(error.code); }
  void send_attempt(const NodeEndpoint& node) override {
    attempts.push_back(node.name);
    if (on_attempt) on_attempt();
    if (!error_codes.contains(node.name)) return;
    simulator.schedule_task(1us, call.get_scope().bind([this, name = node.name] {
      call.report_failure(name, {error_codes.at(name), "failed"}, min_delay);
    }));
  }

  std::vector<std::string> take_attempts() { return std::exchange(attempts, {}); }
  void fail_all_nodes(ErrorCode code) {
    for (const NodeEndpoint& node : nodes) error_codes[node.name] = code;
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("client");
  NodeHealth health;
  RetriedCall call{process, *this, &health};
  std::vector<NodeEndpoint> nodes{{"a"}, {"b"}, {"c"}};
  std::map<std::string, ErrorCode> error_codes;
  Duration min_delay{};
  bool admits_hedges = true;
  Task on_attempt;
  std::vector<std::string> attempts;
  std::vector<ErrorCode> failures;
  int delay_report_count = 0;
  int hedge_check_count = 0;
};

TEST_F(RetriedCallTest, KeepsTheNodeThatAnsweredAfterAFailure) {
  error_codes["a"] = ErrorCode::kUnavailable;
  call.start_call(kSequential);
  simulator.run_for(1s);
  call.report_success("b");
  simulator.run_for(1min);
  RetriedCall(process, *this, &health).start_call(kSequential);
  EXPECT_THAT(attempts, ElementsAre("a", "b", "b"));
  EXPECT_THAT(failures, IsEmpty());
}

TEST_F(RetriedCallTest, TimesOutOnceAndThenAvoidsTheSilentNode) {
  call.start_call({.timeout = 1s});
  simulator.run_for(990ms);
  EXPECT_THAT(failures, IsEmpty());
  simulator.run_for(2s);
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kUnavailable));
  call.start_call(kSequential);
  EXPECT_THAT(attempts, ElementsAre("a", "b"));
}

TEST_F(RetriedCallTest, ChecksARefusedSecondHedgeLessOftenUntilAnAttemptFails) {
  call.start_call({.timeout = 10s, .hedge_delay = 20ms});
  simulator.run_for(30ms);
  admits_hedges = false;
  simulator.run_for(6s);
  EXPECT_THAT(take_attempts(), ElementsAre("a", "b"));
  EXPECT_LT(hedge_check_count, 15);
  admits_hedges = true;
  call.report_failure("a", {ErrorCode::kUnavailable, "failed"});
  simulator.run_for(10ms);
  EXPECT_THAT(attempts, ElementsAre("c"));
  simulator.run_for(4s);
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kUnavailable));
}

TEST_F(RetriedCallTest, ProgressPostponesTheTimeoutAndTheHedge) {
  call.start_call(kCopies);
  for (int index = 0; index < 100; ++index) {
    call.report_progress(1s);
    simulator.run_for(500ms);
  }
  EXPECT_THAT(attempts, ElementsAre("a"));
  EXPECT_THAT(failures, IsEmpty());
  simulator.run_for(kCopies.timeout);
  EXPECT_THAT(attempts, ElementsAre("a", "b", "c"));
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kUnavailable));
}

TEST_F(RetriedCallTest, TimesOutIfEveryAttemptFailsAfterSomeProgress) {
  fail_all_nodes(ErrorCode::kUnavailable);
  on_attempt = [this] { simulator.schedule_task(0us, call.get_scope().bind([this] { call.report_progress(1s); })); };
  call.start_call(kCopies);
  simulator.run_for(kCopies.timeout + 1s);
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kUnavailable));
}

TEST_F(RetriedCallTest, ReportsAnExpiredTimeoutLaterAndSendsNothing) {
  call.start_call({.timeout = 0s});
  EXPECT_THAT(failures, IsEmpty());
  simulator.run_for(1ms);
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kUnavailable));
  EXPECT_THAT(attempts, IsEmpty());
}

TEST_F(RetriedCallTest, RequestRateDoesNotGrowWithTheNumberOfEquivalentNodes) {
  for (int index = 0; index < 20; ++index) nodes.push_back({std::to_string(index)});
  fail_all_nodes(ErrorCode::kOverloaded);
  call.start_call(kSequential);
  simulator.run_for(1min);
  EXPECT_LE(attempts.size(), 7 + 10s / RetryBackoff::kMaxBaseDelay);
  for (const NodeEndpoint& node : nodes) EXPECT_GE(std::ranges::count(attempts, node.name), 3) << node.name;
  EXPECT_EQ(failures.size(), 1);
}

TEST_F(RetriedCallTest, AsksEachCopyAtOnceAndThenObeysItsDelay) {
  fail_all_nodes(ErrorCode::kOverloaded);
  min_delay = 1s;
  call.start_call(kCopies);
  simulator.run_for(1ms);
  EXPECT_THAT(take_attempts(), ElementsAre("a", "b", "c"));
  simulator.run_for(990ms);
  EXPECT_THAT(attempts, IsEmpty());
  simulator.run_for(600ms);
  EXPECT_THAT(attempts, testing::UnorderedElementsAre("a", "b", "c"));
  EXPECT_FALSE(health.is_suspect("a", process.get_monotonic_time()));
}

TEST_F(RetriedCallTest, DoesNotRetryAnErrorThatNoNodeCanResolve) {
  fail_all_nodes(ErrorCode::kNotFound);
  call.start_call(kCopies);
  simulator.run_for(1min);
  EXPECT_THAT(attempts, ElementsAre("a"));
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kNotFound));
}

TEST_F(RetriedCallTest, ReportsDataLossOnceEveryCopyIsDamaged) {
  fail_all_nodes(ErrorCode::kDataLoss);
  call.start_call(kCopies);
  simulator.run_for(1ms);
  EXPECT_THAT(attempts, ElementsAre("a", "b", "c"));
  EXPECT_THAT(failures, ElementsAre(ErrorCode::kDataLoss));
}

TEST_F(RetriedCallTest, HedgesOncePerNodeAndSuspectsTheOvertakenOnes) {
  call.start_call(kCopies);
  simulator.run_for(90ms);
  EXPECT_THAT(take_attempts(), ElementsAre("a"));
  simulator.run_for(1s);
  EXPECT_THAT(attempts, ElementsAre("b", "c"));
  call.report_success("b");
  EXPECT_TRUE(health.is_suspect("a", process.get_monotonic_time()));
  EXPECT_FALSE(health.is_suspect("c", process.get_monotonic_time()));
}

TEST_F(RetriedCallTest, DoesNotHedgeWithoutAdmissionOrWhileTheNodeIsBusy) {
  admits_hedges = false;
  call.start_call(kCopies);
  simulator.run_for(1s);
  admits_hedges = true;
  for (int step = 0; step < 20; ++step) {
    health.record_page("a", process.get_monotonic_time());
    simulator.run_for(50ms);
  }
  EXPECT_THAT(take_attempts(), ElementsAre("a"));
  simulator.run_for(1s);
  EXPECT_THAT(attempts, ElementsAre("b", "c"));
}

TEST_F(RetriedCallTest, RepeatsPendingAttemptsAtGrowingIntervals) {
  call.start_call({.timeout = 1200ms, .hedge_delay = 100ms, .repeats_pending_attempts = true});
  simulator.run_for(1min);
  EXPECT_THAT(attempts, ElementsAre("a", "b", "c", "a", "b"));  // At 0, 100, 300, 600 and 1000 ms.
}

TEST_F(RetriedCallTest, StallAsksAllNodesAndRestartsTheTimeout) {
  call.start_call({.timeout = 1s, .has_independent_copies = true});
  simulator.run_for(900ms);
  call.report_stall("a");
  simulator.run_for(900ms);
  EXPECT_THAT(attempts, ElementsAre("a", "a", "b", "c"));
  EXPECT_THAT(failures, IsEmpty());
}

TEST_F(RetriedCallTest, ReportsTheDelayUntilThereAreNodes) {
  nodes.clear();
  call.start_call({.timeout = 10s, .delay_report_interval = 1s});
  simulator.run_for(2500ms);
  EXPECT_EQ(delay_report_count, 2);
  nodes = {{"d"}};
  simulator.run_for(200ms);
  EXPECT_THAT(attempts, ElementsAre("d"));
}

TEST_F(RetriedCallTest, AbortsIfAnAttemptCompletesInsideItsCall) {
  on_attempt = [this] { call.report_success("a"); };
  EXPECT_DEATH(call.start_call(kSequential), "inside send_attempt");
}

TEST(NodeHealthTest, SelectsTheLeastRecentlyFailedNodeUntilTheSuspicionsExpire) {
  const std::vector<NodeEndpoint> nodes{{"a"}, {"b"}};
  const MonotonicTime start;
  NodeHealth health;
  health.prefer_node("b");
  EXPECT_EQ(health.select_node(nodes, start).name, "b");
  health.mark_failed("b", start);
  EXPECT_EQ(health.select_node(nodes, start).name, "a");
  health.mark_failed("a", start + 1s);
  EXPECT_EQ(health.select_node(nodes, start + 1s).name, "b");
  EXPECT_EQ(health.select_node(nodes, start + 1s + NodeHealth::kSuspicionDuration).name, "a");
}

}  // namespace
}  // namespace storylog
