// After a recovery from a mirror that may be outdated, any story may have existed since that mirror was written. See
// docs/internals/lost-ranges.md.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "schema/protocol/story.h"

namespace storylog {

constexpr const char* kUnknownTimeKey = "unknown_time";

struct UnknownTimeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  // One for each such recovery. It ends at Timestamp::max() until the first coordinator has the cluster time.
  std::vector<TimeRange> ranges;
  bool is_accepted = false;                      // New stories allow claims.
  std::vector<std::string> accepted_chronicles;  // Their new stories allow claims in any case.
  // How many leading `ranges` were accepted before the last recovery: for all chronicles, and for single ones.
  uint64_t accepted_range_count = 0;
  std::map<std::string, uint64_t> accepted_range_counts_by_chronicle;
  bool has_surviving_log = false;  // A keeper reported a log to the last such recovery.
  // The count of `ranges` through that of the last restore which found no log. Each recovery sets it for the earlier
  // ones.
  uint64_t restored_range_count = 0;

  bool allows_claims(std::string_view chronicle) const {
    return is_accepted || std::ranges::count(accepted_chronicles, chronicle) > 0;
  }

  // Returns how many ranges directly before the last one have a loss that is not accepted for `chronicle`.
  uint64_t count_earlier_unaccepted_ranges(std::string_view chronicle) const {
    if (allows_claims(chronicle)) return 0;
    uint64_t accepted_count = accepted_range_count;
    const auto entry = accepted_range_counts_by_chronicle.find(std::string(chronicle));
    if (entry != accepted_range_counts_by_chronicle.end()) accepted_count = std::max(accepted_count, entry->second);
    return accepted_count < ranges.size() ? ranges.size() - 1 - accepted_count : 0;
  }

  // Adds an unaccepted range from `start`, unless the last one has not ended.
  void add_range(Timestamp start) {
    if (ranges.empty() || ranges.back().end != Timestamp::max()) ranges.push_back({start, Timestamp::max()});
    if (std::exchange(is_accepted, false)) accepted_range_count = ranges.size() - 1;
    for (const std::string& chronicle : std::exchange(accepted_chronicles, {}))
      accepted_range_counts_by_chronicle[chronicle] = ranges.size() - 1;
  }

  STORYLOG_FIELDS((1, ranges), (2, is_accepted), (3, accepted_chronicles), (4, accepted_range_count),
                  (5, accepted_range_counts_by_chronicle), (6, has_surviving_log), (17, restored_range_count))
};

}  // namespace storylog
