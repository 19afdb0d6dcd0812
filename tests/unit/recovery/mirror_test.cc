#include <gtest/gtest.h>

#include "metadata/cluster_record.h"
#include "metadata/mirror/metadata_mirror.h"
#include "metadata/mirror/mirror_sealing.h"
#include "replication/failover/epoch_file.h"
#include "simulator/simulator.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

using Values = std::map<std::string, std::string>;

class MirrorTest : public testing::Test {
 protected:
  MirrorTest() { simulator_.run_for(1s); }

  Values load_values() { return (*load_mirror(destination_))->values; }

  void put_and_wait(const std::string& key, const std::string& value) {
    bool is_durable = false;
    mirror_.wait_for_revision(metadata_.put_key(key, value), true,
                              [&](const Result<void>& result) { is_durable = result.has_value(); });
    ASSERT_TRUE(simulator_.run_until([&] { return is_durable; }, 1s));
  }

  Simulator simulator_;
  SimulatedMetadata& metadata_ = simulator_.get_metadata();
  SimulatedObjectStore& destination_ = simulator_.get_object_store();
  SimulatedProcess& process_ = simulator_.start_process("node");
  MetadataMirror& mirror_ =
      process_.emplace<MetadataMirror>(process_, process_.get_metadata(), destination_, MirrorTiming{0s, 1min, 0s});
};

TEST_F(MirrorTest, CopiesUnknownKeysAndDeletionsButNoTransientKeys) {
  metadata_.put_key("witnesses/node/1", "");
  put_and_wait("removed", "1");
  metadata_.commit_transaction({.writes = {{"removed", std::nullopt}}});
  put_and_wait("catalog/1", "2");
  put_and_wait("future_key", "3");
  EXPECT_EQ(load_values(), (Values{{"catalog/1", "2"}, {"future_key", "3"}}));
}

TEST(MirrorSealing, HasTheContentOfASealedRecord) {
  MirrorObject object{.position = {1, Revision{9}}, .base_revision = Revision{4}, .deleted_keys = {"deleted"}};
  SeededRandom random(1);
  for (const size_t value_bytes : {size_t{0}, size_t{100}, size_t{kMiB}}) {
    EXPECT_EQ(*unseal_bytes(seal_mirror_object(object)), serialize_versioned(object));
    std::string& value = object.values[std::to_string(value_bytes)];
    while (value.size() < value_bytes) value.push_back(static_cast<char>(random.draw_integer(0, 255)));
    for (int index = 0; index < 10'000; ++index) object.values[fmt::format("{}/{}", value_bytes, index)] = "value";
  }
  EXPECT_EQ(*unseal_bytes(seal_mirror_object(object)), serialize_versioned(object));
}

TEST_F(MirrorTest, IgnoresAnUnreadableObjectOfASupersededGeneration) {
  put_and_wait("key", "1");
  put_and_wait("key", "2");
  const auto superseded_objects = destination_.get_objects();
  const MirrorObject newest{.position = {1, Revision{1}}, .recovery = RecoveryId{1}};
  ASSERT_TRUE(write_mirror_object(destination_, newest));
  ASSERT_GE(superseded_objects.size(), 2);
  for (const auto& [key, content] : superseded_objects) {
    destination_.get_unreadable_keys() = {key};
    EXPECT_TRUE(load_other_mirrors(destination_, newest)) << key;
  }
  destination_.set_error_probability(1);
  EXPECT_FALSE(load_other_mirrors(destination_, newest));
}

TEST_F(MirrorTest, LosesNoChangeInOutagesOfTheDestinationOrTheWatch) {
  Values expected;
  destination_.set_error_probability(0.5);
  for (int index = 0; index < 200; ++index) {
    const std::string key = fmt::format("key-{}", index % 37);
    metadata_.put_key(key, expected[key] = std::to_string(index));
    if (index % 50 == 0) metadata_.break_watches();
    if (index % 100 == 0) metadata_.compact_history();
    simulator_.run_for(100ms);
  }
  destination_.set_error_probability(0);
  simulator_.run_for(2s);
  EXPECT_EQ(load_values(), expected);
}

TEST_F(MirrorTest, ReadsAnUnchangedKeyAgainOnlyAfterMissedChangesAreCompacted) {
  const std::string large_value(kMiB, 'v');
  const auto count_transfers = [&] { return metadata_.get_traffic().at("").sent_bytes / large_value.size(); };
  put_and_wait("large", large_value);
  for (int index = 0; index < 4; ++index) {
    if (index % 2 == 0) metadata_.break_watches();
    put_and_wait("small", std::to_string(index));
    simulator_.run_for(6min);
  }
  EXPECT_EQ(count_transfers(), 1);
  metadata_.break_watches();
  metadata_.commit_transaction({.writes = {{"small", std::nullopt}}});
  metadata_.compact_history();
  simulator_.run_for(2s);
  EXPECT_EQ(count_transfers(), 2);
  EXPECT_TRUE(load_values() == (Values{{"large", large_value}}));
}

TEST_F(MirrorTest, StoresNoStateThatLacksChangesWhichACompactionDropped) {
  put_and_wait("retention", "30s");
  metadata_.commit_transaction({.writes = {{"retention", std::nullopt}}});
  metadata_.compact_history();
  metadata_.drop_unsent_changes();
  put_and_wait("later", "");
  EXPECT_EQ(load_values(), (Values{{"later", ""}}));
}

TEST_F(MirrorTest, FindsDroppedChangesThatNoChangeFollows) {
  metadata_.put_key("dropped", "");
  metadata_.compact_history();
  metadata_.drop_unsent_changes();
  simulator_.run_for(3s);
  EXPECT_EQ(load_values(), (Values{{"dropped", ""}}));
}

TEST_F(MirrorTest, ComparisonWithAListingCorrectsAnyDifference) {
  put_and_wait("removed", "");
  metadata_.commit_transaction({.writes = {{"removed", std::nullopt}, {"dropped", ""}}});
  metadata_.drop_unsent_changes();
  put_and_wait("counter", "");
  ASSERT_TRUE(load_values().contains("removed"));
  simulator_.run_for(90min);
  for (int index = 0; index <= 20; ++index) put_and_wait("counter", std::to_string(index));
  EXPECT_EQ(load_values(), (Values{{"counter", "20"}, {"dropped", ""}}));
}

TEST_F(MirrorTest, BoundsItsObjectsAndSurvivesDamageToTheNewestSnapshot) {
  for (int index = 0; index < 1000; ++index) put_and_wait(fmt::format("key-{}", index), "value");
  Values& objects = destination_.get_objects();
  EXPECT_LT(objects.size(), 300);
  const auto is_snapshot = [](const auto& object) {
    return object.first.find("-0000000000000000-") != std::string::npos;
  };
  std::find_if(objects.rbegin(), objects.rend(), is_snapshot)->second.back() ^= 1;
  EXPECT_EQ(load_values().size(), 1000);
}

TEST_F(MirrorTest, EndsBeforeAMissingObjectUntilTheNextSnapshot) {
  put_and_wait("first", "");
  put_and_wait("second", "");
  destination_.get_objects().erase(std::prev(destination_.get_objects().end()));
  put_and_wait("third", "");
  EXPECT_EQ(load_values(), (Values{{"first", ""}}));
  simulator_.run_for(5min);
  put_and_wait("fourth", "");
  simulator_.run_for(1s);
  EXPECT_EQ(load_values().size(), 4);
}

TEST(MirrorObjectTest, AppliesNoChangesOfAnotherRestoreOfTheSameBackup) {
  Simulator simulator;
  SimulatedObjectStore& store = simulator.get_object_store();
  const Values values = {{kClusterKey, serialize_versioned(ClusterRecord{{1}, {{7}}})}};
  ASSERT_TRUE(write_mirror_object(store, {.position = {1, {10}}, .values = values}));
  ASSERT_TRUE(write_mirror_object(
      store, {.position = {1, {12}}, .base_revision = {9}, .values = {{"foreign", ""}}, .recovery = {8}}));
  const MirrorObject state = **load_mirror(store);
  EXPECT_EQ(state.values, values);
  EXPECT_FALSE(state.is_truncated);
}

TEST_F(MirrorTest, IsTruncatedByADamagedLastObjectButNotByAnInterruptedPut) {
  put_and_wait("first", "");
  Values& objects = destination_.get_objects();
  objects.rbegin()->second.pop_back();
  EXPECT_TRUE((*load_mirror(destination_))->is_truncated);
  auto object = objects.extract(std::prev(objects.end()));
  object.key() += ".1.tmp";
  objects.insert(std::move(object));
  EXPECT_FALSE((*load_mirror(destination_))->is_truncated);
}

TEST(MirrorRestartTest, ListsAllKeysOnlyAfterACompactionOrARecovery) {
  Simulator simulator;
  SimulatedMetadata& metadata = simulator.get_metadata();
  const auto run_mirror_and_count_transfers = [&] {
    const std::string value = std::to_string(metadata.get_revision().value);
    metadata.put_key("small", value);
    SimulatedProcess& process = simulator.start_process("node");
    process.emplace<MetadataMirror>(process, process.get_metadata(), simulator.get_object_store(), MirrorTiming{});
    simulator.run_for(2s);
    process.kill();
    EXPECT_EQ((*load_mirror(simulator.get_object_store()))->values.at("small"), value);
    return metadata.get_traffic().at("").sent_bytes / kMiB;
  };
  metadata.put_key(kClusterKey, serialize_versioned(ClusterRecord{{1}}));
  metadata.put_key("large", std::string(kMiB, 'v'));
  EXPECT_EQ(run_mirror_and_count_transfers(), 1);
  EXPECT_EQ(run_mirror_and_count_transfers(), 1);
  metadata.put_key("missed", "");
  metadata.compact_history();
  EXPECT_EQ(run_mirror_and_count_transfers(), 2);
  metadata.put_key(kClusterKey, serialize_versioned(ClusterRecord{{1}, {{7}}}));
  EXPECT_EQ(run_mirror_and_count_transfers(), 3);
}

TEST(MirrorRestartTest, DoesNotContinueTheMirrorOfAnEarlierRelease) {
  Simulator simulator;
  SimulatedMetadata& metadata = simulator.get_metadata();
  SimulatedObjectStore& destination = simulator.get_object_store();
  const std::string cluster = serialize_versioned(ClusterRecord{{1}});
  metadata.put_key(kClusterKey, cluster);
  const Revision revision = metadata.put_key("dropped", "");
  ASSERT_TRUE(write_mirror_object(destination, {.position = {0, revision}, .values = {{kClusterKey, cluster}}}));
  metadata.put_key("witnesses/node/1", "");
  SimulatedProcess& process = simulator.start_process("node");
  process.emplace<MetadataMirror>(process, process.get_metadata(), destination, MirrorTiming{});
  simulator.run_for(2s);
  EXPECT_TRUE((*load_mirror(destination))->values.contains("dropped"));
}

TEST(EpochFileTest, KeepsEveryConfirmedEpochThroughPowerLossesAndKills) {
  Simulator simulator;
  SimulatedMachine& machine = simulator.get_machine("keeper");
  std::map<PartitionId, Epoch> confirmed;
  for (uint64_t number = 1; number <= 300; ++number) {
    SimulatedProcess& process = machine.start_process();
    ASSERT_TRUE(process.get_file_system().create_directories("/data"));
    RecordedEpochs stored = *read_recorded_epochs(process.get_file_system(), "/data");
    for (const auto& [partition, epoch] : confirmed) ASSERT_GE(stored.partitions.at(partition).epochs[0].number, epoch);
    const PartitionRecord record{.id = {number % 7}, .epochs = {{.number = {number}}}};
    process.emplace<EpochFile>(process, "/data").record_epoch(record, [&confirmed, record](const Result<void>& result) {
      if (result) confirmed[record.id] = record.epochs[0].number;
    });
    simulator.run_for(simulator.get_random().draw_duration({0ms, 2ms}));
    number % 2 == 0 ? machine.cut_power() : machine.kill_processes();
  }
  EXPECT_EQ(confirmed.size(), 7);
}

}  // namespace
}  // namespace storylog
