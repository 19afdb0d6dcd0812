#include "core/compressed_batch.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>

#include "core/event_record.h"
#include "core/format.h"
#include "core/zstd_frame.h"

namespace storylog {
namespace {

// In a smaller batch, two more frames would cost all readers more than they save the filtered ones.
constexpr size_t kMinBytesWithRareKinds = 8 * kKiB;

Result<std::string> interleave_records(RecordFrames contents, std::string_view frame_indexes) {
  std::string records;
  records.reserve(contents[0].size() + contents[1].size());
  for (const uint8_t frame_index : frame_indexes) {
    if (frame_index >= contents.size() || !starts_with_event_record(contents[frame_index])) {
      return make_error(ErrorCode::kDataLoss, "frame {} has too few records", frame_index);
    }
    std::string_view& content = contents[frame_index];
    const size_t record_size = decode_record_size(content.data());
    records.append(content.substr(0, record_size));
    content.remove_prefix(record_size);
  }
  if (!contents[0].empty() || !contents[1].empty())
    return Error{ErrorCode::kDataLoss, "a frame has bytes after its last record"};
  return records;
}

Result<DecompressedBatch> decode_single_frame(const SharedBytes& frame, size_t max_record_bytes,
                                              const ZstdDictionary* dictionary) {
  auto records = decompress_zstd_frame(frame.view(), max_record_bytes, dictionary);
  if (!records) return records.error();
  const Result<size_t> record_count = count_event_records(*records);
  if (!record_count) return record_count.error();
  return DecompressedBatch{SharedBytes(std::move(*records)), frame, std::string(*record_count, '\0')};
}

Result<DecompressedBatch> decode_batch(const SharedBytes& batch, size_t max_record_bytes,
                                       const ZstdDictionary* dictionary) {
  std::string_view record_frames = batch.view();
  const auto index_frame = take_zstd_frame(record_frames);
  if (!index_frame) return index_frame.error();
  // A reader selects the dictionary by the frame's header.
  if (dictionary != nullptr &&
      (!record_frames.empty() || get_frame_dictionary_id(*index_frame) != dictionary->get_id()))
    return Error{ErrorCode::kDataLoss, "the batch is not one frame that names its dictionary"};
  if (record_frames.empty()) return decode_single_frame(batch, max_record_bytes, dictionary);
  auto frame_indexes = decompress_zstd_frame(*index_frame, max_record_bytes / kEventHeaderBytes);
  if (!frame_indexes) return frame_indexes.error();
  const auto frames = split_record_frames(record_frames);
  if (!frames) return frames.error();
  const auto common_records = decompress_zstd_frame(frames->front(), max_record_bytes);
  if (!common_records) return common_records.error();
  const auto rare_records = decompress_zstd_frame(frames->back(), max_record_bytes - common_records->size());
  if (!rare_records) return rare_records.error();
  auto records = interleave_records({*common_records, *rare_records}, *frame_indexes);
  if (!records) return records.error();
  return DecompressedBatch{SharedBytes(std::move(*records)), batch.substr(index_frame->size()),
                           std::move(*frame_indexes)};
}

// Returns false, and appends nothing, if no kind is rare.
bool append_frames_by_kind(std::string& batch, std::string_view records) {
  const size_t max_rare_kind_bytes = records.size() / 16;
  boost::unordered_flat_map<std::string_view, size_t> sizes_by_kind;
  for (const EventView event : EventRecords(records)) sizes_by_kind[event.kind] += event.get_record_size();
  if (std::ranges::all_of(sizes_by_kind, [&](const auto& element) { return element.second > max_rare_kind_bytes; }))
    return false;

  std::string frame_indexes;
  std::string common_records;
  std::string rare_records;
  common_records.reserve(records.size());
  rare_records.reserve(records.size() / 4);
  for (const EventView event : EventRecords(records)) {
    const bool is_rare = sizes_by_kind[event.kind] <= max_rare_kind_bytes;
    frame_indexes.push_back(is_rare ? 1 : 0);
    (is_rare ? rare_records : common_records).append(get_encoded_record(event));
  }
  for (const std::string* content : {&frame_indexes, &common_records, &rare_records})
    append_zstd_frame(batch, *content);
  return true;
}

}  // namespace

std::string compress_batch(std::string_view records, const ZstdDictionary* dictionary) {
  std::string batch;
  if (dictionary != nullptr || records.size() < kMinBytesWithRareKinds || !append_frames_by_kind(batch, records))
    append_zstd_frame(batch, records, dictionary);
  batch.shrink_to_fit();
  return batch;
}

Result<DecompressedBatch> decompress_batch(const SharedBytes& batch, size_t max_record_bytes,
                                           const ZstdDictionary* dictionary) {
  Result<DecompressedBatch> decoded = decode_batch(batch, max_record_bytes, dictionary);
  if (decoded) return decoded;
  return make_error(ErrorCode::kInvalidArgument, "the compressed events are malformed or exceed {} bytes: {}",
                    max_record_bytes, decoded.error().message);
}

Result<RecordFrames> split_record_frames(std::string_view bytes) {
  RecordFrames frames;
  for (std::string_view& frame : frames) {
    const auto taken = take_zstd_frame(bytes);
    if (!taken) return taken.error();
    frame = *taken;
    if (bytes.empty()) return frames;
  }
  return make_error(ErrorCode::kDataLoss, "{} bytes follow the last frame", bytes.size());
}

}  // namespace storylog
