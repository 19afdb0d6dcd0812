#include "coordinator/cluster/story_progress.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "core/format.h"

namespace storylog {
namespace {

// Ten times the interval at which an idle partition commits.
constexpr Duration kMaxCommitLag = 1s;
constexpr size_t kMaxListedStoryCount = 20;

struct PartitionProgress {
  std::optional<Timestamp> committed_through;  // Absent if no replica reports it.
  Duration commit_lag{};
  std::vector<std::string> overdue_keepers;
};

struct LoadSummary {
  std::map<PartitionId, PartitionProgress> partitions;
  std::map<StoryId, uint64_t> story_rates;
  std::map<StoryId, std::vector<StuckHandoff>> stuck_handoffs;
};

struct StoryRank {
  Duration overdue_lag{};
  uint64_t events_per_second = 0;
  const StoryRecord* record = nullptr;
  std::set<std::string> awaited_leaders{};  // Of the successors of its ended shards.

  bool operator<(const StoryRank& other) const {
    return std::tie(other.overdue_lag, other.events_per_second, record->story.path) <
           std::tie(overdue_lag, events_per_second, other.record->story.path);
  }
};

// Any replica serves committed entries, so the one with the newest entry counts.
LoadSummary summarize_reports(const ClusterView& view) {
  LoadSummary summary;
  for (const auto& [name, node] : view.nodes) {
    for (const PartitionLoad& replica : node.load.partitions) {
      PartitionProgress& progress = summary.partitions[replica.partition];
      if (replica.committed_through > progress.committed_through.value_or(Timestamp())) {
        progress = {replica.committed_through, replica.commit_lag};
      }
      for (const ShardLoad& shard : replica.busiest_shards)
        summary.story_rates[shard.story] += shard.load.events_per_second;
      for (const StuckHandoff& handoff : replica.stuck_handoffs)
        summary.stuck_handoffs[handoff.story].push_back(handoff);
    }
  }
  return summary;
}

// Names the members that do not answer, or else the leader.
void find_overdue_keepers(const ClusterView& view, const EpochRecord& epoch, PartitionProgress& progress) {
  std::optional<Duration> shortest_absence;
  for (const EpochMember& member : epoch.members) {
    if (view.is_live(member.node.name)) continue;
    progress.overdue_keepers.push_back(member.node.name);
    if (const NodeView* node = view.find_node(member.node.name)) {
      shortest_absence = std::min(shortest_absence.value_or(Duration::max()), node->status.absent_for);
    }
  }
  if (progress.overdue_keepers.empty()) progress.overdue_keepers = {epoch.members.front().node.name};
  std::ranges::sort(progress.overdue_keepers);
  if (!progress.committed_through) progress.commit_lag = std::max(shortest_absence.value_or(0s), kMaxCommitLag);
}

void add_stuck_handoff(const ClusterView& view, const StuckHandoff& handoff, StoryRank& rank, ClusterStatus& status) {
  status.problems.push_back(fmt::format("story {} has a stuck handoff: shard {} has waited {} for partition {}",
                                        rank.record->story.path, handoff.shard,
                                        Duration(std::chrono::floor<std::chrono::seconds>(handoff.duration)),
                                        fmt::join(handoff.awaited_partitions, ", ")));
  if (!handoff.has_ended) return;
  rank.overdue_lag = std::max(rank.overdue_lag, handoff.duration);
  for (const PartitionId id : handoff.awaited_partitions) {
    const auto partition = view.partitions.find(id);
    if (partition != view.partitions.end() && !partition->second.epochs.empty())
      rank.awaited_leaders.insert(partition->second.epochs.back().members.front().node.name);
  }
}

StoryProgress describe_progress(const StoryRank& rank, LoadSummary& summary) {
  const StoryDescriptor& story = rank.record->story;
  StoryProgress progress{.path = story.path, .events_per_second = rank.events_per_second};
  if (rank.overdue_lag > 0s) progress.lag = rank.overdue_lag + story.acceptance_window;
  std::set<std::string> overdue_keepers = rank.awaited_leaders;
  for (const ShardDescriptor& shard : rank.record->shards) {
    const PartitionProgress& partition = summary.partitions[shard.partition];
    progress.lag = std::max(progress.lag, partition.commit_lag + story.acceptance_window);
    overdue_keepers.insert(partition.overdue_keepers.begin(), partition.overdue_keepers.end());
  }
  progress.overdue_keepers.assign(overdue_keepers.begin(), overdue_keepers.end());
  return progress;
}

}  // namespace

void add_story_progress(const ClusterView& view, const std::vector<const StoryRecord*>& stories,
                        ClusterStatus& status) {
  LoadSummary summary = summarize_reports(view);
  for (const auto& [id, partition] : view.partitions) {
    PartitionProgress& progress = summary.partitions[id];
    const bool is_overdue =
        progress.committed_through ? progress.commit_lag >= kMaxCommitLag : !view.has_live_leader(partition);
    if (!is_overdue || partition.epochs.empty()) continue;
    find_overdue_keepers(view, partition.epochs.back(), progress);
    status.problems.push_back(
        fmt::format("partition {} is not committing; overdue: {}", id, fmt::join(progress.overdue_keepers, ", ")));
  }
  std::vector<StoryRank> ranks;
  for (const StoryRecord* record : stories) {
    const auto rate = summary.story_rates.find(record->story.id);
    StoryRank rank{.events_per_second = rate == summary.story_rates.end() ? 0 : rate->second, .record = record};
    for (const ShardDescriptor& shard : record->shards) {
      const PartitionProgress& partition = summary.partitions[shard.partition];
      if (!partition.overdue_keepers.empty()) rank.overdue_lag = std::max(rank.overdue_lag, partition.commit_lag);
    }
    if (const auto stuck = summary.stuck_handoffs.find(record->story.id); stuck != summary.stuck_handoffs.end()) {
      for (const StuckHandoff& handoff : stuck->second) add_stuck_handoff(view, handoff, rank, status);
    }
    if (rank.overdue_lag > 0s) ++status.lagging_story_count;
    ranks.push_back(rank);
  }
  std::vector<StoryRank> listed_ranks(std::min(ranks.size(), kMaxListedStoryCount));
  std::partial_sort_copy(ranks.begin(), ranks.end(), listed_ranks.begin(), listed_ranks.end());
  for (const StoryRank& rank : listed_ranks) status.stories.push_back(describe_progress(rank, summary));
}

}  // namespace storylog
