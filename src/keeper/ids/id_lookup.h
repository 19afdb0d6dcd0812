#pragma once

#include "keeper/ids/id_check.h"
#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Sends the requests of an IdCheck's steps. Destruction cancels it.
class IdLookup {
 public:
  // `check` is at `step`, and outlives the lookup. `on_done` receives the first step that needs no request from this
  // class, and may destroy the lookup. It may never run if the shard ends.
  IdLookup(PartitionContext& partition, const StoredShard& shard, IdCheck& check, IdStep step,
           Callback<IdStep> on_done);

 private:
  void start_step(const StoredShard& shard, IdStep step);
  void search_published_ids(const StoredShard& shard);
  void continue_lookup();
  void finish_lookup(Result<IdStep> result);

  PartitionContext& partition_;
  const ShardId shard_;
  IdCheck& check_;
  Callback<IdStep> on_done_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
