#include "storage/wal/wal_range.h"

#include "core/compressed_blocks.h"
#include "core/hash.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxGapBytes = 8 * kKiB;
constexpr uint64_t kMaxReadBytes = 256 * kKiB;
constexpr uint32_t kMaxContentBytes = 32 * kMiB;

uint64_t get_end_offset(const WalRange& range) { return range.file_offset + range.stored_size; }

// Returns the index after the last range that shares a read with ranges[first_index].
size_t find_group_end(std::span<const WalRange> ranges, size_t first_index) {
  const WalRange& first = ranges[first_index];
  size_t index = first_index + 1;
  for (; index < ranges.size() && ranges[index].file == first.file; ++index) {
    const WalRange& previous = ranges[index - 1];
    const uint64_t offset = ranges[index].file_offset;
    if (offset < previous.file_offset || get_end_offset(ranges[index]) < get_end_offset(previous)) break;
    if (offset > get_end_offset(previous) + kMaxGapBytes || offset > first.file_offset + kMaxReadBytes) break;
  }
  return index;
}

// Decompresses blocks once for consecutive ranges that lie in the same ones.
class ContentDecoder {
 public:
  // Returns fewer than range.size bytes if `stored` is malformed.
  std::string_view decode_range(const WalRange& range, std::string_view stored) {
    if (!range.content_offset) return stored;
    if (stored.data() != stored_.data() || stored.size() != stored_.size()) {
      stored_ = stored;
      auto content = decompress_blocks(stored, kMaxContentBytes);
      content_ = content ? std::move(*content) : "";
    }
    return std::string_view(content_).substr(std::min<size_t>(*range.content_offset, content_.size()), range.size);
  }

 private:
  std::string_view stored_;
  std::string content_;
};

}  // namespace

std::vector<WalRangeFailure> read_wal_ranges(std::span<const WalRange> ranges, std::string& output) {
  std::vector<WalRangeFailure> failures;
  std::string buffer;
  for (size_t index = 0; index < ranges.size();) {
    const size_t group_end = find_group_end(ranges, index);
    const uint64_t start_offset = ranges[index].file_offset;
    buffer.resize(get_end_offset(ranges[group_end - 1]) - start_offset);
    const Result<void> read = ranges[index].file->read(start_offset, buffer);
    for (ContentDecoder decoder; index < group_end; ++index) {
      const WalRange& range = ranges[index];
      const std::string_view bytes = decoder.decode_range(
          range, std::string_view(buffer).substr(range.file_offset - start_offset, range.stored_size));
      if (!read) {
        failures.push_back({index, read.error()});
      } else if (bytes.size() != range.size || compute_hash32(bytes) != range.checksum) {
        failures.push_back({index, {ErrorCode::kDataLoss, "it fails its checksum"}});
      }
      bytes.copy(output.data() + range.output_offset, bytes.size());
    }
  }
  return failures;
}

}  // namespace storylog
