#include "simulation/harness/lease_checker.h"

#include <gmock/gmock.h>

#include "client/claims/claim_step.h"
#include "core/units.h"

namespace storylog::simulation {
namespace {

// Starts from a valid history of a take, a takeover and a finish.
struct LeaseCheckerTest : testing::Test {
  LeaseCheckerTest() {
    add_call(ClaimAction::kTake, 1);
    add_call(ClaimAction::kTake, 2);
    add_call(ClaimAction::kFinish, 2);
  }

  // The call overlaps all others.
  LeaseCall& add_call(ClaimAction action, uint32_t generation) {
    const bool is_finish = action == ClaimAction::kFinish;
    const std::string text = std::to_string(generation);
    const Timestamp timestamp = make_timestamp(int64_t{10} * generation);
    const ClaimStatus status{.state = is_finish ? ClaimState::kFinished : ClaimState::kHeld,
                             .generation = generation,
                             .timestamp = timestamp,
                             .expires_at = is_finish ? std::nullopt : std::optional(timestamp + Duration(10)),
                             .payload = text,
                             .result = is_finish ? std::optional(text) : std::nullopt};
    return history.leases.emplace_back(
        LeaseCall{.action = action, .generation = generation, .payload = text, .status = status, .won = true});
  }

  void expect_violation(const std::string& guarantee) const {
    EXPECT_THAT(check_leases(history, events), testing::Contains(testing::StartsWith(guarantee)));
  }

  // Requires that the checker accepts exactly `count` more checkpoints with `number`, stamped from `timestamp` on.
  void expect_checkpoint_limit(size_t count, client::StepNumber number, Timestamp timestamp) {
    const auto add_checkpoint = [&] {
      return events
          .insert({.timestamp = timestamp + Duration(events.size()),
                   .operation_id = client::format_step_id("", number),
                   .content = {.kind = "claim", .checkpointed_claim = ""}})
          .first;
    };
    for (; count > 0; --count) add_checkpoint();
    EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
    const auto extra_checkpoint = add_checkpoint();
    expect_violation("checkpoints");
    events.erase(extra_checkpoint);
  }

  History history;
  std::set<StoredEvent> events = {{.timestamp = make_timestamp(15), .content = {.kind = "probe"}}};
};

TEST_F(LeaseCheckerTest, AcceptsValidHistory) {
  history.leases[1].unchanged_since = make_timestamp(16);
  EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
}

TEST_F(LeaseCheckerTest, DetectsEarlyTakeover) {
  history.leases[0].status.value().expires_at = make_timestamp(21);
  expect_violation("lease: a takeover");
}

TEST_F(LeaseCheckerTest, DetectsGenerationThatFalls) {
  history.leases[0].status.value().generation = 3;
  expect_violation("generations rise");
}

TEST_F(LeaseCheckerTest, DetectsFinishOfReplacedOwner) {
  add_call(ClaimAction::kFinish, 1);
  expect_violation("one result");
}

TEST_F(LeaseCheckerTest, DetectsWinnerAfterFinish) {
  add_call(ClaimAction::kTake, 3);
  expect_violation("one result");
}

TEST_F(LeaseCheckerTest, DetectsOutdatedStatus) {
  history.leases[2].return_time = make_timestamp(30);
  history.leases.push_back({.call_time = make_timestamp(31), .status = history.leases[1].status});
  expect_violation("lease: call");
}

TEST_F(LeaseCheckerTest, DetectsOneExtraStepOfALongClaim) {
  for (size_t count = 0; count < 30; ++count) add_call(ClaimAction::kRenew, 2);
  const auto add_step = [&] {
    events.insert({.timestamp = Timestamp(std::chrono::minutes(events.size())), .content = {"claim"}});
  };
  for (size_t count = 0; count < history.leases.size(); ++count) add_step();
  EXPECT_THAT(check_leases(history, events), testing::Not(testing::Contains(testing::StartsWith("refused"))));
  add_step();
  expect_violation("refused means absent");
}

TEST_F(LeaseCheckerTest, DetectsOneExtraCheckpoint) {
  constexpr client::StepNumber kTimeNumber = client::StepNumber{1} << 30;
  const Timestamp anchor_time = client::compute_max_anchor_time(kTimeNumber);
  expect_checkpoint_limit(0, kTimeNumber, anchor_time - 1s);
  history.leases[2].timeout = 250ms;
  expect_checkpoint_limit(0, 2, anchor_time);
  history.leases[1].unchanged_since = make_timestamp(16);
  expect_checkpoint_limit(1, 2, anchor_time);
  expect_checkpoint_limit(2, kTimeNumber, anchor_time - 1s);
  expect_checkpoint_limit(history.leases.size(), kTimeNumber, anchor_time + 1s);
}

TEST_F(LeaseCheckerTest, DetectsWinnerWithStaleView) {
  history.leases[1].unchanged_since = make_timestamp(15);
  expect_violation("unchanged since");
}

}  // namespace
}  // namespace storylog::simulation
