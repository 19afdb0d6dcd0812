#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "core/lru_cache.h"
#include "merger/tiers.h"
#include "runtime/periodic_timer.h"
#include "runtime/request_coalescer.h"
#include "schema/catalog_refresh_messages.h"

namespace storylog {

// Keeps a merger's caches from serving the segments that `story accept-loss` has given up.
//
// The command succeeds only once every registered merger has answered a RefreshCatalogRecordRequest. A command that
// fails after its update of the catalog, or that a merger of release 0.5.0 runs, gives no such proof. Each also
// rewrites kClusterKey with its own value. Every merger polls that key's revision, which grants a lease on its caches.
// The command also sends the request before its update, which makes the loss pending: the merger then answers for that
// story only from a current record, until it has one with the loss or the command's update is overdue.
class LossMonitor {
 public:
  using RecordObserver = std::function<void(StoryId, const CatalogRecord&)>;

  // Registers the handler of RefreshCatalogRecordRequest.
  explicit LossMonitor(Tiers& tiers);

  // `observer` gets the current record before this merger answers that request.
  void set_record_observer(RecordObserver observer) { record_observer_ = std::move(observer); }
  // Makes every merger that polls again distrust its caches. Yields a revision above every commit before the call.
  void revoke_leases(const Callback<Revision>& callback);

  // Returns whether this merger has a lease, and has read the story's record from etcd since the last announced loss.
  bool is_record_confirmed(StoryId story);
  // Reads the record if this merger has a lease, and yields whether that has confirmed it. It may do so inline.
  void confirm_record(StoryId story, std::function<void(bool)> callback);

  // Returns kUnavailable while a loss of the story is pending. Only a successful confirm_record then allows an answer.
  Result<void> check_no_pending_loss(StoryId story);

  // Events that were fetched before this time must be fetched again, because their file may have been lost since.
  MonotonicTime get_min_fetch_time() const;
  MonotonicTime get_monotonic_time() const { return tiers_.get_monotonic_time(); }

 private:
  static constexpr size_t kConfirmedStoryCount = 100'000;

  struct PendingLoss {
    uint64_t abandonment_count = 0;  // Before the loss.
    MonotonicTime deadline;          // A later read of the record shows the outcome.
  };

  bool has_lease() const { return get_monotonic_time() < lease_end_; }
  void poll_revision(const Callback<void>& callback);
  void resolve_overdue_losses();
  void refresh_record(const RefreshCatalogRecordRequest& request, const Responder<EmptyReply>& responder);
  void read_record(StoryId story, Revision revision, const Callback<bool>& callback);

  Tiers& tiers_;
  const MonotonicTime start_time_ = tiers_.get_monotonic_time();
  RecordObserver record_observer_;
  Revision revision_;  // Of kClusterKey.
  MonotonicTime lease_end_ = MonotonicTime::min();
  // When this merger last learned of a loss. Absent while no cached record is older than `revision_`.
  std::optional<MonotonicTime> change_time_;
  LruCache<StoryId, Revision> confirmed_revisions_{kConfirmedStoryCount};  // `revision_` before the record's read.
  std::map<StoryId, PendingLoss> pending_losses_;
  RequestCoalescer<std::pair<StoryId, Revision>, bool> record_reads_;
  PeriodicTimer poll_timer_;
};

}  // namespace storylog
