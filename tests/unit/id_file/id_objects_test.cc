#include "storage/id_file/id_objects.h"

#include <gmock/gmock.h>

namespace storylog {
namespace {

constexpr IdSlice kSlice{StoryId{5}};

// Returns the listing of a complete file.
std::vector<ObjectInfo> list_objects(int64_t start, int64_t end, uint64_t nonce, uint64_t block_count = 1) {
  const IdFile id_file{kSlice, {make_timestamp(start), make_timestamp(end)}, nonce, 1, 1, block_count};
  std::vector<ObjectInfo> objects;
  for (uint64_t index = 0; index < count_id_objects(id_file); ++index) {
    const uint64_t part_block_count = std::min(kBlocksPerIdObject, block_count - index * kBlocksPerIdObject);
    objects.push_back({make_id_object_key(id_file, index), part_block_count * kIdBlockBytes});
  }
  return objects;
}

TEST(IdObjects, FileIsCompleteOnlyWithEveryPartAtItsSize) {
  const std::vector<ObjectInfo> objects = list_objects(0, 10, 1, 2 * kBlocksPerIdObject + 1);
  ASSERT_EQ(objects.size(), 3);
  EXPECT_TRUE(group_id_objects(objects).at(0).is_complete);
  for (size_t index = 0; index < objects.size(); ++index) {
    std::vector<ObjectInfo> damaged = objects;
    --damaged[index].size_bytes;
    EXPECT_FALSE(group_id_objects(damaged).at(0).is_complete);
    damaged.erase(damaged.begin() + static_cast<std::ptrdiff_t>(index));
    EXPECT_FALSE(group_id_objects(damaged).at(0).is_complete);
  }
  EXPECT_TRUE(group_id_objects(list_objects(0, 10, 1, 0)).at(0).is_complete);
}

TEST(IdObjects, TemporaryObjectBelongsToItsFileButDoesNotCompleteIt) {
  std::vector<ObjectInfo> objects = list_objects(0, 10, 1);
  objects.front().key += ".00000000000000ab.tmp";
  const ArchivedIdFile file = group_id_objects(objects).at(0);
  EXPECT_FALSE(file.is_complete);
  EXPECT_THAT(file.keys, testing::ElementsAre(objects.front().key));
}

TEST(IdObjects, IgnoresOtherKeys) {
  const std::string key = list_objects(0, 10, 1).at(0).key;
  const std::string name = key.substr(key.rfind('/'));
  EXPECT_THAT(group_id_objects({{"ids/"}, {"ids/5/."}, {"ids/0000000000000006" + name}, {key + "0"}, {key + ".copy"}}),
              testing::IsEmpty());
}

TEST(IdObjects, SelectsTheFewestFilesUpToTheFirstGap) {
  std::vector<ArchivedIdFile> files;
  for (const auto& objects : {list_objects(0, 10, 1), list_objects(0, 20, 2), list_objects(0, 20, 3),
                              list_objects(10, 20, 4), list_objects(15, 30, 5), list_objects(31, 40, 6)})
    files.push_back(group_id_objects(objects).at(0));
  for (int round = 0; round < 2; ++round, std::ranges::reverse(files)) {
    std::vector<uint64_t> nonces;
    for (const IdFilePointer& id_file : select_covering_files(files, kSlice, {})) nonces.push_back(id_file->nonce);
    EXPECT_THAT(nonces, testing::ElementsAre(3, 5));
  }
}

TEST(IdObjects, ReadsContainEachHomeBlockAndStayWithinOneObject) {
  const IdFile id_file{.home_block_count = 3 * kBlocksPerIdObject, .block_count = 3 * kBlocksPerIdObject};
  for (const uint64_t key_count : {1, 50, 100'000}) {
    std::vector<IdKey> keys;
    for (uint64_t number = 0; number < key_count; ++number) keys.push_back(compute_hash64(view_bytes(number)));
    std::ranges::sort(keys);
    const std::vector<IdBlockRange> ranges = plan_id_block_reads(id_file, keys);
    EXPECT_LE(ranges.size(), std::min<uint64_t>(key_count, 60));
    std::vector<bool> is_read(id_file.block_count);
    for (const auto& [first_index, block_count] : ranges) {
      EXPECT_EQ(first_index / kBlocksPerIdObject, (first_index + block_count - 1) / kBlocksPerIdObject);
      for (uint64_t index = 0; index < block_count; ++index) is_read.at(first_index + index) = true;
    }
    for (const IdKey key : keys) ASSERT_TRUE(is_read.at(get_home_block_index(id_file, key)));
  }
}

}  // namespace
}  // namespace storylog
