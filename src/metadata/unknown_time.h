// After a recovery from a mirror that may be outdated, any story may have existed since that mirror was written. See
// docs/internals/lost-ranges.md.
#pragma once

#include <vector>

#include "schema/story.h"

namespace storylog {

constexpr const char* kUnknownTimeKey = "unknown_time";

struct UnknownTimeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  // One for each such recovery. It ends at Timestamp::max() until the first coordinator has the cluster time.
  std::vector<TimeRange> ranges;
  bool is_accepted = false;  // New stories allow claims.

  STORYLOG_FIELDS((1, ranges), (2, is_accepted))
};

}  // namespace storylog
