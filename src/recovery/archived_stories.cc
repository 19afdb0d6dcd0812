#include "recovery/archived_stories.h"

#include <future>

#include "core/names.h"
#include "merger/catalog/catalog_rebuild.h"
#include "merger/files/archive_objects.h"
#include "metadata/keys.h"
#include "metadata/unknown_time.h"
#include "recovery/archived_metadata.h"
#include "recovery/metadata_image.h"
#include "recovery/proven_expiry.h"

namespace storylog {
namespace {

Result<StoredFiles> read_archive_files(ObjectStore& store, EmptyTails tails) {
  std::vector<std::future<Result<std::vector<ArchivedTable>>>> directories;
  StoredFiles files{.empty_tails = std::move(tails)};
  for (size_t index = 0; index < kArchiveDirectoryCount; ++index) {
    while (directories.size() < std::min(index + kArchiveReadConcurrency, kArchiveDirectoryCount)) {
      directories.push_back(std::async(std::launch::async, read_archive_tables, std::ref(store), directories.size()));
    }
    const Result<std::vector<ArchivedTable>> tables = directories[index].get();
    if (!tables) return tables.error();
    for (const ArchivedTable& table : *tables) files.add_archived_file(table);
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
  std::vector<Extent> published_losses;
  std::ranges::copy_if(catalog.extents, std::back_inserter(published_losses),
                       [](const Extent& extent) { return extent.is_lost && !extent.file; });
  catalog = rebuild_catalog_record(story, std::move(catalog), files, LogState::kLost,
                                   record.retention ? record.expired_through : Timestamp::min());
  // The segments may be newer than the story's record, and reuse the ids of the events below their id floor.
  record.expired_through = std::max(record.expired_through, catalog.ids_expired_through);
  return {std::move(record), std::move(catalog), archived_through, std::move(published_losses)};
}

}  // namespace

Result<ArchiveContent> load_archive_content(ObjectStore& store, ContentRequest request) {
  auto& [replayed_paths, current_values, accepts_unverified_history] = request;
  // In this order, an object that the snapshot names is missing only if it has expired or is lost.
  MirrorTruncation truncation;
  Result<MirrorObject> mirror = load_archived_metadata(store, &truncation);
  if (!mirror) return mirror.error();
  if (!accepts_unverified_history && has_unverified_history(*mirror)) return make_unverified_history_error();
  Result<StoredEmptyTails> tails = load_empty_tails(store);
  if (!tails) return tails.error();
  Result<StoredFiles> files = read_archive_files(store, std::move(tails->tails));
  if (!files) return files.error();

  ArchiveContent content{.damaged_tail_keys = std::move(tails->damaged_keys)};
  if (mirror->is_truncated) content.truncation = std::move(truncation);
  MetadataImage image(std::move(current_values ? *current_values : mirror->values));
  if (auto checked = image.check_partial_tables(*files, /*may_be_outdated=*/true); !checked) return checked.error();
  content.known_through = image.get_known_through();
  content.unknown_ranges = image.find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{}).ranges;
  image.remove_abandoned_ranges(*files);
  for (const StoryRecord& record : image.list_newer_stories(*files)) {
    image.put_record(make_story_key(record.story.path), record);
  }
  const Result<std::map<StoryId, Timestamp>> deletions =
      read_archived_deletions(store, *files, image.get_known_through());
  if (!deletions) return deletions.error();
  for (StoryRecord& record : image.list_records<StoryRecord>(kStoryPrefix)) {
    if (const auto deletion = deletions->find(record.story.id); deletion != deletions->end()) {
      record.state = StoryState::kDeleted;
      record.deleted_at = deletion->second;
    }
    const CatalogVersion catalog = image.get_catalog_version(record.story.id);
    record.expired_through = image.compute_expired_through(record);
    const std::string& path = record.story.path;
    if (replayed_paths.contains(path) || replayed_paths.contains(fmt::format("{}/", get_chronicle_name(path)))) {
      const Result<Timestamp> expiry = find_proven_expiry(store, *files, record, image.get_known_through());
      if (!expiry) return expiry.error();
      record.expired_through = *expiry;
    }
    content.stories.push_back(make_archived_story(std::move(record), *catalog.record, *files));
  }
  if (!image.get_status()) return image.get_status().error();
  return content;
}

}  // namespace storylog
