#pragma once

#include <algorithm>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog::client {

// Limits the record bytes that one writer has in flight to one shard.
//
// A keeper can reject a request only after receiving it. Without this limit, many writers would fill its network link
// and delay the replication and handoff messages that end the overload.
class CongestionWindow {
 public:
  static constexpr size_t kMinBytes = 4 * kKiB;

  size_t get_size_bytes() const { return size_bytes_; }

  // Doubles the window in each round trip in which it is the limit, unless the latency shows that requests queue.
  // The request's own commit is no queueing, nor is the wait for the previous one: a slow disk needs a larger window.
  void handle_acknowledgement(size_t acknowledged_bytes, Duration latency, Duration commit_latency,
                              bool is_window_limited) {
    commit_latency = std::clamp(commit_latency, 0ns, latency);
    min_latency_ = std::min(min_latency_, latency - commit_latency);
    // While TCP's own window grows, a request takes several round trips.
    const Duration max_queue_delay = std::max(kMaxQueueDelay, 2 * min_latency_);
    if (latency > min_latency_ + 2 * commit_latency + max_queue_delay) {
      size_bytes_ -= std::min(acknowledged_bytes / 2, size_bytes_ - kMinBytes);
    } else if (is_window_limited) {
      size_bytes_ = std::min(size_bytes_ + acknowledged_bytes, kMaxBytes);
    }
  }

  void handle_overload(size_t in_flight_bytes) {
    size_bytes_ = std::clamp(in_flight_bytes / 2, kMinBytes, size_bytes_);
  }

  // All writers resend at once to a new leader. A smaller window would cost most of them further round trips.
  void handle_failover() {
    size_bytes_ = std::min(size_bytes_, kMaxFailoverBytes);
    min_latency_ = Duration::max();
  }

 private:
  static constexpr size_t kMaxBytes = 8 * kMiB;
  static constexpr size_t kMaxFailoverBytes = 32 * kKiB;  // 160 ms of a writer with 200 events of 1 KiB a second.
  static constexpr Duration kMaxQueueDelay = 100ms;

  size_t size_bytes_ = 64 * kKiB;
  Duration min_latency_ = Duration::max();  // Without the commit.
};

}  // namespace storylog::client
