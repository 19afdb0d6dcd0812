#pragma once

#include <map>
#include <memory>
#include <set>

#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Serves ReadShardRequest from one replica's committed state.
//
// A delayed read is filed under the partition clock at which its reply becomes useful, so applying an entry costs
// nothing for the reads that it does not concern.
class ShardReader final : public ShardObserver {
 public:
  explicit ShardReader(PartitionContext& partition) : partition_(partition) {}

  void read_shard(ReadShardRequest request, Responder<ReadShardReply> responder);
  void reject_delayed_reads(const Rejection& rejection);

  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  // `previous_clock` is the partition clock of the entry before it.
  void handle_applied_entry(Timestamp previous_clock);
  void handle_new_events(ShardId shard, std::span<const IndexEntry> events) override;
  void handle_shard_change(ShardId shard) override;

 private:
  struct Read {
    ReadShardRequest request;
    Responder<ReadShardReply> responder;
    HashedFilter filter;

    // Returns the time through which the shard must be closed to send an event at `timestamp`.
    Timestamp compute_required_close(Timestamp timestamp) const;
  };

  struct DelayedRead {
    std::shared_ptr<const Read> read;
    Duration open_duration{};
    Timestamp wake_clock;
    std::unique_ptr<Timer> timeout_timer;
  };

  using ReadKey = std::pair<ShardId, uint64_t>;

  // Returns ReadShardReply::page_interval.
  Duration compute_page_interval(ShardId shard) const;
  // Answers the read with a rejection or an error if it returns null.
  const StoredShard* require_readable_shard(const Read& read) const;
  void delay_read(std::shared_ptr<const Read> read, Duration open_duration, Timestamp required_close);
  void lower_wake_clock(const ReadKey& key, DelayedRead& delayed_read, Timestamp wake_clock);
  bool is_close_awaited() const;
  void wake_read(ReadKey key);
  void wake_due_reads();
  void schedule_read(std::shared_ptr<const Read> read, bool is_cold);
  void send_page(const std::shared_ptr<const Read>& read);
  ReadShardReply make_reply(const ShardRecord& record, const StoryPosition& position) const;

  PartitionContext& partition_;
  std::map<ReadKey, DelayedRead> delayed_reads_;
  std::set<std::pair<Timestamp, ReadKey>> wake_order_;
  uint64_t delayed_read_count_ = 0;
  bool is_wake_scheduled_ = false;
  Epoch epoch_;
  Duration close_delay_{};
  CallbackScope scope_;
};

}  // namespace storylog::keeper
