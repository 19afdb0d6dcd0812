// Erases the published events of log entries. See StateMachine::compact_entry for the contract.
#pragma once

#include "keeper/state/partition_state.h"
#include "replication/log/retained_events.h"

namespace storylog::keeper {

// `state` must have applied `entry`. Adds the events and dictionaries that remain to `retained`.
EntryContent compact_entry(const PartitionState& state, const LogEntry& entry, RetainedEvents& retained);

// Returns whether most of the events are published, or all of an ended shard, whose story may be deleted.
bool needs_compaction(const PartitionState& state, const RetainedEvents& retained);

}  // namespace storylog::keeper
