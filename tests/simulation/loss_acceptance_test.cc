// An operator's acceptance applies to the losses before it, and to no later one.
#include <gmock/gmock.h>

#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"
#include "client/loss_operations.h"
#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "merger/files/pack_key.h"
#include "metadata/keys.h"
#include "schema/clock_messages.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/cluster_operator.h"
#include "simulation/harness/metadata_loss.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "lab/story";
constexpr int kClaimCount = 12;

class LossAcceptanceTest : public testing::Test {
 protected:
  explicit LossAcceptanceTest(Scenario scenario = {.keeper_count = 9,
                                                   .coordinator_count = 1,
                                                   .merger_count = 2,
                                                   .node_options = {.data_directory = "/data"}})
      : scenario_(std::move(scenario)) {
    simulator_.run_for(10s);
  }

  template <typename Request>
  Result<typename Request::Reply> call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session_.call_coordinator(request, 20s, [&](auto result) { reply = std::move(result); });
    simulator_.run_until([&] { return reply.has_value(); });
    return reply.value();
  }

  std::vector<ShardDescriptor> list_shards() { return call_coordinator(ResolveStoryRequest{kStory})->layout.shards; }

  std::set<std::string> list_members(PartitionId partition) {
    const KeyValue entry = simulator_.get_metadata().get_key(make_partition_key(partition)).value();
    const PartitionRecord record = *deserialize_versioned<PartitionRecord>(entry.value);
    std::set<std::string> names;
    for (const EpochMember& member : record.epochs.back().members) names.insert(member.node.name);
    return names;
  }

  // Claims use only the first shard, and the loss of an empty one is no loss.
  void append_to_every_shard() {
    std::list<StoryWriter> writers;  // Each sends to one shard.
    int stored_count = 0;
    for (int index = 0; index < 32; ++index) {
      writers.emplace_back(session_, kStory, StoryWriterOptions())
          .append_event({.operation_id = std::to_string(index) + "-event"},
                        [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return stored_count == 32; }));
  }

  ClaimResult run_claim(const std::string& claim_id, const std::string& owner) {
    Session& session = claim_sessions_.emplace_back(
        simulator_.start_process(fmt::format("agent-{}", claim_sessions_.size())), cluster_.get_coordinators());
    return run_operation(session, {kStory, {claim_id, owner}});
  }

  ClaimResult run_operation(Session& session, const ClaimRequest& request) {
    std::optional<ClaimResult> result;
    const ClaimCall operation(session, request, [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  int count_won_claims(const std::string& id_prefix, const std::string& owner) {
    int won_count = 0;
    for (int index = 0; index < kClaimCount; ++index) {
      const ClaimResult result = run_claim(fmt::format("{}-{}", id_prefix, index), owner);
      EXPECT_TRUE(result || result.error().code == ErrorCode::kDataLoss) << result.error().message;
      if (result && result->won) ++won_count;
    }
    return won_count;
  }

  void wipe_nodes(const std::set<std::string>& names) {
    for (const std::string& name : names) {
      cluster_.get_host(name).machine.cut_power();
      cluster_.get_host(name).machine.get_disk().wipe();
    }
    simulator_.run_for(5s);
  }

  bool can_lose_log(PartitionId partition, PartitionId intact_partition) {
    std::set<std::string> members = list_members(partition);
    members.merge(list_members(intact_partition));
    return members.size() >= 5;
  }

  void split_across_keepers() {
    // The placement is random, and the two shards may share too many keepers.
    std::vector<ShardDescriptor> sources;
    for (int attempt = 0; sources.empty() || !can_lose_log(sources[0].partition, sources[1].partition); ++attempt) {
      ASSERT_LT(attempt, 20);
      ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 1}));
      ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 2}));
      sources = list_shards();
    }
  }

  void lose_log(PartitionId partition, PartitionId intact_partition) {
    ASSERT_TRUE(can_lose_log(partition, intact_partition)) << "the partitions share more than one keeper";
    wipe_nodes(list_members(partition));
    ASSERT_TRUE(operator_.reopen_partitions(2min));
  }

  Simulator simulator_;
  const Scenario scenario_;
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  ClusterOperator operator_{simulator_, cluster_};
  Session session_{simulator_.start_process("client"), cluster_.get_coordinators()};
  std::list<Session> claim_sessions_;
};

TEST_F(LossAcceptanceTest, LaterLossOfEarlierClaimsIsNotAccepted) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 30s}}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> sources = list_shards();
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  append_to_every_shard();
  ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 1}));
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));

  const PartitionId open_partition = list_shards().front().partition;
  ASSERT_NO_FATAL_FAILURE(lose_log(sources[sources[0].partition == open_partition ? 1 : 0].partition, open_partition));
  for (int round = 0; round < 6; ++round, simulator_.run_for(15s))
    EXPECT_EQ(count_won_claims("run", "second"), 0) << round;
  EXPECT_EQ(count_won_claims("refused", "second"), 0);

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(LossAcceptanceTest, LoadOfClaimsFromALostPartitionFailsWithDataLoss) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 10min}}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> sources = list_shards();
  ASSERT_TRUE(run_operation(session_, {kStory, {"run", "first"}, ClaimAction::kTake, {.lease = 1h}})->won);
  append_to_every_shard();
  ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 1}));
  const PartitionId open_partition = list_shards().front().partition;
  const PartitionId lost_partition = sources[can_lose_log(sources[0].partition, open_partition) ? 0 : 1].partition;
  ASSERT_TRUE(can_lose_log(lost_partition, open_partition));
  wipe_nodes(list_members(lost_partition));
  simulator_.run_for(20s);
  const ClaimResult result = run_claim("run", "second");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kDataLoss) << result.error().message;
}

TEST_F(LossAcceptanceTest, SecondLossInsideAnAcceptedOpenRangeIsNotAccepted) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 40s}}));
  wipe_nodes(list_members(list_shards().front().partition));
  ASSERT_TRUE(operator_.reopen_partitions(2min));
  const Timestamp reopened_at = simulator_.get_time();
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> sources = list_shards();
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  append_to_every_shard();
  ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 1}));
  ASSERT_LT(simulator_.get_time() - reopened_at, 30s) << "the first lost range must still be open";

  const PartitionId open_partition = list_shards().front().partition;
  const PartitionId lost_partition = sources[can_lose_log(sources[0].partition, open_partition) ? 0 : 1].partition;
  ASSERT_NO_FATAL_FAILURE(lose_log(lost_partition, open_partition));
  for (int round = 0; round < 6; ++round, simulator_.run_for(20s))
    EXPECT_EQ(count_won_claims("run", "second"), 0) << round;

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(LossAcceptanceTest, AcceptanceDirectlyAfterTheReopeningAppliesToIntactShards) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> shards = list_shards();
  ASSERT_NO_FATAL_FAILURE(lose_log(shards[1].partition, shards[0].partition));
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  for (int round = 0; round < 2; ++round, simulator_.run_for(10s))
    EXPECT_EQ(count_won_claims(std::to_string(round), "owner"), kClaimCount) << round;
}

TEST_F(LossAcceptanceTest, UnpublishedLossOfOneShardGivesNoClaimTwoOwners) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> shards = list_shards();
  for (const char* name : {"merger-0", "merger-1"}) simulator_.get_network().isolate_machine(name);
  const auto run_as_first_owner = [this](int index, ClaimAction action) {
    return run_operation(session_, {kStory, {std::to_string(index), "first", 1}, action});
  };
  for (int index = 0; index < 2 * kClaimCount; ++index)
    ASSERT_TRUE(run_as_first_owner(index, ClaimAction::kTake) && run_as_first_owner(index, ClaimAction::kRenew));
  ASSERT_NO_FATAL_FAILURE(lose_log(shards[1].partition, shards[0].partition));
  simulator_.run_for(1min);  // The wait for the publication ends.
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));

  int finished_count = 0;
  for (int index = 0; index < 2 * kClaimCount; ++index) {
    const ClaimResult take = run_claim(std::to_string(index), "second");
    ASSERT_TRUE(take) << take.error().message;
    const bool is_finished = run_as_first_owner(index, ClaimAction::kFinish).has_value();
    EXPECT_NE(take->won, is_finished) << index;
    finished_count += is_finished ? 1 : 0;
  }
  EXPECT_GT(finished_count, 0);
}

TEST_F(LossAcceptanceTest, LongClaimWhoseFinishSurvivesInsideALostRangeIsNotWonAgain) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> shards = list_shards();
  for (const char* name : {"merger-0", "merger-1"}) simulator_.get_network().isolate_machine(name);
  for (int index = 0; index < 2 * kClaimCount; ++index) {
    const ClaimHolder holder{std::to_string(index), "first", 1};
    ASSERT_TRUE(run_operation(session_, {kStory, holder, ClaimAction::kTake, {.lease = 5s}}));
    for (int renewal_index = 0; renewal_index < 30; ++renewal_index, simulator_.run_for(20ms))
      ASSERT_TRUE(run_operation(session_, {kStory, holder, ClaimAction::kRenew}));
    ASSERT_TRUE(run_operation(session_, {kStory, holder, ClaimAction::kFinish}));
  }
  ASSERT_NO_FATAL_FAILURE(lose_log(shards[1].partition, shards[0].partition));
  simulator_.run_for(1min);  // The wait for the publication ends.
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));

  std::optional<ClaimListResult> statuses;
  const ClaimListing listing(session_, kStory, std::nullopt, {.timeout = 10s},
                             [&](ClaimListResult listed) { statuses = std::move(listed); });
  simulator_.run_until([&] { return statuses.has_value(); });
  int finished_count = 0;
  for (const ClaimStatus& status : *statuses.value()) {
    const ClaimResult take = run_claim(status.operation_id, "second");
    ASSERT_TRUE(take) << take.error().message;
    const bool is_finished = status.state == ClaimState::kFinished;
    EXPECT_NE(take->won, is_finished) << status.operation_id;
    finished_count += is_finished ? 1 : 0;
  }
  EXPECT_GT(finished_count, 0);
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

// The first 21 steps of each claim are merged, and its last 11 are only in the logs of the story's two shards.
class SurvivingStepTest : public LossAcceptanceTest {
 protected:
  using LossAcceptanceTest::LossAcceptanceTest;

  void store_claims(ClaimAction last_action, const CreateStoryRequest& creation = {kStory}) {
    ASSERT_TRUE(call_coordinator(creation));
    ASSERT_NO_FATAL_FAILURE(split_across_keepers());
    shards_ = list_shards();
    update_claims(ClaimAction::kTake, 1);
    update_claims(ClaimAction::kRenew, 20);
    simulator_.run_for(30s);  // The keepers trim these steps.
    for (const char* name : {"merger-0", "merger-1"}) simulator_.get_network().isolate_machine(name);
    isolated_at_ = simulator_.get_time();
    simulator_.run_for(1min);
    update_claims(ClaimAction::kRenew, 10);
    update_claims(last_action, 1);
  }

  void update_claims(ClaimAction action, int step_count) {
    for (int step_index = 0; step_index < step_count; ++step_index, simulator_.run_for(20ms)) {
      for (int index = 0; index < 2 * kClaimCount; ++index)
        ASSERT_TRUE(run_operation(session_, {kStory, {std::to_string(index), "first", 1}, action}));
    }
  }

  void accept_loss_of_log() {
    ASSERT_NO_FATAL_FAILURE(lose_log(shards_[1].partition, shards_[0].partition));
    simulator_.get_network().heal_all();
    simulator_.run_for(1min);
    ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  }

  void expect_no_second_winner(ClaimState surviving_state) {
    std::optional<ClaimListResult> statuses;
    const ClaimListing listing(session_, kStory, std::nullopt, {.timeout = 10s},
                               [&](ClaimListResult listed) { statuses = std::move(listed); });
    simulator_.run_until([&] { return statuses.has_value(); });
    ASSERT_TRUE(statuses.value()) << statuses.value().error().message;
    ASSERT_GT(std::ranges::count(*statuses.value(), surviving_state, &ClaimStatus::state), 0);
    for (const ClaimStatus& status : *statuses.value()) {
      for (const ClaimResult& take : {run_operation(shared_session_, {kStory, {status.operation_id, "second"}}),
                                      run_claim(status.operation_id, "second")}) {
        ASSERT_TRUE(take) << take.error().message;
        EXPECT_FALSE(take->won) << status.operation_id;
        EXPECT_EQ(take->state, status.state) << status.operation_id;
      }
    }
  }

  std::vector<ShardDescriptor> shards_;
  Timestamp isolated_at_;
  Session shared_session_{simulator_.start_process("shared-agent"), cluster_.get_coordinators()};
};

TEST_F(SurvivingStepTest, FinishedClaimWithLostFirstStepsIsNotWonAgain) {
  ASSERT_NO_FATAL_FAILURE(store_claims(ClaimAction::kFinish));
  wipe_nodes({"merger-0", "merger-1"});
  ASSERT_NO_FATAL_FAILURE(accept_loss_of_log());
  expect_no_second_winner(ClaimState::kFinished);
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(SurvivingStepTest, HeldClaimWithLostFirstStepsKeepsItsOwner) {
  ASSERT_NO_FATAL_FAILURE(store_claims(ClaimAction::kRenew));
  wipe_nodes({"merger-0", "merger-1"});
  ASSERT_NO_FATAL_FAILURE(accept_loss_of_log());
  expect_no_second_winner(ClaimState::kHeld);
  update_claims(ClaimAction::kFinish, 1);
  expect_no_second_winner(ClaimState::kFinished);
}

TEST_F(SurvivingStepTest, FinishedClaimWithExpiredFirstStepsIsNotWonAgain) {
  ASSERT_NO_FATAL_FAILURE(store_claims(ClaimAction::kFinish));
  ASSERT_NO_FATAL_FAILURE(accept_loss_of_log());
  // The expiry advances inside the lost range.
  ASSERT_TRUE(call_coordinator(SetRetentionRequest{kStory, simulator_.get_time() - isolated_at_ - 10s}));
  for (int round = 0; round < 3; ++round, simulator_.run_for(5s)) expect_no_second_winner(ClaimState::kFinished);
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
  simulator_.run_for(2min);
  EXPECT_TRUE(run_operation(shared_session_, {kStory, {"0", "second"}})->won);
}

TEST_F(SurvivingStepTest, ConcurrentTakesInsideAnOpenLostRangeHaveOneWinner) {
  ASSERT_NO_FATAL_FAILURE(store_claims(ClaimAction::kRenew, {kStory, {.acceptance_window = 5min}}));
  ASSERT_NO_FATAL_FAILURE(accept_loss_of_log());
  expect_no_second_winner(ClaimState::kHeld);
  constexpr size_t kTakeCount = 400;
  constexpr size_t kTakesPerClaim = 4;
  size_t finished_count = 0;
  size_t won_count = 0;
  std::list<ClaimCall> operations;
  for (size_t index = 0; index < kTakeCount; ++index, simulator_.run_for(1ms)) {
    const ClaimRequest request{kStory, {fmt::format("new-{}", index / kTakesPerClaim), "second"}};
    operations.emplace_back(index % 3 == 0 ? session_ : shared_session_, request, [&](const ClaimResult& result) {
      ++finished_count;
      ASSERT_TRUE(result) << result.error().message;
      won_count += result->won ? 1 : 0;
    });
  }
  ASSERT_TRUE(simulator_.run_until([&] { return finished_count == kTakeCount; }));
  EXPECT_EQ(won_count, kTakeCount / kTakesPerClaim);
  update_claims(ClaimAction::kFinish, 1);
  expect_no_second_winner(ClaimState::kFinished);
}

class ArchivedLostRangeTest : public SurvivingStepTest {
 protected:
  ArchivedLostRangeTest()
      : SurvivingStepTest({.keeper_count = 9,
                           .coordinator_count = 1,
                           .merger_count = 2,
                           .has_archive = true,
                           .node_options = {.data_directory = "/data"}}) {}
};

// See journal/bugs/new-claims-need-archive.md.
TEST_F(ArchivedLostRangeTest, NewClaimSucceedsWithoutTheArchive) {
  ASSERT_NO_FATAL_FAILURE(store_claims(ClaimAction::kFinish));
  ASSERT_NO_FATAL_FAILURE(accept_loss_of_log());
  simulator_.run_for(5min);  // The lost range is then only in the archive.
  for (const char* name : {"merger-0", "merger-1"}) {
    cluster_.get_host(name).machine.kill_processes();  // Empties the block cache.
    simulator_.run_for(20s);
  }
  simulator_.get_object_store().set_error_probability(1);
  const ClaimResult take = run_claim("new", "second");
  ASSERT_TRUE(take) << take.error().message;
  EXPECT_TRUE(take->won);
}

// The story has kHeldCount claims before a lost range with many other claims.
class LargeLostRangeTest : public LossAcceptanceTest {
 protected:
  static constexpr size_t kHeldCount = 64;

  static ClaimRequest make_request(size_t index, ClaimAction action) {
    return {kStory, {std::to_string(index), "first", 1}, action, {.lease = 1h}};
  }

  void SetUp() override {
    ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
    ASSERT_NO_FATAL_FAILURE(split_across_keepers());
    for (size_t index = 0; index < kHeldCount; ++index)
      ASSERT_TRUE(run_operation(session_, make_request(index, ClaimAction::kTake)));
    simulator_.run_for(1min);  // These takes are merged, so they precede the lost range.
  }

  void create_lost_range(size_t payload_bytes, uint64_t merger_bytes_per_second) {
    const std::vector<ShardDescriptor> shards = list_shards();
    for (const char* name : {"merger-0", "merger-1"}) simulator_.get_network().isolate_machine(name);
    for (size_t index = kHeldCount; index < 1000; ++index) {
      ClaimRequest request = make_request(index, ClaimAction::kTake);
      std::string payload(payload_bytes, 0);
      for (char& byte : payload) byte = static_cast<char>(session_.get_runtime().generate_random());
      if (!payload.empty()) request.options.payload = payload;
      ASSERT_TRUE(run_operation(session_, request));
    }
    ASSERT_NO_FATAL_FAILURE(lose_log(shards[1].partition, shards[0].partition));
    simulator_.get_network().heal_all();
    simulator_.run_for(1min);
    ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
    // Decoding takes no simulated time, so a bandwidth limit gives each scan its cost.
    for (const char* name : {"merger-0", "merger-1"})
      simulator_.get_network().set_link_faults(name, {.sent_bytes_per_second = merger_bytes_per_second});
  }

  // It has no cached view, so every renewal searches for its claim.
  Session agent_session_{simulator_.start_process("agent"), cluster_.get_coordinators()};
};

TEST_F(LargeLostRangeTest, ConcurrentRenewalsAndTakesShareOneScan) {
  ASSERT_NO_FATAL_FAILURE(create_lost_range(0, 100'000));
  for (const ClaimAction action : {ClaimAction::kRenew, ClaimAction::kTake}) {
    size_t finished_count = 0;
    std::list<ClaimCall> operations;
    for (size_t index = 0; index < kHeldCount; ++index) {
      operations.emplace_back(agent_session_, make_request(action == ClaimAction::kTake ? 1000 + index : index, action),
                              [&](const ClaimResult& result) {
                                ++finished_count;
                                ASSERT_TRUE(result) << result.error().message;
                                EXPECT_TRUE(result->won);
                              });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return finished_count == kHeldCount; }));
    simulator_.run_for(2min);  // The session discards the scan's result.
  }

  ClaimRequest renewal = make_request(0, ClaimAction::kRenew);
  renewal.options.timeout = 200ms;
  EXPECT_TRUE(run_operation(session_, renewal)) << "a claim with a step after the lost range needs no scan";
}

TEST_F(LargeLostRangeTest, ScanContinuesAfterATimeout) {
  ASSERT_NO_FATAL_FAILURE(create_lost_range(32 * kKiB, 2'000'000));
  ClaimRequest request = make_request(0, ClaimAction::kRenew);
  request.options.timeout = 3s;
  int timeout_count = 0;
  for (; timeout_count < 20; ++timeout_count, simulator_.run_for(3s)) {
    const ClaimResult result = run_operation(agent_session_, request);
    if (result) break;
    EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
    EXPECT_THAT(result.error().message, testing::HasSubstr("loading the claims"));
  }
  EXPECT_GT(timeout_count, 0);
  EXPECT_LT(timeout_count, 20);

  for (size_t index = 0; index < kHeldCount; ++index)
    ASSERT_TRUE(run_operation(agent_session_, make_request(index, ClaimAction::kRenew)));
  // A scan would exceed this timeout, as above.
  Session new_session(simulator_.start_process("new-agent"), cluster_.get_coordinators());
  size_t finished_count = 0;
  std::list<ClaimCall> operations;
  for (size_t index = 0; index < kHeldCount; ++index) {
    ClaimRequest renewal = make_request(index, ClaimAction::kRenew);
    renewal.options.timeout = request.options.timeout;
    operations.emplace_back(new_session, renewal, [&](const ClaimResult& result) {
      ++finished_count;
      EXPECT_TRUE(result) << "a claim with a step after the lost range needs no scan";
    });
  }
  EXPECT_TRUE(simulator_.run_until([&] { return finished_count == kHeldCount; }));
}

TEST_F(LargeLostRangeTest, CheckpointsKeepTheClaimsWhoseEventsAreLostNext) {
  ASSERT_NO_FATAL_FAILURE(create_lost_range(32 * kKiB, 2'000'000));
  const auto count_held_claims = [this] {
    std::vector<std::string> claim_ids;
    for (size_t index = kHeldCount; index < 2 * kHeldCount; ++index) claim_ids.push_back(std::to_string(index));
    std::optional<ClaimListResult> statuses;
    const ClaimListing listing(agent_session_, kStory, claim_ids, {.timeout = 30s},
                               [&](ClaimListResult listed) { statuses = std::move(listed); });
    simulator_.run_until([&] { return statuses.has_value(); });
    return std::ranges::count(*statuses.value(), ClaimState::kHeld, &ClaimStatus::state);
  };
  const int64_t held_count = count_held_claims();
  EXPECT_GT(held_count, 0);
  wipe_nodes({"merger-0", "merger-1"});
  simulator_.run_for(10s);
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_held_claims(), held_count);
}

TEST_F(LargeLostRangeTest, TimeoutOfTheCallThatStartedTheScanFailsNoOtherCall) {
  ASSERT_NO_FATAL_FAILURE(create_lost_range(32 * kKiB, 2'000'000));
  ClaimRequest request = make_request(0, ClaimAction::kRenew);
  request.options.timeout = 300ms;
  std::optional<ClaimResult> first_result;
  const ClaimCall operation(agent_session_, request,
                            [&](ClaimResult result) { first_result.emplace(std::move(result)); });
  simulator_.run_for(100ms);
  request = make_request(1, ClaimAction::kRenew);
  request.options.timeout = 50s;
  const ClaimResult second_result = run_operation(agent_session_, request);
  EXPECT_TRUE(second_result) << second_result.error().message;
  EXPECT_FALSE(first_result.value());
}

TEST_F(LossAcceptanceTest, RecoveryWithoutMergedFilesFreesNoClaimAtAnIntactIdOwner) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 2}));
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  simulator_.run_for(30s);  // The keepers trim the claims.
  std::set<std::string> names = list_members(list_shards().back().partition);
  names.insert({"merger-0", "merger-1"});
  MetadataLoss loss(simulator_, cluster_);
  loss.destroy_metadata(10ms, false);
  wipe_nodes(names);
  ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }));
  ASSERT_TRUE(operator_.reopen_partitions(2min));
  simulator_.run_for(30s);
  for (int index = 0; index < kClaimCount; ++index) {
    const ClaimResult result = run_claim(fmt::format("run-{}", index), "second");
    EXPECT_FALSE(result && result->won) << index;
  }

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(LossAcceptanceTest, ReopeningWithoutALossDoesNotApplyToALaterLoss) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  const PartitionId partition = list_shards().front().partition;
  const std::set<std::string> members = list_members(partition);
  for (const std::string& name : members) simulator_.get_network().isolate_machine(name);
  simulator_.run_for(5s);
  EXPECT_FALSE(call_coordinator(ReopenPartitionRequest{partition}));

  wipe_nodes(members);
  for (const std::string& name : members) simulator_.get_network().reconnect_machine(name);
  simulator_.run_for(15s);
  EXPECT_THAT(call_coordinator(GetClusterStatusRequest{})->problems,
              testing::Contains(testing::HasSubstr(fmt::format("`storylog partition reopen {}`", partition))));
}

class DelayedAcceptanceTest : public LossAcceptanceTest {
 protected:
  // Runs the command, and returns a copy of its request, as a paused coordinator or the network may hold one.
  AcceptStoryLossRequest run_accept_command() {
    std::optional<Result<void>> result;
    accept_story_loss(session_, kStory, 20s, [&](Result<void> accepted) { result = std::move(accepted); });
    simulator_.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(result.value());
    return {kStory, call_coordinator(GetTimeRequest{})->time};
  }
};

TEST_F(DelayedAcceptanceTest, DoesNotApplyToALaterLossOfALog) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 30s}}));
  const AcceptStoryLossRequest delayed_request = run_accept_command();
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  wipe_nodes(list_members(list_shards().front().partition));
  ASSERT_TRUE(operator_.reopen_partitions(2min));

  const Result<EmptyReply> reply = call_coordinator(delayed_request);
  EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kOperationIdConflict);
  EXPECT_EQ(count_won_claims("run", "second"), 0);

  run_accept_command();
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(DelayedAcceptanceTest, DoesNotApplyToALaterLossOfAFormerShard) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 30s}}));
  const AcceptStoryLossRequest delayed_request = run_accept_command();
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> sources = list_shards();
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  append_to_every_shard();
  ASSERT_TRUE(call_coordinator(ReshardStoryRequest{kStory, 1}));
  const PartitionId open_partition = list_shards().front().partition;
  ASSERT_NO_FATAL_FAILURE(lose_log(sources[sources[0].partition == open_partition ? 1 : 0].partition, open_partition));

  std::ignore = call_coordinator(delayed_request);  // The open shard may not know the loss yet.
  for (int round = 0; round < 4; ++round, simulator_.run_for(15s))
    EXPECT_EQ(count_won_claims("run", "second"), 0) << round;
  EXPECT_EQ(count_won_claims("refused", "second"), 0);

  run_accept_command();
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
}

TEST_F(DelayedAcceptanceTest, CommandDirectlyAfterTheReopeningAppliesToEveryShard) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}}));
  ASSERT_NO_FATAL_FAILURE(split_across_keepers());
  const std::vector<ShardDescriptor> shards = list_shards();
  ASSERT_NO_FATAL_FAILURE(lose_log(shards[1].partition, shards[0].partition));
  run_accept_command();
  for (int round = 0; round < 2; ++round, simulator_.run_for(10s))
    EXPECT_EQ(count_won_claims(std::to_string(round), "owner"), kClaimCount) << round;
}

TEST_F(DelayedAcceptanceTest, RunningCommandAppliesToARestorationThatItAwaits) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  wipe_nodes(list_members(list_shards().front().partition));
  std::optional<Result<void>> result;
  accept_story_loss(session_, kStory, 3min, [&](Result<void> accepted) { result = std::move(accepted); });
  simulator_.run_for(5s);
  ASSERT_TRUE(operator_.reopen_partitions(2min));
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(result.value());
  EXPECT_EQ(count_won_claims("new", "owner"), kClaimCount);
}

TEST_F(DelayedAcceptanceTest, DoesNotApplyToALaterLossOfMergedFiles) {
  ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
  const AcceptStoryLossRequest delayed_request = run_accept_command();
  ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
  simulator_.run_for(30s);  // The keepers trim the claims.
  wipe_nodes({"merger-0", "merger-1"});
  simulator_.run_for(10s);

  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    const Result<EmptyReply> reply = call_coordinator(delayed_request);
    EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kOperationIdConflict);
  }
  for (int index = 0; index < kClaimCount; ++index) {
    const ClaimResult result = run_claim(fmt::format("run-{}", index), "second");
    EXPECT_TRUE(!result || result->owner == "first") << index;  // The leader may remember the claim.
  }

  run_accept_command();
  EXPECT_EQ(count_won_claims("run", "second"), kClaimCount);
}

TEST_F(DelayedAcceptanceTest, OneRequestDetectsTheLostFilesOfAllStories) {
  constexpr size_t kStoryCount = 150;
  std::list<StoryWriter> writers;
  size_t stored_count = 0;
  while (writers.size() < kStoryCount) {
    writers.emplace_back(session_, fmt::format("lab/story-{}", writers.size()), StoryWriterOptions())
        .append_event({}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(simulator_.run_until([&] { return stored_count == kStoryCount; }));
  simulator_.run_for(30s);  // The keepers trim the events.
  wipe_nodes({"merger-0", "merger-1"});
  simulator_.run_for(10s);

  const auto send_request = [this] {
    return call_coordinator(AcceptStoryLossRequest{"*", call_coordinator(GetTimeRequest{})->time});
  };
  const Result<EmptyReply> first_reply = send_request();
  EXPECT_TRUE(!first_reply && first_reply.error().code == ErrorCode::kOperationIdConflict);
  const Result<EmptyReply> second_reply = send_request();
  EXPECT_TRUE(second_reply) << second_reply.error().message;
}

// With a slow etcd, one pass over the stories takes longer than a client waits for any one attempt.
class SlowAcceptanceTest : public LossAcceptanceTest {
 protected:
  SlowAcceptanceTest()
      : LossAcceptanceTest({.keeper_count = 3,
                            .coordinator_count = 3,
                            .merger_count = 2,
                            .node_options = {.data_directory = "/data"}}) {}

  Result<void> accept_all_losses(size_t story_count) {
    size_t created_count = 0;
    for (size_t index = 0; index < story_count; ++index) {
      session_.call_coordinator(CreateStoryRequest{fmt::format("lab/story-{}", index)}, 1min,
                                [&](const auto& reply) { created_count += reply ? 1 : 0; });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return created_count == story_count; }));
    for (const Host& host : cluster_.get_hosts()) simulator_.get_metadata().set_machine_delay(host.get_name(), 400ms);

    const Timestamp start = simulator_.get_time();
    std::optional<Result<void>> result;
    accept_story_loss(session_, "*", 4min, [&](Result<void> accepted) { result = std::move(accepted); });
    while (!result) simulator_.run_for(1s);
    EXPECT_GT(simulator_.get_time() - start, 1min) << "the pass must outlast the longest attempt";
    return *result;
  }
};

TEST_F(SlowAcceptanceTest, PassOverAllStoriesMayOutlastEachAttempt) {
  const Result<void> result = accept_all_losses(/*story_count=*/900);
  EXPECT_TRUE(result) << result.error().message;
}

// The archive lacks a pack, but has its summary. The loss of a log makes the story load all claims.
class MissingPackTest : public LossAcceptanceTest {
 protected:
  MissingPackTest() : LossAcceptanceTest(make_scenario()) {}

  static Scenario make_scenario() {
    Scenario scenario{.keeper_count = 6,
                      .coordinator_count = 1,
                      .merger_count = 2,
                      .has_archive = true,
                      .node_options = {.data_directory = "/data"}};
    scenario.node_options.merger.archive_after = 500ms;
    scenario.node_options.merger.archive_grace = 1s;
    scenario.node_options.merger.permanent_pack_bytes = 1;
    return scenario;
  }

  // The first pack has the take of "finished". The second has its finish, and the take of "held".
  void SetUp() override {
    ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
    ASSERT_TRUE(run_operation(session_, {kStory, {"finished", "first"}, ClaimAction::kTake, {.lease = 1s}})->won);
    simulator_.run_for(30s);
    ASSERT_TRUE(run_operation(session_, {kStory, {"finished", "first", 1}, ClaimAction::kFinish}));
    ASSERT_TRUE(run_claim("held", "first")->won);
    simulator_.run_for(30s);
    const StoryId story = call_coordinator(ResolveStoryRequest{kStory})->layout.story.id;
    for (const auto& [key, object] : objects_) {
      const std::optional<Extent> pack = parse_pack_key(key);
      if (pack && pack->pack_story == story && key.ends_with(".pack")) pack_keys_.push_back(key);
    }
    ASSERT_EQ(pack_keys_.size(), 2);
    missing_pack_ = objects_.extract(pack_keys_[1]);
    wipe_nodes({"merger-0", "merger-1"});
    wipe_nodes(list_members(list_shards().front().partition));
    ASSERT_TRUE(operator_.reopen_partitions(2min));
    simulator_.run_for(30s);
  }

  void expect_data_loss(const std::string& claim_id) {
    const ClaimResult result = run_claim(claim_id, "second");
    EXPECT_TRUE(!result && result.error().code == ErrorCode::kDataLoss) << claim_id;
  }

  std::map<std::string, std::string>& objects_ = simulator_.get_object_store().get_objects();
  std::vector<std::string> pack_keys_;
  std::map<std::string, std::string>::node_type missing_pack_;
};

TEST_F(MissingPackTest, AcceptanceAllowsAllClaimsButThoseOfThePack) {
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "owner"), kClaimCount);
  simulator_.run_for(5s);
  for (const char* claim_id : {"finished", "held"}) expect_data_loss(claim_id);

  objects_.insert(std::move(missing_pack_));
  simulator_.run_for(30s);
  EXPECT_EQ(run_claim("finished", "second")->state, ClaimState::kFinished);
  EXPECT_EQ(run_claim("held", "second")->owner, "first");
}

TEST_F(MissingPackTest, AcceptanceCoversNoPackThatNoLoadHadFoundUnreadable) {
  ASSERT_EQ(objects_.erase(pack_keys_[0]), 1);
  wipe_nodes({"merger-0", "merger-1"});
  simulator_.run_for(10s);
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  expect_data_loss("refused");

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "owner"), kClaimCount);
}

TEST_F(MissingPackTest, AcceptanceThatNamesThePackFreesItsClaims) {
  expect_data_loss("refused");
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{.path = kStory, .object_keys = {pack_keys_[1]}}));
  EXPECT_EQ(count_won_claims("new", "owner"), kClaimCount);
  EXPECT_TRUE(run_claim("held", "second")->won);
}

// Loses etcd, the coordinators' disks and both copies of merged files that the archive's mirror does not name yet.
class OutdatedCatalogTest : public LossAcceptanceTest {
 protected:
  OutdatedCatalogTest() : LossAcceptanceTest(make_scenario()) {}

  static Scenario make_scenario() {
    Scenario scenario{.keeper_count = 9,
                      .coordinator_count = 2,
                      .merger_count = 2,
                      .has_archive = true,
                      .node_options = {.data_directory = "/data"}};
    scenario.node_options.merger.archive_after = 1h;
    return scenario;
  }

  void recover_without_claims(bool loses_second_log) {
    ASSERT_TRUE(call_coordinator(CreateStoryRequest{kStory}));
    ASSERT_NO_FATAL_FAILURE(split_across_keepers());
    simulator_.run_for(1min);
    const auto old_objects = simulator_.get_object_store().get_objects();
    ASSERT_EQ(count_won_claims("run", "first"), kClaimCount);
    simulator_.run_for(10s);  // The keepers trim the claims.
    const DiskImage lost_files = cluster_.get_host("merger-0").machine.get_disk().take_snapshot();
    ASSERT_EQ(count_won_claims("later", "first"), kClaimCount);
    simulator_.run_for(10s);

    std::set<std::string> names = {"coordinator-0", "coordinator-1"};
    if (loses_second_log) names.merge(list_members(list_shards().back().partition));
    loss_.destroy_metadata(10ms, true);
    for (Host& host : cluster_.get_hosts()) {
      host.machine.cut_power();
      if (host.role != NodeRole::kMerger) continue;
      DiskImage image = host.machine.get_disk().take_snapshot();
      std::erase_if(image.files, [&](const auto& file) {
        if (!file.first.ends_with(".segments")) return file.first != "/data/identity";
        return lost_files.files.contains(file.first);
      });
      host.machine.get_disk().restore_snapshot(image);
    }
    simulator_.get_object_store().get_objects() = old_objects;
    wipe_nodes(names);
    ASSERT_TRUE(simulator_.run_until([&] { return !loss_.is_recovering(); }));
    ASSERT_TRUE(operator_.reopen_partitions(2min));
    simulator_.run_for(30s);
  }

  void expect_no_second_winner() {
    for (int index = 0; index < kClaimCount; ++index) {
      const ClaimResult result = run_claim(fmt::format("run-{}", index), "second");
      EXPECT_FALSE(result && result->won) << index;
    }
  }

  void expect_lost_range_and_later_claims() {
    RangeReader reader(session_, std::vector<std::string>{kStory}, ReplayOptions{.skip_lost = true});
    size_t event_count = 0;
    std::optional<Result<EventBatch>> batch;
    while (!batch || !(*batch)->verdict) {
      batch.reset();
      reader.read_batch([&](Result<EventBatch> result) { batch = std::move(result); });
      ASSERT_TRUE(simulator_.run_until([&] { return batch.has_value(); }));
      ASSERT_TRUE(*batch) << batch->error().message;
      event_count += (*batch)->events.size();
    }
    EXPECT_FALSE((*batch)->verdict->lost_ranges.empty());
    EXPECT_EQ(event_count, kClaimCount);
  }

  MetadataLoss loss_{simulator_, cluster_};
};

TEST_F(OutdatedCatalogTest, GapFreesNoClaimAtAnIntactIdOwner) {
  ASSERT_NO_FATAL_FAILURE(recover_without_claims(/*loses_second_log=*/true));
  expect_no_second_winner();
  expect_lost_range_and_later_claims();

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
  EXPECT_EQ(count_won_claims("later", "second"), 0);
  const Result<void> repaired = operator_.wait_for_repair(2min);
  EXPECT_TRUE(repaired) << repaired.error().message;
}

TEST_F(OutdatedCatalogTest, GapCanBeAcceptedIfEveryLogIsIntact) {
  ASSERT_NO_FATAL_FAILURE(recover_without_claims(/*loses_second_log=*/false));
  expect_no_second_winner();
  expect_lost_range_and_later_claims();

  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{kStory}));
  EXPECT_EQ(count_won_claims("new", "second"), kClaimCount);
  EXPECT_EQ(count_won_claims("later", "second"), 0);
  const Result<void> repaired = operator_.wait_for_repair(2min);
  EXPECT_TRUE(repaired) << repaired.error().message;
}

}  // namespace
}  // namespace storylog::simulation
