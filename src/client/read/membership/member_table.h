#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/read/scan/verdict_tracker.h"
#include "schema/protocol/lookup_messages.h"

namespace storylog {

class StorySet;

// The stories that one chronicle's registry adds to a read. Entries, records and layouts go in; the lookups to send and
// the stories to open come out. Part of a StorySet, and has its contract.
//
// Invariants:
// - A story is added once, and is then pending until it is opened, skipped or found to be irrelevant.
// - A pending story holds the read back at its creation time. None of its events is earlier.
// - A story has at most one lookup at a time.
class MemberTable {
 public:
  enum class Scope : uint8_t {
    kAllStories,
    kWatchedPaths,  // Only the stories that reuse the paths of deleted named stories.
  };

  MemberTable(StorySet& stories, Scope scope) : stories_(stories), scope_(scope) {}
  MemberTable(const MemberTable&) = delete;
  MemberTable& operator=(const MemberTable&) = delete;

  Scope get_scope() const { return scope_; }

  // Requires kWatchedPaths. `deleted_story` needs only a path if the read has not opened it.
  void watch_path(const StoryDescriptor& deleted_story);
  // Returns whether watch_path has added a path since the last call. All entries must then be applied again.
  bool take_path_change() { return std::exchange(has_new_paths_, false); }

  // Entries may be repeated, but each pass has the registry's order.
  void apply_entry(Timestamp timestamp, const RegistryEntry& entry);
  // Replaces the entries in [frontier, lost_through). All earlier ones must have been applied.
  void apply_records(const ListStoryRecordsReply& reply, Timestamp frontier, Timestamp lost_through);
  // Every entry below `frontier` has been applied.
  void advance_frontier(Timestamp frontier);

  // Returns a story that awaits finish_lookup or remove_lost_story from now on.
  std::optional<StoryId> start_lookup();
  // `layout` is absent if the story was deleted. The caller must open a returned story before the next batch.
  std::optional<StoryLayout> finish_lookup(StoryId story, std::optional<StoryLayout> layout);
  // Returns the path and the creation time of a pending story, or null.
  const VerdictTracker::Source* find_pending_story(StoryId story) const;
  // The caller must have reported the loss.
  void remove_lost_story(StoryId story);

 private:
  // A story may stop being pending in any state.
  enum class State : uint8_t {
    kQueued,  // To kLookingUp.
    kLookingUp,
    kDeferred,  // It may be deleted, and its tombstone's time decides whether that is an error. To kQueued.
  };

  struct PendingStory {
    PendingStory(VerdictTracker& tracker, const std::string& path, Timestamp end)
        : source(tracker, path, /*is_registry=*/true, StoryPosition{}, end) {}

    VerdictTracker::Source source;  // Its floor is the creation time.
    State state = State::kQueued;
    bool is_registered = true;   // Otherwise the floor is only a lower bound of the creation time.
    bool has_tombstone = false;  // It overrides an outdated layout.
  };

  struct Creation {
    StoryId id;
    Timestamp created_at;
  };

  bool is_in_scope(const std::string& path, StoryId story, Timestamp max_creation_time) const;
  void add_story(StoryId story, const std::string& path, Timestamp created_at, bool is_registered = true);
  void resume_story(StoryId story, PendingStory& pending);
  void apply_record(const StoryRecord& record, Timestamp frontier, Timestamp lost_through);
  void report_retired_stories(const StoryRecord& registry, Timestamp frontier, Timestamp lost_through);

  StorySet& stories_;
  const Scope scope_;
  std::map<std::string, StoryDescriptor> watched_stories_;  // The first deleted one of each path.
  bool has_new_paths_ = false;
  Timestamp frontier_;
  bool awaits_tombstones_ = true;  // Entries through FollowOrigin::deleted_through are yet to be applied.
  std::set<StoryId> added_stories_;
  std::map<std::string, Creation> last_stories_;  // The last added one of each path.
  std::map<StoryId, PendingStory> pending_stories_;
  std::deque<StoryId> queue_;  // Has every story in kQueued once.
};

}  // namespace storylog
