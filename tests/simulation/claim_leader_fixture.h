// Sends claim requests to the keepers of a simulated cluster directly, without the client's calls.
#pragma once

#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "schema/claim_event.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

struct ClaimLeaderFixture : testing::Test {
  static constexpr const char* kPath = "lab/claims";

  static Scenario make_scenario() {
    Scenario scenario{
        .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
    scenario.node_options.merger.merge_after = 500ms;
    scenario.node_options.merger.collect_interval = 1s;
    return scenario;
  }

  explicit ClaimLeaderFixture(Scenario initial_scenario = make_scenario(), uint64_t seed = 1)
      : simulator(seed), scenario(std::move(initial_scenario)) {}

  template <typename Reply>
  Result<Reply> wait_for_result(const auto& start_call) {
    std::optional<Result<Reply>> result;
    start_call([&](Result<Reply> reply) { result = std::move(reply); });
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }, 10min));
    return result.value();
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    return *wait_for_result<typename Request::Reply>(
        [&](auto callback) { session.call_coordinator(request, 30s, callback); });
  }

  void create_story(const StorySettings& settings = {}) {
    call_coordinator(CreateStoryRequest{kPath, settings});
    update_layout();
  }

  void update_layout() {
    layout = call_coordinator(DescribeStoryRequest{kPath}).layout;
    for (const PartitionRoute& route : layout.routes) session.update_route(route);
  }

  void reshard_story(uint32_t shard_count) {
    call_coordinator(ReshardStoryRequest{kPath, shard_count});
    update_layout();
  }

  const ShardDescriptor& get_shard() const { return layout.shards.front(); }
  const PartitionRoute& get_route() { return *session.find_route(get_shard().partition); }

  // Fills in what a client would, and defaults for the claim and its holder.
  ChangeClaimRequest complete_request(ChangeClaimRequest request, Duration timeout = 10s) {
    request.partition = get_shard().partition;
    request.shard = get_shard().id;
    request.epoch = get_route().epoch;
    if (request.nonce.empty()) request.nonce = std::to_string(++call_count);
    if (request.deadline == Timestamp()) request.deadline = simulator.get_time() + timeout;
    if (request.claim_id.empty()) request.claim_id = "job";
    if (request.owner.empty()) request.owner = "first";
    if (request.generation == 0) request.generation = 1;
    return request;
  }

  void start_attempt(const ChangeClaimRequest& request, Callback<ChangeClaimReply> callback) {
    session.get_rpc_client().call(get_route().keepers.front().address, request, 5min, std::move(callback));
  }

  Result<ChangeClaimReply> send_attempt(const ChangeClaimRequest& request) {
    return wait_for_result<ChangeClaimReply>([&](auto callback) { start_attempt(request, callback); });
  }

  // Follows failovers until the deadline.
  ChangeClaimReply run_call(ChangeClaimRequest request, Duration timeout = 10s) {
    while (true) {
      request = complete_request(std::move(request), timeout);
      const Result<ChangeClaimReply> reply = send_attempt(request);
      if (reply && (!reply->rejection || simulator.get_time() > request.deadline)) return *reply;
      if (!reply && (!is_retryable(reply.error().code) || simulator.get_time() > request.deadline))
        return {.error = reply.error()};
      session.refresh_route(get_shard().partition);
      simulator.run_for(50ms);
    }
  }

  ListClaimsReply list_claims(ListClaimsRequest request = {}) {
    request.partition = get_shard().partition;
    request.shard = get_shard().id;
    return *wait_for_result<ListClaimsReply>(
        [&](auto callback) { session.call_leader(request.partition, request, 30s, callback); });
  }

  // Returns once another epoch is active.
  void kill_leader() {
    const PartitionRoute route = get_route();
    cluster.get_host(route.keepers.front().name).machine.cut_power();
    while (get_route().epoch == route.epoch) {
      session.refresh_route(route.partition);
      simulator.run_for(20ms);
    }
  }

  Timestamp append_event(const NewEvent& event) {
    std::optional<AppendResult> result;
    StoryWriter writer(session, kPath, {});
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    return result.value()->timestamp;
  }

  // The events are valid until the test ends.
  std::vector<Event> replay_events(EventFilter filter = {}) {
    RangeReader reader(session, std::vector<std::string>{kPath},
                       ReplayOptions{.filter = std::move(filter), .wait = 0s});
    std::vector<Event> events;
    do {
      batches.push_back(*wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); }));
      events.insert(events.end(), batches.back().events.begin(), batches.back().events.end());
    } while (!batches.back().verdict);
    return events;
  }

  void isolate_mergers() {
    for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  }

  Simulator simulator;
  const Scenario scenario;
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("agent"), cluster.get_coordinators()};
  StoryLayout layout;
  int call_count = 0;
  std::vector<EventBatch> batches;
};

MATCHER_P(HasVerdict, verdict, "") {
  if (arg.error) *result_listener << arg.error->message;
  if (arg.rejection) *result_listener << arg.rejection->message;
  return !arg.rejection && arg.verdict == verdict;
}

MATCHER_P(HasClaimError, code, "") {
  if (arg.error) *result_listener << arg.error->message;
  return arg.error && arg.error->code == code;
}

}  // namespace storylog::simulation
