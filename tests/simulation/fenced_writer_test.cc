// Owners contend for one claim and append through fenced writers, while machines pause and shards change.
#include <list>

#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

constexpr const char* kKind = "fenced";

struct FencedWriterTest : testing::WithParamInterface<uint64_t>, ClaimTest {
  struct Owner {
    Session& session;
    std::unique_ptr<ClaimCall> call;
    std::optional<ClaimHolder> holder;
    std::list<StoryWriter> writers;  // The last one is that of `holder`.
  };

  FencedWriterTest() : ClaimTest(GetParam()) {}

  void take_or_release_claim(Owner& owner) {
    if (owner.call) return;
    ClaimRequest request{kStory, {claim_id, "owner"}};
    request.options = {.lease = random.draw_choice<Duration>({100ms, 400ms, 2s}), .timeout = 2s};
    if (owner.holder && random.draw_bool(0.3)) {
      // Both end the lease before the bound that the writer may have.
      request = make_update_request(
          kStory, *owner.holder, random.draw_bool() ? ClaimUpdate{ClaimAction::kRelease} : ClaimUpdate{.lease = 1ms});
    }
    owner.call = std::make_unique<ClaimCall>(
        owner.session, request, [this, &owner, action = request.action](const ClaimResult& claim) {
          if (claim && claim->won && action == ClaimAction::kTake) {
            owner.holder = {claim_id, "owner", claim->generation};
            owner.writers.emplace_back(owner.session, kStory,
                                       StoryWriterOptions{.timeout = 1min, .claim = owner.holder});
          }
          owner.call.reset();
        });
  }

  void append_fenced_event(Owner& owner) {
    if (!owner.holder) return;
    const std::string payload = std::to_string(sent_count++);
    const std::string generation = std::to_string(owner.holder->generation);
    const std::optional<std::string_view> operation_id =
        random.draw_bool() ? std::optional<std::string_view>(payload) : std::nullopt;
    owner.writers.back().append_event(
        {.payload = payload, .kind = kKind, .run_id = generation, .operation_id = operation_id},
        [this, payload](const AppendResult& result) {
          EXPECT_TRUE(result || result.error().code == ErrorCode::kLeaseLost) << result.error().message;
          (result ? acknowledged_payloads : refused_payloads).insert(payload);
        });
  }

  void inject_fault() {
    if (random.draw_bool(0.2))
      second.call_coordinator(ReshardStoryRequest{kStory, random.draw_choice<uint32_t>({1, 2, 5})}, 10s, [](auto) {});
    const std::string machine = random.draw_bool() ? fmt::format("agent-{}", random.draw_integer(2, 4))
                                                   : fmt::format("keeper-{}", random.draw_integer(0, 2));
    if (random.draw_bool(0.2)) return simulator.get_network().reset_connections(machine);
    simulator.get_network().stall_connections(machine, random.draw_duration({1ms, 3s}), 0.5);
  }

  SeededRandom random{GetParam()};
  std::deque<Owner> owners;
  size_t sent_count = 0;
  std::set<std::string> acknowledged_payloads;
  std::set<std::string> refused_payloads;
};

// FENCED_WRITER_SEED_COUNT raises the number of seeds.
uint64_t get_seed_count() {
  const char* text = std::getenv("FENCED_WRITER_SEED_COUNT");
  return text == nullptr ? 8 : std::stoull(text);
}

TEST_P(FencedWriterTest, NoEventFollowsATakeover) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
  while (owners.size() < 3) owners.push_back({start_session()});
  for (size_t round = 0; round < 300; ++round, simulator.run_for(random.draw_duration({1ms, 100ms}))) {
    if (random.draw_bool(0.1)) inject_fault();
    if (random.draw_bool(0.05)) simulator.run_for(random.draw_duration({100ms, 2s}));
    for (Owner& owner : owners) {
      if (random.draw_bool(0.3)) take_or_release_claim(owner);
      if (random.draw_bool()) append_fenced_event(owner);
    }
  }
  // A lease of 1 ms gives no bound that outlasts a round trip, so that writer's events wait for a takeover.
  for (; acknowledged_payloads.size() + refused_payloads.size() < sent_count; simulator.run_for(100ms)) {
    const ClaimResult claim = take_claim(second, "last");
    ASSERT_TRUE(claim || is_retryable(claim.error().code)) << claim.error().message;
  }
  simulator.run_for(5s);

  uint64_t generation = 0;
  std::set<std::string> stored_payloads;
  for (const Event& event : replay_events({})) {
    if (const auto claim_event = decode_claim_event(event)) generation = claim_event->record.generation;
    if (event.kind != kKind) continue;
    ASSERT_EQ(event.run_id, std::to_string(generation)) << "payload=" << event.payload;
    ASSERT_TRUE(stored_payloads.emplace(event.payload).second);
  }
  EXPECT_EQ(stored_payloads, acknowledged_payloads);
  EXPECT_GT(generation, 1);
  EXPECT_THAT(stored_payloads, testing::Not(testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FencedWriterTest, testing::Range<uint64_t>(1, 1 + get_seed_count()));

}  // namespace
}  // namespace storylog::simulation
