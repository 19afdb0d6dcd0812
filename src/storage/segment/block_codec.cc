#include "storage/segment/block_codec.h"

#include <algorithm>
#include <stdexcept>

#include "core/filter_matcher.h"
#include "core/operation_id.h"
#include "core/zstd_frame.h"
#include "storage/segment/columns.h"
#include "storage/segment/header_prefetch.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

enum class IdForm : uint8_t { kText = 0, kSameWriter = 1, kNewWriter = 2 };
enum class OccurrenceForm : uint8_t { kAbsent = 0, kMicroseconds = 1, kNanoseconds = 2 };

// Predicts occurred_at: an event is stamped about as long after it occurred as the previous one was. That also holds
// for slow writers, and for events that have waited in a spool.
class OccurrencePredictor {
 public:
  static uint64_t get_unit_ns(OccurrenceForm form) { return form == OccurrenceForm::kMicroseconds ? 1000 : 1; }

  // The result is in units of `unit_ns`.
  uint64_t predict_time(Timestamp timestamp, uint64_t unit_ns) const {
    return (get_nanoseconds(timestamp) - delay_ns_) / unit_ns;
  }
  void add_event(Timestamp timestamp, uint64_t occurred_at_ns) {
    delay_ns_ = get_nanoseconds(timestamp) - occurred_at_ns;
  }

 private:
  uint64_t delay_ns_ = 0;  // Wraps, so it can be negative.
};

// Each value is encoded relative to the same field of the previous event.
struct HeaderColumns {
  std::string timestamps;
  std::string payload_sizes;
  std::string kinds;
  std::string run_ids;
  std::string id_forms;
  std::string text_ids;
  std::string id_times;
  std::string id_writers;
  std::string id_counters;
  std::string occurrence_forms;  // Empty in the blocks of releases before 0.5.0.
  std::string occurrence_times;

  STORYLOG_FIELDS((1, timestamps), (2, payload_sizes), (3, kinds), (4, run_ids), (5, id_forms), (6, text_ids),
                  (7, id_times), (8, id_writers), (9, id_counters), (10, occurrence_forms), (11, occurrence_times))
};

class HeaderEncoder {
 public:
  void add_event(const EventView& event) {
    append_difference(columns_.timestamps, get_nanoseconds(event.timestamp), get_nanoseconds(previous_.timestamp));
    append_varint(columns_.payload_sizes, event.payload.size());
    append_text(columns_.kinds, event.kind, previous_.kind);
    append_text(columns_.run_ids, event.run_id, previous_.run_id);
    append_varint(columns_.id_forms, static_cast<uint8_t>(add_operation_id(event)));
    append_varint(columns_.occurrence_forms, static_cast<uint8_t>(add_occurred_at(event)));
    previous_ = event;
  }

  const HeaderColumns& get_columns() const { return columns_; }

 private:
  IdForm add_operation_id(const EventView& event) {
    const std::optional<GeneratedId> id = parse_generated_id(event.operation_id);
    if (!id) {
      append_text(columns_.text_ids, event.operation_id, previous_.operation_id);
      return IdForm::kText;
    }
    const GeneratedId previous_id = std::exchange(previous_id_, *id);
    append_difference(columns_.id_times, get_nanoseconds(id->time), get_nanoseconds(event.timestamp));
    append_difference(columns_.id_counters, id->counter, previous_id.counter);
    if (id->writer == previous_id.writer) return IdForm::kSameWriter;
    columns_.id_writers.append(view_bytes(id->writer.value));
    return IdForm::kNewWriter;
  }

  OccurrenceForm add_occurred_at(const EventView& event) {
    if (!event.occurred_at) return OccurrenceForm::kAbsent;
    const uint64_t time_ns = get_nanoseconds(*event.occurred_at);
    const OccurrenceForm form = time_ns % 1000 == 0 ? OccurrenceForm::kMicroseconds : OccurrenceForm::kNanoseconds;
    const uint64_t unit_ns = OccurrencePredictor::get_unit_ns(form);
    append_difference(columns_.occurrence_times, time_ns / unit_ns, predictor_.predict_time(event.timestamp, unit_ns));
    predictor_.add_event(event.timestamp, time_ns);
    return form;
  }

  HeaderColumns columns_;
  OccurrencePredictor predictor_;
  EventView previous_;
  GeneratedId previous_id_;
};

// Assigns payloads from the start of `buffer`, and writes text from its end. Throws if the columns are malformed.
class HeaderDecoder {
 public:
  HeaderDecoder(const HeaderColumns& columns, std::span<char> buffer) : columns_(columns), free_space_(buffer) {}

  const EventView& read_event() {
    event_.timestamp = timestamps_.read_timestamp(event_.timestamp);
    event_.payload = allocate_payload(payload_sizes_.read_varint());
    event_.kind = read_text(kinds_, event_.kind);
    event_.run_id = read_text(run_ids_, event_.run_id);
    event_.operation_id = read_operation_id();
    event_.occurred_at = read_occurred_at();
    return event_;
  }

  size_t get_payload_bytes() const { return payload_bytes_; }

 private:
  void require_space(uint64_t size_bytes) const {
    if (size_bytes > free_space_.size()) throw std::out_of_range("the events exceed record_bytes");
  }

  std::string_view allocate_payload(uint64_t size_bytes) {
    require_space(size_bytes);
    payload_bytes_ += size_bytes;
    return {std::exchange(free_space_, free_space_.subspan(size_bytes)).data(), size_bytes};
  }

  std::string_view store_text(std::string_view prefix, std::string_view suffix) {
    const size_t size_bytes = prefix.size() + suffix.size();
    if (size_bytes > kMaxNameBytes) throw std::out_of_range("a text field exceeds its size limit");
    require_space(size_bytes);
    char* text = free_space_.last(size_bytes).data();
    free_space_ = free_space_.first(free_space_.size() - size_bytes);
    std::copy(suffix.begin(), suffix.end(), std::copy(prefix.begin(), prefix.end(), text));
    return {text, size_bytes};
  }

  std::string_view read_text(ColumnReader& column, std::string_view previous_text) {
    const std::string_view prefix = previous_text.substr(0, column.read_varint());
    const std::string_view suffix = column.read_bytes(column.read_varint());
    return suffix.empty() ? prefix : store_text(prefix, suffix);
  }

  std::string_view read_operation_id() {
    const auto form = static_cast<IdForm>(id_forms_.read_varint());
    if (form == IdForm::kText) return read_text(text_ids_, event_.operation_id);
    id_.time = id_times_.read_timestamp(event_.timestamp);
    id_.counter = static_cast<uint32_t>(id_counters_.read_difference(id_.counter));
    if (form == IdForm::kNewWriter) id_.writer = load_value<WriterId>(id_writers_.read_bytes(sizeof(WriterId)).data());
    return store_text(format_generated_id(id_), {});
  }

  std::optional<Timestamp> read_occurred_at() {
    if (columns_.occurrence_forms.empty()) return std::nullopt;
    const auto form = static_cast<OccurrenceForm>(occurrence_forms_.read_varint());
    if (form == OccurrenceForm::kAbsent) return std::nullopt;
    const uint64_t unit_ns = OccurrencePredictor::get_unit_ns(form);
    const uint64_t time_ns =
        occurrence_times_.read_difference(predictor_.predict_time(event_.timestamp, unit_ns)) * unit_ns;
    predictor_.add_event(event_.timestamp, time_ns);
    return make_timestamp(static_cast<int64_t>(time_ns));
  }

  const HeaderColumns& columns_;
  ColumnReader timestamps_{columns_.timestamps};
  ColumnReader payload_sizes_{columns_.payload_sizes};
  ColumnReader kinds_{columns_.kinds};
  ColumnReader run_ids_{columns_.run_ids};
  ColumnReader id_forms_{columns_.id_forms};
  ColumnReader text_ids_{columns_.text_ids};
  ColumnReader id_times_{columns_.id_times};
  ColumnReader id_writers_{columns_.id_writers};
  ColumnReader id_counters_{columns_.id_counters};
  ColumnReader occurrence_forms_{columns_.occurrence_forms};
  ColumnReader occurrence_times_{columns_.occurrence_times};
  OccurrencePredictor predictor_;
  std::span<char> free_space_;
  size_t payload_bytes_ = 0;
  EventView event_;
  GeneratedId id_;
};

ValueBounds compute_bounds(std::span<const EventView* const> events, std::string_view EventView::*field) {
  const auto [min, max] = std::ranges::minmax(events, {}, field);
  return {std::string(min->*field), std::string(max->*field)};
}

// Returns the total size of the payloads.
Result<size_t> decode_headers(std::string_view frame, uint32_t event_count, const EventFilter& filter,
                              std::span<char> buffer, std::vector<EventView>& events) {
  // The columns of an event take less than twice its record.
  const Result<std::string> content = decompress_zstd_frame(frame, 2 * buffer.size() + kKiB);
  if (!content) return content.error();
  const Result<HeaderColumns> columns = deserialize<HeaderColumns>(*content);
  if (!columns) return Error{ErrorCode::kDataLoss, columns.error().message};
  try {
    HeaderDecoder decoder(*columns, buffer);
    FilterMatcher matcher(filter);
    size_t record_bytes = 0;
    for (uint32_t index = 0; index < event_count; ++index) {
      const EventView& event = decoder.read_event();
      // Repeated text takes no space in `buffer`, but does in the event records.
      record_bytes += event.get_record_size();
      if (record_bytes > buffer.size()) throw std::out_of_range("the event records exceed record_bytes");
      if (matcher.matches_event(event.kind, event.run_id)) events.push_back(event);
    }
    return decoder.get_payload_bytes();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "malformed event headers: {}", exception.what());
  }
}

}  // namespace

SegmentBlock append_block(std::string& segment, std::span<const EventView* const> events) {
  SegmentBlock block{.bytes = {.offset = segment.size()}, .event_count = static_cast<uint32_t>(events.size())};
  for (const EventView* event : events) block.record_bytes += event->get_record_size();
  HeaderEncoder headers;
  std::string payloads;
  payloads.reserve(block.record_bytes);
  for (size_t index = 0; index < events.size(); ++index) {
    constexpr size_t kPrefetchDistance = 4;
    if (index + kPrefetchDistance < events.size()) prefetch_payload(*events[index + kPrefetchDistance]);
    headers.add_event(*events[index]);
    payloads.append(events[index]->payload);
  }
  block.kinds = compute_bounds(events, &EventView::kind);
  block.run_ids = compute_bounds(events, &EventView::run_id);

  append_zstd_frame(segment, serialize(headers.get_columns()));
  block.header_size_bytes = segment.size() - block.bytes.offset;
  append_zstd_frame(segment, payloads);
  block.bytes.size_bytes = segment.size() - block.bytes.offset;
  block.checksum = compute_hash64(std::string_view(segment).substr(block.bytes.offset));
  return block;
}

Result<void> decode_block(const SegmentBlock& block, std::string_view bytes, const EventFilter& filter,
                          std::span<char> buffer, std::vector<EventView>& events, const HeaderSelector& select_events) {
  if (auto valid = verify_checksum("block", bytes, block.checksum); !valid) return valid;
  const std::string_view header_frame = bytes.substr(0, block.header_size_bytes);
  const size_t previous_event_count = events.size();
  const Result<size_t> expected_size = decode_headers(header_frame, block.event_count, filter, buffer, events);
  if (!expected_size) return expected_size.error();
  if (select_events)
    events.resize(previous_event_count + select_events(std::span(events).subspan(previous_event_count)));
  if (events.size() == previous_event_count) return {};

  const Result<size_t> size = decompress_zstd_frame(bytes.substr(header_frame.size()), buffer.first(*expected_size));
  if (!size) return size.error();
  if (*size != *expected_size) {
    return make_error(ErrorCode::kDataLoss, "block has {} payload bytes, expected {}", *size, *expected_size);
  }
  return {};
}

}  // namespace storylog
