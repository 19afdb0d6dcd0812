#pragma once

#include <list>
#include <memory>
#include <optional>

#include "merger/read/fair_queue.h"
#include "merger/read/prefix_rollup_reader.h"
#include "merger/read/tier_scan.h"
#include "merger/summary/summarizer.h"

namespace storylog {

// Serves pages from a bounded number of scans. A scan stays cached after its page, for the request that continues it.
//
// Plans and scans have separate queues, because a plan may wait for an id holder's scan. Those that read the archive
// have their own queues too, so that a stalled archive blocks no other read. The same holds for summaries.
class ScanPool {
 public:
  ScanPool(Tiers& tiers, const LossMonitor& losses);

  // Follows segments that move during the read. Requires request.position < request.end.
  void read_page(ReadTierRequest request, Callback<TierPage> callback,
                 ReadTicketPointer ticket = std::make_shared<ReadTicket>());
  // Returns whether the read is slow only because of other reads, or of the archive's latency.
  bool is_making_progress(const ReadTicket& ticket) const;
  RollupLocator& get_rollups() { return rollups_; }
  PrefixRollupReader& get_prefix_rollups() { return prefix_rollups_; }
  StatisticsReader& get_statistics() { return summarizer_.get_statistics(); }

 private:
  struct Call {
    ReadTierRequest request;
    Callback<TierPage> callback;
    ReadTicketPointer ticket;
    MemoryReservationPointer request_memory;
    ScanPlanPointer plan;
    std::unique_ptr<TierScan> scan;
    MonotonicTime scan_start_time;
    std::optional<SegmentFileId> failed_file;  // Of the previous attempt.
    std::optional<SegmentFileId> lost_file;    // Of the last attempt that has failed with kDataLoss.
    bool has_tried_prefix_rollup = false;
    bool has_refreshed_record = false;
    int attempt_count = 0;
  };
  using CallIterator = std::list<Call>::iterator;
  struct IdleScan {
    std::unique_ptr<TierScan> scan;
    MonotonicTime start_time;
    MonotonicTime used_at;
  };

  // Its jobs are cancelled once no client waits for the call.
  JobOwner create_job_owner(const Call& call) const;
  void plan_call(CallIterator call);
  void queue_prefix_rollup(CallIterator call, const CatalogRecordPointer& record, const Extent& pack);
  void queue_summary(CallIterator call);
  // Answers a request for a summary with events, or with the error that a replay would get.
  void replace_summary_by_scan(CallIterator call);
  void queue_plan(CallIterator call, bool uses_archive);
  void queue_scan(CallIterator call);
  FairQueue& select_scan_queue(const Call& call);
  void start_scan(CallIterator call);
  std::list<IdleScan>::iterator find_idle_scan(const ReadTierRequest& request);
  void attempt_call(CallIterator call);
  void restart_call(CallIterator call, Freshness freshness);
  void handle_page(CallIterator call, Result<TierPage> page);
  void finish_call(CallIterator call, Result<TierPage> page);
  void evict_idle_scans();

  Tiers& tiers_;
  const LossMonitor& losses_;
  SegmentCache segments_;
  RollupLocator rollups_{tiers_};
  PrefixRollupReader prefix_rollups_{tiers_};
  ScanPlanner planner_{tiers_, segments_, rollups_};
  Summarizer summarizer_{tiers_, segments_};
  FairQueue merged_summaries_;
  FairQueue archive_summaries_;
  FairQueue merged_plans_;
  FairQueue archive_plans_;
  FairQueue merged_scans_;
  FairQueue archive_scans_;
  size_t refresh_count_ = 0;  // Of the calls that wait for their catalog record.
  std::list<Call> calls_;
  std::list<IdleScan> idle_scans_;  // The most recently used is first.
  PeriodicTimer eviction_timer_;
};

}  // namespace storylog
