#include "recovery/metadata_image.h"

#include "core/logging.h"
#include "core/names.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/archive_objects.h"
#include "metadata/cluster_record.h"
#include "metadata/keys.h"
#include "metadata/retention.h"
#include "metadata/retired_stories.h"
#include "metadata/unknown_time.h"

namespace storylog {
namespace {

// Returns the start of the contiguous lost segments among `extents` that reach `end`, or `end` if there is none.
Timestamp find_loss_start(std::vector<Extent> extents, Timestamp end) {
  std::erase_if(extents, [](const Extent& extent) { return !extent.is_lost || !extent.file || extent.level > 0; });
  std::ranges::sort(extents, std::greater(), &Extent::end);
  Timestamp start = end;
  for (const Extent& extent : extents) {
    if (extent.end >= start) start = std::min(start, extent.start);
  }
  return start;
}

KeyListing list_values(const MetadataImage::Values& values, const std::string& prefix) {
  KeyListing listing;
  for (auto entry = values.lower_bound(prefix); entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    listing.entries.push_back({entry->first, entry->second});
  }
  return listing;
}

}  // namespace

Result<CatalogVersion> read_catalog_version(const MetadataImage::Values& values, StoryId story) {
  return decode_catalog_listing(story, list_values(values, make_catalog_key(story)));
}

KeyListing MetadataImage::list_keys(const std::string& prefix) const { return list_values(values_, prefix); }

Timestamp MetadataImage::get_known_through() {
  // The margin exceeds the offset between two nodes' cluster times.
  return std::max(get_saved_time().time - kSaveInterval, Timestamp());
}

RunningTime MetadataImage::get_running_time() {
  const SavedTimeRecord saved = get_saved_time();
  if (!saved.is_converted) return saved.convert_running_time(saved.time);
  return find_record<RunningTime>(kRunningTimeKey).value_or(RunningTime());
}

void MetadataImage::advance_saved_time(Timestamp time) {
  const SavedTimeRecord saved = get_saved_time();
  if (time <= saved.time) return;
  if (!saved.is_converted) put_record(kRunningTimeKey, saved.convert_running_time(time));
  put_record(kSavedTimeKey, SavedTimeRecord{.time = time, .is_converted = true});
}

Timestamp MetadataImage::compute_expired_through(const StoryRecord& record) {
  return apply_retention(record, get_running_time());
}

bool MetadataImage::is_retired(StoryId story) {
  return find_record<RetiredIds>(make_retired_id_key(story)).value_or(RetiredIds()).contains(story);
}

std::optional<StoryRecord> MetadataImage::find_story_record(const std::string& path) {
  if (std::optional<StoryRecord> record = find_record<StoryRecord>(make_story_key(path))) return record;
  return find_record<RetiredPaths>(make_retired_path_key(path)).value_or(RetiredPaths()).find_record(path);
}

CatalogVersion MetadataImage::get_catalog_version(StoryId story) {
  return take_value(read_catalog_version(values_, story)).value_or(CatalogVersion{});
}

void MetadataImage::put_catalog_record(StoryId story, const CatalogVersion& previous, CatalogRecord record) {
  CatalogWrite write = make_catalog_write(story, previous, std::move(record));
  for (auto& [key, value] : write.transaction.writes) {
    if (value) {
      values_[key] = std::move(*value);
    } else {
      values_.erase(key);
    }
  }
}

void MetadataImage::expand_packed_manifests(const StoredFiles& files) {
  for (const auto& [story, record] : files.expanded_records)
    put_catalog_record(story, get_catalog_version(story), record);
}

uint64_t MetadataImage::count_restored_ranges() {
  const ClusterRecord cluster = find_record<ClusterRecord>(kClusterKey).value_or(ClusterRecord{});
  const UnknownTimeRecord unknown_time = find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{});
  const uint64_t range_count = unknown_time.ranges.size();
  const bool is_last_range_restored =
      cluster.last_restore && (cluster.last_restore == cluster.get_last_recovery() || range_count == 1);
  // A keeper that the restored mirror did not name may have supplied events of the range.
  if (is_last_range_restored && !unknown_time.has_surviving_log) return range_count;
  return std::min(unknown_time.restored_range_count, range_count);
}

void MetadataImage::remove_abandoned_ranges(StoredFiles& files) {
  const UnknownTimeRecord unknown_time = find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{});
  const uint64_t restored_count = count_restored_ranges();
  if (restored_count == 0 && unknown_time.has_surviving_log) return;
  std::span<const TimeRange> ranges = unknown_time.ranges;
  if (restored_count > 0) ranges = ranges.first(restored_count);
  if (ranges.empty() || ranges.back().end == Timestamp::max()) return;
  const Timestamp restored_at = ranges.back().end;
  const Timestamp lost_through = restored_at - kSaveInterval;  // With the margin of get_known_through.
  for (const StoryRecord& record : list_records<StoryRecord>(kStoryPrefix)) {
    const StoryDescriptor& story = record.story;
    const bool was_restored = story.created_at < lost_through && record.unknown_ranges.size() < ranges.size();
    if (!was_restored) continue;
    // The restore published only archived extents, so the lost range starts at or before `lost_from`.
    const CatalogVersion catalog = get_catalog_version(story.id);
    const std::vector<Extent>& extents = catalog.record->extents;
    const auto merged_loss =
        std::ranges::find_if(extents, [](const Extent& extent) { return extent.is_lost && !extent.is_archived(); });
    Timestamp lost_from = merged_loss != extents.end() ? merged_loss->start : catalog.record->merged_through;
    if (restored_count == 0) {
      // Release 0.3.0 does not record a restore, so only the story's lost segments prove that no log had the range.
      std::vector<Extent> known_extents = extents;
      if (const auto segments = files.segments.find(story.id); segments != files.segments.end())
        known_extents.insert(known_extents.end(), segments->second.begin(), segments->second.end());
      const Timestamp loss_start = find_loss_start(std::move(known_extents), lost_through);
      if (loss_start == lost_through) continue;
      lost_from = std::max(lost_from, loss_start);
    }
    // A range that ends after `restored_at` may have new events once the loss has expired. A registry never expires.
    const auto is_abandoned = [&](Timestamp start, Timestamp end) {
      return end > lost_from &&
             (end <= restored_at || (is_registry_path(story.path) && std::max(start, lost_from) < lost_through));
    };
    if (const auto segments = files.segments.find(story.id); segments != files.segments.end()) {
      std::erase_if(segments->second,
                    [&](const Extent& extent) { return !extent.is_lost && is_abandoned(extent.start, extent.end); });
    }
    const auto tail = files.empty_tails.find(story.id);
    if (tail != files.empty_tails.end() && is_abandoned(tail->second.start, tail->second.end))
      files.empty_tails.erase(tail);
  }
}

// An abandoned history ended before the image's began, and after their fork the two close different timestamps.
void MetadataImage::remove_unvouched_segments(StoredFiles& files) {
  const Timestamp known_through = get_known_through();
  for (const StoryRecord& record : list_records<StoryRecord>(kStoryPrefix)) {
    const auto stored = files.segments.find(record.story.id);
    if (stored == files.segments.end()) continue;
    const CatalogVersion catalog = get_catalog_version(record.story.id);
    const std::vector<Extent>& extents = catalog.record->extents;
    // get_archived_through includes the empty start of a merged extent, which other segments would replace.
    const auto merged = std::ranges::find_if_not(extents, &Extent::is_archived);
    const Timestamp archived_end = merged != extents.end() ? merged->start : catalog.record->merged_through;
    const Timestamp min_recent_end = known_through - record.story.acceptance_window;
    std::set<Timestamp> boundaries;
    for (const Extent& extent : extents) boundaries.insert(extent.end);
    const auto tail = files.empty_tails.find(record.story.id);
    if (tail != files.empty_tails.end() && tail->second.end >= min_recent_end) boundaries.insert(tail->second.start);
    std::ranges::sort(stored->second, std::greater(), &Extent::end);
    for (const Extent& extent : std::exchange(stored->second, {})) {
      if (extent.end > archived_end && extent.end < min_recent_end && !boundaries.contains(extent.end)) {
        STORYLOG_LOG(kWarning, "ignoring [{}, {}) of story {:?} in {}: it may belong to an abandoned history",
                     extent.start, extent.end, record.story.path, make_archive_key(extent));
        continue;
      }
      boundaries.insert(extent.start);
      stored->second.push_back(extent);
    }
  }
}

Result<void> MetadataImage::check_partial_tables(const StoredFiles& files, bool may_be_outdated) {
  for (const ArchivedTable& table : files.partial_tables) {
    for (const SegmentFileEntry& entry : table.entries) {
      const CatalogVersion catalog = get_catalog_version(entry.story);
      const Timestamp known_end =
          may_be_outdated ? get_archived_through(*catalog.record) : catalog.record->merged_through;
      if (entry.extent.end > known_end && !is_retired(entry.story)) return *table.read_error;
    }
  }
  return {};
}

std::vector<StoryRecord> MetadataImage::list_newer_stories(const StoredFiles& files) {
  constexpr Duration kRegistryAcceptanceWindow = std::chrono::milliseconds(1);  // Its events get keeper stamps.
  UnknownTimeRecord unknown_time = find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{});
  std::erase_if(unknown_time.ranges, [](const TimeRange& range) { return range.end == Timestamp::max(); });
  const Timestamp known_through = get_known_through();
  std::map<std::string, StoryRecord> records;
  for (const auto& [id, story] : files.stories) {
    std::optional<StoryRecord> record =
        records.contains(story.path) ? records.at(story.path) : find_story_record(story.path);
    const bool is_known = values_.contains(make_story_path_key(id));
    if (is_known && !(record && record->story.id == id && record->state == StoryState::kCreating)) continue;
    // An earlier recovery has abandoned such a story, and a backup keeps its objects.
    if (!is_known && (story.created_at < known_through || is_retired(id))) continue;
    if (!is_known && record && record->story.created_at > story.created_at) continue;
    // An earlier story with the path was deleted in the meantime.
    if (!is_known) {
      record = StoryRecord{.expired_through = record ? story.created_at : Timestamp(),
                           .unknown_ranges = unknown_time.ranges,
                           .earlier_unaccepted_range_count =
                               unknown_time.count_earlier_unaccepted_ranges(get_chronicle_name(story.path))};
    }
    record->story = story;
    record->state = StoryState::kActive;
    records.insert_or_assign(story.path, std::move(*record));
  }
  for (const auto& [path, record] : records) {
    const std::string registry_path = fmt::format("{}/", get_chronicle_name(path));
    if (values_.contains(make_story_key(registry_path))) continue;
    records.try_emplace(registry_path,
                        StoryRecord{{{~record.story.id.value}, registry_path, kRegistryAcceptanceWindow, known_through},
                                    StoryState::kActive});
  }
  std::vector<StoryRecord> stories;
  stories.reserve(records.size());
  for (auto& [path, record] : records) stories.push_back(std::move(record));
  return stories;
}

}  // namespace storylog
