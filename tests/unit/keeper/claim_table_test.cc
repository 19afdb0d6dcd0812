#include "keeper/claims/claim_table.h"

#include <gmock/gmock.h>

#include <random>

#include "core/format.h"
#include "keeper/claims/claim_migration.h"
#include "keeper/claims/claim_rules.h"

namespace storylog::keeper {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ClaimAction;
using enum ClaimState;
using enum ClaimVerdict;

// Runs the rules as a leader does, with a map in place of the lookups by id.
class ClaimTableTest : public testing::Test {
 protected:
  struct StoredEvent {
    Timestamp timestamp;
    std::string operation_id;
    std::string kind;
    std::string run_id;
    std::string payload;
  };

  void advance_time(Duration partition_step, Duration lease_step) {
    time_ = {time_.partition_clock + partition_step, time_.lease_clock + lease_step};
  }
  void advance_time(Duration step) { advance_time(step, step); }

  const ClaimRecord* find_record(const std::string& claim_id) const {
    if (const ClaimRecord* record = table_.find_record(claim_id)) return record;
    const auto record = records_by_id_.find(claim_id);
    return record == records_by_id_.end() ? nullptr : &record->second;
  }

  ClaimState get_state(const std::string& claim_id) const {
    const ClaimRecord* record = find_record(claim_id);
    return record == nullptr ? kFree : get_claim_state(*record, time_);
  }

  std::string generate_id() const { return fmt::format("event-{}", events_.size()); }

  void store_event(const ClaimEvent& event, const std::string& operation_id) {
    const Timestamp stamp = time_.partition_clock;
    events_.push_back({stamp, operation_id, std::string(get_claim_event_kind(event.type)), event.record.run_id,
                       encode_claim_event(event, operation_id, stamp)});
    table_.apply_event(event, operation_id, stamp);
    if (event.type != ClaimEventType::kPendingTake && table_.find_record(event.record.id) == nullptr)
      records_by_id_[event.record.id] = event.record;
    table_.check_indexes();
    advance_time(1ns, 0ns);
  }

  ClaimVerdict run_call(ChangeClaimRequest request) {
    if (request.nonce.empty()) request.nonce = std::to_string(++call_count_);
    if (request.claim_id.empty()) request.claim_id = "job";
    if (request.owner.empty()) request.owner = "first";
    if (request.generation == 0) request.generation = 1;
    const ClaimDecision decision = decide_claim_change(request, find_record(request.claim_id), table_, time_);
    error_code_ = decision.error ? std::optional(decision.error->code) : std::nullopt;
    if (!decision.stores_event) return decision.verdict;
    for (const ClaimRecord& revoked : decision.admission.revoked)
      store_event({ClaimEventType::kCheckpoint, revoked}, generate_id());
    const ClaimRecord* current = find_record(request.claim_id);
    if (request.action == kTake) {
      const std::string operation_id = current == nullptr ? request.claim_id : generate_id();
      store_event(make_take_event(request, current, may_have_missed_take_, operation_id, time_), operation_id);
    } else {
      store_event(make_update_event(request, *current, time_),
                  request.action == kFinish ? format_finish_id(request.claim_id) : generate_id());
    }
    return decision.verdict;
  }

  ClaimVerdict take_in_pool(const std::string& claim_id, Duration lease = 10s, uint64_t limit = 2) {
    return run_call({.claim_id = claim_id, .lease = lease, .pool = "gpus", .pool_limit = limit});
  }

  std::vector<std::string> list_ids(const ListClaimsRequest& request) const {
    std::vector<std::string> claim_ids;
    for (const ReportedClaim& claim : table_.list_claims(request, time_).claims) claim_ids.push_back(claim.record.id);
    return claim_ids;
  }

  ClaimTime time_{Timestamp(1'800'000'000s), 7s};
  ClaimTable table_;
  std::map<std::string, ClaimRecord> records_by_id_;
  std::vector<StoredEvent> events_;
  std::optional<ErrorCode> error_code_;  // Of the last call.
  bool may_have_missed_take_ = false;
  int call_count_ = 0;
};

TEST_F(ClaimTableTest, HoldsEveryUnfinishedClaimButAnUnleasedFirstTake) {
  ASSERT_EQ(run_call({}), kApplied);
  EXPECT_THAT(table_.get_entries(), IsEmpty());
  EXPECT_EQ(run_call({.owner = "second"}), kTaken);
  ASSERT_EQ(run_call({.action = kRelease}), kApplied);
  EXPECT_THAT(list_ids({.states = {kFree}}), ElementsAre("job"));
  ASSERT_EQ(run_call({.owner = "second"}), kApplied);
  EXPECT_THAT(list_ids({.states = {kHeld}}), ElementsAre("job"));
  ASSERT_EQ(run_call({.action = kFinish, .owner = "second", .generation = 2}), kApplied);
  EXPECT_THAT(table_.get_entries(), IsEmpty());
  EXPECT_EQ(table_.get_memory_bytes(), 0);
  EXPECT_EQ(run_call({}), kTaken);
}

TEST_F(ClaimTableTest, LeaseExpiresOnlyOnceItHasElapsedOnBothClocks) {
  for (const auto& [partition_step, lease_step] : {std::pair<Duration, Duration>(1h, 9s), {9s, 1h}}) {
    const std::string claim_id = fmt::format("job-{}", lease_step);
    ASSERT_EQ(run_call({.claim_id = claim_id, .lease = 10s}), kApplied);
    advance_time(partition_step, lease_step);
    EXPECT_EQ(get_state(claim_id), kHeld);
    EXPECT_THAT(list_ids({.states = {kExpired}}), testing::Not(testing::Contains(claim_id)));
    advance_time(1s);
    EXPECT_THAT(list_ids({.states = {kExpired}}), testing::Contains(claim_id));
  }
}

TEST_F(ClaimTableTest, OwnerOfAnExpiredLeaseCanRenewUntilATakeover) {
  ASSERT_EQ(run_call({.lease = 1s}), kApplied);
  advance_time(2s);
  EXPECT_EQ(run_call({.action = kRenew}), kApplied);
  EXPECT_EQ(run_call({}), kTaken);
  advance_time(2s);
  ASSERT_EQ(run_call({}), kApplied);  // With the same name.
  for (const ClaimAction action : {kRenew, kRelease, kFinish}) {
    EXPECT_EQ(run_call({.action = action}), kFailed);
    EXPECT_EQ(error_code_, ErrorCode::kLeaseLost);
  }
  EXPECT_EQ(run_call({.action = kRenew, .generation = 2, .taken_at = Timestamp(1s)}), kFailed);
  EXPECT_EQ(run_call({.action = kRenew, .generation = 2}), kApplied);
}

TEST_F(ClaimTableTest, RetryOfATakeWinsWithoutAnotherEvent) {
  for (int attempt = 0; attempt < 2; ++attempt, advance_time(2s))
    EXPECT_EQ(run_call({.nonce = "call", .lease = 1s}), kApplied);
  EXPECT_EQ(events_.size(), 1);
}

TEST_F(ClaimTableTest, RepeatedFinishNeedsTheSameResult) {
  ASSERT_EQ(run_call({}), kApplied);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(run_call({.action = kFinish, .payload = ""}), kApplied);
  EXPECT_EQ(run_call({.action = kFinish, .payload = "other"}), kFailed);
  EXPECT_EQ(run_call({.action = kFinish}), kFailed);
  EXPECT_EQ(events_.size(), 2);
}

TEST_F(ClaimTableTest, GenerationAfterAPossiblyMissedTakeExceedsEveryEarlierOne) {
  may_have_missed_take_ = true;
  ASSERT_EQ(run_call({}), kApplied);
  EXPECT_EQ(find_record("job")->generation, 1'800'000'000'000'001);
}

TEST_F(ClaimTableTest, NewClaimCannotHaveAnIdThatStorylogGenerates) {
  for (const std::string& claim_id : {format_finish_id("job"), format_generated_id({})}) {
    EXPECT_EQ(run_call({.claim_id = claim_id}), kFailed);
    EXPECT_EQ(error_code_, ErrorCode::kInvalidArgument);
  }
}

TEST_F(ClaimTableTest, ReleasedClaimStaysHeldUntilItsFence) {
  ASSERT_EQ(run_call({.lease = 1h}), kApplied);
  const Timestamp expected_bound = time_.partition_clock + kMaxStampBoundLead;
  ASSERT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  ASSERT_EQ(run_call({.action = kRelease}), kApplied);
  advance_time(kMaxStampBoundLead - 1s);
  EXPECT_EQ(run_call({.owner = "second"}), kTaken);
  EXPECT_EQ(run_call({.action = kRenew}), kFailed);
  EXPECT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  EXPECT_EQ(get_stamp_bound(*find_record("job"), time_.partition_clock, Duration::max()), expected_bound);
  advance_time(1s);
  EXPECT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  EXPECT_EQ(get_stamp_bound(*find_record("job"), time_.partition_clock, Duration::max()), expected_bound);
  EXPECT_EQ(run_call({.owner = "second"}), kApplied);
  EXPECT_EQ(run_call({.action = kRenew, .requests_bound = true}), kFailed);
}

TEST_F(ClaimTableTest, ReleasedClaimGivesNewBoundsUntilItIsWon) {
  ASSERT_EQ(take_in_pool("job", 2s), kApplied);
  ASSERT_EQ(run_call({.action = kRelease}), kApplied);
  advance_time(1h);
  const Timestamp expected_bound = time_.partition_clock + 2s;
  ASSERT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  EXPECT_EQ(get_stamp_bound(*find_record("job"), time_.partition_clock, Duration::max()), expected_bound);
  EXPECT_EQ(run_call({.owner = "second"}), kTaken);
  EXPECT_EQ(run_call({.action = kRenew}), kFailed);
  for (const char* claim_id : {"a", "b"}) EXPECT_EQ(take_in_pool(claim_id), kApplied);
  advance_time(1h);
  table_.add_pending_take("job", "");
  ASSERT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  EXPECT_EQ(get_state("job"), kFree);
}

TEST_F(ClaimTableTest, ReplyToATakeNamesNoOwnerOfAReleasedClaim) {
  ASSERT_EQ(run_call({.lease = 1h}), kApplied);
  ASSERT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  EXPECT_EQ(report_claim(*find_record("job"), time_, kTake).record.owner, "first");
  ASSERT_EQ(run_call({.action = kRelease}), kApplied);
  EXPECT_EQ(report_claim(*find_record("job"), time_, kTake).record.owner, "");
}

TEST_F(ClaimTableTest, ShorterLeaseDoesNotLowerTheFence) {
  ASSERT_EQ(run_call({.lease = 10s}), kApplied);
  ASSERT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  ASSERT_EQ(run_call({.action = kRenew, .lease = 1s, .requests_bound = true}), kApplied);
  advance_time(9s);
  EXPECT_EQ(get_state("job"), kHeld);
  advance_time(1s);
  EXPECT_EQ(get_state("job"), kExpired);
}

TEST_F(ClaimTableTest, BoundsOfAFinishedClaimEndWithItsRetention) {
  ASSERT_EQ(run_call({}), kApplied);
  EXPECT_EQ(run_call({.action = kRenew, .requests_bound = true}), kFailed);
  EXPECT_EQ(error_code_, ErrorCode::kInvalidArgument);
  ASSERT_EQ(run_call({.action = kFinish}), kApplied);
  advance_time(1min);
  EXPECT_EQ(run_call({.action = kRenew, .requests_bound = true}), kApplied);
  const ClaimRecord& record = *find_record("job");
  EXPECT_EQ(get_stamp_bound(record, time_.partition_clock, Duration::max()), time_.partition_clock + 30s);
  EXPECT_EQ(get_stamp_bound(record, time_.partition_clock, 70s), record.updated_at + 70s);
}

TEST_F(ClaimTableTest, FullPoolRevokesOnlyTheLongestExpiredMember) {
  ASSERT_EQ(take_in_pool("a", 2s), kApplied);
  ASSERT_EQ(take_in_pool("b", 1s), kApplied);
  EXPECT_EQ(take_in_pool("c"), kPoolFull);
  advance_time(3s);
  EXPECT_EQ(take_in_pool("c"), kApplied);
  EXPECT_THAT(list_ids({.states = {kExpired}}), ElementsAre("a", "b"));
  EXPECT_EQ(run_call({.action = kRenew, .claim_id = "b"}), kFailed);
  EXPECT_EQ(run_call({.action = kRenew, .claim_id = "a"}), kApplied);
  EXPECT_EQ(take_in_pool("b"), kPoolFull);
  ASSERT_EQ(run_call({.action = kRelease, .claim_id = "c"}), kApplied);
  EXPECT_EQ(take_in_pool("b"), kApplied);
}

TEST_F(ClaimTableTest, PoolAndListingExamineNoHeldClaim) {
  constexpr int kLimit = 200;
  for (int index = 0; index < kLimit; ++index) ASSERT_EQ(take_in_pool(std::to_string(index), 1h, kLimit), kApplied);
  const uint64_t scanned_count = table_.get_scanned_count();
  EXPECT_EQ(take_in_pool("next", 1h, kLimit), kPoolFull);
  EXPECT_THAT(list_ids({.states = {kFree, kExpired}}), IsEmpty());
  EXPECT_EQ(table_.get_scanned_count(), scanned_count);
}

TEST_F(ClaimTableTest, TakeoverKeepsTheSlotOfItsClaim) {
  ASSERT_EQ(take_in_pool("a", 1s), kApplied);
  ASSERT_EQ(take_in_pool("b", 1s), kApplied);
  advance_time(2s);
  EXPECT_EQ(take_in_pool("b"), kApplied);
  EXPECT_EQ(run_call({.action = kRenew, .claim_id = "a"}), kApplied);
}

TEST_F(ClaimTableTest, PendingTakeHasASlotAndIsNotRevoked) {
  ASSERT_EQ(take_in_pool("a", 1s), kApplied);
  advance_time(2s);
  table_.add_pending_take("a", "gpus");
  table_.add_pending_take("b", "gpus");
  EXPECT_EQ(take_in_pool("c"), kPoolFull);
  EXPECT_THAT(table_.list_claims({.claim_ids = {"b", "c"}}, time_).pending_claim_ids, ElementsAre("b"));
  table_.remove_pending_take("b");
  EXPECT_EQ(take_in_pool("c"), kApplied);
  EXPECT_EQ(find_record("a")->phase, ClaimPhase::kTaken);
}

TEST_F(ClaimTableTest, PendingTakeCausesNoRevocationByAnotherTake) {
  ASSERT_EQ(take_in_pool("a", 1s), kApplied);
  ASSERT_EQ(take_in_pool("b", 2s), kApplied);
  advance_time(3s);
  table_.add_pending_take("c", "gpus");
  EXPECT_EQ(take_in_pool("d"), kApplied);
  EXPECT_EQ(take_in_pool("e"), kPoolFull);
  EXPECT_EQ(run_call({.action = kRenew, .claim_id = "b"}), kApplied);
}

TEST_F(ClaimTableTest, RecordNamesOnlyReleasedGenerationsAsReleased) {
  constexpr uint64_t kLastGeneration = 60;
  for (uint64_t generation = 1; generation <= kLastGeneration; ++generation, advance_time(2s)) {
    ASSERT_EQ(run_call({.lease = 1s}), kApplied);
    if (generation % 5 != 0) {
      ASSERT_EQ(run_call({.action = kRelease, .generation = generation}), kApplied);
    }
    if (generation == 2) {
      EXPECT_TRUE(find_record("job")->was_released_by(1));
    }
  }
  const uint64_t oldest_takeover = kLastGeneration - 5 * kMaxUnreleasedGenerationCount;
  for (uint64_t generation = 0; generation <= kLastGeneration; ++generation)
    EXPECT_EQ(find_record("job")->was_released_by(generation), generation > oldest_takeover && generation % 5 != 0);
  may_have_missed_take_ = true;
  ASSERT_EQ(run_call({}), kApplied);
  EXPECT_FALSE(find_record("job")->was_released_by(kLastGeneration + 1));
}

TEST_F(ClaimTableTest, CheckpointDoesNotExtendAClaim) {
  ASSERT_EQ(run_call({.claim_id = "old", .lease = 1h}), kApplied);
  const Timestamp cutoff = time_.partition_clock;
  ASSERT_EQ(run_call({.claim_id = "new", .lease = 1h}), kApplied);
  store_event({ClaimEventType::kCheckpoint, table_.find_oldest_entry()->record}, generate_id());
  EXPECT_EQ(table_.find_oldest_entry()->record.id, "new");
  table_.remove_ended_claims(cutoff);
  EXPECT_THAT(list_ids({}), ElementsAre("new"));
}

TEST_F(ClaimTableTest, CutoffRisesInSmallStepsAndStopsAtARunningLease) {
  for (int index = 0; index < 1200; ++index)
    ASSERT_EQ(run_call({.claim_id = std::to_string(index), .lease = index == 1100 ? 1h : 1s}), kApplied);
  advance_time(2s);
  std::vector<size_t> sizes;
  while (sizes.size() < 4) {
    table_.remove_ended_claims(table_.find_cutoff_step(time_.partition_clock, time_));
    table_.check_indexes();
    sizes.push_back(table_.get_entries().size());
  }
  EXPECT_THAT(sizes, ElementsAre(688, 176, 100, 100));
  advance_time(1h);
  EXPECT_EQ(table_.find_cutoff_step(time_.partition_clock, time_), time_.partition_clock);
}

TEST_F(ClaimTableTest, ListsInPages) {
  for (const char* claim_id : {"d", "b", "a", "c"}) ASSERT_EQ(run_call({.claim_id = claim_id, .lease = 1s}), kApplied);
  advance_time(2s);
  for (ListClaimsRequest request :
       {ListClaimsRequest(), {.states = {kExpired}}, {.claim_ids = {"d", "c", "x", "b", "a"}}}) {
    request.max_count = 2;
    EXPECT_THAT(list_ids(request), ElementsAre("a", "b"));
    EXPECT_TRUE(table_.list_claims(request, time_).has_more);
    request.start_after = "b";
    EXPECT_THAT(list_ids(request), ElementsAre("c", "d"));
    EXPECT_FALSE(table_.list_claims(request, time_).has_more);
  }
}

TEST_F(ClaimTableTest, FullLoadRestartsEveryLeaseThatMayNotHaveExpired) {
  const Timestamp start = time_.partition_clock;
  for (const auto& [claim_id, lease] : {std::pair("before-loss", 1s), {"expired", 1s}, {"running", 10s}})
    ASSERT_EQ(run_call({.claim_id = claim_id, .lease = lease}), kApplied);
  LoadedClaims claims{.table = std::move(table_), .lost_through = start + 1ns, .last_legacy_at = start + 5s};
  time_ = {start + 1h, 0s};
  restart_leases(claims, time_.partition_clock);
  table_ = std::move(claims.table);
  table_.check_indexes();
  EXPECT_THAT(list_ids({.states = {kExpired}}), ElementsAre("expired"));
  advance_time(9s);
  EXPECT_THAT(list_ids({.states = {kHeld}}), ElementsAre("running"));
}

struct ClaimTablePropertyTest : ClaimTableTest, testing::WithParamInterface<int> {
  static constexpr uint64_t kPoolLimit = 3;
  static constexpr int kClaimCount = 8;

  int draw_integer(int count) { return static_cast<int>(random() % count); }

  ChangeClaimRequest draw_request(const std::string& claim_id) {
    const ClaimRecord* current = find_record(claim_id);
    constexpr std::array kActions = {kTake, kTake, kTake, kRenew, kRenew, kRenew, kRelease, kRelease, kFinish};
    ChangeClaimRequest request{.action = kActions.at(draw_integer(kActions.size())), .claim_id = claim_id};
    if (current != nullptr) request.generation = current->generation - (draw_integer(5) == 0 ? 1 : 0);
    if (request.action <= kRenew && draw_integer(4) > 0) request.lease = 1s + draw_integer(8) * 1s;
    request.requests_bound = request.action == kRenew && draw_integer(3) == 0;
    if (request.action == kTake && request.lease && draw_integer(4) > 0) {
      request.pool = "gpus";
      request.pool_limit = kPoolLimit;
    }
    return request;
  }

  // The events from the oldest entry's on yield the table.
  void expect_load_to_match() const {
    const ClaimTable::Entry* oldest = table_.find_oldest_entry();
    ClaimTable loaded;
    for (const StoredEvent& event : events_) {
      if (oldest == nullptr || event.timestamp < oldest->stored_at) continue;
      const Event stored{event.timestamp, "", event.operation_id, event.kind, event.run_id, event.payload};
      loaded.apply_event(decode_claim_event(stored).value(), event.operation_id, event.timestamp);
    }
    ASSERT_EQ(loaded.get_entries().size(), table_.get_entries().size());
    for (const auto& [claim_id, entry] : table_.get_entries()) ASSERT_EQ(*loaded.find_record(claim_id), entry.record);
  }

  void expect_listings_and_pool_to_match() const {
    std::map<ClaimState, std::vector<std::string>> expected_ids;
    uint64_t slot_count = 0;
    for (const auto& [claim_id, entry] : table_.get_entries()) {
      const ClaimState state = get_state(claim_id);
      expected_ids[state].push_back(claim_id);
      if (!entry.record.pool.empty() && (entry.record.phase == ClaimPhase::kTaken || state == kHeld)) ++slot_count;
    }
    ASSERT_LE(slot_count, kPoolLimit);
    for (const ClaimState state : {kFree, kHeld, kExpired, kFinished})
      ASSERT_EQ(list_ids({.states = {state}}), expected_ids[state]);
  }

  std::mt19937 random{static_cast<uint32_t>(GetParam())};
};

TEST_P(ClaimTablePropertyTest, RandomCallsKeepTheInvariants) {
  std::map<std::string, Timestamp> highest_bounds;
  std::map<std::string, uint64_t> generations;
  int takeover_count = 0;
  for (int round = 0; round < 600; ++round) {
    advance_time(draw_integer(1000) * 1ms, draw_integer(1000) * 1ms);
    const std::string claim_id = fmt::format("job-{}", round / 40 + draw_integer(kClaimCount));
    const ClaimState previous_state = get_state(claim_id);
    const ChangeClaimRequest request = draw_request(claim_id);
    const size_t event_count = events_.size();
    const ClaimVerdict verdict = run_call(request);
    if (previous_state == kFinished || verdict != kApplied) {
      ASSERT_EQ(events_.size(), event_count);
    }
    if (verdict == kApplied && request.action == kTake) {
      const ClaimRecord& record = *find_record(claim_id);
      ASSERT_THAT(previous_state, testing::AnyOf(kFree, kExpired));
      ASSERT_GE(record.taken_at, highest_bounds[claim_id]);
      ASSERT_EQ(record.generation, ++generations[claim_id]);
      takeover_count += previous_state == kExpired ? 1 : 0;
    } else if (verdict == kApplied && request.requests_bound) {
      const Timestamp bound = get_stamp_bound(*find_record(claim_id), time_.partition_clock, Duration::max());
      ASSERT_GE(bound, std::exchange(highest_bounds[claim_id], bound));
    }
    if (const ClaimTable::Entry* oldest = table_.find_oldest_entry(); oldest != nullptr && draw_integer(4) == 0)
      store_event({ClaimEventType::kCheckpoint, oldest->record}, generate_id());
    ASSERT_NO_FATAL_FAILURE(expect_load_to_match());
    ASSERT_NO_FATAL_FAILURE(expect_listings_and_pool_to_match());
  }
  EXPECT_GT(takeover_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimTablePropertyTest, testing::Range(0, 20));

}  // namespace
}  // namespace storylog::keeper
