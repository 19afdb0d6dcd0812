#pragma once

#include <algorithm>
#include <optional>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog::client {

// The record bytes that a writer may have in flight however late its replies are: what it has recently stored per
// second without a backlog. The senders of one writer share it, so that it outlasts a handoff.
//
// A late reply does not show whether requests queue or a machine on their path stalls. A smaller window does not
// shorten a stall, and below the writer's rate times the latency, its backlog grows although the keeper is idle. All
// floors together are one second of a load that the cluster has sustained, however many writers there are.
class WindowFloor {
 public:
  static constexpr size_t kMaxBytes = 8 * kMiB;

  size_t get_size_bytes() const { return size_bytes_; }

  void handle_acknowledgement(size_t acknowledged_bytes, bool is_window_limited, bool is_delayed, MonotonicTime now) {
    // A backlog that persists at this size means that the capacity has fallen.
    if (is_window_limited && is_delayed) size_bytes_ -= std::min(acknowledged_bytes / 8, size_bytes_);
    sample_bytes_ += acknowledged_bytes;
    // A sample starts and ends without a backlog, so the cluster has kept up with it.
    if (is_window_limited) return;
    if (!sample_start_) return start_sample(now);
    const Duration elapsed_time = now - *sample_start_;
    if (elapsed_time < kMinSampleDuration) return;
    // A stall delays acknowledgements into the next sample, so one low sample at most halves the size.
    const auto sampled_bytes = static_cast<size_t>(1.0 * kCoveredDuration / elapsed_time * sample_bytes_);
    size_bytes_ = std::min(std::max(sampled_bytes, (size_bytes_ + sampled_bytes) / 2), kMaxBytes);
    start_sample(now);
  }

  void handle_overload() {
    size_bytes_ = 0;
    sample_start_.reset();
  }

 private:
  static constexpr Duration kCoveredDuration = 1s;
  static constexpr Duration kMinSampleDuration = 500ms;

  void start_sample(MonotonicTime now) {
    sample_start_ = now;
    sample_bytes_ = 0;
  }

  size_t size_bytes_ = 0;
  std::optional<MonotonicTime> sample_start_;
  size_t sample_bytes_ = 0;
};

// Limits the record bytes that one writer has in flight to one shard.
//
// A keeper can reject a request only after receiving it. Without this limit, many writers would fill its network link
// and delay the replication and handoff messages that end the overload.
class CongestionWindow {
 public:
  static constexpr size_t kMinBytes = 4 * kKiB;

  explicit CongestionWindow(WindowFloor& floor) : floor_(floor) {}

  size_t get_size_bytes() const { return std::max(size_bytes_, floor_.get_size_bytes()); }

  // Doubles the window in each round trip in which it is the limit, unless the latency shows that requests queue.
  // The request's own commit is no queueing, nor is the wait for the previous one: a slow disk needs a larger window.
  void handle_acknowledgement(size_t acknowledged_bytes, Duration latency, Duration commit_latency,
                              bool is_window_limited, MonotonicTime now) {
    commit_latency = std::clamp(commit_latency, 0ns, latency);
    min_latency_ = std::min(min_latency_, latency - commit_latency);
    // While TCP's own window grows, a request takes several round trips.
    const Duration max_queue_delay = std::max(kMaxQueueDelay, 2 * min_latency_);
    const bool is_delayed = latency > min_latency_ + 2 * commit_latency + max_queue_delay;
    if (is_delayed) {
      size_bytes_ -= std::min(acknowledged_bytes / 2, size_bytes_ - kMinBytes);
    } else if (is_window_limited) {
      size_bytes_ = std::min(get_size_bytes() + acknowledged_bytes, kMaxBytes);
    }
    floor_.handle_acknowledgement(acknowledged_bytes, is_window_limited, is_delayed, now);
  }

  void handle_overload(size_t in_flight_bytes) {
    size_bytes_ = std::clamp(in_flight_bytes / 2, kMinBytes, get_size_bytes());
    floor_.handle_overload();
  }

  // All writers resend at once to a new leader.
  void handle_failover() {
    size_bytes_ = std::min(size_bytes_, kMaxFailoverBytes);
    min_latency_ = Duration::max();
  }

 private:
  static constexpr size_t kMaxBytes = WindowFloor::kMaxBytes;
  static constexpr size_t kMaxFailoverBytes = 32 * kKiB;
  static constexpr Duration kMaxQueueDelay = 100ms;

  WindowFloor& floor_;
  size_t size_bytes_ = 64 * kKiB;
  Duration min_latency_ = Duration::max();  // Without the commit.
};

}  // namespace storylog::client
