#include "simulation/harness/lease_checker.h"

#include <gmock/gmock.h>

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

  // Requires that the checker accepts exactly `count` events of `type`.
  void expect_event_limit(size_t count, ClaimEventType type) {
    const auto add_event = [&] {
      return events
          .insert({.timestamp = Timestamp(std::chrono::minutes(events.size())),
                   .content = {.kind = "claim", .claim_event_type = type}})
          .first;
    };
    for (; count > 0; --count) add_event();
    EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
    const auto extra_event = add_event();
    expect_violation("refused means absent");
    events.erase(extra_event);
  }

  History history;
  std::set<StoredEvent> events = {{.timestamp = make_timestamp(15), .content = {.kind = "probe"}}};
};

TEST_F(LeaseCheckerTest, AcceptsValidHistory) {
  history.leases[1].unchanged_since = make_timestamp(16);
  EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
}

TEST_F(LeaseCheckerTest, AcceptsTwoWinsOfOneCallOnlyAcrossAFailover) {
  history.leases[0].action.reset();  // Only a listing has seen generation 1.
  history.leases[0].won = false;
  history.leases[0].status.value().payload = history.leases[1].payload;
  expect_violation("one winner");
  history.leases[1].leader_count = 2;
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

TEST_F(LeaseCheckerTest, DetectsOneExtraEvent) {
  for (size_t count = 0; count < 30; ++count) add_call(ClaimAction::kRenew, 2).payload.reset();
  for (LeaseCall& call : history.leases) call.return_time = call.call_time;
  history.leases.back().leader_count = 2;
  expect_event_limit(0, ClaimEventType::kPendingTake);
  expect_event_limit(31, ClaimEventType::kRenewal);
  expect_event_limit(3, ClaimEventType::kTake);
}

TEST_F(LeaseCheckerTest, DetectsMissingAndRepeatedResultEvents) {
  history.leases[2].result_kind = "result";
  history.has_final_replay = true;
  expect_violation("one result: the story has 0");
  for (const int64_t time : {30, 31})
    events.insert(
        {.timestamp = make_timestamp(time), .content = {.kind = "result", .payload_hash = compute_hash64("2")}});
  expect_violation("one result: the story has 2");
}

TEST_F(LeaseCheckerTest, ChecksStatusesWithoutTheirPayloadOrResult) {
  for (LeaseCall& call : history.leases) {
    call.status.value().complete = false;
    call.status.value().payload.reset();
  }
  history.leases[2].won = false;
  history.leases[2].status.value().result.reset();
  history.leases[1].unchanged_since = make_timestamp(15);
  expect_violation("one result");
  expect_violation("unchanged since");
  history.leases[0].won = false;
  expect_violation("one winner");
}

TEST_F(LeaseCheckerTest, DetectsWinnerAfterThePendingTakeOfAnotherCall) {
  const auto add_pending_take = [this](int64_t time, const std::string& nonce) {
    events.insert(
        {.timestamp = make_timestamp(time),
         .content = {.kind = "claim", .claim_event_type = ClaimEventType::kPendingTake, .claim_nonce = nonce}});
  };
  history.leases[1].unchanged_since = make_timestamp(16);
  for (const int64_t time : {17, 20}) add_pending_take(time, "winner");
  EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
  add_pending_take(18, "other");
  expect_violation("unchanged since");
}

TEST_F(LeaseCheckerTest, DetectsOneExtraCheckpoint) {
  history.has_final_replay = true;
  const auto add_event = [this](ClaimEventType type) {
    events.insert({.timestamp = Timestamp(std::chrono::minutes(events.size())), .content = {.claim_event_type = type}});
  };
  using enum ClaimEventType;
  for (const ClaimEventType type : {kTake, kTake, kCheckpoint, kFinish, kCheckpoint}) add_event(type);
  EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
  add_event(kCheckpoint);
  expect_violation("checkpoints");
}

TEST_F(LeaseCheckerTest, DetectsRestartOfALeaseThatNoRenewalExplains) {
  history.has_final_replay = true;
  using enum ClaimEventType;
  for (const ClaimEventType type : {kTake, kTake, kCheckpoint, kCheckpoint, kCheckpoint}) {
    events.insert({.timestamp = Timestamp(std::chrono::minutes(events.size())),
                   .content = {.claim_event_type = type, .claim_generation = 2, .started_lease = 2min}});
  }
  expect_violation("checkpoints");
  const LeaseCall renewal{
      .action = ClaimAction::kRenew, .generation = 2, .timeout = 3min, .call_time = Timestamp(3min)};
  LeaseCall& call = history.leases.emplace_back(renewal);
  EXPECT_THAT(check_leases(history, events), testing::IsEmpty());
  const std::vector<std::function<void()>> changes = {[&] { call.generation = 1; },
                                                      [&] { call.call_time = Timestamp(5min); },
                                                      [&] {
                                                        call.return_time = call.call_time + 1s;
                                                        call.has_unanswered_attempt = false;
                                                      },
                                                      [&] {
                                                        call.timeout = 1s;
                                                        call.call_time = Timestamp(1min);
                                                      }};
  for (const auto& change_call : changes) {
    SCOPED_TRACE(&change_call - changes.data());
    change_call();
    expect_violation("checkpoints");
    call = renewal;
  }
  for (const Duration delay : {1s, 2s}) {  // Half of the lease has not elapsed.
    StoredEvent early_restart = *events.rbegin();
    early_restart.timestamp += delay;
    events.insert(early_restart);
  }
  expect_violation("checkpoints");
}

TEST_F(LeaseCheckerTest, DetectsWinnerWithStaleView) {
  history.leases[1].unchanged_since = make_timestamp(15);
  expect_violation("unchanged since");
}

}  // namespace
}  // namespace storylog::simulation
