#include "replication/leader/member_latencies.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {

MemberLatencies::MemberLatencies(size_t member_count, Duration min_slow_latency, MonotonicTime now)
    : min_slow_latency_(min_slow_latency),
      members_(member_count, Member{.normal_time = now, .slow_time = now}),
      comparison_time_(now),
      normal_link_time_(now) {
  STORYLOG_CHECK(member_count >= 2, "member_count={}", member_count);
}

void MemberLatencies::remove_member(size_t member_index) {
  STORYLOG_CHECK(member_index > 0 && member_index < members_.size() && members_.size() > 2,
                 "member_index={} member_count={}", member_index, members_.size());
  members_.erase(members_.begin() + static_cast<ptrdiff_t>(member_index));
}

void MemberLatencies::record_entry(LogIndex index, MonotonicTime now) {
  for (Member& member : members_) {
    if (member.timed_index != 0) continue;
    member.timed_index = index;
    member.send_time = now;
  }
}

void MemberLatencies::record_sync(size_t member_index, LogIndex synced_index, MonotonicTime now) {
  constexpr size_t kAveragedSampleCount = 8;
  Member& member = members_.at(member_index);
  if (member.timed_index == 0 || synced_index < member.timed_index) return;
  member.timed_index = 0;
  const Duration latency = now - member.send_time;
  member.samples[member.sample_count++ % member.samples.size()] = latency;
  member.average += (latency - member.average) / static_cast<int>(std::min(member.sample_count, kAveragedSampleCount));
}

void MemberLatencies::compare_latencies(Duration peer_latency, MonotonicTime now) {
  comparison_time_ = now;
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    Duration other_latency{};
    for (const Member& other : members_) {
      if (&other != &member) other_latency = std::max(other_latency, estimate_average(other));
    }
    (is_slow(get_min_latency(index), other_latency) ? member.slow_time : member.normal_time) = now;
    // With one follower, either end of the link may be the slow one.
    if (index > 0 && (members_.size() == 2 || !is_slow(get_min_latency(index), peer_latency))) normal_link_time_ = now;
  }
}

Duration MemberLatencies::get_follower_latency() const {
  Duration latency = Duration::max();
  for (size_t index = 1; index < members_.size(); ++index) {
    if (members_[index].sample_count > 0) latency = std::min(latency, estimate_average(members_[index]));
  }
  return latency == Duration::max() ? 0ns : latency;
}

Duration MemberLatencies::get_min_latency(size_t member_index) const {
  return std::ranges::min(members_.at(member_index).samples);
}

Duration MemberLatencies::get_slow_duration(size_t member_index) const {
  return comparison_time_ - members_.at(member_index).normal_time;
}

Duration MemberLatencies::get_normal_duration(size_t member_index) const {
  return comparison_time_ - members_.at(member_index).slow_time;
}

// A stalled member yields no sample.
Duration MemberLatencies::estimate_average(const Member& member) const {
  return std::max(member.average, member.timed_index != 0 ? comparison_time_ - member.send_time : 0ns);
}

bool MemberLatencies::is_slow(Duration min_latency, Duration reference_latency) const {
  return reference_latency > 0ns && min_latency > std::max(min_slow_latency_, kSlownessFactor * reference_latency);
}

}  // namespace storylog
