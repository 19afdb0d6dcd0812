#include "merger/read/scan_pool.h"

#include "core/coverage.h"
#include "merger/files/pack_key.h"
#include "merger/read/loss_monitor.h"
#include "merger/read/record_refresher.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

// Merged reads share the disks and the workers, and archive reads mostly wait.
constexpr size_t kMergedSlotCount = 32;
constexpr size_t kArchiveSlotCount = 96;
constexpr size_t kSummarySlotCount = 16;
constexpr size_t kMaxQueuedCallCount = 4096;
constexpr size_t kMaxIdleScanCount = 512;
constexpr size_t kMaxIdleBytes = 256 * kMiB;
constexpr Duration kIdleTimeout = 10s;
constexpr int kMaxAttemptCount = 4;
constexpr Duration kMaxProgressAge = 1s;
// After this time, a running read may be the only one that hangs.
constexpr Duration kMaxVouchedRunDuration = 3s;
// The request table, the call, the plan and the scan each have a copy.
constexpr size_t kRequestCopyCount = 4;
// The number of calls bounds the memory of smaller requests.
constexpr size_t kMaxUnchargedRequestBytes = 4 * kKiB;

size_t estimate_request_bytes(const ReadTierRequest& request) {
  size_t size_bytes = 0;
  for (const auto* values : {&request.filter.kinds, &request.filter.run_ids, &request.selection.operation_ids}) {
    for (const std::string& value : *values) size_bytes += sizeof(std::string) + value.size();
  }
  return size_bytes;
}

}  // namespace

ScanPool::ScanPool(Tiers& tiers, const LossMonitor& losses)
    : tiers_(tiers),
      losses_(losses),
      segments_(tiers.fetcher, tiers.decode_jobs, losses),
      merged_summaries_(tiers.runtime, kSummarySlotCount, kMaxQueuedCallCount),
      archive_summaries_(tiers.runtime, kSummarySlotCount, kMaxQueuedCallCount),
      merged_plans_(tiers.runtime, kMergedSlotCount, kMaxQueuedCallCount),
      archive_plans_(tiers.runtime, kArchiveSlotCount, kMaxQueuedCallCount),
      merged_scans_(tiers.runtime, kMergedSlotCount, kMaxQueuedCallCount),
      archive_scans_(tiers.runtime, kArchiveSlotCount, kMaxQueuedCallCount),
      eviction_timer_(tiers.runtime, 1s, [this] {
        evict_idle_scans();
        for (FairQueue* queue : {&merged_summaries_, &archive_summaries_, &merged_plans_, &archive_plans_,
                                 &merged_scans_, &archive_scans_})
          queue->remove_abandoned_reads();
      }) {}

// The wait for a catalog record occupies no slot, so that it does not delay the stories whose records are cached.
void ScanPool::read_page(ReadTierRequest request, Callback<TierPage> callback, ReadTicketPointer ticket) {
  // A FilterMatcher would otherwise sort them for each block.
  std::ranges::sort(request.filter.kinds);
  std::ranges::sort(request.filter.run_ids);
  const CatalogRecordPointer cached = tiers_.catalog.find_newest_record(request.story);
  // A selection can omit more events if its plan covers the whole range.
  const bool needs_whole_range = (request.selection.mode != SelectionMode::kAll || request.summary) &&
                                 find_idle_scan(request) == idle_scans_.end();
  const bool is_cached =
      cached && cached->merged_through > (needs_whole_range ? request.end - 1ns : request.position.timestamp);
  if (!is_cached && refresh_count_ >= kMaxQueuedCallCount) {
    return post_result(tiers_.runtime, std::move(callback),
                       make_error(ErrorCode::kOverloaded, "{} tier reads wait for the catalog", refresh_count_));
  }
  const auto memory = std::make_shared<MemoryReservation>(tiers_.memory);
  // It leaves the last part of the budget to plans.
  if (const size_t size_bytes = estimate_request_bytes(request);
      size_bytes > kMaxUnchargedRequestBytes &&
      (memory->get_max_size_bytes() <= MemoryBudget::kMaxSmallReservationBytes ||
       !memory->try_grow(kRequestCopyCount * size_bytes))) {
    return post_result(
        tiers_.runtime, std::move(callback),
        make_error(
            ErrorCode::kOverloaded,
            "the merger's reads hold {} MiB, which leaves its memory budget no room for a filter or ids of {} bytes",
            tiers_.memory.get_used_bytes() / kMiB, size_bytes));
  }
  ticket->chronicle_key =
      tiers_.chronicles.find_key(request.story, /*starts_lookup=*/calls_.size() >= kSummarySlotCount);
  const auto call = calls_.insert(calls_.end(), {std::move(request), std::move(callback), std::move(ticket), memory});
  if (is_cached) return plan_call(call);
  ++refresh_count_;
  refresh_catalog_record(tiers_, call->request.story, [this, call](const Result<CatalogRecordPointer>& record) {
    --refresh_count_;
    if (!record) return finish_call(call, record.error());
    const StoryPosition& position = call->request.position;
    const bool is_published = position.timestamp < std::max((*record)->merged_through, (*record)->expired_through);
    is_published ? plan_call(call) : finish_call(call, TierPage{.next_position = position, .record = *record});
  });
}

bool ScanPool::is_making_progress(const ReadTicket& ticket) const {
  if (ticket.queue == nullptr) return false;
  const MonotonicTime now = tiers_.get_monotonic_time();
  const bool uses_archive =
      ticket.queue == &archive_plans_ || ticket.queue == &archive_scans_ || ticket.queue == &archive_summaries_;
  // The client's hedges come first, because another merger may hold the file.
  const bool is_hedged = !ticket.start_time || now - *ticket.start_time >= kMaxProgressAge;
  if (uses_archive ? tiers_.archive.is_downloading_slowly() : is_hedged && tiers_.fetcher.is_downloading_slowly())
    return true;
  const bool is_summary = ticket.queue == &merged_summaries_ || ticket.queue == &archive_summaries_;
  const bool has_shared_progress = (uses_archive && tiers_.archive.get_last_read_time() > now - kMaxProgressAge) ||
                                   (is_summary && summarizer_.get_last_progress_time() > now - kMaxProgressAge);
  if (ticket.start_time) return has_shared_progress && now - *ticket.start_time < kMaxVouchedRunDuration;
  return has_shared_progress || ticket.queue->get_last_success_time() > now - kMaxProgressAge;
}

JobOwner ScanPool::create_job_owner(const Call& call) const {
  return {call.request.story,
          [this, ticket = call.ticket] { return ticket->cancel_time <= tiers_.get_monotonic_time(); }};
}

void ScanPool::plan_call(CallIterator call) {
  if (call->request.summary) return queue_summary(call);
  if (!ScanPlanner::needs_plan(call->request)) return queue_scan(call);
  if (const auto idle = find_idle_scan(call->request); idle != idle_scans_.end()) {
    call->plan = idle->scan->get_plan();
    return queue_scan(call);
  }
  const CatalogRecordPointer record = tiers_.catalog.find_newest_record(call->request.story);
  const Extent* pack = record ? prefix_rollups_.find_pack(call->request, *record) : nullptr;
  if (pack != nullptr && !std::exchange(call->has_tried_prefix_rollup, true))
    return queue_prefix_rollup(call, record, *pack);
  queue_plan(call, record && ScanPlanner::needs_archive(call->request, *record));
}

void ScanPool::queue_prefix_rollup(CallIterator call, const CatalogRecordPointer& record, const Extent& pack) {
  const auto on_page = [this, call](Result<TierPage> page) {
    call->ticket->queue->release_slot(*call->ticket, page.has_value());
    page ? finish_call(call, std::move(page)) : plan_call(call);
  };
  archive_plans_.request_slot(call->ticket, [=, this](const Result<void>& slot) {
    slot ? prefix_rollups_.read_page(call->request, record, pack, on_page) : finish_call(call, slot.error());
  });
}

void ScanPool::queue_summary(CallIterator call) {
  ReadTierRequest& request = call->request;
  const Timestamp start = request.position.timestamp;
  if (!request.position.operation_id.empty()) {
    // A partial summary must have all events of a timestamp or none.
    request.end = start + 1ns;
    return replace_summary_by_scan(call);
  }
  const auto on_page = [this, call](Result<TierPage> page) {
    call->ticket->queue->release_slot(*call->ticket, page.has_value());
    page ? finish_call(call, std::move(page)) : replace_summary_by_scan(call);
  };
  const auto on_slot = [this, call, start, on_page](const Result<void>& slot) {
    if (!slot) return finish_call(call, slot.error());
    const CatalogRecordPointer record = tiers_.catalog.find_newest_record(call->request.story);
    if (record && record->expired_through <= start && start < record->merged_through)
      return summarizer_.summarize_page(create_job_owner(*call), call->request, record, on_page);
    post_result(tiers_.runtime, Callback<TierPage>(on_page),
                Error{ErrorCode::kUnavailable, "the record lacks the position"});
  };
  const CatalogRecordPointer record = tiers_.catalog.find_newest_record(request.story);
  const bool uses_archive = record && starts_in_archive(*record, {start, request.end});
  (uses_archive ? archive_summaries_ : merged_summaries_).request_slot(call->ticket, on_slot);
}

void ScanPool::replace_summary_by_scan(CallIterator call) {
  STORYLOG_COVER("merger.summary_replaced_by_scan");
  call->request.summary.reset();
  call->request.accepts_slices = false;
  plan_call(call);
}

void ScanPool::queue_plan(CallIterator call, bool uses_archive) {
  const auto on_planned = [this, call](const Result<PlanOutcome>& outcome) {
    call->ticket->queue->release_slot(*call->ticket, outcome.has_value());
    if (!outcome) return finish_call(call, outcome.error());
    if (outcome->needs_archive) return queue_plan(call, true);
    call->plan = outcome->plan;
    queue_scan(call);
  };
  (uses_archive ? archive_plans_ : merged_plans_).request_slot(call->ticket, [=, this](const Result<void>& slot) {
    slot ? planner_.plan_scan(create_job_owner(*call), call->request, uses_archive, on_planned)
         : finish_call(call, slot.error());
  });
}

void ScanPool::queue_scan(CallIterator call) {
  FairQueue& queue = select_scan_queue(*call);
  // A page that has been read ahead needs no I/O, so it does not wait for the calls that do.
  if (const auto idle = find_idle_scan(call->request); idle != idle_scans_.end() && idle->scan->has_page()) {
    queue.force_slot(*call->ticket);
    return start_scan(call);
  }
  queue.request_slot(call->ticket, [this, call](const Result<void>& slot) {
    slot ? start_scan(call) : finish_call(call, slot.error());
  });
}

FairQueue& ScanPool::select_scan_queue(const Call& call) {
  const CatalogRecordPointer record = tiers_.catalog.find_newest_record(call.request.story);
  const Timestamp position = call.request.position.timestamp;
  const Timestamp start = call.plan ? call.plan->times.find_next_time(position) : position;
  return record && starts_in_archive(*record, {start, call.request.end}) ? archive_scans_ : merged_scans_;
}

void ScanPool::start_scan(CallIterator call) {
  if (const auto idle = find_idle_scan(call->request); idle != idle_scans_.end()) {
    call->scan = std::move(idle->scan);
    call->scan_start_time = idle->start_time;
    idle_scans_.erase(idle);
  } else {
    call->scan_start_time = tiers_.get_monotonic_time();
    call->scan = std::make_unique<TierScan>(tiers_, segments_, call->request, call->plan, Freshness::kCached);
  }
  attempt_call(call);
}

std::list<ScanPool::IdleScan>::iterator ScanPool::find_idle_scan(const ReadTierRequest& request) {
  // A scan holds its read-ahead, and the extents of its catalog record.
  const MonotonicTime min_start_time = losses_.get_min_fetch_time();
  return std::ranges::find_if(idle_scans_, [&](const IdleScan& entry) {
    return entry.start_time >= min_start_time && entry.scan->can_serve(request);
  });
}

void ScanPool::attempt_call(CallIterator call) {
  ++call->attempt_count;
  call->scan->read_page(call->request.max_bytes, std::bind_front(&ScanPool::handle_page, this, call));
}

void ScanPool::restart_call(CallIterator call, Freshness freshness) {
  call->scan = std::make_unique<TierScan>(tiers_, segments_, call->request, call->plan, freshness);
  attempt_call(call);
  // The refreshed record may show that the segment has moved to the archive.
  if (FairQueue& queue = select_scan_queue(*call); &queue != call->ticket->queue) {
    call->ticket->queue->release_slot(*call->ticket, /*has_succeeded=*/false);
    queue.force_slot(*call->ticket);
  }
}

void ScanPool::handle_page(CallIterator call, Result<TierPage> page) {
  if (!page && is_rollup(call->scan->get_failed_extent())) {
    // Neither the error nor its repetition says anything about the events.
    rollups_.report_failure(call->scan->get_failed_extent(), page.error());
    ScanPlan plan = *call->scan->get_plan();
    plan.rollups.clear();
    call->plan = std::make_shared<const ScanPlan>(std::move(plan));
    return restart_call(call, Freshness::kCached);
  }
  // The segment may have moved. Unlike the attempts with a current record, this one works without etcd.
  if (!page && !std::exchange(call->has_refreshed_record, true)) {
    const auto on_refreshed = [this, call, error = page.error()](const Result<CatalogRecordPointer>& record) {
      if (!record || *record == call->scan->get_record()) return handle_page(call, error);
      call->attempt_count = 0;
      restart_call(call, Freshness::kCached);
    };
    return refresh_catalog_record(tiers_, call->request.story, on_refreshed);
  }
  // An error counts once it recurs for the same file under a catalog record that was read after the first failure.
  // The file can move during the retry of another error, so its first kDataLoss needs its own confirmation.
  const SegmentFileId file = page ? SegmentFileId() : call->scan->get_failed_extent().file;
  const bool is_first_data_loss =
      !page && page.error().code == ErrorCode::kDataLoss && std::exchange(call->lost_file, file) != file;
  if (is_first_data_loss || (!page && call->failed_file != file)) {
    if (call->attempt_count < kMaxAttemptCount) {
      STORYLOG_COVER("merger.read_restarted");
      call->failed_file = file;
      return restart_call(call, Freshness::kCurrent);
    }
    page = Error{ErrorCode::kUnavailable, page.error().message};
  }
  if (page && page->next_position.timestamp < call->scan->get_end() && !page->slices &&
      !create_job_owner(*call).is_cancelled()) {
    idle_scans_.push_front({std::move(call->scan), call->scan_start_time, tiers_.runtime.get_monotonic_time()});
    evict_idle_scans();
  }
  call->ticket->queue->release_slot(*call->ticket, page.has_value());
  finish_call(call, std::move(page));
}

void ScanPool::finish_call(CallIterator call, Result<TierPage> page) {
  const Callback<TierPage> callback = std::move(call->callback);
  calls_.erase(call);
  callback(std::move(page));
}

void ScanPool::evict_idle_scans() {
  const MonotonicTime now = tiers_.runtime.get_monotonic_time();
  size_t size_bytes = 0;
  size_t scan_count = 0;
  idle_scans_.remove_if([&](const IdleScan& idle) {
    size_bytes += idle.scan->get_buffered_bytes();
    return ++scan_count > kMaxIdleScanCount || size_bytes > kMaxIdleBytes || now - idle.used_at > kIdleTimeout;
  });
}

}  // namespace storylog
