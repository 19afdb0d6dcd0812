#include "storage/wal/wal.h"

#include <gmock/gmock.h>

#include "core/hash.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;

constexpr ClusterId kCluster{7};
const uint64_t kSalt = compute_wal_file_salt(kCluster, 1);

WalRecord make_record(LogIndex index, std::string_view payload) {
  return {.partition = {1},
          .epoch = {1},
          .index = index,
          .payload_checksum = compute_hash64(payload),
          .payload_size = static_cast<uint32_t>(payload.size())};
}

std::string encode_file(const std::vector<std::string>& payloads) {
  std::string content = encode_wal_file_header();
  LogIndex index = 0;
  for (const std::string& payload : payloads)
    content += encode_wal_record_header(make_record(++index, payload), kSalt, content.size()) + payload;
  return content;
}

std::vector<LogIndex> scan_indexes(std::string_view content, ClusterId cluster = kCluster) {
  std::vector<LogIndex> indexes;
  const auto scan = scan_wal_file(content, compute_wal_file_salt(cluster, 1));
  for (const ScannedWalRecord& scanned : scan->records) indexes.push_back(scanned.record.index);
  return indexes;
}

TEST(WalFormat, FlippedBitLosesOnlyItsOwnRecord) {
  const std::string content = encode_file({"first", "second", "third"});
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string damaged = content;
    damaged[offset] ^= 4;
    EXPECT_EQ(scan_indexes(damaged).size(), offset < kWalFileHeaderBytes ? 3 : 2) << offset;
  }
}

TEST(WalFormat, IgnoresRecordInsideDamagedPayload) {
  std::string content = encode_file({encode_file({"a", "b", "c"}), "next"});
  content[kWalFileHeaderBytes] ^= 1;
  EXPECT_THAT(scan_indexes(content), ElementsAre(2));
}

TEST(WalFormat, IgnoresRecordsOfOtherCluster) {
  EXPECT_THAT(scan_indexes(encode_file({"a"}), ClusterId{8}), ElementsAre());
}

TEST(WalFormat, RejectsUnsupportedVersion) {
  std::string header = "storylog wal" + std::string(view_bytes(uint32_t{99}));
  header += view_bytes(compute_hash64(header));
  EXPECT_THAT(scan_wal_file(header, kSalt).error().message, testing::HasSubstr("format_version=99"));
}

class WalTest : public testing::Test {
 protected:
  void start_process() {
    process_ = &machine_.start_process();
    wal_ = &process_->emplace<Wal>(*process_, "/data/wal", kCluster, IncarnationId{++start_count_}, file_bytes_, 30s);
    locations_.clear();
    bool is_recovered = false;
    wal_->recover_records([&](const WalRecord& record, WalLocation location,
                              std::string_view) { locations_[record.index] = std::move(location); },
                          [&] { is_recovered = true; });
    ASSERT_TRUE(simulator_.run_until([&] { return is_recovered; }));
  }

  void append_record(char payload_byte = 'x') {
    const std::string payload(1000, payload_byte);
    const LogIndex index = ++last_index_;
    locations_[index] = wal_->append_record(make_record(index, payload), SharedBytes(payload));
    wal_->wait_for_sync([this, index] { synced_indexes_.push_back(index); });
  }

  uint64_t file_bytes_ = 4000;
  Simulator simulator_;
  SimulatedMachine& machine_ = simulator_.get_machine("keeper");
  SimulatedProcess* process_ = nullptr;
  Wal* wal_ = nullptr;
  uint64_t start_count_ = 0;
  LogIndex last_index_ = 0;
  std::map<LogIndex, WalLocation> locations_;
  std::vector<LogIndex> synced_indexes_;
};

TEST_F(WalTest, KeepsSyncedRecordsThroughPowerLoss) {
  for (int round = 0; round < 40; ++round) {
    start_process();
    for (const LogIndex index : synced_indexes_) ASSERT_TRUE(locations_.contains(index)) << index;
    ASSERT_FALSE(wal_->has_corruption_after({start_count_ - 1}, {}));
    for (int count = 0; count < 8; ++count) {
      append_record();
      simulator_.run_for(300us);
    }
    machine_.cut_power();
  }
  EXPECT_GT(synced_indexes_.size(), 100);
}

TEST_F(WalTest, BatchStartsAtTheEarliestDeadlineOfItsRecords) {
  start_process();
  for (const Duration delay : {100ms, 1000ms}) {
    append_record();
    wal_->set_max_batch_delay(delay);
  }
  simulator_.run_for(99ms);
  EXPECT_THAT(synced_indexes_, ElementsAre());
  simulator_.run_for(10ms);
  EXPECT_THAT(synced_indexes_, ElementsAre(1, 2));

  for (const Duration delay : {1000ms, 0ms}) {
    append_record();
    wal_->set_max_batch_delay(delay);
    simulator_.run_for(10ms);
  }
  EXPECT_THAT(synced_indexes_, ElementsAre(1, 2, 3, 4));
  append_record();
  simulator_.run_for(10ms);
  EXPECT_EQ(synced_indexes_.size(), 5);
}

TEST_F(WalTest, RecoveredRecordsAreDurable) {
  for (int round = 0; round < 40; ++round) {
    start_process();
    append_record();
    simulator_.run_for(50us);
    machine_.kill_processes();
    start_process();
    const size_t recovered_count = locations_.size();
    machine_.cut_power();
    start_process();
    ASSERT_EQ(locations_.size(), recovered_count);
    machine_.kill_processes();
  }
}

TEST_F(WalTest, ACopyOfTheFilesIsWholeOnlyAfterAStop) {
  for (const auto& [is_stopped, is_disk_full] : {std::pair(true, false), {false, false}, {true, true}}) {
    SimulatedDisk& disk = machine_.get_disk();
    start_process();
    append_record();
    simulator_.run_for(1s);
    if (is_disk_full) disk.get_faults().capacity_bytes = disk.get_used_bytes();
    append_record();
    simulator_.run_for(is_disk_full ? 1s : 0s);
    if (is_stopped) wal_->stop_writing([] {});
    append_record();
    simulator_.run_for(1s);
    machine_.cut_power();
    disk.get_faults() = {};
    DiskImage image = disk.take_snapshot();
    image.birth_times.clear();
    disk.restore_snapshot(image);
    start_process();
    EXPECT_EQ(wal_->get_progress().covers_incarnation({start_count_ - 1}), is_stopped);
    EXPECT_EQ(synced_indexes_.back() < last_index_, is_stopped);
    EXPECT_TRUE(locations_.contains(wal_->get_progress().get_log_end({1}, {1})));
    machine_.kill_processes();
  }
}

TEST_F(WalTest, RecoversOnlyWhatTheDiskHoldsAfterAFailedSync) {
  start_process();
  append_record();
  simulator_.run_for(1s);
  machine_.get_disk().get_faults().sync_error_probability = 1;
  append_record();
  simulator_.run_for(1s);
  ASSERT_TRUE(process_->get_termination_error());
  machine_.get_disk().get_faults() = {};
  start_process();
  EXPECT_THAT(locations_, ElementsAre(testing::Key(1)));
}

TEST_F(WalTest, ProgressNamesEverySyncedRecordAndOnlyDurableOnes) {
  for (int round = 0; round < 200; ++round) {
    const bool loses_power = round % 2 == 0;
    start_process();
    last_index_ = locations_.empty() ? 0 : locations_.rbegin()->first;
    synced_indexes_.clear();
    for (int count = 0; count < 8; ++count) {
      append_record();
      simulator_.run_for(simulator_.get_random().draw_choice<Duration>({300us, 300us, 50ms}));
    }
    loses_power ? machine_.cut_power() : machine_.kill_processes();
    start_process();
    const LogIndex log_end = wal_->get_progress().get_log_end({1}, {1});
    ASSERT_TRUE(log_end == 0 || locations_.contains(log_end));
    ASSERT_TRUE(synced_indexes_.empty() || log_end >= synced_indexes_.back());
    ASSERT_TRUE(wal_->get_progress().covers_incarnation({start_count_ - 1}));
    machine_.kill_processes();
  }
}

TEST_F(WalTest, RecoveryAddsPipelinedRecordsToALaggingProgressFile) {
  start_process();
  const std::string initial_progress = machine_.get_disk().find_file("/data/wal_progress")->get_content();
  // The epoch has base_index=100, and the record with index=106 is torn.
  for (LogIndex index = 101; index <= 107; ++index) {
    WalRecord record = make_record(index, "");
    record.commit_index = index >= 104 ? 101 : 0;
    locations_[index] = wal_->append_record(record, {});
  }
  simulator_.run_for(1s);
  machine_.cut_power();
  auto snapshot = machine_.get_disk().take_snapshot();
  snapshot.files["/data/wal_progress"] = initial_progress;
  snapshot.files[locations_.at(106).file->path][locations_.at(106).payload_offset - 1] ^= 1;
  machine_.get_disk().restore_snapshot(snapshot);
  start_process();
  EXPECT_EQ(wal_->get_progress().get_log_end({1}, {1}), 105);
}

TEST_F(WalTest, RecoveryAddsTheFirstRecordsOfAnEpochUnlessTheyFollowATornOne) {
  for (const auto& [torn_index, expected_log_end] : {std::pair(0U, 103U), {103U, 102U}, {102U, 101U}, {101U, 0U}}) {
    start_process();
    const Epoch epoch{start_count_};
    const std::string initial_progress = machine_.get_disk().find_file("/data/wal_progress")->get_content();
    for (LogIndex index = 101; index <= 103; ++index) {
      WalRecord record = make_record(index, "");  // No record has a commit index.
      record.epoch = epoch;
      locations_[index] = wal_->append_record(record, {});
    }
    simulator_.run_for(1s);
    machine_.cut_power();
    auto snapshot = machine_.get_disk().take_snapshot();
    snapshot.files["/data/wal_progress"] = initial_progress;
    if (torn_index != 0)
      snapshot.files[locations_.at(torn_index).file->path][locations_.at(torn_index).payload_offset - 1] ^= 1;
    machine_.get_disk().restore_snapshot(snapshot);
    start_process();
    EXPECT_EQ(wal_->get_progress().get_log_end({1}, epoch), expected_log_end) << torn_index;
    machine_.cut_power();
  }
}

TEST_F(WalTest, ProgressCoversEveryIncarnationOfACrashLoop) {
  for (int round = 0; round < 300; ++round) {
    start_process();
    round % 3 == 0 ? machine_.kill_processes() : machine_.cut_power();
    machine_.get_disk().get_faults().capacity_bytes = round / 100 == 1 ? 100 : kGiB;
  }
  start_process();
  for (uint64_t start = 1; start <= start_count_; ++start)
    ASSERT_TRUE(wal_->get_progress().covers_incarnation({start})) << start;
  EXPECT_FALSE(wal_->get_progress().covers_incarnation({start_count_ + 1}));
}

TEST_F(WalTest, ProgressWithoutAnIntactSlotCoversNoEarlierIncarnation) {
  for (int round = 0; round < 6; ++round) {
    start_process();
    EXPECT_EQ(wal_->get_progress().covers_incarnation({1}), round <= 3) << round;
    machine_.kill_processes();
    for (uint64_t slot = 0; slot < 3 && round == 3; ++slot)
      machine_.get_disk().find_file("/data/wal_progress")->flip_bit(8 * slot * 64 * kKiB);
  }
}

TEST_F(WalTest, RecyclesOnlyUnreferencedFiles) {
  start_process();
  for (int count = 0; count < 9; ++count) append_record();
  simulator_.run_for(1s);
  std::erase_if(locations_, [](const auto& entry) { return entry.first != 2; });
  wal_->collect_unreferenced_files();
  simulator_.run_for(1s);
  for (int count = 0; count < 4; ++count) append_record();
  simulator_.run_for(1s);
  EXPECT_TRUE(locations_.at(13).file->is_recycled);
  machine_.kill_processes();
  start_process();
  using testing::Key;
  EXPECT_THAT(locations_, ElementsAre(Key(1), Key(2), Key(3), Key(4), Key(9), Key(10), Key(11), Key(12), Key(13)));
}

TEST_F(WalTest, WritesTheNextFileInAdvanceIfNoneCanBeRecycled) {
  file_bytes_ = 40'000;
  start_process();
  for (int count = 0; count < 100; ++count) {
    append_record();
    simulator_.run_for(50ms);
    wal_->collect_unreferenced_files();
  }
  EXPECT_FALSE(locations_.at(1).file->is_recycled);
  EXPECT_TRUE(locations_.at(50).file->is_recycled);
  EXPECT_TRUE(locations_.at(100).file->is_recycled);
  machine_.cut_power();
  start_process();
  EXPECT_EQ(locations_.size(), 100);
  EXPECT_FALSE(wal_->has_corruption_after({1}, {}));
}

TEST_F(WalTest, ErasesUnreferencedRecordsAtAnyAppendRate) {
  const auto has_deleted_payload = [&] {
    return std::ranges::any_of(machine_.get_disk().take_snapshot().files, [](const auto& file) {
      return file.second.find(std::string(16, 'd')) != std::string::npos;
    });
  };
  const auto run_seconds = [&](int second_count, double append_probability, char payload_byte) {
    for (int step = 0; step < 10 * second_count; ++step) {
      if (simulator_.get_random().draw_bool(append_probability)) append_record(payload_byte);
      simulator_.run_for(100ms);
      locations_.clear();
      wal_->collect_unreferenced_files();
    }
  };
  file_bytes_ = 40'000;
  start_process();
  for (const bool restarts : {false, true}) {
    for (const double append_probability : {0.0, 0.02, 1.0}) {
      run_seconds(20, 1, 'd');
      ASSERT_TRUE(has_deleted_payload());
      if (restarts) {
        machine_.cut_power();
        start_process();
      }
      run_seconds(3 * 30 + 2 * 15, append_probability, 'x');
      EXPECT_FALSE(has_deleted_payload()) << restarts << " " << append_probability;
    }
  }
}

TEST_F(WalTest, LocatesCorruptionAtTheEndOfAFullFile) {
  start_process();
  for (int count = 0; count < 5; ++count) append_record();
  simulator_.run_for(1s);
  ASSERT_NE(locations_.at(4).file, locations_.at(5).file);
  machine_.kill_processes();
  machine_.get_disk().find_file(locations_.at(4).file->path)->flip_bit(8 * locations_.at(4).payload_offset);
  start_process();
  EXPECT_TRUE(wal_->has_corruption_after({1}, locations_.at(3)));
  EXPECT_FALSE(wal_->has_corruption_after({1}, locations_.at(5)));
  EXPECT_FALSE(wal_->has_corruption_after({2}, {}));
}

TEST_F(WalTest, WaitsForSpaceOnFullDisk) {
  start_process();
  machine_.get_disk().get_faults().capacity_bytes = 100;
  append_record();
  simulator_.run_for(1s);
  EXPECT_THAT(synced_indexes_, ElementsAre());
  EXPECT_GT(wal_->get_sync_delay(), 900ms);
  machine_.get_disk().get_faults().capacity_bytes = kGiB;
  simulator_.run_for(1s);
  EXPECT_THAT(synced_indexes_, ElementsAre(1));
}

TEST_F(WalTest, TerminatesProcessOnIoError) {
  start_process();
  machine_.get_disk().get_faults().error_probability = 1;
  append_record();
  simulator_.run_for(1s);
  EXPECT_TRUE(process_->get_termination_error());
  EXPECT_THAT(synced_indexes_, ElementsAre());
}

}  // namespace
}  // namespace storylog
