// What happens to a shard when its partition's log loses committed entries. See docs/internals/lost-ranges.md.
#pragma once

#include "keeper/state/shard_record.h"

namespace storylog::keeper {

// Requires that the shard has not ended. `partition_clock` is that of the last entry that survived. The lost entries
// may have added events, ended the shard or opened it, so it serves nothing until it is restored.
void suspend_shard(ShardRecord& record, Timestamp partition_clock);

// Records that the generated ids of the events below `end` may be `max_id_lead` after their events. A lost log took
// that knowledge with it, so it comes from the catalog.
void restore_id_lead(ShardRecord& record, Timestamp end, Duration max_id_lead);

// Returns the record that replaces a suspended one, or a missing one if `suspended` is null. No entry of the lost log
// had a clock above `clock_limit`.
ShardRecord restore_shard(const ShardRecord* suspended, const RestoreShardRequest& request, Timestamp clock_limit);

}  // namespace storylog::keeper
