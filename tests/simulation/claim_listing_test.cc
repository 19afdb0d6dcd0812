// Listings of claims, and their verdicts.
#include "client/read/shared_read_state.h"
#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each claim's id names its state.
struct ClaimListingTest : ClaimTest {
  ClaimListingTest() {
    call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
    add_claim("expired", 1ms);
    add_claim("finished-leased", 10min, ClaimAction::kFinish);
    add_claim("finished-unleased", std::nullopt, ClaimAction::kFinish);
    add_claim("free-leased", 10min, ClaimAction::kRelease);
    add_claim("free-unleased", std::nullopt, ClaimAction::kRelease);
    add_claim("held-leased", 10min);
    add_claim("held-unleased", std::nullopt);
    simulator.run_for(200ms);
  }

  void add_claim(const std::string& id, std::optional<Duration> lease, std::optional<ClaimAction> action = {}) {
    claim_id = id;
    EXPECT_TRUE(take_claim(first, "first", {.lease = lease, .payload = id})->won);
    if (!action) return;
    EXPECT_TRUE(
        update_claim(first, *action, {.payload = action == ClaimAction::kFinish ? std::optional("1") : std::nullopt}));
  }

  static std::vector<std::string> list_ids(const ClaimListResult& statuses) {
    std::vector<std::string> claim_ids;
    for (const ClaimStatus& status : *statuses) claim_ids.push_back(status.operation_id);
    return claim_ids;
  }
};

struct ClaimPartsTest : ClaimListingTest {
  static constexpr size_t kFinishedCount = 600;

  ClaimPartsTest() {
    for (size_t index = 0; index < kFinishedCount; ++index) {
      claim_id = fmt::format("many-{:03}", (index * 7) % kFinishedCount);
      EXPECT_TRUE(take_claim(first, "first")->won);
      EXPECT_TRUE(update_claim(first, ClaimAction::kFinish, {.payload = claim_id + std::string(32 * kKiB, 'x')}));
    }
  }

  // Joins the parts, and records their largest size and the largest charge.
  ClaimListResult list_in_parts(const ClaimListOptions& options = {},
                                std::optional<std::vector<std::string>> claim_ids = std::nullopt) {
    std::optional<ClaimListResult> part;
    ClaimListing listing(
        second, kStory, std::move(claim_ids), options, [&](ClaimListResult result) { part = std::move(result); },
        ClaimListing::Mode::kInParts);
    for (ClaimList list;; listing.read_next_part()) {
      simulator.run_until([&] { return part.has_value(); });
      const ClaimListResult result = std::exchange(part, std::nullopt).value();
      if (!result) return result;
      max_part_size = std::max(max_part_size, result->size());
      max_charged_bytes = std::max<size_t>(max_charged_bytes, charged_bytes);
      list.insert(list.end(), result->begin(), result->end());
      list.complete = result->complete;
      if (!listing.has_more_parts()) return list;
    }
  }

  std::atomic<size_t>& charged_bytes = second.get_read_state().budget->selected_bytes;
  size_t max_part_size = 0;
  size_t max_charged_bytes = 0;
};

TEST_F(ClaimPartsTest, PartsEqualTheWholeListAndCountTowardsTheBudget) {
  const ClaimListResult whole_list = list_claims(std::nullopt);
  const ClaimListResult list = list_in_parts();
  ASSERT_EQ(list_ids(list), list_ids(whole_list));
  EXPECT_TRUE(list->complete);
  EXPECT_TRUE(std::ranges::equal(*list, *whole_list, {}, &ClaimStatus::result, &ClaimStatus::result));
  EXPECT_LT(max_part_size, kFinishedCount / 2);
  EXPECT_GT(max_charged_bytes, 16 * kMiB);
  EXPECT_EQ(charged_bytes, 0);

  charged_bytes = ReadBudget::kCapacityBytes;
  EXPECT_EQ(list_in_parts().error().code, ErrorCode::kOverloaded);
  max_charged_bytes = 0;
  EXPECT_EQ(list_in_parts({.limit = 100})->size(), 100);
  EXPECT_LE(max_charged_bytes, ReadBudget::kCapacityBytes + ReadAllowance::kBaseBytes);
  const ClaimListResult page = list_in_parts({.limit = 3, .after = "many-100"});
  EXPECT_THAT(list_ids(page), ElementsAre("many-101", "many-102", "many-103"));
  EXPECT_FALSE(page->complete);
  EXPECT_TRUE(list_in_parts({.limit = 3, .after = "many-596"})->complete);
  EXPECT_EQ(charged_bytes.exchange(0), ReadBudget::kCapacityBytes);
}

TEST_F(ClaimPartsTest, PartsShrinkForLargePayloadsAndGrowAgain) {
  const ClaimListResult list = list_in_parts({.limit = kFinishedCount - 1, .after = "many-000"});
  ASSERT_EQ(list->size(), kFinishedCount - 1);
  EXPECT_TRUE(list->complete);
  for (const ClaimStatus& status : *list) EXPECT_THAT(status.result.value(), testing::StartsWith(status.operation_id));
  EXPECT_LT(max_part_size * 32 * kKiB, ReadAllowance::kBaseBytes);

  for (size_t index = 0; index < kFinishedCount; ++index) add_claim(fmt::format("small-{:03}", index), 10min);
  EXPECT_EQ(list_in_parts()->back().payload, "small-599");
  EXPECT_EQ(max_part_size, 256);
}

TEST_F(ClaimPartsTest, OutageOfTheMergersCostsOneTimeoutForAllParts) {
  constexpr size_t kHeldCount = 1000;
  constexpr Duration kTimeout = 2s;
  std::vector<std::string> claim_ids;
  while (claim_ids.size() < kHeldCount)
    add_claim(claim_ids.emplace_back(fmt::format("running-{:04}", claim_ids.size())), 10min);
  simulator.run_for(10s);  // The keepers trim the takes.
  for (const char* name : {"merger-0", "merger-1"}) {
    Host& host = cluster.get_host(name);
    host.machine.cut_power();
    host.restart_time = Timestamp::max();
  }
  const Timestamp start_time = simulator.get_time();
  const ClaimListResult list = list_in_parts({.timeout = kTimeout}, claim_ids);
  EXPECT_LT(simulator.get_time() - start_time, 2 * kTimeout);
  ASSERT_TRUE(list) << list.error().message;
  EXPECT_FALSE(list->complete);
  ASSERT_EQ(list->size(), kHeldCount);
  for (const ClaimStatus& status : *list) EXPECT_EQ(status.complete, status.payload.has_value()) << status.operation_id;
  EXPECT_FALSE(list->back().complete);
}

TEST_F(ClaimListingTest, SelectsByStateBeforeAndAfterASplit) {
  for (const uint32_t shard_count : {1, 3}) {
    call_coordinator(ReshardStoryRequest{kStory, shard_count});
    EXPECT_THAT(list_ids(list_claims({}, {.states = {ClaimState::kExpired}})), ElementsAre("expired"));
    EXPECT_THAT(list_ids(list_claims({}, {.states = {ClaimState::kHeld}})),
                ElementsAre("held-leased", "held-unleased"));
    EXPECT_THAT(list_ids(list_claims({}, {.states = {ClaimState::kFree}})),
                ElementsAre("free-leased", "free-unleased"));
    EXPECT_THAT(list_ids(list_claims({}, {.states = {ClaimState::kFinished}})),
                ElementsAre("finished-leased", "finished-unleased"));
    EXPECT_THAT(list_ids(list_claims(std::vector<std::string>{"new", "held-leased", "free-unleased"},
                                     {.states = {ClaimState::kFree}})),
                ElementsAre("new", "free-unleased"));
  }
}

TEST_F(ClaimListingTest, LookupsAndPagesAgreeWithTheWholeList) {
  const Timestamp earlier_time = append_event({});
  const ClaimListResult all = list_claims({});
  ASSERT_EQ(all->size(), 7);
  EXPECT_TRUE(all->complete);
  EXPECT_GT(all->complete_through, earlier_time);
  const ClaimListResult looked_up = list_claims(list_ids(all));
  std::string after;
  for (size_t index = 0; index < all->size(); ++index) {
    const ClaimListResult page = list_claims({}, {.limit = 1, .after = after});
    EXPECT_EQ(page->complete, index + 1 == all->size());
    after = all->at(index).operation_id;
    for (const ClaimStatus& status : {all->at(index), looked_up->at(index), page->at(0)}) {
      EXPECT_EQ(status.operation_id, after);
      EXPECT_EQ(status.state, all->at(index).state) << after;
      EXPECT_EQ(status.payload, after.starts_with("free") ? std::nullopt : std::optional(after));
      EXPECT_EQ(status.result, after.starts_with("finished") ? std::optional<std::string>("1") : std::nullopt);
    }
  }
}

TEST_F(ClaimListingTest, ListsMoreClaimsThanOneReplyHolds) {
  constexpr size_t kClaimCount = kMaxListedClaimCount + 100;
  std::vector<std::string> claim_ids;
  std::deque<ClaimCall> calls;
  size_t won_count = 0;
  for (; claim_ids.size() < kClaimCount; simulator.run_for(100us)) {
    claim_ids.push_back(fmt::format("many-{:05}", claim_ids.size()));
    calls.emplace_back(
        first, ClaimRequest{kStory, {claim_ids.back(), "first"}, ClaimAction::kTake, {.lease = 10min, .payload = "1"}},
        [&](const ClaimResult& claim) { won_count += claim && claim->won ? 1 : 0; });
  }
  ASSERT_TRUE(simulator.run_until([&] { return won_count == kClaimCount; }));
  for (const ClaimListResult& statuses : {list_claims({}, {.after = "many"}), list_claims(claim_ids)}) {
    EXPECT_EQ(list_ids(statuses), claim_ids);
    EXPECT_TRUE(statuses->complete);
    EXPECT_EQ(std::ranges::count(*statuses, "1", &ClaimStatus::payload), kClaimCount);
  }
}

TEST_F(ClaimListingTest, UnreadablePayloadMakesTheListIncomplete) {
  simulator.run_for(10s);  // The keepers trim the takes.
  for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  const ClaimListResult statuses = list_claims({}, {.states = {ClaimState::kExpired}, .timeout = 1s});
  ASSERT_THAT(list_ids(statuses), ElementsAre("expired"));
  EXPECT_FALSE(statuses->complete);
  EXPECT_FALSE(statuses->front().complete);
}

TEST_F(ClaimTest, ListingCreatesNoStory) {
  EXPECT_THAT(*list_claims({}), IsEmpty());
  EXPECT_TRUE(list_claims(std::vector{claim_id})->complete);
  EXPECT_EQ(update_claim(first, ClaimAction::kRenew).error().code, ErrorCode::kLeaseLost);
  EXPECT_EQ(list_claims({})->complete_through, Timestamp());
}

}  // namespace
}  // namespace storylog::simulation
