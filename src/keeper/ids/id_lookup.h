#pragma once

#include "keeper/ids/id_check.h"
#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Sends the requests of an IdCheck's steps kResolve and kSearch. Destruction cancels it.
class IdLookup {
 public:
  // `check` is at `step`, and outlives the lookup. `on_done` receives the first step that needs no request from this
  // class, and may destroy the lookup. It may never run if the shard ends.
  IdLookup(PartitionContext& partition, const StoredShard& shard, IdCheck& check, IdStep step,
           Callback<IdStep> on_done);

  // Makes the lookup fail if it is still running after `timeout`.
  void set_timeout(Duration timeout);

 private:
  void start_step(const StoredShard& shard, IdStep step);
  void search_published_ids(const StoredShard& shard);
  void resolve_registrations(const StoredShard& shard);
  void handle_resolution(const IdResolution& resolution, const Result<ResolveIdsReply>& reply);
  void continue_lookup();
  void finish_lookup(Result<IdStep> result);

  PartitionContext& partition_;
  const ShardId shard_;
  IdCheck& check_;
  Callback<IdStep> on_done_;
  size_t pending_resolution_count_ = 0;
  ShardId unresolved_shard_;  // Of a resolution that must be repeated.
  Duration polled_duration_{};
  std::unique_ptr<Timer> poll_timer_;
  std::unique_ptr<Timer> timeout_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
