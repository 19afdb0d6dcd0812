#pragma once

#include "replication/replica_state.h"

namespace storylog {

// The first entries of a log share WAL files with trimmed entries of this and other partitions. If the next trim takes
// long, this class writes them again, so that those files, and the deleted events in them, are erased.
class LogRelocation {
 public:
  explicit LogRelocation(ReplicaState& state) : state_(state) {}

  // Call it periodically. Each call moves about 1 MiB at most.
  void relocate_entries();

 private:
  bool may_relocate() const;
  void rewrite_entries(const std::vector<LogEntry>& entries);

  ReplicaState& state_;
  LogIndex trim_index_ = 0;
  MonotonicTime trim_time_;
  std::optional<uint64_t> last_file_number_;  // That of the entry at `trim_index_`, once the relocation has started.
  LogIndex next_index_ = 0;
  LogIndex end_index_ = 0;
  bool is_reading_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
