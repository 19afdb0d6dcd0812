#pragma once

#include <deque>
#include <optional>

#include "replication/log/retained_events.h"
#include "replication/replica_state.h"

namespace storylog {

// The log is trimmed only from its start, and shares its WAL files with other partitions. One unpublished event would
// therefore keep everything that the keeper has written since. This class copies the old entries, without their
// published events, into files of their own, so that the shared files are erased.
//
// Invariants:
// - A compacted entry is valid on every replica, and in every later epoch. See StateMachine::compact_entry.
// - An entry keeps its previous WAL record until the new file is durable.
// - A copy has no epoch, so an original record stays that tells recovery how far the last epoch has committed.
class LogCompaction {
 public:
  LogCompaction(ReplicaState& state, const StateMachine& state_machine)
      : state_(state), state_machine_(state_machine) {}

  // Call it periodically.
  void run_maintenance();

 private:
  // The entries of one compacted file. A restart forgets them, and so compacts the log once more.
  struct Run {
    LogIndex first_index = 0;
    LogIndex end_index = 0;
    uint64_t size_bytes = 0;
    RetainedEvents retained;
    MonotonicTime due_time = MonotonicTime::max();  // Of its next compaction.
  };

  struct Job {
    Run run;
    LogIndex required_end_index = 0;  // The job replaces the runs below it, and may end at any entry from there on.
    LogIndex max_end_index = 0;
    uint64_t input_bytes = 0;
    uint64_t moved_bytes = 0;  // Of the retained events that come from a compacted file, which the job deletes.
    std::vector<LogEntry> entries;
  };

  // A compaction starts when an entry has the second age, and covers those with the first.
  Duration get_min_age() const { return state_.context.options.max_wal_file_age * 3 / 2; }
  Duration get_max_age() const { return state_.context.options.max_wal_file_age * 5 / 2; }
  void schedule_outdated_runs();
  void start_next_job();
  void start_job(LogIndex first_index, LogIndex required_end_index, LogIndex max_end_index);
  void read_next_entries();
  void compact_entries(const Result<std::vector<LogEntry>>& entries);
  uint64_t get_max_run_bytes() const;
  bool is_job_full() const;
  bool should_postpone_job() const;
  void write_file();
  void finish_job();
  void abandon_job();

  ReplicaState& state_;
  const StateMachine& state_machine_;
  std::deque<Run> runs_;  // Consecutive. Only the first can have trimmed entries.
  size_t checked_run_count_ = 0;
  std::optional<Job> job_;
  LogIndex trim_index_ = 0;
  MonotonicTime trim_time_;
  MonotonicTime next_job_time_;
  std::unique_ptr<Timer> step_timer_ = state_.context.node.runtime.create_timer();
  CallbackScope scope_;
};

}  // namespace storylog
