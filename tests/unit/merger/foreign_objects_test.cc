// An archive in which other tools have left objects.
#include <gmock/gmock.h>

#include "merger/files/empty_tails.h"
#include "merger/files/file_summary.h"
#include "metadata/mirror/mirror_objects.h"
#include "simulator/simulator.h"
#include "storage/object_store/partitioned_object_store.h"

namespace storylog {
namespace {

using testing::IsEmpty;

TEST(ForeignObjects, AreNeitherReadNorDeleted) {
  SeededRandom random(1);
  auto bucket = std::make_unique<SimulatedObjectStore>(random);
  std::map<std::string, std::string>& objects = bucket->get_objects();
  for (const char* prefix : {"storylog-archive/", "metadata/", "empty-tails/", "segments/", "segments/07/",
                             "summaries/07/", "rewritten/07/0000000000000007/"}) {
    for (const char* name : {"", ".DS_Store", "notes (1).txt", "0-0-0", "2027-01-08.log", "._0000000000000007.segments",
                             "copy/0000000000000007.segments", "0000000000000008.segments"})
      objects[std::string(prefix) + name] = "foreign";
  }
  const auto foreign_objects = objects;
  std::vector<ArchiveMember> members;
  members.push_back({"bucket", std::move(bucket)});
  const auto store = create_partitioned_object_store(std::move(members), ClusterId{1});
  ASSERT_TRUE(store->initialize_store());

  EXPECT_THAT(*list_archive_tree(*store), IsEmpty());
  EXPECT_THAT(*list_archive_directory(*store, 7), IsEmpty());
  EXPECT_THAT(*list_rewritten_objects(*store, SegmentFileId{7}), IsEmpty());
  EXPECT_THAT(*list_summarized_files(*store, 7), IsEmpty());
  EXPECT_THAT(load_empty_tails(*store)->keys, IsEmpty());
  ASSERT_TRUE(delete_superseded_objects(*store, *write_mirror_object(*store, {.position = {0, Revision{5}}})));
  EXPECT_FALSE(load_mirror(*store)->value().is_truncated);
  EXPECT_THAT(objects, testing::IsSupersetOf(foreign_objects));
}

}  // namespace
}  // namespace storylog
