#include "merger/catalog/catalog_edits.h"

#include <algorithm>

#include "core/logging.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kMaxLossBoundCount = 64;
constexpr size_t kMaxAbandonedRangeCount = 256;

using ExtentIterator = std::vector<Extent>::const_iterator;

void replace_extents(CatalogRecord& record, ExtentIterator first, ExtentIterator last, const Extent& replacement) {
  STORYLOG_CHECK(first->start == replacement.start && std::prev(last)->end == replacement.end,
                 "the replacement has another range: [{}, {})", replacement.start, replacement.end);
  record.extents.insert(record.extents.erase(first, last), replacement);
}

bool is_contiguous(const CatalogRecord& record) {
  const std::span<const Extent> extents = find_extents_from(record.extents, record.expired_through);
  if (extents.empty()) return record.extents.empty() && record.expired_through == record.merged_through;
  const auto is_gap = [](const Extent& left, const Extent& right) { return left.end != right.start; };
  return extents.back().end == record.merged_through && std::ranges::adjacent_find(extents, is_gap) == extents.end();
}

std::span<const Extent> omit_expired_extents(std::span<const Extent> extents, const CatalogRecord& record) {
  return {std::ranges::upper_bound(extents, record.expired_through, {}, &Extent::end), extents.end()};
}

// Keeps `ranges` ascending, and joins those that overlap or touch.
void insert_range(std::vector<TimeRange>& ranges, TimeRange range) {
  const auto first = std::ranges::lower_bound(ranges, range.start, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(ranges, range.end, {}, &TimeRange::start);
  if (first < last) range = {std::min(range.start, first->start), std::max(range.end, last[-1].end)};
  ranges.insert(ranges.erase(first, last), range);
}

std::pair<uint8_t, uint8_t> get_rank(const Extent& extent) {
  return {extent.level, extent.is_permanent() ? kPermanentGeneration : extent.pack_generation};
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

void add_loss_bound(CatalogRecord& record, TimeRange range) {
  std::vector<TimeRange>& bounds = record.loss_bounds;
  if (bounds.empty() && record.lost_through > record.expired_through)
    bounds.push_back({record.expired_through, record.lost_through});
  insert_range(bounds, range);
  if (bounds.size() > kMaxLossBoundCount) insert_range(bounds, {bounds[0].start, bounds[1].end});
}

void record_loss(CatalogRecord& record, const Extent& extent) {
  if (!extent.is_lost) return;
  add_loss_bound(record, {extent.start, extent.end});
  if (std::vector<TimeRange>& ranges = record.abandoned_ranges; !extent.file) {
    insert_range(ranges, {extent.start, extent.end});
    if (ranges.size() > kMaxAbandonedRangeCount) ranges.erase(ranges.begin());
  }
  record.lost_through = std::max(record.lost_through, extent.end);
  record.last_loss_at = std::max(record.last_loss_at, extent.last_loss_at);
}

bool append_extent(CatalogRecord& record, const Extent& extent) {
  if (extent.start != record.merged_through || extent.end <= extent.start) return false;
  record.extents.push_back(extent);
  record.merged_through = extent.end;
  record.ids_expired_through = std::max(record.ids_expired_through, extent.ids_expired_through);
  record.max_id_lead = std::max(record.max_id_lead, extent.max_id_lead);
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
    record_loss(record, *stored);
  }
  if (edit_start) ++record.abandonment_count;
  return edit_start.has_value();
}

bool may_refer_to_extent(const CatalogRecord& record, const Extent& extent) {
  if (extent.end <= record.expired_through) return false;
  const std::span<const Extent> extents = find_extents_from(record.extents, extent.end - 1ns);
  return !extents.empty() && (extents.front() == extent || extents.front().level > extent.level);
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

bool has_pack_sources(const CatalogRecord& record, std::span<const Extent> sources) {
  sources = omit_expired_extents(sources, record);
  if (sources.empty()) return false;
  const std::span<const Extent> extents = find_extents_from(record.extents, sources.front().end - 1ns);
  return extents.size() >= sources.size() && std::ranges::equal(extents.first(sources.size()), sources);
}

bool replace_with_pack(CatalogRecord& record, std::span<const Extent> sources, const Extent& pack) {
  if (!has_pack_sources(record, sources)) return false;
  STORYLOG_CHECK(pack.start == sources.front().start && pack.end == sources.back().end,
                 "the pack has another range than its sources: [{}, {})", pack.start, pack.end);
  for (const Extent& source : sources)
    STORYLOG_CHECK(get_rank(source) < get_rank(pack), "file={:016x} does not outrank its sources", pack.file);
  sources = omit_expired_extents(sources, record);
  const auto first = std::ranges::lower_bound(record.extents, sources.front().end, {}, &Extent::end);
  record.extents.insert(record.extents.erase(first, first + std::ssize(sources)), pack);
  return true;
}

bool may_publish_pack(const CatalogRecord& record, const Extent& pack) {
  if (pack.end <= record.expired_through) return false;
  const std::span<const Extent> extents = find_extents_from(record.extents, pack.end - 1ns);
  // A record that lacks the range, as that of a missing key does, proves nothing.
  return extents.empty() || (extents.front().end == pack.end && get_rank(extents.front()) < get_rank(pack));
}

bool expire_extents(CatalogRecord& record, Timestamp timestamp) {
  timestamp = std::min(timestamp, get_edit_limit(record, record.expired_through));
  if (timestamp != Timestamp::max()) timestamp = std::min(timestamp, record.merged_through);
  if (timestamp <= record.expired_through) return false;
  record.expired_through = timestamp;
  record.merged_through = std::max(record.merged_through, timestamp);
  std::erase_if(record.extents, [&](const Extent& extent) { return extent.end <= timestamp; });
  for (std::vector<TimeRange>* ranges : {&record.loss_bounds, &record.abandoned_ranges})
    std::erase_if(*ranges, [&](const TimeRange& range) { return range.end <= timestamp; });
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
