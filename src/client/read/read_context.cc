#include "client/read/read_context.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "core/names.h"

namespace storylog {

Error make_expiry_error(std::string_view story_path, std::string_view cause) {
  return make_error(ErrorCode::kExpired, "story {} {}; use a later start, or skip_expired to omit that part",
                    story_path, cause);
}

ReadContext::ReadContext(Session& session, ReadParameters parameters, Task on_update)
    : session_(session),
      id_(++session.get_read_state().last_id),
      parameters_(std::move(parameters)),
      on_update_(std::move(on_update)),
      tracker_(parameters_.start, parameters_.end, is_follow()),
      usage_{.page_bytes = parameters_.page_bytes},
      allowance_(session.get_runtime(), *session.get_read_state().budget, session.get_read_state().queued_reads, usage_,
                 [this] { schedule_update(); }),
      awaited_time_(parameters_.end),
      default_start_(parameters_.follow_start ? parameters_.follow_start
                                              : std::make_shared<DefaultStart>(DefaultStart{parameters_.start_time})),
      deadline_timer_(session.get_runtime().create_timer()) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (parameters_.wait_deadline > now) {
    deadline_timer_->start(*parameters_.wait_deadline - now, [this] { schedule_update(); });
  }
  schedule_update();
}

void ReadContext::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  session_.get_runtime().post_task(scope_.bind([this] {
    is_update_scheduled_ = false;
    const Task on_update = on_update_;
    on_update();
  }));
}

void ReadContext::schedule_story_update(StoryIndex story) {
  if (story != 0) mark_story_due(story);
  schedule_update();
}

std::vector<StoryIndex> ReadContext::take_due_stories() {
  std::ranges::sort(due_stories_);
  due_stories_.erase(std::unique(due_stories_.begin(), due_stories_.end()), due_stories_.end());
  return std::exchange(due_stories_, {});
}

std::optional<StoryIndex> ReadContext::take_resumable_story() {
  if (usage_.deferred_stories.empty() || !usage_.has_request_slot()) return std::nullopt;
  const auto [fetch_time, story] = *usage_.deferred_stories.begin();
  if (!usage_.has_spare_memory() && fetch_time > tracker_.get_frontier().timestamp) return std::nullopt;
  usage_.deferred_stories.erase(usage_.deferred_stories.begin());
  return story;
}

void ReadContext::fail_read(Error error) {
  if (!error_) error_ = std::move(error);
  schedule_update();
}

void ReadContext::fail_read_at(Timestamp timestamp, Error error) {
  if (!is_follow() || timestamp <= parameters_.start.timestamp) return fail_read(std::move(error));
  if (error_source_ && error_source_->get_floor() <= timestamp) return;
  error_source_.emplace(tracker_, "", /*is_registry=*/true, StoryPosition{}, parameters_.end).set_floor(timestamp);
  deferred_error_ = std::move(error);
  schedule_update();
}

void ReadContext::check_deferred_error() {
  if (!error_source_) return;
  const Timestamp returned_through =
      std::min(tracker_.get_frontier().timestamp, tracker_.get_oldest_buffered().value_or(Timestamp::max()));
  if (returned_through >= error_source_->get_floor()) fail_read(deferred_error_);
}

void ReadContext::report_lost_range(const std::string& story_path, const TimeRange& range) {
  if (std::max(range.start, parameters_.start.timestamp) >= std::min(range.end, parameters_.end)) return;
  const std::string source(is_registry_path(story_path) ? get_chronicle_name(story_path) : story_path);
  if (parameters_.skips_lost) return tracker_.add_lost_range({source, range.start, range.end});
  fail_read_at(range.start, add_error_context(make_lost_range_error(range, source), "cannot read " + story_path));
}

bool ReadContext::is_after_follow_start(Timestamp timestamp) const {
  return is_follow() && timestamp > session_.convert_to_cluster_time(default_start_->start_time);
}

void ReadContext::record_opened_story(const StoryDescriptor& story) {
  if (parameters_.starts_at_retained_times)
    default_start_->first_creation_times.try_emplace(story.path, story.created_at);
}

void ReadContext::record_story_start(const std::string& story_path, Timestamp start) {
  if (parameters_.follow_start) default_start_->first_start_times.try_emplace(story_path, start);
}

void ReadContext::discard_story(StoryIndex story) {
  discarded_stories_.push_back(story);
  schedule_update();
}

void ReadContext::report_id_floor_conflict(StoryIndex story) {
  id_floor_conflicts_.push_back(story);
  schedule_update();
}

void ReadContext::report_expired_story(const std::string& story_path, Timestamp created_at, std::string_view cause) {
  tracker_.add_skipped_story(story_path);
  // The default start omits only the oldest events of a path.
  const auto is_below = [&](const std::map<std::string, Timestamp>& times, Timestamp limit) {
    const auto entry = times.find(story_path);
    return entry != times.end() && entry->second < limit;
  };
  const bool has_read_path = is_below(default_start_->first_creation_times, created_at) ||
                             is_below(default_start_->first_start_times, parameters_.start.timestamp);
  // A follow lists no stories, so it must not silently miss the events of one that was created while it lagged.
  const bool is_default_start =
      parameters_.starts_at_retained_times && !has_read_path && !is_after_follow_start(created_at);
  if (!parameters_.skips_expired && !is_default_start) fail_read(make_expiry_error(story_path, cause));
}

void ReadContext::report_expired_range(const StoryDescriptor& story, Timestamp created_at, Timestamp expired_through) {
  // Such a range has only earlier stories with this path, which were deleted at or before `expired_through`.
  if (expired_through <= std::min(story.created_at, parameters_.deleted_through))
    return tracker_.add_skipped_story(story.path);
  report_expired_story(story.path, created_at, fmt::format("has expired below {}", expired_through));
}

void ReadContext::report_deleted_story(StoryId story, const std::string& story_path, Timestamp created_at) {
  const Tombstone* tombstone = find_tombstone(story);
  if (tombstone != nullptr && tombstone->is_exact && tombstone->timestamp <= parameters_.deleted_through)
    return tracker_.add_skipped_story(story_path);
  report_expired_story(story_path, created_at, "was deleted");
}

void ReadContext::record_tombstone(StoryId story, Tombstone tombstone) {
  if (tombstone.timestamp < parameters_.end && tombstones_.try_emplace(story, tombstone).second)
    ended_stories_.push_back(story);
}

const Tombstone* ReadContext::find_tombstone(StoryId story) const {
  const auto entry = tombstones_.find(story);
  return entry == tombstones_.end() ? nullptr : &entry->second;
}

void ReadContext::set_source_count(size_t source_count, size_t deleted_source_count) {
  source_count_ = source_count;
  has_several_sources_ = source_count + deleted_source_count > 1;
}

void ReadContext::check_remaining_sources() {
  if (source_count_ == 0 && is_follow() && tracker_.get_frontier().timestamp > last_deletion_time_)
    fail_read(make_error(ErrorCode::kExpired, "{} was deleted", last_deleted_path_));
}

bool ReadContext::remove_deleted_source(const StoryDescriptor& story, Timestamp deletion_time) {
  session_.invalidate_story(story.path, story.id);
  if (!parameters_.skips_expired) return false;
  last_deleted_path_ = story.path;
  last_deletion_time_ = session_.estimate_cluster_time();
  // A lagging follow may have yet to find the new story of another path.
  const bool may_find_source = is_follow() && has_several_sources_;
  if (--source_count_ == 0 && parameters_.end > last_deletion_time_ && !may_find_source) return false;
  // After a restore, the story may be lost instead of deleted.
  if (const auto& followed = parameters_.followed_stories;
      followed && !was_restored() && followed->at(story.path) == story.id)
    followed->at(story.path) = {};
  if (deletion_time < parameters_.end) {
    deleted_sources_.push_back(story);
    schedule_update();
  }
  return true;
}

Duration ReadContext::get_remaining_wait(Duration acceptance_window) const {
  if (is_follow()) return Duration::max();
  const Duration remaining_wait = *parameters_.wait_deadline - session_.get_runtime().get_monotonic_time();
  if (remaining_wait <= 0ns) return 0ns;
  const bool is_due = parameters_.end - session_.estimate_cluster_time() <= remaining_wait - acceptance_window;
  return is_due ? remaining_wait : 0ns;
}

void ReadContext::update_demand() {
  if (!is_follow()) return;
  const std::optional<Timestamp> oldest_buffered = tracker_.get_oldest_buffered();
  const Timestamp awaited_time = oldest_buffered ? *oldest_buffered + 1ns : Timestamp::max();
  const Timestamp busy_until = usage_.source_count > 1 ? pacer_.get_busy_until() : Timestamp();
  if (awaited_time == awaited_time_ && busy_until == busy_until_) return;
  awaited_time_ = awaited_time;
  busy_until_ = busy_until;
  for (DemandListener& listener : demand_listeners_) listener.handle_demand_change();
}

}  // namespace storylog
