// One node that is live but cannot reach some others stops neither merging, nor reads, nor id lookups.
#include <gmock/gmock.h>

#include "client/loss_operations.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = std::vector<std::string>;

class CutLink : public TierCluster {
 protected:
  Names list_names(NodeRole role) {
    Names names;
    for (const Host& host : cluster_->get_hosts()) {
      if (host.role == role) names.push_back(host.get_name());
    }
    return names;
  }

  // The leader comes first.
  Names list_members(PartitionId partition) {
    const auto record = deserialize_versioned<PartitionRecord>(
        simulator_.get_metadata().get_key(make_partition_key(partition)).value().value);
    Names names;
    for (const EpochMember& member : record->epochs.back().members) names.push_back(member.node.name);
    return names;
  }

  std::string get_leader() { return list_members(layout_.shards.front().partition).front(); }

  void cut_links(const std::string& name, const Names& peers) {
    for (const std::string& peer : peers) {
      if (peer == name) continue;
      simulator_.get_network().cut_link(name, peer);
      simulator_.get_network().cut_link(peer, name);
    }
  }

  ClusterStatus get_status() {
    return *wait_for_result<ClusterStatus>(
        [&](auto callback) { session_->call_coordinator(GetClusterStatusRequest{}, 10s, callback); });
  }

  // The limit is below the timeout of the last resort, which reacts to any stall.
  void expect_merging() {
    for (int round = 0; round < 3; ++round) {
      append_events();
      const Timestamp start_time = session_->estimate_cluster_time();
      ASSERT_NO_FATAL_FAILURE(wait_until_merged());
      ASSERT_LT(session_->estimate_cluster_time() - start_time, 28s) << "round=" << round;
    }
  }

  // Each merger has its turn, so that the cut affects the poller, the owner and the id holders.
  void expect_merging_with_each_merger_cut(const std::function<Names()>& list_peers) {
    start_cluster();
    for (const std::string& merger : list_names(NodeRole::kMerger)) {
      SCOPED_TRACE(merger);
      cut_links(merger, list_peers());
      ASSERT_NO_FATAL_FAILURE(expect_merging());
      simulator_.get_network().heal_all();
      simulator_.run_for(10s);
    }
    expect_all_events();
  }

  AppendResult append_id(const std::string& operation_id) {
    StoryWriter writer(*session_, kStoryPath, StoryWriterOptions{});
    std::optional<AppendResult> result;
    writer.append_event({.operation_id = operation_id}, [&](const AppendResult& appended) { result = appended; });
    simulator_.run_until([&] { return result.has_value(); }, 10min);
    return result.value();
  }

  // Retries for several of the intervals at which keepers list the mergers.
  void expect_duplicates(const std::string& operation_id, Timestamp original_timestamp) {
    for (int round = 0; round < 20; ++round, simulator_.run_for(1s)) {
      const Timestamp start_time = session_->estimate_cluster_time();
      const AppendResult retry = append_id(operation_id);
      ASSERT_TRUE(retry) << retry.error().message;
      ASSERT_EQ(retry->timestamp, original_timestamp);
      ASSERT_LT(session_->estimate_cluster_time() - start_time, 1s);
    }
  }
};

TEST_F(CutLink, MergingContinuesWithoutTheLinkBetweenAMergerAndTheLeader) {
  expect_merging_with_each_merger_cut([this] { return Names{get_leader()}; });
}

TEST_F(CutLink, MergingContinuesIfAMergerReachesNoKeeper) {
  expect_merging_with_each_merger_cut([this] { return list_names(NodeRole::kKeeper); });
}

TEST_F(CutLink, MergingContinuesIfAMergerCannotReachEtcd) {
  expect_merging_with_each_merger_cut([] { return Names{SimulatedMetadata::kMachineName}; });
}

TEST_F(CutLink, MergingContinuesIfAMergerReachesNoOtherMerger) {
  expect_merging_with_each_merger_cut([this] { return list_names(NodeRole::kMerger); });
}

// The merger cannot store a segment alone, and can tell no other that its partitions have events.
TEST_F(CutLink, MergingContinuesWithoutAnArchiveIfAMergerReachesNoOtherMerger) {
  scenario_.has_archive = false;
  expect_merging_with_each_merger_cut([this] { return list_names(NodeRole::kMerger); });
}

TEST_F(CutLink, MergingContinuesWithoutTheLinkBetweenTwoMergers) {
  scenario_.has_archive = false;
  expect_merging_with_each_merger_cut(
      [this, index = 0]() mutable { return Names{list_names(NodeRole::kMerger)[++index % 3]}; });
}

TEST_F(CutLink, ALeaderThatReachesNoMergerIsTrimmedAndFindsDuplicates) {
  start_cluster();
  const AppendResult original = append_id("launch");
  cut_links(get_leader(), list_names(NodeRole::kMerger));
  ASSERT_NO_FATAL_FAILURE(expect_merging());
  for (int round = 0; round < 10; ++round) {
    const Timestamp start_time = session_->estimate_cluster_time();
    const AppendResult retry = append_id("launch");
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->timestamp, original->timestamp);
    EXPECT_LT(session_->estimate_cluster_time() - start_time, round == 0 ? 6s : 1s);
    simulator_.run_for(1s);
  }
}

TEST_F(CutLink, ALeaderWithoutIncomingConnectionsIsReplaced) {
  start_cluster();
  ASSERT_TRUE(append_id("before"));
  const std::string leader = get_leader();
  simulator_.get_network().block_incoming_connections(leader);
  const Timestamp start_time = session_->estimate_cluster_time();
  EXPECT_TRUE(append_id("blocked"));
  EXPECT_LT(session_->estimate_cluster_time() - start_time, 4s);
  simulator_.run_for(60s);
  EXPECT_NE(get_leader(), leader);
  EXPECT_TRUE(append_id("replaced"));

  simulator_.get_network().isolate_machine(leader);
  EXPECT_TRUE(append_id("isolated"));
}

TEST_F(CutLink, ACoordinatorThatReachesNoMergerStillListsThemAsLive) {
  scenario_.coordinator_count = 3;
  start_cluster();
  const auto count_live_mergers = [this](const Address& coordinator) {
    const auto listing = wait_for_result<ListMergersReply>(
        [&](auto callback) { session_->get_rpc_client().call(coordinator, ListMergersRequest{}, 1s, callback); });
    return std::ranges::count_if(listing->mergers, &NodeStatus::is_live);
  };
  cut_links(list_names(NodeRole::kCoordinator).front(), list_names(NodeRole::kMerger));
  simulator_.run_for(6s);
  for (const Address& coordinator : cluster_->get_coordinators()) EXPECT_EQ(count_live_mergers(coordinator), 3);
  expect_merging();

  simulator_.get_network().isolate_machine(find_owner().get_name());
  simulator_.run_for(6s);
  for (const Address& coordinator : cluster_->get_coordinators()) EXPECT_EQ(count_live_mergers(coordinator), 2);
}

TEST_F(CutLink, ACoordinatorThatReachesNoMergerAndNoPeerStopsNoIdLookup) {
  scenario_.coordinator_count = 3;
  start_cluster();
  const AppendResult original = append_id("launch");
  ASSERT_NO_FATAL_FAILURE(expect_merging());
  for (const std::string& coordinator : list_names(NodeRole::kCoordinator)) {
    cut_links(coordinator, list_names(NodeRole::kCoordinator));
    cut_links(coordinator, list_names(NodeRole::kMerger));
    ASSERT_NO_FATAL_FAILURE(expect_duplicates("launch", original->timestamp)) << coordinator;
    simulator_.get_network().heal_all();
    simulator_.run_for(10s);
  }
}

TEST_F(CutLink, KeepersLookUpIdsAtMergersThatNoCoordinatorReaches) {
  start_cluster();
  const AppendResult original = append_id("launch");
  ASSERT_NO_FATAL_FAILURE(expect_merging());
  ASSERT_NO_FATAL_FAILURE(expect_duplicates("launch", original->timestamp));
  cut_links(list_names(NodeRole::kCoordinator).front(), list_names(NodeRole::kMerger));
  expect_duplicates("launch", original->timestamp);
}

TEST_F(CutLink, ClientsReadFromMergersThatNoCoordinatorReaches) {
  start_cluster();
  append_events();
  wait_until_archived();
  cut_links(list_names(NodeRole::kCoordinator).front(), list_names(NodeRole::kMerger));
  simulator_.run_for(6s);
  expect_all_events();
}

TEST_F(CutLink, StoriesAreCreatedRightAfterTheCoordinatorLosesItsLinkToALeader) {
  start_cluster();
  simulator_.run_for(10s);
  cut_links(list_names(NodeRole::kCoordinator).front(), {get_leader()});
  constexpr int kStoryCount = 20;
  int created_count = 0;
  for (int index = 0; index < kStoryCount; ++index) {
    session_->resolve_story({.path = fmt::format("project/new-{}", index), .creates_if_missing = true}, 3s,
                            [&](const Result<StoryLayout>& layout) { created_count += layout ? 1 : 0; });
  }
  simulator_.run_for(4s);
  EXPECT_EQ(created_count, kStoryCount);
}

TEST_F(CutLink, StatusNamesAPartitionThatNoMergerCanList) {
  start_cluster();
  for (const std::string& merger : list_names(NodeRole::kMerger)) cut_links(merger, list_names(NodeRole::kKeeper));
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("cannot list the unmerged events of partition")));
  simulator_.get_network().heal_all();
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().problems, IsEmpty());
}

TEST_F(CutLink, StatusNamesAStoryThatNoMergerCanPublish) {
  start_cluster();
  for (const std::string& merger : list_names(NodeRole::kMerger)) cut_links(merger, {SimulatedMetadata::kMachineName});
  append_events();
  simulator_.run_for(35s);
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("of its stories, such as project/")));
  simulator_.get_network().heal_all();
  wait_until_merged();
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().problems, IsEmpty());
}

// Cuts the source's leader off from its successors ever later, until the cut falls between its end and their opening.
TEST_F(CutLink, StatusNamesAStoryWhoseHandoffIsStuck) {
  scenario_.keeper_count = 8;
  start_cluster();
  simulator_.run_for(10s);
  for (Duration delay = 0ms; delay < 100ms; delay += 500us) {
    const std::string path = fmt::format("project/story-{}", delay.count());
    const auto layout = wait_for_result<StoryLayout>(
        [&](auto callback) { session_->resolve_story({.path = path, .creates_if_missing = true}, 10s, callback); });
    const Names members = list_members(layout->shards.front().partition);
    Names others = list_names(NodeRole::kKeeper);
    std::erase_if(others, [&](const std::string& name) { return std::ranges::count(members, name) > 0; });
    session_->call_coordinator(ReshardStoryRequest{path, 8}, 1min, [](const Result<StorySummary>&) {});
    simulator_.run_for(delay);
    cut_links(members.front(), others);
    simulator_.run_for(3s);

    const ClusterStatus status = get_status();
    if (status.lagging_story_count > 0 && testing::Matches(Contains(HasSubstr("stuck handoff")))(status.problems)) {
      EXPECT_THAT(status.problems, Contains(HasSubstr("story " + path + " has a stuck handoff")));
      EXPECT_EQ(status.stories.front().path, path);
      EXPECT_GT(status.stories.front().lag, 2s);
      EXPECT_THAT(status.stories.front().overdue_keepers, Contains(testing::AnyOfArray(others)));
      simulator_.get_network().heal_all();
      simulator_.run_for(10s);
      EXPECT_EQ(get_status().lagging_story_count, 0);
      return;
    }
    simulator_.get_network().heal_all();
    simulator_.run_for(3s);
  }
  FAIL() << "no status has named a stuck handoff";
}

TEST_F(CutLink, LossIsAcceptedWhileAnyMergerIsCutOffFromTheMetadataStore) {
  start_cluster();
  for (const std::string& merger : list_names(NodeRole::kMerger)) {
    cut_links(merger, {SimulatedMetadata::kMachineName});
    append_events();
    wait_until_merged();
    const Result<void> accepted = wait_for_result<void>(
        [&](auto callback) { accept_story_loss(*session_, kStoryPath, kDefaultTimeout, std::move(callback)); });
    EXPECT_TRUE(accepted) << merger << ": " << accepted.error().message;
    simulator_.get_network().heal_all();
  }
}

}  // namespace
}  // namespace storylog::simulation
