// Agents contend for one claim, and all pause for about its retention, while connections stall and shards change.
#include <map>

#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

constexpr Duration kShortRetention = 1500ms;
constexpr Duration kLease = 1s;
constexpr size_t kAgentCount = 4;

struct ClaimContentionTest : testing::WithParamInterface<uint64_t>, ClaimTest {
  struct Agent {
    Session& session;
    std::optional<ClaimHolder> holder;
    std::unique_ptr<ClaimCall> operation;
    size_t remaining_call_count = 0;
  };

  ClaimContentionTest() : ClaimTest(GetParam()) {}

  void start_call(Agent& agent) {
    ClaimRequest request{kStory, {claim_id, fmt::format("owner-{}", ++call_count)}};
    request.options = {.lease = kLease, .timeout = 2s};
    if (agent.holder) {
      request.holder = *agent.holder;
      request.action = ClaimAction::kRenew;
    }
    agent.operation = std::make_unique<ClaimCall>(agent.session, request, [this, &agent](ClaimResult result) {
      if (result && result->won) {
        agent.holder = {claim_id, result->owner, result->generation};
      } else if (!result && result.error().code == ErrorCode::kLeaseLost) {
        agent.holder.reset();
      } else if (!result) {
        EXPECT_TRUE(is_retryable(result.error().code)) << result.error().message;
      }
      if (result && result->expires_at) steps.emplace(*result->expires_at - kLease, *result);
      agent.operation.reset();
      if (agent.holder && agent.remaining_call_count-- > 0) start_call(agent);
    });
  }

  void inject_fault() {
    if (random.draw_bool(0.2)) {
      second.call_coordinator(ReshardStoryRequest{kStory, random.draw_choice<uint32_t>({1, 2, 5})}, 10s, [](auto) {});
    }
    const std::string machine = random.draw_bool()
                                    ? fmt::format("agent-{}", 2 + random.draw_integer(0, kAgentCount - 1))
                                    : fmt::format("keeper-{}", random.draw_integer(0, 2));
    if (random.draw_bool(0.3)) simulator.get_network().stall_connections(machine, random.draw_duration({1ms, 1s}), 0.5);
  }

  SeededRandom random{GetParam()};
  std::deque<Agent> agents;
  size_t call_count = 0;
  std::map<Timestamp, ClaimStatus> steps;  // By the start of their leases.
};

TEST_P(ClaimContentionTest, LeasesOfDifferentOwnersNeverOverlap) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = kShortRetention}});
  while (agents.size() < kAgentCount) agents.push_back({start_session()});
  for (size_t round = 0; round < 40; ++round) {
    for (size_t count = 0; count < 6; ++count) {
      inject_fault();
      Agent& agent = agents[random.draw_integer(0, kAgentCount - 1)];
      if (random.draw_bool(0.1)) agent.operation.reset();
      agent.remaining_call_count = random.draw_choice<size_t>({0, 0, 3, 40});
      if (!agent.operation) start_call(agent);
      simulator.run_for(random.draw_duration({100us, 20ms}));
    }
    simulator.run_for(random.draw_duration({kLease - 200ms, kShortRetention + 500ms}));
  }
  ASSERT_FALSE(steps.empty());
  for (auto previous = steps.begin(), step = std::next(previous); step != steps.end(); previous = step++) {
    if (step->second.owner == previous->second.owner) continue;
    EXPECT_GE(step->second.timestamp, previous->second.expires_at)
        << step->second.owner << " follows " << previous->second.owner;
    EXPECT_GT(step->second.generation, previous->second.generation);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimContentionTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace storylog::simulation
