// Computes the rows of a summary in the most direct way, without the product's tables.
#pragma once

#include <algorithm>
#include <map>
#include <ostream>
#include <string>
#include <tuple>
#include <vector>

#include "core/format.h"
#include "storylog/summary.h"

namespace storylog {

// Compares in the global order.
struct OracleEvent {
  Timestamp timestamp;
  std::string story;
  std::string operation_id;
  std::string kind;
  std::string run_id;
  std::map<std::string, double> values;  // By path. Each is a multiple of 1/1024, and below 2^90.

  bool operator<(const OracleEvent& other) const {
    return std::tie(timestamp, story, operation_id) < std::tie(other.timestamp, other.story, other.operation_id);
  }
};

inline std::ostream& operator<<(std::ostream& stream, const SummaryRow& row) {
  stream << fmt::format("{{story={} run_id={} kind={} bucket={} count={} [{}, {}]", row.story.value_or("-"),
                        row.run_id.value_or("-"), row.kind.value_or("-"), row.bucket_start.value_or(Timestamp()),
                        row.count, row.first_timestamp, row.last_timestamp);
  for (const FieldSummary& field : row.fields) {
    stream << fmt::format(" (count={} first={} last={} min={} max={} sum={})", field.count, field.first.value_or(0),
                          field.last.value_or(0), field.min.value_or(0), field.max.value_or(0), field.sum);
  }
  return stream << '}';
}

// Summarizes the `events` in [start, end) that match the filter. It applies no `order_by`, `limit` or `silent_since`.
inline std::vector<SummaryRow> compute_expected_rows(std::vector<OracleEvent> events, const SummaryOptions& options,
                                                     Timestamp start, Timestamp end) {
  __extension__ using Int128 = __int128;
  const auto contains = [](const std::vector<std::string>& values, const std::string& value) {
    return std::ranges::count(values, value) > 0;
  };
  const auto select_key = [&](const std::string& name, const std::string& value) {
    return contains(options.group_by, name) ? std::optional(value) : std::nullopt;
  };
  using Text = std::optional<std::string>;
  std::map<std::tuple<Text, Text, Text, std::optional<Timestamp>>, std::pair<SummaryRow, std::vector<Int128>>> groups;
  std::sort(events.begin(), events.end());
  for (const OracleEvent& event : events) {
    const EventFilter& filter = options.filter;
    if (event.timestamp < start || event.timestamp >= end ||
        !(filter.kinds.empty() || contains(filter.kinds, event.kind)) ||
        !(filter.run_ids.empty() || contains(filter.run_ids, event.run_id)))
      continue;
    SummaryRow first_row{select_key("story", event.story), select_key("run_id", event.run_id),
                         select_key("kind", event.kind)};
    if (options.bucket)
      first_row.bucket_start = Timestamp(event.timestamp.time_since_epoch() / *options.bucket * *options.bucket);
    first_row.first_timestamp = event.timestamp;
    first_row.fields.resize(options.fields.size());
    auto& [row, sums] = groups
                            .try_emplace({first_row.story, first_row.run_id, first_row.kind, first_row.bucket_start},
                                         first_row, std::vector<Int128>(options.fields.size()))
                            .first->second;
    ++row.count;
    row.last_timestamp = event.timestamp;
    for (size_t index = 0; index < options.fields.size(); ++index) {
      if (!event.values.contains(options.fields[index])) continue;
      const double value = event.values.at(options.fields[index]);
      FieldSummary& field = row.fields[index];
      sums[index] += static_cast<Int128>(value * 1024);
      field = {field.count + 1,
               field.first.value_or(value),
               value,
               std::min(field.min.value_or(value), value),
               std::max(field.max.value_or(value), value),
               static_cast<double>(sums[index]) / 1024};
    }
  }
  std::vector<SummaryRow> rows;
  rows.reserve(groups.size());
  for (const auto& [key, group] : groups) rows.push_back(group.first);
  return rows;
}

}  // namespace storylog
