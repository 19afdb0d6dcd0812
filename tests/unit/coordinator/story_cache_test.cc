#include "coordinator/stories/story_cache.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::IsEmpty;
using testing::Optional;
using testing::UnorderedElementsAre;

class StoryCacheTest : public testing::Test {
 protected:
  Revision put_story(const std::string& path, uint64_t id) {
    const StoryRecord record{.story = {.id = {id}, .path = path}};
    return simulator_.get_metadata().put_key(make_story_key(path), serialize_versioned(record));
  }

  std::optional<std::vector<std::string>> list_changed_paths(Revision revision, size_t max_count = 10) {
    simulator_.run_for(1s);
    const auto entries = cache_.list_changed_entries(revision, max_count);
    if (!entries) return std::nullopt;
    std::vector<std::string> paths;
    for (const StoryCache::KeyedEntry* entry : *entries) paths.push_back(entry->second.record.story.path);
    return paths;
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.start_process("coordinator");
  StoryCache cache_{process_, process_.get_metadata()};
};

TEST_F(StoryCacheTest, ListsEachChangedStoryOnce) {
  put_story("lab/unchanged", 1);
  put_story("lab/changed", 2);
  put_story("lab/recreated", 3);
  const Revision revision = put_story("lab/retired", 4);
  EXPECT_THAT(list_changed_paths(revision), Optional(IsEmpty()));
  put_story("lab/changed", 2);
  put_story("lab/changed", 2);
  put_story("lab/recreated", 5);
  put_story("lab/retired", 4);
  simulator_.get_metadata().commit_transaction({.writes = {{make_story_key("lab/retired"), std::nullopt}}});
  put_story("lab/new", 6);
  EXPECT_THAT(list_changed_paths(revision), Optional(UnorderedElementsAre("lab/changed", "lab/recreated", "lab/new")));
  EXPECT_THAT(list_changed_paths(Revision()), Optional(testing::SizeIs(4)));
}

TEST_F(StoryCacheTest, LimitCountsOnlyChangedStories) {
  Revision revision;
  for (uint64_t id = 1; id <= 100; ++id) revision = put_story(fmt::format("lab/{}", id), id);
  put_story("lab/1", 1);
  put_story("lab/2", 2);
  EXPECT_THAT(list_changed_paths(revision, 2), Optional(UnorderedElementsAre("lab/1", "lab/2")));
  EXPECT_EQ(list_changed_paths(revision, 1), std::nullopt);
}

}  // namespace
}  // namespace storylog
