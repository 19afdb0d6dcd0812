#include "merger/files/pack_objects.h"

#include <gmock/gmock.h>

#include "merger/files/file_summary.h"
#include "simulator/simulated_object_store.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

const StoryDescriptor kStory{.id = StoryId{0xab}, .path = "project/campaign"};

class PackObjects : public testing::Test {
 protected:
  // Stores a pack of two sources, with one event each.
  Extent store_pack(Timestamp start, Timestamp end, StoryDescriptor story = kStory) {
    const Timestamp middle = start + (end - start) / 2;
    const std::vector<Extent> sources = {{.start = start, .end = middle, .ids_expired_through = start},
                                         {.start = middle, .end = end}};
    std::vector<EncodedSegment> segments;
    segments.reserve(sources.size());
    for (const Extent& source : sources) {
      const EventView event{source.start, "id", "kind", "run", "payload"};
      segments.push_back(encode_segment(story.id, source.start, source.end, {&event, 1}, "ids"));
    }
    const EncodedUpload pack = encode_pack(story, sources, std::move(segments), 1, SegmentFileId{++last_file_});
    EXPECT_TRUE(write_upload(store_, pack));
    return pack.get_first_extent();
  }

  SeededRandom random_{1};
  SimulatedObjectStore store_{random_};
  uint64_t last_file_ = 0;
};

TEST_F(PackObjects, KeyNamesTheStoryTheRangeAndTheRank) {
  const Extent pack = store_pack(Timestamp(24h), Timestamp(48h));
  const std::string key =
      "packs/00000000000000ab/1970-01-03/00009d29229e0000-00004e94914f0000-0001-0000000000000001.pack";
  EXPECT_EQ(make_archive_key(pack), key);
  EXPECT_EQ(make_pack_key(parse_pack_key(key + ".1f-2.tmp").value()), key);
  for (const auto& [part, replacement] : std::map<std::string, std::string>{
           {"01-03", "01-04"}, {"-0001-", "-0000-"}, {"packs/", "packs/a/"}, {"/00009", "/f0009"}, {".pack", ""}}) {
    EXPECT_FALSE(parse_pack_key(std::string(key).replace(key.find(part), part.size(), replacement))) << replacement;
  }
}

TEST_F(PackObjects, TableHasTheDescriptorAndTheHighestIdFloor) {
  const Extent pack = store_pack(Timestamp(1h), Timestamp(2h));
  const SegmentFileTable table = *read_pack_table(store_, list_packs(store_, kStory.id)->at(0));
  EXPECT_EQ(table.stories.at(0).path, kStory.path);
  EXPECT_EQ(table.entries.at(0).extent, pack);
  EXPECT_EQ(table.entries.at(0).extent.ids_expired_through, Timestamp(1h));
  EXPECT_EQ(table.entries.at(0).extent.event_count, 2);

  RewrittenFilePointer rewritten;
  EXPECT_TRUE(verify_segment(*read_archived_ranges(store_, pack, {pack.bytes}, rewritten), kStory.id, pack));
  EXPECT_THAT(read_file_summary(store_, pack)->id_sections, testing::ElementsAre("idsids"));
  store_.get_objects().erase(make_archive_key(pack));
  EXPECT_EQ(read_archived_ranges(store_, pack, {pack.bytes}, rewritten).error().code, ErrorCode::kDataLoss);
}

TEST_F(PackObjects, ListsOnlyThePacksThatEndInTheRange) {
  for (int hour = 0; hour < 1200; ++hour) store_pack(Timestamp(hour * 1h), Timestamp((hour + 1) * 1h));
  store_pack(Timestamp(0h), Timestamp(1h), {.id = StoryId{0xac}});
  EXPECT_EQ(list_packs(store_, kStory.id)->size(), 1200);
  const std::vector<ListedPack> packs = *list_packs(store_, kStory.id, Timestamp(24h), Timestamp(1100h));
  ASSERT_EQ(packs.size(), 1076);
  EXPECT_EQ(packs.front().name.end, Timestamp(25h));
  EXPECT_EQ(packs.back().name.end, Timestamp(1100h));
  for (const ListedPack& pack : packs) EXPECT_TRUE(pack.find_object() && pack.find_object(kSummarySuffix));
}

TEST_F(PackObjects, RestoresAManifestFromItsSummary) {
  const EncodedUpload manifest =
      encode_manifest_pack({kStory.id, {store_pack(Timestamp(1h), Timestamp(2h))}}, SegmentFileId{99});
  ASSERT_TRUE(write_upload(store_, manifest));
  const std::string key = make_archive_key(manifest.get_first_extent());
  store_.get_objects().erase(key);
  ASSERT_TRUE(restore_manifest_object(store_, manifest.get_first_extent()));
  EXPECT_EQ(store_.get_objects().at(key), manifest.bytes);
}

}  // namespace
}  // namespace storylog
