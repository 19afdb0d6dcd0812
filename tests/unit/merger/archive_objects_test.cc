#include "merger/files/archive_objects.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "support/rewritten_objects.h"

namespace storylog {
namespace {

// Starts with an original object whose entries are "aaaa", "bbbb" and "cccc".
class ArchiveObjects : public testing::Test {
 protected:
  static constexpr SegmentFileId kFile{7};

  ArchiveObjects() {
    SegmentFileDraft draft;
    for (const char* bytes : {"aaaa", "bbbb", "cccc"}) draft.add_segment({.bytes = bytes});
    draft.finish_content();
    assign_location(draft.table, kFile, {});
    entries_ = draft.table.entries;
    store_.get_objects()[make_archive_key(kFile)] = draft.content + encode_file_trailer(draft.table);
  }

  std::vector<ArchiveObject> list_objects() {
    const std::vector<ArchiveObject> listed = *list_archive_directory(store_, kFile.value);
    EXPECT_EQ(listed.size(), 1);
    return *resolve_archive_object(store_, listed.at(0));
  }

  Result<void> replace_object(const ArchiveObject& object, const std::vector<SegmentFileEntry>& kept_entries) {
    const Result<ArchiveObject> successor = rewrite_archive_object(store_, object, kept_entries, ++upload_id_);
    return successor ? finish_rewrite(store_, object, *successor) : successor.error();
  }

  Result<std::string> read_ranges(const std::vector<ByteRange>& ranges) {
    return read_archived_ranges(store_, kFile, ranges, location_);
  }

  Simulator simulator_;
  SimulatedObjectStore& store_ = simulator_.get_object_store();
  std::vector<SegmentFileEntry> entries_;
  RewrittenFilePointer location_;
  uint64_t upload_id_ = 0;
};

TEST_F(ArchiveObjects, ListsARewrittenFileWhoseRedirectIsLost) {
  ASSERT_TRUE(replace_object(list_objects().at(0), {entries_[1]}));
  ASSERT_EQ(store_.get_objects().erase(make_archive_key(kFile) + ".redirect"), 1);
  ASSERT_EQ(list_archive_tree(store_)->size(), 1);
  EXPECT_EQ(read_object_table(store_, list_objects().at(0))->entries.size(), 1);
}

TEST_F(ArchiveObjects, OriginalOffsetsSurviveRepeatedRewrites) {
  ASSERT_TRUE(replace_object(list_objects().at(0), {entries_[1], entries_[2]}));
  EXPECT_EQ(*read_ranges({{6, 2}, {8, 1}}), "bbc");
  ASSERT_TRUE(replace_object(list_objects().at(0), {entries_[2]}));
  EXPECT_EQ(*read_ranges({{8, 4}}), "cccc");
  EXPECT_EQ(read_ranges({{4, 4}}).error().code, ErrorCode::kDataLoss);
}

TEST_F(ArchiveObjects, DeletingTheLastObjectRemovesItsRedirect) {
  ASSERT_TRUE(replace_object(list_objects().at(0), {entries_[1]}));
  ASSERT_TRUE(store_.delete_object(list_objects().at(0).key));
  EXPECT_TRUE(list_objects().empty());
  EXPECT_TRUE(store_.get_objects().empty());
  EXPECT_EQ(read_ranges({{4, 4}}).error().code, ErrorCode::kDataLoss);
}

TEST_F(ArchiveObjects, VerifiesTheObjectThatReadersUse) {
  const ArchiveObject original = list_objects().at(0);
  const ArchiveObject older = *rewrite_archive_object(store_, original, {entries_[1], entries_[2]}, 1);
  const ArchiveObject newer = *rewrite_archive_object(store_, original, {entries_[2]}, 2);
  const auto verify_file = [&] { return verify_archived_file(store_, original.file, original.size_bytes); };
  EXPECT_EQ(verify_file()->successor_key, "");
  store_.get_objects().erase(original.key);
  EXPECT_EQ(verify_file()->successor_key, older.key);
  std::string& older_content = store_.get_objects().at(older.key);
  older_content.assign(older_content.size(), '\0');
  EXPECT_EQ(verify_file()->successor_key, newer.key);
  EXPECT_EQ(*read_ranges({{8, 4}}), "cccc");
  store_.get_objects().erase(newer.key);
  EXPECT_EQ(verify_file().error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(read_ranges({{8, 4}}).error().code, ErrorCode::kDataLoss);
  store_.set_error_probability(1);
  EXPECT_EQ(verify_file().error().code, ErrorCode::kUnavailable);
}

// A restored backup can have a successor from an abandoned history, in which other stories were deleted.
TEST_F(ArchiveObjects, ReadsAnEntryThatTheLargestSuccessorLacks) {
  const ArchiveObject original = list_objects().at(0);
  ASSERT_TRUE(rewrite_archive_object(store_, original, {entries_[1], entries_[2]}, ++upload_id_));
  ASSERT_TRUE(replace_object(original, {entries_[0]}));
  const Result<std::string> bytes = read_ranges({{0, 1}, {2, 2}});
  ASSERT_TRUE(bytes) << bytes.error().message;
  EXPECT_EQ(*bytes, "aaa");
}

TEST_F(ArchiveObjects, ReadsAnEntryThatTheCachedAndDeletedSuccessorLacks) {
  const ArchiveObject original = list_objects().at(0);
  const ArchiveObject abandoned = *rewrite_archive_object(store_, original, {entries_[1], entries_[2]}, ++upload_id_);
  ASSERT_TRUE(replace_object(original, {entries_[0]}));
  ASSERT_TRUE(read_ranges({{8, 4}}));
  ASSERT_TRUE(store_.delete_object(abandoned.key));
  const Result<std::string> bytes = read_ranges({{0, 4}});
  ASSERT_TRUE(bytes) << bytes.error().message;
  EXPECT_EQ(*bytes, "aaaa");
}

}  // namespace
}  // namespace storylog
