#include "fault/checker/stored_log.h"

#include <fmt/format.h>

#include <algorithm>

namespace storylog::fault {
namespace {

StoredEvent make_stored_event(const AppendRecord& origin, Timestamp timestamp) {
  const bool is_claim = origin.type == AppendType::kClaim;
  const Content content =
      is_claim ? Content{"claim", "", format_content_id(origin.content_id)} : make_content(origin.content_id);
  const Event event{timestamp, origin.story, origin.operation_id, content.kind, content.run_id, content.payload};
  return {timestamp, &origin, hash_event(event), content.kind, is_claim ? 0 : get_run_key(origin.content_id)};
}

void collect_events(const History& history, std::vector<StoredEvent>& events, Report& report) {
  boost::unordered_flat_map<ContentId, const AppendRecord*> origins(history.appends.size());
  for (const AppendRecord& append : history.appends) {
    if (append.is_retry()) continue;
    // Of several calls that raced with one content, the origin is one that may have stored it.
    const AppendRecord*& origin = origins[append.content_id];
    if (origin == nullptr || origin->is_refused() || append.is_first_acknowledgement()) origin = &append;
  }
  for (const ReadRecord& read : history.reads) {
    if (read.type != ReadType::kFinal) continue;
    for (const ListedEvent& event : read.listed_events) {
      if (const auto origin = origins.find(event.content_id); origin != origins.end()) {
        events.push_back(make_stored_event(*origin->second, event.timestamp));
      } else {
        report.add_violation(kExactlyOnce, "no call sent content " + format_content_id(event.content_id), read);
      }
    }
  }
}

}  // namespace

bool is_ordered_before(const StoredEvent& left, const StoredEvent& right) {
  return std::tie(left.timestamp, left.origin->story, left.origin->operation_id) <
         std::tie(right.timestamp, right.origin->story, right.origin->operation_id);
}

std::string format_event(const StoredEvent& event) {
  return fmt::format("the event at {} from ({})", get_nanoseconds(event.timestamp), format_record(*event.origin));
}

StoredLog::StoredLog(std::span<const History> histories, Report& report) {
  for (const History& history : histories) collect_events(history, events_, report);
  std::ranges::stable_sort(events_, is_ordered_before);
  events_by_content_.reserve(events_.size());
  events_by_id_.reserve(events_.size());
  for (StoredEvent& event : events_) {
    const AppendRecord& origin = *event.origin;
    event.story_index = story_indexes_.try_emplace(origin.story, story_indexes_.size()).first->second;
    events_by_content_.try_emplace(origin.content_id, &event);
    const auto [entry, is_new] = events_by_id_.try_emplace({origin.story, origin.operation_id}, &event);
    if (!is_new) {
      report.add_violation(kExactlyOnce, format_event(event) + " has the id of " + format_event(*entry->second));
    }
  }
}

const StoredEvent* StoredLog::find_by_content(ContentId content_id) const {
  const auto entry = events_by_content_.find(content_id);
  return entry == events_by_content_.end() ? nullptr : entry->second;
}

const StoredEvent* StoredLog::find_by_id(std::string_view story, std::string_view operation_id) const {
  const auto entry = events_by_id_.find({story, operation_id});
  return entry == events_by_id_.end() ? nullptr : entry->second;
}

StoredLog::Scanner::Scanner(const StoredLog& log, const ReadRequest& request)
    : request_(request), is_story_selected_(log.story_indexes_.size(), request.is_chronicle()) {
  for (const std::string& path : request.split_paths()) {
    if (const auto entry = log.story_indexes_.find(path); entry != log.story_indexes_.end()) {
      is_story_selected_[entry->second] = true;
    }
  }
  remaining_ = {std::ranges::lower_bound(log.events_, request.start, {}, &StoredEvent::timestamp), log.events_.end()};
  if (const StoredEvent* previous = log.find_by_content(request.start_after)) {
    remaining_ = std::span(log.events_).subspan(previous - log.events_.data() + 1);
  }
}

const StoredEvent* StoredLog::Scanner::read_next(Timestamp end) {
  while (!remaining_.empty() && remaining_.front().timestamp < end) {
    const StoredEvent& event = remaining_.front();
    remaining_ = remaining_.subspan(1);
    if (is_story_selected_[event.story_index] && (request_.kind.empty() || request_.kind == event.kind) &&
        (request_.run_key == 0 || request_.run_key == event.run_key)) {
      return &event;
    }
  }
  return nullptr;
}

}  // namespace storylog::fault
