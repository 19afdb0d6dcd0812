// Well-formed requests with arbitrary field values, sent to the production handlers of a simulated cluster.
#include "client/read/range_reader.h"
#include "fuzz/event_generation.h"
#include "schema/coordinator_messages.h"
#include "schema/merger_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/append_messages.h"
#include "schema/protocol/claim_messages.h"
#include "schema/protocol/follow_messages.h"
#include "schema/protocol/membership_messages.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/route_messages.h"
#include "schema/protocol/story_state_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::fuzz {
namespace {

constexpr int kRoundCount = 150;

class ArbitraryRequestTest : public simulation::TierCluster, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_cluster();
    append_events();
    wait_until_merged();
    generator_.add_example(end_);
    generator_.add_example(Timestamp::max());
    generator_.add_example(Timestamp::min());
  }

  // No request writes to the fixture's story, so it must be intact and writable.
  void TearDown() override {
    append_events();
    expect_all_events();
  }

  // Lets most requests pass the lookup of their story or shard.
  void select_story(const StoryLayout& layout) {
    generator_.add_example(layout.story.path);
    generator_.add_example(layout.story.id);
    generator_.add_example(layout.shards.front().id);
    generator_.add_example(layout.shards.front().partition);
  }

  template <typename Request>
  void send_request(NodeRole role, const std::string& attachment = "") {
    send_request(generator_.draw_value<Request>(), role, attachment);
  }

  template <typename Request>
  void send_request(const Request& request, NodeRole role, const std::string& attachment = "") {
    for (const simulation::Host& host : cluster_->get_hosts()) {
      if (host.role != role) continue;
      session_->get_rpc_client().call(
          host.get_name() + ":7400", request, SharedBytes(attachment), 1s,
          [this](const Result<typename Request::Reply>& reply) { reply_count_ += reply.has_value(); });
    }
  }

  ValueGenerator generator_{static_cast<uint64_t>(GetParam())};
  int reply_count_ = 0;
};

TEST_P(ArbitraryRequestTest, ReadRequestsDoNoHarm) {
  select_story(layout_);
  for (int round = 0; round < kRoundCount; ++round) {
    send_request<ReadShardRequest>(NodeRole::kKeeper);
    send_request<ResolveNowRequest>(NodeRole::kKeeper);
    send_request<GetRouteRequest>(NodeRole::kKeeper);
    send_request<GetShardsRequest>(NodeRole::kKeeper);
    send_request<GetStoryStateRequest>(NodeRole::kKeeper);
    send_request<FollowRequest>(NodeRole::kKeeper);
    send_request<ReadTierRequest>(NodeRole::kMerger);
    send_request<GetWatermarksRequest>(NodeRole::kMerger);
    send_request<GetStoryRequest>(NodeRole::kCoordinator);
    send_request<GetEarlierCutoffRequest>(NodeRole::kCoordinator);
    send_request<ConfirmAbsenceRequest>(NodeRole::kCoordinator);
    send_request<DescribeStoryRequest>(NodeRole::kCoordinator);
    send_request<ListStoriesRequest>(NodeRole::kCoordinator);
    send_request<ListChroniclesRequest>(NodeRole::kCoordinator);
    append_events(1);
  }
  EXPECT_GT(reply_count_, kRoundCount);
}

TEST_P(ArbitraryRequestTest, WriteRequestsDoNoHarmToOtherStories) {
  constexpr const char* kOtherPath = "project/other";
  ASSERT_TRUE(wait_for_result<StorySummary>(
      [&](auto callback) { session_->call_coordinator(CreateStoryRequest{kOtherPath}, 1min, callback); }));
  select_story(
      *wait_for_result<StoryLayout>([&](auto callback) { session_->resolve_story({kOtherPath}, 10s, callback); }));
  for (int round = 0; round < kRoundCount; ++round) {
    std::string record;
    append_event_record(
        record, {generator_.draw_value<Timestamp>(), format_generated_id(generator_.draw_value<GeneratedId>())});
    send_request<AppendRequest>(NodeRole::kKeeper, record);
    send_request<AppendRequest>(NodeRole::kKeeper, draw_event_records(generator_));
    simulator_.run_for(20ms);
  }
  for (int round = 0; round < kRoundCount; ++round) {
    send_request<CreateStoryRequest>(NodeRole::kCoordinator);
    send_request<ResolveStoryRequest>(NodeRole::kCoordinator);
    send_request<ReshardStoryRequest>(NodeRole::kCoordinator);
    send_request<SetRetentionRequest>(NodeRole::kCoordinator);
    simulator_.run_for(40ms);
  }
  EXPECT_GT(reply_count_, kRoundCount);
}

TEST_P(ArbitraryRequestTest, ClaimRequestsDoNoHarmToOtherStories) {
  const ResolveStoryRequest resolution{.path = "project/other", .creates_if_missing = true};
  const StoryLayout layout =
      *wait_for_result<StoryLayout>([&](auto callback) { session_->resolve_story(resolution, 1min, callback); });
  select_story(layout);
  generator_.add_example(layout.routes.front().epoch);
  for (int round = 0; round < 10 * kRoundCount; ++round) {
    // Few wholly arbitrary requests are valid, so a valid one gets one arbitrary field.
    ChangeClaimRequest request{.partition = layout.shards.front().partition,
                               .shard = layout.shards.front().id,
                               .epoch = layout.routes.front().epoch,
                               .nonce = std::to_string(round),
                               .deadline = simulator_.get_time() + 100ms,
                               .action = static_cast<ClaimAction>(round % 4),
                               .claim_id = std::to_string(round / 7),
                               .owner = "agent",
                               .generation = 1};
    const uint32_t changed_number = 1 + round % std::size(ChangeClaimRequest::kFieldNumbers);
    serialization::visit_fields(request, [&]<typename Field>(uint32_t number, const char* /*name*/, Field& field) {
      if (number == changed_number) field = generator_.draw_value<Field>();
    });
    send_request(request, NodeRole::kKeeper);
    send_request<ChangeClaimRequest>(NodeRole::kKeeper);
    send_request<ListClaimsRequest>(NodeRole::kKeeper);
    simulator_.run_for(5ms);
  }
  EXPECT_GT(reply_count_, kRoundCount);
}

TEST_P(ArbitraryRequestTest, ReplayWithExtremeOptionsDoesNoHarm) {
  const auto draw_bound = [&] {
    return generator_.draw_bool() ? TimeBound(generator_.draw_value<Timestamp>())
                                  : TimeBound(generator_.draw_value<Now>());
  };
  for (int round = 0; round < kRoundCount; ++round) {
    const ReplayOptions options{.start = draw_bound(),
                                .end = draw_bound(),
                                .wait = generator_.draw_value<Duration>(),
                                .timeout = generator_.draw_bool() ? 1s : generator_.draw_value<Duration>()};
    RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, options);
    reader.read_batch([this](const Result<EventBatch>& batch) { reply_count_ += batch.has_value(); });
    simulator_.run_for(50ms);
  }
  EXPECT_GT(reply_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, ArbitraryRequestTest, testing::Range(1, 6), testing::PrintToStringParamName());

}  // namespace
}  // namespace storylog::fuzz
