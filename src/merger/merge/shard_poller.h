#pragma once

#include <map>
#include <vector>

#include "merger/merger_directory.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// Lists the unpublished shards of this merger's share of the partitions, and reports each to its story's owner.
class ShardPoller {
 public:
  ShardPoller(const MergerContext& context, MergerDirectory& directory);

 private:
  void poll_partitions();
  void list_shards(PartitionId partition, ShardId start_after);
  void report_shards(const std::vector<ShardDescription>& shards);

  const MergerContext& context_;
  MergerDirectory& directory_;
  std::map<PartitionId, std::vector<ShardDescription>> pending_listings_;
  PeriodicTimer timer_;
};

}  // namespace storylog
