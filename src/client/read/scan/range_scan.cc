#include "client/read/scan/range_scan.h"

#include <algorithm>

#include "client/read/scan/event_interleaving.h"

namespace storylog {

RangeScan::RangeScan(Session& session, ReadPlan plan, Task on_update)
    : context_(session, std::move(plan.parameters), std::move(on_update)) {
  StorySet& stories = context_.get_stories();
  for (const std::string& path : plan.deleted_paths) stories.skip_deleted_path(path);
  for (const auto* layouts : {&plan.stories, &plan.registries}) {
    for (const StoryLayout& layout : *layouts) {
      for (const TimeRange& range : layout.unknown_ranges)
        context_.report_lost_range(layout.story.path, {std::max(range.start, layout.expired_through), range.end});
    }
  }
  for (StoryLayout& layout : plan.stories) add_story(std::move(layout), StoryRole::kNamed);
  for (StoryLayout& layout : plan.registries) {
    MemberTable& members = stories.add_chronicle(layout);
    const auto on_story = [this](StoryLayout member) { add_story(std::move(member), StoryRole::kChronicleMember); };
    registries_.push_back(std::make_unique<RegistryReader>(context_, members, std::move(layout), on_story));
  }
}

void RangeScan::add_story(StoryLayout layout, StoryRole role) {
  if (role != StoryRole::kNamed) {
    const Timestamp retained_from = std::max(layout.story.created_at, layout.expired_through);
    for (const TimeRange& range : layout.unknown_ranges)
      context_.report_lost_range(layout.story.path, {std::max(range.start, retained_from), range.end});
  }
  const ReadParameters& parameters = context_.get_parameters();
  if (parameters.open_start_observer &&
      parameters.start.timestamp > context_.get_session().estimate_cluster_time() - layout.story.acceptance_window)
    parameters.open_start_observer();
  const StoryPosition start = context_.get_stories().open_story(layout, role);
  const StoryId story = layout.story.id;
  story_indexes_[story] = ++story_count_;
  stories_.try_emplace(story_count_, context_, std::move(layout), role, story_count_, start);
  apply_tombstone(story);
}

void RangeScan::apply_tombstone(StoryId story) {
  const Tombstone* tombstone = context_.get_stories().find_tombstone(story);
  const auto index = story_indexes_.find(story);
  if (tombstone != nullptr && index != story_indexes_.end()) stories_.at(index->second).set_tombstone(*tombstone);
}

void RangeScan::remove_story(StoryIndex index) {
  const auto story = stories_.extract(index);
  if (!story) return;
  story_indexes_.erase(story.mapped().get_story_id());
  context_.get_stories().close_story(story.mapped().get_story_id());
}

void RangeScan::advance_registries() {
  for (const auto& [path, members] : context_.get_stories().take_watched_registries()) {
    const auto on_story = [this](StoryLayout layout) { add_story(std::move(layout), StoryRole::kRecreated); };
    registries_.push_back(std::make_unique<RegistryReader>(context_, *members, path, on_story));
  }
  for (const auto& registry : registries_) {
    if (!context_.get_error()) registry->advance_registry();
  }
}

void RangeScan::start_expiry_checks() {
  constexpr size_t kMaxCheckCount = 16;
  while (expiry_checks_.size() < kMaxCheckCount) {
    std::optional<ExpiredRange> range = context_.get_stories().start_expiry_check();
    if (!range) return;
    const StoryId story = range->layout.story.id;
    const auto on_checked = [this, story](const Result<bool>& may_have_missed_event) {
      if (!may_have_missed_event) return context_.fail_read(may_have_missed_event.error());
      context_.get_stories().finish_expiry_check(story, *may_have_missed_event);
      context_.schedule_update();
      expiry_checks_.erase(story);
    };
    expiry_checks_.try_emplace(story, context_.get_session(), context_.get_parameters(), std::move(*range), on_checked);
  }
}

std::optional<Result<EventBatch>> RangeScan::advance_scan(bool takes_batch) {
  const std::optional<Error>& error = context_.get_error();
  context_.get_allowance().start_update(takes_batch);
  for (const StoryIndex index : context_.take_discarded_stories()) remove_story(index);
  for (const StoryIndex index : context_.take_id_floor_conflicts()) {
    if (const auto story = stories_.find(index); story != stories_.end()) story->second.resolve_id_floor_conflict();
  }
  advance_registries();
  for (const StoryId story : context_.get_stories().take_ended_stories()) apply_tombstone(story);
  if (!error) context_.check_deferred_error();
  if (!error) context_.get_stories().check_remaining_sources();
  if (error) return takes_batch ? std::optional<Result<EventBatch>>(*error) : std::nullopt;

  std::optional<Result<EventBatch>> batch = takes_batch ? take_batch() : std::nullopt;
  if (batch) context_.get_allowance().limit_prefetching();
  mark_waiting_stories();
  evict_latest_buffers();
  for (const auto& registry : registries_) registry->request_pages();
  start_expiry_checks();
  for (const StoryIndex index : context_.take_due_stories()) update_story(index);
  while (const std::optional<StoryIndex> index = context_.take_resumable_story()) update_story(*index);
  context_.update_demand();
  if (batch) context_.get_allowance().record_batch_delivery();
  context_.get_allowance().finish_update();
  return batch;
}

std::optional<Result<EventBatch>> RangeScan::take_batch() {
  VerdictTracker& tracker = context_.get_tracker();
  const uint32_t max_bytes = context_.get_parameters().get_batch_size_bytes();
  OrderKey frontier = tracker.get_frontier();
  const std::vector<PageBuffer*> buffers = select_buffers(tracker, max_bytes, frontier);
  EventBatch batch;
  interleave_events(buffers, frontier, max_bytes, batch);
  for (const PageBuffer* buffer : buffers) context_.mark_story_due(buffer->get_story_index());

  const Result<bool> has_news = tracker.finish_batch(batch);
  if (!has_news) return has_news.error();
  if (!*has_news) return std::nullopt;
  raise_min_timestamp(batch);
  return batch;
}

void RangeScan::raise_min_timestamp(const EventBatch& batch) {
  Session& session = context_.get_session();
  session.raise_min_timestamp(batch.complete_through);
  // An event may lie above complete_through, and its keeper's clock may be ahead of the next append's keeper.
  const auto stamps_end =
      std::ranges::upper_bound(batch.events, session.estimate_cluster_time() + kMaxStampLead, {}, &Event::timestamp);
  if (stamps_end != batch.events.begin()) session.raise_min_timestamp(std::prev(stamps_end)->timestamp);
}

// The subscriptions of a replay end with its wait.
void RangeScan::mark_waiting_stories() {
  if (context_.is_follow()) return;
  const MonotonicTime now = context_.get_session().get_runtime().get_monotonic_time();
  if (now < context_.get_parameters().wait_deadline || std::exchange(has_passed_wait_deadline_, true)) return;
  for (const auto& [index, story] : stories_) context_.mark_story_due(index);
}

// The interleaving needs these last.
void RangeScan::evict_latest_buffers() {
  VerdictTracker::BufferedIndex& sources = context_.get_tracker().get_buffered_sources();
  ReadUsage& usage = context_.get_usage();
  // Otherwise the first story would fetch again, and take a new grant.
  const bool was_suspended = usage.is_suspended;
  usage.is_suspended |= usage.evicts_usable_events;
  for (size_t previous_bytes = 0; usage.buffered_bytes > usage.max_buffered_bytes && !sources.empty();) {
    if (std::exchange(previous_bytes, usage.buffered_bytes) == usage.buffered_bytes) break;
    update_story(static_cast<PageBuffer&>(*sources.rbegin()).get_story_index());
  }
  if (std::exchange(usage.evicts_usable_events, false)) usage.is_suspended = was_suspended;
}

void RangeScan::update_story(StoryIndex index) {
  const auto story = stories_.find(index);
  if (story == stories_.end()) return;
  story->second.request_pages();
  if (story->second.is_exhausted()) remove_story(index);
}

}  // namespace storylog
