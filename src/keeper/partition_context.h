#pragma once

#include "keeper/admission/back_pressure.h"
#include "keeper/admission/index_growth_limiter.h"
#include "keeper/admission/quota_enforcer.h"
#include "keeper/append/append_scheduler.h"
#include "keeper/claims/claim_context.h"
#include "keeper/keeper_options.h"
#include "keeper/read/read_scheduler.h"
#include "keeper/state/partition_state.h"
#include "keeper/tick_selector.h"
#include "role/node_context.h"

namespace storylog::keeper {

// What all partitions of a keeper share. It outlives them.
struct KeeperContext {
  NodeContext node;
  KeeperOptions options;
  Session& session;
  TickSelector tick_selector{options.min_tick};
  AppendScheduler append_scheduler{node.runtime, options};
  ReadScheduler read_scheduler{node.runtime};
  QuotaEnforcer quotas;
  ClaimContext claims{session};
  size_t subscription_count = 0;
};

// What the components of one partition's replica share. It outlives them.
struct PartitionContext {
  KeeperContext& keeper;
  PartitionId id;
  ReplicatedLog& log;
  PartitionState state;
  BackPressure back_pressure;
  IndexGrowthLimiter index_growth;
};

}  // namespace storylog::keeper
