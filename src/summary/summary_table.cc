#include "summary/summary_table.h"

#include <cmath>

#include "core/event_record.h"
#include "core/filter_matcher.h"
#include "core/format.h"
#include "core/hash.h"
#include "core/units.h"
#include "storage/segment/columns.h"

namespace storylog {
namespace {

constexpr size_t kFilteredGroup = SIZE_MAX;

void append_double(std::string& column, double value) { column.append(view_bytes(std::bit_cast<uint64_t>(value))); }

double read_double(ColumnReader& column) {
  const auto value = load_value<double>(column.read_bytes(sizeof(double)).data());
  if (!std::isfinite(value)) throw std::out_of_range("a value is not finite");
  return value;
}

void append_order(std::string& column, const EventOrder& order, Timestamp base) {
  append_difference(column, get_nanoseconds(order.timestamp), get_nanoseconds(base));
  append_varint(column, order.rank);
}

// Replaces `text`, which is the previous value.
void read_text(ColumnReader& column, std::string& text) {
  text.resize(std::min(text.size(), column.read_varint()));
  text.append(column.read_bytes(column.read_varint()));
  if (text.size() > kMaxNameBytes) throw std::out_of_range("a kind or run id exceeds its size limit");
}

}  // namespace

SummaryTable::SummaryTable(SummaryQuery query, bool groups_by_story)
    : query_(std::move(query)), groups_by_story_(groups_by_story), columns_(query_.fields.size()) {}

void SummaryTable::add_field(std::string path) {
  query_.fields.push_back(std::move(path));
  columns_.emplace_back();
}

void SummaryTable::charge_memory(size_t size_bytes) {
  constexpr size_t kMinAnnouncedBytes = 16 * kKiB;
  charged_bytes_ += size_bytes;
  if (charged_bytes_ <= announced_bytes_ || !memory_guard_) return;
  const size_t added_bytes = std::max(charged_bytes_ - announced_bytes_, kMinAnnouncedBytes);
  memory_guard_(added_bytes);
  announced_bytes_ += added_bytes;
}

void SummaryTable::select_story(std::string_view path) {
  if (story_paths_[story_index_] == path) return;
  auto entry = story_indexes_.find(path);
  if (entry == story_indexes_.end()) {
    entry = story_indexes_.emplace(path, story_paths_.size()).first;
    story_paths_.emplace_back(path);
  }
  story_index_ = entry->second;
}

size_t SummaryTable::add_event(std::string_view kind, std::string_view run_id, Timestamp timestamp) {
  return add_group(kind, run_id, {1, timestamp, timestamp});
}

size_t SummaryTable::add_group(std::string_view kind, std::string_view run_id, const Group& added) {
  const GroupKey key{groups_by_story_ ? story_index_ : 0, query_.groups_by_kind ? kind : std::string_view(),
                     query_.groups_by_run_id ? run_id : std::string_view(),
                     get_bucket_start(added.first_timestamp, query_.bucket)};
  if (groups_.empty() || get_key(last_group_index_) != key) last_group_index_ = find_or_insert_group(key);
  Group& group = groups_[last_group_index_];
  group.count += added.count;
  group.first_timestamp = std::min(group.first_timestamp, added.first_timestamp);
  group.last_timestamp = std::max(group.last_timestamp, added.last_timestamp);
  first_timestamp_ = std::min(first_timestamp_, added.first_timestamp);
  last_timestamp_ = std::max(last_timestamp_, added.last_timestamp);
  return last_group_index_;
}

size_t SummaryTable::find_or_insert_group(const GroupKey& key) {
  if (2 * groups_.size() >= slots_.size()) grow_slots();
  const uint64_t seed = get_nanoseconds(key.bucket_start) ^ uint64_t { key.story_index } << 40;
  const uint64_t hash = compute_hash64(key.run_id, compute_hash64(key.kind, seed));
  for (size_t slot_index = hash;; ++slot_index) {
    uint32_t& slot = slots_[slot_index & (slots_.size() - 1)];
    if (slot == 0) {
      charge_memory(sizeof(Group) + sizeof(StoredKey) + key.kind.size() + key.run_id.size());
      keys_.push_back({hash, key_text_.size(), key.bucket_start, key.story_index,
                       static_cast<uint16_t>(key.kind.size()), static_cast<uint16_t>(key.run_id.size())});
      key_text_.append(key.kind).append(key.run_id);
      groups_.emplace_back();
      slot = groups_.size();
      return slot - 1;
    }
    if (keys_[slot - 1].hash == hash && get_key(slot - 1) == key) return slot - 1;
  }
}

void SummaryTable::grow_slots() {
  charge_memory(3 * slots_.size() * sizeof(uint32_t));
  slots_.assign(std::max<size_t>(16, 4 * slots_.size()), 0);
  for (size_t group_index = 0; group_index < keys_.size(); ++group_index) {
    size_t slot_index = keys_[group_index].hash;
    while (slots_[slot_index & (slots_.size() - 1)] != 0) ++slot_index;
    slots_[slot_index & (slots_.size() - 1)] = group_index + 1;
  }
}

SummaryTable::GroupKey SummaryTable::get_key(size_t group_index) const {
  const StoredKey& key = keys_[group_index];
  const char* text = key_text_.data() + key.text_offset;
  return {key.story_index, {text, key.kind_size}, {text + key.kind_size, key.run_id_size}, key.bucket_start};
}

const FieldAggregate& SummaryTable::get_aggregate(size_t group_index, size_t field_index) const {
  static const FieldAggregate kEmpty;
  return group_index < columns_[field_index].size() ? columns_[field_index][group_index] : kEmpty;
}

FieldAggregate& SummaryTable::get_mutable_aggregate(size_t group_index, size_t field_index) {
  std::vector<FieldAggregate>& column = columns_[field_index];
  if (group_index >= column.size()) {
    charge_memory((groups_.size() - column.size()) * sizeof(FieldAggregate));
    column.resize(groups_.size());
  }
  return column[group_index];
}

bool SummaryTable::is_before(const EventOrder& left, const EventOrder& right) const {
  if (left.timestamp != right.timestamp) return left.timestamp < right.timestamp;
  if (left.story_index == right.story_index) return left.rank < right.rank;
  return story_paths_[left.story_index] < story_paths_[right.story_index];
}

void SummaryTable::add_value(size_t group_index, size_t field_index, double value, Timestamp timestamp, uint32_t rank) {
  FieldAggregate& aggregate = get_mutable_aggregate(group_index, field_index);
  const EventOrder order{timestamp, story_index_, rank};
  add_extremes(aggregate, {1, value, value, value, value, order, order});
  const size_t previous_bytes = aggregate.sum.get_heap_bytes();
  aggregate.sum.add_value(value);
  charge_memory(aggregate.sum.get_heap_bytes() - previous_bytes);
}

void SummaryTable::add_non_finite_value(size_t group_index, size_t field_index, Timestamp timestamp, uint32_t rank) {
  EventOrder& order = get_mutable_aggregate(group_index, field_index).non_finite_order;
  if (const EventOrder added{timestamp, story_index_, rank}; is_before(order, added)) order = added;
}

std::optional<double> SummaryTable::find_last_value(const FieldAggregate& aggregate) const {
  if (aggregate.count == 0 || is_before(aggregate.last_order, aggregate.non_finite_order)) return std::nullopt;
  return aggregate.last;
}

void SummaryTable::add_extremes(FieldAggregate& aggregate, const FieldExtremes& added) const {
  if (aggregate.count == 0) {
    static_cast<FieldExtremes&>(aggregate) = added;
    return;
  }
  aggregate.count += added.count;
  aggregate.min = std::min(aggregate.min, added.min);
  aggregate.max = std::max(aggregate.max, added.max);
  if (is_before(added.first_order, aggregate.first_order)) {
    aggregate.first = added.first;
    aggregate.first_order = added.first_order;
  }
  if (is_before(aggregate.last_order, added.last_order)) {
    aggregate.last = added.last;
    aggregate.last_order = added.last_order;
  }
}

std::string SummaryTable::encode_groups() const {
  std::string encoding;
  GroupKey previous_key;
  Timestamp previous_timestamp;
  append_varint(encoding, groups_.size());
  for (size_t index = 0; index < groups_.size(); ++index) {
    const GroupKey key = get_key(index);
    const Group& group = groups_[index];
    append_text(encoding, key.kind, previous_key.kind);
    append_text(encoding, key.run_id, previous_key.run_id);
    append_varint(encoding, group.count);
    append_difference(encoding, get_nanoseconds(group.first_timestamp), get_nanoseconds(previous_timestamp));
    append_difference(encoding, get_nanoseconds(group.last_timestamp), get_nanoseconds(group.first_timestamp));
    previous_key = key;
    previous_timestamp = group.first_timestamp;
  }
  return encoding;
}

std::string SummaryTable::encode_column(size_t field_index) const {
  std::string encoding;
  if (columns_[field_index].empty()) return encoding;
  for (size_t index = 0; index < groups_.size(); ++index) {
    const FieldAggregate& aggregate = get_aggregate(index, field_index);
    append_varint(encoding, aggregate.count);
    if (aggregate.count == 0) continue;
    append_double(encoding, aggregate.first);
    append_order(encoding, aggregate.first_order, groups_[index].first_timestamp);
    if (aggregate.count == 1) continue;
    append_order(encoding, aggregate.last_order, groups_[index].last_timestamp);
    for (const double value : {aggregate.last, aggregate.min, aggregate.max}) append_double(encoding, value);
    aggregate.sum.append_encoding(encoding);
  }
  // Release 0.5.0 does not read this far.
  for (size_t index = 0; index < groups_.size(); ++index) {
    const FieldAggregate& aggregate = get_aggregate(index, field_index);
    if (aggregate.non_finite_order.timestamp == Timestamp::min() || find_last_value(aggregate)) continue;
    append_varint(encoding, index);
    append_order(encoding, aggregate.non_finite_order, groups_[index].last_timestamp);
  }
  return encoding;
}

Result<void> SummaryTable::add_encoding(std::string_view groups, std::span<const std::string_view> columns,
                                        const EventFilter& filter) {
  try {
    if (columns.size() != columns_.size()) throw std::out_of_range("it has another number of fields");
    ColumnReader reader(groups);
    std::vector<EncodedGroup> encoded_groups;
    std::string kind;
    std::string run_id;
    Group group{.first_timestamp = {}};
    const uint64_t group_count = reader.read_varint();
    if (group_count > groups.size()) throw std::out_of_range("it has fewer groups than it declares");
    charge_memory(group_count * sizeof(EncodedGroup));
    encoded_groups.reserve(group_count);
    FilterMatcher matcher(filter);
    while (encoded_groups.size() < group_count) {
      read_text(reader, kind);
      read_text(reader, run_id);
      group.count = reader.read_varint();
      group.first_timestamp = reader.read_timestamp(group.first_timestamp);
      group.last_timestamp = reader.read_timestamp(group.first_timestamp);
      if (get_bucket_start(group.first_timestamp, query_.bucket) !=
          get_bucket_start(group.last_timestamp, query_.bucket))
        throw std::out_of_range("a group spans several buckets");
      encoded_groups.push_back(
          {group, matcher.matches_event(kind, run_id) ? add_group(kind, run_id, group) : kFilteredGroup});
    }
    for (size_t field_index = 0; field_index < columns.size(); ++field_index) {
      if (!columns[field_index].empty()) add_encoded_column(columns[field_index], field_index, encoded_groups);
    }
    release_memory(group_count * sizeof(EncodedGroup));
    return {};
  } catch (const MemoryLimitError&) {
    throw;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "malformed summary table: {}", exception.what());
  }
}

void SummaryTable::add_encoded_column(std::string_view encoding, size_t field_index,
                                      std::span<const EncodedGroup> groups) {
  ColumnReader reader(encoding);
  const auto read_order = [&](Timestamp base) {
    return EventOrder{reader.read_timestamp(base), story_index_, static_cast<uint32_t>(reader.read_varint())};
  };
  FieldAggregate discarded;
  for (const auto& [group, target_index] : groups) {
    FieldExtremes added{.count = reader.read_varint()};
    if (added.count == 0) continue;
    FieldAggregate& target =
        target_index == kFilteredGroup ? discarded : get_mutable_aggregate(target_index, field_index);
    const size_t previous_bytes = target.sum.get_heap_bytes();
    added.first = added.last = added.min = added.max = read_double(reader);
    added.first_order = added.last_order = read_order(group.first_timestamp);
    if (added.count == 1) {
      target.sum.add_value(added.first);
    } else {
      added.last_order = read_order(group.last_timestamp);
      for (double* value : {&added.last, &added.min, &added.max}) *value = read_double(reader);
      target.sum.add_encoding(reader);
    }
    charge_memory(target.sum.get_heap_bytes() - previous_bytes);
    add_extremes(target, added);
  }
  while (!reader.is_at_end()) {
    const uint64_t index = reader.read_varint();
    if (index >= groups.size()) throw std::out_of_range("a value that is not finite has no group");
    const EventOrder order = read_order(groups[index].group.last_timestamp);
    if (groups[index].target_index != kFilteredGroup)
      add_non_finite_value(groups[index].target_index, field_index, order.timestamp, order.rank);
  }
}

size_t SummaryTable::estimate_memory_bytes() const {
  constexpr size_t kStoryBytes = 256;
  size_t size_bytes = sizeof(*this) + key_text_.size() + groups_.size() * (sizeof(Group) + sizeof(StoredKey)) +
                      slots_.size() * sizeof(uint32_t) + story_paths_.size() * kStoryBytes;
  for (const auto& column : columns_) size_bytes += column.size() * sizeof(FieldAggregate);
  return size_bytes;
}

}  // namespace storylog
