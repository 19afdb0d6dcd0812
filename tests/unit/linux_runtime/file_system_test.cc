#include <gmock/gmock.h>

#include "runtime/files.h"
#include "runtime/linux/linux_file_system.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

struct FileSystemTest : testing::Test {
  LinuxFileSystem file_system;
  TemporaryDirectory directory;
  std::string path = directory.get_path() + "/entry";
};

TEST_F(FileSystemTest, ReplacesAFileInNewDirectories) {
  ASSERT_TRUE(file_system.create_directories(path + "/a/b/"));
  ASSERT_TRUE(write_file_atomically(file_system, path + "/a/file", "longer content"));
  ASSERT_TRUE(write_file_atomically(file_system, path + "/a/file", "short"));
  EXPECT_EQ(*read_file(file_system, path + "/a/file"), "short");
  EXPECT_THAT(*file_system.list_directory(path + "/a"), testing::ElementsAre("b", "file"));
  EXPECT_FALSE(file_system.create_directories(path + "/a/file"));
}

TEST_F(FileSystemTest, WritesMoreBuffersThanOneSystemCallAccepts) {
  const std::vector<std::string_view> buffers(3000, "aa");
  ASSERT_TRUE((*file_system.open_file(path, OpenMode::kReadWrite))->write(1, buffers));
  EXPECT_EQ(*read_file(file_system, path), '\0' + std::string(6000, 'a'));
}

TEST_F(FileSystemTest, PacedWriteStoresEveryPartAtItsOffset) {
  std::string content;
  for (int number = 0; number < 200'000; ++number) content += std::to_string(number);
  ASSERT_TRUE((*file_system.open_file(path, OpenMode::kReadWrite))->write_paced(1, content));
  EXPECT_TRUE(*read_file(file_system, path) == '\0' + content);
}

TEST_F(FileSystemTest, DistinguishesMissingPathsFromShortFiles) {
  EXPECT_EQ(read_file(file_system, path).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(file_system.list_directory(path).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(write_file_atomically(file_system, path, "abc"));
  std::string output(3, '\0');
  EXPECT_EQ((*file_system.open_file(path, OpenMode::kRead))->read(1, output).error().code, ErrorCode::kDataLoss);
}

TEST_F(FileSystemTest, LockIsExclusiveUntilClosed) {
  auto first_file = *file_system.open_file(path, OpenMode::kReadWrite);
  const auto second_file = *file_system.open_file(path, OpenMode::kReadWrite);
  ASSERT_TRUE(first_file->try_lock());
  EXPECT_FALSE(second_file->try_lock());
  first_file.reset();
  EXPECT_TRUE(second_file->try_lock());
}

}  // namespace
}  // namespace storylog
