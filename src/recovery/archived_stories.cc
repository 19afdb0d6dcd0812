#include "recovery/archived_stories.h"

#include "core/names.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_rebuild.h"
#include "merger/files/archive_objects.h"
#include "metadata/keys.h"
#include "metadata/retired_stories.h"
#include "metadata/unknown_time.h"
#include "recovery/archived_metadata.h"
#include "recovery/metadata_image.h"
#include "recovery/pack_search.h"
#include "recovery/parallel_calls.h"
#include "recovery/reused_ids.h"

namespace storylog {
namespace {

constexpr size_t kPackSearchThreadCount = 64;
constexpr size_t kMaxRoutinelyReadObjectCount = 256;  // Of shared objects, in a replay.

Result<void> add_shared_objects(ObjectStore& store, bool may_omit_objects, StoredFiles& files) {
  if (may_omit_objects) {
    const Result<std::vector<ObjectInfo>> sample = store.list_range("segments/", "", kMaxRoutinelyReadObjectCount + 1);
    if (!sample) return sample.error();
    files.omits_shared_objects = sample->size() > kMaxRoutinelyReadObjectCount;
    if (files.omits_shared_objects) return {};
  }
  const Result<std::vector<size_t>> indexes = list_used_directories(store);
  if (!indexes) return indexes.error();
  std::mutex mutex;
  return call_in_parallel(indexes->size(), kArchiveReadConcurrency, [&](size_t index) -> Result<void> {
    const Result<std::vector<ArchivedTable>> tables = read_archive_tables(store, (*indexes)[index]);
    if (!tables) return tables.error();
    const std::scoped_lock lock(mutex);
    for (const ArchivedTable& table : *tables) files.add_archived_file(table);
    return {};
  });
}

bool is_replayed(const std::set<std::string>& replayed_paths, const std::string& path) {
  return replayed_paths.contains(path) || replayed_paths.contains(fmt::format("{}/", get_chronicle_name(path)));
}

bool is_requested(const std::set<std::string>& replayed_paths, const std::string& path) {
  if (replayed_paths.empty() || is_replayed(replayed_paths, path)) return true;
  const auto member = replayed_paths.lower_bound(path);
  return is_registry_path(path) && member != replayed_paths.end() && member->starts_with(path);
}

using UnreadablePacks = std::map<StoryId, std::vector<UnreadablePack>>;

// A story that the image lacks may have any path.
Result<UnreadablePacks> add_packs(ObjectStore& store, MetadataImage& image, const std::set<std::string>& replayed_paths,
                                  StoredFiles& files) {
  Result<std::vector<StoryId>> stories = list_pack_stories(store);
  if (!stories) return stories.error();
  std::erase_if(*stories, [&](StoryId story) {
    const auto known = image.find_record<StoryPathRecord>(make_story_path_key(story));
    return known && !is_requested(replayed_paths, known->path);
  });
  std::mutex mutex;
  UnreadablePacks unreadable_packs;
  const Result<void> added =
      call_in_parallel(stories->size(), kPackSearchThreadCount, [&](size_t index) -> Result<void> {
        const StoryId story = (*stories)[index];
        const Result<CatalogVersion> catalog = read_catalog_version(image.get_values(), story);
        Result<StoryPacks> packs = catalog ? find_story_packs(store, story, *catalog->record) : catalog.error();
        if (!packs) return packs.error();
        const std::scoped_lock lock(mutex);
        files.add_story_packs(story, *packs);
        if (!packs->unreadable_packs.empty()) unreadable_packs[story] = std::move(packs->unreadable_packs);
        return {};
      });
  if (!added) return added.error();
  image.expand_packed_manifests(files);
  return unreadable_packs;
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

Result<void> resolve_reused_ids(ObjectStore& store, MetadataImage& image, StoredFiles& files, StoryRecord& record,
                                bool lacks_id_floors) {
  if (!lacks_id_floors) return remove_abandoned_segments(store, image, files, record);
  const Result<Timestamp> expiry = find_proven_expiry(store, files, record, image.get_known_through());
  if (!expiry) return expiry.error();
  record.expired_through = *expiry;
  return {};
}

// A running cluster reads the objects that its catalog names, although a restore could replace a missing one.
void remove_alternatives(MetadataImage& image, StoredFiles& files) {
  for (auto& [story, segments] : files.segments) {
    const CatalogRecord catalog = *image.get_catalog_version(story).record;
    std::erase_if(segments, [&](const Extent& segment) {
      for (const Extent& published :
           find_extents_from(catalog.extents, std::max(segment.start, catalog.expired_through))) {
        if (published.start >= segment.end) break;
        if (published.file && published.is_archived() && published.file != segment.file) return true;
      }
      return false;
    });
  }
}

std::vector<StoryId> list_retired_stories(MetadataImage& image) {
  std::vector<StoryId> stories;
  for (const RetiredIds& table : image.list_records<RetiredIds>(kRetiredIdPrefix))
    stories.insert(stories.end(), table.stories.begin(), table.stories.end());
  std::ranges::sort(stories);
  return stories;
}

// Returns whether the archive seems to lack an object for the story, which an unlisted shared object would explain.
bool has_unexplained_gap(const ArchivedStory& story) {
  return std::ranges::any_of(story.catalog.extents, [&](const Extent& extent) {
    return extent.is_lost && !extent.file && !story.is_unproven_gap(extent) &&
           std::ranges::count(story.published_losses, extent) == 0;
  });
}

void add_newer_stories(MetadataImage& image, const StoredFiles& files) {
  for (const StoryRecord& record : image.list_newer_stories(files))
    image.put_record(make_story_key(record.story.path), record);
}

void apply_deletion(StoryRecord& record, const std::map<StoryId, Timestamp>& deletions) {
  const auto deletion = deletions.find(record.story.id);
  if (deletion == deletions.end()) return;
  record.state = StoryState::kDeleted;
  record.deleted_at = deletion->second;
}

bool has_unused_pack(const ArchivedStory& story, const StoredFiles& files) {
  const auto segments = files.segments.find(story.record.story.id);
  return segments != files.segments.end() && std::ranges::any_of(segments->second, [&](const Extent& pack) {
           return std::ranges::count(story.catalog.extents, pack.file, &Extent::file) == 0;
         });
}

}  // namespace

Result<ArchiveContent> load_archive_content(ObjectStore& store, ContentRequest request) {
  auto& [replayed_paths, current_values, accepts_unverified_history, lists_shared_objects] = request;
  const bool may_omit_shared_objects = !replayed_paths.empty() && !current_values && !lists_shared_objects;
  // In this order, an object that the snapshot names is missing only if it has expired, was replaced, or is lost.
  MirrorTruncation truncation;
  Result<MirrorObject> mirror = load_archived_metadata(store, &truncation);
  if (!mirror) return mirror.error();
  const bool is_history_unverified = has_unverified_history(*mirror);
  if (!accepts_unverified_history && is_history_unverified) return make_unverified_history_error();
  Result<StoredEmptyTails> tails = load_empty_tails(store);
  if (!tails) return tails.error();
  StoredFiles files{.empty_tails = std::move(tails->tails)};
  if (auto added = add_shared_objects(store, may_omit_shared_objects && !is_history_unverified, files); !added)
    return added.error();

  ArchiveContent content{.mirror_position = mirror->position, .damaged_tail_keys = std::move(tails->damaged_keys)};
  if (mirror->is_truncated) content.truncation = std::move(truncation);
  MetadataImage image(std::move(current_values ? *current_values : mirror->values));
  Result<UnreadablePacks> unreadable_packs = add_packs(store, image, replayed_paths, files);
  if (!unreadable_packs) return unreadable_packs.error();
  if (auto checked = image.check_partial_tables(files, /*may_be_outdated=*/true); !checked) return checked.error();
  content.known_through = image.get_known_through();
  content.unknown_ranges = image.find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{}).ranges;
  image.remove_abandoned_ranges(files);
  if (is_history_unverified && !current_values) image.remove_unvouched_segments(files);
  if (current_values) remove_alternatives(image, files);
  add_newer_stories(image, files);
  const Result<std::map<StoryId, Timestamp>> deletions =
      read_archived_deletions(store, files, image.get_known_through());
  if (!deletions) return deletions.error();
  for (StoryRecord& record : image.list_records<StoryRecord>(kStoryPrefix)) {
    apply_deletion(record, *deletions);
    record.expired_through = image.compute_expired_through(record);
    const Result<void> resolved = is_replayed(replayed_paths, record.story.path)
                                      ? resolve_reused_ids(store, image, files, record, is_history_unverified)
                                      : Result<void>();
    if (!resolved) return resolved.error();
    const CatalogVersion catalog = image.get_catalog_version(record.story.id);
    ArchivedStory& story = content.stories.emplace_back(make_archived_story(std::move(record), *catalog.record, files));
    story.unreadable_packs = std::move((*unreadable_packs)[story.record.story.id]);
    if (!files.omits_shared_objects || !is_requested(replayed_paths, story.record.story.path)) continue;
    if (has_unused_pack(story, files)) content.migrating_stories.insert(story.record.story.id);
    if (has_unexplained_gap(story)) {
      lists_shared_objects = true;
      return load_archive_content(store, std::move(request));
    }
  }
  if (!replayed_paths.empty()) content.retired_stories = list_retired_stories(image);
  if (!image.get_status()) return image.get_status().error();
  if (auto mounted = store.check_mounted(); !mounted) return mounted.error();
  return content;
}

}  // namespace storylog
