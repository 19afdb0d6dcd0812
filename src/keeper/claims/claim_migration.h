#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keeper/claims/claim_event_writer.h"
#include "keeper/claims/claim_id_check.h"
#include "keeper/claims/claim_loader.h"

namespace storylog::keeper {

// Removes the claims below `cutoff` that had ended, or whose leases had expired, before a full load was needed. See
// ShardRecord and RunningTime for the other parameters.
void remove_unpaused_claims(ClaimTable& table, Timestamp cutoff, Timestamp paused_leases_from, Timestamp legacy_end);

// Sets the leases of a full load to a lease clock of zero. Each starts again at `now`, because its owner may have been
// unable to renew, unless a later event of the same release shows that it had expired.
void restart_leases(LoadedClaims& claims, Timestamp now);

// Stores one event for each entry of a fully loaded table, after which a replay of only those events yields the table.
// A finished claim gets its finish id instead, and leaves the table. That event repeats the result, which would
// otherwise expire before the claim ends. A claim whose finish lies in `unreadable_times` leaves the table without an
// event, so that it is finished again once the range is readable.
class ClaimMigration {
 public:
  // `on_progress` runs when advance_migration should be called again, and may destroy the migration.
  ClaimMigration(const ClaimLeader& leader, ClaimEventWriter& writer, ClaimTable& table, ClaimResults results,
                 TimeSet unreadable_times, Task on_progress)
      : leader_(leader),
        writer_(writer),
        table_(table),
        results_(std::move(results)),
        unreadable_times_(std::move(unreadable_times)),
        on_progress_(std::move(on_progress)) {}

  // Stores at most one batch. Yields true once all events are proposed. After an error, it may be called again.
  Result<bool> advance_migration(const StoredShard& shard, Timestamp cutoff);

 private:
  bool needs_finish_id(const ClaimRecord& record) const;
  void select_batch(const StoredShard& shard);
  void store_batch(const StoredShard& shard);

  const ClaimLeader& leader_;
  ClaimEventWriter& writer_;
  ClaimTable& table_;
  ClaimResults results_;
  const TimeSet unreadable_times_;
  const Task on_progress_;
  std::string last_claim_id_;  // Of the batches so far.
  std::vector<ClaimRecord> batch_;
  std::optional<ClaimIdCheck> finish_ids_;  // Of the batch's claims that need one, in order.
  bool is_committing_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
