// Calls whose attempts are further apart than the story's retention.
#include <gtest/gtest.h>

#include "schema/protocol/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "chronicle/story";

Scenario make_scenario() {
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  scenario.node_options.coordinator.retention = 1s;
  scenario.node_options.merger.merge_after = 100ms;
  scenario.node_options.merger.collect_interval = 1s;
  return scenario;
}

struct ExpiringIdTest : testing::Test {
  ExpiringIdTest() { EXPECT_TRUE(append_event({.operation_id = "first"})); }

  // Keepers receive the first attempt, but the writer receives no reply and retries after `retry_delay`.
  AppendResult append_event(
      const NewEvent& event, Duration retry_delay = 0s, const Task& before_retry = [] {}) {
    std::optional<AppendResult> result;
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    SimulatedNetwork& network = simulator.get_network();
    for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) network.cut_link(keeper, "writer");
    simulator.run_for(10ms);
    network.isolate_machine("writer");
    network.reset_connections("writer");
    simulator.run_for(retry_delay);
    before_retry();
    network.heal_all();
    simulator.run_until([&] { return result.has_value(); });
    return result.value();
  }

  void expect_unknown_outcome(const NewEvent& event) {
    const AppendResult result = append_event(event, 20s);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kOutcomeUnknown) << result.error().message;
    EXPECT_TRUE(append_event({.operation_id = "next"}));
  }

  template <typename Request>
  void call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    other_session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    EXPECT_TRUE(reply.value()) << reply->error().message;
  }

  // Another writer stores other content under the id, after the event of the first attempt has expired.
  void expect_no_conflict_after_reuse(const std::string& operation_id, const Task& after_reuse) {
    const AppendResult result = append_event({.operation_id = operation_id}, 1200ms, [&] {
      StoryWriter other_writer(other_session, kStory, {});
      std::optional<AppendResult> reuse;
      other_writer.append_event({.kind = "other", .operation_id = operation_id, .id_horizon = client::kNoIdHorizon},
                                [&](AppendResult appended) { reuse = std::move(appended); });
      simulator.run_until([&] { return reuse.has_value(); });
      EXPECT_TRUE(reuse.value());
      after_reuse();
    });
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kOutcomeUnknown) << result.error().message;
  }

  Simulator simulator;
  const Scenario scenario = make_scenario();
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("writer"), cluster.get_coordinators()};
  Session other_session{simulator.start_process("other"), cluster.get_coordinators()};
  StoryWriter writer{session, kStory, {.timeout = 1min}};
};

TEST_F(ExpiringIdTest, GeneratedIdIsNotStampedAgain) { expect_unknown_outcome({}); }

TEST_F(ExpiringIdTest, ChosenIdIsNotStampedAgain) { expect_unknown_outcome({.operation_id = "chosen"}); }

TEST_F(ExpiringIdTest, StoredTimestampIsNotRefused) {
  expect_unknown_outcome({.timestamp = session.estimate_cluster_time()});
}

TEST_F(ExpiringIdTest, RetryWithinTheRetentionIsADuplicate) {
  const AppendResult result = append_event({.operation_id = "chosen"}, 800ms);
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_TRUE(result->duplicate);
}

TEST_F(ExpiringIdTest, RetryDoesNotConflictWithAReusedChosenId) {
  expect_no_conflict_after_reuse("chosen", [] {});
}

TEST_F(ExpiringIdTest, RetryDoesNotConflictWithAReusedGeneratedId) {
  expect_no_conflict_after_reuse(format_generated_id({session.estimate_cluster_time(), WriterId{1}}), [] {});
}

// The first attempt's reply is lost, and its call times out. Another id is then reused, which raises the id floor.
struct ResentIdTest : ExpiringIdTest {
  AppendResult call_append(const NewEvent& event) {
    std::optional<AppendResult> result;
    resending_writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    return result.value();
  }

  // Returns the horizon of the failed event.
  Timestamp lose_reply(std::string_view operation_id) {
    EXPECT_TRUE(call_append({}));
    SimulatedNetwork& network = simulator.get_network();
    resending_writer.append_valid_event({kUnstamped, operation_id}, client::kNoIdHorizon, 100ms,
                                        [](const AppendResult&) {});
    for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) network.cut_link(keeper, "writer");
    simulator.run_until([&] { return retry_horizon.has_value(); });
    network.heal_all();
    return retry_horizon.value();
  }

  void raise_id_floor() {
    EXPECT_TRUE(call_append({.operation_id = "probe"}));
    simulator.run_for(20s);
    EXPECT_TRUE(call_append({.kind = "other", .operation_id = "probe"}));
  }

  std::optional<Timestamp> retry_horizon;
  StoryWriter resending_writer{
      session, kStory, {.on_failure = [this](const EventView&, const AppendError&, Timestamp horizon) {
        retry_horizon = horizon;
      }}};
};

TEST_F(ResentIdTest, ResendWithinTheRetentionIsADuplicate) {
  const AppendResult result = call_append({.operation_id = "chosen", .id_horizon = lose_reply("chosen")});
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_TRUE(result->duplicate);
}

TEST_F(ResentIdTest, ResendOfADroppedIdIsExpired) {
  const Timestamp horizon = lose_reply("chosen");
  raise_id_floor();
  const AppendResult result = call_append({.operation_id = "chosen", .id_horizon = horizon});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
}

TEST_F(ResentIdTest, DroppedGeneratedIdIsExpired) {
  const std::string operation_id = call_append({})->operation_id;
  raise_id_floor();
  const AppendResult result = call_append({.operation_id = operation_id});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
}

TEST_F(ResentIdTest, DroppedGeneratedIdFromAClockThatIsAheadIsExpiredAfterAHandoff) {
  const std::string operation_id = format_generated_id({session.estimate_cluster_time() + 10min, WriterId{1}});
  ASSERT_TRUE(call_append({.operation_id = operation_id}));
  call_coordinator(ReshardStoryRequest{kStory, 3});
  raise_id_floor();
  const AppendResult result = call_append({.operation_id = operation_id});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
}

TEST_F(ResentIdTest, NewGeneratedIdIsStoredAfterOneWithASmallLead) {
  raise_id_floor();
  const Timestamp now = session.estimate_cluster_time();
  ASSERT_TRUE(call_append({.operation_id = format_generated_id({now + 200ms, WriterId{1}})}));
  EXPECT_TRUE(call_append({.operation_id = format_generated_id({now, WriterId{1}})}));
}

TEST_F(ResentIdTest, OneRequestHasExpiredDuplicateAndNewEvents) {
  raise_id_floor();
  ASSERT_TRUE(call_append({.operation_id = "retained"}));
  std::vector<AppendResult> results;
  for (const NewEvent& event :
       {NewEvent{.operation_id = "unknown", .id_horizon = Timestamp()},
        NewEvent{.operation_id = "retained", .id_horizon = Timestamp()}, NewEvent{.operation_id = "new"}})
    resending_writer.append_event(event, [&](AppendResult result) { results.push_back(std::move(result)); });
  simulator.run_until([&] { return results.size() == 3; });
  ASSERT_TRUE(!results[0] && results[1] && results[2]);
  EXPECT_EQ(results[0].error().code, ErrorCode::kExpired);
  EXPECT_TRUE(results[1]->duplicate);
  EXPECT_FALSE(results[2]->duplicate);
}

// The ids have different routing hashes, so that some of them move to another partition.
struct ReshardedIdTest : ExpiringIdTest, testing::WithParamInterface<const char*> {};

TEST_P(ReshardedIdTest, RetryDoesNotConflictWithAnIdThatAPredecessorReused) {
  expect_no_conflict_after_reuse(GetParam(), [this] { call_coordinator(ReshardStoryRequest{kStory, 3}); });
}

// Unlike a caller-chosen id, it is not checked by the id owner, which stays in the predecessor's partition.
TEST_P(ReshardedIdTest, RetryDoesNotConflictWithAGeneratedIdThatAPredecessorReused) {
  const GeneratedId id{session.estimate_cluster_time(), WriterId{compute_hash64(GetParam())}};
  expect_no_conflict_after_reuse(format_generated_id(id), [this] { call_coordinator(ReshardStoryRequest{kStory, 3}); });
}

INSTANTIATE_TEST_SUITE_P(ExpiringIds, ReshardedIdTest, testing::Values("a", "b", "c", "d", "e", "f"));

TEST_F(ExpiringIdTest, NewWriterStoresAnExpiredIdAgain) {
  simulator.run_for(20s);
  StoryWriter new_writer(session, kStory, {});
  std::optional<AppendResult> result;
  new_writer.append_event({.operation_id = "first"}, [&](AppendResult appended) { result = std::move(appended); });
  simulator.run_for(1s);
  ASSERT_TRUE(result && *result);
  EXPECT_FALSE(result.value()->duplicate);
}

struct UnexpiredIdTest : ExpiringIdTest, testing::WithParamInterface<Duration> {
  static constexpr const char* kPath = "chronicle/retained";

  UnexpiredIdTest() {
    call_coordinator(CreateStoryRequest{kPath, {.retention = GetParam()}});
    EXPECT_FALSE(append_id("old").duplicate);
    call_coordinator(ReshardStoryRequest{kPath, 3});
    simulator.run_for(5s);
  }

  Acknowledgement append_id(std::string_view operation_id, std::string_view payload = {}) {
    std::optional<AppendResult> result;
    retained_writer.append_event({.payload = payload, .operation_id = operation_id},
                                 [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(result.value()) << result->error().message;
    return **result;
  }

  StoryWriter retained_writer{session, kPath, {}};
};

TEST_P(UnexpiredIdTest, RetryDoesNotWaitForACoordinator) {
  EXPECT_TRUE(append_id("old").duplicate);
  simulator.get_network().isolate_machine("coordinator-0");
  const Timestamp start = simulator.get_time();
  EXPECT_TRUE(append_id("old").duplicate);
  EXPECT_LT(simulator.get_time() - start, 100ms);
}

TEST_P(UnexpiredIdTest, ShorterRetentionFreesTheIdAtOnce) {
  call_coordinator(SetRetentionRequest{kPath, 2s});
  call_coordinator(ReshardStoryRequest{kPath, 1});
  EXPECT_FALSE(append_id("old", "other content").duplicate);
}

INSTANTIATE_TEST_SUITE_P(Retentions, UnexpiredIdTest, testing::Values(0s, 1h));

}  // namespace
}  // namespace storylog::simulation
