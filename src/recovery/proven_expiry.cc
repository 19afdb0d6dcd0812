#include "recovery/proven_expiry.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/hash.h"

namespace storylog {
namespace {

constexpr Duration kClockMargin = std::chrono::seconds(1);
constexpr size_t kMaxIdCount = 4'000'000;  // In memory, apart from those of one segment.

// A pack has its id floor.
bool is_archived_in_range(const Extent& extent, const TimeRange& range) {
  return extent.is_archived() && !extent.is_pack() &&
         std::max({extent.start, extent.empty_through, range.start}) < std::min(extent.end, range.end);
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
  const std::vector<Extent>& extents = files.segments.at(story.id);
  const Duration margin = story.acceptance_window + kClockMargin;
  const Duration min_distance =
      has_retention ? std::max(record.retention.value_or(Duration()) - margin, Duration()) : Duration::max();

  boost::unordered_flat_map<uint64_t, Timestamp> last_times;  // Of the newer events, by the hash of the id.
  Timestamp newer_end;
  const auto add_newer_event = [&](const EventView& event) {
    Timestamp& last_time = last_times[compute_hash64(event.operation_id)];
    last_time = std::max(last_time, event.timestamp);
    newer_end = std::max(newer_end, event.timestamp);
  };
  const auto check_original = [&](const EventView& event) {
    const auto last_time = last_times.find(compute_hash64(event.operation_id));
    if (last_time != last_times.end() &&
        last_time->second - event.timestamp > (event.timestamp < ids_expired_through ? Duration() : min_distance))
      expired_through = std::max(expired_through, event.timestamp + Duration(1));
  };
  const auto visit_events = [&](const Extent& extent, const TimeRange& range, const auto& visit) -> Result<void> {
    if (!is_archived_in_range(extent, range)) return {};
    const Result<void> visited = visit_archived_events(store, story.id, extent, visit);
    return visited || visited.error().code == ErrorCode::kDataLoss ? Result<void>() : visited;
  };
  for (auto newer = extents.begin(); newer != extents.end(); last_times.clear()) {
    for (; newer != extents.end() && last_times.size() < kMaxIdCount; ++newer) {
      if (auto visited = visit_events(*newer, {known_through - margin, Timestamp::max()}, add_newer_event); !visited)
        return visited.error();
    }
    if (last_times.empty()) break;
    const Timestamp originals_end = std::max(newer_end - min_distance, ids_expired_through);
    for (const Extent& extent : extents) {
      if (auto visited = visit_events(extent, {expired_through, originals_end}, check_original); !visited)
        return visited.error();
    }
  }
  return expired_through;
}

}  // namespace storylog
