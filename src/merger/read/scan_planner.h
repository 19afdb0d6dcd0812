#pragma once

#include <memory>

#include "merger/read/extent_scan.h"
#include "merger/read/id_time_search.h"
#include "merger/read/rollup_locator.h"
#include "merger/read/segment_cache.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

// The parts of a request's range that a scan must read. It names times and no segments, so segments may move meanwhile.
struct ScanPlan {
  CatalogRecordPointer record;
  Timestamp end;  // The scan stops here, and the request that continues gets a new plan.
  ReadTargets targets;
  TimeSet times;  // The union of the targets.
  IdTimes id_times;
  RollupsByEnd rollups;  // They replace the segments of their ranges, which end at or before `end`.
  MemoryReservationPointer memory;
};
using ScanPlanPointer = std::shared_ptr<const ScanPlan>;

struct PlanOutcome {
  ScanPlanPointer plan;        // Null if the scan should read its whole range.
  bool needs_archive = false;  // There is no plan yet, because it would have had to read the archive.
};

// Returns whether `record` locates the first events of `range` in the archive.
bool starts_in_archive(const CatalogRecord& record, TimeRange range);

// Plans the scans that have a filter or a selection, from the id index, the run tables and the segment indexes.
class ScanPlanner {
 public:
  ScanPlanner(Tiers& tiers, SegmentCache& segments, RollupLocator& rollups)
      : tiers_(tiers), segments_(segments), rollups_(rollups) {}

  static bool needs_plan(const ReadTierRequest& request);
  // Returns false if a plan without the archive is worth an attempt.
  static bool needs_archive(const ReadTierRequest& request, const CatalogRecord& record);
  void plan_scan(const JobOwner& owner, const ReadTierRequest& request, bool may_read_archive,
                 const Callback<PlanOutcome>& callback);

 private:
  struct Attempt {
    JobOwner owner;
    ReadTierRequest request;
    Freshness freshness;
    MonotonicTime deadline;
    Callback<PlanOutcome> callback;
    ScanPlan plan;
    Timestamp readable_from;  // The attempt reads no extent below it.
  };
  using AttemptPointer = std::shared_ptr<Attempt>;
  struct DecodedRuns {
    RunTable table;  // Empty unless the request selects the latest events.
    TimeSet times;
  };

  void start_attempt(const JobOwner& owner, const ReadTierRequest& request, bool may_read_archive, Freshness freshness,
                     const Callback<PlanOutcome>& callback);
  static Result<DecodedRuns> decode_runs(std::string_view table, bool selects_latest, Timestamp start);
  void start_decoding(const AttemptPointer& attempt, const ExtentScan& extent_scan);
  void find_targets(const AttemptPointer& attempt, const ExtentScan& extent_scan, DecodedRuns runs);
  static void finish_plan(Attempt& attempt);

  Tiers& tiers_;
  SegmentCache& segments_;
  RollupLocator& rollups_;
};

}  // namespace storylog
