#pragma once

#include <functional>
#include <map>
#include <string>

#include "client/read/story_reader.h"

namespace storylog {

// Finds the stories of a chronicle that may have events in the read's range, by reading its registry story.
// No event of a story precedes its registration, so the list is final as far as the registry is.
class RegistryReader {
 public:
  RegistryReader(ReadContext& context, StoryLayout registry_layout, std::function<void(StoryLayout)> on_story);

  // Consumes the fetched registry entries and requests their stories' layouts.
  void advance_registry();
  // Must follow advance_registry and the update of the merge's frontier, on which the refetch of evicted entries
  // depends.
  void request_pages() { registry_.request_pages(); }

  // Every story with an event below this time was passed to `on_story` or skipped. Timestamp::max() at the end.
  Timestamp get_frontier() const;
  Timestamp get_final_through() const;

 private:
  struct PendingStory {
    std::string path;
    Timestamp created_at;
    bool is_requested = false;
  };

  void apply_entries();
  void request_layouts();
  void handle_layout(StoryId story, Result<GetStoryReply> reply);
  Timestamp get_oldest_pending_creation() const;

  ReadContext& context_;
  StoryReader registry_;
  std::function<void(StoryLayout)> on_story_;
  std::map<StoryId, PendingStory> pending_stories_;
  size_t request_count_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
