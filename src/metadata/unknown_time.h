// After a recovery from a mirror that may be outdated, any story may have existed since that mirror was written. See
// docs/internals/lost-ranges.md.
#pragma once

#include <algorithm>
#include <vector>

#include "schema/story.h"

namespace storylog {

constexpr const char* kUnknownTimeKey = "unknown_time";

struct UnknownTimeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  // One for each such recovery. It ends at Timestamp::max() until the first coordinator has the cluster time.
  std::vector<TimeRange> ranges;
  bool is_accepted = false;                      // New stories allow claims.
  std::vector<std::string> accepted_chronicles;  // Their new stories allow claims in any case.

  bool allows_claims(std::string_view chronicle) const {
    return is_accepted || std::ranges::count(accepted_chronicles, chronicle) > 0;
  }

  STORYLOG_FIELDS((1, ranges), (2, is_accepted), (3, accepted_chronicles))
};

}  // namespace storylog
