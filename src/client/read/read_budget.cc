#include "client/read/read_budget.h"

#include <pthread.h>

#include <algorithm>
#include <memory>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr size_t kMaxUnqueuedSourceCount = 64;
constexpr size_t kMinGrantBytesPerSource = 16 * kKiB;
constexpr uint32_t kScarcePageBytes = 128 * kKiB;
constexpr Duration kPollInterval = 10ms;  // Other sessions release their grants without a notification.
constexpr Duration kReviewInterval = 100ms;
constexpr Duration kStallDuration = 250ms;
constexpr Duration kMinSliceDuration = 10s;

constinit ReadBudget process_budget;
// The reads of the parent do not continue in a child.
[[maybe_unused]] const int kRegistration = pthread_atfork(nullptr, nullptr, [] { std::construct_at(&process_budget); });

}  // namespace

ReadBudget& get_process_read_budget() { return process_budget; }

ReadAllowance::ReadAllowance(Runtime& runtime, ReadBudget& budget, Queue& queue, ReadUsage& usage, Task on_change)
    : runtime_(runtime),
      budget_(budget),
      queue_(queue),
      usage_(usage),
      on_change_(std::move(on_change)),
      timer_(runtime.create_timer()) {
  usage_.max_buffered_bytes = kBaseBytes;
  usage_.request_memory = [this](size_t min_bytes) { request_memory(min_bytes); };
}

ReadAllowance::~ReadAllowance() {
  leave_queue();
  release_grant();
  budget_.ungranted_bytes -= ungranted_bytes_;
  if (is_fetching_) --budget_.fetching_read_count;
}

void ReadAllowance::start_update(bool is_consumer_waiting) {
  usage_.max_request_count =
      std::clamp<size_t>(ReadBudget::kRequestCapacity / (budget_.fetching_read_count + 1), 1, request_window_);
  usage_.page_bytes = is_memory_scarce() ? std::min(page_bytes_, kScarcePageBytes) : page_bytes_;
  if (!is_consumer_waiting) return;
  is_consumer_waiting_ = true;
  usage_.is_suspended = is_linked();
}

void ReadAllowance::limit_prefetching() { usage_.is_suspended |= is_memory_scarce(); }

bool ReadAllowance::is_memory_scarce() const {
  return grant_bytes_ == 0 && budget_.ungranted_bytes > ReadBudget::kUngrantedCapacityBytes;
}

void ReadAllowance::record_batch_delivery() {
  is_consumer_waiting_ = false;
  delivery_time_ = runtime_.get_monotonic_time();
  // Refilling the buffers must take a small part of a slice.
  if (slice_end_ == MonotonicTime::max() && grant_bytes_ > 0)
    slice_end_ = delivery_time_ + std::max<Duration>(kMinSliceDuration, 10 * (delivery_time_ - grant_time_));
}

void ReadAllowance::record_reply(bool is_overloaded) {
  request_window_ =
      std::clamp<size_t>(is_overloaded ? request_window_ / 2 : request_window_ + 1, 1, ReadUsage::kMaxRequestCount);
}

void ReadAllowance::finish_update() {
  const bool is_fetching = usage_.request_count > 0;
  if (std::exchange(is_fetching_, is_fetching) != is_fetching)
    is_fetching ? ++budget_.fetching_read_count : --budget_.fetching_read_count;
  if (const size_t size_bytes = grant_bytes_ == 0 ? usage_.buffered_bytes : 0; size_bytes != ungranted_bytes_) {
    budget_.ungranted_bytes += size_bytes;
    budget_.ungranted_bytes -= std::exchange(ungranted_bytes_, size_bytes);
  }
  if (grant_bytes_ == 0) return;
  if (!is_fetching && usage_.deferred_stories.empty() && usage_.buffered_bytes <= kBaseBytes / 4)
    return release_grant();
  if (!std::exchange(is_review_scheduled_, true)) timer_->start(kReviewInterval, [this] { review_grant(); });
}

void ReadAllowance::request_memory(size_t min_bytes) {
  if (usage_.is_suspended) return;
  if (budget_.queued_read_count == 0) {
    if (grant_bytes_ == 0) try_raise_grant(next_grant_bytes_);
    while (min_bytes > grant_bytes_ && min_bytes > kDefaultGrantBytes && !try_raise_grant(min_bytes)) min_bytes /= 2;
  }
  if (grant_bytes_ == 0 && usage_.source_count > kMaxUnqueuedSourceCount && !usage_.has_spare_memory()) join_queue();
}

bool ReadAllowance::try_raise_grant(size_t size_bytes) {
  const size_t added_bytes = size_bytes - grant_bytes_;
  if (budget_.granted_bytes.fetch_add(added_bytes) + added_bytes > ReadBudget::kCapacityBytes) {
    budget_.granted_bytes -= added_bytes;
    return false;
  }
  if (std::exchange(grant_bytes_, size_bytes) == 0) grant_time_ = runtime_.get_monotonic_time();
  usage_.max_buffered_bytes = size_bytes;
  return true;
}

void ReadAllowance::release_grant() {
  if (grant_bytes_ == 0) return;
  budget_.granted_bytes -= std::exchange(grant_bytes_, 0);
  usage_.max_buffered_bytes = kBaseBytes;
  slice_end_ = MonotonicTime::max();
  if (std::exchange(is_review_scheduled_, false)) timer_->cancel();
  schedule_first_poll();
}

void ReadAllowance::join_queue() {
  usage_.is_suspended = true;
  if (!is_consumer_waiting_) return;
  STORYLOG_COVER("read.queued_for_memory");
  queue_.push_back(*this);
  ++budget_.queued_read_count;
  if (&queue_.front() == this) schedule_first_poll();
}

void ReadAllowance::leave_queue() {
  if (!is_linked()) return;
  queue_.erase(Queue::s_iterator_to(*this));
  --budget_.queued_read_count;
  schedule_first_poll();
}

void ReadAllowance::schedule_first_poll() {
  if (queue_.empty()) return;
  // An immediate poll would always overtake the queued reads of other sessions.
  const bool is_only_queue = queue_.size() == budget_.queued_read_count;
  const Duration delay(is_only_queue ? 0 : runtime_.generate_random() % kPollInterval.count());
  queue_.front().timer_->start(delay, [&first = queue_.front()] { first.poll_budget(); });
}

void ReadAllowance::poll_budget() {
  if (!try_raise_grant(next_grant_bytes_)) return timer_->start(kPollInterval, [this] { poll_budget(); });
  leave_queue();
  usage_.is_suspended = false;
  on_change_();
}

void ReadAllowance::review_grant() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const bool is_stalled = !is_fetching_ && now >= std::max(grant_time_, delivery_time_) + kStallDuration;
  if (budget_.queued_read_count == 0 || (!is_stalled && now < slice_end_))
    return timer_->start(kReviewInterval, [this] { review_grant(); });
  STORYLOG_COVER("read.grant_revoked");
  // A read that waits for its consumer gains nothing from large buffers.
  const size_t min_grant_bytes = std::max(4 * kBaseBytes, usage_.source_count * kMinGrantBytesPerSource);
  next_grant_bytes_ = std::min(is_fetching_ ? 4 * next_grant_bytes_ : min_grant_bytes, kDefaultGrantBytes);
  release_grant();
  usage_.is_suspended = !is_consumer_waiting_;
  usage_.evicts_usable_events = true;
  on_change_();
}

}  // namespace storylog
