#include "merger/merge/shard_poller.h"

#include <set>

#include "merger/merge/story_plan.h"
#include "metadata/merger_ranking.h"

namespace storylog {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kStandbyDuration = 5s;  // Exceeds the time between two polls, even if they time out.
constexpr Duration kMaxFailureDuration = 5s;
constexpr Duration kMaxMergeDuration = 30s;
// For reading and copying a shard's first pending range on a slow link, where a second owner would double the traffic.
constexpr Duration kMaxMergeDurationPerMiB = 2s;

}  // namespace

ShardPoller::ShardPoller(Tiers& tiers)
    : tiers_(tiers),
      rpc_client_(tiers.runtime, /*has_priority=*/true, kIdleConnectionTimeout),
      timer_(tiers.runtime, std::clamp<Duration>(tiers.options.merge_after / 4, 50ms, 1s),
             [this] { poll_partitions(); }) {
  tiers.server.register_handler<DelegatePollingRequest>(
      [this](const DelegatePollingRequest& request, const Responder<EmptyReply>& responder) {
        polls_[request.partition].delegated_until = tiers_.get_monotonic_time() + kStandbyDuration;
        responder.send_reply({});
      });
  tiers.health->add_check(std::bind_front(&ShardPoller::add_problems, this));
}

void ShardPoller::poll_partitions() {
  const MonotonicTime now = tiers_.get_monotonic_time();
  std::erase_if(failing_until_, [&](const auto& entry) { return entry.second <= now; });
  const std::vector<PartitionId>& partitions = tiers_.directory.get_partitions();
  std::set<PartitionId> polled_partitions;
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (tiers_.directory.is_assigned_to_self(index)) polled_partitions.insert(partitions[index]);
  }
  for (const auto& [partition, poll] : polls_) {
    if (now < poll.delegated_until) polled_partitions.insert(partition);
  }
  std::erase_if(
      polls_, [&](const auto& entry) { return !entry.second.is_pending && !polled_partitions.contains(entry.first); });
  for (const PartitionId partition : polled_partitions) {
    if (!std::exchange(polls_[partition].is_pending, true)) list_shards(partition, {});
  }
}

void ShardPoller::list_shards(PartitionId partition, ShardId start_after) {
  const auto on_reply = [this, partition](const Result<ListUnpublishedShardsReply>& reply) {
    PartitionPoll& poll = polls_.at(partition);
    std::vector<ShardDescription>& shards = poll.listed_shards;
    if (reply) shards.insert(shards.end(), reply->shards.begin(), reply->shards.end());
    if (reply && reply->has_more && !reply->shards.empty()) return list_shards(partition, shards.back().shard.id);
    const Duration merge_delay =
        compute_merge_delay(shards, tiers_.directory.get_partitions().size(), tiers_.options.merge_after);
    if (reply) {
      poll.error.reset();
      detect_stalls(poll, merge_delay);
    } else {
      handle_poll_failure(partition, reply.error());
    }
    report_shards(poll, merge_delay);
    shards = std::vector<ShardDescription>();
    poll.is_pending = false;
  };
  client::start_leader_call(tiers_.session, partition,
                            {rpc_client_, ListUnpublishedShardsRequest{partition, start_after},
                             Callback<ListUnpublishedShardsReply>(on_reply)},
                            kPollTimeout);
}

void ShardPoller::handle_poll_failure(PartitionId partition, const Error& error) {
  const MonotonicTime now = tiers_.get_monotonic_time();
  PartitionPoll& poll = polls_.at(partition);
  if (!std::exchange(poll.error, error)) poll.first_failure_time = now;
  poll.shards.clear();
  poll.stalled_paths.clear();
  if (now < poll.delegated_until) return;
  for (const NodeEndpoint& standby : rank_mergers(StoryId{partition.value}, tiers_.directory.get_mergers(), 2)) {
    if (standby.name != tiers_.self.name) return rpc_client_.notify(standby.address, DelegatePollingRequest{partition});
  }
}

void ShardPoller::detect_stalls(PartitionPoll& poll, Duration merge_delay) {
  const MonotonicTime now = tiers_.get_monotonic_time();
  const Duration timeout = compute_stall_timeout(merge_delay);
  const std::map<ShardId, ShardProgress> previous_shards = std::exchange(poll.shards, {});
  poll.stalled_paths.clear();
  for (const ShardDescription& shard : poll.listed_shards) {
    if (shard.end || shard.oldest_timestamp >= shard.closed_through) continue;
    ShardProgress& progress = poll.shards[shard.shard.id] = {shard.trimmed_through, now};
    const auto previous = previous_shards.find(shard.shard.id);
    if (previous != previous_shards.end() && previous->second.trimmed_through == shard.trimmed_through)
      progress = previous->second;
    const auto range_mib = static_cast<int64_t>(std::min(shard.size_bytes, kTargetBuildBytes) / kMiB);
    if (now - progress.unchanged_since > timeout + range_mib * kMaxMergeDurationPerMiB)
      poll.stalled_paths[shard.story.id] = shard.story.path;
  }
}

Duration ShardPoller::compute_stall_timeout(Duration merge_delay) const {
  // Without two holders, a segment goes to the archive, and is published only after its grace period.
  const Duration grace = tiers_.replicator.can_store_two_copies() ? 0s : tiers_.options.archive_grace;
  return tiers_.options.merge_after + merge_delay + grace + kMaxMergeDuration;
}

void ShardPoller::report_shards(const PartitionPoll& poll, Duration merge_delay) {
  std::map<std::string, std::pair<NodeEndpoint, ReportShardsRequest>> reports;
  const NodeEndpoint self{tiers_.self.name, tiers_.self.address};
  for (const ShardDescription& shard : poll.listed_shards) {
    const StoryId story = shard.story.id;
    std::vector<NodeEndpoint> owners = rank_mergers(story, tiers_.directory.get_mergers(), 2);
    if (owners.size() < 2 || (!tiers_.directory.is_unreachable(owners.front().name) &&
                              !failing_until_.contains(story) && !poll.stalled_paths.contains(story))) {
      owners.resize(std::min<size_t>(owners.size(), 1));
    } else if (owners.front().name != self.name) {
      owners.back() = self;  // It is known to reach the keepers.
    }
    for (const NodeEndpoint& owner : owners) {
      auto& report = reports.try_emplace(owner.name, owner, ReportShardsRequest{{}, merge_delay}).first->second.second;
      report.shards.push_back(shard);
    }
  }
  for (const auto& [name, report] : reports) send_report(report.first, report.second);
}

// The next poll repeats a lost report.
void ShardPoller::send_report(const NodeEndpoint& owner, const ReportShardsRequest& report) {
  const auto on_reply = [this, name = owner.name](const Result<ReportShardsReply>& reply) {
    if (!reply) return tiers_.directory.start_probing(name);
    for (const StoryId story : reply->failing_stories)
      failing_until_[story] = tiers_.get_monotonic_time() + kStandbyDuration;
  };
  rpc_client_.call(owner.address, report, kReportTimeout, on_reply);
}

std::vector<PartitionId> ShardPoller::list_failing_partitions() const {
  const MonotonicTime now = tiers_.get_monotonic_time();
  const std::vector<PartitionId>& partitions = tiers_.directory.get_partitions();
  // It can then neither reach the owners nor merge their stories itself, except through the archive's grace period.
  const auto is_unreachable = [this](const NodeStatus& merger) {
    return tiers_.directory.is_unreachable(merger.node.name);
  };
  const bool is_cut_off =
      std::ranges::any_of(tiers_.directory.get_mergers(), is_unreachable) && !tiers_.replicator.can_store_two_copies();
  std::vector<PartitionId> failing_partitions;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const auto poll = polls_.find(partitions[index]);
    if (poll == polls_.end() || !tiers_.directory.is_assigned_to_self(index)) continue;
    if (is_cut_off || (poll->second.error && now - poll->second.first_failure_time >= kPollTimeout))
      failing_partitions.push_back(partitions[index]);
  }
  return failing_partitions;
}

void ShardPoller::add_problems(Problems& problems) const {
  for (const auto& [partition, poll] : polls_) {
    if (poll.error && tiers_.get_monotonic_time() - poll.first_failure_time > kMaxFailureDuration)
      problems.push_back(
          fmt::format("cannot list the unmerged events of partition {}: {}", partition, poll.error->message));
    if (poll.stalled_paths.empty()) continue;
    problems.push_back(fmt::format("sees no merging in partition {} for {} of its stories, such as {}", partition,
                                   poll.stalled_paths.size(), poll.stalled_paths.begin()->second));
  }
}

}  // namespace storylog
