#pragma once

#include <map>
#include <set>

#include "coordinator/balancer/handoff_scheduler.h"
#include "coordinator/stories/story_driver.h"

namespace storylog {

// The part of the balancer that splits, moves and joins shards by load, and resumes the story operations that other
// coordinators left unfinished. Destruction stops it; the operations that it started continue.
class ShardBalancer {
 public:
  ShardBalancer(CoordinatorContext& context, StoryDriver& driver) : context_(context), driver_(driver) {}

  // Call it several times a second.
  void balance_shards();

 private:
  // A period in which a story needed at most half of its shards.
  struct LowLoadPeriod {
    MonotonicTime start_time;
    uint32_t required_shard_count = 0;  // The maximum over the period.
  };

  void start_handoffs(const OverloadPlanner& planner);
  void join_underloaded_stories(const OverloadPlanner& planner, MonotonicTime now);
  void resume_operations(MonotonicTime now);
  // Applies `change` unless the story is unsettled, or its shards or pin differ from those of `expected`.
  void change_settled_story(const StoryRecord& expected, std::function<void(StoryRecord&)> change);
  Callback<StoryRecord> track_change(StoryId story);

  CoordinatorContext& context_;
  StoryDriver& driver_;
  std::set<StoryId> changing_stories_;
  HandoffScheduler scheduler_;
  std::map<StoryId, LowLoadPeriod> low_load_periods_;
  std::map<StoryId, MonotonicTime> resume_times_;
  CallbackScope scope_;
};

}  // namespace storylog
