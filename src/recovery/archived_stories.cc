#include "recovery/archived_stories.h"

#include <future>

#include "clock/saved_time.h"
#include "merger/files/archive_objects.h"
#include "metadata/keys.h"
#include "metadata/mirror/mirror_objects.h"
#include "recovery/catalog_rebuild.h"
#include "recovery/metadata_image.h"

namespace storylog {
namespace {

// Bounds how long a cluster can have run after the last time that it has archived.
constexpr Duration kMaxUnarchivedRunningTime = 1min;

Result<StoredFiles> read_archive_files(ObjectStore& store) {
  std::vector<std::future<Result<std::vector<SegmentFileTable>>>> directories;
  Result<StoredEmptyTails> stored = load_empty_tails(store);
  if (!stored) return stored.error();
  StoredFiles files{.empty_tails = std::move(stored->tails)};
  for (size_t index = 0; index < kArchiveDirectoryCount; ++index) {
    while (directories.size() < std::min(index + kArchiveReadConcurrency, kArchiveDirectoryCount)) {
      directories.push_back(std::async(std::launch::async, read_archive_tables, std::ref(store), directories.size()));
    }
    const Result<std::vector<SegmentFileTable>> tables = directories[index].get();
    if (!tables) return tables.error();
    for (const SegmentFileTable& table : *tables) files.add_file(table);
  }
  return files;
}

ArchivedStory make_archived_story(StoryRecord record, CatalogRecord catalog, const StoredFiles& files) {
  const StoryId story = record.story.id;
  // The snapshot's merged extents are not lost, but merely not archived yet.
  const auto merged = std::ranges::find_if_not(catalog.extents, &Extent::is_archived);
  Timestamp archived_through = merged == catalog.extents.end() ? catalog.merged_through : merged->start;
  while (!catalog.extents.empty() && !catalog.extents.back().is_archived()) {
    catalog.merged_through = std::max(catalog.extents.back().start, catalog.expired_through);
    catalog.extents.pop_back();
  }
  // A tail starts where archived segments end, so it reveals a lost object that the snapshot does not name.
  if (const auto tail = files.empty_tails.find(story); tail != files.empty_tails.end())
    archived_through = std::max(archived_through, tail->second.start);
  return {std::move(record),
          rebuild_catalog_record(story, std::move(catalog), files, LogState::kLost, Timestamp::min()),
          archived_through};
}

}  // namespace

Result<std::vector<ArchivedStory>> load_archived_stories(ObjectStore& store, Timestamp wall_time) {
  // In this order, an object that the snapshot names is missing only if it has expired or is lost.
  Result<std::optional<MirrorObject>> mirror = load_mirror(store);
  if (!mirror) return mirror.error();
  if (!*mirror) {
    return Error{ErrorCode::kNotFound,
                 "the archive has no metadata snapshot; a merger writes one within seconds of its start"};
  }
  const Result<StoredFiles> files = read_archive_files(store);
  if (!files) return files.error();

  MetadataImage image(std::move((*mirror)->values));
  for (const StoryRecord& record : image.list_newer_stories(*files)) {
    image.put_record(make_story_key(record.story.path), record);
  }
  const SavedTimeRecord clock = image.find_record<SavedTimeRecord>(kSavedTimeKey).value_or(SavedTimeRecord{wall_time});
  const Timestamp now = std::clamp(wall_time, clock.time, clock.time + kMaxUnarchivedRunningTime);
  std::vector<ArchivedStory> stories;
  for (StoryRecord& record : image.list_records<StoryRecord>(kStoryPrefix)) {
    const StoryId story = record.story.id;
    const Timestamp cutoff = record.retention ? clock.skip_gaps(now - *record.retention, now) : Timestamp();
    if (cutoff > record.story.created_at) record.expired_through = std::max(record.expired_through, cutoff);
    stories.push_back(make_archived_story(std::move(record), *image.get_catalog_version(story).record, *files));
  }
  if (!image.get_status()) return image.get_status().error();
  return stories;
}

}  // namespace storylog
