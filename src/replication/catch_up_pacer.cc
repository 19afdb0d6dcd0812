#include "replication/catch_up_pacer.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr Duration kTargetDelay = 10ms;
constexpr int kPauseFactor = 2;
// Sizes follow the median of this many fastest fetches. After one lucky fetch, jitter would keep them at the minimum.
constexpr size_t kFastestCount = 3;
// These two guarantee progress, however slow the fetches are.
constexpr uint64_t kMinFetchBytes = 64 * kKiB;
constexpr Duration kMaxPause = 100ms;

}  // namespace

Duration CatchUpPacer::record_fetch(size_t entry_count, uint64_t size_bytes, Duration duration) {
  fastest_durations_.insert(std::ranges::upper_bound(fastest_durations_, duration), duration);
  fastest_durations_.resize(std::min(fastest_durations_.size(), kFastestCount));
  std::shift_left(recent_durations_.begin(), recent_durations_.end(), 1);
  recent_durations_.back() = duration;
  // A single slow fetch is jitter.
  const Duration recent_duration = std::ranges::min(recent_durations_);
  const Duration baseline = fastest_durations_[fastest_durations_.size() / 2];
  LogIndex next_count = entry_count;
  if (duration - baseline < kTargetDelay / 2) next_count *= 2;
  if (recent_duration - baseline > kTargetDelay) next_count = next_count * 2 / 3;
  const LogIndex min_count = entry_count * kMinFetchBytes / std::max(size_bytes, kMinFetchBytes / 8);
  entry_count_ = std::max<LogIndex>({next_count, min_count, 1});
  return std::clamp(kPauseFactor * (recent_duration - fastest_durations_.front()), 0ns, kMaxPause);
}

}  // namespace storylog
