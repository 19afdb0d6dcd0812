#pragma once

#include <boost/intrusive/list.hpp>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/read/follow/follow_pacer.h"
#include "client/read/read_budget.h"
#include "client/read/scan/verdict_tracker.h"
#include "client/session.h"
#include "core/time_set.h"
#include "runtime/callback_scope.h"
#include "schema/protocol/event_selection.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/summary_query.h"

namespace storylog {

// For each partition, an entry that follows every event that was acknowledged before the read began.
using BarrierIndexes = std::map<PartitionId, LogIndex>;

// The state of a read in which each story starts at its own oldest retained time.
struct DefaultStart {
  MonotonicTime start_time;
  std::map<std::string, Timestamp> first_creation_times;  // Of the first opened story, by path.
  std::map<std::string, Timestamp> first_start_times;     // Where the read of that story began.
};

// The time at which a deleted story ends. Its shards may hold later supplied timestamps, which never become final.
struct Tombstone {
  Timestamp timestamp;
  bool is_exact = true;  // Otherwise `timestamp` is a lower bound.
};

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
  bool skips_lost = false;
  EventSelection selection;
  MonotonicTime start_time;  // A layout that was requested since then is as good as a new one.
  uint32_t max_batch_bytes = UINT32_MAX;
  bool ignores_retention = false;         // The read may then have an expired event, and a later one with its id.
  bool starts_at_retained_times = false;  // Each story starts at its own oldest retained time.
  bool ends_at_now = false;               // Or at `start`, if that is later.
  TimeSet unselected_times;               // Mergers apply `selection` only between its ranges, to each gap separately.
  Task unreadable_range_observer;         // See RangeReader::set_unreadable_range_observer. May be empty.
  std::function<void(Timestamp)> loss_time_observer;  // See RangeReader::set_loss_time_observer. May be empty.
  std::function<void(Timestamp)> id_expiry_observer;  // See RangeReader::set_id_expiry_observer. May be empty.
  std::shared_ptr<DefaultStart> follow_start;         // Shared by the scans of a follow before and after a restore.
  // The last story that a follow has opened for each named path, or no id if it has skipped that story as deleted.
  // Shared like `follow_start`, and null in a replay.
  std::shared_ptr<std::map<std::string, StoryId>> followed_stories;
  Timestamp deleted_through;            // From the cursor of a resumed follow. See CursorExtension.
  std::optional<SummaryQuery> summary;  // See RangeReader::accept_partial_summaries.

  uint32_t get_batch_size_bytes() const { return std::min(page_bytes, max_batch_bytes); }
};

// Returns the size limit of a page that arrives compressed. Only a `page_bytes` below the default lowers it.
inline uint32_t get_large_page_bytes(uint32_t page_bytes) { return page_bytes >= kMiB ? kMaxPageBytes : page_bytes; }

Error make_expiry_error(std::string_view story_path, std::string_view cause);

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
  // Returns whether the read is a follow that was called before `timestamp`.
  bool is_after_follow_start(Timestamp timestamp) const;
  // Call it before reading a chronicle's story. The default start then skips no later story with the same path.
  void record_opened_story(const StoryDescriptor& story);
  // For a chronicle's story whose cached layout no coordinator has confirmed.
  void mark_story_unconfirmed(StoryId story) { unconfirmed_stories_.insert(story); }
  bool is_story_unconfirmed(StoryId story) const { return unconfirmed_stories_.contains(story); }
  // The next update removes `story` before it consumes any event.
  void discard_story(StoryIndex story);
  std::vector<StoryIndex> take_discarded_stories() { return std::exchange(discarded_stories_, {}); }
  // See IdFloorCheck::find_conflict. The next update must resolve the conflict before it consumes any event.
  void report_id_floor_conflict(StoryIndex story);
  std::vector<StoryIndex> take_id_floor_conflicts() { return std::exchange(id_floor_conflicts_, {}); }
  // Only a story's first tombstone counts. The next update must apply it before it consumes any event.
  void record_tombstone(StoryId story, Tombstone tombstone);
  const Tombstone* find_tombstone(StoryId story) const;
  // Returns the stories whose tombstones were recorded since the previous call.
  std::vector<StoryId> take_ended_stories() { return std::exchange(ended_stories_, {}); }
  // Call it after report_expired_story. A later scan that starts above `start` then skips nothing of that path.
  void record_story_start(const std::string& story_path, Timestamp start);
  // For a story that lacks the start of its range. Lists it as skipped if the read allows that, and otherwise ends the
  // read with kExpired. `created_at` may be the epoch for a story that is older than the read.
  void report_expired_story(const std::string& story_path, Timestamp created_at, std::string_view cause);
  // For a story whose range starts below its `expired_through`. `created_at` is as for report_expired_story.
  void report_expired_range(const StoryDescriptor& story, Timestamp created_at, Timestamp expired_through);
  // For a chronicle's deleted story that the read has not opened.
  void report_deleted_story(StoryId story, const std::string& story_path, Timestamp created_at);
  // Counts the named stories and the chronicles, which tell the read how far its range has closed.
  void set_source_count(size_t source_count, size_t deleted_source_count);
  void add_recreated_source() { ++source_count_; }
  // Returns whether the read continues without the named `story`. `deletion_time` is a lower bound.
  bool remove_deleted_source(const StoryDescriptor& story, Timestamp deletion_time);
  // Ends a follow whose stories are all deleted, once the registries show that none was created again in time.
  void check_remaining_sources();
  // Returns the removed stories whose paths may name new stories within the range. The next update must watch those
  // paths before it consumes any event.
  std::vector<StoryDescriptor> take_deleted_sources() { return std::exchange(deleted_sources_, {}); }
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
  Session& session_;
  uint64_t id_;
  ReadParameters parameters_;
  Task on_update_;
  VerdictTracker tracker_;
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
  std::vector<StoryDescriptor> deleted_sources_;
  std::set<StoryId> unconfirmed_stories_;
  std::shared_ptr<DefaultStart> default_start_;
  std::map<StoryId, Tombstone> tombstones_;
  std::vector<StoryId> ended_stories_;
  const uint64_t restore_count_ = session_.get_restore_count();
  size_t source_count_ = 0;
  bool has_several_sources_ = false;
  std::string last_deleted_path_;  // Of the last removed source.
  Timestamp last_deletion_time_;   // When the read removed it.
  bool is_update_scheduled_ = false;
  std::unique_ptr<Timer> deadline_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
