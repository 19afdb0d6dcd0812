#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/balancer/overload_planner.h"
#include "coordinator/balancer/story_growth.h"
#include "runtime/runtime.h"

namespace storylog {

// Decides in which round a keeper hands off shards, and remembers the handoffs that the load reports do not reflect
// yet. Performs no I/O and reads no clock.
//
// A large shard is split at once. A move waits for a time that is inversely proportional to the keeper's excess
// utilization. While the cluster's load is steady, the moves for a small excess also share a rate limit. So noise
// cannot cause many handoffs.
class HandoffScheduler {
 public:
  // Makes `planner` plan the handoffs that are due. `find_story` tells when earlier ones have finished.
  void schedule_handoffs(OverloadPlanner& planner, const StoryFinder& find_story, MonotonicTime now);

 private:
  struct UnreportedHandoffs {
    std::map<PartitionId, double> costs;
    MonotonicTime start_time;
    MonotonicTime last_running_time;
  };

  void split_growing_stories(OverloadPlanner& planner, MonotonicTime now);
  // Returns whether a shard moves.
  bool move_shards(OverloadPlanner& planner, std::string_view keeper, bool is_load_steady);

  std::optional<MonotonicTime> last_round_time_;
  std::map<StoryId, UnreportedHandoffs> unreported_handoffs_;
  std::map<StoryId, StoryGrowth> story_growths_;
  std::map<std::string, double, std::less<>> excess_seconds_;  // By keeper: its excess, integrated over time.
  double recent_move_count_ = 0;                               // Of the rate-limited moves. A leaky bucket.
  double mean_work_rate_ = 0;                                  // At its last significant change.
  MonotonicTime load_change_time_;
};

}  // namespace storylog
