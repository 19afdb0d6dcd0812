#pragma once

#include <list>
#include <memory>
#include <vector>

#include "keeper/partition_context.h"
#include "keeper/read/change_log.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Serves WatchPartitionRequest, with which clients learn which of their idle shards have changed.
class ChangeWatchers final : public ShardObserver {
 public:
  // Passes every notification on to `next_observer`.
  ChangeWatchers(PartitionContext& partition, ShardObserver& next_observer);

  void watch_partition(const WatchPartitionRequest& request, Responder<WatchPartitionReply> responder);
  void reject_watches(const Rejection& rejection);

  void handle_new_events(ShardId shard, std::span<const IndexEntry> events) override;
  void handle_shard_change(ShardId shard) override;
  // Must be called after each entry was applied. Does not call the log.
  void handle_applied_entry();

 private:
  struct Watch {
    Responder<WatchPartitionReply> responder;
    ChronicleSet chronicles;
    std::vector<ShardId> shards;  // Sorted.
    std::vector<Duration> open_durations;
    LogIndex after_index = 0;
    Timestamp wake_clock;
    std::unique_ptr<Timer> timer;

    bool includes_shard(ShardId shard) const;
  };

  std::vector<ShardChange> list_changes(const Watch& watch) const;
  void record_change(ShardId shard);
  void schedule_check();
  void finish_due_watches();
  void finish_watch(std::list<Watch>::iterator watch);

  PartitionContext& partition_;
  ShardObserver& next_observer_;
  ChangeLog change_log_;
  std::vector<ShardId> changed_shards_;  // By the entry that is being applied.
  std::list<Watch> watches_;
  bool is_check_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
