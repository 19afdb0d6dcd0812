#include "client/read/scan/reused_id_detector.h"

#include <gtest/gtest.h>

#include "core/operation_id.h"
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
  EXPECT_EQ(candidates[0].unremembered.range.start, kEnd - 2h + 400'000us);
  EXPECT_TRUE(candidates[0].unremembered.range.contains(kEnd - 2h + (kOldEventCount - 1) * 1us));
}

TEST_F(ReusedIdDetectorTest, RequestsALookupOfAGeneratedIdOnlyIfAnOldEventMayHaveIt) {
  const auto needs_lookup = [this](Timestamp id_time, Timestamp timestamp) {
    const std::string operation_id = format_generated_id({id_time});
    const Event event{.timestamp = timestamp, .story = "lab/story", .operation_id = operation_id};
    return !detector_.check_events({&event, 1})->empty();
  };
  EXPECT_FALSE(needs_lookup(kEnd - 50min, kEnd - 90min));  // Its writer's clock was 40 minutes ahead.
  EXPECT_FALSE(needs_lookup(kEnd - 1s, kEnd - 3ms));
  EXPECT_TRUE(needs_lookup(kEnd - 50min, kEnd - 2ms));
}

}  // namespace
}  // namespace storylog
