#include <algorithm>

#include "fault/checker/checker.h"

namespace storylog::fault {
namespace {

constexpr Duration kOldIdAge = std::chrono::seconds(15);  // Keepers have usually trimmed such an event.

bool is_valid_outcome(const AppendRecord& append) {
  if (append.error == ErrorCode::kOperationIdConflict) {
    return append.type == AppendType::kConflict || append.type == AppendType::kRacedId;
  }
  // A stored id must be answered with its original timestamp, whichever timestamp the call supplied.
  if (append.error == ErrorCode::kOutsideAcceptanceWindow) {
    return append.supplied_timestamp != kNoTimestamp && !append.has_stored_id();
  }
  return append.error == kSuccess || append.error == ErrorCode::kOutcomeUnknown ||
         append.error == ErrorCode::kUnavailable || append.error == ErrorCode::kOverloaded;
}

// Checks a call that was acknowledged or in conflict against `stored`, the event that has its id.
void check_reply(const AppendRecord& append, const StoredEvent& stored, Report& report) {
  const bool has_same_content = stored.origin->content_id == append.content_id;
  const bool is_claim = append.type == AppendType::kClaim;
  const auto require = [&](bool condition, const char* message) {
    if (!condition) report.add_violation(is_claim ? kOneWinner : kExactlyOnce, message + format_event(stored), append);
  };
  require(append.timestamp == stored.timestamp, "the timestamp is not that of ");
  if (is_claim) {
    require(append.has_won == has_same_content, "`won` contradicts ");
    require(append.claim_owner == stored.origin->content_id, "the owner is not that of ");
  } else if (append.error == kSuccess) {
    require(has_same_content, "the acknowledged content is not that of ");
    require(append.is_duplicate || !append.has_stored_id(), "`duplicate` is false for ");
    require(append.is_duplicate || stored.origin == &append || !stored.origin->is_first_acknowledgement(),
            "`duplicate` is false in two calls for ");
  } else {
    require(!has_same_content, "the conflicting content is that of ");
  }
}

// Checks that the call which first sent the content of `stored` permits it to be stored there.
void check_stored_event(const StoredEvent& stored, Report& report) {
  const AppendRecord& append = *stored.origin;
  if (append.is_refused()) report.add_violation(kRefusedMeansAbsent, format_event(stored) + " was refused");
  if (append.type == AppendType::kOutsideWindow) {
    report.add_violation(kNoSilentReordering, format_event(stored) + " was outside the acceptance window");
  }
  if (append.supplied_timestamp == kNoTimestamp) {
    const bool may_repeat_other_call = append.type == AppendType::kRacedCopy && append.is_duplicate;
    if (stored.timestamp <= append.observed_timestamp && append.error == kSuccess && !may_repeat_other_call) {
      report.add_violation(kWriterOrder, format_event(stored) + " is not later than what its client had observed");
    }
  } else if (stored.timestamp != append.supplied_timestamp) {
    report.add_violation(kNoSilentReordering, format_event(stored) + " is not at its supplied timestamp");
  }
}

// `events` are the acknowledged events of one ordered writer and one run id.
void check_call_order(std::vector<const StoredEvent*>& events, Report& report) {
  std::ranges::sort(events, {}, [](const StoredEvent* event) { return event->origin->content_id; });
  for (size_t index = 1; index < events.size(); ++index) {
    if (!is_ordered_before(*events[index - 1], *events[index])) {
      report.add_violation(kWriterOrder,
                           format_event(*events[index]) + " precedes " + format_event(*events[index - 1]));
    }
  }
}

}  // namespace

void check_appends(const History& history, const StoredLog& log, Report& report) {
  std::map<std::pair<int64_t, int64_t>, std::vector<const StoredEvent*>> events_by_writer_and_run;
  for (const AppendRecord& append : history.appends) {
    if (!is_valid_outcome(append)) report.add_violation(get_error_check(append.error), "unexpected error", append);
    const StoredEvent* stored = log.find_by_id(append.story, append.operation_id);
    const bool has_reply = append.error == kSuccess || append.error == ErrorCode::kOperationIdConflict;
    if (stored == nullptr) {
      if (has_reply) report.add_violation(kDurable, "the final read lacks the operation id", append);
      continue;
    }
    if (has_reply) check_reply(append, *stored, report);
    if (has_reply && append.observed_timestamp > stored->timestamp + kOldIdAge) ++report.counts["replies_for_old_ids"];
    if (stored->origin != &append) continue;
    check_stored_event(*stored, report);
    if (append.ordered_writer_id != 0 && append.error == kSuccess) {
      events_by_writer_and_run[{append.ordered_writer_id, stored->run_key}].push_back(stored);
    }
  }
  for (auto& [key, events] : events_by_writer_and_run) check_call_order(events, report);
}

}  // namespace storylog::fault
