#pragma once

#include <array>
#include <vector>

#include "replication/replicated_log.h"

namespace storylog {

// Measures on a leader how long each member of the epoch takes to sync an entry, and finds the one that is much slower
// than the others. The leader has member index 0. No I/O.
//
// A member's recent minimum is compared with the others' averages. Hence neither a burst nor a load that delays all
// members makes any of them slow.
class MemberLatencies {
 public:
  static constexpr int kSlownessFactor = 4;

  // No latency below `min_slow_latency` is slow.
  MemberLatencies(size_t member_count, Duration min_slow_latency, MonotonicTime now);

  // Later members move to the next lower index.
  void remove_member(size_t member_index);

  void record_entry(LogIndex index, MonotonicTime now);
  void record_sync(size_t member_index, LogIndex synced_index, MonotonicTime now);
  // Updates the results below. Call it several times a second. `peer_latency` is the highest get_follower_latency of
  // the followers in the partitions that they lead, or zero if no comparison is possible.
  void compare_latencies(Duration peer_latency, MonotonicTime now);

  // Returns the average of the faster follower, or zero before its first acknowledgement.
  Duration get_follower_latency() const;
  Duration get_min_latency(size_t member_index) const;
  // Each returns for how long the member has been in that state, or zero if it is in the other one.
  Duration get_slow_duration(size_t member_index) const;
  Duration get_normal_duration(size_t member_index) const;
  // Returns for how long all followers have been slow for this leader only, which indicates its own link.
  Duration get_slow_link_duration() const { return comparison_time_ - normal_link_time_; }

 private:
  struct Member {
    LogIndex timed_index = 0;  // One entry at a time is timed. Zero if none is.
    MonotonicTime send_time;
    std::array<Duration, 4> samples{};
    size_t sample_count = 0;
    Duration average{};
    MonotonicTime normal_time;  // Of the last comparison with that result, as is the next.
    MonotonicTime slow_time;
  };

  Duration estimate_average(const Member& member) const;
  bool is_slow(Duration min_latency, Duration reference_latency) const;

  const Duration min_slow_latency_;
  std::vector<Member> members_;
  MonotonicTime comparison_time_;
  MonotonicTime normal_link_time_;
};

}  // namespace storylog
