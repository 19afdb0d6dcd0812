#include "recovery/reused_ids.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/hash.h"
#include "merger/catalog/catalog_edits.h"

namespace storylog {
namespace {

constexpr Duration kClockMargin = std::chrono::seconds(1);
constexpr size_t kMaxIdCount = 4'000'000;  // In memory, apart from those of one segment.

bool is_shared_in_range(const Extent& extent, const TimeRange& range) {
  return extent.is_archived() && !extent.is_pack() &&
         std::max({extent.start, extent.empty_through, range.start}) < std::min(extent.end, range.end);
}

struct ReuseSearch {
  Timestamp newer_start;  // Of the events that may reuse an id.
  // Returns the range of the events whose ids those up to `newer_end` may have reused.
  std::function<TimeRange(Timestamp newer_end)> get_original_range;
  std::function<void(const Extent& extent, Timestamp original_time, Timestamp reuse_time)> on_reuse;
};

Result<void> find_reused_ids(ObjectStore& store, StoryId story, const std::vector<Extent>& extents,
                             const ReuseSearch& search) {
  boost::unordered_flat_map<uint64_t, Timestamp> last_times;  // Of the newer events, by the hash of the id.
  Timestamp newer_end;
  const auto add_newer_event = [&](const EventView& event) {
    Timestamp& last_time = last_times[compute_hash64(event.operation_id)];
    last_time = std::max(last_time, event.timestamp);
    newer_end = std::max(newer_end, event.timestamp);
  };
  const auto visit_events = [&](const Extent& extent, const TimeRange& range, const auto& visit) -> Result<void> {
    if (!is_shared_in_range(extent, range)) return {};
    const Result<void> visited = visit_archived_events(store, story, extent, visit);
    return visited || visited.error().code == ErrorCode::kDataLoss ? Result<void>() : visited;
  };
  for (auto newer = extents.begin(); newer != extents.end(); last_times.clear()) {
    for (; newer != extents.end() && last_times.size() < kMaxIdCount; ++newer) {
      if (auto visited = visit_events(*newer, {search.newer_start, Timestamp::max()}, add_newer_event); !visited)
        return visited;
    }
    if (last_times.empty()) break;
    for (const Extent& extent : extents) {
      const auto check_original = [&](const EventView& event) {
        const auto last_time = last_times.find(compute_hash64(event.operation_id));
        if (last_time != last_times.end() && last_time->second > event.timestamp)
          search.on_reuse(extent, event.timestamp, last_time->second);
      };
      if (auto visited = visit_events(extent, search.get_original_range(newer_end), check_original); !visited)
        return visited;
    }
  }
  return {};
}

}  // namespace

Result<Timestamp> find_proven_expiry(ObjectStore& store, const StoredFiles& files, const StoryRecord& record,
                                     Timestamp known_through) {
  const StoryDescriptor& story = record.story;
  Timestamp expired_through = record.expired_through;
  // The retention may have been set or shortened after `known_through`.
  const Timestamp ids_expired_through =
      files.id_expiries.contains(story.id) ? files.id_expiries.at(story.id) : Timestamp();
  // A story that only its segments name may have had any retention.
  const bool has_retention = record.retention || story.created_at >= known_through;
  const bool may_expire = has_retention || ids_expired_through > expired_through;
  if (!may_expire || record.state != StoryState::kActive || !files.segments.contains(story.id)) return expired_through;
  const Duration margin = story.acceptance_window + kClockMargin;
  const Duration min_distance =
      has_retention ? std::max(record.retention.value_or(Duration()) - margin, Duration()) : Duration::max();
  const auto get_original_range = [&](Timestamp newer_end) {
    return TimeRange{expired_through, std::max(newer_end - min_distance, ids_expired_through)};
  };
  const auto raise_expiry = [&](const Extent& /*extent*/, Timestamp original_time, Timestamp reuse_time) {
    if (original_time < ids_expired_through || reuse_time - original_time > min_distance)
      expired_through = std::max(expired_through, original_time + Duration(1));
  };
  const Result<void> searched = find_reused_ids(store, story.id, files.segments.at(story.id),
                                                {known_through - margin, get_original_range, raise_expiry});
  return searched ? Result<Timestamp>(expired_through) : searched.error();
}

Result<void> remove_abandoned_segments(ObjectStore& store, MetadataImage& image, StoredFiles& files,
                                       const StoryRecord& record) {
  const StoryDescriptor& story = record.story;
  const auto segments = files.segments.find(story.id);
  if (record.state != StoryState::kActive || segments == files.segments.end()) return {};
  const CatalogVersion catalog = image.get_catalog_version(story.id);
  Timestamp start = std::max(image.compute_expired_through(record), catalog.record->ids_expired_through);
  for (const Extent& extent : segments->second) start = std::max(start, extent.ids_expired_through);
  // The history below manifests is not searched, so that the work does not grow with it.
  for (const Extent& extent : catalog.record->extents) start = extent.level > 0 ? std::max(start, extent.end) : start;

  std::map<SegmentFileId, Timestamp> original_times;  // One for each segment.
  const auto add_original = [&](const Extent& extent, Timestamp original_time, Timestamp /*reuse_time*/) {
    if (original_time >= start) original_times[extent.file] = original_time;
  };
  const ReuseSearch search{image.get_known_through() - story.acceptance_window - kClockMargin,
                           [start](Timestamp newer_end) {
                             return TimeRange{start, newer_end};
                           },
                           add_original};
  if (auto searched = find_reused_ids(store, story.id, segments->second, search); !searched) return searched;

  // A segment of a lost range need not have the event.
  const auto is_abandoned = [&](const Extent& extent) {
    return extent.file && std::ranges::any_of(original_times, [&](const auto& original) {
             return TimeRange{extent.start, extent.end}.contains(original.second) &&
                    (!extent.is_lost || extent.file == original.first);
           });
  };
  std::erase_if(segments->second, is_abandoned);
  std::vector<Extent> abandoned_extents;
  std::ranges::copy_if(catalog.record->extents, std::back_inserter(abandoned_extents), is_abandoned);
  if (abandoned_extents.empty()) return {};
  CatalogRecord edited = *catalog.record;
  for (const Extent& extent : abandoned_extents) replace_with_lost_extents(edited, {&extent, 1}, {});
  image.put_catalog_record(story.id, catalog, std::move(edited));
  return {};
}

}  // namespace storylog
