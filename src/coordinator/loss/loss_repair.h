#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/coordinator_context.h"
#include "schema/catalog.h"
#include "schema/keeper_peer_messages.h"

namespace storylog {

// One attempt to restore the shards of the partitions that have reopened with lost entries, from the story records.
// See docs/internals/lost-ranges.md. Any number of attempts may run at once, and each may stop at any step.
//
// Such a partition opens, ends and hands off no shard until its `unrepaired_epoch` is cleared. The story records, which
// are read after that epoch was activated, therefore name every shard that the lost entries can have opened and not
// ended. A shard that they ended matters only while another shard names it as a predecessor or successor.
class LossRepair {
 public:
  // Returns the partitions that are ready for a repair, with their unrepaired epochs.
  static std::map<PartitionId, Epoch> list_due_partitions(const ClusterView& view);

  LossRepair(CoordinatorContext& context, std::map<PartitionId, Epoch> epochs);

  // Also returns true after a failure.
  bool is_finished() const { return is_finished_; }

 private:
  using Inheritances = std::map<ShardId, std::optional<ShardInheritance>>;  // Of ended shards, unless removed.
  struct Successor {
    ShardDescriptor shard;
    Timestamp inherited_timestamp;  // The highest timestamp of the ended shards that name it.
  };

  void list_shards(PartitionId partition, ShardId start_after);
  void record_successors(const ShardDescription& shard);
  void select_stories(const Result<std::vector<StoryRecord>>& records);
  void repair_next_story();
  void replace_first_shards(const StoryRecord& listed);
  void restore_sources(const StoryRecord& record, const CatalogHead& catalog);
  void restore_successors(const StoryRecord& record, const CatalogHead& catalog, const Inheritances& inheritances);
  std::optional<Timestamp> find_event_end(const StoryRecord& record, const ShardDescriptor& shard,
                                          const std::vector<ShardDescriptor>& successors);
  void send_requests(std::vector<RestoreShardRequest> requests,
                     const std::function<void(const Inheritances&)>& on_done);
  void clear_next_partition();
  bool is_unrepaired(const ShardDescriptor& shard) const { return epochs_.contains(shard.partition); }
  void fail_attempt(const Error& error);

  CoordinatorContext& context_;
  std::map<PartitionId, Epoch> epochs_;
  std::vector<StoryRecord> remaining_stories_;
  // From the unpublished shards of all partitions: those that have opened, and their unrepaired neighbours.
  std::set<ShardId> opened_shards_;
  std::map<StoryId, std::map<ShardId, ShardPredecessor>> predecessors_;
  std::map<StoryId, std::map<ShardId, Successor>> successors_;
  size_t pending_count_ = 0;
  std::optional<Error> error_;  // Of a keeper. The other stories are still repaired.
  bool is_finished_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
