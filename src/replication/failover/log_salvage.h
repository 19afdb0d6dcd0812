#pragma once

#include <vector>

#include "replication/catch_up.h"

namespace storylog {

// Builds the log of an epoch that starts although committed entries are lost: a copy of the longest prefix that
// survives, from its last needed snapshot on.
//
// Any keeper may still hold some of the lost entries, and a committed entry is identified by its index alone. So no
// index is reused: the copy lies in a range that only one attempt uses, and every replica skips to it as to any
// snapshot. Nobody reads that range unless the attempt's epoch is activated.
class LogSalvage {
 public:
  // `uncommitted_entries` are consecutive entries of the fenced epoch. They are copied if they continue the prefix.
  // Each step schedules an update of the replica.
  LogSalvage(ReplicaState& state, const CatchUp& catch_up, uint64_t salvage_number,
             std::vector<LogEntry> uncommitted_entries);

  // Returns whether the copy is durable, or kUnavailable if a longer prefix may be available later.
  const Result<bool>& is_finished() const { return is_finished_; }
  LogIndex get_first_index() const { return first_index_; }
  LogIndex get_last_index() const { return next_index_ - 1; }
  Timestamp get_last_clock() const { return last_clock_; }

 private:
  void read_next_entries();
  void handle_entries(const Result<std::vector<LogEntry>>& entries);
  void copy_entry(LogEntry entry);
  void finish_copy(Result<bool> result);

  ReplicaState& state_;
  const CatchUp& catch_up_;
  const std::vector<LogEntry> uncommitted_entries_;
  const LogIndex first_source_index_;
  const LogIndex first_index_;
  LogIndex next_source_index_;
  LogIndex next_index_;
  Timestamp last_clock_;
  Result<bool> is_finished_ = false;
  uint64_t used_reserve_bytes_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
