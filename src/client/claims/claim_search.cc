#include "client/claims/claim_search.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "client/write/append_outcome.h"
#include "core/coverage.h"
#include "core/names.h"

namespace storylog {
namespace client {
namespace {

constexpr size_t kMaxLookupIdCount = 8192;
constexpr size_t kMaxConditionCheckCount = 32;
// For up to this many claims, a request costs more than its ids, so each lookup tries more numbers.
constexpr size_t kMaxWideSearchClaimCount = 8;
constexpr uint64_t kWideMultipleCount = 8;
constexpr uint64_t kNarrowMultipleCount = 2;
constexpr uint64_t kNarrowConsecutiveCount = 3;
// The expiry advances during a search, so the numbers around an expiry this much earlier must suffice.
constexpr Duration kMaxExpiryAdvance = 1s;
constexpr Duration kRestartDelay = 20ms;

bool has_step_from(const ClaimView& view, Timestamp time) { return view.newest && view.newest->timestamp >= time; }

}  // namespace

ClaimSearch::ClaimSearch(Session& session, ClaimSearchRequest request, Callback<ClaimSnapshot> callback)
    : session_(session),
      request_(std::move(request)),
      callback_(std::move(callback)),
      timer_(session.get_runtime().create_timer()) {
  session_.get_runtime().post_task(scope_.bind([this] {
    if (const Result<void> valid = validate_request(); !valid) return finish_search(valid.error());
    deadline_ = session_.get_runtime().get_monotonic_time() + request_.timeout;
    start_search();
  }));
}

ClaimSearch::~ClaimSearch() { release_step_index(); }

Result<void> ClaimSearch::validate_request() const {
  if (auto valid = validate_story_path(request_.story_path); !valid) return valid;
  if (!request_.claim_ids) return validate_append({}, request_.timeout);
  for (const std::string& claim_id : *request_.claim_ids) {
    if (auto valid = validate_append({.operation_id = claim_id}, request_.timeout); !valid) return valid;
  }
  return {};
}

void ClaimSearch::start_search() {
  entries_.clear();
  end_.reset();
  expired_through_ = {};
  scanned_times_ = {};
  release_step_index();
  if (!request_.claim_ids) return start_read({.filter = {.kinds = {std::string(kClaimKind)}}});
  for (const std::string& claim_id : *request_.claim_ids) entries_[claim_id].view.claim_id = claim_id;
  start_lookup();
}

bool ClaimSearch::has_unprobed_expiry(const Entry& entry) const {
  return !has_step_from(entry.view, expired_through_) && expired_through_ > entry.probed_expiry + kMaxExpiryAdvance;
}

std::optional<Timestamp> ClaimSearch::find_unprobed_loss(const Entry& entry) const {
  const Timestamp step_time = entry.view.newest ? entry.view.newest->timestamp : Timestamp();
  const auto range = lost_starts_by_end_.upper_bound(std::max(step_time, entry.probed_loss));
  return range == lost_starts_by_end_.end() ? std::nullopt : std::optional(range->first);
}

std::vector<TimeRange> ClaimSearch::list_unscanned_losses() const {
  if (!request_.claim_ids || !end_ || lost_starts_by_end_.empty()) return {};
  Timestamp min_time = Timestamp::max();
  for (const auto& [claim_id, entry] : entries_) {
    const std::optional<ClaimStep>& newest = entry.view.newest;
    if (!newest || newest->is_checkpoint || newest->action != ClaimAction::kFinish)
      min_time = std::min(min_time, newest ? newest->timestamp : Timestamp());
  }
  std::vector<TimeRange> ranges;
  for (const auto& [end, start] : lost_starts_by_end_) {
    const TimeRange range{std::max({start, min_time, expired_through_}), std::min(end, *end_)};
    if (range.start < range.end && !scanned_times_.contains_range(range.start, range.end)) ranges.push_back(range);
  }
  return ranges;
}

std::vector<StepNumber> ClaimSearch::list_indexed_numbers(const Entry& entry) const {
  const SurvivingStepIndex::Entry* indexed = step_index_ ? step_index_->find_entry(entry.view.claim_id) : nullptr;
  if (indexed == nullptr) return {};
  std::vector<StepNumber> numbers;
  for (const auto& [number, timestamp] : {indexed->chain_start, indexed->newest}) {
    if (timestamp >= expired_through_ && timestamp < end_ && !has_step_from(entry.view, timestamp))
      numbers.push_back(number);
  }
  return numbers;
}

bool ClaimSearch::is_in_lost_range(Timestamp time) const {
  return std::any_of(lost_starts_by_end_.upper_bound(time), lost_starts_by_end_.end(),
                     [&](const auto& range) { return range.second <= time; });
}

bool ClaimSearch::is_resolved(const Entry& entry) const {
  if (!request_.claim_ids) return true;
  const auto is_probed = [&](StepNumber number) { return std::ranges::binary_search(entry.probed_numbers, number); };
  const std::optional<ClaimStep>& newest = entry.view.newest;
  if (has_unprobed_expiry(entry) || find_unprobed_loss(entry)) return false;
  if (!std::ranges::all_of(list_indexed_numbers(entry), is_probed)) return false;
  if (!newest) return is_probed(0);
  if (newest->previous && !is_probed(newest->previous->take_number)) return false;
  return is_probed(newest->compute_next_number()) && is_probed(newest->take_number);
}

std::vector<StepNumber> ClaimSearch::choose_numbers(Entry& entry) {
  std::vector<StepNumber> numbers = list_indexed_numbers(entry);
  if (entry.view.newest) {
    add_following_numbers(*entry.view.newest, numbers);
  } else if (entry.probed_numbers.empty()) {
    numbers.push_back(request_.stored_number);
    add_following_numbers({}, numbers);
    const ClaimView* cached = session_.get_read_state().claims.find_view(request_.story_path, entry.view.claim_id);
    if (cached != nullptr) add_following_numbers(cached->newest.value(), numbers);
  }
  if (!entry.probed_numbers.empty() && (has_unprobed_expiry(entry) || find_unprobed_loss(entry))) {
    for (StepNumber number = 1; number <= kLastConsecutiveStep; ++number) numbers.push_back(number);
    if (has_unprobed_expiry(entry)) {
      add_anchor_numbers(created_at_, expired_through_, expired_through_ + kMaxExpiryAdvance, numbers);
      entry.probed_expiry = expired_through_;
    }
    while (const std::optional<Timestamp> range_end = find_unprobed_loss(entry)) {
      if (numbers.size() >= kMaxLookupIdCount) break;
      add_step_numbers_around(*range_end, end_.value(), kNarrowMultipleCount, numbers);
      // A step that follows the range may have its anchor time inside it.
      add_anchor_numbers(created_at_, *range_end - kMaxAnchorLag, *range_end, numbers);
      entry.probed_loss = *range_end;
    }
  }
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::erase_if(numbers, [&](StepNumber number) { return std::ranges::binary_search(entry.probed_numbers, number); });
  entry.probed_numbers.insert(entry.probed_numbers.end(), numbers.begin(), numbers.end());
  std::ranges::sort(entry.probed_numbers);
  return numbers;
}

void ClaimSearch::add_following_numbers(const ClaimStep& step, std::vector<StepNumber>& numbers) const {
  const bool is_wide = entries_.size() <= kMaxWideSearchClaimCount;
  numbers.insert(numbers.end(), {step.take_number, step.number, step.compute_next_number()});
  if (step.previous) numbers.push_back(step.previous->take_number);
  if (step.number >= kLastConsecutiveStep) {
    return add_step_numbers_around(step.timestamp, end_.value_or(session_.estimate_cluster_time()),
                                   is_wide ? kWideMultipleCount : kNarrowMultipleCount, numbers);
  }
  const StepNumber last = is_wide ? kLastConsecutiveStep : step.number + kNarrowConsecutiveCount;
  for (StepNumber number = step.number + 1; number <= std::min(last, kLastConsecutiveStep); ++number)
    numbers.push_back(number);
  if (step.number > 0) numbers.insert(numbers.end(), {(last + kLastConsecutiveStep) / 2, kLastConsecutiveStep});
}

void ClaimSearch::start_lookup() {
  std::vector<std::string> step_ids;
  for (auto& [claim_id, entry] : entries_) {
    if (step_ids.size() >= kMaxLookupIdCount) break;
    if (is_resolved(entry)) continue;
    std::vector<StepNumber> numbers = choose_numbers(entry);
    while (numbers.empty() && find_unprobed_loss(entry)) numbers = choose_numbers(entry);
    for (const StepNumber number : numbers) step_ids.push_back(format_step_id(claim_id, number));
  }
  if (!step_ids.empty()) return start_read({.operation_ids = std::move(step_ids)});
  if (const std::vector<TimeRange> ranges = list_unscanned_losses(); !ranges.empty()) return start_loss_scan(ranges);
  if (step_index_ && !verify_indexed_steps()) return restart_search();
  for (auto& [claim_id, entry] : entries_) {
    entry.view.story_created_at = created_at_;
    // Not every search finds such a step, so none reports it.
    if (entry.view.newest && entry.view.compute_anchor_time() < expired_through_)
      entry.view = {.claim_id = claim_id, .story_created_at = created_at_};
    if (!entry.view.newest && entry.id_conflict) return finish_search(*entry.id_conflict);
    if (entry.view.newest && entry.view.newest->unchanged_since) unchecked_views_.push_back(&entry.view);
  }
  check_conditions();
}

void ClaimSearch::start_loss_scan(const std::vector<TimeRange>& ranges) {
  if (!step_index_) {
    ClaimCache& cache = session_.get_read_state().claims;
    step_index_ = cache.find_step_index(request_.story_path);
    if (!step_index_ || !step_index_->is_reusable(created_at_, request_.lost_through)) {
      step_index_ = std::make_shared<SurvivingStepIndex>(session_, request_.story_path, created_at_,
                                                         std::max(end_.value(), request_.lost_through));
      cache.insert_step_index(request_.story_path, step_index_);
    }
  }
  for (const TimeRange& range : ranges) scanned_times_.add_range(range.start, range.end);
  if (std::ranges::all_of(ranges, [this](const TimeRange& range) { return step_index_->has_scanned(range); }))
    return update_expiry({});
  timer_->start(session_.get_time_until(deadline_), [this, start = ranges.front().start, end = ranges.back().end] {
    scope_.cancel_callbacks();
    finish_search(make_error(ErrorCode::kUnavailable,
                             "scanning the lost ranges in [{}, {}) for the claim's events exceeded timeout={}", start,
                             end, request_.timeout));
  });
  const auto on_scanned = [this](const Result<void>& scanned) {
    timer_->cancel();
    // The scan omits the steps that have expired since the last lookup.
    scanned ? update_expiry({}) : handle_read_error(scanned.error());
  };
  scan_request_id_ = step_index_->request_scan({ranges, open_from_, request_.timeout, scope_.bind(on_scanned)});
}

void ClaimSearch::release_step_index() {
  if (step_index_) std::exchange(step_index_, nullptr)->cancel_scan(std::exchange(scan_request_id_, 0));
}

bool ClaimSearch::verify_indexed_steps() {
  for (const auto& [claim_id, entry] : entries_) {
    if (!list_indexed_numbers(entry).empty()) {
      // Unless the lookups began after the step, it was lost since the scan, and an earlier one may survive.
      if (!request_.start) step_index_->prevent_reuse();
      return false;
    }
    // The scan of a later search has replaced the steps below `end_`.
    const SurvivingStepIndex::Entry* indexed = step_index_->find_entry(claim_id);
    if (indexed != nullptr && indexed->min_timestamp < end_ && indexed->chain_start.timestamp >= end_) return false;
  }
  return true;
}

void ClaimSearch::start_read(ReplayOptions options) {
  options.timeout = session_.get_time_until(deadline_);
  if (options.timeout < 1ms)
    return finish_search(make_error(ErrorCode::kUnavailable, "reading the claim timed out after {}", request_.timeout));
  // A supplied timestamp may lie in the future. As the start, it would become the read's end, and so `time`.
  if (request_.start > session_.get_min_timestamp()) request_.start.reset();
  options.start = request_.start;
  if (end_) options.end = *end_;
  options.wait = 0ms;        // A provisional event is committed too.
  options.skip_lost = true;  // The keepers refuse a step that may repeat a lost one.
  reader_ = std::make_unique<RangeReader>(session_, std::vector{request_.story_path}, std::move(options));
  read_next_batch();
}

void ClaimSearch::read_next_batch() {
  reader_->read_batch(
      [this](const Result<EventBatch>& batch) { batch ? handle_batch(*batch) : handle_read_error(batch.error()); });
}

void ClaimSearch::handle_batch(const EventBatch& batch) {
  for (const Event& event : batch.events) {
    std::optional<ClaimStep> step = decode_step(event);
    if (!request_.claim_ids) {
      if (!step) continue;
      entries_[step->claim_id].view.claim_id = step->claim_id;
    }
    if (!step || !entries_.contains(step->claim_id)) {
      Error error = make_error(ErrorCode::kOperationIdConflict,
                               "operation_id {:?} belongs to an event of kind {:?} that is not a claim",
                               event.operation_id, event.kind);
      // Any writer can reuse the id of a claim whose first step has expired, which must not affect the claim.
      const auto entry = entries_.find(std::string(event.operation_id));
      if (entry == entries_.end()) return finish_search(std::move(error));
      if (request_.start) return restart_search();
      entry->second.id_conflict = std::move(error);
      continue;
    }
    ClaimView& view = entries_.at(step->claim_id).view;
    view.add_step(std::move(*step));
  }
  batch.verdict ? handle_verdict(*batch.verdict) : read_next_batch();
}

void ClaimSearch::handle_verdict(const Verdict& verdict) {
  // Without its leader, a replica may lack acknowledged steps.
  if (end_ && !verdict.overdue_keepers.empty()) return restart_search();
  // A keeper whose clock is behind may still stamp below the end.
  if (!end_) open_from_ = std::max(verdict.complete_through, verdict.end - 2 * kMaxStampLead);
  end_ = verdict.end;
  for (const LostRange& range : verdict.lost_ranges) {
    Timestamp& known_start = lost_starts_by_end_.try_emplace(range.end, range.end).first->second;
    known_start = std::min(known_start, range.start);
  }
  update_expiry(request_.start ? Timestamp() : verdict.start);
}

void ClaimSearch::update_expiry(Timestamp retained_from) {
  session_.resolve_story({.path = request_.story_path}, request_.timeout,
                         scope_.bind([this, retained_from](const Result<StoryLayout>& layout) {
                           if (!layout) return handle_read_error(layout.error());
                           created_at_ = layout->story.created_at;
                           may_be_lost_story_ = layout->story.may_repeat_claims &&
                                                std::ranges::any_of(layout->unknown_ranges, [](const TimeRange& range) {
                                                  return range.start < range.end;
                                                });
                           may_have_forgotten_claims_ = may_have_forgotten_claims(*layout);
                           const Timestamp expiry = std::max(layout->expired_through, retained_from);
                           if (expiry > created_at_) expired_through_ = std::max(expired_through_, expiry);
                           start_lookup();
                         }));
}

void ClaimSearch::handle_read_error(const Error& error) {
  if (error.code == ErrorCode::kNotFound) return end_ ? restart_search() : check_missing_story();
  if (error.code != ErrorCode::kExpired) return finish_search(error);
  // Only a deleted story fails to resolve with kExpired.
  session_.fetch_story_layout({.path = request_.story_path}, request_.timeout,
                              scope_.bind([this](const Result<StoryLayout>& layout) {
                                const bool is_deleted = !layout && layout.error().code == ErrorCode::kExpired;
                                is_deleted ? finish_search(layout.error()) : restart_search();
                              }));
}

void ClaimSearch::check_missing_story() {
  if (!request_.claim_ids) return finish_search(make_snapshot());
  const auto on_reply = [this](const Result<ResolveStoryReply>& reply) {
    if (reply) return restart_search();
    may_be_lost_story_ = reply.error().code == ErrorCode::kDataLoss;
    if (!may_be_lost_story_ && reply.error().code != ErrorCode::kNotFound) return finish_search(reply.error());
    finish_search(make_snapshot());
  };
  session_.call_coordinator(ResolveStoryRequest{.path = request_.story_path, .reports_lost_story = true},
                            request_.timeout, scope_.bind(on_reply));
}

void ClaimSearch::restart_search() {
  request_.start.reset();
  timer_->start(kRestartDelay, [this] { start_search(); });
}

void ClaimSearch::check_conditions() {
  for (; !unchecked_views_.empty() && condition_checks_.size() < kMaxConditionCheckCount; unchecked_views_.pop_back()) {
    ClaimView& view = *unchecked_views_.back();
    condition_checks_.try_emplace(view.claim_id, session_, request_.story_path, view.newest.value(), request_.timeout,
                                  [this, &view](const auto& outcome) { handle_condition(view, outcome); });
  }
  if (condition_checks_.empty()) finish_search(make_snapshot());
}

void ClaimSearch::handle_condition(ClaimView& view, const Result<ConditionCheck::Outcome>& outcome) {
  if (!outcome && outcome.error().code == ErrorCode::kUnavailable) {
    const auto on_layout = [this, &view, error = outcome.error()](const Result<StoryLayout>& layout) {
      if (!callback_) return;  // Another check has failed the search.
      if (!layout || layout->story.created_at != created_at_) return finish_search(error);
      const Timestamp closes_at = view.newest.value().timestamp + layout->story.get_open_duration();
      if (closes_at - end_.value() <= request_.timeout) return finish_search(error);
      // The take had not won at `end_`, because its range was open. Until it has, the previous state holds.
      view.is_stale = true;
      entries_.at(view.claim_id).condition_error =
          make_error(ErrorCode::kUnavailable,
                     "claim {:?} has a take with unchanged_since whose range closes at {}, after timeout={}",
                     view.claim_id, closes_at, request_.timeout);
      condition_checks_.erase(view.claim_id);
      check_conditions();
    };
    return session_.resolve_story({.path = request_.story_path},
                                  std::max<Duration>(session_.get_time_until(deadline_), 1ms), scope_.bind(on_layout));
  }
  if (!outcome && outcome.error().code != ErrorCode::kExpired && outcome.error().code != ErrorCode::kDataLoss)
    return finish_search(outcome.error());
  // A take whose range can no longer be read does not leave the claim free, because its call may have won.
  if (!outcome) entries_.at(view.claim_id).condition_error = outcome.error();
  view.is_stale = outcome && outcome->is_stale;
  if (view.is_stale) STORYLOG_COVER("claim.found_stale_take");
  condition_checks_.erase(view.claim_id);
  check_conditions();
}

ClaimSnapshot ClaimSearch::make_snapshot() {
  ClaimSnapshot snapshot{
      .time = end_.value_or(Timestamp()), .open_from = open_from_, .expired_through = expired_through_};
  if (step_index_) snapshot.max_intact_from = step_index_->get_intact_from();
  const Timestamp lost_through = lost_starts_by_end_.empty() ? Timestamp() : lost_starts_by_end_.rbegin()->first;
  snapshot.lost_through = lost_through;
  snapshot.may_have_forgotten_claims = may_have_forgotten_claims_ || expired_through_ != Timestamp();
  for (auto& [claim_id, entry] : entries_) {
    ClaimView& view = entry.view;
    view.is_complete =
        view.newest ? lost_through <= view.newest->timestamp : lost_through == Timestamp() && !may_be_lost_story_;
    if (const ClaimStep* step = view.find_effective_step(); step != nullptr && is_in_lost_range(step->take_timestamp))
      view.lost_take_timestamp = step->take_timestamp;
    if (entry.condition_error) {
      view.is_complete = false;
      snapshot.condition_errors.emplace(claim_id, *entry.condition_error);
    }
    // An update from the cache would decide the outcome of a pending take.
    if (!entry.condition_error || entry.condition_error->code != ErrorCode::kUnavailable)
      session_.get_read_state().claims.insert_view(request_.story_path, view);
    if (!request_.claim_ids && view.newest) snapshot.views.push_back(std::move(view));
  }
  if (!request_.claim_ids) return snapshot;
  for (const std::string& claim_id : *request_.claim_ids) snapshot.views.push_back(entries_.at(claim_id).view);
  return snapshot;
}

void ClaimSearch::finish_search(Result<ClaimSnapshot> result) {
  reader_.reset();
  release_step_index();
  condition_checks_.clear();
  std::exchange(callback_, {})(std::move(result));
}

}  // namespace client

ClaimListing::ClaimListing(Session& session, std::string story_path,
                           std::optional<std::vector<std::string>> operation_ids, Duration timeout,
                           Callback<std::vector<ClaimStatus>> callback)
    : search_(session, {std::move(story_path), std::move(operation_ids), timeout},
              [callback = std::move(callback)](const Result<client::ClaimSnapshot>& snapshot) {
                if (!snapshot) return callback(snapshot.error());
                std::vector<ClaimStatus> statuses;
                statuses.reserve(snapshot->views.size());
                for (const client::ClaimView& view : snapshot->views)
                  statuses.push_back(view.make_status(snapshot->time));
                callback(std::move(statuses));
              }) {}

}  // namespace storylog
