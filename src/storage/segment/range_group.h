#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/units.h"
#include "schema/catalog.h"

namespace storylog {

// At 100 MB/s, skipping this much saves less than a tenth of an archive request's latency.
constexpr uint64_t kMaxJoinedGapBytes = 256 * kKiB;

// Nearby ranges of a file, which one request fetches.
struct RangeGroup {
  ByteRange bytes;                    // Contains them all.
  std::vector<size_t> range_indexes;  // In the argument of group_nearby_ranges.
};

// `ranges` may have any order.
std::vector<RangeGroup> group_nearby_ranges(std::span<const ByteRange> ranges);

// Returns the concatenation of `ranges`. `contents` has the bytes of each of their `groups`.
std::string extract_ranges(std::span<const ByteRange> ranges, std::span<const RangeGroup> groups,
                           std::vector<std::string> contents);

}  // namespace storylog
