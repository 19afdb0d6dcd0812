#pragma once

#include <list>
#include <memory>

#include "merger/read/extent_survey.h"
#include "merger/read/id_time_search.h"
#include "merger/read/segment_cache.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

// The parts of a request's range that a scan must read. It names times and no files, so segments may move meanwhile.
struct ScanPlan {
  CatalogRecordPointer record;
  Timestamp end;  // The scan stops here, and the request that continues gets a new plan.
  ReadTargets targets;
  TimeSet times;  // The union of the targets.
  IdTimes id_times;
};
using ScanPlanPointer = std::shared_ptr<const ScanPlan>;

// A request that has been queued for longer is refused. Its caller has asked another merger or timed out, and serving
// it would delay the remaining requests as long.
constexpr Duration kMaxReadQueueDelay = 1s;

// Plans the scans that have a filter or a selection, from the id index, the run tables and the segment indexes.
class ScanPlanner {
 public:
  ScanPlanner(Tiers& tiers, SegmentCache& segments) : tiers_(tiers), segments_(segments) {}

  static bool needs_plan(const ReadTierRequest& request);
  // Yields null if the scan should read its whole range.
  void plan_scan(const ReadTierRequest& request, const Callback<ScanPlanPointer>& callback);

 private:
  struct Attempt {
    ReadTierRequest request;
    Freshness freshness;
    MonotonicTime deadline;
    Callback<ScanPlanPointer> callback;
    ScanPlan plan;
  };
  using AttemptPointer = std::shared_ptr<Attempt>;

  struct QueuedPlan {
    ReadTierRequest request;
    Callback<ScanPlanPointer> callback;
    MonotonicTime queued_at;
    bool uses_archive = false;  // See ReadSlots.
  };

  void start_plans();
  void start_plan(const ReadTierRequest& request, const Callback<ScanPlanPointer>& callback);
  void start_attempt(const ReadTierRequest& request, Freshness freshness, const Callback<ScanPlanPointer>& callback);
  void find_targets(const AttemptPointer& attempt, const ExtentSurvey& survey);
  static void finish_plan(Attempt& attempt);

  Tiers& tiers_;
  SegmentCache& segments_;
  std::list<QueuedPlan> queued_plans_;
  std::list<ReadTierRequest> running_requests_;
};

}  // namespace storylog
