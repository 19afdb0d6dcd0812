#include "keeper/read/selected_times.h"

namespace storylog::keeper {

std::optional<TimeSet> find_selected_times(const StoredShard& shard, const ReadShardRequest& request, Timestamp end) {
  const EventSelection& selection = request.selection;
  TimeSet times;
  if (selection.mode == SelectionMode::kLast && is_empty_filter(request.filter)) {
    times.add_range(shard.index.find_start_of_last_events(end, selection.last_count), end);
    return times;
  }
  if (selection.mode != SelectionMode::kOperationIds) return std::nullopt;
  // Another shard of the story may be trimmed further, and the table that they share lacks the ids below that point.
  // An id that was stored again after its expiry hides its earlier event in the table.
  times.add_range({}, std::max(shard.ids->get_trim_point(), shard.ids->get_expired_through()));
  for (const std::string& operation_id : selection.operation_ids) {
    const IdMatch match = shard.ids->get_table().find_entries(compute_id_fingerprint(operation_id),
                                                              shard.ids->get_committed_end_sequence());
    if (match.event != nullptr) times.add_range(match.event->timestamp, match.event->timestamp + 1ns);
  }
  return times;
}

}  // namespace storylog::keeper
