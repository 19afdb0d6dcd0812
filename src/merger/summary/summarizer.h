#pragma once

#include <memory>

#include "merger/read/tier_scan.h"
#include "merger/summary/statistics_reader.h"

namespace storylog {

// Computes the pages of requests for a summary, on threads of its own with a low priority.
//
// It only takes shortcuts, and reports no error of the story. A page ends before anything that it cannot read or has no
// memory for, and the caller answers a request that starts there with the page of an ordinary scan.
class Summarizer {
 public:
  Summarizer(Tiers& tiers, SegmentCache& segments);

  // Yields a page with progress and at most one record, which is a partial summary, or else fails. Requires a request
  // with a summary whose position is a whole timestamp, and that `record` has that position.
  void summarize_page(const JobOwner& owner, const ReadTierRequest& request, const CatalogRecordPointer& record,
                      Callback<TierPage> callback);

  // Returns when a job of any page last finished.
  MonotonicTime get_last_progress_time() const { return last_progress_time_; }
  StatisticsReader& get_statistics() { return statistics_; }

 private:
  class PageBuilder;

  Tiers& tiers_;
  SegmentCache& segments_;
  StatisticsReader statistics_{tiers_};
  MonotonicTime last_progress_time_ = MonotonicTime::min();
  const size_t thread_count_;
  const std::unique_ptr<WorkerPool> pool_;
  FairWorkerPool jobs_{tiers_.runtime, *pool_, thread_count_, tiers_.chronicles.get_lookup()};
};

}  // namespace storylog
