#include "event_columns.h"

#include <array>
#include <span>

#include "conversion.h"
#include "interpreter_lock.h"

namespace storylog::python {
namespace {

// With one more page, far below the 2 GiB that Arrow's 32-bit offsets can address.
constexpr size_t kMinChunkBytes = size_t{16} << 20;
constexpr std::array kTextFields = {&Event::story, &Event::operation_id, &Event::kind, &Event::run_id, &Event::payload};

// Joins the next batches, until they have kMinChunkBytes or the verdict.
Result<EventBatch> read_chunk(const Reader& reader) {
  EventBatch chunk;
  for (size_t size_bytes = 0; size_bytes < kMinChunkBytes && !chunk.verdict;) {
    const Result<EventBatch> batch = reader.read_batch();
    if (!batch) return batch.error();
    for (const Event& event : batch->events) {
      size_bytes += sizeof(Event);
      for (const auto field : kTextFields) size_bytes += (event.*field).size();
    }
    chunk.events.insert(chunk.events.end(), batch->events.begin(), batch->events.end());
    if (!batch->events.empty()) chunk.buffers.insert(chunk.buffers.end(), batch->buffers.begin(), batch->buffers.end());
    chunk.verdict = batch->verdict;
    check_signals();
  }
  return chunk;
}

// Appends an uninitialized bytes object to `buffers`, and returns its content.
template <typename T>
std::span<T> add_buffer(py::list& buffers, size_t element_count) {
  const py::bytes buffer(nullptr, element_count * sizeof(T));
  buffers.append(buffer);
  return {reinterpret_cast<T*>(PyBytes_AsString(buffer.ptr())), element_count};
}

template <typename Predicate>
void add_bitmap(py::list& buffers, const std::vector<Event>& events, const Predicate& is_set) {
  const std::span bitmap = add_buffer<uint8_t>(buffers, (events.size() + 7) / 8);
  std::ranges::fill(bitmap, 0);
  for (size_t index = 0; index < events.size(); ++index) {
    if (is_set(events[index])) bitmap[index / 8] |= 1U << (index % 8);
  }
}

py::list make_timestamp_column(const std::vector<Event>& events) {
  py::list buffers;
  buffers.append(py::none());
  std::ranges::transform(events, add_buffer<int64_t>(buffers, events.size()).begin(),
                         [](const Event& event) { return get_nanoseconds(event.timestamp); });
  return buffers;
}

py::list make_occurred_at_column(const std::vector<Event>& events) {
  py::list buffers;
  add_bitmap(buffers, events, [](const Event& event) { return event.occurred_at.has_value(); });
  std::ranges::transform(events, add_buffer<int64_t>(buffers, events.size()).begin(),
                         [](const Event& event) { return get_nanoseconds(event.occurred_at.value_or(Timestamp())); });
  return buffers;
}

py::list make_text_column(const std::vector<Event>& events, std::string_view Event::*field) {
  py::list buffers;
  add_bitmap(buffers, events, [&](const Event& event) { return field == &Event::payload || !(event.*field).empty(); });
  const std::span offsets = add_buffer<uint32_t>(buffers, events.size() + 1);
  offsets[0] = 0;
  for (size_t index = 0; index < events.size(); ++index) {
    offsets[index + 1] = offsets[index] + (events[index].*field).size();
  }
  char* output = add_buffer<char>(buffers, offsets.back()).data();
  call_without_gil([&] {
    for (const Event& event : events) output += (event.*field).copy(output, std::string_view::npos);
  });
  return buffers;
}

py::list make_provisional_column(const std::vector<Event>& events) {
  py::list buffers;
  buffers.append(py::none());
  add_bitmap(buffers, events, [](const Event& event) { return event.provisional; });
  return buffers;
}

py::tuple read_columns(const Reader& reader) {
  const EventBatch chunk = get_value_or_raise(call_without_gil([&] { return read_chunk(reader); }));
  py::list columns;
  columns.append(make_timestamp_column(chunk.events));
  for (const auto field : kTextFields) columns.append(make_text_column(chunk.events, field));
  columns.append(make_provisional_column(chunk.events));
  columns.append(make_timestamp_column(chunk.events));
  columns.append(make_occurred_at_column(chunk.events));
  return py::make_tuple(chunk.events.size(), columns, chunk.verdict ? convert_value(*chunk.verdict) : py::none());
}

}  // namespace

void bind_event_columns(py::module_& module) { module.def("read_columns", &read_columns); }

}  // namespace storylog::python
