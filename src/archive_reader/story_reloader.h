#pragma once

#include "recovery/archived_stories.h"

namespace storylog {

// Finds out whether a running cluster has deleted an object that a replay misses. It does so only after the archive's
// mirror has advanced, or if a pack may have replaced a shared object that was not listed. Blocks. Not thread-safe.
class StoryReloader {
 public:
  // The replay has loaded its stories with `request`, which has yielded `content`.
  StoryReloader(ObjectStore& store, ContentRequest request, const ArchiveContent& content)
      : store_(store),
        request_(std::move(request)),
        position_(content.mirror_position),
        migrating_stories_(content.migrating_stories) {}

  // Returns the story's current state, which is valid until the next call, or null if nothing can have changed.
  Result<const ArchivedStory*> reload_story(StoryId story);

 private:
  ObjectStore& store_;
  ContentRequest request_;
  MirrorPosition position_;
  std::set<StoryId> migrating_stories_;
  std::optional<ArchiveContent> content_;
};

}  // namespace storylog
