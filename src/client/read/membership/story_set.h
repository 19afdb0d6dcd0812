#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/read/membership/member_table.h"
#include "client/read/read_parameters.h"

namespace storylog {

// Why a read includes a story.
enum class StoryRole {
  kNamed,            // Its deletion ends the read with kExpired, unless the read can skip it.
  kRecreated,        // It reuses the path of a deleted named story, and its deletion has the same effect.
  kRegistry,         // Its deletion ends the read. It is read without the filter, from any tier.
  kChronicleMember,  // Its deletion is an error only if it removed events that the read still needs.
};

// The time at which a deleted story ends. Its shards may hold later supplied timestamps, which never become final.
struct Tombstone {
  Timestamp timestamp;
  bool is_exact = true;  // Otherwise `timestamp` is a lower bound.
};

// The expired part of a story that a resumed follow may skip only if it has not missed an event there.
struct ExpiredRange {
  StoryLayout layout;  // The range ends at its `expired_through`.
  StoryPosition start;
};

// Owns the stories of one scan: it decides which are opened and where, which are skipped, which paths are watched, and
// which deletion or expiry ends the read. Performs no I/O and reads no clock. Not thread-safe.
//
// Invariants:
// - A story is opened once. An open story passes from kOpen to kDeleted, and never back.
// - The read omits a part of a story only after it has listed that path as skipped. That ends the read, unless it has
//   `skips_expired`, or its default start excludes that part.
// - Whatever may add a story or an error holds the read back until it is decided, so complete_through never passes it:
//   a pending member and an unchecked ExpiredRange here, and a registry by its reader.
class StorySet {
 public:
  // `parameters` and `tracker` must outlive it. `get_start_time` returns the best estimate of the cluster time at which
  // the read was called. `on_failure` ends the read, and may run more than once.
  StorySet(const ReadParameters& parameters, VerdictTracker& tracker, std::function<Timestamp()> get_start_time,
           std::function<void(Error)> on_failure);
  StorySet(const StorySet&) = delete;
  StorySet& operator=(const StorySet&) = delete;

  // Each of the read's sources is passed to one of these two, or to open_story, before any other call.
  MemberTable& add_chronicle(const StoryLayout& registry);
  void skip_deleted_path(const std::string& path);

  // Returns the position from which the story must be read.
  StoryPosition open_story(const StoryLayout& layout, StoryRole role);
  // For a story whose reader has ended.
  void close_story(StoryId story);

  // Returns a range that awaits finish_expiry_check from now on.
  std::optional<ExpiredRange> start_expiry_check();
  void finish_expiry_check(StoryId story, bool may_have_missed_event);

  // For a story whose range starts below `expired_through`.
  void report_expiry(const StoryDescriptor& story, StoryRole role, Timestamp expired_through);
  // Returns whether the read continues without an open story. `deletion_time` is a lower bound, and `now` an estimate
  // of the cluster time. If `was_restored`, the story may be lost instead.
  bool report_deletion(const StoryDescriptor& story, Timestamp deletion_time, Timestamp now, bool was_restored);
  // For an open story that has reached a tombstone which may have removed events that the read needs.
  void report_discarded_events(const std::string& path);

  // For a member whose cached layout no coordinator has confirmed.
  void mark_unconfirmed(StoryId story) { unconfirmed_stories_.insert(story); }
  // For a story that has ended before any of its events was consumed. Returns whether it is an unconfirmed member that
  // counts as deleted before the read, and must be closed without returning an event.
  bool try_discard_story(const StoryDescriptor& story, Timestamp deletion_time);

  const Tombstone* find_tombstone(StoryId story) const;
  // The results of these two must be applied before any event is consumed. The first returns the stories whose
  // tombstones were recorded since the previous call, and the second the registries that must be read from now on.
  std::vector<StoryId> take_ended_stories() { return std::exchange(ended_stories_, {}); }
  std::vector<std::pair<std::string, MemberTable*>> take_watched_registries();
  // Ends a follow whose stories are all deleted, once the registries show that none was created again in time.
  void check_remaining_sources();

 private:
  friend class MemberTable;

  enum class State : uint8_t { kOpen, kDeleted };

  struct OpenStory {
    StoryRole role = StoryRole::kNamed;
    State state = State::kOpen;
  };

  struct UncheckedRange {
    UncheckedRange(VerdictTracker& tracker, ExpiredRange range);

    ExpiredRange range;
    VerdictTracker::Source source;  // Its floor is the range's start.
  };

  bool is_follow() const { return parameters_.follow_history != nullptr; }
  // Returns whether the read is a follow that was called before `timestamp`.
  bool is_after_follow_start(Timestamp timestamp) const { return is_follow() && timestamp > get_start_time_(); }
  bool needs_expiry_check(const StoryLayout& layout, StoryRole role) const;
  void watch_path(const StoryDescriptor& deleted_story);
  bool remove_source(const StoryDescriptor& story, Timestamp deletion_time, Timestamp now, bool was_restored);
  // Only a story's first tombstone counts.
  void record_tombstone(StoryId story, Tombstone tombstone);
  void skip_deleted_member(StoryId story, const std::string& path, Timestamp created_at);
  // For a story that lacks the start of its range. `created_at` may be the epoch for one that is older than the read.
  void report_expired_story(const std::string& path, Timestamp created_at, std::string_view cause);
  void report_expired_range(const StoryDescriptor& story, Timestamp created_at, Timestamp expired_through);

  const ReadParameters& parameters_;
  VerdictTracker& tracker_;
  const std::function<Timestamp()> get_start_time_;
  const std::function<void(Error)> on_failure_;
  FollowHistory replay_history_;  // Takes the role of ReadParameters::follow_history in a replay.
  FollowHistory& history_;
  std::map<std::string, MemberTable> chronicles_;  // By registry path.
  std::vector<std::pair<std::string, MemberTable*>> watched_registries_;
  std::map<StoryId, OpenStory> open_stories_;
  std::map<StoryId, UncheckedRange> unchecked_ranges_;
  std::deque<StoryId> queued_checks_;
  std::set<StoryId> unconfirmed_stories_;
  std::map<StoryId, Tombstone> tombstones_;
  std::vector<StoryId> ended_stories_;
  size_t planned_source_count_ = 0;  // Includes the deleted paths.
  // The chronicles, and the named or recreated stories that are not deleted. They tell how far the range has closed.
  size_t live_source_count_ = 0;
  std::string last_deleted_path_;  // Of the last removed source.
  Timestamp last_removal_time_;
};

}  // namespace storylog
