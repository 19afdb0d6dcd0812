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

TEST_F(ReusedIdDetectorTest, KnownIssueNoticesAReusedIdBeyondItsLimit) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(check_event(std::to_string(kOldEventCount - 1), kEnd - 1ms)), "check_event");
}

}  // namespace
}  // namespace storylog
