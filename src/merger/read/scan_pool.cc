#include "merger/read/scan_pool.h"

#include "core/coverage.h"
#include "core/serialization.h"
#include "merger/read/read_slots.h"
#include "merger/read/record_refresher.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kMaxRunningCallCount = 32;
constexpr size_t kMaxQueuedCallCount = 2048;
constexpr size_t kMaxIdleScanCount = 512;
constexpr size_t kMaxIdleBytes = 256 * kMiB;
constexpr Duration kIdleTimeout = 10s;
constexpr size_t kMaxRetryCount = 256;
constexpr int kMaxAttemptCount = 4;

std::string make_request_key(ReadTierRequest request) {
  request.max_bytes = 0;
  return serialize(request);
}

}  // namespace

ScanPool::ScanPool(Tiers& tiers)
    : tiers_(tiers), segments_(tiers.fetcher), eviction_timer_(tiers.runtime, 1s, [this] { evict_idle_scans(); }) {}

// A retry that started again would add load, and would never get a page that takes longer than an attempt.
void ScanPool::read_page(ReadTierRequest request, Callback<TierPage> callback) {
  const MonotonicTime now = tiers_.get_monotonic_time();
  const auto [entry, is_new] = pending_requests_.try_emplace(make_request_key(request), PendingRequest{now});
  if (!is_new) {
    PendingRequest& pending = entry->second;
    if (now - pending.arrival_time < kMaxReadQueueDelay) return serve_request(std::move(request), std::move(callback));
    if (pending.retries.size() < kMaxRetryCount) return pending.retries.push_back(std::move(callback));
    return post_result(tiers_.runtime, std::move(callback),
                       make_error(ErrorCode::kOverloaded, "{} tier reads wait for the same page", kMaxRetryCount));
  }
  auto on_page = [this, entry = entry, position = request.position,
                  callback = std::move(callback)](const Result<TierPage>& page) {
    const auto pending = pending_requests_.extract(entry);
    callback(page);
    // The range may have reached the tier before a retry arrived.
    const bool may_be_outdated = page ? page->next_position == position : page.error().code == ErrorCode::kNotFound;
    for (const Callback<TierPage>& retry : pending.mapped().retries)
      may_be_outdated ? retry(Error{ErrorCode::kUnavailable, "the range was not in the tier"}) : retry(page);
  };
  serve_request(std::move(request), std::move(on_page));
}

// The wait for a catalog record occupies no slot, so that it does not delay the stories whose records are cached.
void ScanPool::serve_request(ReadTierRequest request, Callback<TierPage> callback) {
  const CatalogRecordPointer cached = tiers_.catalog.find_newest_record(request.story);
  // A selection can omit more events if its plan covers the whole range.
  const bool needs_whole_range =
      request.selection.mode != SelectionMode::kAll && find_idle_scan(request) == idle_scans_.end();
  if (cached && cached->merged_through > (needs_whole_range ? request.end - 1ns : request.position.timestamp))
    return plan_call(std::move(request), std::move(callback));
  if (refresh_count_ >= kMaxQueuedCallCount) {
    return post_result(tiers_.runtime, std::move(callback),
                       make_error(ErrorCode::kOverloaded, "{} tier reads wait for the catalog", refresh_count_));
  }
  ++refresh_count_;
  const auto on_refreshed = [=, this, callback = std::move(callback)](const Result<CatalogRecordPointer>& record) {
    --refresh_count_;
    if (!record) return callback(record.error());
    const bool is_published =
        request.position.timestamp < std::max((*record)->merged_through, (*record)->expired_through);
    is_published ? plan_call(request, callback)
                 : callback(TierPage{.next_position = request.position, .record = *record});
  };
  refresh_catalog_record(tiers_, request.story, on_refreshed);
}

void ScanPool::plan_call(ReadTierRequest request, Callback<TierPage> callback) {
  if (!ScanPlanner::needs_plan(request)) return queue_call(std::move(request), nullptr, std::move(callback));
  if (const auto idle = find_idle_scan(request); idle != idle_scans_.end())
    return queue_call(std::move(request), idle->scan->get_plan(), std::move(callback));
  // Planning occupies no slot of a call, because an id holder may need one to answer it.
  planner_.plan_scan(request, [this, request, callback = std::move(callback)](const Result<ScanPlanPointer>& plan) {
    plan ? queue_call(request, *plan, callback) : callback(plan.error());
  });
}

void ScanPool::queue_call(ReadTierRequest request, ScanPlanPointer plan, Callback<TierPage> callback) {
  reject_overdue_calls();
  if (queued_calls_.size() >= kMaxQueuedCallCount) {
    return post_result(tiers_.runtime, std::move(callback),
                       make_error(ErrorCode::kOverloaded, "{} tier reads are queued", queued_calls_.size()));
  }
  queued_calls_.push_back(
      {std::move(request), std::move(callback), tiers_.runtime.get_monotonic_time(), std::move(plan)});
  classify_call(queued_calls_.back());
  // A page that has been read ahead needs no I/O, so it does not wait for the calls that do.
  const auto idle = find_idle_scan(queued_calls_.back().request);
  if (idle != idle_scans_.end() && idle->scan->has_page()) start_call(std::prev(queued_calls_.end()));
  start_calls();
}

void ScanPool::classify_call(Call& call) {
  const Timestamp start = call.request.position.timestamp;
  call.uses_archive = starts_in_archive(tiers_.catalog, call.request.story,
                                        call.plan ? call.plan->times.find_next_time(start) : start, call.request.end);
}

void ScanPool::reject_overdue_calls() {
  const MonotonicTime now = tiers_.runtime.get_monotonic_time();
  while (!queued_calls_.empty() && now - queued_calls_.front().queued_at > kMaxReadQueueDelay) {
    STORYLOG_COVER("merger.read_shed");
    post_result(tiers_.runtime, std::move(queued_calls_.front().callback),
                make_error(ErrorCode::kOverloaded, "the tier read was queued for more than {}", kMaxReadQueueDelay));
    queued_calls_.pop_front();
  }
}

void ScanPool::start_calls() {
  reject_overdue_calls();
  ReadSlots slots(kMaxRunningCallCount);
  for (const Call& call : running_calls_) slots.add_read(call.uses_archive);
  for (auto next = queued_calls_.begin(); next != queued_calls_.end();) {
    const auto call = next++;
    if (!slots.has_free_slot(call->uses_archive)) continue;
    slots.add_read(call->uses_archive);
    start_call(call);
  }
}

void ScanPool::start_call(CallIterator call) {
  running_calls_.splice(running_calls_.end(), queued_calls_, call);
  call->scan = acquire_scan(call->request, call->plan);
  attempt_call(call);
}

std::list<ScanPool::IdleScan>::iterator ScanPool::find_idle_scan(const ReadTierRequest& request) {
  return std::ranges::find_if(idle_scans_, [&](const IdleScan& entry) { return entry.scan->can_serve(request); });
}

std::unique_ptr<TierScan> ScanPool::acquire_scan(const ReadTierRequest& request, const ScanPlanPointer& plan) {
  const auto idle = find_idle_scan(request);
  if (idle == idle_scans_.end())
    return std::make_unique<TierScan>(tiers_, segments_, request, plan, Freshness::kCached);
  std::unique_ptr<TierScan> scan = std::move(idle->scan);
  idle_scans_.erase(idle);
  return scan;
}

void ScanPool::attempt_call(CallIterator call) {
  ++call->attempt_count;
  call->scan->read_page(call->request.max_bytes, std::bind_front(&ScanPool::handle_page, this, call));
}

void ScanPool::restart_call(CallIterator call, Freshness freshness) {
  call->scan = std::make_unique<TierScan>(tiers_, segments_, call->request, call->plan, freshness);
  attempt_call(call);
  // The refreshed record may show that the segment has moved to the archive.
  classify_call(*call);
  start_calls();
}

void ScanPool::handle_page(CallIterator call, Result<TierPage> page) {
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
  // The file can move during the retry of another error, so the first kDataLoss needs its own confirmation.
  const bool is_first_data_loss =
      !page && page.error().code == ErrorCode::kDataLoss && !std::exchange(call->has_seen_data_loss, true);
  if (is_first_data_loss || (!page && call->failed_file != call->scan->get_failed_file())) {
    if (call->attempt_count < kMaxAttemptCount) {
      STORYLOG_COVER("merger.read_restarted");
      call->failed_file = call->scan->get_failed_file();
      return restart_call(call, Freshness::kCurrent);
    }
    page = Error{ErrorCode::kUnavailable, page.error().message};
  }
  if (page && page->next_position.timestamp < call->scan->get_end() && !page->slices) {
    idle_scans_.push_front({std::move(call->scan), tiers_.runtime.get_monotonic_time()});
    evict_idle_scans();
  }
  const Callback<TierPage> callback = std::move(call->callback);
  running_calls_.erase(call);
  callback(std::move(page));
  start_calls();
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
