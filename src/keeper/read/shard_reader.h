#pragma once

#include <memory>

#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Serves ReadShardRequest from one replica's committed state.
class ShardReader {
 public:
  explicit ShardReader(PartitionContext& partition) : partition_(partition) {}

  void read_shard(ReadShardRequest request, Responder<ReadShardReply> responder);

  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  // `previous_clock` is the partition clock of the entry before it.
  void handle_applied_entry(Timestamp previous_clock);
  // Returns ReadShardReply::close_delay.
  Duration get_close_delay() const { return close_delay_; }

 private:
  struct Read {
    ReadShardRequest request;
    Responder<ReadShardReply> responder;
  };

  // Answers the read with a rejection or an error if it returns null.
  const StoredShard* require_readable_shard(const Read& read) const;
  void send_page(const std::shared_ptr<const Read>& read);
  ReadShardReply make_reply(const ShardRecord& record, const StoryPosition& position) const;

  PartitionContext& partition_;
  Epoch epoch_;
  Duration close_delay_{};
  CallbackScope scope_;
};

}  // namespace storylog::keeper
