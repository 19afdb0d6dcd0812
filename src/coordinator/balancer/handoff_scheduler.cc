#include "coordinator/balancer/handoff_scheduler.h"

#include <algorithm>
#include <cmath>

#include "coordinator/stories/story_record.h"

namespace storylog {
namespace {

constexpr Duration kReportDelay = 1s;  // Until the reports have the steady rates of a handoff's successors.
constexpr Duration kMaxHandoffDuration = 10s;
constexpr Duration kMaxRoundInterval = 500ms;  // A longer one is a pause of this process.

// While the load changes, an excess is more likely to be real, and to grow.
constexpr double kSteadyExcessSeconds = 0.2;
constexpr double kChangingExcessSeconds = 0.07;
constexpr double kUrgentExcess = OverloadPlanner::kUrgentExcess;
constexpr double kMovesPerSecond = 0.15;
constexpr double kMaxBurstMoveCount = 2;
constexpr double kMinLoadChange = 0.25;  // Relative.
constexpr Duration kSettlingTime = 10s;  // After such a change, there is no rate limit.
constexpr int kMaxMovesPerRound = 4;     // Of one keeper.

}  // namespace

void HandoffScheduler::schedule_handoffs(OverloadPlanner& planner, const StoryFinder& find_story, MonotonicTime now) {
  const Duration interval = now - std::exchange(last_round_time_, now).value_or(now);
  const double interval_seconds = 1.0 * std::min(interval, kMaxRoundInterval) / 1s;
  std::erase_if(unreported_handoffs_,
                [now](const auto& entry) { return now - entry.second.last_running_time >= kReportDelay; });
  for (auto& [story, handoffs] : unreported_handoffs_) {
    const StoryRecord* record = find_story(story);
    const bool is_running = record == nullptr || !is_settled(*record);
    if (is_running && now - handoffs.start_time < kMaxHandoffDuration) handoffs.last_running_time = now;
    planner.assume_costs(story, handoffs.costs);
  }

  const std::vector<std::string_view> keepers = planner.list_leaders();
  recent_move_count_ = std::max(recent_move_count_ - kMovesPerSecond * interval_seconds, 0.0);
  if (std::abs(planner.get_mean_work_rate() - mean_work_rate_) > kMinLoadChange * mean_work_rate_) {
    mean_work_rate_ = planner.get_mean_work_rate();
    load_change_time_ = now;
  }
  const bool is_load_steady = now - load_change_time_ >= kSettlingTime;
  split_growing_stories(planner, now);
  for (const std::string_view keeper : keepers) planner.split_large_shards(keeper, is_load_steady);

  const auto previous_excess_seconds = std::exchange(excess_seconds_, {});
  for (const std::string_view keeper : keepers) {
    const double excess = planner.compute_excess(keeper);
    if (excess <= 0) continue;
    // The first round with an excess does not count, so that one wrong report moves nothing.
    const auto previous = previous_excess_seconds.find(keeper);
    const double seconds = previous == previous_excess_seconds.end()
                               ? 0
                               : previous->second + std::min(excess, kUrgentExcess) * interval_seconds;
    const bool is_due = seconds >= (is_load_steady ? kSteadyExcessSeconds : kChangingExcessSeconds);
    if (!is_due || !move_shards(planner, keeper, is_load_steady)) excess_seconds_.emplace(keeper, seconds);
  }
  for (const auto& [story, plan] : planner.get_plans()) unreported_handoffs_[story] = {plan.costs, now, now};
}

void HandoffScheduler::split_growing_stories(OverloadPlanner& planner, MonotonicTime now) {
  const std::map<StoryId, uint64_t> rates = planner.compute_story_rates();
  std::erase_if(story_growths_, [&](const auto& entry) { return !rates.contains(entry.first); });
  for (const auto& [story, rate] : rates) {
    StoryGrowth& growth = story_growths_[story];
    growth.add_sample(now, rate);
    planner.split_growing_story(story, growth.compute_relative_growth());
  }
}

bool HandoffScheduler::move_shards(OverloadPlanner& planner, std::string_view keeper, bool is_load_steady) {
  int move_count = 0;
  for (; move_count < kMaxMovesPerRound; ++move_count) {
    const double excess = planner.compute_excess(keeper);
    const bool is_limited = is_load_steady && excess < kUrgentExcess;
    if (excess <= 0 || (is_limited && recent_move_count_ + 1 > kMaxBurstMoveCount) ||
        !planner.move_shard(keeper, is_load_steady))
      break;
    if (is_limited) ++recent_move_count_;
  }
  return move_count > 0;
}

}  // namespace storylog
