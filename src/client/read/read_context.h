#pragma once

#include <boost/intrusive/list.hpp>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/follow/follow_pacer.h"
#include "client/read/membership/story_set.h"
#include "client/read/read_budget.h"
#include "client/session.h"
#include "runtime/callback_scope.h"

namespace storylog {

// The state that all layers of one read share. It outlives them.
//
// A reply changes only the source that receives it, which then schedules an update of its story. The update, at most
// one per loop iteration, interleaves the buffered events and lets the sources of those stories send their next
// requests.
class ReadContext {
 public:
  // Its destruction removes it from the context.
  class DemandListener
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~DemandListener() = default;

    // get_awaited_time or get_busy_until has a new result.
    virtual void handle_demand_change() = 0;
  };

  // `on_update` also runs at the wait deadline, and may destroy the context.
  ReadContext(Session& session, ReadParameters parameters, Task on_update);

  uint64_t get_id() const { return id_; }
  Session& get_session() const { return session_; }
  const ReadParameters& get_parameters() const { return parameters_; }
  VerdictTracker& get_tracker() { return tracker_; }
  StorySet& get_stories() { return stories_; }
  const std::optional<Error>& get_error() const { return error_; }
  ReadUsage& get_usage() { return usage_; }
  ReadAllowance& get_allowance() { return allowance_; }
  FollowPacer& get_pacer() { return pacer_; }
  bool is_follow() const { return !parameters_.wait_deadline; }
  // Returns whether the session has seen a restore since this context was created.
  bool was_restored() const { return restore_count_ != session_.get_restore_count(); }

  void schedule_update();
  void schedule_story_update(StoryIndex story);
  // Like schedule_story_update, during an update that has yet to call take_due_stories.
  void mark_story_due(StoryIndex story) { due_stories_.push_back(story); }
  // Returns each marked story once, in ascending order.
  std::vector<StoryIndex> take_due_stories();
  // Removes a deferred story whose request may be sent now.
  std::optional<StoryIndex> take_resumable_story();

  // Ends the read. Only the first error is kept.
  void fail_read(Error error);
  // Like fail_read, but a follow first returns its events below `timestamp`, which all sources must be able to reach.
  void fail_read_at(Timestamp timestamp, Error error);
  // Ends a follow that has returned the events below the lowest `timestamp` of fail_read_at.
  void check_deferred_error();
  // The next update removes `story` before it consumes any event.
  void discard_story(StoryIndex story);
  std::vector<StoryIndex> take_discarded_stories() { return std::exchange(discarded_stories_, {}); }
  // See IdFloorCheck::find_conflict. The next update must resolve the conflict before it consumes any event.
  void report_id_floor_conflict(StoryIndex story);
  std::vector<StoryIndex> take_id_floor_conflicts() { return std::exchange(id_floor_conflicts_, {}); }
  // If the read overlaps `range`, lists that if the read allows it, and otherwise ends the read with kDataLoss.
  void report_lost_range(const std::string& story_path, const TimeRange& range);

  // Returns how long the read may still wait for a story with `acceptance_window` to close. Zero if the wait deadline
  // has passed or the range is not due to close before it.
  Duration get_remaining_wait(Duration acceptance_window) const;

  // Returns the time through which the read needs all shards closed as soon as possible, or Timestamp::max().
  Timestamp get_awaited_time() const { return awaited_time_; }
  // Returns the partition clock until which the read needs every advance of every shard.
  Timestamp get_busy_until() const { return busy_until_; }
  void add_demand_listener(DemandListener& listener) { demand_listeners_.push_back(listener); }
  // Recomputes both times. Call it after consuming events.
  void update_demand();

 private:
  Timestamp estimate_start_time() const;

  Session& session_;
  uint64_t id_;
  ReadParameters parameters_;
  Task on_update_;
  VerdictTracker tracker_;
  StorySet stories_;
  std::optional<Error> error_;
  std::optional<VerdictTracker::Source> error_source_;  // Its floor is the timestamp of `deferred_error_`.
  Error deferred_error_;
  ReadUsage usage_;
  ReadAllowance allowance_;
  FollowPacer pacer_;
  Timestamp awaited_time_;
  Timestamp busy_until_;
  boost::intrusive::list<DemandListener, boost::intrusive::constant_time_size<false>> demand_listeners_;
  std::vector<StoryIndex> due_stories_;
  std::vector<StoryIndex> discarded_stories_;
  std::vector<StoryIndex> id_floor_conflicts_;
  const uint64_t restore_count_ = session_.get_restore_count();
  bool is_update_scheduled_ = false;
  std::unique_ptr<Timer> deadline_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
