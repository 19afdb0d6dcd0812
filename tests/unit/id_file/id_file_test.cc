#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "storage/id_file/id_file_directory.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

IdKey make_key(int64_t number) { return compute_hash64(view_bytes(number)); }

TEST(IdSection, OmitsGeneratedIdsThatImplyTheirTimestamp) {
  const Timestamp time = make_timestamp(1) + 1h;
  const std::string id = format_generated_id({time, WriterId{1}, 1});
  const auto count_locations = [](const EventView& event) {
    return build_id_section({&event, 1}).size() / sizeof(IdLocation);
  };
  EXPECT_EQ(count_locations({time - kMaxIdLead, id}), 0);
  EXPECT_EQ(count_locations({time + kMaxIdLag - 1ns, id}), 0);
  EXPECT_EQ(count_locations({time - kMaxIdLead - 1ns, id}), 1);
  EXPECT_EQ(count_locations({time + kMaxIdLag, id}), 1);
  EXPECT_EQ(count_locations({time, "chosen"}), 1);
}

TEST(IdSection, DecodesAMixtureOfBothVersions) {
  const EventView event{make_timestamp(7), "chosen", "kind", "run", "payload"};
  const IdFingerprint fingerprint = compute_id_fingerprint(event.operation_id);
  const std::array<uint64_t, 2> version_1 = {fingerprint.high >> 48 << 48 | fingerprint.low << 16 >> 16, 7};
  const std::string version_2 = build_id_section({&event, 1});
  std::vector<IdLocation> locations;
  decode_id_sections(version_2 + std::string(view_bytes(version_1)) + version_2, locations);
  const IdLocation confirmed = make_id_location({fingerprint, event.timestamp, compute_content_checksum(event)});
  ASSERT_THAT(locations, ElementsAre(confirmed, IdLocation{confirmed.key, event.timestamp}, confirmed));
  EXPECT_EQ(confirmed.get_fingerprint(), fingerprint);
  EXPECT_TRUE(confirmed.is_confirmed());
  EXPECT_FALSE(locations[1].is_confirmed());
}

// The story has one indexed event at every nanosecond.
class IdFileTest : public testing::Test {
 protected:
  static IdFileDirectory::Draft make_draft(int64_t start, int64_t end, IdKey (*get_key)(int64_t) = make_key) {
    const auto locations = std::make_shared<std::vector<IdLocation>>();
    for (int64_t time = start; time < end; ++time) locations->push_back({get_key(time), make_timestamp(time)});
    return {{StoryId{5}}, {make_timestamp(start), make_timestamp(end)}, make_key(end), {}, {locations}};
  }

  IdFilePointer write_file(const IdFileDirectory::Draft& draft) { return *directory_.write_file(draft, 0); }

  std::vector<IdLocation> find_key(const IdFile& id_file, IdKey key) {
    std::vector<IdLocation> matches;
    EXPECT_TRUE(directory_.find_keys(id_file, {&key, 1}, matches));
    return matches;
  }

  Simulator simulator_;
  FileSystem& file_system_ = simulator_.start_process("merger").get_file_system();
  IdFileDirectory directory_{file_system_, "/data"};
};

TEST_F(IdFileTest, CompactionKeepsEachUnexpiredIdOnce) {
  constexpr int64_t kEnd = 300'000;
  const IdFilePointer id_file =
      write_file({.range = {make_timestamp(1000), make_timestamp(kEnd)},
                  .id_files = {write_file(make_draft(0, 200'000)), write_file(make_draft(150'000, kEnd - 10)),
                               write_file(make_draft(kEnd - 10, kEnd))}});
  EXPECT_EQ(id_file->id_count, kEnd - 1000);
  EXPECT_THAT(find_key(*id_file, make_key(999)), IsEmpty());
  for (int64_t time = 1000; time < kEnd; time += 7)
    ASSERT_THAT(find_key(*id_file, make_key(time)), ElementsAre(IdLocation{make_key(time), make_timestamp(time)}));
}

TEST_F(IdFileTest, FindsManyKeysInOnePass) {
  std::vector<IdKey> keys;
  for (int64_t time = 0; time < 20'000; ++time) keys.push_back(make_key(time));
  std::ranges::sort(keys);
  std::vector<IdLocation> matches;
  ASSERT_TRUE(directory_.find_keys(*write_file(make_draft(0, 10'000)), keys, matches));
  EXPECT_EQ(matches.size(), 10'000);
}

TEST_F(IdFileTest, FindsKeysThatOverflowTheirHomeBlock) {
  const IdFilePointer id_file = write_file(make_draft(0, 3000, [](int64_t time) -> IdKey { return time % 3 - 1; }));
  for (const IdKey key : {IdKey{0}, IdKey{1}, UINT64_MAX}) EXPECT_EQ(find_key(*id_file, key).size(), 1000);
}

TEST_F(IdFileTest, SlicesPartitionTheIds) {
  IdFileDirectory::Draft draft = make_draft(0, 1000);
  uint64_t id_count = 0;
  for (draft.slice.bit_count = 2; draft.slice.is_valid(); ++draft.slice.index) {
    const IdFilePointer id_file = write_file(draft);
    EXPECT_GT(id_file->id_count, 200);
    id_count += id_file->id_count;
  }
  EXPECT_EQ(id_count, 1000);
}

TEST_F(IdFileTest, ABufferedFileServesLikeAWrittenOne) {
  IdFileDirectory::Draft draft = make_draft(400, 1000);
  draft.id_files = {IdFileDirectory::buffer_file(make_draft(0, 500))};
  draft.range.start = make_timestamp(100);
  const IdFilePointer buffered = IdFileDirectory::buffer_file(draft);
  const IdFilePointer written = write_file(draft);
  ASSERT_EQ(buffered->id_count, 900);
  for (int64_t time = 0; time < 1000; ++time)
    ASSERT_EQ(find_key(*buffered, make_key(time)), find_key(*written, make_key(time)));
  EXPECT_EQ(directory_.read_page(*buffered, draft.slice, 0, 100)->location_bytes,
            directory_.read_page(*written, draft.slice, 0, 100)->location_bytes);
  const auto build_filter = [&](const IdFilePointer& id_file) {
    return std::string(view_array<IdFilterBlock>(*directory_.build_filter_part({&id_file, 1}, 4, 0)));
  };
  EXPECT_EQ(build_filter(buffered), build_filter(written));
}

TEST_F(IdFileTest, PagesCopyExactlyOneSlice) {
  IdFileDirectory::Draft draft = make_draft(0, 10'000);
  const IdFilePointer source = write_file(draft);
  draft.slice = {draft.slice.story, 2, 3};
  PendingIdFile file(directory_, draft.slice, draft.range, 1);
  ASSERT_TRUE(file.create_file(source->id_count / 4, 0));
  for (uint64_t block_index = 0; block_index < source->block_count;) {
    const IdFilePage page = *directory_.read_page(*source, draft.slice, block_index, 7);
    ASSERT_TRUE(file.add_page(page.location_bytes));
    block_index = page.next_block_index;
  }
  const IdFilePointer copy = *file.finish_file({});
  const IdFilePointer expected = write_file(draft);
  EXPECT_EQ(copy->id_count, expected->id_count);
  for (int64_t time = 0; time < 10'000; ++time)
    ASSERT_EQ(find_key(*copy, make_key(time)), find_key(*expected, make_key(time)));
}

TEST_F(IdFileTest, RejectsPagesThatAreOutOfOrderOrTruncated) {
  const IdFilePointer source = write_file(make_draft(0, 1000));
  const std::string page = directory_.read_page(*source, source->slice, 0, 2)->location_bytes;
  PendingIdFile file(directory_, source->slice, source->range, 1);
  ASSERT_TRUE(file.create_file(source->id_count, 0));
  EXPECT_FALSE(file.add_page(std::string_view(page).substr(1)));
  ASSERT_TRUE(file.add_page(page));
  EXPECT_FALSE(file.finish_file(file.add_page(page)));
  EXPECT_EQ(file_system_.list_directory("/data/ids-v2")->size(), 1);
}

TEST_F(IdFileTest, FilterHasNoFalseNegativesAndFewFalsePositives) {
  constexpr int kKeyCount = 500'000;
  const std::array id_files = {write_file(make_draft(0, 1000)), write_file(make_draft(1000, kKeyCount))};
  IdFilter filter(count_filter_blocks(kKeyCount));
  while (!filter.is_complete())
    filter.append_part(*directory_.build_filter_part(id_files, filter.get_block_count(), filter.get_part_count()));
  int false_positive_count = 0;
  for (int number = 0; number < kKeyCount; ++number) {
    ASSERT_TRUE(filter.may_contain(IdFilterProbe(make_key(number))));
    if (filter.may_contain(IdFilterProbe(make_key(kKeyCount + number)))) ++false_positive_count;
  }
  EXPECT_LT(false_positive_count, kKeyCount / 8000);
}

TEST_F(IdFileTest, LoadsCompleteFilesAndRemovesOthers) {
  write_file(make_draft(3, 500));
  ASSERT_TRUE(file_system_.open_file("/data/ids-v2/1.tmp", OpenMode::kTruncate));
  const std::vector<IdFilePointer> id_files = directory_.load_files();
  ASSERT_EQ(id_files.size(), 1);
  EXPECT_EQ(id_files[0]->range.start, make_timestamp(3));
  EXPECT_EQ(find_key(*id_files[0], make_key(499)).size(), 1);
  EXPECT_EQ(file_system_.list_directory("/data/ids-v2")->size(), 1);
}

TEST_F(IdFileTest, LargeFilesSurviveAPowerLoss) {
  constexpr int64_t kFileCount = 8;
  constexpr int64_t kIdCount = 70'000;
  for (int64_t index = 0; index < kFileCount; ++index) write_file(make_draft(index * kIdCount, (index + 1) * kIdCount));
  simulator_.get_machine("merger").cut_power();
  const IdFileDirectory directory(simulator_.start_process("merger").get_file_system(), "/data");
  const std::vector<IdFilePointer> id_files = directory.load_files();
  ASSERT_EQ(id_files.size(), kFileCount);
  EXPECT_TRUE(directory.build_filter_part(id_files, 1, 0));
}

TEST_F(IdFileTest, ReportsDamageToSearchesAndCompactions) {
  const IdFilePointer id_file = write_file(make_draft(0, 10));
  const std::string path = "/data/ids-v2/" + file_system_.list_directory("/data/ids-v2")->at(0);
  const std::string zeros(4096, '\0');
  ASSERT_TRUE((*file_system_.open_file(path, OpenMode::kReadWrite))->write(0, std::array{std::string_view(zeros)}));
  std::vector<IdLocation> matches;
  EXPECT_FALSE(directory_.find_keys(*id_file, std::vector{make_key(1)}, matches));
  EXPECT_TRUE(id_file->is_damaged);
  EXPECT_FALSE(directory_.write_file({.range = id_file->range, .id_files = {id_file}}, 0));
  EXPECT_EQ(file_system_.list_directory("/data/ids-v2")->size(), 1);
}

TEST_F(IdFileTest, LeavesTheDiskReserveFree) {
  EXPECT_EQ(directory_.write_file(make_draft(0, 10), 1024 * kGiB).error().code, ErrorCode::kOverloaded);
}

TEST(IdFileCompactionPlan, KeepsIdFileCountAndRewritesLogarithmic) {
  constexpr uint64_t kIdFileIdCount = 100'000;
  constexpr uint64_t kIdFileCount = 10'000;
  std::vector<IdFilePointer> id_files;
  const auto add_file = [&](uint64_t id_count) {
    const auto id_file = std::make_shared<IdFile>();
    id_file->id_count = id_count;
    id_files.push_back(id_file);
  };
  uint64_t rewritten_count = 0;
  for (uint64_t index = 0; index < kIdFileCount; ++index) {
    add_file(kIdFileIdCount);
    uint64_t id_count = 0;
    for (size_t count = plan_id_file_compaction(id_files, 2).size(); count > 0; --count, id_files.pop_back())
      id_count += id_files.back()->id_count;
    if (id_count > 0) add_file(id_count);
    rewritten_count += id_count;
    ASSERT_LE(id_files.size(), 18);
  }
  EXPECT_LE(rewritten_count, 9 * kIdFileCount * kIdFileIdCount);
}

}  // namespace
}  // namespace storylog
