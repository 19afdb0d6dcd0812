#include "merger/files/file_summary.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "support/rewritten_objects.h"

namespace storylog {
namespace {

// Calls `on_next_read` once, after the next read.
class InterruptedStore final : public ObjectStore {
 public:
  explicit InterruptedStore(ObjectStore& store) : store_(store) {}

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    Result<std::string> bytes = store_.read_object(key, offset, size_bytes);
    if (on_next_read) std::exchange(on_next_read, nullptr)();
    return bytes;
  }
  Result<void> put_object(const std::string& key, std::string_view content) override {
    return store_.put_object(key, content);
  }
  Result<void> delete_object(const std::string& key) override { return store_.delete_object(key); }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix);
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return store_.list_tree(prefix); }

  std::function<void()> on_next_read;

 private:
  ObjectStore& store_;
};

// Starts with a file of three manifests, which was rewritten without the first.
class FileSummaryTest : public testing::Test {
 protected:
  static constexpr SegmentFileId kFile{7};

  FileSummaryTest() {
    for (uint64_t id = 1; id <= 3; ++id) original_.add_manifest({{id}, {{.end = make_timestamp(100)}}});
    original_.finish_content();
    assign_location(original_.table, kFile, {});
    const std::string key = make_archive_key(kFile);
    const size_t size_bytes =
        (store_.get_objects()[key] = original_.content + encode_file_trailer(original_.table)).size();
    rewritten_ = *rewrite_archive_object(store_, {kFile, key, size_bytes}, {entries_[1], entries_[2]}, 1);
    store_.get_objects().erase(key);
  }

  void write_summary(bool is_rewritten) {
    const SegmentFileDraft file = is_rewritten ? *read_verified_object(store_, rewritten_) : original_;
    ASSERT_TRUE(write_file_summary(store_, file.table, file.content));
  }

  Simulator simulator_;
  SimulatedObjectStore& store_ = simulator_.get_object_store();
  SegmentFileDraft original_;
  const std::vector<SegmentFileEntry>& entries_ = original_.table.entries;
  ArchiveObject rewritten_;
};

TEST_F(FileSummaryTest, ReadsASummaryThatIsReplacedBetweenItsTwoRanges) {
  for (const bool is_rewritten : {false, true}) {
    write_summary(!is_rewritten);
    InterruptedStore store(store_);
    store.on_next_read = [&] { write_summary(is_rewritten); };
    const Result<FileSummary> summary = read_file_summary(store, kFile);
    ASSERT_TRUE(summary) << summary.error().message;
    EXPECT_EQ(summary->entries.size(), is_rewritten ? 2 : 3);
  }
}

TEST_F(FileSummaryTest, KeepsThePagesOfAnObjectThatWasRestoredWithoutItsExpiredPages) {
  const ByteRange last_range = entries_[2].extent.bytes;
  const std::string last_page = original_.content.substr(last_range.offset);
  write_summary(true);
  ASSERT_TRUE(store_.delete_object(rewritten_.key));
  ASSERT_TRUE(restore_manifest_object(store_, {.file = kFile}));
  const ArchiveObject restored = list_archive_directory(store_, kFile.value)->at(0);

  ASSERT_TRUE(store_.delete_object(make_summary_key(kFile)));
  ASSERT_TRUE(restore_file_summary(store_, restored));
  EXPECT_EQ(*read_summarized_manifest(store_, entries_[2].extent), last_page);

  ASSERT_TRUE(finish_rewrite(store_, restored, *rewrite_archive_object(store_, restored, {entries_[2]}, 2)));
  RewrittenFilePointer location;
  EXPECT_EQ(*read_archived_ranges(store_, kFile, {last_range}, location), last_page);
}

TEST_F(FileSummaryTest, PadsNoObjectUpToAnImpossibleOffset) {
  original_.table.entries.back().extent.bytes.offset = uint64_t{1} << 62;
  write_summary(false);
  EXPECT_EQ(restore_manifest_object(store_, {.file = kFile}).error().code, ErrorCode::kDataLoss);
  EXPECT_FALSE(store_.get_objects().contains(make_archive_key(kFile)));
}

TEST_F(FileSummaryTest, ReportsADamagedSummaryAsDataLoss) {
  write_summary(false);
  store_.get_objects().at(make_summary_key(kFile)).back() ^= 1;
  EXPECT_EQ(read_file_summary(store_, kFile).error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace storylog
