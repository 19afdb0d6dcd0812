#include "fault/checker/checker.h"

#include <set>

#include "fault/history/coverage.h"

namespace storylog::fault {
namespace {

void check_final_reads_exist(const History& history, Report& report) {
  std::set<std::string> unread_stories;
  for (const AppendRecord& append : history.appends) {
    if (!append.has_stored_id()) unread_stories.insert(append.story);
  }
  for (const ReadRecord& read : history.reads) {
    if (read.type == ReadType::kFinal && (read.is_complete || read.error == ErrorCode::kNotFound)) {
      unread_stories.erase(read.paths);
    }
  }
  for (const std::string& story : unread_stories) {
    report.add_violation(kCoverage, "no final read of " + story + " was complete, so its events count as lost");
  }
}

int64_t count_widened_stories(const History& history) {
  std::set<std::string_view> stories;
  for (const AppendRecord& append : history.appends) {
    const bool is_accepted_timestamp = append.type == AppendType::kNearWindow && append.error == kSuccess;
    if (is_accepted_timestamp && append.story.find("/widened-") != std::string::npos) stories.insert(append.story);
  }
  return std::ssize(stories);
}

}  // namespace

Report check_histories(std::span<const History> histories) {
  Report report;
  const StoredLog log(histories, report);
  report.counts["stored_events"] = log.get_event_count();
  Coverage coverage;
  const auto count_records = [&](const auto& records) {
    for (const auto& record : records) {
      coverage.add_record(record);
      ++report.counts[format_outcome(record)];
    }
  };
  for (const History& history : histories) {
    check_final_reads_exist(history, report);
    check_appends(history, log, report);
    check_reads(history, log, report);
    report.counts["widened_stories"] += count_widened_stories(history);
    count_records(history.appends);
    count_records(history.reads);
  }
  for (std::string_view name : coverage.list_missing_cases()) {
    report.add_violation(kCoverage, "too few cases of: " + std::string(name));
  }
  return report;
}

}  // namespace storylog::fault
