#include "client/read/page_refinement.h"

#include <algorithm>

#include "core/compressed_blocks.h"
#include "core/coverage.h"
#include "core/format.h"
#include "core/zstd_frame.h"

namespace storylog {
namespace {

bool belongs_to_page(const EventView& event, const ReadShardRequest& request, const StoryPosition& next_position) {
  return !is_before(event, request.position) && is_before(event, next_position) &&
         matches_filter(request.filter, event.kind, event.run_id);
}

bool is_exact_page(std::string_view records, const ReadShardRequest& request, const StoryPosition& next_position) {
  std::optional<EventView> previous;
  for (const EventView event : EventRecords(records)) {
    if (!belongs_to_page(event, request, next_position)) return false;
    if (previous && (records.size() > request.max_bytes || is_before(event, *previous))) return false;
    previous = event;
  }
  return true;
}

// Decompresses a frame once for consecutive records in it.
class RecordExtractor {
 public:
  explicit RecordExtractor(std::string_view attachment) : attachment_(attachment) {}

  // The result is valid until the next call.
  Result<std::string_view> extract_record(const RecordLocation& location) {
    std::string_view bytes = get_suffix(attachment_, location.stored_offset).substr(0, location.stored_size);
    if (location.content_offset != RecordLocation::kUncompressed) {
      if (std::exchange(frame_, bytes.data()) != bytes.data()) {
        auto content = decompress_zstd_frame(bytes, kMaxAppendRequestBytes);
        if (!content) return content.error();
        content_ = std::move(*content);
      }
      bytes = get_suffix(content_, location.content_offset);
    }
    if (!starts_with_event_record(bytes) || decode_event_record(bytes.data()).get_record_size() != location.size) {
      return make_error(ErrorCode::kDataLoss, "a page has no record of {} bytes at its location", location.size);
    }
    return bytes.substr(0, location.size);
  }

 private:
  static std::string_view get_suffix(std::string_view bytes, size_t offset) {
    return bytes.substr(std::min(offset, bytes.size()));
  }

  const std::string_view attachment_;
  const char* frame_ = nullptr;
  std::string content_;
};

Result<std::string> concatenate_records(std::string_view attachment, std::span<const RecordLocation> locations) {
  // A selection exceeds its limit by a few records if they have the timestamp of the request's position.
  constexpr size_t kMaxSelectedBytes = 2 * kMaxPageBytes;
  std::vector<std::pair<const RecordLocation*, size_t>> output_offsets;
  output_offsets.reserve(locations.size());
  size_t size_bytes = 0;
  for (const RecordLocation& location : locations) {
    output_offsets.emplace_back(&location, std::exchange(size_bytes, size_bytes + location.size));
  }
  if (size_bytes > kMaxSelectedBytes) {
    return make_error(ErrorCode::kDataLoss, "a page locates {} bytes; the limit is {}", size_bytes, kMaxSelectedBytes);
  }
  std::ranges::stable_sort(output_offsets, {}, [](const auto& element) { return element.first->stored_offset; });

  std::string records(size_bytes, '\0');
  RecordExtractor extractor(attachment);
  for (const auto& [location, output_offset] : output_offsets) {
    const Result<std::string_view> record = extractor.extract_record(*location);
    if (!record) return record.error();
    record->copy(&records[output_offset], record->size());
  }
  return records;
}

}  // namespace

SharedBytes refine_page(std::string located_records, std::span<const RecordLocation> locations,
                        const ReadShardRequest& request, StoryPosition& next_position) {
  char* record = located_records.data();
  for (const RecordLocation& location : locations) {
    std::ranges::copy(view_bytes(location.timestamp), record);
    record += location.size;
  }
  SharedBytes records(std::move(located_records));
  if (is_exact_page(records.view(), request, next_position)) return records;
  STORYLOG_COVER("read.page_refined");

  std::vector<EventView> events;
  for (const EventView event : EventRecords(records.view())) {
    if (belongs_to_page(event, request, next_position)) events.push_back(event);
  }
  std::ranges::sort(events, [](const EventView& left, const EventView& right) { return is_before(left, right); });

  std::string page;
  page.reserve(records.size());
  for (const EventView& event : events) {
    if (!page.empty() && page.size() + event.get_record_size() > request.max_bytes) {
      next_position = get_position_before(event);
      break;
    }
    append_event_record(page, event);
  }
  return SharedBytes(std::move(page));
}

Result<SharedBytes> decode_page(const ReadShardRequest& request, ReadShardReply& reply, SharedBytes attachment) {
  if (reply.is_compressed) {
    Result<std::string> content = decompress_blocks(attachment.view(), kMaxPageBytes);
    if (!content) return content.error();
    return SharedBytes(std::move(*content));
  }
  if (reply.record_locations.empty()) return attachment;
  STORYLOG_COVER("read.frames_decompressed");
  const auto locations = load_array<RecordLocation>(reply.record_locations);
  Result<std::string> records = concatenate_records(attachment.view(), locations);
  if (!records) return records.error();
  return refine_page(std::move(*records), locations, request, reply.next_position);
}

}  // namespace storylog
