// Keeps PartitionRecord::epochs small.
//
// A replica that restarts needs the end of every untrimmed epoch, because no WAL record says that its last entries
// committed. While the trim point stands still, epochs can therefore only be shortened, and started less often.
#pragma once

#include <string_view>

#include "schema/topology.h"

namespace storylog {

// Drops the epochs that end below record.trim_index, and each member that a later epoch names too.
void prune_epochs(PartitionRecord& record);

// Removes a follower from the active epoch. The previous epoch then names it, because it may hold entries.
void remove_active_member(PartitionRecord& record, std::string_view node_name);

// Returns the number of epochs that prune_epochs keeps after the log was trimmed to `trim_index`.
size_t count_needed_epochs(const PartitionRecord& record, LogIndex trim_index);

// Returns how old the active epoch must be before the next one may add a third member.
Duration compute_admission_delay(size_t needed_epoch_count);
// Returns how old it must be before any next one may start.
Duration compute_epoch_delay(size_t needed_epoch_count);

}  // namespace storylog
