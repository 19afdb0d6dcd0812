// A coordinator whose watches are silent, and which gets no message from the other coordinators.
#include "metadata/keys.h"
#include "schema/protocol/route_messages.h"
#include "schema/quota_messages.h"
#include "unit/coordinator/outdated_cache_fixture.h"

namespace storylog {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Field;

class StaleReadTest : public OutdatedCacheTest {
 protected:
  void SetUp() override {
    OutdatedCacheTest::SetUp();
    ASSERT_THAT(append_event("old/story", "first"), Succeeds());
    simulator_.run_for(1s);
    simulator_.get_metadata().suspend_watches(coordinator_names_[0]);
    for (const size_t index : {1, 2}) cut_link(coordinator_names_[0], coordinator_names_[index]);
    use_coordinator(1);
  }

  // Sends one attempt.
  template <typename Request>
  Result<typename Request::Reply> call_stale_coordinator(const Request& request) {
    use_coordinator(0);
    return wait_for_callback<typename Request::Reply>([&](auto callback) {
      session_->get_rpc_client().call(cluster_->get_coordinators().front(), request, kTimeout, callback);
    });
  }

  template <typename Request>
  void expect_no_absence(const Request& request) {
    EXPECT_THAT(call_stale_coordinator(request), AnyOf(Succeeds(), FailsWith(ErrorCode::kUnavailable)));
  }

  void register_keeper(const std::string& name) {
    const NodeRecord record{.name = name, .address = name + ":7400", .role = NodeRole::kKeeper};
    simulator_.get_metadata().put_key(make_node_key(name), serialize_versioned(record));
  }
};

TEST_F(StaleReadTest, NewStoryIsNeverReportedAsMissing) {
  // Several stories, because the stale coordinator is the delegated creator of some.
  for (int index = 0; index < 6; ++index) {
    const std::string path = fmt::format("lab/new-{}", index);
    use_coordinator(1);
    const Result<ResolveStoryReply> created = call_coordinator(ResolveStoryRequest{path, true});
    ASSERT_THAT(created, Succeeds());
    expect_no_absence(ResolveStoryRequest{path});
    expect_no_absence(GetStoryRequest{created->layout.story.id});
  }
  simulator_.get_metadata().resume_watches();
  ASSERT_THAT(append_event("lab/new-0", "first"), Succeeds());
  expect_operation_ids("lab/new-0", {"first"});
}

TEST_F(StaleReadTest, LookupOfANewStoryDoesNotWaitLongForTheCache) {
  simulator_.get_network().heal_all();
  ASSERT_THAT(call_coordinator(CreateStoryRequest{"old/new"}), Succeeds());
  const Timestamp start = simulator_.get_time();
  EXPECT_THAT(call_stale_coordinator(ResolveStoryRequest{"old/new"}), Succeeds());
  EXPECT_LT((simulator_.get_time() - start) / 1ms, 100);
}

TEST_F(StaleReadTest, ReadersThatPollForFutureStoriesCauseFewReads) {
  for (int index = 0; index < 1000; ++index) {
    send_request(1, ResolveStoryRequest{fmt::format("old/future-{}", index)});
    simulator_.run_for(1ms);
  }
  EXPECT_LT(simulator_.get_metadata().get_traffic().at("last_creation").read_count, 50U);
}

TEST_F(StaleReadTest, NewChronicleIsNeverReportedAsMissing) {
  ASSERT_THAT(call_coordinator(CreateStoryRequest{kStory}), Succeeds());
  expect_no_absence(DescribeChronicleRequest{"lab"});
  expect_no_absence(AcceptStoryLossRequest{"lab"});
}

TEST_F(StaleReadTest, ListingsNeverOmitANewStory) {
  ASSERT_THAT(call_coordinator(CreateStoryRequest{kStory}), Succeeds());
  EXPECT_THAT(call_stale_coordinator(ListStoriesRequest{"lab"}), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(call_stale_coordinator(ListChroniclesRequest{}), FailsWith(ErrorCode::kUnavailable));
  simulator_.get_metadata().resume_watches();
  EXPECT_THAT(call_coordinator(ListStoriesRequest{"lab"})->items, Contains(Field(&StorySummary::path, kStory)));
}

TEST_F(StaleReadTest, DescriptionHasTheCurrentQuota) {
  ASSERT_THAT(call_coordinator(SetQuotaRequest{"empty", {.story_count = 7}}), Succeeds());
  expect_no_absence(DescribeChronicleRequest{"empty"});
  simulator_.get_metadata().resume_watches();
  const Result<ChronicleDescription> description = call_coordinator(DescribeChronicleRequest{"empty"});
  ASSERT_THAT(description, Succeeds());
  EXPECT_EQ(description->quota.story_count, 7);
}

TEST_F(StaleReadTest, NewNodeIsNeverReportedAsMissing) {
  register_keeper("drained");
  expect_no_absence(ChangeNodeRequest{"drained", NodeChange::kDrain});
  register_keeper("lost");
  expect_no_absence(ChangeNodeRequest{"lost", NodeChange::kRemoveLost});
}

TEST_F(StaleReadTest, NodeListHasEveryNode) {
  const size_t node_count = call_coordinator(ListNodesRequest{})->nodes.size();
  register_keeper("new");
  EXPECT_EQ(call_stale_coordinator(ListNodesRequest{})->nodes.size(), node_count + 1);
}

TEST_F(StaleReadTest, NewPartitionIsNeverReportedAsMissing) {
  const PartitionRecord partition{.id = {999}};
  simulator_.get_metadata().put_key(make_partition_key(partition.id), serialize_versioned(partition));
  EXPECT_THAT(call_stale_coordinator(ReopenPartitionRequest{partition.id}), FailsWith(ErrorCode::kInvalidArgument));
  EXPECT_THAT(call_stale_coordinator(ReopenPartitionRequest{{1000}}), FailsWith(ErrorCode::kNotFound));
}

TEST_F(StaleReadTest, ReopeningWaitsForTheRepairOfAnotherPartition) {
  const auto is_open = [this] {
    const auto reply = call_stale_coordinator(ReopenPartitionRequest{.partition = {1}, .is_poll = true});
    EXPECT_THAT(reply, Succeeds());
    return reply && reply->is_open;
  };
  EXPECT_TRUE(is_open());
  PartitionRecord partition{.id = {999}, .unrepaired_epoch = {1}};
  simulator_.get_metadata().put_key(make_partition_key(partition.id), serialize_versioned(partition));
  EXPECT_FALSE(is_open());
  partition.unrepaired_epoch = {};
  simulator_.get_metadata().put_key(make_partition_key(partition.id), serialize_versioned(partition));
  EXPECT_TRUE(is_open());
}

}  // namespace
}  // namespace storylog
