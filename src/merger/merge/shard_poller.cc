#include "merger/merge/shard_poller.h"

#include "merger/merge/story_plan.h"
#include "metadata/merger_ranking.h"

namespace storylog {

ShardPoller::ShardPoller(const MergerContext& context, MergerDirectory& directory)
    : context_(context),
      directory_(directory),
      timer_(context.runtime, std::clamp<Duration>(context.options.merge_after / 4, 50ms, 1s),
             [this] { poll_partitions(); }) {}

void ShardPoller::poll_partitions() {
  const std::vector<PartitionId>& partitions = directory_.get_partitions();
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (directory_.is_assigned_to_self(index) && pending_listings_.try_emplace(partitions[index]).second) {
      list_shards(partitions[index], {});
    }
  }
}

void ShardPoller::list_shards(PartitionId partition, ShardId start_after) {
  const auto on_reply = [this, partition](const Result<ListUnpublishedShardsReply>& reply) {
    std::vector<ShardDescription>& shards = pending_listings_.at(partition);
    if (reply) shards.insert(shards.end(), reply->shards.begin(), reply->shards.end());
    if (reply && reply->has_more && !reply->shards.empty()) return list_shards(partition, shards.back().shard.id);
    report_shards(shards);
    pending_listings_.erase(partition);
  };
  context_.session.call_leader(partition, ListUnpublishedShardsRequest{partition, start_after}, 2s, on_reply);
}

void ShardPoller::report_shards(const std::vector<ShardDescription>& shards) {
  std::map<Address, ReportShardsRequest> reports;
  for (const ShardDescription& shard : shards) {
    for (const NodeEndpoint& owner : rank_mergers(shard.story.id, directory_.get_mergers(), 1)) {
      reports[owner.address].shards.push_back(shard);
    }
  }
  const Duration merge_delay =
      compute_merge_delay(shards, directory_.get_partitions().size(), context_.options.merge_after);
  // The next poll repeats a lost report.
  for (auto& [address, report] : reports) {
    report.merge_delay = merge_delay;
    context_.get_rpc_client().notify(address, report);
  }
}

}  // namespace storylog
