#include "storage/segment/run_table.h"

#include <memory_resource>

#include "storage/segment/columns.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

// Times count kRunTimeUnit.
struct RunColumns {
  static constexpr uint8_t kFormatVersion = 1;

  uint64_t span_count = 0;
  std::string kinds;
  std::string run_ids;
  std::string last_times;
  std::string lengths;

  STORYLOG_FIELDS((1, span_count), (2, kinds), (3, run_ids), (4, last_times), (5, lengths))
};

std::string_view read_text(ColumnReader& column, std::string_view previous_text, std::pmr::memory_resource& arena) {
  const std::string_view prefix = previous_text.substr(0, column.read_varint());
  const std::string_view suffix = column.read_bytes(column.read_varint());
  if (suffix.empty()) return prefix;
  if (prefix.size() + suffix.size() > kMaxNameBytes) throw std::out_of_range("a text field exceeds its size limit");
  char* text = static_cast<char*>(arena.allocate(prefix.size() + suffix.size(), 1));
  return {text, std::ranges::copy(suffix, std::ranges::copy(prefix, text).out).out};
}

Timestamp convert_units(uint64_t unit_count) {
  constexpr uint64_t kMaxUnitCount = Duration::max() / kRunTimeUnit;
  return Timestamp(kRunTimeUnit * static_cast<int64_t>(std::min(unit_count, kMaxUnitCount)));
}

// Throws if a column is malformed.
RunTable decode_columns(const RunColumns& columns, const EventFilter& filter) {
  const auto arena = std::make_shared<std::pmr::monotonic_buffer_resource>();
  RunTable table{.buffers = {arena}};
  ColumnReader kinds(columns.kinds);
  ColumnReader run_ids(columns.run_ids);
  ColumnReader last_times(columns.last_times);
  ColumnReader lengths(columns.lengths);
  RunSpan span;
  for (uint64_t index = 0, last_time = 0; index < columns.span_count; ++index) {
    last_time = last_times.read_difference(last_time);
    span = {read_text(kinds, span.kind, *arena), read_text(run_ids, span.run_id, *arena),
            convert_units(last_time - lengths.read_varint()), convert_units(last_time + 1)};
    if (matches_filter(filter, span.kind, span.run_id)) table.spans.push_back(span);
  }
  return table;
}

}  // namespace

void RunTable::merge_table(const RunTable& other) {
  std::vector<RunSpan> merged;
  merged.reserve(spans.size() + other.spans.size());
  auto left = spans.cbegin();
  auto right = other.spans.begin();
  while (left != spans.cend() && right != other.spans.end()) {
    const std::strong_ordering order = left->get_key() <=> right->get_key();
    RunSpan& span = merged.emplace_back(std::is_gt(order) ? *right++ : *left++);
    if (std::is_neq(order)) continue;
    span.start = std::min(span.start, right->start);
    span.end = std::max(span.end, right->end);
    ++right;
  }
  merged.insert(merged.end(), left, spans.cend());
  merged.insert(merged.end(), right, other.spans.end());
  spans = std::move(merged);
  buffers.insert(buffers.end(), other.buffers.begin(), other.buffers.end());
}

std::string encode_run_table(const RunTable& table) {
  RunColumns columns{.span_count = table.spans.size()};
  RunSpan previous;
  uint64_t previous_last_time = 0;
  for (const RunSpan& span : table.spans) {
    const uint64_t last_time = (span.end - 1ns).time_since_epoch() / kRunTimeUnit;
    append_text(columns.kinds, span.kind, previous.kind);
    append_text(columns.run_ids, span.run_id, previous.run_id);
    append_difference(columns.last_times, last_time, std::exchange(previous_last_time, last_time));
    append_varint(columns.lengths, last_time - span.start.time_since_epoch() / kRunTimeUnit);
    previous = span;
  }
  return seal_record(columns);
}

bool can_store_run_table(std::string_view table) {
  return table.size() <= kMaxRunTableBytes && get_sealed_content_size(table) <= kMaxSealedContentBytes;
}

Result<RunTable> decode_run_table(std::string_view bytes, const EventFilter& filter) {
  const Result<RunColumns> columns = unseal_record<RunColumns>(bytes);
  if (!columns) return columns.error();
  try {
    return decode_columns(*columns, filter);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "malformed run table: {}", exception.what());
  }
}

Result<std::string> merge_run_tables(std::span<const std::string> tables, const EventFilter& filter) {
  RunTable merged;
  for (const std::string& bytes : tables) {
    const Result<RunTable> table = decode_run_table(bytes, filter);
    if (!table) return table.error();
    merged.merge_table(*table);
  }
  return encode_run_table(merged);
}

}  // namespace storylog
