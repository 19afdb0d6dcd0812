#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>

#include "schema/protocol/event_selection.h"
#include "storylog/read.h"

namespace storylog {

// Fails if `options` has several selections, or an invalid one.
Result<EventSelection> make_selection(const ReplayOptions& options);

// Applies an EventSelection to the batches of a replay. They may have any superset of the selected events, so the
// answer does not depend on what a server was able to omit. Performs no I/O.
class EventSelector {
 public:
  EventSelector(EventSelection selection, size_t page_bytes)
      : selection_(std::move(selection)), page_bytes_(page_bytes) {}

  const EventSelection& get_selection() const { return selection_; }
  size_t get_held_count() const { return held_events_.size(); }
  size_t get_held_bytes() const { return held_bytes_; }
  // Returns whether an event of `range` could have been selected instead of an earlier one. A source that has omitted
  // the earlier event has then shortened the answer. Requires that all events have been added, and none taken.
  bool may_depend_on_range(const LostRange& range) const;
  // Requires that take_batch has nothing to return. Fails if the selected events exceed the memory limit.
  Result<void> add_batch(EventBatch batch);
  // Returns nothing if it needs another batch. The last events are known only once the verdict has been added.
  std::optional<EventBatch> take_batch();

 private:
  // A copy, because a view would keep its whole page in memory.
  struct HeldEvent {
    std::string bytes;  // The event record, and then the story's path.
    bool is_provisional = false;
  };

  void hold_last_events(const std::vector<Event>& events);
  void hold_latest_events(const std::vector<Event>& events);
  void replace_event(HeldEvent& held, const Event& event);
  EventBatch take_held_events();

  EventSelection selection_;
  size_t page_bytes_;
  std::optional<EventBatch> ready_batch_;  // It follows `held_events_`.
  std::deque<HeldEvent> held_events_;
  std::unordered_map<std::string, size_t> latest_indexes_;  // Into `held_events_`, until the verdict.
  size_t held_bytes_ = 0;
};

}  // namespace storylog
