#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "client/read/read_position.h"
#include "client/session.h"
#include "runtime/callback_scope.h"

namespace storylog {

// For each partition, an entry that follows every event that was acknowledged before the read began.
using BarrierIndexes = std::map<PartitionId, LogIndex>;

// What to read, with all time bounds resolved.
struct ReadParameters {
  ReadPosition start;
  Timestamp end = Timestamp::max();
  EventFilter filter;
  std::optional<Tier> tier;
  bool skips_expired = false;
  std::optional<MonotonicTime>
      wait_deadline;  // When a replay stops waiting for its range to close. Absent in a follow.
  Duration timeout{};
  uint32_t page_bytes = 0;
  BarrierIndexes barrier_indexes;  // Empty unless the read has resolved "now".
};

// What the sources of a read contribute to its result.
struct ReadOutcome {
  std::optional<Error> error;
  // The lowest closed_through that a provisional page has passed. complete_through never rises above it.
  Timestamp frozen_through = Timestamp::max();
  Timestamp last_final_event;  // Returned as final, so only a lagging replica has not closed past it.
  Timestamp closes_at;
  std::set<std::string> overdue_keepers;
  std::set<std::string> skipped_stories;
};

// The resources that the sources of a read hold.
struct ReadUsage {
  static constexpr size_t kMaxBufferedBytes = 64 * kMiB;
  static constexpr size_t kMaxRequestCount = 128;

  size_t buffered_bytes = 0;
  size_t source_count = 0;
  size_t request_count = 0;  // Excludes long polls.
};

// The state that all layers of one read share. It outlives them.
//
// A reply changes only the source that receives it, which then schedules an update. The update, at most one per loop
// iteration, merges the buffered events and lets each source send its next request.
class ReadContext {
 public:
  // `on_update` also runs at the wait deadline, and may destroy the context.
  ReadContext(Session& session, ReadParameters parameters, Task on_update);

  Session& get_session() const { return session_; }
  const ReadParameters& get_parameters() const { return parameters_; }
  ReadOutcome& get_outcome() { return outcome_; }
  ReadUsage& get_usage() { return usage_; }
  bool is_follow() const { return !parameters_.wait_deadline; }

  void schedule_update();
  // Ends the read. Only the first error is kept.
  void fail_read(Error error);
  // Lists the story as skipped if the read allows that, and otherwise ends the read with kExpired.
  void report_expired_story(const std::string& story_path, std::string_view cause);

  // Returns how long the read may still wait for a story with `acceptance_window` to close. Zero if the wait deadline
  // has passed or the range is not due to close before it.
  Duration get_remaining_wait(Duration acceptance_window) const;

  // The merge has all events below `frontier`. `oldest_pending` is the earliest buffered event, if any.
  void set_merge_progress(Timestamp frontier, std::optional<Timestamp> oldest_pending);
  Timestamp get_frontier() const { return frontier_; }

  // Returns the time through which an open shard must close before the read needs to hear from it, even without events.
  Timestamp choose_wait_through(Timestamp closed_through) const;

 private:
  Session& session_;
  ReadParameters parameters_;
  Task on_update_;
  ReadOutcome outcome_;
  ReadUsage usage_;
  Timestamp frontier_;
  std::optional<Timestamp> oldest_pending_;
  bool is_update_scheduled_ = false;
  std::unique_ptr<Timer> deadline_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
