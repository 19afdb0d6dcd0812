#include "storage/wal/wal_range.h"

#include "core/hash.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxGapBytes = 8 * kKiB;
constexpr uint64_t kMaxReadBytes = 256 * kKiB;

uint64_t get_end_offset(const WalRange& range) { return range.file_offset + range.size; }

// Returns the index after the last range that shares a read with ranges[first_index].
size_t find_group_end(std::span<const WalRange> ranges, size_t first_index) {
  const WalRange& first = ranges[first_index];
  size_t index = first_index + 1;
  for (; index < ranges.size() && ranges[index].file == first.file; ++index) {
    const uint64_t previous_end = get_end_offset(ranges[index - 1]);
    const uint64_t offset = ranges[index].file_offset;
    if (offset < previous_end || offset > previous_end + kMaxGapBytes || offset > first.file_offset + kMaxReadBytes)
      break;
  }
  return index;
}

}  // namespace

std::vector<size_t> read_wal_ranges(std::span<const WalRange> ranges, std::string& output) {
  std::vector<size_t> failed_indexes;
  std::string buffer;
  for (size_t index = 0; index < ranges.size();) {
    const size_t group_end = find_group_end(ranges, index);
    const uint64_t start_offset = ranges[index].file_offset;
    buffer.resize(get_end_offset(ranges[group_end - 1]) - start_offset);
    const bool is_read = ranges[index].file->read(start_offset, buffer).has_value();
    for (; index < group_end; ++index) {
      const WalRange& range = ranges[index];
      const std::string_view bytes = std::string_view(buffer).substr(range.file_offset - start_offset, range.size);
      if (!is_read || compute_hash32(bytes) != range.checksum) failed_indexes.push_back(index);
      bytes.copy(output.data() + range.output_offset, bytes.size());
    }
  }
  return failed_indexes;
}

}  // namespace storylog
