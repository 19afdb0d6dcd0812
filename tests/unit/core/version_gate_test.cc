#include <gmock/gmock.h>

#include "core/serialization.h"

namespace storylog {
namespace {

using testing::HasSubstr;

constexpr ClusterVersion kCurrent = kBaseClusterVersion;
constexpr ClusterVersion kNext = kBaseClusterVersion + 1;

enum class Mode : uint8_t { kOld = 0, kNew = 1 };

constexpr ClusterVersion get_value_gate(Mode mode) { return mode == Mode::kNew ? kNext : kCurrent; }

struct OldRecord {
  static constexpr uint8_t kFormatVersion = 1;

  int number = 0;

  STORYLOG_FIELDS((1, number))
};

struct NewRecord {
  static constexpr uint8_t kFormatVersion = 1;

  int number = 0;
  std::optional<int> condition;

  STORYLOG_FIELDS((1, number), (2, condition, kNext))
};

struct NewFormat {
  static constexpr uint8_t kFormatVersion = 1;
  static constexpr ClusterVersion kGate = kNext;
};

struct Envelope {
  std::vector<NewRecord> records;
  std::map<std::string, Mode> modes;
  std::optional<NewFormat> format;
  Mode mode = Mode::kOld;

  STORYLOG_FIELDS((1, records), (2, modes), (3, format), (4, mode))
};

static_assert(!serialization::kHasGate<OldRecord> && !serialization::kHasGate<std::vector<OldRecord>>);
static_assert(serialization::kHighestGate<Envelope> == kNext && serialization::kHighestGate<Mode> == kNext);
static_assert(get_required_version(OldRecord{}) == kCurrent);

TEST(VersionGateTest, RefusesAGatedFieldOnlyIfItIsSet) {
  EXPECT_EQ(*serialize(NewRecord{7}, kCurrent), serialize(OldRecord{7}));
  const Result<std::string> refused = serialize(NewRecord{7, 0}, kCurrent);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr(fmt::format("needs cluster_version={}", kNext)));
  EXPECT_EQ(deserialize<NewRecord>(*serialize(NewRecord{7, 0}, kNext))->condition, 0);
}

TEST(VersionGateTest, FindsGatedContentAtAnyDepth) {
  EXPECT_TRUE(serialize(Envelope{.records = {{1}}, .modes = {{"key", Mode::kOld}}}, kCurrent));
  for (const Envelope& envelope : {Envelope{.records = {{1}, {2, 3}}}, Envelope{.modes = {{"key", Mode::kNew}}},
                                   Envelope{.format = NewFormat{}}, Envelope{.mode = Mode::kNew}}) {
    EXPECT_FALSE(serialize(envelope, kCurrent));
    EXPECT_TRUE(serialize(envelope, kNext));
  }
}

TEST(VersionGateTest, PreviousReleaseReadsAStoredRecordUnlessItHasGatedContent) {
  EXPECT_EQ(*serialize_versioned(NewRecord{7}, kNext), serialize_versioned(OldRecord{7}));
  EXPECT_FALSE(serialize_versioned(NewRecord{7, 8}, kCurrent));
  EXPECT_FALSE(serialize_versioned(NewFormat{}, kCurrent));
  const std::string stored = *serialize_versioned(NewRecord{7, 8}, kNext);
  EXPECT_EQ(deserialize_versioned<NewRecord>(stored)->condition, 8);
  EXPECT_THAT(deserialize_versioned<OldRecord>(stored).error().message, HasSubstr("needs a newer release"));
}

}  // namespace
}  // namespace storylog
