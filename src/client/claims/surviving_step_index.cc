#include "client/claims/surviving_step_index.h"

#include <algorithm>

#include "core/event_record.h"

namespace storylog::client {
namespace {

// A repaired copy can add steps to a range that stays lost, so an index is reused only in proportion to its cost.
constexpr Duration kMinLifetime = 1s;
constexpr Duration kMaxLifetime = 10min;
constexpr int kLifetimePerScanDuration = 20;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

SurvivingStepIndex::SurvivingStepIndex(Session& session, std::string story_path, Timestamp story_created_at,
                                       Timestamp intact_from)
    : session_(session),
      story_path_(std::move(story_path)),
      story_created_at_(story_created_at),
      intact_from_(intact_from),
      creation_time_(session.get_runtime().get_monotonic_time()) {}

bool SurvivingStepIndex::is_reusable(Timestamp story_created_at, Timestamp min_intact_from) const {
  if (is_outdated_ || story_created_at != story_created_at_ || intact_from_ < min_intact_from) return false;
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  const Duration scan_duration = total_scan_duration_ + (scan_ ? now - scan_->start_time : Duration());
  return now - creation_time_ < std::min(kMinLifetime + kLifetimePerScanDuration * scan_duration, kMaxLifetime);
}

const SurvivingStepIndex::Entry* SurvivingStepIndex::find_entry(const std::string& claim_id) const {
  const auto entry = entries_.find(claim_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

uint64_t SurvivingStepIndex::request_scan(ScanRequest request) {
  requests_.emplace(++last_request_id_, std::move(request));
  if (!scan_) start_scan();
  return last_request_id_;
}

void SurvivingStepIndex::cancel_scan(uint64_t request_id) {
  requests_.erase(request_id);
  if (scan_ && requests_.empty()) stop_scan();
}

void SurvivingStepIndex::start_scan() {
  scan_ = std::make_unique<Scan>();
  scan_->last_request_id = last_request_id_;
  scan_->start_time = session_.get_runtime().get_monotonic_time();
  TimeSet times;
  for (const auto& [request_id, request] : requests_) {
    for (const TimeRange& range : request.ranges) times.add_range(range.start, range.end);
    scan_->open_from = std::max(scan_->open_from, request.open_from);
    scan_->timeout = std::max(scan_->timeout, request.timeout);
  }
  for (const auto& [end, start] : times.get_starts_by_end()) scan_->ranges.push_back({start, end});
  std::ranges::reverse(scan_->ranges);
  read_next_range();
}

void SurvivingStepIndex::read_next_range() {
  while (!scan_->ranges.empty() && has_scanned(scan_->ranges.back())) scan_->ranges.pop_back();
  if (scan_->ranges.empty()) return finish_scan({});
  TimeRange& range = scan_->ranges.back();
  const auto scanned = scanned_times_.get_starts_by_end().upper_bound(range.start);
  if (scanned != scanned_times_.get_starts_by_end().end() && scanned->second <= range.start)
    range.start = scanned->first;
  const ReplayOptions options{.start = range.start,
                              .end = range.end,
                              .filter = {.kinds = {std::string(kClaimKind)}},
                              .wait = 0ms,
                              .skip_expired = true,
                              .timeout = scan_->timeout,
                              .skip_lost = true};
  scan_->reader = std::make_unique<RangeReader>(session_, std::vector{story_path_}, options);
  read_next_batch();
}

void SurvivingStepIndex::read_next_batch() {
  scan_->reader->read_batch(
      [this](const Result<EventBatch>& batch) { batch ? handle_batch(*batch) : finish_scan(batch.error()); });
}

void SurvivingStepIndex::handle_batch(const EventBatch& batch) {
  for (const Event& event : batch.events) {
    if (const std::optional<ClaimStep> step = decode_step(event)) add_step(*step);
  }
  const TimeRange range = scan_->ranges.back();
  scanned_times_.add_range(range.start, std::min(batch.complete_through, range.end));
  if (!batch.verdict) return read_next_batch();
  // Without its leader, a replica may lack acknowledged steps.
  if (!batch.verdict->overdue_keepers.empty()) {
    session_.schedule_task(kRetryDelay, scan_scope_.bind([this] { read_next_range(); }));
    return;
  }
  scanned_times_.add_range(range.start, std::min(scan_->open_from, range.end));
  scan_->ranges.pop_back();
  read_next_range();
}

void SurvivingStepIndex::add_step(const ClaimStep& step) {
  const auto [position, is_new] = entries_.try_emplace(step.claim_id);
  Entry& entry = position->second;
  if (is_new || step.timestamp < entry.min_timestamp) entry.min_timestamp = step.timestamp;
  if (!is_new && step.timestamp <= entry.newest.timestamp) return;
  entry.newest = {step.number, step.timestamp};
  if (is_new || step.number != entry.next_number) entry.chain_start = entry.newest;
  entry.next_number = step.compute_next_number();
}

void SurvivingStepIndex::finish_scan(const Result<void>& result) {
  while (!requests_.empty() && requests_.begin()->first <= scan_->last_request_id) {
    session_.get_runtime().post_task(
        [callback = std::move(requests_.begin()->second.callback), result] { callback(result); });
    requests_.erase(requests_.begin());
  }
  stop_scan();
  if (!requests_.empty()) start_scan();
}

void SurvivingStepIndex::stop_scan() {
  total_scan_duration_ += session_.get_runtime().get_monotonic_time() - scan_->start_time;
  scan_scope_.cancel_callbacks();
  scan_.reset();
}

}  // namespace storylog::client
