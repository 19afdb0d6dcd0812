#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "merger/read/tier_scan.h"

namespace storylog {

// Serves pages from a bounded number of scans. A scan stays cached after its page, for the request that continues it.
class ScanPool {
 public:
  explicit ScanPool(Tiers& tiers);

  // Follows segments that move during the read. Requires request.position < request.end.
  void read_page(ReadTierRequest request, Callback<TierPage> callback);

 private:
  struct Call {
    ReadTierRequest request;
    Callback<TierPage> callback;
    MonotonicTime queued_at;
    ScanPlanPointer plan;
    std::unique_ptr<TierScan> scan;
    std::optional<SegmentFileId> failed_file;  // Of the previous attempt.
    bool has_seen_data_loss = false;
    bool has_refreshed_record = false;
    int attempt_count = 0;
    bool uses_archive = false;  // See ReadSlots.
  };
  using CallIterator = std::list<Call>::iterator;
  struct IdleScan {
    std::unique_ptr<TierScan> scan;
    MonotonicTime used_at;
  };

  // A request that is being served, and its repetitions by callers whose attempts have timed out.
  struct PendingRequest {
    MonotonicTime arrival_time;
    std::vector<Callback<TierPage>> retries;
  };

  void serve_request(ReadTierRequest request, Callback<TierPage> callback);
  void plan_call(ReadTierRequest request, Callback<TierPage> callback);
  void queue_call(ReadTierRequest request, ScanPlanPointer plan, Callback<TierPage> callback);
  void classify_call(Call& call);
  void reject_overdue_calls();
  void start_calls();
  void start_call(CallIterator call);
  std::list<IdleScan>::iterator find_idle_scan(const ReadTierRequest& request);
  std::unique_ptr<TierScan> acquire_scan(const ReadTierRequest& request, const ScanPlanPointer& plan);
  void attempt_call(CallIterator call);
  void restart_call(CallIterator call, Freshness freshness);
  void handle_page(CallIterator call, Result<TierPage> page);
  void evict_idle_scans();

  Tiers& tiers_;
  SegmentCache segments_;
  ScanPlanner planner_{tiers_, segments_};
  std::map<std::string, PendingRequest> pending_requests_;  // By their encoding without `max_bytes`.
  size_t refresh_count_ = 0;                                // Of the requests that wait for their catalog record.
  std::list<Call> queued_calls_;
  std::list<Call> running_calls_;
  std::list<IdleScan> idle_scans_;  // The most recently used is first.
  PeriodicTimer eviction_timer_;
};

}  // namespace storylog
