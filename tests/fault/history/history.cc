#include "fault/history/history.h"

#include <fmt/format.h>

#include <array>
#include <sstream>

namespace storylog::fault {
namespace {

constexpr std::array kAppendTypeNames = {"generated_id", "chosen_id",        "short_timeout", "after_idle_period",
                                         "near_window",  "outside_window",   "stored_retry",  "unknown_retry",
                                         "conflict",     "refused_id_reuse", "claim",         "raced_id",
                                         "raced_copy"};
constexpr std::array kReadTypeNames = {"replay", "follow", "resumed_follow", "final"};
constexpr std::array kTierSuffixes = {"", "_keeper", "_merged", "_archive"};

std::string_view get_outcome_name(ErrorCode error) { return error == kSuccess ? "OK" : get_error_name(error); }

}  // namespace

std::vector<std::string> ReadRequest::split_paths() const {
  std::vector<std::string> result;
  std::istringstream stream(paths);
  for (std::string path; std::getline(stream, path, ',');) result.push_back(path);
  return result;
}

std::string format_outcome(const AppendRecord& append) {
  return fmt::format("append.{}.{}", kAppendTypeNames.at(static_cast<size_t>(append.type)),
                     get_outcome_name(append.error));
}

std::string format_outcome(const ReadRecord& read) {
  return fmt::format("read.{}{}.{}", kReadTypeNames.at(static_cast<size_t>(read.type)),
                     kTierSuffixes.at(static_cast<size_t>(read.tier)), get_outcome_name(read.error));
}

std::string format_record(const AppendRecord& append) {
  return fmt::format("{} story={} operation_id={} content={} supplied={} observed={} timestamp={} duplicate={} {}",
                     format_outcome(append), append.story, append.operation_id, format_content_id(append.content_id),
                     get_nanoseconds(append.supplied_timestamp), get_nanoseconds(append.observed_timestamp),
                     get_nanoseconds(append.timestamp), append.is_duplicate, append.error_message);
}

std::string format_record(const ReadRecord& read) {
  return fmt::format(
      "{} paths={} kind={} run_id={} start={} end={} page_bytes={} final_count={} provisional_count={} "
      "complete_through={} verdict_end={} {}",
      format_outcome(read), read.paths, read.kind, read.run_key == 0 ? "" : format_run_id(read.run_key),
      get_nanoseconds(read.start), get_nanoseconds(read.end), read.page_bytes, read.digest.event_count,
      read.provisional_count, get_nanoseconds(read.complete_through), get_nanoseconds(read.verdict_end),
      read.error_message);
}

}  // namespace storylog::fault
