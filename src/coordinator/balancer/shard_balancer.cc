#include "coordinator/balancer/shard_balancer.h"

#include <algorithm>

#include "coordinator/balancer/shard_planner.h"
#include "coordinator/stories/new_shards.h"
#include "coordinator/stories/story_record.h"
#include "core/coverage.h"

namespace storylog {
namespace {

constexpr Duration kResumeDelay = 2s;    // Lets the coordinator that started an operation finish it.
constexpr int kBusyJoinDelayFactor = 5;  // A join first moves every shard, which can wait until a peak is over.
constexpr size_t kMaxBackgroundChangeCount = 64;

bool has_load_reports(const ClusterView& view, const StoryRecord& record) {
  return std::ranges::all_of(record.shards, [&](const ShardDescriptor& shard) {
    const auto partition = view.partitions.find(shard.partition);
    return partition != view.partitions.end() && view.find_leader_load(partition->second) != nullptr;
  });
}

}  // namespace

void ShardBalancer::balance_shards() {
  const MonotonicTime now = context_.node.runtime.get_monotonic_time();
  const StoryFinder find_story = [this](StoryId story) {
    return changing_stories_.contains(story) ? nullptr : context_.stories.find_story(story);
  };
  // The cached model may be older than the reports.
  LoadModel model(context_.cluster.get_view(), 0);
  OverloadPlanner planner(context_.cluster.get_view(), model, find_story, context_.options);
  if (context_.options.max_utilization < 1) scheduler_.schedule_handoffs(planner, find_story, now);
  start_handoffs(planner);
  join_underloaded_stories(planner, now);
  resume_operations(now);
}

void ShardBalancer::start_handoffs(const OverloadPlanner& planner) {
  for (const auto& [story, plan] : planner.get_plans()) {
    STORYLOG_LOG(kInfo, "handing off shards of story={:?}:{}", context_.stories.find_story(story)->story.path,
                 plan.description);
    std::vector<HandoffIntent> handoffs = plan.handoffs;
    for (HandoffIntent& handoff : handoffs) initialize_successors(handoff, context_.node.runtime);
    change_settled_story(*context_.stories.find_story(story), [handoffs](StoryRecord& record) {
      record.handoffs = handoffs;
      for (const HandoffIntent& handoff : handoffs) record.target_shard_count += handoff.successors.size() - 1;
    });
  }
}

void ShardBalancer::join_underloaded_stories(const OverloadPlanner& planner, MonotonicTime now) {
  std::map<StoryId, LowLoadPeriod> periods;
  const Duration merge_after = context_.options.merge_after * (planner.is_cluster_busy() ? kBusyJoinDelayFactor : 1);
  for (const StoryId story : context_.stories.get_split_stories()) {
    const StoryRecord& record = *context_.stories.find_story(story);
    const uint32_t required_count = std::max(record.min_shard_count, planner.count_required_shards(story));
    if (record.is_shard_count_pinned || !is_settled(record) || required_count > record.shards.size() / 2) continue;
    LowLoadPeriod period = low_load_periods_.try_emplace(story, LowLoadPeriod{now}).first->second;
    period.required_shard_count = std::max(period.required_shard_count, required_count);
    // A shard whose leader does not answer this coordinator has an unknown load, not a low one.
    if (now - period.start_time < merge_after || changing_stories_.size() >= kMaxBackgroundChangeCount ||
        !has_load_reports(context_.cluster.get_view(), record)) {
      periods[story] = period;
      continue;
    }
    STORYLOG_COVER("coordinator.underloaded_story_merged");
    change_settled_story(record,
                         [period](StoryRecord& current) { current.target_shard_count = period.required_shard_count; });
  }
  low_load_periods_ = std::move(periods);
}

void ShardBalancer::resume_operations(MonotonicTime now) {
  const std::set<StoryId>& unsettled_stories = context_.stories.get_unsettled_stories();
  std::erase_if(resume_times_, [&](const auto& entry) { return !unsettled_stories.contains(entry.first); });
  for (const StoryId story : unsettled_stories) {
    if (changing_stories_.contains(story)) continue;
    const MonotonicTime resume_time = resume_times_.try_emplace(story, now + kResumeDelay).first->second;
    if (now < resume_time || changing_stories_.size() >= kMaxBackgroundChangeCount) continue;
    STORYLOG_COVER("coordinator.story_operation_resumed");
    resume_times_.erase(story);
    driver_.read_story(context_.stories.find_story(story)->story.path, StoryDriver::Wait::kUntilSettled,
                       track_change(story));
  }
}

void ShardBalancer::change_settled_story(const StoryRecord& expected, std::function<void(StoryRecord&)> change) {
  const auto change_if_expected = [expected, change = std::move(change)](StoryRecord& record) {
    if (!is_settled(record) || record.shards != expected.shards ||
        record.is_shard_count_pinned != expected.is_shard_count_pinned) {
      return false;
    }
    change(record);
    return true;
  };
  driver_.change_story(expected.story.path, change_if_expected, StoryDriver::Wait::kUntilSettled,
                       track_change(expected.story.id));
}

Callback<StoryRecord> ShardBalancer::track_change(StoryId story) {
  changing_stories_.insert(story);
  return scope_.bind([this, story](const Result<StoryRecord>& record) {
    changing_stories_.erase(story);
    if (!record) STORYLOG_LOG(kWarning, "{}", record.error());
  });
}

}  // namespace storylog
