#include "metadata/retired_stories.h"

namespace storylog {

bool RetiredIds::add_story(StoryId story) {
  const auto position = std::ranges::lower_bound(stories, story);
  if (position != stories.end() && *position == story) return false;
  stories.insert(position, story);
  return true;
}

std::optional<StoryRecord> RetiredPaths::find_record(const std::string& path) const {
  const Hash128 hash = compute_hash128(path);
  const auto entry = std::ranges::lower_bound(paths, hash, {}, &RetiredPath::path_hash);
  if (entry == paths.end() || entry->path_hash != hash) return std::nullopt;
  return StoryRecord{.story = {.path = path},
                     .state = StoryState::kDeleted,
                     .deleted_at = entry->deleted_at,
                     .change_count = entry->change_count};
}

void RetiredPaths::put_record(const StoryRecord& deleted) {
  const Hash128 hash = compute_hash128(deleted.story.path);
  auto entry = std::ranges::lower_bound(paths, hash, {}, &RetiredPath::path_hash);
  if (entry == paths.end() || entry->path_hash != hash) entry = paths.emplace(entry);
  *entry = {hash, deleted.deleted_at, deleted.change_count};
}

std::string make_retired_id_key(StoryId story) {
  return fmt::format("{}{:03x}", kRetiredIdPrefix, story.value % kRetiredTableKeyCount);
}

std::string make_retired_path_key(std::string_view path) {
  return fmt::format("{}{:03x}", kRetiredPathPrefix, compute_hash128(path).low % kRetiredTableKeyCount);
}

void check_story_retired(MetadataStore& store, StoryId story, Callback<bool> callback) {
  read_record<RetiredIds>(store, make_retired_id_key(story),
                          [story, callback = std::move(callback)](const Result<StoredRecord<RetiredIds>>& table) {
                            if (!table) return callback(table.error());
                            callback(table->record && table->record->contains(story));
                          });
}

void read_retired_record(MetadataStore& store, const std::string& path, Callback<std::optional<StoryRecord>> callback) {
  read_record<RetiredPaths>(store, make_retired_path_key(path),
                            [path, callback = std::move(callback)](const Result<StoredRecord<RetiredPaths>>& table) {
                              if (!table) return callback(table.error());
                              callback(table->record ? table->record->find_record(path) : std::nullopt);
                            });
}

}  // namespace storylog
