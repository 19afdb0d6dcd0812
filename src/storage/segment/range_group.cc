#include "storage/segment/range_group.h"

#include <algorithm>
#include <numeric>

namespace storylog {

std::vector<RangeGroup> group_nearby_ranges(std::span<const ByteRange> ranges) {
  std::vector<size_t> indexes(ranges.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [ranges](size_t index) { return ranges[index].offset; });
  std::vector<RangeGroup> groups;
  for (const size_t index : indexes) {
    const ByteRange range = ranges[index];
    if (groups.empty() ||
        range.offset - groups.back().bytes.offset >= groups.back().bytes.size_bytes + kMaxJoinedGapBytes)
      groups.push_back({range});
    RangeGroup& group = groups.back();
    group.bytes.size_bytes = std::max(group.bytes.size_bytes, range.offset - group.bytes.offset + range.size_bytes);
    group.range_indexes.push_back(index);
  }
  return groups;
}

std::string extract_ranges(std::span<const ByteRange> ranges, std::span<const RangeGroup> groups,
                           std::vector<std::string> contents) {
  if (ranges.size() == 1) return std::move(contents.front());
  std::vector<std::string_view> parts(ranges.size());
  size_t size_bytes = 0;
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const std::string_view content = contents[group_index];
    for (const size_t index : groups[group_index].range_indexes) {
      const uint64_t offset = ranges[index].offset - groups[group_index].bytes.offset;
      parts[index] = content.substr(std::min<uint64_t>(offset, content.size()), ranges[index].size_bytes);
      size_bytes += parts[index].size();
    }
  }
  std::string bytes;
  bytes.reserve(size_bytes);
  for (const std::string_view part : parts) bytes.append(part);
  return bytes;
}

}  // namespace storylog
