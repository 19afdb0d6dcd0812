#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "core/lru_cache.h"
#include "merger/tiers.h"
#include "runtime/periodic_timer.h"
#include "runtime/request_coalescer.h"

namespace storylog {

// Keeps a merger's caches from serving the segments that `story accept-loss` has given up.
//
// The merger that gives them up rewrites kClusterKey with its own value, so the key's revision changes. Every merger
// polls that revision, and each poll grants it a lease on its caches. The command returns once every merger has polled
// again, or the leases from before the write have expired.
class LossMonitor {
 public:
  // Registers the handler of RefreshCatalogRecordRequest.
  explicit LossMonitor(Tiers& tiers);

  // Call it after the catalog's update for `story`. On success, no merger has a lease from before the call.
  void announce_loss(StoryId story, const Callback<void>& callback);

  // Returns whether this merger has a lease, and has read the story's record from etcd since the last announced loss.
  bool is_record_confirmed(StoryId story);
  // Reads the record if this merger has a lease, and yields whether that has confirmed it. It may do so inline.
  void confirm_record(StoryId story, std::function<void(bool)> callback);

  // Events that were fetched before this time must be fetched again, because their file may have been lost since.
  MonotonicTime get_min_fetch_time() const;
  MonotonicTime get_monotonic_time() const { return tiers_.get_monotonic_time(); }

 private:
  static constexpr size_t kConfirmedStoryCount = 100'000;

  bool has_lease() const { return get_monotonic_time() < lease_end_; }
  void poll_revision(const Callback<void>& callback);
  void wait_for_mergers(StoryId story, const Callback<void>& callback);
  void read_record(StoryId story, Revision revision, const Callback<bool>& callback);

  Tiers& tiers_;
  const MonotonicTime start_time_ = tiers_.get_monotonic_time();
  Revision revision_;  // Of kClusterKey.
  MonotonicTime lease_end_ = MonotonicTime::min();
  // When `revision_` last changed. Absent while no cached record is older than that revision.
  std::optional<MonotonicTime> change_time_;
  LruCache<StoryId, Revision> confirmed_revisions_{kConfirmedStoryCount};  // `revision_` before the record's read.
  RequestCoalescer<std::pair<StoryId, Revision>, bool> record_reads_;
  PeriodicTimer poll_timer_;
};

}  // namespace storylog
