#include "client/read/scan/story_reader.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "core/names.h"

namespace storylog {
namespace {

constexpr Duration kMinReopeningInterval = 500ms;
const EventFilter kMatchAll;
const EventSelection kSelectAll;

StorySelection select_story(const ReadParameters& parameters, StoryLayout layout, StoryRole role, StoryIndex index) {
  STORYLOG_CHECK((role == StoryRole::kRegistry) == (index == 0));
  if (role == StoryRole::kRegistry) return {std::move(layout), kMatchAll, kSelectAll, std::nullopt};
  return {std::move(layout),
          parameters.filter,
          parameters.selection,
          parameters.tier,
          index,
          parameters.skips_lost,
          parameters.summary ? &*parameters.summary : nullptr};
}

}  // namespace

StoryReader::StoryReader(ReadContext& context, StoryLayout layout, StoryRole role, StoryIndex index,
                         const StoryPosition& start)
    : context_(context), story_(select_story(context.get_parameters(), std::move(layout), role, index)), role_(role) {
  story_.refresh_layout = [this] { refresh_layout(); };
  position_ = std::min(std::max(start, {story_.layout.story.created_at, {}}), {context.get_parameters().end, {}});
  start_position_ = position_;
  reset_id_floor_check();
  open_sources();
}

void StoryReader::reset_id_floor_check() {
  if (!context_.is_follow() && !context_.get_parameters().ignores_retention)
    id_floor_check_ = IdFloorCheck(position_.timestamp);
}

void StoryReader::skip_expired_range(Timestamp expired_through) {
  const bool has_consumed_event = id_floor_check_.has_event_below(position_);
  position_ = {std::min(expired_through, context_.get_parameters().end), {}};
  if (!has_consumed_event) reset_id_floor_check();
}

void StoryReader::resolve_id_floor_conflict() {
  const std::optional<Timestamp> id_floor = id_floor_check_.find_conflict();
  if (!id_floor) return;
  if (id_floor_check_.has_event_below(position_)) {
    STORYLOG_COVER("read.id_floor_passed_returned_event");
    return context_.fail_read(
        make_error(ErrorCode::kExpired,
                   "the events of story {} below {} have expired during the replay, and an operation_id "
                   "may have been used again; repeat the replay, or use a later start",
                   get_path(), *id_floor));
  }
  STORYLOG_COVER("read.skipped_to_id_floor");
  context_.get_stories().report_expiry(story_.layout.story, role_, *id_floor);
  story_.layout.expired_through = std::max(story_.layout.expired_through, *id_floor);
  close_sources();
  skip_expired_range(*id_floor);
  open_sources();
}

void StoryReader::visit_buffers(const auto& visit) const {
  if (tier_source_) visit(tier_source_->get_buffer());
  for (const auto& source : shard_sources_) visit(source->get_buffer());
}

void StoryReader::open_sources() {
  context_.schedule_story_update(story_.index);
  const Timestamp end = context_.get_parameters().end;
  // Only the keepers can tell whether an empty range has closed.
  if (story_.tier.value_or(Tier::kKeeper) != Tier::kKeeper && position_.timestamp < end) {
    tier_source_ = std::make_unique<TierSource>(context_, story_, id_floor_check_, get_tier_observer(), position_, end);
    return;
  }
  for (const PartitionRoute& route : std::exchange(story_.layout.routes, {}))
    context_.get_session().update_route(route);
  id_floor_check_.replace_shards(story_.layout.shards);
  for (const ShardDescriptor& shard : story_.layout.shards) add_shard(shard, {});
}

void StoryReader::close_sources() {
  tier_source_.reset();
  shard_sources_.clear();
  visited_shards_.clear();
  trimmed_through_ = {};
  context_.schedule_story_update(story_.index);
}

void StoryReader::add_shard(const ShardDescriptor& shard, Timestamp handoff_time) {
  if (!visited_shards_.insert(shard.id).second) return;
  ShardSource::Observer& observer = *this;
  shard_sources_.push_back(std::make_unique<ShardSource>(context_, story_, id_floor_check_, observer, shard,
                                                         std::max(position_, {trimmed_through_, {}}), handoff_time));
  // The shard adds nothing to a trimmed or expired range, or to one before the story's creation, so its lag must not
  // lower complete_through there.
  const Timestamp retained_start = std::max(story_.layout.expired_through, story_.layout.story.created_at);
  const Timestamp skipped_through = std::min(retained_start, position_.timestamp);
  shard_sources_.back()->skip_to(std::max(trimmed_through_, skipped_through));
}

OrderKey StoryReader::get_frontier() const {
  OrderKey frontier{Timestamp::max()};
  visit_buffers([&](const PageBuffer& buffer) { frontier = std::min(frontier, buffer.get_frontier()); });
  return frontier;
}

Timestamp StoryReader::get_final_through() const {
  Timestamp final_through = Timestamp::max();
  visit_buffers([&](const PageBuffer& buffer) {
    if (!buffer.has_fetched_all())
      final_through = std::min(final_through, std::max(buffer.get_final_through(), buffer.get_floor()));
    if (!buffer.is_empty()) final_through = std::min(final_through, buffer.get_first_event().timestamp);
  });
  return final_through;
}

void StoryReader::collect_buffers(std::vector<PageBuffer*>& buffers) {
  visit_buffers([&](PageBuffer& buffer) {
    if (!buffer.is_empty()) buffers.push_back(&buffer);
  });
}

void StoryReader::request_pages() {
  advance_position();
  const auto is_exhausted = [](const auto& source) {
    return source->get_buffer().has_fetched_all() && source->get_buffer().is_empty();
  };
  if (tier_source_ && is_exhausted(tier_source_)) tier_source_.reset();
  // A successor beyond the range's end stays, in case another shard names it as a predecessor.
  std::erase_if(shard_sources_, [&](const auto& source) {
    return is_exhausted(source) && source->get_buffer().get_floor() < context_.get_parameters().end;
  });
  if (tombstone_source_ && position_.timestamp >= tombstone_source_->get_floor()) end_at_tombstone();
  if (tier_source_) tier_source_->request_page();
  // The trim point keeps rising, and would discard the shards' pages before the follow reaches them.
  if (context_.is_follow() && tier_source_ && !tier_source_->get_buffer().has_fetched_all()) return;
  for (const auto& source : shard_sources_) source->request_page();
}

void StoryReader::set_tombstone(const Tombstone& tombstone) {
  tombstone_source_ = std::make_unique<VerdictTracker::Source>(context_.get_tracker(), get_path(), /*is_registry=*/true,
                                                               StoryPosition{}, context_.get_parameters().end);
  tombstone_source_->set_floor(tombstone.timestamp);
  is_tombstone_exact_ = tombstone.is_exact;
  context_.schedule_story_update(story_.index);
}

void StoryReader::end_at_tombstone() {
  tombstone_source_.reset();
  context_.schedule_update();
  if (is_exhausted()) return;
  if (role_ != StoryRole::kChronicleMember) report_deletion();
  // A keeper may have omitted earlier events in favour of a discarded one.
  const SelectionMode mode = story_.selection.mode;
  if (!is_tombstone_exact_ || mode == SelectionMode::kLast || mode == SelectionMode::kLatest)
    context_.get_stories().report_discarded_events(get_path());
  close_sources();
}

void StoryReader::advance_position() {
  OrderKey consumed_through = std::min(get_frontier(), OrderKey{context_.get_parameters().end});
  visit_buffers([&](const PageBuffer& buffer) {
    if (!buffer.is_empty()) consumed_through = std::min(consumed_through, buffer.get_first_key());
  });
  if (consumed_through > OrderKey{position_.timestamp, get_path(), position_.operation_id}) {
    position_.timestamp = consumed_through.timestamp;
    position_.operation_id = consumed_through.operation_id;
  }
}

void StoryReader::handle_predecessor(const ShardDescriptor& predecessor) {
  for (const auto& source : shard_sources_) {
    // The interleaving must now wait for its reply, which names its own predecessors.
    if (source->get_shard_id() == predecessor.id) source->get_buffer().set_floor({});
  }
  add_shard(predecessor, {});
}

void StoryReader::handle_shard_end(const ShardEnd& shard_end) {
  const size_t known_shard_count = visited_shards_.size();
  for (const ShardDescriptor& successor : shard_end.successors) add_shard(successor, shard_end.handoff_time);
  // Updates the session's cache, so that later reads start at the successors.
  if (visited_shards_.size() > known_shard_count) fetch_layout([](const Result<StoryLayout>&) {});
  if (!shard_end.successors.empty()) return;
  discard_if_unconfirmed(shard_end.handoff_time);
  if (role_ != StoryRole::kChronicleMember) report_deletion(shard_end.handoff_time);
}

void StoryReader::discard_if_unconfirmed(Timestamp deletion_time) {
  const bool is_unread = position_ == start_position_ && position_.timestamp < context_.get_parameters().end;
  if (is_unread && context_.get_stories().try_discard_story(story_.layout.story, deletion_time))
    context_.discard_story(story_.index);
}

void StoryReader::handle_trim(Timestamp trimmed_through) {
  trimmed_through_ = std::max(trimmed_through_, std::min(trimmed_through, context_.get_parameters().end));
  for (const auto& source : shard_sources_) source->skip_to(trimmed_through_);
  if (position_.timestamp >= trimmed_through_) return;
  if (story_.tier == Tier::kKeeper) {
    return context_.fail_read(make_error(ErrorCode::kNotFound, "the keeper tier holds story {} only from timestamp={}",
                                         get_path(), trimmed_through));
  }
  if (tier_source_) {
    STORYLOG_COVER("read.trim_point_advanced");
    return tier_source_->get_buffer().extend_range(trimmed_through_);
  }
  STORYLOG_COVER("read.switched_to_mergers");
  tier_source_ =
      std::make_unique<TierSource>(context_, story_, id_floor_check_, get_tier_observer(), position_, trimmed_through_);
  if (story_.layout.mergers.empty()) refresh_layout();
}

void StoryReader::handle_lost_range(const TimeRange& range) {
  if (on_data_loss_) return on_data_loss_(range.end);
  context_.fail_read_at(range.start,
                        add_error_context(make_lost_range_error(range, get_path()), "cannot read story " + get_path()));
}

void StoryReader::handle_expiration(const Error& error) {
  if (!context_.get_parameters().skips_expired) return context_.fail_read(error);
  expiration_ = error;
  refresh_layout();
}

void StoryReader::handle_data_loss(const Error& error) {
  if (on_data_loss_) return on_data_loss_(trimmed_through_);
  context_.fail_read_at(tier_source_->get_buffer().get_fetch_position().timestamp, error);
}

void StoryReader::fetch_layout(Callback<StoryLayout> callback) {
  Session& session = context_.get_session();
  const ResolveStoryRequest request{.path = get_path(), .expected_story = story_.layout.story.id};
  const Duration timeout = context_.get_parameters().timeout;
  if (!expiration_ && std::ranges::any_of(shard_sources_, &ShardSource::is_reported_unknown))
    return session.fetch_story_shards(request, story_.layout, timeout, std::move(callback));
  session.fetch_story_layout(request, timeout, std::move(callback));
}

void StoryReader::refresh_layout() {
  if (std::exchange(is_refreshing_layout_, true)) return;
  fetch_layout(scope_.bind([this](Result<StoryLayout> layout) {
    if (layout || layout.error().code != ErrorCode::kExpired) return finish_refresh(std::move(layout));
    // A story that a restore has lost gets the same error. The layout of its registry reveals the restore to the
    // session, and the read then discards this scan.
    context_.get_session().fetch_story_layout(
        {.path = fmt::format("{}/", get_chronicle_name(get_path()))}, context_.get_parameters().timeout,
        scope_.bind([this, error = layout.error()](const Result<StoryLayout>&) { finish_refresh(error); }));
  }));
}

void StoryReader::finish_refresh(Result<StoryLayout> layout) {
  is_refreshing_layout_ = false;
  if (layout) {
    replace_layout(std::move(*layout));
  } else if (layout.error().code == ErrorCode::kExpired && report_deletion()) {
    expiration_.reset();
    close_sources();
  } else if (layout.error().code == ErrorCode::kNotFound && context_.was_restored()) {
    context_.fail_read(layout.error());
  }
  if (expiration_) context_.fail_read(*expiration_);
}

bool StoryReader::repeats_reopening(const StoryLayout& layout) const {
  return position_ == reopened_position_ && layout.shards == reopened_shards_;
}

// A shard names a removed predecessor until it is trimmed itself, so a reopening may have to be repeated. That restarts
// the sources' timeouts, and therefore ends after half of the timeout.
bool StoryReader::can_replace_removed_shard(const StoryLayout& layout) const {
  const MonotonicTime now = context_.get_session().get_runtime().get_monotonic_time();
  if (repeats_reopening(layout) && (now - last_reopening_time_ < kMinReopeningInterval ||
                                    now - first_reopening_time_ > context_.get_parameters().timeout / 2))
    return false;
  return std::ranges::any_of(shard_sources_, [&](const auto& source) {
    return source->is_reported_unknown() &&
           std::ranges::count(layout.shards, source->get_shard_id(), &ShardDescriptor::id) == 0;
  });
}

void StoryReader::replace_layout(StoryLayout layout) {
  bool must_reopen = can_replace_removed_shard(layout);
  story_.layout = std::move(layout);
  if (expiration_ && story_.layout.expired_through > position_.timestamp) {
    STORYLOG_COVER("read.skipped_expired_range");
    skip_expired_range(story_.layout.expired_through);
    context_.get_tracker().add_skipped_story(get_path());
    expiration_.reset();
    must_reopen = true;
  }
  if (!must_reopen) return;
  last_reopening_time_ = context_.get_session().get_runtime().get_monotonic_time();
  if (!repeats_reopening(story_.layout)) first_reopening_time_ = last_reopening_time_;
  reopened_position_ = position_;
  reopened_shards_ = story_.layout.shards;
  close_sources();
  open_sources();
}

bool StoryReader::report_deletion(Timestamp deletion_time) {
  STORYLOG_COVER("read.story_deleted");
  const StoryDescriptor& story = story_.layout.story;
  if (role_ == StoryRole::kRegistry) {
    context_.fail_read(make_error(ErrorCode::kExpired, "{} was deleted", story.path));
    return false;
  }
  Session& session = context_.get_session();
  if (role_ != StoryRole::kChronicleMember) session.invalidate_story(story.path, story.id);
  context_.schedule_update();
  return context_.get_stories().report_deletion(story, deletion_time, session.estimate_cluster_time(),
                                                context_.was_restored());
}

}  // namespace storylog
