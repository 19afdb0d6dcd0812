// Measures the segment format on one core with the benchmark's events: size, encoding, decoding and filtering.
#include <algorithm>
#include <random>

#include "bench/events/event_generator.h"
#include "core/operation_id.h"
#include "core/units.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr Timestamp kStart = make_timestamp(1'800'000'000'000'000'000);

struct Shape {
  uint32_t event_count = 0;
  uint32_t writer_count = 0;
  Duration duration{};
};

std::string generate_records(const Shape& shape) {
  bench::EventGenerator generator;
  std::mt19937_64 random(shape.event_count);
  std::vector<uint32_t> sequences(shape.writer_count, 10'000);
  std::string records;
  Timestamp timestamp = kStart;
  for (uint32_t index = 0; index < shape.event_count; ++index) {
    const uint32_t writer = random() % shape.writer_count;
    const NewEvent event = generator
                               .generate_event(0, {writer, ++sequences[writer],
                                                   std::chrono::floor<std::chrono::microseconds>(timestamp - kStart)})
                               .event;
    timestamp += Duration(1 + random() % (2 * shape.duration.count() / shape.event_count));
    const GeneratedId id{timestamp - Duration(random() % 2'000'000), WriterId{compute_hash64(view_bytes(writer))},
                         sequences[writer]};
    append_event_record(records, {timestamp, format_generated_id(id), event.kind, event.run_id, event.payload});
  }
  return records;
}

// Returns the shortest of nine runs.
double measure_microseconds(const std::function<void()>& operation) {
  Duration shortest = Duration::max();
  for (int run = 0; run < 9; ++run) {
    const auto start = std::chrono::steady_clock::now();
    operation();
    shortest = std::min(shortest, std::chrono::steady_clock::now() - start);
  }
  return std::chrono::duration<double, std::micro>(shortest).count();
}

void report_query(std::string_view name, const EncodedSegment& segment, const Shape& shape, const EventFilter& filter) {
  const SegmentQuery query{.filter = filter};
  size_t read_bytes = 0;
  const auto read_range = [&](ByteRange range) -> Result<std::string> {
    read_bytes += range.size_bytes;
    return segment.bytes.substr(range.offset, range.size_bytes);
  };
  const double microseconds = measure_microseconds([&] {
    read_bytes = segment.index_size_bytes;
    std::vector<BlockRead> reads = plan_block_reads(segment.index, query);
    if (should_read_run_table(segment.index, query, reads))
      reads = *plan_run_reads(segment.index, query, *read_range(segment.index.run_table));
    for (const BlockRead& read : reads) {
      *decode_block_read(read, *read_byte_ranges(read.ranges, read_range), query);
    }
  });
  fmt::print("  {:9}: reads {:5.1f}% of the bytes, {:.3f} us per event of the segment\n", name,
             100.0 * static_cast<double>(read_bytes) / static_cast<double>(segment.bytes.size()),
             microseconds / shape.event_count);
}

void report_shape(const Shape& shape) {
  const std::string records = generate_records(shape);
  std::vector<EventView> events;
  size_t payload_bytes = 0;
  for (const EventView event : EventRecords(records)) {
    events.push_back(event);
    payload_bytes += event.payload.size();
  }
  EncodedSegment segment;
  const double microseconds =
      measure_microseconds([&] { segment = encode_segment(StoryId{1}, kStart, kStart + 1h, events, {}); });
  fmt::print("{} events of {} writers: {:.3f} bytes per payload byte, {:.2f} us to encode an event\n",
             shape.event_count, shape.writer_count,
             static_cast<double>(segment.bytes.size()) / static_cast<double>(payload_bytes),
             microseconds / shape.event_count);
  report_query("all", segment, shape, {});
  report_query("rare kind", segment, shape, {.kinds = {std::string(bench::kRareKind)}});
  report_query("one run", segment, shape, {.run_ids = {std::string(events.front().run_id)}});
}

}  // namespace
}  // namespace storylog

int main() {
  using storylog::Shape;
  using namespace std::chrono_literals;
  for (const Shape& shape : {Shape{16'000, 1000, 80ms}, Shape{1000, 4, 5s}, Shape{100, 1, 5s}, Shape{25, 1, 5s}}) {
    storylog::report_shape(shape);
  }
}
