#include "merger/files/rollup.h"

#include <algorithm>

#include "core/hash.h"
#include "core/story_position.h"
#include "core/units.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr size_t kMaxRollupRecordBytes = 64 * kMiB;

struct RollupHeader {
  uint64_t checksum = 0;
  uint64_t segment_bytes = 0;
  uint64_t index_bytes = 0;
};
static_assert(sizeof(RollupHeader) == kRollupHeaderBytes);

uint64_t compute_checksum(const RollupHeader& header, const Extent& manifest) {
  return compute_hash64(view_bytes(header).substr(sizeof header.checksum), manifest.file.value);
}

}  // namespace

void RollupEncoder::add_records(std::string_view records) {
  for (const EventView event : EventRecords(records)) {
    std::string& record = records_[{std::string(event.kind), std::string(event.run_id)}];
    record_bytes_ -= record.size();
    record.clear();
    append_event_record(record, event);
    record_bytes_ += record.size();
  }
}

std::string RollupEncoder::get_records() const {
  std::vector<EventView> events;
  events.reserve(records_.size());
  for (const auto& [key, record] : records_) events.push_back(decode_event_record(record.data()));
  std::ranges::sort(events, [](const EventView& left, const EventView& right) { return is_before(left, right); });
  std::string records;
  records.reserve(record_bytes_);
  for (const EventView& event : events) append_event_record(records, event);
  return records;
}

// Later events may replace the collected ones with smaller ones.
bool RollupEncoder::is_oversized() const { return record_bytes_ > 4 * kMaxRollupRecordBytes; }

std::string RollupEncoder::encode_object(const Extent& manifest) const {
  EncodedSegment segment;
  if (!records_.empty() && record_bytes_ <= std::min<uint64_t>(kMaxRollupRecordBytes, manifest.record_bytes / 2)) {
    const std::string records = get_records();
    std::vector<EventView> events;
    for (const EventView event : EventRecords(records)) events.push_back(event);
    segment = encode_segment(manifest.pack_story, manifest.start, manifest.end, events, {});
  }
  RollupHeader header{0, segment.bytes.size(), segment.index_size_bytes};
  header.checksum = compute_checksum(header, manifest);
  return std::string(view_bytes(header)).append(segment.bytes);
}

Result<std::optional<Extent>> decode_rollup_header(const Extent& manifest, std::string_view bytes) {
  const auto header = bytes.size() >= kRollupHeaderBytes ? load_value<RollupHeader>(bytes.data()) : RollupHeader();
  if (header.checksum != compute_checksum(header, manifest) || header.index_bytes > header.segment_bytes ||
      header.segment_bytes > 2 * kMaxRollupRecordBytes)
    return make_error(ErrorCode::kDataLoss, "the rollup of manifest {:016x} has a damaged header", manifest.file);
  if (header.index_bytes == 0) return std::optional<Extent>();
  Extent rollup = manifest;
  rollup.bytes = {kRollupHeaderBytes, header.segment_bytes};
  rollup.index_size_bytes = static_cast<uint32_t>(header.index_bytes);
  return std::optional(rollup);
}

}  // namespace storylog
