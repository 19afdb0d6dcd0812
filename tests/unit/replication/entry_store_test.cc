// The replacement of committed entries by their compacted forms.
#include "replication/log/entry_store.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include "core/hash.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;

class EntryStoreTest : public testing::Test {
 protected:
  EntryStoreTest() {
    start_process();
    store_->add_entry(Epoch(), {.index = 1, .content = {SharedBytes(std::string("publishedopen")), true}});
    store_->add_entry(Epoch(), {.index = 2, .content = {SharedBytes(std::string("second")), true}});
    simulator_.run_for(1s);
  }

  void start_process() {
    process_ = &machine_.start_process();
    wal_ = &process_->emplace<Wal>(*process_, "/data/wal", ClusterId{7}, IncarnationId{++start_count_}, kMiB, 1s);
    auto& readers = process_->emplace<std::unique_ptr<WorkerPool>>(process_->create_worker_pool("readers", 1));
    store_ = &process_->emplace<EntryStore>(PartitionId{1}, *wal_, process_->emplace<EntryCache>(kMiB), *readers);
    wal_->recover_records(std::bind_front(&EntryStore::recover_record, store_), [] {});
    simulator_.run_for(1s);
  }

  Result<void> replace_entry(LogIndex index, const std::string& payload) {
    std::optional<Result<void>> result;
    store_->replace_entries({{.index = index, .content = {SharedBytes(std::string(payload)), true}}},
                            [&](Result<void> replaced) { result = std::move(replaced); });
    simulator_.run_until([&] { return result.has_value(); });
    for (int round = 0; round < 20; ++round, simulator_.run_for(1s)) wal_->collect_unreferenced_files();
    return result.value();
  }

  Result<std::string> read_range(uint32_t offset, std::string_view expected) {
    std::optional<Result<std::string>> result;
    store_->read_payload_ranges({{1, offset, static_cast<uint32_t>(expected.size()), compute_hash32(expected)}},
                                [&](Result<std::string> bytes) { result = std::move(bytes); });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  std::vector<std::string> recover_payloads() {
    machine_.cut_power();
    start_process();
    std::optional<std::vector<std::string>> payloads;
    store_->read_entries(Epoch(), store_->get_trim_index(), kMaxLogIndex, [&](Result<std::vector<LogEntry>> entries) {
      payloads.emplace();
      for (const LogEntry& entry : *entries) payloads->emplace_back(entry.content.payload.view());
    });
    simulator_.run_until([&] { return payloads.has_value(); });
    return payloads.value();
  }

  Simulator simulator_;
  SimulatedMachine& machine_ = simulator_.get_machine("keeper");
  SimulatedProcess* process_ = nullptr;
  Wal* wal_ = nullptr;
  EntryStore* store_ = nullptr;
  uint64_t start_count_ = 0;
};

// A lagging replica repairs its copy from a peer that has compacted the entry.
TEST_F(EntryStoreTest, ErasedRangeOfACachedCopyIsUnavailable) {
  store_->add_entry(Epoch(), {.index = 1, .content = {SharedBytes(std::string(9, '\0') + "open")}});
  EXPECT_FALSE(store_->find_cached_payload_ranges({{1, 0, 9, compute_hash32("published")}}));
  EXPECT_EQ(read_range(0, "published").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(*read_range(9, "open"), "open");
}

TEST_F(EntryStoreTest, RangeBeyondAShorterCopyIsUnavailable) {
  ASSERT_TRUE(replace_entry(1, "stub"));
  EXPECT_EQ(read_range(9, "open").error().code, ErrorCode::kUnavailable);
}

TEST_F(EntryStoreTest, CompactedFileTakesOverTheTrimRecord) {
  store_->trim_entries(2);
  simulator_.run_for(1s);
  ASSERT_TRUE(store_->has_trim_record_in_shared_file());
  ASSERT_TRUE(replace_entry(2, "copy"));
  EXPECT_FALSE(store_->has_trim_record_in_shared_file());
  EXPECT_THAT(recover_payloads(), ElementsAre("copy"));
  EXPECT_EQ(store_->get_trim_index(), 2);
}

// One unpublished event keeps all later entries.
TEST_F(EntryStoreTest, EmptyEntriesTakeUnder32BytesOfMemoryEach) {
  constexpr size_t kEntryCount = 100'000;
  const size_t initial_bytes = ::mallinfo2().uordblks;
  for (LogIndex index = 3; index < 3 + kEntryCount; ++index) store_->recover_record({.index = index}, {}, "");
  const size_t entry_bytes = (::mallinfo2().uordblks - initial_bytes) / kEntryCount;
  if (entry_bytes == 0) GTEST_SKIP() << "a sanitizer has replaced the allocator";
  EXPECT_LT(entry_bytes, 32);
}

TEST_F(EntryStoreTest, EvictedEntriesKeepTheirRecordsAndShrinkTheCache) {
  constexpr LogIndex kEndIndex = 30'000;
  constexpr Epoch kEpoch{1};
  const auto count_cached_entries = [&](LogIndex end_index) {
    size_t entry_count = 0;
    while (store_->find_cached_entries(Epoch(), end_index - entry_count - 1, end_index - 1)) ++entry_count;
    return entry_count;
  };
  size_t initial_cached_count = 0;
  for (LogIndex index = 3; index < kEndIndex; ++index) {
    store_->add_entry(kEpoch,
                      {index, Timestamp(Duration(index)), {SharedBytes(std::to_string(index)), index % 7 == 0}});
    store_->commit_entries(kEpoch, index);
    if (index % 100 == 99) simulator_.run_for(100ms);
    if (index == 999) initial_cached_count = count_cached_entries(index + 1);
  }
  EXPECT_LT(count_cached_entries(kEndIndex), initial_cached_count / 2);
  EXPECT_EQ(store_->find_first_missing(), kEndIndex);
  EXPECT_EQ(store_->get_recorded_commit_index(3), 0);
  EXPECT_EQ(store_->get_recorded_commit_index(1000), 999);
  ASSERT_TRUE(replace_entry(1030, "1030"));
  store_->trim_entries(1001);
  EXPECT_FALSE(store_->find_clock(1000));
  std::optional<std::vector<LogEntry>> entries;
  store_->read_entries(Epoch(), 1001, 1029, [&](Result<std::vector<LogEntry>> read) { entries = *read; });
  ASSERT_TRUE(simulator_.run_until([&] { return entries.has_value(); }));
  ASSERT_EQ(entries->size(), 29);
  for (const LogEntry& entry : *entries) {
    EXPECT_EQ(entry.clock, Timestamp(Duration(entry.index)));
    EXPECT_EQ(entry.content.payload.view(), std::to_string(entry.index));
    EXPECT_EQ(entry.content.is_snapshot, entry.index % 7 == 0);
  }
  store_->trim_entries(kEndIndex - 1);
  EXPECT_EQ(store_->get_committed_bytes(), kWalRecordHeaderBytes + 5);
}

TEST_F(EntryStoreTest, FullDiskKeepsTheOriginals) {
  machine_.get_disk().get_faults().capacity_bytes = machine_.get_disk().get_used_bytes();
  EXPECT_FALSE(replace_entry(1, "stub"));
  machine_.get_disk().get_faults() = {};
  EXPECT_EQ(*read_range(9, "open"), "open");
  EXPECT_THAT(recover_payloads(), ElementsAre("publishedopen", "second"));
}

}  // namespace
}  // namespace storylog
