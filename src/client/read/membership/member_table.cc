#include "client/read/membership/member_table.h"

#include <algorithm>

#include "client/read/membership/story_set.h"
#include "core/logging.h"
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

}  // namespace

void MemberTable::watch_path(const StoryDescriptor& deleted_story) {
  STORYLOG_CHECK(scope_ == Scope::kWatchedPaths, "{} is read with its whole chronicle", deleted_story.path);
  has_new_paths_ |= watched_stories_.try_emplace(deleted_story.path, deleted_story).second;
}

bool MemberTable::is_in_scope(const std::string& path, StoryId story, Timestamp max_creation_time) const {
  if (scope_ == Scope::kAllStories) return true;
  const auto deleted = watched_stories_.find(path);
  return deleted != watched_stories_.end() && story != deleted->second.id &&
         max_creation_time > deleted->second.created_at;
}

void MemberTable::add_story(StoryId story, const std::string& path, Timestamp created_at, bool is_registered) {
  if (!added_stories_.insert(story).second) return;
  last_stories_[path] = {story, created_at};
  const auto [entry, is_new] = pending_stories_.try_emplace(story, stories_.tracker_, path, stories_.parameters_.end);
  STORYLOG_CHECK(is_new, "story={} is pending twice", story);
  entry->second.source.set_floor(created_at);
  entry->second.is_registered = is_registered;
  queue_.push_back(story);
}

void MemberTable::resume_story(StoryId story, PendingStory& pending) {
  if (pending.state != State::kDeferred) return;
  pending.state = State::kQueued;
  queue_.push_back(story);
}

void MemberTable::apply_entry(Timestamp timestamp, const RegistryEntry& entry) {
  if (entry.is_deletion) stories_.record_tombstone(entry.story, {timestamp});
  if (!is_in_scope(entry.path, entry.story, timestamp)) return;
  if (!entry.is_deletion) return add_story(entry.story, entry.path, timestamp);
  const auto pending = pending_stories_.find(entry.story);
  if (pending == pending_stories_.end()) return;
  if (timestamp <= stories_.parameters_.start.timestamp) {
    pending_stories_.erase(pending);
  } else if (!stories_.is_after_follow_start(timestamp)) {
    pending->second.has_tombstone = true;
    resume_story(entry.story, pending->second);
  }
}

void MemberTable::apply_records(const ListStoryRecordsReply& reply, Timestamp frontier, Timestamp lost_through) {
  if (have_unrecorded_stories_ended(reply, lost_through, stories_.parameters_.start.timestamp)) {
    // The replaced range may have the tombstones of the stories without a record.
    std::set<std::string_view> paths;
    for (const StoryRecord& record : reply.records) paths.insert(record.story.path);
    std::erase_if(pending_stories_,
                  [&](const auto& entry) { return !paths.contains(entry.second.source.get_story_path()); });
  }
  for (const StoryRecord& record : reply.records) {
    is_registry_path(record.story.path) ? report_retired_stories(record, frontier, lost_through)
                                        : apply_record(record, frontier, lost_through);
  }
}

// Their records are gone, and the replaced range may have had their entries.
void MemberTable::report_retired_stories(const StoryRecord& registry, Timestamp frontier, Timestamp lost_through) {
  const ReadParameters& parameters = stories_.parameters_;
  const Timestamp retired_through = get_retired_through(registry, lost_through);
  if (std::max(parameters.start.timestamp, frontier) >= std::min(retired_through, parameters.end) ||
      scope_ == Scope::kWatchedPaths)
    return;
  if (retired_through <= parameters.origin.deleted_through)
    return stories_.tracker_.add_skipped_story(registry.story.path);
  stories_.report_expired_story(registry.story.path, frontier,
                                fmt::format("may have had stories that were deleted until {}", retired_through));
}

void MemberTable::apply_record(const StoryRecord& record, Timestamp frontier, Timestamp lost_through) {
  const ReadParameters& parameters = stories_.parameters_;
  const Timestamp start = parameters.start.timestamp;
  const StoryDescriptor& story = record.story;
  // The replaced range may have the tombstone of a story that the read has opened.
  const Tombstone min_tombstone{frontier, /*is_exact=*/false};
  if (record.state == StoryState::kDeleted) stories_.record_tombstone(story.id, {record.deleted_at});
  if (record.state == StoryState::kDeleting) stories_.record_tombstone(story.id, min_tombstone);
  if (const auto last = last_stories_.find(story.path);
      last != last_stories_.end() && last->second.id != story.id && last->second.created_at < record.expired_through)
    stories_.record_tombstone(last->second.id, min_tombstone);
  const bool is_creating = record.state == StoryState::kCreating;
  if (!is_in_scope(story.path, story.id, is_creating ? Timestamp::max() : story.created_at)) return;
  // Earlier stories with this path have no record. They were deleted at or before its expired_through.
  if (start < record.expired_through && start < parameters.end)
    stories_.report_expired_range(story, story.created_at, record.expired_through);
  const bool is_irrelevant = record.state == StoryState::kDeleted && record.deleted_at <= start;
  if (is_irrelevant || record.expired_through != Timestamp()) {
    std::erase_if(pending_stories_, [&](const auto& entry) {
      return entry.second.source.get_story_path() == story.path && (is_irrelevant || entry.first != story.id);
    });
  }
  if (is_irrelevant) return;
  if (is_creating) {
    add_story(story.id, story.path, frontier, /*is_registered=*/false);
  } else if (story.created_at < lost_through) {
    add_story(story.id, story.path, story.created_at);
  }
}

void MemberTable::advance_frontier(Timestamp frontier) {
  frontier_ = frontier;
  if (frontier <= stories_.parameters_.origin.deleted_through || !std::exchange(awaits_tombstones_, false)) return;
  for (auto& [story, pending] : pending_stories_) resume_story(story, pending);
}

std::optional<StoryId> MemberTable::start_lookup() {
  // Until then, a later entry may show that a story was deleted before the range.
  if (frontier_ <= stories_.parameters_.start.timestamp) return std::nullopt;
  while (!queue_.empty()) {
    const auto pending = pending_stories_.find(queue_.front());
    queue_.pop_front();
    if (pending == pending_stories_.end()) continue;
    STORYLOG_CHECK(pending->second.state == State::kQueued, "story={} was queued twice", pending->first);
    pending->second.state = State::kLookingUp;
    return pending->first;
  }
  return std::nullopt;
}

std::optional<StoryLayout> MemberTable::finish_lookup(StoryId story, std::optional<StoryLayout> layout) {
  const auto entry = pending_stories_.find(story);
  if (entry == pending_stories_.end()) return std::nullopt;
  STORYLOG_CHECK(entry->second.state == State::kLookingUp, "story={} has no lookup", story);
  const bool may_be_deleted = !layout || stories_.unconfirmed_stories_.contains(story);
  if (awaits_tombstones_ && may_be_deleted && !entry->second.has_tombstone) {
    entry->second.state = State::kDeferred;
    return std::nullopt;
  }
  const auto node = pending_stories_.extract(entry);
  const PendingStory& pending = node.mapped();
  if (layout && !pending.has_tombstone) {
    // The coordinator may not have recorded the registration yet.
    if (pending.is_registered) layout->story.created_at = pending.source.get_floor();
    return layout;
  }
  const ReadParameters& parameters = stories_.parameters_;
  // "now" does not cover the stamps of a story that is being deleted, so even an empty range may omit them.
  if (parameters.start.timestamp < parameters.end || parameters.ends_at_now)
    stories_.skip_deleted_member(story, pending.source.get_story_path(), pending.source.get_floor());
  return std::nullopt;
}

const VerdictTracker::Source* MemberTable::find_pending_story(StoryId story) const {
  const auto pending = pending_stories_.find(story);
  return pending == pending_stories_.end() ? nullptr : &pending->second.source;
}

void MemberTable::remove_lost_story(StoryId story) {
  STORYLOG_CHECK(pending_stories_.at(story).state == State::kLookingUp, "story={} has no lookup", story);
  pending_stories_.erase(story);
}

}  // namespace storylog
