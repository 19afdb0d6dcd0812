#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "replication/replica_state.h"

namespace storylog {

// Keeps a leader's entries out of its log while their clock is seconds ahead of every follower's last reported time.
//
// A candidate can neither carry over an entry from the future nor prove it uncommitted, so such an entry would stop
// the partition until its time. The leader cannot tell a jump of its clock from a pause, and so asks the followers.
// To the state machine, a queued entry is one that takes long to commit.
class FutureEntryQueue {
 public:
  using AppendFunction = std::function<void(const LogEntry&)>;

  // The references must outlive the queue. `append_entry` receives the queued entries in order.
  FutureEntryQueue(ReplicaState& state, const EpochRecord& epoch, AppendFunction append_entry)
      : state_(state),
        epoch_(epoch),
        append_entry_(std::move(append_entry)),
        probe_timer_(state.context.node.runtime.create_timer()) {}

  void record_follower_time(Timestamp time) { follower_time_ = std::max(follower_time_, time); }
  // Returns false if the caller may append `entry` at once.
  bool try_add_entry(const LogEntry& entry);

  size_t get_entry_count() const { return entries_.size(); }
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  bool is_confirmed(const LogEntry& entry) const;
  void probe_followers();
  void release_entries();

  ReplicaState& state_;
  const EpochRecord& epoch_;
  const AppendFunction append_entry_;
  Timestamp follower_time_;
  std::deque<LogEntry> entries_;
  size_t size_bytes_ = 0;
  const std::unique_ptr<Timer> probe_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
