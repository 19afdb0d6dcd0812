#include "client/read/read_context.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "core/names.h"

namespace storylog {

ReadContext::ReadContext(Session& session, ReadParameters parameters, Task on_update)
    : session_(session),
      id_(++session.get_read_state().last_id),
      parameters_(std::move(parameters)),
      on_update_(std::move(on_update)),
      tracker_(parameters_.start, parameters_.end, is_follow()),
      stories_(parameters_, tracker_, std::bind_front(&ReadContext::estimate_start_time, this),
               std::bind_front(&ReadContext::fail_read, this)),
      usage_{.page_bytes = parameters_.page_bytes},
      allowance_(session.get_runtime(), *session.get_read_state().budget, session.get_read_state().queued_reads, usage_,
                 [this] { schedule_update(); }),
      awaited_time_(parameters_.end),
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

Timestamp ReadContext::estimate_start_time() const {
  const auto& history = parameters_.follow_history;
  return session_.convert_to_cluster_time(history ? history->default_start_time.value_or(parameters_.start_time)
                                                  : parameters_.start_time);
}

void ReadContext::discard_story(StoryIndex story) {
  discarded_stories_.push_back(story);
  schedule_update();
}

void ReadContext::report_id_floor_conflict(StoryIndex story) {
  id_floor_conflicts_.push_back(story);
  schedule_update();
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
