// Two mergers share a directory, and one of them sees it through a cache of failed lookups, or with I/O errors.
#include <set>

#include "runtime/linux/linux_file_system.h"
#include "storage/object_store/directory_object_store.h"
#include "unit/object_store/store_fixture.h"

namespace storylog {
namespace {

using enum ErrorCode;
using std::filesystem::path;

// Remembers the first missing component of each path that it looks up.
class CachingFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const std::string& file, OpenMode mode) override {
    if (is_cached_as_absent(file)) return Error{kNotFound, "cached"};
    return base_.open_file(file, mode);
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    if (is_cached_as_absent(directory)) return Error{kNotFound, "cached"};
    if (directory == unreadable_directory) return Error{kUnavailable, "injected I/O error"};
    if (revalidates_on_listing)
      std::erase_if(absent_paths, [&](const path& entry) { return entry.parent_path() == directory; });
    return base_.list_directory(directory);
  }

  Result<void> rename_file(const std::string& source, const std::string& target) override {
    return base_.rename_file(source, target);
  }
  Result<void> remove_file(const std::string& file) override { return base_.remove_file(file); }
  Result<void> create_directories(const std::string& directory) override { return base_.create_directories(directory); }
  Result<void> sync_directory(const std::string& directory) override { return base_.sync_directory(directory); }
  Result<DiskSpace> get_disk_space(const std::string& directory) override { return base_.get_disk_space(directory); }

  std::set<path> absent_paths;
  path unreadable_directory;           // It can be opened, but not listed.
  bool revalidates_on_listing = true;  // As NFS does. FUSE only lets entries expire.

 private:
  bool is_cached_as_absent(const path& full_path) {
    path prefix;
    for (const path& component : full_path) {
      if (!std::filesystem::exists(prefix /= component)) absent_paths.insert(prefix);
      if (absent_paths.contains(prefix)) return true;
    }
    return false;
  }

  LinuxFileSystem base_;
};

class NegativeCacheTest : public StoreFixture {
 protected:
  // Afterwards the reader has cached the absence of an object, of a directory and of a parent directory.
  void SetUp() override {
    const auto writer = create_directory_object_store(runtime_.get_file_system(), directory_, 1);
    ASSERT_TRUE(writer->put_object("a/old", "x"));
    for (const char* key : keys_) ASSERT_THAT(reader_->read_object(key, 0, 1), FailsWith(kNotFound, ""));
    for (const char* key : keys_) ASSERT_TRUE(writer->put_object(key, "x"));
    cache_.absent_paths = {directory_ / "a/new", directory_ / "a/b", directory_ / "c"};
  }

  const std::vector<const char*> keys_ = {"a/new", "a/b/new", "c/d/new"};
  CachingFileSystem cache_;
  const std::unique_ptr<ObjectStore> reader_ = create_directory_object_store(cache_, directory_, 2);
};

TEST_F(NegativeCacheTest, ReadFindsAnObjectWhoseAbsenceWasCached) {
  const std::set<path> absent_paths = cache_.absent_paths;
  for (const char* key : keys_) {
    cache_.absent_paths = absent_paths;
    EXPECT_TRUE(reader_->read_object(key, 0, 1)) << key;
  }
}

TEST_F(NegativeCacheTest, ListingFindsADirectoryWhoseAbsenceWasCached) {
  EXPECT_THAT(*reader_->list_objects("c/d/"), testing::ElementsAre(testing::FieldsAre("c/d/new", 1)));
  EXPECT_THAT(*reader_->list_objects("a/b/"), testing::ElementsAre(testing::FieldsAre("a/b/new", 1)));
}

TEST_F(NegativeCacheTest, EntryThatOnlyExpiresIsUnavailableUntilThen) {
  cache_.revalidates_on_listing = false;
  for (const char* key : keys_) EXPECT_THAT(reader_->read_object(key, 0, 1), FailsWith(kUnavailable, "cached")) << key;
  for (const char* prefix : {"a/", "c/d/"})
    EXPECT_THAT(reader_->list_objects(prefix), FailsWith(kUnavailable, "cached"));
  cache_.absent_paths.clear();
  for (const char* key : keys_) EXPECT_TRUE(reader_->read_object(key, 0, 1)) << key;
}

using UnreadableDirectoryTest = NegativeCacheTest;

TEST_F(UnreadableDirectoryTest, ListingFailsInsteadOfOmittingItsObjects) {
  cache_.absent_paths.clear();
  cache_.unreadable_directory = directory_ / "c/d";
  for (const char* start_after : {"", "c/d", "c/d/earlier"})
    EXPECT_THAT(reader_->list_range("c/", start_after, 10), FailsWith(kUnavailable, "I/O error")) << start_after;
  EXPECT_THAT(reader_->list_tree("c/"), FailsWith(kUnavailable, "I/O error"));
  EXPECT_THAT(*reader_->list_subdirectories("c/"), testing::ElementsAre("d"));
}

}  // namespace
}  // namespace storylog
