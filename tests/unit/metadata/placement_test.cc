#include "metadata/placement.h"

#include <gmock/gmock.h>

#include "metadata/id_holders.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PlacementTest : public testing::Test {
 protected:
  // `zones` has one letter for each node, or a space for none. Each node has a machine of its own.
  void add_nodes(NodeRole role, std::string_view zones) {
    for (const char zone : zones) {
      const std::string name = std::to_string(nodes_.size());
      nodes_.push_back(
          {.node = {.name = name, .role = role, .zone = std::string(zone == ' ' ? 0 : 1, zone), .machine = name},
           .is_live = true});
    }
  }

  NodeRecordList list_records() const {
    NodeRecordList records;
    for (const NodeStatus& status : nodes_) records.push_back(&status.node);
    return records;
  }

  std::vector<std::string> place_names(FailureDomain domain, size_t count) const {
    std::vector<std::string> names;
    for (const NodeRecord* node : place_copies(domain, list_records(), count)) names.push_back(node->name);
    return names;
  }

  std::vector<NodeStatus> nodes_;
};

TEST_F(PlacementTest, DomainIsTheZoneIfAllKeepersHaveOneOfThree) {
  add_nodes(NodeRole::kMerger, "aa");
  add_nodes(NodeRole::kKeeper, "aab");
  EXPECT_EQ(select_failure_domain(list_records()), FailureDomain::kMachine);
  add_nodes(NodeRole::kKeeper, "c");
  EXPECT_EQ(select_failure_domain(list_records()), FailureDomain::kZone);
  EXPECT_EQ(select_failure_domain(list_records(), NodeRole::kMerger), FailureDomain::kMachine);
  add_nodes(NodeRole::kMerger, "b");
  EXPECT_EQ(select_failure_domain(list_records(), NodeRole::kMerger), FailureDomain::kZone);
  add_nodes(NodeRole::kKeeper, " ");
  EXPECT_EQ(select_failure_domain(list_records()), FailureDomain::kMachine);
}

TEST_F(PlacementTest, SharesAZoneOnlyIfTheDomainIsTheMachine) {
  EXPECT_THAT(place_names(FailureDomain::kZone, 2), IsEmpty());
  add_nodes(NodeRole::kMerger, "aab");
  EXPECT_THAT(place_names(FailureDomain::kZone, 3), ElementsAre("0", "2"));
  EXPECT_THAT(place_names(FailureDomain::kMachine, 3), ElementsAre("0", "2", "1"));
}

TEST_F(PlacementTest, OneMachineWithTwoZonesHoldsOneCopy) {
  add_nodes(NodeRole::kMerger, "ab");
  nodes_[1].node.machine = nodes_[0].node.machine;
  EXPECT_THAT(place_names(FailureDomain::kZone, 2), ElementsAre("0"));
}

TEST_F(PlacementTest, IdHolderThatSurvivesAZoneIsAskedFirst) {
  add_nodes(NodeRole::kMerger, "aaabbbccc");
  std::vector<NodeStatus> survivors = nodes_;
  for (NodeStatus& merger : survivors) merger.is_live = merger.node.zone != "a";
  for (uint64_t story = 1; story <= 100; ++story) {
    const IdSlice slice{StoryId{story}};
    const std::vector<NodeEndpoint> holders = rank_id_holders(slice, nodes_);
    const auto get_zone = [&](size_t rank) { return nodes_[std::stoi(holders[rank].name)].node.zone; };
    EXPECT_NE(get_zone(0), get_zone(1));
    EXPECT_EQ(rank_id_holders(slice, survivors).front().name, holders[get_zone(0) == "a" ? 1 : 0].name);
  }
}

}  // namespace
}  // namespace storylog
