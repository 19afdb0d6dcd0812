#pragma once

#include "replication/replica_state.h"

namespace storylog {

// Writes a partition's CommitMark, at most once per kWriteInterval. No commit waits for it.
class CommitMarkWriter {
 public:
  static constexpr Duration kWriteInterval = 10s;

  explicit CommitMarkWriter(ReplicaState& state) : state_(state) {}

  // Call it for each entry that this keeper has committed as the leader of `epoch`.
  void record_entry(Epoch epoch, const LogEntry& entry);
  // Call it several times a second.
  void write_mark_if_due();

 private:
  ReplicaState& state_;
  CommitMark mark_{.leader = state_.context.node.self.incarnation};
  LogIndex written_index_ = 0;
  MonotonicTime next_write_time_ = state_.context.get_monotonic_time() + kWriteInterval;
  CallbackScope scope_;
};

}  // namespace storylog
