#include "recovery/pack_search.h"

#include <charconv>
#include <set>

#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/segment_locator.h"
#include "merger/files/file_summary.h"

namespace storylog {
namespace {

constexpr size_t kCursorPageSize = 1000;

// Returns whether one extent of `record` that needs no replacement covers the range of `pack`.
bool is_superseded(const Extent& pack, const CatalogRecord& record, const std::set<SegmentFileId>& listed_files) {
  const std::span<const Extent> extents =
      find_extents_from(record.extents, std::max(pack.start, record.expired_through));
  if (extents.empty() || extents.front().end < pack.end) return false;
  return extents.front().is_permanent() || listed_files.contains(extents.front().file);
}

// An S3 server may abort every read of a corrupted object, which is indistinguishable from a transient error.
Result<ArchivedTable> read_partial_table(ObjectStore& store, const Extent& pack, const Error& read_error) {
  Result<FileSummary> summary = read_file_summary(store, pack);
  if (!summary) return read_error;
  STORYLOG_LOG(kWarning, "cannot read archive object {}, so its summary is used: {}", make_pack_key(pack),
               read_error.message);
  return ArchivedTable{{.file = pack.file, .entries = std::move(summary->entries)}, read_error};
}

bool overlaps_any(const Extent& extent, const std::vector<TimeRange>& ranges) {
  return std::ranges::any_of(
      ranges, [&](const TimeRange& range) { return range.start < extent.end && extent.start < range.end; });
}

// Replaces the readable manifests that satisfy `is_selected` by their extents, at any level. Returns whether there was
// one.
Result<bool> expand_manifests(ObjectStore& store, StoryId story, CatalogRecord& record,
                              const std::function<bool(const Extent&)>& is_selected) {
  bool has_expanded = false;
  for (size_t index = 0; index < record.extents.size();) {
    const Extent extent = record.extents[index];
    if (extent.level > 0 && is_selected(extent)) {
      Result<Manifest> manifest = read_archived_manifest(store, story, extent);
      if (!manifest && manifest.error().code != ErrorCode::kDataLoss) return manifest.error();
      if (manifest && expand_manifest(record, {extent, std::move(manifest->extents)})) {
        has_expanded = true;
        continue;
      }
    }
    ++index;
  }
  return has_expanded;
}

// A pack that is newer than the mirror may have the ids of events that were given up since. Gives those up in `record`
// too, and removes their tables, because their objects may have been copied back. Returns whether `record` has changed.
Result<bool> apply_abandoned_ranges(ObjectStore& store, StoryId story, CatalogRecord& record,
                                    std::vector<ArchivedTable>& tables) {
  std::vector<TimeRange> ranges;
  for (const ArchivedTable& table : tables) {
    for (const TimeRange& range : table.abandoned_ranges) {
      const auto contains_range = [&](const TimeRange& known) {
        return known.start <= std::max(range.start, record.expired_through) && range.end <= known.end;
      };
      const bool is_new =
          std::ranges::none_of(record.abandoned_ranges, contains_range) && std::ranges::none_of(ranges, contains_range);
      if (is_new && range.end > record.expired_through) ranges.push_back(range);
    }
  }
  // A lost segment may cover such a range along with events that have survived.
  const auto is_abandoned = [&](const Extent& extent) {
    const auto contains_extent = [&](const TimeRange& range) {
      return range.start <= extent.start && extent.end <= range.end;
    };
    if (extent.is_lost && extent.level == 0) return extent.file && std::ranges::any_of(ranges, contains_extent);
    return overlaps_any(extent, ranges);
  };
  std::erase_if(tables, [&](const ArchivedTable& table) {
    return std::ranges::any_of(table.entries, is_abandoned, &SegmentFileEntry::extent);
  });
  Result<bool> has_changed = expand_manifests(store, story, record, is_abandoned);
  if (!has_changed) return has_changed;
  for (const Extent& extent : std::vector(record.extents)) {
    if (extent.level == 0 && is_abandoned(extent)) *has_changed |= replace_with_lost_extents(record, {&extent, 1}, {});
  }
  return has_changed;
}

// Returns the end of the last missing pack among `extents`, at any level, that ends within (range.start, range.end], or
// else range.start.
Result<Timestamp> find_deleted_end(ObjectStore& store, StoryId story, PackCursor& cursor,
                                   std::span<const Extent> extents, TimeRange range) {
  for (const Extent& extent : extents) {
    if (!extent.is_pack() || extent.end <= range.start || extent.start >= range.end) continue;
    bool is_missing = false;
    if (extent.level > 0) {
      const Result<Manifest> manifest = read_archived_manifest(store, story, extent);
      if (!manifest && manifest.error().code != ErrorCode::kDataLoss) return manifest.error();
      is_missing = !manifest;
      Result<Timestamp> end = manifest ? find_deleted_end(store, story, cursor, manifest->extents, range) : range.start;
      if (!end) return end;
      range.start = *end;
    } else if (extent.end <= range.end) {
      const Result<std::vector<ObjectInfo>> objects = cursor.find_objects(extent);
      if (!objects) return objects.error();
      is_missing = std::ranges::count(*objects, make_pack_key(extent), &ObjectInfo::key) == 0;
    }
    if (is_missing && extent.end <= range.end) range.start = extent.end;
  }
  return range.start;
}

}  // namespace

Result<void> expire_deleted_packs(ObjectStore& store, StoryId story, Timestamp retention_cutoff,
                                  CatalogRecord& record) {
  if (retention_cutoff <= record.expired_through) return {};
  PackCursor cursor(store, story);
  const Result<Timestamp> end =
      find_deleted_end(store, story, cursor, record.extents, {record.expired_through, retention_cutoff});
  if (!end) return end.error();
  record.expired_through = *end;
  std::erase_if(record.extents, [&](const Extent& extent) { return extent.end <= *end; });
  return {};
}

Result<std::vector<StoryId>> list_pack_stories(ObjectStore& store) {
  const Result<std::vector<std::string>> names = store.list_subdirectories(kPackPrefix);
  if (!names) return names.error();
  std::vector<StoryId> stories;
  for (const std::string& name : *names) {
    StoryId story;
    std::from_chars(name.data(), name.data() + name.size(), story.value, 16);
    if (name == fmt::format("{:016x}", story)) stories.push_back(story);
  }
  return stories;
}

Result<PackListing> list_recent_packs(ObjectStore& store, StoryId story, const CatalogRecord& record) {
  if (record.is_deleted()) return PackListing();
  const auto temporary = std::ranges::find_if_not(record.extents, &Extent::is_permanent);
  const Timestamp trusted_through = temporary != record.extents.end() ? temporary->start : record.merged_through;
  Result<std::vector<ListedPack>> packs = list_packs(store, story, std::max(trusted_through, record.expired_through));
  if (!packs) return packs.error();
  std::set<SegmentFileId> published_files;
  for (const Extent& extent : record.extents) published_files.insert(extent.file);
  std::set<SegmentFileId> listed_files;
  for (const ListedPack& pack : *packs) {
    if (pack.find_object() != nullptr) listed_files.insert(pack.name.file);
  }
  PackListing listing;
  for (ListedPack& pack : *packs) {
    if (published_files.contains(pack.name.file)) {
      listing.published_packs.push_back(std::move(pack));
    } else if (pack.name.level == 0 && !is_superseded(pack.name, record, listed_files)) {
      listing.unexplained_packs.push_back(std::move(pack));
    }
  }
  return listing;
}

Result<StoryPacks> find_story_packs(ObjectStore& store, StoryId story, const CatalogRecord& record) {
  const Result<PackListing> listing = list_recent_packs(store, story, record);
  if (!listing) return listing.error();
  std::vector<TimeRange> pack_ranges;
  for (const ListedPack& pack : listing->unexplained_packs) pack_ranges.push_back({pack.name.start, pack.name.end});
  CatalogRecord edited = record;
  const Result<bool> has_expanded = expand_manifests(store, story, edited, [&](const Extent& extent) {
    return !extent.is_pack() && overlaps_any(extent, pack_ranges);
  });
  if (!has_expanded) return has_expanded.error();
  StoryPacks packs;
  for (const ListedPack& pack : listing->published_packs) {
    if (pack.find_object() != nullptr) packs.tables.push_back({{.file = pack.name.file}});
  }
  for (const ListedPack& pack : listing->unexplained_packs) {
    Result<SegmentFileTable> table = read_pack_table(store, pack);
    if (table) {
      packs.tables.push_back({std::move(*table)});
    } else if (table.error().code != ErrorCode::kNotFound && table.error().code != ErrorCode::kDataLoss) {
      Result<ArchivedTable> partial_table = read_partial_table(store, pack.name, table.error());
      if (!partial_table) return partial_table.error();
      packs.tables.push_back(std::move(*partial_table));
    } else if (table.error().code == ErrorCode::kDataLoss ||
               (pack.find_object() == nullptr && pack.find_object(kSummarySuffix) != nullptr)) {
      packs.unreadable_packs.push_back({pack.name, table.error().message});
    }
  }
  const Result<bool> has_abandoned = apply_abandoned_ranges(store, story, edited, packs.tables);
  if (!has_abandoned) return has_abandoned.error();
  if (*has_expanded || *has_abandoned) packs.expanded_record = std::move(edited);
  return packs;
}

Result<Manifest> read_archived_manifest(ObjectStore& store, StoryId story, const Extent& extent) {
  RewrittenFilePointer rewritten_file;
  Result<std::string> bytes = read_archived_ranges(store, extent, {extent.bytes}, rewritten_file);
  Result<Manifest> manifest = bytes ? decode_manifest(story, *bytes) : bytes.error();
  if (manifest || manifest.error().code != ErrorCode::kDataLoss) return manifest;
  bytes = read_summarized_manifest(store, extent);
  return bytes ? decode_manifest(story, *bytes) : bytes.error();
}

PackCursor::PackCursor(ObjectStore& store, StoryId story) : store_(store), prefix_(make_pack_prefix(story)) {}

Result<std::vector<ObjectInfo>> PackCursor::find_objects(const Extent& pack) {
  const std::string stem = make_pack_key(pack, ".");
  const bool is_on_page = page_start_ && *page_start_ <= stem &&
                          (page_.size() < kCursorPageSize || page_.back().key.compare(0, stem.size(), stem) > 0);
  if (!is_on_page) {
    Result<std::vector<ObjectInfo>> page = store_.list_range(prefix_, stem, kCursorPageSize);
    if (!page) return page;
    page_start_ = stem;
    page_ = std::move(*page);
  }
  const auto first = std::ranges::lower_bound(page_, stem, {}, &ObjectInfo::key);
  const auto has_stem = [&](const ObjectInfo& object) { return object.key.starts_with(stem); };
  return std::vector(first, std::find_if_not(first, page_.end(), has_stem));
}

}  // namespace storylog
