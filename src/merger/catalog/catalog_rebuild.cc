#include "merger/catalog/catalog_rebuild.h"

#include <algorithm>

#include "merger/catalog/catalog_edits.h"

namespace storylog {
namespace {

// How much time of a sequence of extents is in each unsafe state, from the worst state to the least bad one.
struct Risk {
  Duration lost{};
  Duration damaged{};      // Every copy fails a checksum, although some blocks may be readable.
  Duration upload_only{};  // One upload copy remains of an object that the archive lacks.
  Duration single_copy{};
  Duration unconfirmed{};  // A new archive object lacks an upload copy.

  auto operator<=>(const Risk&) const = default;
};

struct Cost {
  Risk risk;
  size_t change_count = 0;

  auto operator<=>(const Cost&) const = default;
};

// The cheapest sequence of extents from the start of the record to one timestamp.
struct Path {
  std::optional<Cost> cost;
  const Extent* last_extent = nullptr;  // Null if the path ends with a gap.
};

struct Candidate {
  const Extent* extent = nullptr;
  bool is_published = false;
};

bool is_any_log_lost(LogState logs) { return logs == LogState::kPartlyLost || logs == LogState::kLost; }

bool is_missing(const StoredFiles& files, const Extent& extent) {
  return extent.file && files.get_copy_count(extent) == 0;
}

// Such a file was still being written, or was being discarded.
bool lacks_copy_on_present_disk(const StoredFiles& files, const Extent& extent) {
  const auto is_present = [&](DiskId disk) { return files.merger_disks.contains(disk); };
  return std::cmp_less(files.get_copy_count(extent), std::ranges::count_if(extent.holders, is_present));
}

bool may_extend_record(const StoredFiles& files, const Extent& extent, LogState logs) {
  if (logs == LogState::kUntrimmed)
    return files.get_copy_count(extent) >= (extent.is_archived() ? kSafeObjectCopyCount : 2U);
  return is_any_log_lost(logs) || !lacks_copy_on_present_disk(files, extent);
}

// Keepers trim whatever the result covers, so it takes over a range that they still have only without any added risk.
bool may_move_end(const Risk& current, const Risk& later, LogState logs) {
  if (logs == LogState::kUntrimmed) return later <= current;
  return is_any_log_lost(logs) || later.lost <= current.lost;
}

Cost add_extent_cost(Cost cost, const StoredFiles& files, const Candidate& candidate, Duration length) {
  const Extent& extent = *candidate.extent;
  // A published loss stays, because the ids of its events may have been stored again since.
  if (is_missing(files, extent) || (extent.is_lost && !candidate.is_published)) cost.risk.lost += length;
  if (files.is_every_copy_damaged(extent.file)) cost.risk.damaged += length;
  // A new archive object without an upload copy may never have been published, and the archive may still lose it.
  const bool is_new_object = extent.is_archived() && !candidate.is_published;
  const size_t copy_count = files.get_copy_count(extent);
  if (is_new_object && copy_count < 2 && files.unarchived_files.contains(extent.file)) cost.risk.upload_only += length;
  if ((is_new_object || !extent.is_archived()) && copy_count < 2) cost.risk.single_copy += length;
  if (is_new_object && copy_count < kSafeObjectCopyCount) cost.risk.unconfirmed += length;
  if (!candidate.is_published) ++cost.change_count;
  return cost;
}

// A gap costs at least as much as any extent.
Cost add_gap_cost(Cost cost, Duration length) {
  Risk& risk = cost.risk;
  for (Duration* duration : {&risk.lost, &risk.damaged, &risk.upload_only, &risk.single_copy, &risk.unconfirmed})
    *duration += length;
  ++cost.change_count;
  return cost;
}

std::multimap<Timestamp, Candidate> list_candidates(StoryId story, const CatalogRecord& record,
                                                    const StoredFiles& files, LogState logs) {
  std::multimap<Timestamp, Candidate> candidates;
  const auto add_candidate = [&](const Extent& extent, bool is_published) {
    if (extent.end <= record.expired_through) return;
    candidates.emplace(std::max(extent.start, record.expired_through), Candidate{&extent, is_published});
  };
  for (const Extent& extent : record.extents) add_candidate(extent, true);
  const auto stored = files.segments.find(story);
  if (stored == files.segments.end()) return candidates;
  std::vector<const Extent*> extents;
  for (const Extent& extent : stored->second) {
    if (extent.start < record.merged_through || may_extend_record(files, extent, logs)) extents.push_back(&extent);
  }
  // Of equal costs the first is selected. A joined copy would make its originals obsolete, unlike their manifest.
  std::ranges::stable_sort(extents, {}, [](const Extent* extent) {
    return std::tuple(-extent->level, !extent->is_archived(), extent->file);
  });
  for (const Extent* extent : extents) add_candidate(*extent, false);
  return candidates;
}

std::map<Timestamp, Path> find_cheapest_paths(const CatalogRecord& record, const StoredFiles& files,
                                              const TimeRange& empty_range,
                                              const std::multimap<Timestamp, Candidate>& candidates) {
  std::map<Timestamp, Path> paths = {{record.expired_through, {Cost{}}}};
  for (const auto& [start, candidate] : candidates) {
    paths.try_emplace(start);
    paths.try_emplace(candidate.extent->end);
  }
  for (const Timestamp time : {empty_range.start, empty_range.end, record.merged_through})
    paths.try_emplace(std::max(time, record.expired_through));
  const auto offer_path = [](Path& path, const Path& offered) {
    if (!path.cost || offered.cost < path.cost) path = offered;
  };
  auto candidate = candidates.begin();
  for (auto point = paths.begin(), next = std::next(point); next != paths.end(); point = next++) {
    const Cost cost = *point->second.cost;
    for (; candidate != candidates.end() && candidate->first == point->first; ++candidate) {
      const Extent* extent = candidate->second.extent;
      offer_path(paths.at(extent->end),
                 {add_extent_cost(cost, files, candidate->second, extent->end - point->first), extent});
    }
    const Duration length = empty_range.contains(point->first) ? Duration() : next->first - point->first;
    offer_path(next->second, {add_gap_cost(cost, length)});
  }
  return paths;
}

// Returns an extent in a merged file that does not exist, on a disk that no merger has.
Extent make_missing_extent(StoryId story, Timestamp start, Timestamp end) {
  const uint64_t unused_id = (story.value ^ static_cast<uint64_t>(end.time_since_epoch().count())) | 1U;
  return {.start = start,
          .end = end,
          .empty_through = start,
          .file = SegmentFileId{unused_id},
          .bytes = {.size_bytes = 1},
          .index_size_bytes = 1,
          .holders = {DiskId{unused_id}}};
}

void expire_missing_prefix(CatalogRecord& record, const StoredFiles& files, Timestamp retention_cutoff) {
  for (const Extent& extent : record.extents) {
    if (extent.end > retention_cutoff || files.get_copy_count(extent) > 0) break;
    // An empty extent never had a file.
    if (extent.file || extent.is_lost) record.expired_through = extent.end;
  }
  std::erase_if(record.extents, [&](const Extent& extent) { return extent.end <= record.expired_through; });
}

bool is_overlapping(const Extent& first, const Extent& second) {
  return first.start < second.end && second.start < first.end;
}

// Returns the extents of the story's existing files that overlap one of another file.
std::vector<Extent> list_overlapping_extents(StoryId story, const CatalogRecord& record, const StoredFiles& files) {
  std::vector<Extent> extents;
  if (const auto stored = files.segments.find(story); stored != files.segments.end()) extents = stored->second;
  std::ranges::copy_if(record.extents, std::back_inserter(extents), [&](const Extent& extent) {
    return files.get_copy_count(extent) > 0 && (extent.level > 0 || !files.indexed_files.contains(extent.file));
  });
  std::ranges::sort(extents, {}, &Extent::start);
  std::vector<Extent> overlapping;
  Timestamp earlier_end = Timestamp::min();
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    if (extent.start < earlier_end || (index + 1 < extents.size() && extents[index + 1].start < extent.end))
      overlapping.push_back(extent);
    earlier_end = std::max(earlier_end, extent.end);
  }
  return overlapping;
}

// Mergers delete a merged file only after the publication of its replacement. `alternatives` overlap `pack`.
bool was_published(const Extent& pack, const std::vector<Extent>& alternatives, const CatalogRecord& previous,
                   const StoredFiles& files) {
  const auto is_present = [&](DiskId disk) { return files.merger_disks.contains(disk); };
  return std::ranges::any_of(previous.extents, [&](const Extent& source) {
    return is_overlapping(source, pack) && source.holders.size() > 1 && is_missing(files, source) &&
           std::ranges::all_of(source.holders, is_present) &&
           std::ranges::none_of(alternatives, std::bind_front(is_overlapping, source));
  });
}

}  // namespace

std::vector<Extent> list_unconfirmed_packs(StoryId story, const CatalogRecord& previous, const CatalogRecord& record,
                                           const StoredFiles& files, LogState logs) {
  std::vector<Extent> packs;
  // Only the tables of packs that `previous` lacks are read.
  std::ranges::copy_if(record.extents, std::back_inserter(packs), [&](const Extent& extent) {
    return extent.is_pack() && files.indexed_files.contains(extent.file);
  });
  if (packs.empty()) return packs;
  const std::vector<Extent> overlapping = list_overlapping_extents(story, previous, files);
  std::erase_if(packs, [&](const Extent& pack) {
    std::vector<Extent> alternatives;
    std::ranges::copy_if(overlapping, std::back_inserter(alternatives),
                         [&](const Extent& other) { return other.file != pack.file && is_overlapping(other, pack); });
    const bool keepers_may_have_events = logs != LogState::kLost && pack.end > previous.merged_through;
    return (alternatives.empty() && !keepers_may_have_events) || was_published(pack, alternatives, previous, files);
  });
  return packs;
}

CatalogRecord rebuild_catalog_record(StoryId story, CatalogRecord record, const StoredFiles& files, LogState logs,
                                     Timestamp retention_cutoff) {
  if (record.is_deleted()) return record;
  TimeRange empty_range;
  if (const auto tail = files.empty_tails.find(story); tail != files.empty_tails.end() && is_any_log_lost(logs))
    empty_range = {tail->second.start, tail->second.end};
  const std::map<Timestamp, Path> paths =
      find_cheapest_paths(record, files, empty_range, list_candidates(story, record, files, logs));
  auto point = paths.lower_bound(record.merged_through);
  for (auto later = point; later != paths.end(); ++later) {
    if (may_move_end(point->second.cost->risk, later->second.cost->risk, logs)) point = later;
  }
  record.merged_through = point->first;

  std::vector<Extent> extents;  // In reverse order.
  while (point != paths.begin()) {
    const Timestamp end = point->first;
    const Extent* extent = point->second.last_extent;
    point = extent != nullptr ? paths.find(std::max(extent->start, record.expired_through)) : std::prev(point);
    // A missing archive object stays in the catalog, because it may be uploaded again. A missing merged file stays too
    // if any shard has its log: that shard knows of no loss, so only its failing id lookups make it refuse claims.
    // A gap counts as such a file.
    const Extent chosen = extent != nullptr ? *extent : make_missing_extent(story, point->first, end);
    const bool is_lost = logs == LogState::kLost && !chosen.is_archived() && is_missing(files, chosen);
    extents.push_back(is_lost ? make_lost_extent(point->first, end) : chosen);
    if (extent == nullptr && empty_range.contains(point->first))
      extents.back() = {.start = point->first, .end = end, .empty_through = end};
  }
  for (const Extent& extent : extents) {
    if (extent.level > 0 && !extent.excludes_loss && std::ranges::count(record.extents, extent) == 0)
      add_loss_bound(record, {extent.start, extent.end});
  }
  record.extents.assign(extents.rbegin(), extents.rend());
  for (const Extent& extent : extents) {
    record.ids_expired_through = std::max(record.ids_expired_through, extent.ids_expired_through);
    record.max_id_lead = std::max(record.max_id_lead, extent.max_id_lead);
  }
  expire_missing_prefix(record, files, retention_cutoff);
  for (const Extent& extent : record.extents) record_loss(record, extent);
  return record;
}

}  // namespace storylog
