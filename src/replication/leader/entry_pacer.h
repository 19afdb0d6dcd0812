#pragma once

#include "replication/replicated_log.h"

namespace storylog {

// Decides when a leader creates its next entry; docs/internals/tick.md has the rules. Performs no I/O.
//
// Cluster time only gives the phase of the slots. Every deadline is monotonic and at most `idle_interval` after the
// previous entry, so no behavior of the cluster clock can stop the entries.
class EntryPacer {
 public:
  // Two readings of the same instant.
  struct Instant {
    MonotonicTime monotonic_time;
    Timestamp cluster_time;
  };

  // While the cluster clock is slewed, the timer of a slot can expire just before it.
  static constexpr Duration kSlotTolerance = 200us;

  explicit EntryPacer(Duration idle_interval) : idle_interval_(idle_interval) {}

  Duration get_tick() const { return tick_; }

  // As in ReplicatedLog.
  void set_tick(Duration tick);
  void request_entry(EntryTiming timing, Instant now);
  void request_frequent_closes(MonotonicTime now);

  // Notes an entry, which serves all requests so far.
  void record_entry(Instant now);
  MonotonicTime get_due_time(bool has_uncommitted_entry) const;
  // Returns ReplicateRequest::slot_interval for the entry that is due.
  Duration get_due_slot_interval() const;

 private:
  MonotonicTime get_close_time() const;

  const Duration idle_interval_;
  Duration tick_{};
  Instant last_entry_;
  size_t immediate_request_count_ = 0;  // Since the last entry.
  size_t previous_immediate_request_count_ = 0;
  MonotonicTime requested_slot_ = MonotonicTime::max();
  MonotonicTime frequent_closes_end_;
  MonotonicTime shared_tick_end_;
};

}  // namespace storylog
