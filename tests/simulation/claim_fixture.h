#pragma once

#include <gmock/gmock.h>

#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"
#include "client/write/story_writer.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

constexpr const char* kStory = "chronicle/story";
constexpr Duration kRetention = 20s;

inline Scenario make_claim_scenario() {
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  scenario.node_options.coordinator.retention = kRetention;
  scenario.node_options.merger.merge_after = 500ms;
  scenario.node_options.merger.collect_interval = 1s;
  return scenario;
}

struct ClaimTest : testing::Test {
  explicit ClaimTest(uint64_t simulator_seed = 1) : simulator(simulator_seed) {}

  // The session knows nothing of the claim.
  Session& start_session() {
    return sessions.emplace_back(simulator.start_process(fmt::format("agent-{}", sessions.size())),
                                 cluster.get_coordinators());
  }

  ClaimResult run_operation(
      Session& session, const ClaimRequest& request, const Task& during_call = [] {}) {
    std::optional<ClaimResult> result;
    const ClaimCall operation(session, request, [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    during_call();
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  ClaimResult take_claim(Session& session, const std::string& owner, const ClaimOptions& options = {}) {
    ClaimResult claim = run_operation(session, {kStory, {claim_id, owner}, ClaimAction::kTake, options});
    if (claim && claim->won && &session == &first) first_generation = claim->generation;
    return claim;
  }

  ClaimResult update_claim(Session& session, ClaimAction action, const ClaimOptions& options = {}) {
    return run_operation(session, {kStory, {claim_id, "first", first_generation}, action, options});
  }

  void renew_claim(size_t count, Duration interval) {
    for (; count > 0; --count) {
      simulator.run_for(interval);
      ASSERT_TRUE(update_claim(first, ClaimAction::kRenew));
    }
  }

  Timestamp append_event(const NewEvent& event) {
    std::optional<AppendResult> result;
    StoryWriter writer(second, kStory, {});
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    return result.value()->timestamp;
  }

  ClaimListResult list_claims(std::optional<std::vector<std::string>> claim_ids, const ClaimListOptions& options = {}) {
    std::optional<ClaimListResult> statuses;
    const ClaimListing listing(start_session(), kStory, std::move(claim_ids), options,
                               [&](ClaimListResult listed) { statuses = std::move(listed); });
    simulator.run_until([&] { return statuses.has_value(); });
    return statuses.value();
  }

  // Includes the provisional events. They stay valid until the test ends.
  std::vector<Event> replay_events(ReplayOptions options) {
    options.wait = 0ms;
    RangeReader reader(second, std::vector<std::string>{kStory}, std::move(options));
    std::vector<Event> events;
    do {
      std::optional<Result<EventBatch>> batch;
      reader.read_batch([&](Result<EventBatch> result) { batch = std::move(result); });
      simulator.run_until([&] { return batch.has_value(); });
      batches.push_back(*batch.value());
      events.insert(events.end(), batches.back().events.begin(), batches.back().events.end());
    } while (!batches.back().verdict);
    return events;
  }

  ClaimStatus get_status() { return list_claims(std::vector{claim_id})->at(0); }

  void wait_for_expiry(Timestamp timestamp) {
    while (call_coordinator(DescribeStoryRequest{kStory}).layout.expired_through <= timestamp) simulator.run_for(20ms);
  }

  // The keepers receive the requests of `first`, but it receives no reply.
  void cut_replies() {
    for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) simulator.get_network().cut_link(keeper, "agent-0");
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    second.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    return *reply.value();
  }

  std::string claim_id = std::string(kMaxNameBytes, 'x');
  uint64_t first_generation = 1;  // Of the last take_claim call that the session `first` has won.
  Simulator simulator;
  const Scenario scenario = make_claim_scenario();
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  std::vector<EventBatch> batches;
  std::deque<Session> sessions;
  Session& first = start_session();
  Session& second = start_session();
};

}  // namespace storylog::simulation
