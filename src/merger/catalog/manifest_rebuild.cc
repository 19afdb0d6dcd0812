#include "merger/catalog/manifest_rebuild.h"

#include <algorithm>
#include <set>

#include "merger/catalog/catalog_rebuild.h"
#include "merger/files/pack_objects.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kDirectoryConcurrency = 4;  // Leaves maintenance threads for the verification of uploads.

bool may_be_listed(const Extent& extent, const Extent& manifest) {
  return extent.file != manifest.file && extent.level < manifest.level && manifest.start <= extent.start &&
         extent.end <= manifest.end;
}

// Reads need no table, so the summary replaces a damaged one. Blocks.
Result<std::vector<Extent>> read_candidate_packs(ObjectStore& store, StoryId story, const Extent& manifest) {
  const Result<std::vector<ListedPack>> packs = list_packs(store, story, manifest.start, manifest.end);
  if (!packs) return packs.error();
  std::vector<Extent> extents;
  for (const ListedPack& pack : *packs) {
    if (!may_be_listed(pack.name, manifest)) continue;
    const Result<SegmentFileTable> table = read_pack_table(store, pack);
    if (table) extents.push_back(table->entries.front().extent);
    if (table || table.error().code == ErrorCode::kNotFound) continue;
    if (table.error().code != ErrorCode::kDataLoss) return table.error();
    const Result<FileSummary> summary = read_file_summary(store, pack.name);
    if (!summary && summary.error().code != ErrorCode::kDataLoss) return summary.error();
    if (summary && summary->entries.size() == 1) extents.push_back(summary->entries.front().extent);
  }
  return extents;
}

bool is_overlapping(const Extent& first, const Extent& second) {
  return first.start < second.end && second.start < first.end;
}

// Returns whether another candidate could take the place of `extent`.
bool has_alternative(const Extent& extent, const std::vector<Extent>& candidates) {
  return std::ranges::any_of(candidates, [&](const Extent& other) {
    return other.level <= extent.level && other.file != extent.file && is_overlapping(other, extent);
  });
}

// The collector deletes whatever the result omits, so it has a damaged file only if no intact one has the range.
// Blocks.
Result<std::vector<Extent>> select_extents(ObjectStore& store, StoryId story, const Extent& manifest,
                                           Timestamp expired_through, std::vector<Extent> candidates) {
  // The manifest may have listed a loss, whose ids are free again, in place of an upload that still has its events.
  std::vector<Extent> lost_segments;
  if (!manifest.excludes_loss) std::ranges::copy_if(candidates, std::back_inserter(lost_segments), &Extent::is_lost);
  std::erase_if(candidates, [&](const Extent& extent) {
    return extent.level == 0 && !extent.is_lost &&
           std::ranges::any_of(lost_segments, std::bind_front(is_overlapping, extent));
  });
  StoredFiles files;
  // No manifest lists a temporary pack, and its deletion is pending, so it counts as the riskier copy.
  for (const Extent& extent : candidates)
    files.copy_counts[extent.file] = extent.is_pack() && !extent.is_permanent() ? 1 : kSafeObjectCopyCount;
  files.segments[story] = candidates;
  const CatalogRecord range{.expired_through = std::max(manifest.start, expired_through),
                            .merged_through = manifest.end};
  for (std::set<SegmentFileId> verified_files;;) {
    std::vector<Extent> extents = rebuild_catalog_record(story, range, files, LogState::kLost, {}).extents;
    const size_t damaged_count = files.damaged_copy_counts.size();
    for (const Extent& extent : extents) {
      if (!extent.file || !has_alternative(extent, candidates) || !verified_files.insert(extent.file).second) continue;
      const Result<bool> is_intact = is_archived_file_intact(store, extent);
      if (!is_intact) return is_intact.error();
      if (!*is_intact) files.damaged_copy_counts[extent.file] = files.copy_counts.at(extent.file);
    }
    if (files.damaged_copy_counts.size() == damaged_count) return extents;
  }
}

// Returns whether `extents` have more events than `manifest` listed. Only a pack's totals are always complete.
bool has_unlisted_events(const std::vector<Extent>& extents, const Extent& manifest) {
  uint64_t event_count = 0;
  for (const Extent& extent : extents) event_count += extent.event_count;
  return manifest.is_pack() && !manifest.excludes_loss && event_count > manifest.event_count;
}

// The objects of a range that was given up remain for a while, and the ids of their events may have been stored again.
// Blocks.
Result<std::vector<Extent>> select_listed_extents(ObjectStore& store, StoryId story, const Extent& manifest,
                                                  const CatalogRecord& record, std::vector<Extent> candidates) {
  std::erase_if(candidates, [&](const Extent& extent) {
    return std::ranges::any_of(record.abandoned_ranges, [&](const TimeRange& range) {
      return is_overlapping(extent, make_lost_extent(range.start, range.end));
    });
  });
  Result<std::vector<Extent>> extents = select_extents(store, story, manifest, record.expired_through, candidates);
  if (!extents || record.abandonment_count == 0 || !has_unlisted_events(*extents, manifest)) return extents;
  // `abandoned_ranges` lacks the range, but only a damaged pack can have been given up.
  for (Extent& extent : *extents) {
    const Result<bool> is_intact = extent.file && extent.level == 0 ? is_archived_file_intact(store, extent) : true;
    if (!is_intact) return is_intact.error();
    if (!*is_intact) extent = make_lost_extent(extent.start, extent.end);
  }
  if (!has_unlisted_events(*extents, manifest)) return extents;
  return make_error(ErrorCode::kDataLoss,
                    "cannot rebuild manifest {}: the archive has objects of a range in [{}, {}) that was given up "
                    "earlier; delete those, and repeat the command",
                    make_archive_key(manifest), manifest.start, manifest.end);
}

}  // namespace

void rebuild_manifest_extents(Tiers& tiers, StoryId story, const Extent& manifest, const CatalogRecordPointer& record,
                              const Callback<std::vector<Extent>>& callback) {
  const auto select_from = [=, &tiers](Result<std::vector<Extent>> candidates) {
    if (!candidates) return callback(candidates.error());
    tiers.archive.run_maintenance_job<std::vector<Extent>>(
        [=, extents = std::move(*candidates)](ObjectStore& store) {
          return select_listed_extents(store, story, manifest, *record, extents);
        },
        callback);
  };
  if (manifest.is_pack()) {
    return tiers.archive.run_maintenance_job<std::vector<Extent>>(
        [=](ObjectStore& store) { return read_candidate_packs(store, story, manifest); }, select_from);
  }
  const auto candidates = std::make_shared<std::vector<Extent>>();
  const auto read_directory = [=, &tiers](size_t directory_index, const Callback<void>& on_done) {
    const auto add_candidates = [=](const Result<std::vector<ArchivedTable>>& tables) {
      if (!tables) return on_done(tables.error());
      for (const ArchivedTable& table : *tables) {
        for (const SegmentFileEntry& entry : table.entries) {
          const Extent& extent = entry.extent;
          if (entry.story == story && may_be_listed(extent, manifest)) {
            // An unreadable object must not be selected in place of an intact copy.
            if (table.read_error) return on_done(*table.read_error);
            candidates->push_back(extent);
          }
        }
      }
      on_done({});
    };
    tiers.archive.run_maintenance_job<std::vector<ArchivedTable>>(
        [directory_index](ObjectStore& store) { return read_archive_tables(store, directory_index); }, add_candidates);
  };
  run_operations(
      tiers.runtime, kArchiveDirectoryCount, kDirectoryConcurrency, read_directory,
      [=](const Result<void>& read) { read ? select_from(std::move(*candidates)) : callback(read.error()); });
}

}  // namespace storylog
