#include "merger/read/page_request_table.h"

#include "core/coverage.h"
#include "core/serialization.h"

namespace storylog {
namespace {

constexpr Duration kReviewInterval = 25ms;
constexpr Duration kRejoinTimeout = 1s;
// A client that expects queued replies has repeated its request by then, or has given up.
constexpr Duration kMaxSilenceDuration = 6s;
constexpr size_t kMaxWaiterCount = 4096;

}  // namespace

PageRequestTable::PageRequestTable(Runtime& runtime, ScanPool& scans, PageSender send_page)
    : runtime_(runtime), scans_(scans), send_page_(std::move(send_page)), review_timer_(runtime.create_timer()) {}

void PageRequestTable::add_request(ReadTierRequest request, const Responder<ReadTierReply>& responder) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration queued_reply_delay = std::exchange(request.queued_reply_delay, {});
  const auto [entry, is_new] = reads_.try_emplace(serialize(request));
  SharedRead& read = entry->second;
  if (read.page) return send_page_(request, *read.page, responder);
  if (read.waiters.size() == kMaxWaiterCount) {
    return responder.send_error(
        make_error(ErrorCode::kOverloaded, "{} tier reads wait for the same page", kMaxWaiterCount));
  }
  read.waiters.push_back({responder, now, queued_reply_delay});
  read.ticket->cancel_time = MonotonicTime::max();
  if (!is_new) return;
  read.request = request;
  read.start_time = now;
  read.ticket->client_key = responder.get_connection_key();
  scans_.read_page(std::move(request), std::bind_front(&PageRequestTable::finish_read, this, entry), read.ticket);
  schedule_review();
}

void PageRequestTable::finish_read(Reads::iterator entry, Result<TierPage> page) {
  SharedRead& read = entry->second;
  const ReadTierRequest request = read.request;
  const MonotonicTime start_time = read.start_time;
  const std::vector<Waiter> waiters = std::exchange(read.waiters, {});
  const bool has_progress = page && page->next_position != request.position;
  if (has_progress && runtime_.get_monotonic_time() < read.rejoin_deadline) {
    read.page = *page;
  } else {
    reads_.erase(entry);
  }
  // The range may have reached the tier before a later request arrived.
  const bool may_be_outdated = page ? !has_progress : page.error().code == ErrorCode::kNotFound;
  for (const Waiter& waiter : waiters) {
    if (!may_be_outdated || waiter.arrival_time <= start_time) {
      send_page_(request, page, waiter.responder);
      continue;
    }
    ReadTierRequest repeated = request;
    repeated.queued_reply_delay = waiter.queued_reply_delay;
    add_request(std::move(repeated), waiter.responder);
  }
}

void PageRequestTable::schedule_review() {
  if (reads_.empty() || review_timer_->is_pending()) return;
  review_timer_->start(kReviewInterval, [this] {
    const MonotonicTime now = runtime_.get_monotonic_time();
    std::erase_if(reads_,
                  [now](const auto& entry) { return entry.second.page && now >= entry.second.rejoin_deadline; });
    for (auto& [key, read] : reads_) review_waiters(read, now);
    schedule_review();
  });
}

void PageRequestTable::review_waiters(SharedRead& read, MonotonicTime now) {
  if (read.waiters.empty()) return;
  const bool has_progress = scans_.is_making_progress(*read.ticket);
  const auto release_waiter = [&](const Waiter& waiter) {
    if (!waiter.responder.is_connected()) return true;
    const Duration waiting_duration = now - waiter.arrival_time;
    if (waiter.queued_reply_delay <= 0s || waiting_duration < waiter.queued_reply_delay) return false;
    if (has_progress) {
      STORYLOG_COVER("merger.queued_reply_sent");
      waiter.responder.send_reply({.is_queued = true});
    } else if (waiting_duration >= kMaxSilenceDuration) {
      waiter.responder.send_error(
          make_error(ErrorCode::kUnavailable, "the tier read has not finished within {}", kMaxSilenceDuration));
    } else {
      return false;
    }
    read.rejoin_deadline = now + kRejoinTimeout;
    return true;
  };
  std::erase_if(read.waiters, release_waiter);
  if (read.waiters.empty()) read.ticket->cancel_time = std::max(now, read.rejoin_deadline);
}

}  // namespace storylog
