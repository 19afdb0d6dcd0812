#include "core/serialization.h"

#include <gtest/gtest.h>

#include <map>

#include "core/story_position.h"
#include "core/units.h"

namespace storylog {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct OldRecord {
  static constexpr uint8_t kFormatVersion = 1;
  StoryId story;

  STORYLOG_FIELDS((1, story))
};

struct Record {
  static constexpr uint8_t kFormatVersion = 2;
  StoryId story;
  Duration window = 15ms;
  std::optional<Timestamp> end;
  std::optional<StoryPosition> position;
  std::vector<StoryPosition> positions;
  std::map<std::string, Tier> tiers;
  std::optional<Empty> empty;

  bool operator==(const Record&) const = default;

  STORYLOG_FIELDS((1, story), (2, window), (3, end), (4, position), (5, positions), (6, tiers), (7, empty))
};

Record make_record() {
  return {StoryId{UINT64_MAX},
          -1ns,
          Timestamp::max(),
          StoryPosition{Timestamp::min(), std::string("a\0\xff", 3)},
          {{make_timestamp(7), "b"}},
          {{"c", Tier::kArchive}},
          Empty{}};
}

TEST(Serialization, RoundTripsEveryFieldType) {
  EXPECT_EQ(*deserialize<Record>(serialize(make_record())), make_record());
}

TEST(Serialization, AcceptsAddedAndMissingTrailingFields) {
  EXPECT_EQ(deserialize<OldRecord>(serialize(make_record()))->story, make_record().story);
  EXPECT_EQ(*deserialize<Record>(serialize(OldRecord{StoryId{3}})), Record{StoryId{3}});
}

struct ReorderedRecord {
  std::string inserted;
  Duration window{};
  StoryId story;

  STORYLOG_FIELDS((1, story), (2, window), (20, inserted))
};

TEST(Serialization, IdentifiesFieldsByNumberAndNotByPosition) {
  const ReorderedRecord reordered = *deserialize<ReorderedRecord>(serialize(make_record()));
  EXPECT_EQ(reordered.story, make_record().story);
  EXPECT_EQ(reordered.window, make_record().window);
  EXPECT_EQ(reordered.inserted, "");
  EXPECT_EQ(*deserialize<Record>(serialize(ReorderedRecord{"text", 2ms, StoryId{3}})), (Record{StoryId{3}, 2ms}));
}

TEST(Serialization, RejectsTruncatedField) { EXPECT_FALSE(deserialize<Record>(serialize(make_record()).substr(0, 4))); }

TEST(Serialization, RejectsWrongWireType) { EXPECT_FALSE(deserialize<Record>("\x0a\x01x")); }

TEST(Serialization, RejectsOtherFormatVersion) {
  const std::string bytes = serialize_versioned(make_record());
  EXPECT_EQ(*deserialize_versioned<Record>(bytes), make_record());
  EXPECT_EQ(deserialize_versioned<OldRecord>(bytes).error().message,
            "record has format_version=2, expected 1; it needs a newer release");
}

}  // namespace
}  // namespace storylog
