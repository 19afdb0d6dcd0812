#include "client/read/range_scan.h"

#include <algorithm>

#include "client/read/event_merge.h"

namespace storylog {
namespace {

void mark_provisional_events(std::vector<Event>& events, ReadOutcome& outcome) {
  auto event = events.rbegin();
  for (; event != events.rend() && event->timestamp >= outcome.frozen_through; ++event) event->provisional = true;
  if (event != events.rend()) outcome.last_final_event = event->timestamp;
}

}  // namespace

RangeScan::RangeScan(Session& session, ReadPlan plan, Task on_update)
    : context_(session, std::move(plan.parameters), std::move(on_update)) {
  if (context_.is_follow()) cursor_position_ = context_.get_parameters().start;
  for (StoryLayout& layout : plan.stories) add_story(std::move(layout), StoryRole::kNamed);
  for (StoryLayout& layout : plan.registries) {
    check_retention(layout, context_.get_parameters().start.timestamp);
    registries_.push_back(std::make_unique<RegistryReader>(context_, std::move(layout), [this](StoryLayout member) {
      add_story(std::move(member), StoryRole::kChronicleMember);
    }));
  }
}

void RangeScan::add_story(StoryLayout layout, StoryRole role) {
  StoryPosition start = get_story_position(context_.get_parameters().start, layout.story.path);
  // The registry lists an earlier story with the same path separately.
  if (role == StoryRole::kChronicleMember) start = std::max(start, {layout.story.created_at, {}});
  check_retention(layout, start.timestamp);
  start = std::max(start, {layout.expired_through, {}});
  stories_.push_back(std::make_unique<StoryReader>(context_, std::move(layout), role, start));
}

void RangeScan::check_retention(const StoryLayout& layout, Timestamp start) {
  if (start >= layout.expired_through) return;
  context_.report_expired_story(layout.story.path, fmt::format("has expired below {}", layout.expired_through));
}

std::optional<Result<EventBatch>> RangeScan::advance_scan(bool takes_batch) {
  const std::optional<Error>& error = context_.get_outcome().error;
  for (const auto& registry : registries_) {
    if (!error) registry->advance_registry();
  }
  if (error) return takes_batch ? std::optional<Result<EventBatch>>(*error) : std::nullopt;

  const Progress progress = collect_progress();
  std::optional<EventBatch> batch = takes_batch ? take_batch(progress) : std::nullopt;
  context_.set_merge_progress(progress.frontier.timestamp, find_oldest_event(progress.buffers));
  for (const auto& registry : registries_) registry->request_pages();
  for (const auto& story : stories_) story->request_pages();
  std::erase_if(stories_, [](const auto& story) { return story->is_exhausted(); });
  if (!batch) return std::nullopt;
  return Result<EventBatch>(std::move(*batch));
}

RangeScan::Progress RangeScan::collect_progress() {
  Progress progress;
  for (const auto& registry : registries_) {
    progress.frontier = std::min(progress.frontier, OrderKey{registry->get_frontier()});
    progress.final_through = std::min(progress.final_through, registry->get_final_through());
  }
  for (const auto& story : stories_) {
    progress.frontier = std::min(progress.frontier, story->get_frontier());
    progress.final_through = std::min(progress.final_through, story->get_final_through());
    story->collect_buffers(progress.buffers);
  }
  return progress;
}

std::optional<EventBatch> RangeScan::take_batch(const Progress& progress) {
  const ReadParameters& parameters = context_.get_parameters();
  const Timestamp frozen_through = context_.get_outcome().frozen_through;
  EventBatch batch;
  merge_events(progress.buffers, progress.frontier, parameters.page_bytes, batch);
  mark_provisional_events(batch.events, context_.get_outcome());

  const std::optional<Timestamp> oldest_pending = find_oldest_event(progress.buffers);
  const Timestamp delivered_through =
      std::min({progress.final_through, frozen_through, parameters.end, oldest_pending.value_or(Timestamp::max())});
  const bool has_advanced = delivered_through > complete_through_;
  complete_through_ = std::max(complete_through_, delivered_through);

  const bool is_at_end = !context_.is_follow() && progress.frontier.timestamp == Timestamp::max() && !oldest_pending;
  // A follow reports no progress before its start, where no cursor could both resume it and be final.
  const bool is_progress_mark = context_.is_follow() && has_advanced && complete_through_ >= parameters.start.timestamp;
  if (batch.events.empty() && !is_at_end && !is_progress_mark) return std::nullopt;

  advance_cursor(batch);
  batch.complete_through = complete_through_;
  batch.cursor = encode_cursor(cursor_position_);
  if (is_at_end) batch.verdict = make_verdict();
  Session& session = context_.get_session();
  session.raise_min_timestamp(complete_through_);
  // An event may lie above complete_through, and its keeper's clock may be ahead of the next append's keeper.
  const auto stamps_end =
      std::ranges::upper_bound(batch.events, session.estimate_cluster_time() + kMaxStampLead, {}, &Event::timestamp);
  if (stamps_end != batch.events.begin()) session.raise_min_timestamp(std::prev(stamps_end)->timestamp);
  return batch;
}

void RangeScan::advance_cursor(const EventBatch& batch) {
  if (complete_through_ > cursor_position_.timestamp) cursor_position_ = {.timestamp = complete_through_};
  // A batch can end between final events that share a timestamp.
  if (batch.events.empty()) return;
  const Event& event = batch.events.back();
  if (!event.provisional && event.timestamp >= complete_through_) {
    cursor_position_ = {event.timestamp, std::string(event.story), std::string(event.operation_id) + '\0'};
  }
}

Verdict RangeScan::make_verdict() {
  const ReadParameters& parameters = context_.get_parameters();
  const ReadOutcome& outcome = context_.get_outcome();
  Verdict verdict{.complete = complete_through_ == parameters.end,
                  .start = parameters.start.timestamp,
                  .end = parameters.end,
                  .complete_through = complete_through_};
  verdict.skipped_stories.assign(outcome.skipped_stories.begin(), outcome.skipped_stories.end());
  if (!verdict.complete) {
    verdict.closes_at = outcome.closes_at;
    verdict.overdue_keepers.assign(outcome.overdue_keepers.begin(), outcome.overdue_keepers.end());
  }
  return verdict;
}

}  // namespace storylog
