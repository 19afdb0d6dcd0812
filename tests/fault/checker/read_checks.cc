#include <fmt/format.h>

#include <algorithm>

#include "fault/checker/checker.h"

namespace storylog::fault {
namespace {

// The recorder reads only stories that exist, except in final reads, and nothing expires.
bool is_valid_outcome(const ReadRecord& read) {
  if (read.error == ErrorCode::kNotFound) return read.tier != kAnyTier || read.type == ReadType::kFinal;
  return read.error == kSuccess || read.error == ErrorCode::kUnavailable || read.error == ErrorCode::kOverloaded;
}

void check_verdict(const ReadRecord& read, Report& report) {
  const auto require = [&](bool condition, const char* message) {
    if (!condition) report.add_violation(kOpenRangesMarked, message, read);
  };
  if (read.provisional_count > 0) {
    require(!read.is_follow() && !read.is_complete, "a follow or a complete replay has provisional events");
    require(read.first_provisional_timestamp >= read.complete_through, "a provisional event is below complete_through");
  }
  if (!read.has_verdict) return;
  require(read.end == kNoTimestamp || read.end == read.verdict_end, "the verdict's end is not the requested one");
  require(read.complete_through <= read.verdict_end, "complete_through exceeds the end");
  require(read.is_complete == (read.complete_through >= read.verdict_end), "the verdict contradicts complete_through");
  require(read.is_complete || read.closes_at >= read.verdict_end, "closes_at is absent or precedes the end");
}

// Checks that the final events are a prefix of the expected ones, and include all of those below complete_through.
void check_final_events(const ReadRecord& read, StoredLog::Scanner& scanner, Report& report) {
  if (!read.first_late_event.empty()) report.add_violation(kFinal, read.first_late_event, read);
  const Timestamp end = read.has_verdict ? read.complete_through : Timestamp::max();
  Digest expected;
  while (const StoredEvent* event =
             scanner.read_next(expected.event_count < read.digest.event_count ? end : read.complete_through)) {
    expected.add_event(event->hash);
  }
  if (expected.event_count != read.digest.event_count || expected.set_hash != read.digest.set_hash) {
    report.add_violation(kFinal, fmt::format("the events differ from the {} stored ones", expected.event_count), read);
  } else if (expected.sequence_hash != read.digest.sequence_hash) {
    report.add_violation(kOneOrder, "the events are not sorted by timestamp, story and operation id", read);
  }
}

void check_provisional_events(const ReadRecord& read, const StoredLog& log, Report& report) {
  const StoredEvent* previous = nullptr;
  for (const ListedEvent& listed : read.listed_events) {
    const StoredEvent* event = log.find_by_content(listed.content_id);
    if (event == nullptr || event->timestamp != listed.timestamp) {
      const std::string message = fmt::format("the final read lacks provisional event {} at {}",
                                              format_content_id(listed.content_id), get_nanoseconds(listed.timestamp));
      report.add_violation(kDurable, message, read);
      continue;
    }
    if (previous != nullptr && !is_ordered_before(*previous, *event)) {
      report.add_violation(kOneOrder, format_event(*event) + " is repeated or out of order", read);
    }
    previous = event;
  }
}

bool is_acknowledged_stamp(const AppendRecord& append) {
  return append.error == kSuccess && is_keeper_stamped(append.content_id);
}

// Checks that a replay until now returned the events of `prior_appends`, whose stamps are at most `highest_stamp`.
// `scanner` is past the final events, so the remaining ones must be provisional.
void check_prior_appends_read(const ReadRecord& read, std::span<const AppendRecord> prior_appends,
                              Timestamp highest_stamp, StoredLog::Scanner& scanner, Report& report) {
  const bool is_list_truncated = read.provisional_count > std::ssize(read.listed_events);
  while (const StoredEvent* event = scanner.read_next(highest_stamp + Duration(1))) {
    if (is_list_truncated && event->timestamp <= read.listed_events.at(0).timestamp) continue;
    const bool is_prior = std::greater_equal()(event->origin, prior_appends.data()) &&
                          std::less()(event->origin, prior_appends.data() + prior_appends.size());
    if (is_prior && is_acknowledged_stamp(*event->origin) &&
        std::ranges::count(read.listed_events, event->origin->content_id, &ListedEvent::content_id) == 0) {
      report.add_violation(kReadYourWrites, "the replay lacks " + format_event(*event), read);
    }
  }
}

// Element N is the highest keeper stamp that the first N appends acknowledged.
std::vector<Timestamp> compute_highest_stamps(std::span<const AppendRecord> appends) {
  std::vector<Timestamp> stamps = {kNoTimestamp};
  for (const AppendRecord& append : appends) {
    stamps.push_back(std::max(stamps.back(), is_acknowledged_stamp(append) ? append.timestamp : kNoTimestamp));
  }
  return stamps;
}

}  // namespace

void check_reads(const History& history, const StoredLog& log, Report& report) {
  const std::vector<Timestamp> highest_stamps = compute_highest_stamps(history.appends);
  for (const ReadRecord& read : history.reads) {
    if (!is_valid_outcome(read)) report.add_violation(get_error_check(read.error), "unexpected error", read);
    check_verdict(read, report);
    StoredLog::Scanner scanner(log, read);
    check_final_events(read, scanner, report);
    report.counts["read_events"] += read.digest.event_count;
    if (read.type != ReadType::kReplay) continue;
    check_provisional_events(read, log, report);
    if (read.has_verdict && read.end == kNoTimestamp) {
      const Timestamp highest_stamp = highest_stamps.at(read.prior_append_count);
      check_prior_appends_read(read, std::span(history.appends).first(read.prior_append_count), highest_stamp, scanner,
                               report);
    }
  }
}

}  // namespace storylog::fault
