#include "client/read/plan/registry_reader.h"

#include <algorithm>
#include <limits>
#include <set>

#include "client/read/plan/layout_refresh.h"
#include "client/read/scan/event_interleaving.h"
#include "core/coverage.h"
#include "core/names.h"
#include "schema/retirement_bounds.h"

namespace storylog {
namespace {

// Returns whether each story that was registered below `lost_through`, and whose path has no record, was retired, or
// lost in a recovery, by `start`.
bool have_unrecorded_stories_ended(const ListStoryRecordsReply& reply, Timestamp lost_through, Timestamp start) {
  const auto has_retired_by_start = [=](const StoryRecord& record) {
    return is_registry_path(record.story.path) && get_retired_through(record, lost_through) <= start;
  };
  return std::ranges::any_of(reply.records, has_retired_by_start) &&
         std::ranges::all_of(reply.unknown_ranges, [start](const TimeRange& range) { return range.end <= start; });
}

// Returns the first end of a lost range in (frontier, max_end] that has a retirement bound, or else `max_end`. No
// record replaces the later entries of retired stories, so those are read if possible.
Timestamp find_replaced_end(const ListStoryRecordsReply& reply, Timestamp frontier, Timestamp max_end) {
  for (const StoryRecord& record : reply.records) {
    for (const RetirementBound& bound : record.retirement_bounds) {
      if (bound.created_before > frontier) return std::min(bound.created_before, max_end);
    }
  }
  return max_end;
}

}  // namespace

RegistryReader::RegistryReader(ReadContext& context, StoryLayout registry_layout,
                               std::function<void(StoryLayout)> on_story, StoryFilter filter)
    : context_(context),
      registry_layout_(std::move(registry_layout)),
      on_story_(std::move(on_story)),
      filter_(std::move(filter)),
      cache_(context.get_session().get_read_state().chronicles.get_chronicle(registry_layout_.story.id)) {
  rewind_registry();
}

void RegistryReader::rewind_registry() {
  uncached_entries_.clear();
  for (const CachedChronicle::Entry& entry : cache_->entries) {
    if (entry.timestamp < context_.get_parameters().end) apply_entry(entry);
  }
  open_registry(cache_->final_through);
}

RegistryReader::~RegistryReader() {
  context_.get_session().get_read_state().chronicles.update_size(registry_layout_.story.id);
}

void RegistryReader::open_registry(Timestamp start) {
  registry_ = std::make_unique<StoryReader>(context_, registry_layout_, StoryRole::kRegistry, 0, StoryPosition{start});
  registry_->set_loss_handler(std::bind_front(&RegistryReader::replace_lost_range, this));
}

// The entries below `max_end` were committed before the request, and their records before the entries.
void RegistryReader::replace_lost_range(Timestamp max_end) {
  const auto on_reply = [this, max_end](const Result<ListStoryRecordsReply>& reply) {
    if (!reply) return context_.fail_read(reply.error());
    const Timestamp frontier = registry_->get_frontier().timestamp;
    const Timestamp lost_through = find_replaced_end(*reply, frontier, max_end);
    for (const TimeRange& range : reply->unknown_ranges) {
      if (range.start < lost_through)
        context_.report_lost_range(registry_layout_.story.path, {std::max(range.start, frontier), range.end});
    }
    apply_entries();
    if (have_unrecorded_stories_ended(*reply, lost_through, context_.get_parameters().start.timestamp)) {
      // The replaced range may have the tombstones of the stories without a record.
      std::set<std::string_view> paths;
      for (const StoryRecord& record : reply->records) paths.insert(record.story.path);
      std::erase_if(pending_stories_,
                    [&](const auto& entry) { return !paths.contains(entry.second.get_story_path()); });
    }
    for (const StoryRecord& record : reply->records)
      is_registry_path(record.story.path) ? report_retired_stories(record, lost_through)
                                          : apply_record(record, lost_through);
    has_skipped_entries_ = true;
    open_registry(lost_through);
    context_.schedule_update();
  };
  context_.get_session().call_coordinator(ListStoryRecordsRequest{registry_layout_.story.path},
                                          context_.get_parameters().timeout, scope_.bind(on_reply));
}

// Their records are gone, and the replaced range may have had their entries.
void RegistryReader::report_retired_stories(const StoryRecord& registry, Timestamp lost_through) {
  const ReadParameters& parameters = context_.get_parameters();
  const Timestamp retired_through = get_retired_through(registry, lost_through);
  const Timestamp frontier = registry_->get_frontier().timestamp;
  if (std::max(parameters.start.timestamp, frontier) >= std::min(retired_through, parameters.end) || filter_) return;
  if (retired_through <= parameters.deleted_through)
    return context_.get_tracker().add_skipped_story(registry.story.path);
  context_.report_expired_story(registry.story.path, frontier,
                                fmt::format("may have had stories that were deleted until {}", retired_through));
}

void RegistryReader::apply_record(const StoryRecord& record, Timestamp lost_through) {
  const ReadParameters& parameters = context_.get_parameters();
  const Timestamp start = parameters.start.timestamp;
  const StoryDescriptor& story = record.story;
  // The replaced range may have the tombstone of a story that the read has opened.
  const Tombstone min_tombstone{registry_->get_frontier().timestamp, /*is_exact=*/false};
  if (record.state == StoryState::kDeleted) context_.record_tombstone(story.id, {record.deleted_at});
  if (record.state == StoryState::kDeleting) context_.record_tombstone(story.id, min_tombstone);
  if (const auto last = last_stories_.find(story.path);
      last != last_stories_.end() && last->second.id != story.id && last->second.created_at < record.expired_through)
    context_.record_tombstone(last->second.id, min_tombstone);
  const Timestamp max_creation_time = record.state == StoryState::kCreating ? Timestamp::max() : story.created_at;
  if (filter_ && !filter_(story.path, story.id, max_creation_time)) return;
  // Earlier stories with this path have no record. They were deleted at or before its expired_through.
  if (start < record.expired_through && start < parameters.end)
    context_.report_expired_range(story, story.created_at, record.expired_through);
  const bool is_irrelevant = record.state == StoryState::kDeleted && record.deleted_at <= start;
  if (is_irrelevant || record.expired_through != Timestamp()) {
    std::erase_if(pending_stories_, [&](const auto& entry) {
      return entry.second.get_story_path() == story.path && (is_irrelevant || entry.first != story.id);
    });
  }
  if (is_irrelevant || known_stories_.contains(story.id)) return;
  if (record.state == StoryState::kCreating) {
    unregistered_stories_.insert(story.id);
    add_pending_story(story.id, story.path, registry_->get_frontier().timestamp);
  } else if (story.created_at < lost_through) {
    add_pending_story(story.id, story.path, story.created_at);
  }
}

void RegistryReader::advance_registry() {
  apply_entries();
  const ReadParameters& parameters = context_.get_parameters();
  const Timestamp frontier = registry_->get_frontier().timestamp;
  if (frontier > parameters.deleted_through) {
    awaits_tombstones_ = false;
    for (const StoryId story : std::exchange(deferred_stories_, {})) unrequested_stories_.push_back(story);
  }
  // Until then, a later entry may show that a story was deleted before the range.
  if (frontier > parameters.start.timestamp) request_layouts();
}

void RegistryReader::apply_entries() {
  std::vector<PageBuffer*> buffers;
  registry_->collect_buffers(buffers);
  EventBatch batch;
  interleave_events(buffers, registry_->get_frontier(), std::numeric_limits<size_t>::max(), batch);
  for (const Event& event : batch.events) {
    Result<RegistryEntry> entry = deserialize_versioned<RegistryEntry>(event.payload);
    if (!entry) {
      return context_.fail_read(make_error(ErrorCode::kDataLoss, "registry {} has an unreadable entry at {}: {}",
                                           event.story, event.timestamp, entry.error().message));
    }
    apply_entry(uncached_entries_.emplace_back(CachedChronicle::Entry{event.timestamp, std::move(*entry)}));
  }
  cache_final_entries();
}

void RegistryReader::apply_entry(const CachedChronicle::Entry& entry) {
  if (entry.content.is_deletion) context_.record_tombstone(entry.content.story, {entry.timestamp});
  if (filter_ && !filter_(entry.content.path, entry.content.story, entry.timestamp)) return;
  if (!entry.content.is_deletion) {
    add_pending_story(entry.content.story, entry.content.path, entry.timestamp);
  } else if (entry.timestamp <= context_.get_parameters().start.timestamp) {
    pending_stories_.erase(entry.content.story);
  } else if (pending_stories_.contains(entry.content.story) && !context_.is_after_follow_start(entry.timestamp)) {
    deleted_stories_.insert(entry.content.story);
    if (deferred_stories_.erase(entry.content.story) > 0) unrequested_stories_.push_back(entry.content.story);
  }
}

void RegistryReader::cache_final_entries() {
  if (has_skipped_entries_) return uncached_entries_.clear();
  const Timestamp final_through = std::min(
      {registry_->get_final_through(), context_.get_tracker().get_frozen_through(), context_.get_parameters().end});
  for (; !uncached_entries_.empty() && uncached_entries_.front().timestamp < final_through;
       uncached_entries_.pop_front()) {
    if (uncached_entries_.front().timestamp >= cache_->final_through)
      cache_->entries.push_back(std::move(uncached_entries_.front()));
  }
  cache_->final_through = std::max(cache_->final_through, final_through);
}

void RegistryReader::add_pending_story(StoryId story, const std::string& path, Timestamp created_at) {
  if (!known_stories_.insert(story).second) return;
  last_stories_[path] = {story, created_at};
  pending_stories_
      .try_emplace(story, context_.get_tracker(), path, true, StoryPosition{}, context_.get_parameters().end)
      .first->second.set_floor(created_at);
  unrequested_stories_.push_back(story);
}

void RegistryReader::request_layouts() {
  // The stories' page requests must not take all slots, since the read needs every layout for its first event.
  const ReadUsage& usage = context_.get_usage();
  for (; !unrequested_stories_.empty() && requested_stories_.size() < usage.max_request_count;
       unrequested_stories_.pop_front()) {
    if (pending_stories_.contains(unrequested_stories_.front())) request_layout(unrequested_stories_.front());
  }
}

void RegistryReader::request_layout(StoryId story) {
  const ReadParameters& parameters = context_.get_parameters();
  const auto cached = cache_->members.find(story);
  const bool is_cached = cached != cache_->members.end();
  if (is_cached && uses_old_layouts_) context_.mark_story_unconfirmed(story);
  // A deletion is final, so a late coordinator is not awaited for it.
  const bool keeps_deletion = is_cached && !cached->second.layout && is_coordinator_suspect(context_.get_session());
  if (keeps_deletion || (is_cached && (uses_old_layouts_ || cached->second.request_time >= parameters.start_time)))
    return handle_layout(story, GetStoryReply{.layout = cached->second.layout});

  Session& session = context_.get_session();
  requested_stories_.insert(story);
  ++context_.get_usage().request_count;
  const auto on_reply = scope_.bind(
      std::bind_front(&RegistryReader::handle_reply, this, story, session.get_runtime().get_monotonic_time()));
  if (!is_cached) return session.call_coordinator(GetStoryRequest{story}, parameters.timeout, on_reply);
  start_layout_refresh(session, cached->second.layout.value_or(StoryLayout{.story = {story}}), parameters.timeout,
                       on_reply);
}

void RegistryReader::handle_reply(StoryId story, MonotonicTime request_time, Result<GetStoryReply> reply) {
  if (requested_stories_.erase(story) == 0) return;
  --context_.get_usage().request_count;
  const auto cached = cache_->members.find(story);
  if (is_unanswered(reply) && cached != cache_->members.end()) {
    STORYLOG_COVER("read.old_member_layout_used");
    uses_old_layouts_ = true;
    context_.mark_story_unconfirmed(story);
    reply = GetStoryReply{.layout = cached->second.layout};
  } else if (reply && (cached == cache_->members.end() || cached->second.request_time < request_time)) {
    cache_->members[story] = {reply->layout, request_time};
  } else if (!reply && reply.error().code == ErrorCode::kNotFound) {
    cache_->members.erase(story);
  }
  handle_layout(story, std::move(reply));
}

void RegistryReader::handle_layout(StoryId story, Result<GetStoryReply> reply) {
  if (!reply && reply.error().code != ErrorCode::kNotFound) return context_.fail_read(reply.error());
  context_.schedule_update();
  if (!reply) return handle_lost_story(story, false);
  // The time of the tombstone decides whether a resumed follow skips a deleted story.
  const bool may_be_deleted = !reply->layout || context_.is_story_unconfirmed(story);
  if (awaits_tombstones_ && may_be_deleted && !deleted_stories_.contains(story)) {
    deferred_stories_.insert(story);
    return;
  }
  const auto pending = pending_stories_.extract(story);
  if (!pending) return;
  if (deleted_stories_.erase(story) > 0) reply->layout.reset();
  if (reply->layout) {
    // The coordinator may not have recorded the registration yet.
    if (!unregistered_stories_.contains(story)) reply->layout->story.created_at = pending.mapped().get_floor();
    context_.record_opened_story(reply->layout->story);
    return on_story_(std::move(*reply->layout));
  }
  const ReadParameters& parameters = context_.get_parameters();
  // "now" does not cover the stamps of a story that is being deleted, so even an empty range may omit them.
  if (parameters.start.timestamp < parameters.end || parameters.ends_at_now)
    context_.report_deleted_story(story, pending.mapped().get_story_path(), pending.mapped().get_floor());
}

// A recovery has lost the story, which therefore ended with the unknown range in which it was created.
void RegistryReader::handle_lost_story(StoryId story, bool is_layout_fresh) {
  const auto pending = pending_stories_.find(story);
  if (pending == pending_stories_.end()) return;
  TimeRange lifetime{pending->second.get_floor(), Timestamp::max()};
  for (const TimeRange& range : registry_layout_.cluster_unknown_ranges) {
    if (range.end > lifetime.start) lifetime.end = std::min(lifetime.end, range.end);
  }
  if (lifetime.end != Timestamp::max() || is_layout_fresh) {
    context_.report_lost_range(pending->second.get_story_path(), lifetime);
    pending_stories_.erase(pending);
    return context_.schedule_update();
  }
  // The registry's layout may predate the recovery.
  const auto on_layout = [this, story](Result<StoryLayout> layout) {
    if (!layout) return context_.fail_read(layout.error());
    registry_layout_ = std::move(*layout);
    handle_lost_story(story, true);
  };
  context_.get_session().fetch_story_layout(
      {.path = registry_layout_.story.path, .expected_story = registry_layout_.story.id},
      context_.get_parameters().timeout, scope_.bind(on_layout));
}

}  // namespace storylog
