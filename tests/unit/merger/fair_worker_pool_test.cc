#include "merger/read/fair_worker_pool.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;

// The pool has one slot. The tens of a story's id are the key of its chronicle.
class FairWorkerPoolTest : public testing::Test {
 protected:
  void add_job(uint64_t story) {
    const auto run_job = [this, story] {
      started_stories_.push_back(story);
      return Result<void>();
    };
    jobs_.compute_result<void>({StoryId{story}, [this, story] { return story == cancelled_story_; }}, run_job,
                               [this](const Result<void>& result) { failed_count_ += result ? 0 : 1; });
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.start_process("merger");
  const std::unique_ptr<WorkerPool> pool_ = runtime_.create_worker_pool("test", 1);
  FairWorkerPool jobs_{runtime_, *pool_, 1, [](StoryId story) { return story.value / 10; }};
  uint64_t cancelled_story_ = 0;
  std::vector<uint64_t> started_stories_;
  int failed_count_ = 0;
};

TEST_F(FairWorkerPoolTest, AlternatesBetweenChroniclesAndBetweenTheirStories) {
  for (const uint64_t story : {11, 11, 11, 12, 13, 21, 21}) add_job(story);
  simulator_.run_for(1s);
  EXPECT_THAT(started_stories_, ElementsAre(11, 11, 21, 12, 21, 13, 11));
}

TEST_F(FairWorkerPoolTest, StartsNoJobThatWasCancelledWhileItWaited) {
  for (const uint64_t story : {11, 11, 11, 21}) add_job(story);
  cancelled_story_ = 11;
  simulator_.run_for(1s);
  EXPECT_THAT(started_stories_, ElementsAre(11, 21));
  EXPECT_EQ(failed_count_, 2);
}

}  // namespace
}  // namespace storylog
