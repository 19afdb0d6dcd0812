#pragma once

#include "recovery/archived_stories.h"

namespace storylog {

// Finds out whether a running cluster has deleted an object that a replay misses. It does so only after the archive's
// mirror has advanced. Blocks. Not thread-safe.
class StoryReloader {
 public:
  // The replay has loaded its stories with `request`, from the mirror at `position`.
  StoryReloader(ObjectStore& store, ContentRequest request, MirrorPosition position)
      : store_(store), request_(std::move(request)), position_(position) {}

  // Returns the story's current state, which is valid until the next call, or null if the mirror has never advanced.
  Result<const ArchivedStory*> reload_story(StoryId story);

 private:
  ObjectStore& store_;
  const ContentRequest request_;
  MirrorPosition position_;
  std::optional<ArchiveContent> content_;
};

}  // namespace storylog
