#pragma once

#include <string>

#include "keeper/append/load_meter.h"
#include "keeper/claims/claim_table.h"
#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// What the claims of one leader share. It outlives them.
struct ClaimLeader {
  PartitionContext& partition;
  Proposer& proposer;
  LoadMeter& load_meter;
};

// Proposes the events that the leader itself stores in one open shard. The caller requests their entry.
class ClaimEventWriter {
 public:
  ClaimEventWriter(const ClaimLeader& leader, ShardId shard) : leader_(leader), shard_(shard) {}

  // Each stamp must be passed to one of the next methods before any other call of the Proposer.
  Timestamp allocate_stamp() { return leader_.proposer.allocate_stamp(); }
  // Returns an id in the shard's hash range that no event has.
  std::string generate_id(Timestamp stamp);
  // Requires that no retained event has the id.
  void store_event(EventView event);
  void store_claim_event(const ClaimEvent& event, const std::string& operation_id, Timestamp stamp);

 private:
  const ClaimLeader& leader_;
  const ShardId shard_;
  WriterId writer_;
  uint32_t id_count_ = 0;
};

}  // namespace storylog::keeper
