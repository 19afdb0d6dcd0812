#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::HasSubstr;

constexpr ClusterVersion kNext = get_value_gate(SectionType::kNextReleaseTest);

struct IgnoringObserver : ShardObserver {
  void handle_new_events(ShardId /*shard*/, std::span<const IndexEntry> /*events*/) override {}
  void handle_shard_change(ShardId /*shard*/) override {}
};

class LoggedVersionTest : public KeeperFixture {
 protected:
  LoggedVersionTest() { options_.snapshot_interval = 1s; }

  void install_next_release(size_t keeper_index) {
    get_process(keeper_index).set_supported_versions({kBaseClusterVersion, kNext});
    get_process(keeper_index).set_cluster_version(kBaseClusterVersion);
  }

  // Returns the entries of the first partition, other than snapshots, that log a version.
  size_t count_version_entries() {
    return std::ranges::count_if(partitions_[kFirstPartition].entries, [](const LogEntry& entry) {
      const std::vector<EntrySection> sections = *parse_entry_payload(entry.content.payload.view());
      return !entry.content.is_snapshot &&
             std::ranges::count(sections, SectionType::kClusterVersion, &EntrySection::type) > 0;
    });
  }

  PartitionState make_state() {
    return PartitionState(
        [this](StoryId, HashRange) { return std::make_unique<FakePublishedIds>(get_process(0), id_files_); });
  }

  IgnoringObserver observer_;
};

TEST_F(LoggedVersionTest, LeaderLogsAFinalizedVersionOnceAndInEverySnapshot) {
  install_next_release(0);
  install_next_release(1);
  simulator_.run_for(2s);
  EXPECT_EQ(count_version_entries(), 0U);
  get_process(0).set_cluster_version(kNext);
  simulator_.run_for(2s);
  change_leader(kFirstPartition, 1);  // It has not learned of the version, except from the log.
  simulator_.run_for(3s);
  EXPECT_EQ(count_version_entries(), 1U);

  const std::vector<LogEntry>& entries = partitions_[kFirstPartition].entries;
  const auto snapshot =
      std::find_if(entries.rbegin(), entries.rend(), [](const LogEntry& entry) { return entry.content.is_snapshot; });
  ASSERT_NE(snapshot, entries.rend());
  PartitionState state = make_state();
  ASSERT_TRUE(state.apply_entry(*snapshot, observer_));
  EXPECT_EQ(state.get_version(), kNext);
}

TEST_F(LoggedVersionTest, ReplicaOfThePreviousReleaseStopsAtTheVersion) {
  install_next_release(0);
  get_process(0).set_cluster_version(kNext);
  ASSERT_TRUE(simulator_.run_until([&] { return !get_process(1).is_alive(); }));
  EXPECT_THAT(get_process(1).get_termination_error()->message, HasSubstr("needs a newer release"));
}

TEST_F(LoggedVersionTest, GatedSectionIsValidOnlyAfterTheVersion) {
  EXPECT_DEATH(EntryBuilder().add_section({SectionType::kNextReleaseTest}), "check failed");
  EntryBuilder builder;
  builder.add_version_section(kNext);
  const EntryContent version_content = builder.take_content();
  builder.add_section({SectionType::kNextReleaseTest});
  const EntryContent gated_content = builder.take_content();

  EXPECT_FALSE(make_state().apply_entry({.index = 1, .content = gated_content}, observer_));
  PartitionState state = make_state();
  EXPECT_TRUE(state.apply_entry({.index = 1, .content = version_content}, observer_));
  EXPECT_TRUE(state.apply_entry({.index = 2, .content = gated_content}, observer_));
}

}  // namespace
}  // namespace storylog::keeper
