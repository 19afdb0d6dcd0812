#include "client/read/membership/story_set.h"

#include <algorithm>

#include "core/logging.h"
#include "core/names.h"

namespace storylog {
namespace {

bool is_source(StoryRole role) { return role == StoryRole::kNamed || role == StoryRole::kRecreated; }

Error make_deletion_error(const std::string& path) { return make_error(ErrorCode::kExpired, "{} was deleted", path); }

}  // namespace

StorySet::UncheckedRange::UncheckedRange(VerdictTracker& tracker, ExpiredRange expired_range)
    : range(std::move(expired_range)),
      source(tracker, range.layout.story.path, /*is_registry=*/true, StoryPosition{}, Timestamp::max()) {
  source.set_floor(range.start.timestamp);
}

StorySet::StorySet(const ReadParameters& parameters, VerdictTracker& tracker, std::function<Timestamp()> get_start_time,
                   std::function<void(Error)> on_failure)
    : parameters_(parameters),
      tracker_(tracker),
      get_start_time_(std::move(get_start_time)),
      on_failure_(std::move(on_failure)),
      history_(parameters.follow_history ? *parameters.follow_history : replay_history_) {}

MemberTable& StorySet::add_chronicle(const StoryLayout& registry) {
  const auto [entry, is_new] = chronicles_.try_emplace(registry.story.path, *this, MemberTable::Scope::kAllStories);
  STORYLOG_CHECK(is_new, "{} is read twice", registry.story.path);
  ++planned_source_count_;
  ++live_source_count_;
  history_.running_time_end = std::min(history_.running_time_end, registry.running_time_end);
  return entry->second;
}

void StorySet::skip_deleted_path(const std::string& path) {
  STORYLOG_CHECK(parameters_.skips_expired, "the read cannot skip {}", path);
  ++planned_source_count_;
  tracker_.add_skipped_story(path);
  history_.named_stories[path] = {};
  watch_path({.path = path});
}

void StorySet::watch_path(const StoryDescriptor& deleted_story) {
  const auto [entry, is_new] = chronicles_.try_emplace(fmt::format("{}/", get_chronicle_name(deleted_story.path)),
                                                       *this, MemberTable::Scope::kWatchedPaths);
  entry->second.watch_path(deleted_story);
  if (is_new) watched_registries_.emplace_back(entry->first, &entry->second);
}

std::vector<std::pair<std::string, MemberTable*>> StorySet::take_watched_registries() {
  return std::exchange(watched_registries_, {});
}

StoryPosition StorySet::open_story(const StoryLayout& layout, StoryRole role) {
  const StoryDescriptor& story = layout.story;
  STORYLOG_CHECK(role != StoryRole::kRegistry);
  const bool is_new = open_stories_.try_emplace(story.id, OpenStory{role}).second;
  STORYLOG_CHECK(is_new, "story={} with path {} is opened twice", story.id, story.path);
  if (role == StoryRole::kNamed) ++planned_source_count_;
  if (is_source(role)) {
    ++live_source_count_;
    history_.named_stories[story.path] = story.id;
  }
  history_.running_time_end = std::min(history_.running_time_end, layout.running_time_end);

  StoryPosition start = get_story_position(parameters_.start, story.path);
  // The registry lists an earlier story with the same path separately.
  if (role != StoryRole::kNamed) {
    start = std::max(start, {story.created_at, {}});
    if (parameters_.starts_at_retained_times) history_.first_creation_times.try_emplace(story.path, story.created_at);
  }
  if (start.timestamp < layout.expired_through && needs_expiry_check(layout, role)) {
    unchecked_ranges_.try_emplace(story.id, tracker_, ExpiredRange{layout, start});
    queued_checks_.push_back(story.id);
  } else if (start.timestamp < layout.expired_through) {
    report_expiry(story, role, layout.expired_through);
  }
  start = std::max(start, {layout.expired_through, {}});
  if (history_.default_start_time) history_.first_start_times.try_emplace(story.path, start.timestamp);
  return start;
}

void StorySet::close_story(StoryId story) {
  const size_t closed_count = open_stories_.erase(story);
  STORYLOG_CHECK(closed_count == 1, "story={} is not open", story);
}

bool StorySet::needs_expiry_check(const StoryLayout& layout, StoryRole role) const {
  const FollowOrigin& origin = parameters_.origin;
  if (parameters_.skips_expired || origin.running_time_end == Timestamp()) return false;
  // Only the registry knows when the predecessor of a newer story was deleted.
  if (role == StoryRole::kNamed && layout.story.created_at > origin.deleted_through) return false;
  return layout.expired_through > layout.story.created_at;
}

std::optional<ExpiredRange> StorySet::start_expiry_check() {
  if (queued_checks_.empty()) return std::nullopt;
  const StoryId story = queued_checks_.front();
  queued_checks_.pop_front();
  return unchecked_ranges_.at(story).range;
}

void StorySet::finish_expiry_check(StoryId story, bool may_have_missed_event) {
  const auto unchecked = unchecked_ranges_.extract(story);
  STORYLOG_CHECK(!unchecked.empty(), "story={} has no unchecked range", story);
  const StoryLayout& layout = unchecked.mapped().range.layout;
  tracker_.add_skipped_story(layout.story.path);
  if (may_have_missed_event)
    on_failure_(make_expiry_error(layout.story.path, fmt::format("has expired below {}", layout.expired_through)));
}

void StorySet::report_expiry(const StoryDescriptor& story, StoryRole role, Timestamp expired_through) {
  // A named story stands for all earlier ones with its path, which are older than the read.
  report_expired_range(story, role == StoryRole::kNamed ? Timestamp() : story.created_at, expired_through);
}

void StorySet::report_expired_range(const StoryDescriptor& story, Timestamp created_at, Timestamp expired_through) {
  // Such a range has only earlier stories with this path, which were deleted at or before `expired_through`.
  if (expired_through <= std::min(story.created_at, parameters_.origin.deleted_through))
    return tracker_.add_skipped_story(story.path);
  report_expired_story(story.path, created_at, fmt::format("has expired below {}", expired_through));
}

void StorySet::report_expired_story(const std::string& path, Timestamp created_at, std::string_view cause) {
  tracker_.add_skipped_story(path);
  // The default start omits only the oldest events of a path.
  const auto is_below = [&](const std::map<std::string, Timestamp>& times, Timestamp limit) {
    const auto entry = times.find(path);
    return entry != times.end() && entry->second < limit;
  };
  const bool has_read_path = is_below(history_.first_creation_times, created_at) ||
                             is_below(history_.first_start_times, parameters_.start.timestamp);
  // A follow lists no stories, so it must not silently miss the events of one that was created while it lagged.
  const bool is_default_start =
      parameters_.starts_at_retained_times && !has_read_path && !is_after_follow_start(created_at);
  if (!parameters_.skips_expired && !is_default_start) on_failure_(make_expiry_error(path, cause));
}

void StorySet::skip_deleted_member(StoryId story, const std::string& path, Timestamp created_at) {
  const Tombstone* tombstone = find_tombstone(story);
  if (tombstone != nullptr && tombstone->is_exact && tombstone->timestamp <= parameters_.origin.deleted_through)
    return tracker_.add_skipped_story(path);
  report_expired_story(path, created_at, "was deleted");
}

void StorySet::report_discarded_events(const std::string& path) {
  report_expired_story(path, Timestamp::max(), "was deleted");
}

bool StorySet::try_discard_story(const StoryDescriptor& story, Timestamp deletion_time) {
  if (!unconfirmed_stories_.contains(story.id) || is_after_follow_start(deletion_time)) return false;
  report_expired_story(story.path, story.created_at, "was deleted");
  return true;
}

bool StorySet::report_deletion(const StoryDescriptor& story, Timestamp deletion_time, Timestamp now,
                               bool was_restored) {
  OpenStory& open = open_stories_.at(story.id);
  if (open.state == State::kDeleted) return true;
  tracker_.add_skipped_story(story.path);
  if (!parameters_.skips_expired || (is_source(open.role) && !remove_source(story, deletion_time, now, was_restored))) {
    on_failure_(make_deletion_error(story.path));
    return false;
  }
  open.state = State::kDeleted;
  return true;
}

// Returns whether the read can continue without `story`.
bool StorySet::remove_source(const StoryDescriptor& story, Timestamp deletion_time, Timestamp now, bool was_restored) {
  STORYLOG_CHECK(live_source_count_ > 0, "{} is no source", story.path);
  // A lagging follow may have yet to find the new story of another path.
  const bool may_find_source = is_follow() && planned_source_count_ > 1;
  if (live_source_count_ == 1 && parameters_.end > now && !may_find_source) return false;
  --live_source_count_;
  last_deleted_path_ = story.path;
  last_removal_time_ = now;
  if (StoryId& named = history_.named_stories.at(story.path); named == story.id && !was_restored) named = {};
  if (deletion_time < parameters_.end) watch_path(story);
  return true;
}

void StorySet::check_remaining_sources() {
  if (live_source_count_ == 0 && is_follow() && tracker_.get_frontier().timestamp > last_removal_time_)
    on_failure_(make_deletion_error(last_deleted_path_));
}

void StorySet::record_tombstone(StoryId story, Tombstone tombstone) {
  if (tombstone.timestamp < parameters_.end && tombstones_.try_emplace(story, tombstone).second)
    ended_stories_.push_back(story);
}

const Tombstone* StorySet::find_tombstone(StoryId story) const {
  const auto entry = tombstones_.find(story);
  return entry == tombstones_.end() ? nullptr : &entry->second;
}

}  // namespace storylog
