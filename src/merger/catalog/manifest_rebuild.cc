#include "merger/catalog/manifest_rebuild.h"

#include <algorithm>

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

// Blocks.
Result<std::vector<Extent>> read_candidate_packs(ObjectStore& store, StoryId story, const Extent& manifest) {
  const Result<std::vector<ListedPack>> packs = list_packs(store, story, manifest.start, manifest.end);
  if (!packs) return packs.error();
  std::vector<Extent> extents;
  for (const ListedPack& pack : *packs) {
    if (!may_be_listed(pack.name, manifest)) continue;
    const Result<SegmentFileTable> table = read_pack_table(store, pack);
    if (table) extents.push_back(table->entries.front().extent);
    if (!table && table.error().code == ErrorCode::kUnavailable) return table.error();
  }
  return extents;
}

std::vector<Extent> select_extents(StoryId story, const Extent& manifest, Timestamp expired_through,
                                   std::vector<Extent> candidates) {
  // The manifest may have listed a loss, whose ids are free again, in place of an upload that still has its events.
  std::vector<Extent> lost_segments;
  if (!manifest.excludes_loss) std::ranges::copy_if(candidates, std::back_inserter(lost_segments), &Extent::is_lost);
  std::erase_if(candidates, [&](const Extent& extent) {
    const auto overlaps_extent = [&](const Extent& lost) { return lost.start < extent.end && extent.start < lost.end; };
    return extent.level == 0 && !extent.is_lost && std::ranges::any_of(lost_segments, overlaps_extent);
  });
  StoredFiles files;
  for (const Extent& extent : candidates) files.copy_counts[extent.file] = 1;
  files.segments[story] = std::move(candidates);
  const CatalogRecord range{.expired_through = std::max(manifest.start, expired_through),
                            .merged_through = manifest.end};
  return rebuild_catalog_record(story, range, files, LogState::kLost, {}).extents;
}

}  // namespace

void rebuild_manifest_extents(Tiers& tiers, StoryId story, const Extent& manifest, Timestamp expired_through,
                              const Callback<std::vector<Extent>>& callback) {
  if (manifest.is_pack()) {
    return tiers.archive.run_maintenance_job<std::vector<Extent>>(
        [=](ObjectStore& store) { return read_candidate_packs(store, story, manifest); },
        [=](const Result<std::vector<Extent>>& packs) {
          packs ? callback(select_extents(story, manifest, expired_through, *packs)) : callback(packs.error());
        });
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
  run_operations(tiers.runtime, kArchiveDirectoryCount, kDirectoryConcurrency, read_directory,
                 [=](const Result<void>& read) {
                   if (!read) return callback(read.error());
                   callback(select_extents(story, manifest, expired_through, std::move(*candidates)));
                 });
}

}  // namespace storylog
