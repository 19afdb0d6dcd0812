#include "replication/log/commit_mark_writer.h"

#include "core/serialization.h"
#include "metadata/keys.h"
#include "replication/failover/membership.h"

namespace storylog {

// An idle partition has only empty entries and snapshots, and so causes no writes.
void CommitMarkWriter::record_entry(Epoch epoch, const LogEntry& entry) {
  if (entry.content.payload.empty() || entry.content.is_snapshot) return;
  mark_.epoch = epoch;
  mark_.index = entry.index;
}

void CommitMarkWriter::write_mark_if_due() {
  const MonotonicTime now = state_.context.get_monotonic_time();
  const PartitionVersion& version = state_.key.get_version();
  if (mark_.index == written_index_ || now < next_write_time_ || mark_.epoch != get_active_epoch(version.record).number)
    return;
  next_write_time_ = now + kWriteInterval;
  // The condition prevents a deposed leader from overwriting the mark of a later epoch.
  state_.context.node.metadata.commit_transaction(
      {{{make_partition_key(state_.partition), version.revision}},
       {{make_commit_mark_key(state_.partition), serialize_versioned(mark_)}}},
      scope_.bind([this, index = mark_.index](const Result<std::optional<Revision>>& revision) {
        if (!revision) return;
        if (!*revision) return state_.key.invalidate_version();
        written_index_ = index;
      }));
}

}  // namespace storylog
