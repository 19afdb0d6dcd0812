#pragma once

#include <map>
#include <memory>
#include <vector>

#include "keeper/shards/shard_transfer.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Takes a leader's shards from kHandingOff, through kEnding, to kEnded. All progress that matters is in the logs of
// the source and its successors, so any new leader resumes a handoff. Exists from start_leading to stop_leading.
//
// Invariants:
// - A successor opens only after the source's end is committed, so at most one shard accepts events for a hash.
// - It opens with all of the source's untrimmed ids in its hash range, so a retry across the handoff is a duplicate.
// - It inherits the source's closed time as its floor, and stamps above the source's last clock. So a range that a
//   reader saw closed stays closed, and stamps keep their order, whatever the successor's own clock says.
class HandoffDriver {
 public:
  // Resumes the unfinished handoffs. Does not call the log.
  HandoffDriver(PartitionContext& partition, Proposer& proposer);

  // Replies once the handoff of `shard`, whose record must have successors, is complete and committed.
  void complete_handoff(ShardId shard, Responder<ControlReply> responder);
  // Starts to open the successors of `shard` if a restoration has left it in state kEnding.
  void resume_handoff(ShardId shard);
  // Required after every request that may have ended a shard without successors.
  void stop_cancelled_handoffs();
  // Answers the waiting callers with kOutcomeUnknown.
  void fail_handoffs();
  std::vector<StuckHandoff> list_stuck_handoffs() const;

 private:
  struct Handoff {
    std::vector<std::unique_ptr<ShardTransfer>> transfers;
    std::vector<Responder<ControlReply>> responders;
    MonotonicTime start_time;
  };

  Handoff& start_handoff(const ShardRecord& source);
  void advance_handoff(ShardId shard);
  void end_source_if_prefetched(ShardRecord source, const Handoff& handoff);
  void finish_handoff(ShardId shard, const ControlReply& reply);

  PartitionContext& partition_;
  Proposer& proposer_;
  std::map<ShardId, Handoff> handoffs_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
