#include "merger/catalog/catalog_edits.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

using ExtentIterator = std::vector<Extent>::const_iterator;

void replace_extents(CatalogRecord& record, ExtentIterator first, ExtentIterator last, const Extent& replacement) {
  STORYLOG_CHECK(first->start == replacement.start && std::prev(last)->end == replacement.end,
                 "the replacement has another range: [{}, {})", replacement.start, replacement.end);
  record.extents.insert(record.extents.erase(first, last), replacement);
}

bool expand_manifest(CatalogRecord& record, const LoadedManifest& manifest) {
  const auto stored = std::ranges::find(record.extents, manifest.extent);
  if (stored == record.extents.end()) return false;
  const std::span<const Extent> retained =
      find_extents_from(manifest.listed_extents, std::max(manifest.extent.start, record.expired_through));
  record.extents.insert(record.extents.erase(stored), retained.begin(), retained.end());
  for (const Extent& extent : retained) record_loss(record, extent);
  return true;
}

bool is_contiguous(const CatalogRecord& record) {
  const std::span<const Extent> extents = find_extents_from(record.extents, record.expired_through);
  if (extents.empty()) return record.extents.empty() && record.expired_through == record.merged_through;
  const auto is_gap = [](const Extent& left, const Extent& right) { return left.end != right.start; };
  return extents.back().end == record.merged_through && std::ranges::adjacent_find(extents, is_gap) == extents.end();
}

// A group also takes in extents of lower levels, which remain between manifests when pending ranges are archived out of
// order.
std::vector<Manifest> plan_manifests_of_level(StoryId story, const std::vector<Extent>& extents, int level) {
  std::vector<Manifest> manifests;
  auto run_start = extents.begin();
  size_t level_count = 0;
  for (auto extent = extents.begin(); extent != extents.end(); ++extent) {
    if (extent->is_archived() && extent->level <= level) {
      if (extent->level < level || ++level_count < kManifestFanOut) continue;
      manifests.push_back({story, {run_start, extent + 1}});
    }
    run_start = extent + 1;
    level_count = 0;
  }
  return manifests;
}

}  // namespace

std::span<const Extent> find_extents_from(std::span<const Extent> extents, Timestamp timestamp) {
  const auto extent = std::ranges::upper_bound(extents, timestamp, {}, &Extent::end);
  if (extent == extents.end() || extent->start > timestamp) return {};
  return {extent, extents.end()};
}

Timestamp get_edit_limit(const CatalogRecord& record, Timestamp start) {
  const std::span<const Extent> extents = find_extents_from(record.extents, start);
  return extents.size() > kMaxEditedExtentCount ? extents[kMaxEditedExtentCount].start : Timestamp::max();
}

Timestamp get_archived_through(const CatalogRecord& record) {
  for (const Extent& extent : record.extents) {
    if (!extent.is_archived() && extent.is_lost) return extent.start;
    if (!extent.is_archived() && extent.empty_through < extent.end) return extent.empty_through;
  }
  return record.merged_through;
}

EventTotals count_retained_events(const CatalogRecord& record, Timestamp expired_through) {
  expired_through = std::max(expired_through, record.expired_through);
  EventTotals totals;
  for (const Extent& extent : record.extents) {
    if (extent.empty_through >= expired_through) {
      totals += {extent.event_count, extent.record_bytes};
    } else if (extent.end > expired_through) {
      const double fraction = 1.0 * (extent.end - expired_through) / (extent.end - extent.empty_through);
      totals += {static_cast<uint64_t>(fraction * static_cast<double>(extent.event_count)),
                 static_cast<uint64_t>(fraction * static_cast<double>(extent.record_bytes))};
    }
  }
  return totals;
}

void check_catalog_edit(const CatalogRecord& previous, const CatalogRecord& record) {
  if (!is_contiguous(previous)) return;  // The metadata store has supplied it, and reads report its gaps.
  STORYLOG_CHECK(is_contiguous(record), "the extents do not cover [{}, {})", record.expired_through,
                 record.merged_through);
  STORYLOG_CHECK(record.expired_through >= previous.expired_through, "expired_through={}", record.expired_through);
  STORYLOG_CHECK(record.merged_through >= previous.merged_through, "merged_through={}", record.merged_through);
  STORYLOG_CHECK(record.lost_through >= previous.lost_through, "lost_through={}", record.lost_through);
  STORYLOG_CHECK(record.ids_expired_through >= previous.ids_expired_through, "ids_expired_through={}",
                 record.ids_expired_through);
}

void record_loss(CatalogRecord& record, const Extent& extent) {
  if (!extent.is_lost) return;
  record.lost_through = std::max(record.lost_through, extent.end);
  record.last_loss_at = std::max(record.last_loss_at, extent.last_loss_at);
}

bool append_extent(CatalogRecord& record, const Extent& extent) {
  if (extent.start != record.merged_through || extent.end <= extent.start) return false;
  record.extents.push_back(extent);
  record.merged_through = extent.end;
  record.ids_expired_through = std::max(record.ids_expired_through, extent.ids_expired_through);
  record_loss(record, extent);
  return true;
}

bool replace_with_copy(CatalogRecord& record, const SegmentFileEntry& copy) {
  const auto first = std::ranges::find(record.extents, copy.extent.start, &Extent::start);
  const auto last = std::ranges::find(first, record.extents.end(), copy.extent.end, &Extent::end);
  if (last == record.extents.end() || first->file != copy.source_file) return false;
  if (std::ranges::any_of(first, last + 1, &Extent::is_archived)) return false;
  replace_extents(record, first, last + 1, copy.extent);
  return true;
}

bool replace_with_lost_extents(CatalogRecord& record, std::span<const Extent> extents,
                               std::span<const LoadedManifest> manifests) {
  std::optional<Timestamp> edit_start;
  for (const Extent& extent : extents) {
    if (edit_start && extent.end > get_edit_limit(record, *edit_start)) break;
    if (extent.end <= record.expired_through) continue;
    for (const LoadedManifest& manifest : manifests) {
      const bool contains_extent = manifest.extent.start <= extent.start && extent.end <= manifest.extent.end;
      if (contains_extent && expand_manifest(record, manifest)) edit_start = edit_start.value_or(extent.start);
    }
    const auto stored = std::ranges::lower_bound(record.extents, extent.start, {}, &Extent::start);
    if (stored == record.extents.end() || *stored != extent) continue;
    edit_start = edit_start.value_or(extent.start);
    *stored = make_lost_extent(extent.start, extent.end);
    record.lost_through = std::max(record.lost_through, extent.end);
  }
  if (edit_start) ++record.abandonment_count;
  return edit_start.has_value();
}

std::vector<Manifest> plan_manifests(StoryId story, const CatalogRecord& record) {
  if (record.extents.size() < kManifestFanOut) return {};
  const int max_level = std::ranges::max_element(record.extents, {}, &Extent::level)->level;
  std::vector<Manifest> manifests;
  for (int level = 0; level <= max_level && manifests.empty(); ++level) {
    manifests = plan_manifests_of_level(story, record.extents, level);
  }
  while (manifests.size() > 1 &&
         manifests.back().extents.back().end > get_edit_limit(record, manifests[0].extents[0].start)) {
    manifests.pop_back();
  }
  return manifests;
}

bool replace_with_manifest(CatalogRecord& record, const Manifest& manifest, const Extent& manifest_extent) {
  const auto first =
      std::search(record.extents.begin(), record.extents.end(), manifest.extents.begin(), manifest.extents.end());
  if (first == record.extents.end()) return false;
  replace_extents(record, first, first + std::ssize(manifest.extents), manifest_extent);
  return true;
}

bool expire_extents(CatalogRecord& record, Timestamp timestamp) {
  timestamp = std::min(timestamp, get_edit_limit(record, record.expired_through));
  if (timestamp != Timestamp::max()) timestamp = std::min(timestamp, record.merged_through);
  if (timestamp <= record.expired_through) return false;
  record.expired_through = timestamp;
  record.merged_through = std::max(record.merged_through, timestamp);
  std::erase_if(record.extents, [&](const Extent& extent) { return extent.end <= timestamp; });
  return true;
}

Timestamp get_lookup_timestamp(const SegmentFileEntry& entry, const CatalogRecord& record) {
  return std::max(entry.extent.start, record.expired_through);
}

SegmentState classify_segment(const SegmentFileEntry& entry, const CatalogRecord& record,
                              std::span<const Extent> extents) {
  if (entry.extent.end <= record.expired_through) return SegmentState::kObsolete;
  extents = find_extents_from(extents, get_lookup_timestamp(entry, record));
  if (extents.empty() || (entry.source_file && extents.front().file == entry.source_file))
    return SegmentState::kPending;
  return extents.front() == entry.extent ? SegmentState::kLive : SegmentState::kObsolete;
}

}  // namespace storylog
