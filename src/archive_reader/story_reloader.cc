#include "archive_reader/story_reloader.h"

namespace storylog {

Result<const ArchivedStory*> StoryReloader::reload_story(StoryId story) {
  static const ArchivedStory kDeletedStory{.catalog = {.expired_through = Timestamp::max()}};
  const Result<MirrorPosition> position = find_gapless_position(store_);
  if (!position) return position.error();
  if (*position > position_ || migrating_stories_.contains(story)) {
    request_.lists_shared_objects |= *position <= position_;
    Result<ArchiveContent> content = load_archive_content(store_, request_);
    if (!content) return content.error();
    content_ = std::move(*content);
    position_ = std::max(position_, *position);
    migrating_stories_ = content_->migrating_stories;
  }
  if (!content_) return nullptr;
  const auto get_id = [](const ArchivedStory& other) { return other.record.story.id; };
  const auto found = std::ranges::find(content_->stories, story, get_id);
  return found != content_->stories.end() ? &*found : &kDeletedStory;
}

}  // namespace storylog
