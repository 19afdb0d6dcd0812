#include "client/read/scan/verdict_tracker.h"

#include <algorithm>
#include <utility>

#include "core/format.h"
#include "core/logging.h"

namespace storylog {

VerdictTracker::Source::Source(VerdictTracker& tracker, std::string story_path, bool is_registry,
                               StoryPosition position, Timestamp end)
    : tracker_(tracker),
      story_path_(std::move(story_path)),
      is_registry_(is_registry),
      fetch_position_(std::move(position)),
      initial_final_through_(fetch_position_.timestamp > tracker.start_ ? fetch_position_.timestamp : Timestamp()),
      end_(end) {
  STORYLOG_CHECK(end <= tracker.end_);
  update_indexes();
}

OrderKey VerdictTracker::Source::get_frontier() const {
  if (has_fetched_all()) return {Timestamp::max()};
  const auto& [timestamp, operation_id] = get_fetch_position();
  // A source at the start of a timestamp may not have closed it, so it also holds back other stories' events there.
  return std::max(operation_id.empty() ? OrderKey{timestamp} : OrderKey{timestamp, story_path_, operation_id},
                  OrderKey{floor_});
}

bool VerdictTracker::Source::has_fetched_all() const {
  const Timestamp fetched_through = is_frozen_ ? fetch_position_.timestamp : get_final_through();
  return is_abandoned_ || std::max(fetched_through, floor_) >= end_;
}

void VerdictTracker::Source::record_progress(const StoryPosition& next_position, Timestamp closed_through) {
  if (next_position > fetch_position_) fetch_position_ = next_position;
  closed_through_ = std::max(closed_through_, closed_through);
  update_indexes();
}

void VerdictTracker::Source::share_progress(const Source* other) {
  STORYLOG_CHECK(other == nullptr || (other->end_ == end_ && !is_frozen_));
  fetch_position_ = StoryPosition(get_fetch_position());
  closed_through_ = get_closed_through();
  shared_progress_ = other;
  update_indexes();
}

bool VerdictTracker::Source::freeze_progress() {
  STORYLOG_CHECK(shared_progress_ == nullptr);
  // The other sources' events below the initial position may have been returned as final.
  const Timestamp final_through = std::max({get_final_through(), floor_, initial_final_through_});
  tracker_.frozen_through_ = std::min(tracker_.frozen_through_, final_through);
  const bool was_frozen = std::exchange(is_frozen_, true);
  update_indexes();
  return !was_frozen;
}

void VerdictTracker::Source::mark_remainder_unreadable() {
  is_abandoned_ = true;
  freeze_progress();
}

void VerdictTracker::Source::set_floor(Timestamp floor) {
  floor_ = floor;
  update_indexes();
}

void VerdictTracker::Source::extend_range(Timestamp end) {
  STORYLOG_CHECK(end <= tracker_.end_);
  end_ = std::max(end_, end);
  update_indexes();
}

void VerdictTracker::Source::rewind_to(StoryPosition position) {
  STORYLOG_CHECK(!is_abandoned_ && position.timestamp == first_buffered_);
  share_progress(nullptr);
  fetch_position_ = std::move(position);
  set_first_buffered(std::nullopt);
}

void VerdictTracker::Source::set_first_buffered(std::optional<Timestamp> timestamp) {
  first_buffered_ = timestamp.value_or(Timestamp::max());
  update_indexes();
}

void VerdictTracker::Source::update_indexes() {
  for (IndexHook* hook : {&frontier_hook_, &final_hook_, &buffered_hook_}) hook->unlink();
  const bool holds_read_back = shared_progress_ == nullptr && !has_fetched_all();
  indexed_frontier_ = holds_read_back ? get_frontier() : OrderKey{Timestamp::max()};
  indexed_final_through_ = holds_read_back ? std::max(get_final_through(), floor_) : Timestamp::max();
  if (is_registry_) {
    indexed_frontier_ = {std::min(indexed_frontier_.timestamp, first_buffered_)};
    indexed_final_through_ = std::min(indexed_final_through_, first_buffered_);
  } else if (first_buffered_ != Timestamp::max()) {
    tracker_.buffered_index_.insert(*this);
  }
  if (indexed_final_through_ == Timestamp::max()) return;
  tracker_.frontier_index_.insert(*this);
  tracker_.final_index_.insert(*this);
}

VerdictTracker::VerdictTracker(const ReadPosition& start, Timestamp end, bool is_follow)
    : start_(start.timestamp), end_(end), is_follow_(is_follow), cursor_position_(is_follow ? start : ReadPosition{}) {
  STORYLOG_CHECK(start_ <= end_);
}

OrderKey VerdictTracker::get_frontier() const {
  return frontier_index_.empty() ? OrderKey{Timestamp::max()} : frontier_index_.begin()->indexed_frontier_;
}

std::optional<Timestamp> VerdictTracker::get_oldest_buffered() const {
  return buffered_index_.empty() ? std::nullopt : std::optional(buffered_index_.begin()->first_buffered_);
}

Result<bool> VerdictTracker::finish_batch(EventBatch& batch) {
  if (!batch.events.empty()) {
    const Event& first = batch.events.front();
    const Event& last = batch.events.back();
    STORYLOG_CHECK((OrderKey{last.timestamp, last.story, last.operation_id} < get_frontier()));
    if (first.timestamp < complete_through_) {
      return make_error(ErrorCode::kDataLoss, "story {} has an event at {}, below the reported complete_through={}",
                        first.story, first.timestamp, complete_through_);
    }
  }
  mark_provisional_events(batch.events);
  const Timestamp previous_complete_through = complete_through_;
  complete_through_ = std::max(complete_through_, compute_complete_through());

  const bool is_at_end = !is_follow_ && frontier_index_.empty() && buffered_index_.empty();
  // A follow reports no progress before its start, where no cursor could both resume it and be final.
  const bool is_progress_mark =
      is_follow_ && complete_through_ > previous_complete_through && complete_through_ >= start_;
  if (batch.events.empty() && !is_at_end && !is_progress_mark) return false;

  advance_cursor(batch.events);
  batch.complete_through = complete_through_;
  batch.cursor = encode_cursor(cursor_position_);
  batch.lost_ranges = lost_ranges_.take_new_ranges();
  batch.skipped_stories.assign(new_skipped_stories_.begin(), new_skipped_stories_.end());
  new_skipped_stories_.clear();
  if (is_at_end) batch.verdict = make_verdict();
  return true;
}

Timestamp VerdictTracker::compute_complete_through() const {
  const Timestamp final_through = final_index_.empty() ? end_ : final_index_.begin()->indexed_final_through_;
  return std::min({final_through, frozen_through_, end_, get_oldest_buffered().value_or(end_)});
}

void VerdictTracker::mark_provisional_events(std::vector<Event>& events) {
  auto event = events.rbegin();
  for (; event != events.rend() && event->timestamp >= frozen_through_; ++event) event->provisional = true;
  STORYLOG_CHECK(!is_follow_ || event == events.rbegin(), "a follow returns only final events");
  if (event != events.rend()) last_final_event_ = event->timestamp;
}

void VerdictTracker::advance_cursor(const std::vector<Event>& events) {
  if (complete_through_ > cursor_position_.timestamp) cursor_position_ = {.timestamp = complete_through_};
  // A batch can end between final events that share a timestamp.
  if (events.empty()) return;
  const Event& event = events.back();
  if (!event.provisional && event.timestamp >= complete_through_) {
    cursor_position_ = {event.timestamp, std::string(event.story), std::string(event.operation_id) + '\0'};
  }
}

Verdict VerdictTracker::make_verdict() const {
  Verdict verdict{
      .complete = complete_through_ == end_, .start = start_, .end = end_, .complete_through = complete_through_};
  STORYLOG_CHECK(verdict.complete || frozen_through_ < end_, "only a frozen source leaves a range incomplete");
  verdict.skipped_stories.assign(skipped_stories_.begin(), skipped_stories_.end());
  if (!verdict.complete) {
    verdict.closes_at = closes_at_;
    verdict.overdue_keepers.assign(overdue_keepers_.begin(), overdue_keepers_.end());
  }
  verdict.lost_ranges = lost_ranges_.list_ranges();
  if (!verdict.lost_ranges.empty()) verdict.complete = false;
  return verdict;
}

}  // namespace storylog
