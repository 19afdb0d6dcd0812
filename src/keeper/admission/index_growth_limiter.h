#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "runtime/runtime.h"
#include "schema/index_space_notice.h"

namespace storylog::keeper {

// Members sample the shares of their index memory, so their refusals arrive late. This class bounds what a chronicle
// can add to a partition meanwhile. Performs no I/O.
class IndexGrowthLimiter {
 public:
  // The notice expires unless it is repeated.
  void add_notice(const IndexSpaceNotice& notice, MonotonicTime now);
  // Call it periodically.
  void remove_expired_notices(MonotonicTime now);

  // Returns whether any events can be deferred. Otherwise admit_events need not be called.
  bool is_active() const { return !members_.empty(); }
  // Returns how many of `event_count` new events the story may store now, and counts them. Requires is_active().
  size_t admit_events(std::string_view story_path, size_t event_count);
  // Returns whether the story may import a batch of ids now, and if so counts it. A batch is not divided, so it may
  // exceed what the chronicle has left. Requires is_active().
  bool admit_ids(std::string_view story_path, size_t id_count);
  // Explains why the other events must wait. Requires is_active().
  std::string describe_limit(std::string_view story_path) const;

 private:
  struct Member {
    IndexSpaceNotice notice;
    MonotonicTime expiry;
  };
  struct Growth {
    std::map<std::string, uint64_t, std::less<>> chronicle_bytes;
    uint64_t total_bytes = 0;
  };

  const IndexSpaceNotice& find_fullest_member() const;
  uint64_t compute_remaining_bytes(std::string_view chronicle) const;
  void add_growth(std::string_view chronicle, uint64_t size_bytes);

  std::map<std::string, Member> members_;
  std::array<Growth, 2> intervals_;  // The current one and the previous one, which the notices may not reflect yet.
  MonotonicTime interval_end_;
};

}  // namespace storylog::keeper
