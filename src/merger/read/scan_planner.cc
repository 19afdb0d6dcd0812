#include "merger/read/scan_planner.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/read/last_event_search.h"
#include "merger/read/read_slots.h"

namespace storylog {
namespace {

// Running plans share the disks and the workers, so a higher limit would let all of them outlast their callers.
constexpr size_t kMaxRunningCount = 32;
constexpr size_t kMaxQueuedCount = 1024;
// Well below a client's timeout. Work that would take longer is divided over several pages.
constexpr Duration kMaxPlanningDuration = 1s;

void add_times(TimeSet& target, const TimeSet& source, Timestamp min_time = Timestamp::min()) {
  for (const auto& [end, start] : source.get_starts_by_end()) target.add_range(std::max(start, min_time), end);
}

// Returns whether the newest cached record proves that the plan for the last events reads only merged segments.
bool has_last_events_in_merged_tier(Catalog& catalog, const ReadTierRequest& request) {
  if (request.selection.mode != SelectionMode::kLast || !is_empty_filter(request.filter) ||
      request.includes_lost_ranges || request.tier)
    return false;
  const CatalogRecordPointer record = catalog.find_newest_record(request.story);
  if (!record) return false;
  uint64_t event_count = 0;  // After the last archived extent.
  for (const Extent& extent : find_extents_from(record->extents, request.position.timestamp)) {
    if (extent.start >= request.end) break;
    if (extent.level > 0 && !extent.excludes_loss) return false;  // survey_extents reads this manifest.
    if (extent.file && extent.is_archived()) {
      event_count = 0;
    } else if (extent.file && extent.end <= request.end) {
      event_count += extent.event_count;
    }
  }
  return event_count >= request.selection.last_count;
}

// The plan of an id lookup comes from the id index, wherever the events are.
bool may_use_archive(Catalog& catalog, const ReadTierRequest& request) {
  return request.selection.mode != SelectionMode::kOperationIds &&
         starts_in_archive(catalog, request.story, request.position.timestamp, request.end) &&
         !has_last_events_in_merged_tier(catalog, request);
}

}  // namespace

bool ScanPlanner::needs_plan(const ReadTierRequest& request) {
  return request.selection.mode != SelectionMode::kAll || !is_empty_filter(request.filter);
}

void ScanPlanner::plan_scan(const ReadTierRequest& request, const Callback<ScanPlanPointer>& callback) {
  if (queued_plans_.size() >= kMaxQueuedCount) start_plans();  // Rejects the overdue plans.
  if (queued_plans_.size() >= kMaxQueuedCount) {
    return post_result(tiers_.runtime, callback,
                       make_error(ErrorCode::kOverloaded, "{} tier reads wait for a plan", queued_plans_.size()));
  }
  queued_plans_.push_back({request, callback, tiers_.get_monotonic_time(), may_use_archive(tiers_.catalog, request)});
  start_plans();
}

void ScanPlanner::start_plans() {
  if (queued_plans_.empty()) return;
  ReadSlots slots(kMaxRunningCount);
  // A running plan may have found that its segments have moved to the archive.
  for (const ReadTierRequest& request : running_requests_) slots.add_read(may_use_archive(tiers_.catalog, request));
  for (auto next = queued_plans_.begin(); next != queued_plans_.end();) {
    const auto queued = next++;
    const bool is_overdue = tiers_.get_monotonic_time() - queued->queued_at > kMaxReadQueueDelay;
    if (!is_overdue && !slots.has_free_slot(queued->uses_archive)) continue;
    const QueuedPlan plan = std::move(*queued);
    queued_plans_.erase(queued);
    if (!is_overdue) {
      slots.add_read(plan.uses_archive);
      start_plan(plan.request, plan.callback);
      continue;
    }
    post_result(tiers_.runtime, plan.callback,
                make_error(ErrorCode::kOverloaded, "the tier read waited more than {} for a plan", kMaxReadQueueDelay));
  }
}

void ScanPlanner::start_plan(const ReadTierRequest& request, const Callback<ScanPlanPointer>& callback) {
  const auto running = running_requests_.insert(running_requests_.end(), request);
  const auto on_planned = [this, running, callback](const Result<ScanPlanPointer>& plan) {
    running_requests_.erase(running);
    start_plans();
    // Only a scan can confirm that a range has expired or is lost.
    callback(plan || is_retryable(plan.error().code) ? plan : ScanPlanPointer());
  };
  start_attempt(request, Freshness::kCached, [this, request, on_planned](const Result<ScanPlanPointer>& plan) {
    plan ? on_planned(plan) : start_attempt(request, Freshness::kCurrent, on_planned);
  });
}

void ScanPlanner::start_attempt(const ReadTierRequest& request, Freshness freshness,
                                const Callback<ScanPlanPointer>& callback) {
  const auto attempt = std::make_shared<Attempt>(
      Attempt{request, freshness, tiers_.get_monotonic_time() + kMaxPlanningDuration, callback});
  tiers_.catalog.read_record(request.story, freshness, [this, attempt](const Result<CatalogRecordPointer>& result) {
    if (!result) return attempt->callback(result.error());
    const CatalogRecord& record = **result;
    const bool has_selection = attempt->request.selection.mode != SelectionMode::kAll;
    const std::span<const Extent> extents = find_extents_from(record.extents, attempt->request.position.timestamp);
    // Manifests precede segments, and the scan itself applies a filter to the run table of a segment.
    if (extents.empty() || attempt->request.position.timestamp < record.expired_through ||
        (!has_selection && extents.front().level == 0))
      return attempt->callback(ScanPlanPointer());
    attempt->plan.record = *result;
    survey_extents(tiers_, attempt->request, record, attempt->freshness, attempt->deadline,
                   [this, attempt](const Result<ExtentSurvey>& survey) {
                     survey ? find_targets(attempt, *survey) : attempt->callback(survey.error());
                   });
  });
}

void ScanPlanner::find_targets(const AttemptPointer& attempt, const ExtentSurvey& survey) {
  Result<RunTable> runs = decode_run_table(survey.run_table);
  if (!runs) return attempt->callback(runs.error());
  ReadTierRequest& request = attempt->request;
  ReadTargets& targets = attempt->plan.targets;
  attempt->plan.end = request.end = survey.end;
  targets.times = survey.reported_times;

  if (request.selection.mode == SelectionMode::kOperationIds) {
    return find_id_times(tiers_, request, *attempt->plan.record, survey.end,
                         [attempt, &targets](Result<IdTimes> times) {
                           if (!times) return attempt->callback(times.error());
                           for (const auto& [operation_id, range] : *times)
                             targets.times.add_range(range.start, range.end);
                           attempt->plan.id_times = std::move(*times);
                           finish_plan(*attempt);
                         });
  }
  if (request.selection.mode == SelectionMode::kLatest) {
    targets.runs = make_latest_targets(std::move(*runs)).runs;
    add_times(targets.times, survey.unlisted_times);
    return finish_plan(*attempt);
  }

  TimeSet matching_times = survey.unlisted_times;
  for (const RunSpan& span : runs->spans) matching_times.add_range(span.start, span.end);
  const auto on_start_found = [attempt, &targets, matching_times](const Result<Timestamp>& start) {
    if (!start) return attempt->callback(start.error());
    add_times(targets.times, matching_times, *start);
    finish_plan(*attempt);
  };
  if (request.selection.mode != SelectionMode::kLast) return on_start_found(request.position.timestamp);
  find_start_of_last_events(
      tiers_, segments_, {request, std::move(matching_times), attempt->freshness, attempt->deadline}, on_start_found);
}

void ScanPlanner::finish_plan(Attempt& attempt) {
  STORYLOG_COVER("merger.scan_planned");
  ScanPlan& plan = attempt.plan;
  plan.times = plan.targets.times;
  for (const RunSpan& span : plan.targets.runs.spans) plan.times.add_range(span.start, span.end);
  attempt.callback(std::make_shared<const ScanPlan>(std::move(plan)));
}

}  // namespace storylog
