#include "simulation/harness/summary_checker.h"

#include <sstream>

#include "core/names.h"
#include "simulation/harness/skipped_stories.h"
#include "support/summary_oracle.h"

namespace storylog::simulation {
namespace {

bool is_in_source(const std::string& story, const std::string& source) {
  return story == source || get_chronicle_name(story) == source;
}

bool is_omitted(const History& history, const Verdict& verdict, const StoredEvent& event) {
  return is_skipped(history, verdict, event.story) ||
         std::ranges::any_of(verdict.lost_ranges, [&](const LostRange& range) {
           return is_in_source(event.story, range.story) && range.start <= event.timestamp &&
                  event.timestamp < range.end;
         });
}

auto get_group_key(const SummaryRow& row) { return std::tuple(row.story, row.run_id, row.kind, row.bucket_start); }

}  // namespace

std::string find_summary_violation(const History& history, const std::set<StoredEvent>& final_events,
                                   const SummaryCall& call, const Summary& summary) {
  const Verdict& verdict = summary.verdict;
  const auto has_known_events = [&](const std::string& source) {
    const auto is_included = [&](const auto& entry) { return is_in_source(entry.first, source); };
    return history.has_final_replay && verdict.lost_ranges.empty() &&
           std::ranges::none_of(history.deleted_stories, is_included) &&
           std::ranges::none_of(history.retentions, is_included);
  };
  for (const std::string& story : verdict.skipped_stories) {
    const auto is_member = [&](const auto& entry) { return make_registry_path(entry.first) == story; };
    if (!history.may_remove_events(story) && std::ranges::none_of(history.deleted_stories, is_member))
      return fmt::format("it skips story={}", story);
  }
  if (!verdict.lost_ranges.empty() && !(call.options.skip_lost && history.may_lose_data)) return "it has a lost range";
  if (verdict.complete != (verdict.complete_through == verdict.end && verdict.lost_ranges.empty()))
    return "its verdict is inconsistent";

  const Timestamp start =
      has_known_events(call.source) ? std::get<Timestamp>(call.options.start.value_or(Timestamp())) : verdict.start;
  std::vector<OracleEvent> events;
  for (auto event = final_events.lower_bound({start});
       event != final_events.end() && event->timestamp < verdict.complete_through; ++event) {
    if (!is_in_source(event->story, call.source) || is_omitted(history, verdict, *event)) continue;
    events.push_back({event->timestamp, event->story, event->operation_id, event->content.kind, event->content.run_id});
    if (const auto value = history.field_values.find(event->content.payload_hash); value != history.field_values.end())
      events.back().values[kSummarizedField] = value->second;
  }
  std::map<decltype(get_group_key({})), std::pair<SummaryRow, SummaryRow>> rows;  // The expected and the returned one.
  for (const SummaryRow& row : compute_expected_rows(std::move(events), call.options, start, verdict.complete_through))
    rows[get_group_key(row)].first = row;
  for (const SummaryRow& row : summary.rows) rows[get_group_key(row)].second = row;
  for (const auto& [key, pair] : rows) {
    const auto& [expected, returned] = pair;
    const bool is_plausible = returned.count >= expected.count && returned.last_timestamp < verdict.complete_through;
    if (has_known_events(std::get<0>(key).value_or(call.source)) ? returned == expected : is_plausible) continue;
    std::ostringstream text;
    text << "it has " << returned << " instead of " << expected;
    return text.str();
  }
  return {};
}

}  // namespace storylog::simulation
