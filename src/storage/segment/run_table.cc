#include "storage/segment/run_table.h"

#include <array>
#include <memory_resource>

#include "core/filter_matcher.h"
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

Timestamp convert_units(uint64_t unit_count) {
  constexpr uint64_t kMaxUnitCount = Duration::max() / kRunTimeUnit;
  return Timestamp(kRunTimeUnit * static_cast<int64_t>(std::min(unit_count, kMaxUnitCount)));
}

size_t get_decoded_bytes(const RunSpan& span) { return sizeof span + span.kind.size() + span.run_id.size(); }

Error make_size_error() { return {ErrorCode::kOverloaded, "the run table is too large"}; }

// Iterates over the spans that match a filter. Throws if a column is malformed.
class SpanReader {
 public:
  SpanReader(const RunColumns& columns, const EventFilter& filter) : columns_(columns), matcher_(filter) {}

  // Returns null at the end. The span is valid until the next call.
  const RunSpan* read_span() {
    while (index_ < columns_.span_count) {
      ++index_;
      last_time_ = last_times_.read_difference(last_time_);
      span_ = {read_text(kinds_, kind_, span_.kind.size()), read_text(run_ids_, run_id_, span_.run_id.size()),
               convert_units(last_time_ - lengths_.read_varint()), convert_units(last_time_ + 1)};
      if (matcher_.matches_event(span_.kind, span_.run_id)) return &span_;
    }
    return nullptr;
  }

 private:
  using TextBuffer = std::array<char, kMaxNameBytes>;

  // `text` has the previous value.
  static std::string_view read_text(ColumnReader& column, TextBuffer& text, size_t previous_size) {
    const size_t prefix_size = std::min(previous_size, column.read_varint());
    const std::string_view suffix = column.read_bytes(column.read_varint());
    if (prefix_size + suffix.size() > text.size()) throw std::out_of_range("a text field exceeds its size limit");
    return {text.data(), std::ranges::copy(suffix, text.data() + prefix_size).out};
  }

  const RunColumns& columns_;
  FilterMatcher matcher_;
  ColumnReader kinds_{columns_.kinds};
  ColumnReader run_ids_{columns_.run_ids};
  ColumnReader last_times_{columns_.last_times};
  ColumnReader lengths_{columns_.lengths};
  TextBuffer kind_{};
  TextBuffer run_id_{};
  RunSpan span_;
  uint64_t index_ = 0;
  uint64_t last_time_ = 0;
};

class SpanWriter {
 public:
  void add_span(const RunSpan& span) {
    const uint64_t last_time = (span.end - 1ns).time_since_epoch() / kRunTimeUnit;
    append_text(columns_.kinds, span.kind, kind_);
    append_text(columns_.run_ids, span.run_id, run_id_);
    append_difference(columns_.last_times, last_time, std::exchange(last_time_, last_time));
    append_varint(columns_.lengths, last_time - span.start.time_since_epoch() / kRunTimeUnit);
    kind_ = span.kind;
    run_id_ = span.run_id;
    ++columns_.span_count;
    decoded_bytes_ += get_decoded_bytes(span);
  }

  bool is_too_large(size_t max_decoded_bytes) const {
    constexpr size_t kMaxFramingBytes = 64;
    return decoded_bytes_ > max_decoded_bytes ||
           columns_.kinds.size() + columns_.run_ids.size() + columns_.last_times.size() + columns_.lengths.size() >
               kMaxRunTableContentBytes - kMaxFramingBytes;
  }
  RunColumns take_columns() { return std::move(columns_); }

 private:
  RunColumns columns_;
  std::string kind_;  // These three are of the previous span.
  std::string run_id_;
  uint64_t last_time_ = 0;
  size_t decoded_bytes_ = 0;
};

// Converts the exceptions of SpanReader.
template <typename Function>
std::invoke_result_t<Function> catch_malformed_table(const Function& read_table) {
  try {
    return read_table();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "malformed run table: {}", exception.what());
  }
}

Result<RunColumns> unseal_columns(std::string_view bytes) {
  if (auto valid = verify_sealed_bytes(bytes); !valid) return valid.error();
  if (get_sealed_content_size(bytes) > kMaxRunTableContentBytes) return make_size_error();
  return unseal_record<RunColumns>(bytes);
}

Result<RunTable> decode_columns(const RunColumns& columns, const EventFilter& filter) {
  const auto arena = std::make_shared<std::pmr::monotonic_buffer_resource>();
  const auto copy_text = [&](std::string_view text, std::string_view previous_copy) {
    if (previous_copy.starts_with(text)) return previous_copy.substr(0, text.size());
    char* copy = static_cast<char*>(arena->allocate(text.size(), 1));
    return std::string_view(copy, std::ranges::copy(text, copy).out);
  };
  RunTable table{.buffers = {arena}};
  if (is_empty_filter(filter)) table.spans.reserve(std::min(columns.span_count, columns.kinds.size() / 2));
  SpanReader reader(columns, filter);
  RunSpan copy;
  size_t decoded_bytes = 0;
  while (const RunSpan* span = reader.read_span()) {
    decoded_bytes += get_decoded_bytes(*span);
    if (decoded_bytes > kMaxDecodedRunTableBytes) return make_size_error();
    copy = {copy_text(span->kind, copy.kind), copy_text(span->run_id, copy.run_id), span->start, span->end};
    table.spans.push_back(copy);
  }
  return table;
}

Result<RunColumns> merge_columns(const RunColumns& left_columns, const RunColumns& right_columns,
                                 const EventFilter& filter, size_t max_decoded_bytes) {
  SpanReader left_reader(left_columns, filter);
  SpanReader right_reader(right_columns, filter);
  SpanWriter writer;
  const RunSpan* left = left_reader.read_span();
  const RunSpan* right = right_reader.read_span();
  while (left != nullptr || right != nullptr) {
    const std::strong_ordering order = left != nullptr && right != nullptr ? left->get_key() <=> right->get_key()
                                                                           : (left == nullptr) <=> (right == nullptr);
    RunSpan span = std::is_gt(order) ? *right : *left;
    if (std::is_eq(order)) {
      span.start = std::min(span.start, right->start);
      span.end = std::max(span.end, right->end);
    }
    writer.add_span(span);
    if (writer.is_too_large(max_decoded_bytes)) return make_size_error();
    if (std::is_lteq(order)) left = left_reader.read_span();
    if (std::is_gteq(order)) right = right_reader.read_span();
  }
  return writer.take_columns();
}

// Like a merge sort, it copies each span a logarithmic number of times.
Result<RunColumns> merge_halves(std::span<const std::string> tables, const EventFilter& filter,  // NOLINT(*-recursion)
                                size_t max_decoded_bytes) {
  std::array<Result<RunColumns>, 2> halves{RunColumns(), RunColumns()};
  for (const size_t index : {0, 1}) {
    const auto half = index == 0 ? tables.first(tables.size() / 2) : tables.subspan(tables.size() / 2);
    if (half.empty()) continue;
    halves[index] = half.size() == 1 ? unseal_columns(half.front()) : merge_halves(half, filter, max_decoded_bytes);
    if (!halves[index]) return halves[index].error();
  }
  return merge_columns(*halves[0], *halves[1], filter, max_decoded_bytes);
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
  SpanWriter writer;
  for (const RunSpan& span : table.spans) writer.add_span(span);
  return seal_record(writer.take_columns());
}

bool can_store_run_table(std::string_view table) {
  return !table.empty() && table.size() <= kMaxRunTableBytes &&
         get_sealed_content_size(table) <= kMaxRunTableContentBytes;
}

Result<RunTable> decode_run_table(std::string_view bytes, const EventFilter& filter) {
  const Result<RunColumns> columns = unseal_columns(bytes);
  if (!columns) return columns.error();
  return catch_malformed_table([&] { return decode_columns(*columns, filter); });
}

Result<size_t> measure_run_table(std::string_view bytes) {
  const Result<RunColumns> columns = unseal_columns(bytes);
  if (!columns) return columns.error();
  return catch_malformed_table([&]() -> Result<size_t> {
    const EventFilter filter;
    SpanReader reader(*columns, filter);
    size_t decoded_bytes = 0;
    while (const RunSpan* span = reader.read_span()) decoded_bytes += get_decoded_bytes(*span);
    return decoded_bytes;
  });
}

Result<std::string> merge_run_tables(std::span<const std::string> tables, const EventFilter& filter,
                                     size_t max_decoded_bytes) {
  if (std::ranges::any_of(tables, &std::string::empty)) return std::string();
  const Result<RunColumns> merged =
      catch_malformed_table([&] { return merge_halves(tables, filter, max_decoded_bytes); });
  if (merged) return seal_record(*merged);
  if (merged.error().code == ErrorCode::kOverloaded) return std::string();
  return merged.error();
}

}  // namespace storylog
