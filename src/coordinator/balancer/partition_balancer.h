#pragma once

#include "coordinator/coordinator_context.h"

namespace storylog {

// The part of the balancer that creates partitions and chooses their assignees, by committing what plan_partitions
// returns. Destruction stops it.
class PartitionBalancer {
 public:
  explicit PartitionBalancer(CoordinatorContext& context) : context_(context) {}

  // Call it several times a second.
  void balance_partitions();

 private:
  void commit_next_changes();

  CoordinatorContext& context_;
  size_t available_keeper_count_ = 0;  // In the previous call.
  int skipped_round_count_ = 0;
  bool is_committing_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
