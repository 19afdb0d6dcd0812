#include "client/read/scan/event_selector.h"

#include <algorithm>
#include <memory>
#include <span>

#include "client/read/read_position.h"
#include "core/format.h"
#include "core/logging.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kMaxHeldBytes = 512 * kMiB;

Event decode_held_event(std::string_view bytes, bool is_provisional) {
  const EventView event = decode_event_record(bytes.data());
  return {event.timestamp,    bytes.substr(event.get_record_size()),
          event.operation_id, event.kind,
          event.run_id,       event.payload,
          is_provisional,     event.occurred_at};
}

}  // namespace

Result<EventSelection> make_selection(const ReplayOptions& options) {
  if ((options.last && options.latest) || (options.operation_ids && (options.last || options.latest))) {
    return Error{ErrorCode::kInvalidArgument, "last, latest and operation_ids exclude each other"};
  }
  EventSelection selection;
  if (options.last) selection = {.mode = SelectionMode::kLast, .last_count = *options.last};
  if (options.latest) selection = {.mode = SelectionMode::kLatest};
  if (options.operation_ids) {
    selection = {.mode = SelectionMode::kOperationIds, .operation_ids = *options.operation_ids};
    std::vector<std::string>& ids = selection.operation_ids;
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  }
  if (auto valid = validate_selection(selection); !valid) return valid.error();
  return selection;
}

Result<void> EventSelector::add_batch(EventBatch batch) {
  STORYLOG_CHECK(!ready_batch_);
  if (selection_.mode == SelectionMode::kOperationIds) {
    std::erase_if(batch.events, [this](const Event& event) { return !selection_.admits_id(event.operation_id); });
    if (batch.events.empty()) batch.buffers.clear();
  }
  if (selection_.mode == SelectionMode::kLast || selection_.mode == SelectionMode::kLatest) {
    selection_.mode == SelectionMode::kLast ? hold_last_events(batch.events) : hold_latest_events(batch.events);
    if (held_bytes_ > kMaxHeldBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the events that last or latest selects exceed {} MiB; use a filter or a shorter range",
                        kMaxHeldBytes / kMiB);
    }
    if (!batch.verdict) return {};
    if (selection_.mode == SelectionMode::kLatest) {
      std::ranges::sort(held_events_, {}, [](const HeldEvent& held) {
        const Event event = decode_held_event(held.bytes, held.is_provisional);
        return OrderKey{event.timestamp, event.story, event.operation_id};
      });
    }
    batch.events.clear();
    batch.buffers.clear();
    batch.lost_ranges = batch.verdict->lost_ranges;
    batch.skipped_stories = batch.verdict->skipped_stories;
  }
  ready_batch_ = std::move(batch);
  return {};
}

bool EventSelector::may_depend_on_range(const LostRange& range) const {
  if (selection_.mode != SelectionMode::kLast) return selection_.mode == SelectionMode::kLatest;
  if (held_events_.size() < selection_.last_count) return true;
  return !held_events_.empty() && range.end > decode_event_record(held_events_.front().bytes.data()).timestamp;
}

void EventSelector::hold_last_events(const std::vector<Event>& events) {
  for (const Event& event : std::span(events).last(std::min<size_t>(events.size(), selection_.last_count))) {
    replace_event(held_events_.emplace_back(), event);
    if (held_events_.size() <= selection_.last_count) continue;
    held_bytes_ -= held_events_.front().bytes.size();
    held_events_.pop_front();
  }
}

void EventSelector::hold_latest_events(const std::vector<Event>& events) {
  constexpr char kSeparator = '\xff';  // It occurs in no UTF-8 text.
  std::string key;
  for (const Event& event : events) {
    key.assign(event.story).append(1, kSeparator).append(event.run_id).append(1, kSeparator).append(event.kind);
    const auto [index, is_new] = latest_indexes_.try_emplace(key, held_events_.size());
    replace_event(is_new ? held_events_.emplace_back() : held_events_[index->second], event);
  }
}

void EventSelector::replace_event(HeldEvent& held, const Event& event) {
  held_bytes_ -= held.bytes.size();
  held.bytes.clear();
  append_event_record(
      held.bytes, {event.timestamp, event.operation_id, event.kind, event.run_id, event.payload, event.occurred_at});
  held_bytes_ += held.bytes.append(event.story).size();
  held.is_provisional = event.provisional;
}

std::optional<EventBatch> EventSelector::take_batch() {
  if (ready_batch_ && !held_events_.empty()) return take_held_events();
  return std::exchange(ready_batch_, std::nullopt);
}

EventBatch EventSelector::take_held_events() {
  const auto buffer = std::make_shared<std::deque<std::string>>();
  std::vector<Event> events;
  for (size_t size_bytes = 0; !held_events_.empty() && size_bytes < page_bytes_; held_events_.pop_front()) {
    size_bytes += buffer->emplace_back(std::move(held_events_.front().bytes)).size();
    events.push_back(decode_held_event(buffer->back(), held_events_.front().is_provisional));
  }
  EventBatch batch = ready_batch_.value();
  ready_batch_.value().lost_ranges.clear();
  ready_batch_.value().skipped_stories.clear();
  if (held_events_.empty()) {
    ready_batch_.reset();
  } else {
    batch.verdict.reset();
    batch.complete_through = std::min(batch.complete_through, events.back().timestamp);
    if (!events.back().provisional) batch.cursor = make_cursor(events.back());
  }
  batch.events = std::move(events);
  batch.buffers.push_back(buffer);
  return batch;
}

}  // namespace storylog
