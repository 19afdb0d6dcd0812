#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "client/read/plan/chronicle_cache.h"
#include "client/read/scan/story_reader.h"

namespace storylog {

// Finds the stories of a chronicle that may have events in the read's range, by reading its registry story.
// No event of a story precedes its registration, so the list is final as far as the registry is. Each story
// holds back the read at its creation time until it is passed to `on_story` or skipped.
// A coordinator's story records replace a range of the registry that is lost, or that the mergers cannot serve.
// The session caches the final entries and the layouts, so a later read of a recent range needs only the keepers.
class RegistryReader {
 public:
  // Takes a story's path, its id, and a time at or after its creation.
  using StoryFilter = std::function<bool(const std::string&, StoryId, Timestamp)>;

  // An empty `filter` accepts every story.
  RegistryReader(ReadContext& context, StoryLayout registry_layout, std::function<void(StoryLayout)> on_story,
                 StoryFilter filter = {});
  RegistryReader(const RegistryReader&) = delete;
  RegistryReader& operator=(const RegistryReader&) = delete;
  ~RegistryReader();

  // Applies all entries again, without repeating a story. Call it when the filter accepts more stories.
  void rewind_registry();
  // Consumes the fetched registry entries and requests their stories' layouts.
  void advance_registry();
  // Must follow advance_registry.
  void request_pages() { registry_->request_pages(); }

 private:
  struct Creation {
    StoryId id;
    Timestamp created_at;
  };

  void open_registry(Timestamp start);
  void replace_lost_range(Timestamp max_end);
  void report_retired_stories(const StoryRecord& registry, Timestamp lost_through);
  void apply_record(const StoryRecord& record, Timestamp lost_through);
  void add_pending_story(StoryId story, const std::string& path, Timestamp created_at);
  void apply_entries();
  void apply_entry(const CachedChronicle::Entry& entry);
  void cache_final_entries();
  void request_layouts();
  void request_layout(StoryId story);
  void handle_reply(StoryId story, MonotonicTime request_time, Result<GetStoryReply> reply);
  void handle_layout(StoryId story, Result<GetStoryReply> reply);
  void handle_lost_story(StoryId story, bool is_layout_fresh);

  ReadContext& context_;
  StoryLayout registry_layout_;
  std::unique_ptr<StoryReader> registry_;
  std::set<StoryId> known_stories_;
  std::map<std::string, Creation> last_stories_;  // The last known one of each path.
  std::set<StoryId> unregistered_stories_;        // Their floors are only lower bounds of their creation times.
  std::set<StoryId> deleted_stories_;  // Pending stories with a tombstone, which overrides an outdated layout.
  std::function<void(StoryLayout)> on_story_;
  StoryFilter filter_;
  std::map<StoryId, VerdictTracker::Source> pending_stories_;  // The floor of each is its creation time.
  std::deque<StoryId> unrequested_stories_;
  std::set<StoryId> requested_stories_;
  std::set<StoryId> deferred_stories_;  // Requested again at their tombstones, or once `awaits_tombstones_` is false.
  std::shared_ptr<CachedChronicle> cache_;
  std::deque<CachedChronicle::Entry> uncached_entries_;
  bool awaits_tombstones_ = true;     // Entries through ReadParameters::deleted_through are yet to be applied.
  bool has_skipped_entries_ = false;  // Records have replaced them.
  bool uses_old_layouts_ = false;     // No coordinator has answered.
  CallbackScope scope_;
};

}  // namespace storylog
