#include "merger/read/scan_planner.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/read/last_event_search.h"

namespace storylog {
namespace {

// Well below a client's timeout. Work that would take longer is divided over several pages.
constexpr Duration kMaxPlanningDuration = 1s;
constexpr size_t kTimeRangeBytes = 48;  // In a TimeSet.

void add_times(TimeSet& target, const TimeSet& source, Timestamp min_time = Timestamp::min()) {
  for (const auto& [end, start] : source.get_starts_by_end()) target.add_range(std::max(start, min_time), end);
}

// Returns the end of the last archived extent in the request's range, or its position.
Timestamp find_merged_start(const ReadTierRequest& request, const CatalogRecord& record) {
  Timestamp start = request.position.timestamp;
  for (const Extent& extent : find_extents_from(record.extents, start)) {
    if (extent.start >= request.end) break;
    if (extent.level > 0 && !extent.excludes_loss) return request.end;  // Only this manifest lists its lost ranges.
    if (extent.file && extent.is_archived()) start = extent.end;
  }
  return start;
}

}  // namespace

bool starts_in_archive(const CatalogRecord& record, TimeRange range) {
  if (range.start >= range.end) return false;
  for (const Extent& extent : find_extents_from(record.extents, range.start)) {
    if (extent.start >= range.end) break;
    if (extent.file) return extent.is_archived();
  }
  return false;
}

bool ScanPlanner::needs_plan(const ReadTierRequest& request) {
  return request.selection.mode != SelectionMode::kAll || !is_empty_filter(request.filter);
}

bool ScanPlanner::needs_archive(const ReadTierRequest& request, const CatalogRecord& record) {
  // The plan of an id lookup comes from the id index, wherever the events are.
  if (request.selection.mode == SelectionMode::kOperationIds) return false;
  if (request.selection.mode != SelectionMode::kLast)
    return starts_in_archive(record, {request.position.timestamp, request.end});
  const Timestamp merged_start = find_merged_start(request, record);
  return merged_start > request.position.timestamp && merged_start >= std::min(request.end, record.merged_through);
}

void ScanPlanner::plan_scan(const JobOwner& owner, const ReadTierRequest& request, bool may_read_archive,
                            const Callback<PlanOutcome>& callback) {
  const auto on_repeated = [callback](const Result<PlanOutcome>& outcome) {
    // Only a scan can confirm that a range has expired or is lost.
    callback(outcome || is_retryable(outcome.error().code) ? outcome : PlanOutcome());
  };
  start_attempt(owner, request, may_read_archive, Freshness::kCached, [=, this](const Result<PlanOutcome>& outcome) {
    if (outcome || owner.is_cancelled()) return callback(outcome);
    start_attempt(owner, request, may_read_archive, Freshness::kCurrent, on_repeated);
  });
}

void ScanPlanner::start_attempt(const JobOwner& owner, const ReadTierRequest& request, bool may_read_archive,
                                Freshness freshness, const Callback<PlanOutcome>& callback) {
  const auto attempt = std::make_shared<Attempt>(
      Attempt{owner, request, freshness, tiers_.get_monotonic_time() + kMaxPlanningDuration, callback});
  tiers_.catalog.read_record(request.story, freshness, [=, this](const Result<CatalogRecordPointer>& result) {
    if (!result) return attempt->callback(result.error());
    const CatalogRecord& record = **result;
    const bool has_selection = attempt->request.selection.mode != SelectionMode::kAll;
    const std::span<const Extent> extents = find_extents_from(record.extents, attempt->request.position.timestamp);
    // Manifests precede segments, and the scan itself applies a filter to the run table of a segment.
    if (extents.empty() || attempt->request.position.timestamp < record.expired_through ||
        (!has_selection && extents.front().level == 0))
      return attempt->callback(PlanOutcome());
    if (!may_read_archive && needs_archive(attempt->request, record))
      return attempt->callback(PlanOutcome{.needs_archive = true});
    if (!may_read_archive && attempt->request.selection.mode == SelectionMode::kLast)
      attempt->readable_from = find_merged_start(attempt->request, record);
    attempt->plan.record = *result;
    scan_extents(tiers_, attempt->owner, attempt->request, record, attempt->freshness, attempt->deadline,
                 attempt->readable_from, [this, attempt](const Result<ExtentScan>& extent_scan) {
                   extent_scan ? start_decoding(attempt, *extent_scan) : attempt->callback(extent_scan.error());
                 });
  });
}

Result<ScanPlanner::DecodedRuns> ScanPlanner::decode_runs(std::string_view table, bool selects_latest,
                                                          Timestamp start) {
  Result<RunTable> decoded = decode_run_table(table);
  if (!decoded) return decoded.error();
  DecodedRuns runs{selects_latest ? make_latest_targets(std::move(*decoded)).runs : std::move(*decoded)};
  for (const RunSpan& span : runs.table.spans) {
    if (span.end > start) runs.times.add_range(span.start, span.end);
  }
  if (!selects_latest) runs.table = {};
  return runs;
}

void ScanPlanner::start_decoding(const AttemptPointer& attempt, const ExtentScan& extent_scan) {
  const auto decode =
      std::bind_front(decode_runs, extent_scan.run_table, attempt->request.selection.mode == SelectionMode::kLatest,
                      attempt->request.position.timestamp);
  const auto on_decoded = [this, attempt, extent_scan](Result<DecodedRuns> runs) {
    runs ? find_targets(attempt, extent_scan, std::move(*runs)) : attempt->callback(runs.error());
  };
  if (extent_scan.memory->get_size_bytes() <= MemoryBudget::kMaxSmallReservationBytes) return on_decoded(decode());
  tiers_.plan_jobs.compute_result<DecodedRuns>(attempt->owner, decode, on_decoded);
}

void ScanPlanner::find_targets(const AttemptPointer& attempt, const ExtentScan& extent_scan, DecodedRuns runs) {
  attempt->plan.memory = extent_scan.memory;
  ReadTierRequest& request = attempt->request;
  ReadTargets& targets = attempt->plan.targets;
  attempt->plan.end = request.end = extent_scan.end;
  targets.times = extent_scan.reported_times;

  if (request.selection.mode == SelectionMode::kOperationIds) {
    return find_id_times(tiers_, request, *attempt->plan.record, extent_scan.end,
                         [attempt, &targets](Result<IdTimes> times) {
                           if (!times) return attempt->callback(times.error());
                           for (const auto& [operation_id, range] : *times)
                             targets.times.add_range(range.start, range.end);
                           attempt->plan.id_times = std::move(*times);
                           finish_plan(*attempt);
                         });
  }
  if (request.selection.mode == SelectionMode::kLatest) {
    targets.runs = std::move(runs.table);
    add_times(targets.times, extent_scan.unlisted_times);
    attempt->plan.times = std::move(runs.times);
    add_times(attempt->plan.times, extent_scan.unlisted_times);
    return rollups_.find_rollups(extent_scan.listed_manifests, attempt->plan.times, attempt->deadline,
                                 [attempt](RollupsByEnd rollups) {
                                   attempt->plan.rollups = std::move(rollups);
                                   finish_plan(*attempt);
                                 });
  }

  TimeSet matching_times = std::move(runs.times);
  add_times(matching_times, extent_scan.unlisted_times);
  const auto on_start_found = [attempt, &targets, matching_times](const Result<Timestamp>& start) {
    if (!start) return attempt->callback(start.error());
    if (std::max(*start, attempt->request.position.timestamp) < attempt->readable_from)
      return attempt->callback(PlanOutcome{.needs_archive = true});
    add_times(targets.times, matching_times, *start);
    finish_plan(*attempt);
  };
  if (request.selection.mode != SelectionMode::kLast) return on_start_found(request.position.timestamp);
  find_start_of_last_events(
      tiers_, segments_,
      {request, std::move(matching_times), attempt->freshness, attempt->deadline, attempt->readable_from},
      on_start_found);
}

void ScanPlanner::finish_plan(Attempt& attempt) {
  STORYLOG_COVER("merger.scan_planned");
  ScanPlan& plan = attempt.plan;
  add_times(plan.times, plan.targets.times);
  size_t size_bytes =
      kTimeRangeBytes * (plan.times.get_starts_by_end().size() + plan.targets.times.get_starts_by_end().size());
  // The text has up to half as much spare capacity.
  for (const RunSpan& span : plan.targets.runs.spans)
    size_bytes += sizeof span + (span.kind.size() + span.run_id.size()) * 3 / 2;
  plan.memory->shrink_to(size_bytes);
  attempt.callback(PlanOutcome{std::make_shared<const ScanPlan>(std::move(plan))});
}

}  // namespace storylog
