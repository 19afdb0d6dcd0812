#include "schema/page_refinement.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/filter_matcher.h"

namespace storylog {
namespace {

bool lies_in_page(const EventView& event, const ReadShardRequest& request, const StoryPosition& next_position) {
  return !is_before(event, request.position) && is_before(event, next_position);
}

bool is_exact_page(std::string_view records, const ReadShardRequest& request, const StoryPosition& next_position,
                   FilterMatcher& matcher) {
  std::optional<EventView> previous;
  for (const EventView event : EventRecords(records)) {
    if (!lies_in_page(event, request, next_position) || !matcher.matches_event(event.kind, event.run_id)) return false;
    if (previous && (records.size() > request.max_bytes || is_before(event, *previous))) return false;
    previous = event;
  }
  return true;
}

}  // namespace

bool belongs_to_page(const EventView& event, const ReadShardRequest& request, const StoryPosition& next_position) {
  return lies_in_page(event, request, next_position) && matches_filter(request.filter, event.kind, event.run_id);
}

void set_record_timestamps(char* records, std::span<const RecordLocation> locations) {
  for (const RecordLocation& location : locations) {
    std::ranges::copy(view_bytes(location.timestamp), records);
    records += location.size;
  }
}

SharedBytes refine_page(SharedBytes records, const ReadShardRequest& request, StoryPosition& next_position) {
  FilterMatcher matcher(request.filter);
  if (is_exact_page(records.view(), request, next_position, matcher)) return records;
  STORYLOG_COVER("read.page_refined");

  std::vector<EventView> events;
  for (const EventView event : EventRecords(records.view())) {
    if (lies_in_page(event, request, next_position) && matcher.matches_event(event.kind, event.run_id))
      events.push_back(event);
  }
  std::ranges::sort(events, [](const EventView& left, const EventView& right) { return is_before(left, right); });

  std::string page;
  page.reserve(records.size());
  for (const EventView& event : events) {
    if (!page.empty() && page.size() + event.get_record_size() > request.max_bytes) {
      next_position = get_position_before(event);
      break;
    }
    append_event_record(page, event);
  }
  return SharedBytes(std::move(page));
}

}  // namespace storylog
