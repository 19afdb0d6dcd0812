#include "replication/catch_up_pacer.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr Duration kTargetDelay = 10ms;
constexpr int kPauseFactor = 2;
// These two guarantee progress, however slow the fetches are.
constexpr uint64_t kMinFetchBytes = 64 * kKiB;
constexpr Duration kMaxPause = 100ms;

}  // namespace

Duration CatchUpPacer::record_fetch(size_t entry_count, uint64_t size_bytes, Duration duration) {
  min_duration_ = std::min(min_duration_, duration);
  std::shift_left(recent_delays_.begin(), recent_delays_.end(), 1);
  recent_delays_.back() = duration - min_duration_;
  // A single slow fetch is jitter.
  const Duration delay = std::ranges::min(recent_delays_);
  LogIndex next_count = entry_count;
  if (recent_delays_.back() < kTargetDelay / 2) next_count *= 2;
  if (delay > kTargetDelay) next_count = next_count * 2 / 3;
  const LogIndex min_count = entry_count * kMinFetchBytes / std::max(size_bytes, kMinFetchBytes / 8);
  entry_count_ = std::max<LogIndex>({next_count, min_count, 1});
  return std::min(kPauseFactor * delay, kMaxPause);
}

}  // namespace storylog
