#pragma once

#include <map>
#include <optional>
#include <vector>

#include "merger/tiers.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// Lists the unpublished shards of this merger's share of the partitions, and reports each to its story's owner.
//
// A live merger may be unable to do either job, so both have a standby. A second merger polls a partition while this
// one cannot. A second one owns a story while its owner is unreachable or failing, or its merging has stalled.
// Lasting failures and stalls are health problems.
class ShardPoller {
 public:
  explicit ShardPoller(Tiers& tiers);

  // See MergerStatus::unlisted_partitions.
  std::vector<PartitionId> list_failing_partitions() const;

 private:
  // Of an open shard that has closed an unpublished event.
  struct ShardProgress {
    Timestamp trimmed_through;
    MonotonicTime unchanged_since;
  };
  struct PartitionPoll {
    bool is_pending = false;
    MonotonicTime delegated_until = MonotonicTime::min();  // By another merger, to this one.
    std::vector<ShardDescription> listed_shards;           // Of the pending listing.
    std::optional<Error> error;
    MonotonicTime first_failure_time;
    std::map<ShardId, ShardProgress> shards;
    std::map<StoryId, std::string> stalled_paths;
  };

  void poll_partitions();
  void list_shards(PartitionId partition, ShardId start_after);
  void handle_poll_failure(PartitionId partition, const Error& error);
  void detect_stalls(PartitionPoll& poll, Duration merge_delay);
  Duration compute_stall_timeout(Duration merge_delay) const;
  void report_shards(const PartitionPoll& poll, Duration merge_delay);
  void send_report(const NodeEndpoint& owner, const ReportShardsRequest& report);
  void add_problems(Problems& problems) const;

  Tiers& tiers_;
  // Has its own connections. On a slow link, the pages and files of builds would delay a report for so long that the
  // owner forgets the story, and builds all of its pending ranges again.
  RpcClient rpc_client_;
  std::map<PartitionId, PartitionPoll> polls_;
  std::map<StoryId, MonotonicTime> failing_until_;
  PeriodicTimer timer_;
};

}  // namespace storylog
