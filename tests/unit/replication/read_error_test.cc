// Disk reads that fail or hang, although no byte has changed.
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class ReadErrorTest : public PartitionFixture {
 protected:
  static constexpr LogIndex kEvictedIndex = 5;

  // A failed write would end the process, so the writes wait meanwhile.
  void start_read_errors(size_t index) {
    get_machine(index).get_disk().get_faults().hung_pool_name = "wal-write";
    simulator_.run_for(10ms);
    get_machine(index).get_disk().get_faults().error_probability = 1;
  }
  void end_read_errors(size_t index) { get_machine(index).get_disk().get_faults() = {}; }

  Result<std::string> read_payload(size_t keeper_index) {
    std::optional<Result<std::string>> payload;
    get_keeper(keeper_index).read_payload(kEvictedIndex, [&](Result<std::string> result) { payload = result; });
    simulator_.run_until([&] { return payload.has_value(); });
    return payload.value();
  }

  bool is_payload_intact(size_t keeper_index) {
    const Result<std::string> payload = read_payload(keeper_index);
    return payload && *payload == applied_log_.at(kEvictedIndex).content.payload.view();
  }

  bool reports_data_loss() {
    return std::ranges::any_of(assignees_, [&](size_t index) {
      return get_keeper(index).get_log() != nullptr && !get_keeper(index).get_log()->check_intact();
    });
  }

  // Leaves keeper 0 running with the only copy of the last entries, and the other assignees down.
  void restart_only_holder() {
    get_machine(2).cut_power();
    simulator_.run_for(5s);
    get_machine(0).cut_power();
    wipe_keeper(1);
    start_keeper(0);
    simulator_.run_for(3s);
  }
};

TEST_F(ReadErrorTest, ErrorsOnAllKeepersAreNoDataLoss) {
  simulator_.run_for(5s);
  for (const size_t index : assignees_) start_read_errors(index);
  for (const size_t index : assignees_) EXPECT_EQ(read_payload(index).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(simulator_.run_until([&] { return reports_data_loss(); }, 3s));
  for (const size_t index : assignees_) end_read_errors(index);
  EXPECT_FALSE(simulator_.run_until([&] { return reports_data_loss(); }, 3s));
  ASSERT_TRUE(wait_until_stable());
  for (const size_t index : assignees_) EXPECT_TRUE(is_payload_intact(index));
}

TEST_F(ReadErrorTest, UnreadableEntryIsCopiedFromAPeer) {
  simulator_.run_for(5s);
  start_read_errors(1);
  ASSERT_FALSE(read_payload(1));
  simulator_.run_for(500ms);
  EXPECT_TRUE(is_payload_intact(1));
}

TEST_F(ReadErrorTest, OnlyCopyIsNotLostWhileItIsUnreadable) {
  restart_only_holder();
  start_read_errors(0);
  for (const size_t index : {1, 2}) start_keeper(index);
  EXPECT_FALSE(simulator_.run_until([&] { return reports_data_loss(); }, 5s));
  end_read_errors(0);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(ReadErrorTest, AcceptedLossDropsNoUnreadableEntry) {
  restart_only_holder();
  PartitionRecord record = get_record();
  record.accepted_loss_epoch = get_active_epoch(record).number;
  write_record(record);
  start_read_errors(0);
  for (const size_t index : {1, 2}) start_keeper(index);
  simulator_.run_for(10s);
  end_read_errors(0);
  EXPECT_TRUE(wait_until_stable());
  EXPECT_EQ(get_record().unrepaired_epoch, Epoch());
}

TEST_F(ReadErrorTest, HungReadsOfTheLongestLogDoNotPreventARestart) {
  for (const size_t index : {1, 2}) get_machine(index).cut_power();
  simulator_.run_for(100ms);
  get_machine(0).cut_power();
  start_keeper(0);
  simulator_.run_for(3s);
  get_machine(0).get_disk().get_faults().hung_pool_name = "wal-read";
  for (const size_t index : {1, 2}) start_keeper(index);
  EXPECT_LT(measure_freeze(10s), 5s);
}

}  // namespace
}  // namespace storylog
