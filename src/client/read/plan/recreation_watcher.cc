#include "client/read/plan/recreation_watcher.h"

namespace storylog {

RecreationWatcher::RecreationWatcher(ReadContext& context, const std::string& registry_path,
                                     std::function<void(StoryLayout)> on_story) {
  const ReadParameters& parameters = context.get_parameters();
  pending_source_.emplace(context.get_tracker(), registry_path, /*is_registry=*/true, StoryPosition{}, parameters.end);
  auto on_layout = [this, &context, on_story = std::move(on_story)](Result<StoryLayout> layout) {
    if (!layout) return context.fail_read(layout.error());
    registry_.emplace(context, std::move(*layout), on_story,
                      std::bind_front(&RecreationWatcher::is_recreated_story, this));
    has_new_paths_ = false;
    pending_source_.reset();
    context.schedule_update();
  };
  context.get_session().resolve_story({.path = registry_path}, parameters.timeout, scope_.bind(std::move(on_layout)));
}

void RecreationWatcher::watch_path(const StoryDescriptor& deleted_story) {
  has_new_paths_ |= deleted_stories_.try_emplace(deleted_story.path, deleted_story).second;
}

void RecreationWatcher::advance_registry() {
  if (!registry_) return;
  if (std::exchange(has_new_paths_, false)) registry_->rewind_registry();
  registry_->advance_registry();
}

void RecreationWatcher::request_pages() {
  if (registry_) registry_->request_pages();
}

bool RecreationWatcher::is_recreated_story(const std::string& path, StoryId story, Timestamp max_creation_time) const {
  const auto deleted = deleted_stories_.find(path);
  return deleted != deleted_stories_.end() && story != deleted->second.id &&
         max_creation_time > deleted->second.created_at;
}

}  // namespace storylog
