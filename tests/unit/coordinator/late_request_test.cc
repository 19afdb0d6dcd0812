// Administrative requests that a coordinator executes after later ones, or at the same time as others.
#include "client/counted_change.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

using enum ErrorCode;

class LateRequestTest : public ClusterFixture {
 protected:
  static constexpr const char* kStory = "lab/sweep";

  void SetUp() override { start_cluster(4, 3); }

  template <typename Request>
  Result<typename Request::Reply> send_change(const Request& request) {
    return wait_for_callback<typename Request::Reply>(
        [&](auto callback) { send_counted_change(*session_, request, kTimeout, callback); });
  }

  // Returns the request as an attempt of a call that starts now would carry it.
  template <typename Request>
  Request make_attempt(Request request) {
    request.change_count = call_coordinator(make_count_request(request))->change_count;
    return request;
  }

  // Completes the call of `first`, runs `second`, and then delivers another attempt of `first`.
  template <typename Request>
  void expect_late_attempt_refused(const Request& first, const std::function<void()>& second) {
    const Request attempt = make_attempt(first);
    ASSERT_THAT(call_coordinator(attempt), Succeeds());
    ASSERT_THAT(call_coordinator(attempt), Succeeds()) << "a retry must succeed";
    second();
    EXPECT_THAT(call_coordinator(attempt), FailsWith(kOperationIdConflict));
  }

  size_t count_active_nodes(NodeRole role) {
    const std::vector<NodeDescription> nodes = call_coordinator(ListNodesRequest{})->nodes;
    return std::ranges::count_if(nodes, [&](const NodeDescription& node) {
      return node.name.starts_with(get_role_name(role)) && node.state == "active";
    });
  }
};

TEST_F(LateRequestTest, RetentionStaysRemoved) {
  ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  expect_late_attempt_refused(SetRetentionRequest{kStory, 1h}, [&] {
    ASSERT_THAT(send_change(SetRetentionRequest{kStory, 0s}), Succeeds());
  });
  EXPECT_EQ(read_story_record(kStory).retention, std::nullopt);
}

TEST_F(LateRequestTest, CallThatChangesNothingCancelsTheAttemptsOfOneThatTimedOut) {
  ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  const SetRetentionRequest attempt = make_attempt(SetRetentionRequest{kStory, 1h});
  ASSERT_THAT(send_change(SetRetentionRequest{kStory, 0s}), Succeeds());
  EXPECT_THAT(call_coordinator(attempt), FailsWith(kOperationIdConflict));
  EXPECT_EQ(read_story_record(kStory).retention, std::nullopt);
}

TEST_F(LateRequestTest, RetentionDoesNotReachTheNextStoryOfThePath) {
  ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  expect_late_attempt_refused(SetRetentionRequest{kStory, 1h}, [&] {
    ASSERT_THAT(delete_story(kStory), Succeeds());
    ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  });
  EXPECT_EQ(read_story_record(kStory).retention, std::nullopt);
}

TEST_F(LateRequestTest, RetentionForAMissingStoryDoesNotReachALaterOne) {
  const SetRetentionRequest attempt = make_attempt(SetRetentionRequest{kStory, 1h});
  ASSERT_THAT(call_coordinator(attempt), FailsWith(kNotFound));
  ASSERT_THAT(append_event(kStory, "first"), Succeeds());
  EXPECT_THAT(call_coordinator(attempt), FailsWith(kOperationIdConflict));
  EXPECT_EQ(read_story_record(kStory).retention, std::nullopt);
}

TEST_F(LateRequestTest, StoryStaysDeleted) {
  expect_late_attempt_refused(CreateStoryRequest{kStory}, [&] {
    ASSERT_THAT(delete_story(kStory), Succeeds());
    ASSERT_TRUE(wait_until([&] { return read_story_record(kStory).state == StoryState::kDeleted; }));
  });
  EXPECT_EQ(read_story_record(kStory).state, StoryState::kDeleted);
}

TEST_F(LateRequestTest, ShardCountAndQuotaKeepTheirLastValues) {
  ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  expect_late_attempt_refused(ReshardStoryRequest{kStory, 2}, [&] {
    ASSERT_THAT(send_change(ReshardStoryRequest{kStory, 1}), Succeeds());
  });
  EXPECT_EQ(read_story_record(kStory).target_shard_count, 1);
  expect_late_attempt_refused(SetQuotaRequest{"lab", {.events_per_second = 1}}, [&] {
    ASSERT_THAT(send_change(SetQuotaRequest{"lab", {.events_per_second = 1000}}), Succeeds());
  });
  EXPECT_EQ(call_coordinator(DescribeChronicleRequest{"lab"})->quota.events_per_second, 1000);
}

TEST_F(LateRequestTest, DrainStaysCancelled) {
  expect_late_attempt_refused(ChangeNodeRequest{"keeper-0", NodeChange::kDrain}, [&] {
    ASSERT_THAT(change_node("keeper-0", NodeChange::kCancelDrain), Succeeds());
    simulator_.run_for(1s);
  });
  EXPECT_EQ(count_active_nodes(NodeRole::kKeeper), 4);
}

TEST_F(LateRequestTest, CallWithAnOutdatedCountReadsItAgain) {
  ASSERT_THAT(send_change(CreateStoryRequest{kStory}), Succeeds());
  const SetRetentionRequest request = make_attempt(SetRetentionRequest{kStory, 1h});
  ASSERT_THAT(send_change(SetRetentionRequest{kStory, 2h}), Succeeds());
  EXPECT_THAT(send_change(request), Succeeds());
  EXPECT_EQ(read_story_record(kStory).retention, 1h);
}

TEST_F(LateRequestTest, ConcurrentDrainsLeaveTheMinimumOfEachRole) {
  for (size_t index = 0; index < 4; ++index) {
    send_request(index % 3, ChangeNodeRequest{fmt::format("keeper-{}", index), NodeChange::kDrain});
    send_request(index % 3, ChangeNodeRequest{fmt::format("coordinator-{}", index), NodeChange::kRemove});
  }
  simulator_.run_for(5s);
  const auto count_keys = [&](std::string_view prefix) {
    return simulator_.get_metadata().list_keys(std::string(prefix)).entries.size();
  };
  EXPECT_THAT(count_keys("node_states/keeper-"), testing::AnyOf(1, 2));
  EXPECT_THAT(count_keys("node_states/coordinator-"), testing::AnyOf(1, 2));
}

}  // namespace
}  // namespace storylog
