#include "client/read/reused_id_detector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/units.h"

namespace storylog {
namespace {

// A replay of 500,000 events that are older than the retention, and of one new event.
class ReusedIdDetectorTest : public testing::Test {
 protected:
  static constexpr Timestamp kEnd = Timestamp(1000h);
  static constexpr int kOldEventCount = 500'000;

  void SetUp() override {
    StoryLayout layout;
    layout.story.path = "lab/story";
    layout.retention = 1h;
    detector_.add_story(layout, kEnd);
    for (int index = 0; index < kOldEventCount; ++index)
      ASSERT_TRUE(check_event(std::to_string(index), kEnd - 2h + index * 1us));
  }

  bool check_event(const std::string& operation_id, Timestamp timestamp) {
    Event event;
    event.story = "lab/story";
    event.operation_id = operation_id;
    event.timestamp = timestamp;
    return detector_.check_events({&event, 1}).has_value();
  }

  ReusedIdDetector detector_{kEnd};
};

TEST_F(ReusedIdDetectorTest, AcceptsAnyNumberOfOldEventsWithDistinctIds) {
  EXPECT_TRUE(check_event("new", kEnd - 1ms));
  EXPECT_FALSE(check_event("0", kEnd - 1us));
}

TEST_F(ReusedIdDetectorTest, RequestsALookupAmongTheEventsBeyondItsLimit) {
  const std::string operation_id = std::to_string(kOldEventCount - 1);
  const Event event{.timestamp = kEnd - 1ms, .story = "lab/story", .operation_id = operation_id};
  const std::vector<ReuseCandidates> candidates = *detector_.check_events({&event, 1});
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates[0].events.at(0).operation_id, operation_id);
  EXPECT_EQ(candidates[0].unremembered_range.start, kEnd - 2h + 400'000us);
  EXPECT_TRUE(candidates[0].unremembered_range.contains(kEnd - 2h + (kOldEventCount - 1) * 1us));
}

TEST_F(ReusedIdDetectorTest, KnownIssueOutdatedLayoutWithoutRetentionNeedsNoLookups) {
  const auto count_lookups = [](bool may_be_outdated) {
    StoryLayout layout;
    layout.story.path = "lab/story";
    layout.may_be_outdated = may_be_outdated;
    ReusedIdDetector detector(kEnd);
    detector.add_story(layout, kEnd + 1h);
    size_t lookup_count = 0;
    for (int index = 0; index < kOldEventCount; ++index) {
      const std::string operation_id = std::to_string(index);
      const Event event{.timestamp = kEnd - 2h + index * 1ms, .story = "lab/story", .operation_id = operation_id};
      lookup_count += detector.check_events({&event, 1})->size();
    }
    return lookup_count;
  };
  ASSERT_EQ(count_lookups(false), 0);
  const size_t lookup_count = count_lookups(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lookup_count, 0), "lookup_count");
}

}  // namespace
}  // namespace storylog
