#pragma once

#include <algorithm>
#include <utility>

#include "keeper/keeper_options.h"

namespace storylog::keeper {

// Detects that a keeper's commits queue for its link or disk: they take much longer than they do without a backlog.
class CommitDelayDetector {
 public:
  bool is_delayed() const { return is_delayed_; }

  void count_commit(Duration latency) {
    latency_sum_ += std::max(latency, 0ns);
    ++commit_count_;
  }

  void finish_interval(bool has_queued_appends) {
    if (commit_count_ == 0) return;
    const Duration latency = std::exchange(latency_sum_, 0ns) / std::exchange(commit_count_, 0);
    base_latency_ = std::min(base_latency_, latency);
    if (!has_queued_appends)
      base_latency_ = std::min<Duration>(base_latency_ + 50us, latency);  // The disk may have become slower.
    is_delayed_ = latency > 2 * base_latency_ + 5ms;
  }

 private:
  Duration base_latency_ = Duration::max();
  Duration latency_sum_{};
  int64_t commit_count_ = 0;
  bool is_delayed_ = false;
};

// The commit backlog that busy stories may build up in each partition of a keeper.
//
// Every other append commits only after that backlog. A long one raises throughput only if the event loop, the link and
// the disk would otherwise be idle, so the limit falls while one is saturated and others share it, and rises otherwise.
class BacklogLimit {
 public:
  explicit BacklogLimit(const KeeperOptions& options) : options_(options), size_bytes_(options.commit_backlog_bytes) {}

  size_t get_size_bytes() const { return size_bytes_; }

  // Called once per interval.
  void adjust_limit(bool should_shrink) {
    const size_t next_bytes = should_shrink ? size_bytes_ - size_bytes_ / 4 : size_bytes_ + size_bytes_ / 8;
    size_bytes_ = std::min(std::max(next_bytes, options_.min_commit_backlog_bytes), options_.commit_backlog_bytes);
  }

 private:
  const KeeperOptions& options_;
  size_t size_bytes_;
};

}  // namespace storylog::keeper
