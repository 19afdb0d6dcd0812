#include "summary/event_aggregator.h"

#include <algorithm>

namespace storylog {

EventAggregator::EventAggregator(SummaryTable table, size_t max_field_count)
    : table_(std::move(table)), max_field_count_(max_field_count), has_value_(table_.get_query().fields.size()) {
  for (const std::string& path : table_.get_query().fields) field_sizes_.set(path.size());
}

void EventAggregator::add_event(const EventView& event, uint32_t rank) {
  const size_t group_index = table_.add_event(event.kind, event.run_id, event.timestamp);
  if (has_value_.empty() && max_field_count_ == 0) return;
  const bool is_json = scan_payload_numbers(event.payload, *this);
  for (const auto& [field_index, value] : values_) {
    if (is_json) table_.add_value(group_index, field_index, value, event.timestamp, rank);
    has_value_[field_index] = false;
  }
  values_.clear();
  for (const size_t field_index : non_finite_fields_) {
    if (is_json) table_.add_non_finite_value(group_index, field_index, event.timestamp, rank);
  }
  non_finite_fields_.clear();
}

size_t EventAggregator::find_field(const MemberPath& path) const {
  const std::vector<std::string>& fields = table_.get_query().fields;
  if (!field_sizes_[path.get_size()]) return fields.size();
  if (next_field_index_ < fields.size() && path == fields[next_field_index_]) return next_field_index_;
  return std::ranges::find_if(fields, [&](const std::string& field) { return path == field; }) - fields.begin();
}

size_t EventAggregator::find_or_add_field(const MemberPath& path) {
  const size_t field_index = find_field(path);
  if (field_index == has_value_.size()) {
    if (field_index >= max_field_count_) {
      has_all_paths_ = false;
      return field_index;
    }
    table_.add_field(std::string(path.prefix).append(path.name));
    field_sizes_.set(path.get_size());
    has_value_.push_back(false);
  }
  next_field_index_ = field_index + 1 < has_value_.size() ? field_index + 1 : 0;
  return field_index;
}

void EventAggregator::visit_non_finite_number(const MemberPath& path) {
  if (const size_t field_index = find_or_add_field(path); field_index < has_value_.size())
    non_finite_fields_.push_back(field_index);
}

void EventAggregator::visit_number(const MemberPath& path, std::string_view text) {
  const size_t field_index = find_or_add_field(path);
  if (field_index == has_value_.size()) return;
  const std::optional<double> value = convert_json_number(text);
  if (!value) return non_finite_fields_.push_back(field_index);
  if (has_value_[field_index]) std::erase_if(values_, [&](const auto& entry) { return entry.first == field_index; });
  has_value_[field_index] = true;
  values_.emplace_back(field_index, *value);
}

}  // namespace storylog
