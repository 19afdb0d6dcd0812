#include "summary/summary_rows.h"

#include <algorithm>
#include <array>
#include <compare>
#include <functional>
#include <tuple>
#include <variant>

#include "core/format.h"

namespace storylog {
namespace {

constexpr std::array<std::string_view, 3> kGroupNames = {"story", "run_id", "kind"};
constexpr std::array<std::pair<std::string_view, double FieldExtremes::*>, 3> kExtremes = {
    {{"first", &FieldExtremes::first}, {"min", &FieldExtremes::min}, {"max", &FieldExtremes::max}}};

// The first alternative means that the row has no value.
using SortKey = std::variant<std::monostate, uint64_t, Timestamp, double, std::string_view>;
using SortKeyGetter = std::function<SortKey(const SummaryTable&, size_t group_index)>;

SortKey make_text_key(std::string_view text) { return text.empty() ? SortKey() : SortKey(text); }

bool is_grouped_by(const SummaryOptions& options, std::string_view name) {
  return std::ranges::count(options.group_by, name) > 0;
}

SortKeyGetter find_statistic(size_t field_index, std::string_view name) {
  if (name == "count")
    return [=](const SummaryTable& table, size_t index) { return table.get_aggregate(index, field_index).count; };
  if (name == "last") {
    return [=](const SummaryTable& table, size_t index) {
      const std::optional<double> value = table.find_last_value(table.get_aggregate(index, field_index));
      return value ? SortKey(*value) : SortKey();
    };
  }
  const auto* extreme = std::ranges::find_if(kExtremes, [&](const auto& entry) { return entry.first == name; });
  if (extreme == kExtremes.end() && name != "sum") return {};
  return [=](const SummaryTable& table, size_t index) -> SortKey {
    const FieldAggregate& aggregate = table.get_aggregate(index, field_index);
    if (aggregate.count == 0) return {};
    return extreme == kExtremes.end() ? aggregate.sum.round_sum() : aggregate.*extreme->second;
  };
}

// Returns an empty function if `options` has no such value.
SortKeyGetter find_sort_key(const SummaryOptions& options, std::string_view name) {
  using Table = const SummaryTable&;
  if (name == "count") return [](Table table, size_t index) { return table.get_group(index).count; };
  if (name == "first_timestamp")
    return [](Table table, size_t index) { return table.get_group(index).first_timestamp; };
  if (name == "last_timestamp") return [](Table table, size_t index) { return table.get_group(index).last_timestamp; };
  if (name == "bucket_start" && options.bucket)
    return [](Table table, size_t index) { return table.get_key(index).bucket_start; };
  if (is_grouped_by(options, name)) {
    if (name == "kind") return [](Table table, size_t index) { return make_text_key(table.get_key(index).kind); };
    if (name == "run_id") return [](Table table, size_t index) { return make_text_key(table.get_key(index).run_id); };
    return [](Table table, size_t index) {
      return std::string_view(table.get_story_path(table.get_key(index).story_index));
    };
  }
  const size_t dot_index = name.rfind('.');
  const auto field = std::ranges::find(options.fields, name.substr(0, dot_index));
  if (dot_index == std::string_view::npos || field == options.fields.end()) return {};
  return find_statistic(field - options.fields.begin(), name.substr(dot_index + 1));
}

struct RowOrder {
  SortKeyGetter get_key;
  bool is_descending = false;
};

RowOrder find_row_order(const SummaryOptions& options) {
  if (!options.order_by) return {[](const SummaryTable& /*table*/, size_t /*index*/) { return SortKey(); }};
  const std::string_view text = *options.order_by;
  // A field's path may start with '-' too.
  if (SortKeyGetter getter = find_sort_key(options, text); getter || !text.starts_with('-')) return {std::move(getter)};
  return {find_sort_key(options, text.substr(1)), true};
}

SummaryRow build_row(const SummaryTable& table, const SummaryOptions& options, size_t group_index) {
  const SummaryTable::GroupKey key = table.get_key(group_index);
  const SummaryTable::Group& group = table.get_group(group_index);
  SummaryRow row{
      .count = group.count, .first_timestamp = group.first_timestamp, .last_timestamp = group.last_timestamp};
  if (is_grouped_by(options, "story")) row.story = table.get_story_path(key.story_index);
  if (table.get_query().groups_by_run_id) row.run_id = key.run_id;
  if (table.get_query().groups_by_kind) row.kind = key.kind;
  if (options.bucket) row.bucket_start = key.bucket_start;
  row.fields.resize(options.fields.size());
  for (size_t field_index = 0; field_index < row.fields.size(); ++field_index) {
    const FieldAggregate& values = table.get_aggregate(group_index, field_index);
    if (values.count > 0)
      row.fields[field_index] = {values.count, values.first, table.find_last_value(values),
                                 values.min,   values.max,   values.sum.round_sum()};
  }
  return row;
}

}  // namespace

Result<SummaryTable> create_summary_table(const SummaryOptions& options) {
  for (const std::string& name : options.group_by) {
    if (std::ranges::count(kGroupNames, name) == 0)
      return make_error(ErrorCode::kInvalidArgument, "group_by has {:?}; expected story, run_id or kind", name);
  }
  if (options.bucket && *options.bucket <= Duration())
    return make_error(ErrorCode::kInvalidArgument, "bucket={} must be positive", *options.bucket);
  if (options.limit == 0) return Error{ErrorCode::kInvalidArgument, "limit=0 must be at least 1"};
  SummaryQuery query{options.fields, is_grouped_by(options, "kind"), is_grouped_by(options, "run_id"),
                     options.bucket.value_or(Duration())};
  if (auto valid = validate_summary_query(query); !valid) return valid.error();
  if (!find_row_order(options).get_key) {
    return make_error(ErrorCode::kInvalidArgument,
                      "order_by={:?} is not count, first_timestamp, last_timestamp, bucket_start with a bucket, a name "
                      "in group_by, or a path in fields followed by .count, .first, .last, .min, .max or .sum",
                      *options.order_by);
  }
  return SummaryTable(std::move(query), is_grouped_by(options, "story"));
}

Summary build_summary_rows(const SummaryTable& table, const SummaryOptions& options,
                           std::optional<Timestamp> silent_since) {
  const RowOrder order = find_row_order(options);
  std::vector<std::pair<SortKey, size_t>> groups;
  for (size_t index = 0; index < table.get_group_count(); ++index) {
    if (!silent_since || table.get_group(index).last_timestamp < *silent_since)
      groups.emplace_back(order.get_key(table, index), index);
  }
  const auto get_default_key = [&](size_t group_index) {
    const SummaryTable::GroupKey key = table.get_key(group_index);
    return std::tuple(std::string_view(table.get_story_path(key.story_index)), key.run_id, key.kind, key.bucket_start);
  };
  const auto is_before = [&](const auto& left, const auto& right) {
    if (left.first == right.first) return get_default_key(left.second) < get_default_key(right.second);
    if (left.first.index() != right.first.index()) return right.first.index() == 0;
    return (left.first < right.first) != order.is_descending;
  };
  Summary summary{.fields = options.fields, .row_count = groups.size()};
  if (options.limit && *options.limit < groups.size()) {
    const auto limit = groups.begin() + static_cast<std::ptrdiff_t>(*options.limit);
    std::nth_element(groups.begin(), limit, groups.end(), is_before);
    groups.erase(limit, groups.end());
  }
  std::sort(groups.begin(), groups.end(), is_before);
  summary.rows.reserve(groups.size());
  for (const auto& [key, group_index] : groups) summary.rows.push_back(build_row(table, options, group_index));
  return summary;
}

}  // namespace storylog
