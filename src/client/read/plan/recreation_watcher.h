#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "client/read/plan/registry_reader.h"

namespace storylog {

// Reads one chronicle's registry for the stories that reuse the paths of a read's deleted named stories. It holds the
// read back like a RegistryReader, so complete_through never passes an event of such a story.
class RecreationWatcher {
 public:
  RecreationWatcher(ReadContext& context, const std::string& registry_path, std::function<void(StoryLayout)> on_story);
  RecreationWatcher(const RecreationWatcher&) = delete;
  RecreationWatcher& operator=(const RecreationWatcher&) = delete;

  // `deleted_story` needs only a path if the read has not opened it. advance_registry must follow before the next
  // batch.
  void watch_path(const StoryDescriptor& deleted_story);
  // See RegistryReader.
  void advance_registry();
  void request_pages();

 private:
  bool is_recreated_story(const std::string& path, StoryId story, Timestamp max_creation_time) const;

  std::map<std::string, StoryDescriptor> deleted_stories_;  // The first of each path.
  bool has_new_paths_ = false;                              // `registry_` may have ignored their entries.
  std::optional<VerdictTracker::Source> pending_source_;    // Holds the read back until `registry_` exists.
  std::optional<RegistryReader> registry_;
  CallbackScope scope_;
};

}  // namespace storylog
