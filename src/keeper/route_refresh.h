#pragma once

#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Reads a partition's route from the metadata store.
void read_route(KeeperContext& keeper, PartitionId partition, Callback<PartitionRoute> callback);

// Reads a partition's route from the metadata store into the keeper's session, so that keepers reach each other
// without a coordinator. A failure is ignored.
void refresh_route(KeeperContext& keeper, PartitionId partition, const CallbackScope& scope);

}  // namespace storylog::keeper
