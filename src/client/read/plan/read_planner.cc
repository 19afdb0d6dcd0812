#include "client/read/plan/read_planner.h"

#include <algorithm>
#include <set>

#include "client/read/plan/default_start.h"
#include "client/read/plan/layout_refresh.h"
#include "core/names.h"
#include "core/time_validation.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

// Bounds durations so that adding them to a time cannot overflow.
constexpr Duration kMaxDuration = std::chrono::years(101);
// Must be at least the limits of story_admin_service.cc and of the setting stories.acceptance_window.
constexpr Duration kMaxAcceptanceWindow = 1h;

Result<void> validate_duration(std::string_view name, Duration value, Duration min_value) {
  if (value >= min_value && value <= kMaxDuration) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be at least {} and at most 100 years", name, value,
                    min_value);
}

Result<void> validate_bound(std::string_view name, const TimeBound& bound) {
  if (const Now* now = std::get_if<Now>(&bound)) return validate_duration("offset", now->offset, -kMaxDuration);
  return validate_timestamp(name, std::get<Timestamp>(bound));
}

// No frontier passes the highest time, so the read of a chronicle would never start.
Result<void> validate_start(const TimeBound& start) {
  if (const Timestamp* time = std::get_if<Timestamp>(&start); time != nullptr && *time == Timestamp::max())
    return Error{ErrorCode::kInvalidArgument, "start must be below Timestamp::max()"};
  return validate_bound("start", start);
}

Result<void> validate_sources(const std::vector<std::string>& sources) {
  if (sources.empty()) return Error{ErrorCode::kInvalidArgument, "a read needs at least one story or chronicle"};
  for (const std::string& source : sources) {
    const bool is_chronicle = get_chronicle_name(source) == source;
    if (auto valid = is_chronicle ? validate_name("chronicle", source) : validate_story_path(source); !valid) {
      return valid;
    }
  }
  return {};
}

bool is_relative(const std::optional<TimeBound>& bound) { return bound && std::holds_alternative<Now>(*bound); }

// Returns whether a story that was created after `layout` was cached may have added an unknown range to it that
// overlaps the read. Such a range lies between a recovery and that creation, within one acceptance window of the
// recovery. Only a coordinator knows it: see list_unknown_ranges_before_creation.
bool may_lack_unknown_range(const StoryLayout& layout, const ReadSpecification& specification, Timestamp cursor_time,
                            Timestamp now) {
  if (!is_registry_path(layout.story.path)) return false;
  if (is_relative(specification.start) && std::get<Now>(*specification.start).offset >= 0ns) return false;
  const Timestamp start = resolve_bound(specification.start.value_or(cursor_time), now);
  const Timestamp end = is_relative(specification.end) ? Timestamp::max() : std::get<Timestamp>(specification.end);
  return std::ranges::any_of(layout.cluster_unknown_ranges, [&](const TimeRange& range) {
    // The stories of a chronicle that was created after the loss was accepted add no range.
    if (range.end < layout.story.created_at && !layout.story.may_repeat_claims) return false;
    return range.end < end && start < range.end + kMaxAcceptanceWindow;
  });
}

}  // namespace

// A start before every event is harmless, but such an end would give an empty, complete range.
Result<void> validate_end_bound(std::string_view name, const TimeBound& end) {
  if (auto valid = validate_bound(name, end); !valid) return valid;
  const Timestamp* time = std::get_if<Timestamp>(&end);
  if (time == nullptr || *time == Timestamp() || *time >= Timestamp(100ms)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={} precedes every event: an integer time is in nanoseconds, so it means {}", name,
                    get_nanoseconds(*time), *time);
}

Result<void> validate_specification(const ReadSpecification& specification) {
  const ReadParameters& parameters = specification.parameters;
  if (!specification.selection) return specification.selection.error();
  if (specification.start && specification.cursor) {
    return Error{ErrorCode::kInvalidArgument, "start and cursor exclude each other"};
  }
  if (parameters.page_bytes == 0 || parameters.page_bytes > kMaxPageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "page_bytes={} must be between 1 and {}", parameters.page_bytes,
                      kMaxPageBytes);
  }
  for (const Result<void>& valid :
       {specification.pinned_story ? Result<void>() : validate_sources(specification.sources),
        validate_start(specification.start.value_or(Timestamp())), validate_end_bound("end", specification.end),
        validate_field_paths(specification.fields), validate_duration("wait", specification.wait.value_or(0ns), 0ns),
        validate_duration("timeout", parameters.timeout, 1ms), validate_filter(parameters.filter)}) {
    if (!valid) return valid;
  }
  return {};
}

// The error of a deleted path has the later ranges in which a recovery may have lost another story with that path.
// Returns kDataLoss if the read overlaps one of them, and otherwise `error` without them.
Error check_lost_successor(Error error, const ReadSpecification& specification, Timestamp cursor_time, Timestamp now) {
  const std::vector<LostRange> ranges = std::exchange(error.lost_ranges, {});
  if (!specification.start && !specification.cursor) return error;
  const Timestamp start = resolve_bound(specification.start.value_or(cursor_time), now);
  for (const LostRange& range : ranges) {
    if (std::max(start, range.start) < std::min(resolve_bound(specification.end, now), range.end))
      return make_lost_range_error({range.start, range.end}, range.story);
  }
  return error;
}

std::vector<std::string> list_distinct_paths(const std::vector<std::string>& sources) {
  const std::set<std::string, std::less<>> distinct_sources(sources.begin(), sources.end());
  std::vector<std::string> paths;
  for (const std::string& source : distinct_sources) {
    const std::string_view chronicle = get_chronicle_name(source);
    if (chronicle == source || !distinct_sources.contains(chronicle)) paths.push_back(get_source_path(source));
  }
  return paths;
}

Timestamp resolve_bound(const TimeBound& bound, Timestamp now) {
  return is_relative(bound) ? std::max(now + std::get<Now>(bound).offset, Timestamp()) : std::get<Timestamp>(bound);
}

std::string get_source_path(const std::string& source) {
  return get_chronicle_name(source) == source ? source + '/' : source;
}

ReadPlanner::ReadPlanner(Session& session, const ReadSpecification& specification, Callback<ReadPlan> callback)
    : session_(session),
      specification_(specification),
      callback_(std::move(callback)),
      plan_{.parameters = specification.parameters} {
  session_.get_runtime().post_task(scope_.bind([this] { start_planning(); }));
}

void ReadPlanner::start_planning() {
  if (const Result<void> valid = validate_specification(specification_); !valid) return finish_planning(valid);
  plan_.parameters.selection = *specification_.selection;
  if (specification_.cursor) {
    Result<ReadPosition> position = decode_cursor(*specification_.cursor);
    if (!position) return finish_planning(position.error());
    plan_.parameters.start = std::move(*position);
    if (!plan_.parameters.follow_history->default_start_time)
      plan_.parameters.origin = decode_follow_origin(*specification_.cursor);
  }
  if (specification_.wait) {
    plan_.parameters.wait_deadline = session_.get_runtime().get_monotonic_time() + *specification_.wait;
  }
  plan_.parameters.start_time = session_.get_runtime().get_monotonic_time();
  queued_paths_ = list_distinct_paths(specification_.sources);
  unresolved_path_count_ = queued_paths_.size();
  for (size_t count = 0; count < ReadUsage::kMaxRequestCount && !queued_paths_.empty(); ++count) resolve_next_path();
}

void ReadPlanner::resolve_next_path() {
  resolve_path(queued_paths_.back());
  queued_paths_.pop_back();
}

void ReadPlanner::resolve_path(const std::string& path) {
  const ResolveStoryRequest request{.path = path, .expected_story = specification_.pinned_story};
  const auto on_layout = scope_.bind(std::bind_front(&ReadPlanner::check_deleted_source, this, path));
  if (specification_.pinned_layout)
    return post_result(session_.get_runtime(), on_layout, *specification_.pinned_layout);
  // A registry is never deleted, so its cached layout suffices while no coordinator answers.
  if (specification_.requires_fresh_layouts && !(is_registry_path(path) && is_coordinator_suspect(session_)))
    return session_.fetch_story_layout(request, plan_.parameters.timeout, on_layout);
  session_.resolve_story(request, plan_.parameters.timeout, on_layout);
}

void ReadPlanner::check_deleted_source(const std::string& path, Result<StoryLayout> layout) {
  if (!layout && layout.error().code == ErrorCode::kExpired) {
    // A read that skips the path learns of the loss from the registry, and a running follow from its story's id.
    if (plan_.parameters.skips_expired || specification_.is_after_restore) {
      layout = Error{ErrorCode::kExpired, layout.error().message};
    } else {
      // A new session may not know the cluster time. It only selects one of two errors here.
      const Timestamp now = std::max(session_.estimate_cluster_time(), session_.get_runtime().get_wall_time());
      layout = check_lost_successor(layout.error(), specification_, plan_.parameters.start.timestamp, now);
    }
  }
  if (layout || !specification_.is_after_restore) return handle_layout(path, std::move(layout));
  const std::map<std::string, StoryId>& followed = plan_.parameters.follow_history->named_stories;
  if (!followed.contains(path)) return handle_layout(path, std::move(layout));
  const bool was_skipped = !followed.at(path);
  if (was_skipped && layout.error().code == ErrorCode::kNotFound)
    return handle_layout(path, make_error(ErrorCode::kExpired, "{} was deleted", path));
  if (was_skipped || layout.error().code != ErrorCode::kExpired) return handle_layout(path, std::move(layout));
  // The id of a deleted story stays known, so only a lost one is kNotFound.
  session_.call_coordinator(GetStoryRequest{followed.at(path)}, plan_.parameters.timeout,
                            scope_.bind([this, path, error = layout.error()](const Result<GetStoryReply>& reply) {
                              handle_layout(path, reply ? error : reply.error());
                            }));
}

void ReadPlanner::handle_lost_source(const std::string& path) {
  constexpr Duration kRetryInterval = 500ms;
  const ReadParameters& parameters = plan_.parameters;
  if (parameters.skips_lost && session_.get_time_until(parameters.start_time + parameters.timeout) > 0ns) {
    session_.schedule_task(kRetryInterval, scope_.bind([this, path] { resolve_path(path); }));
    return;
  }
  const std::string source(is_registry_path(path) ? get_chronicle_name(path) : path);
  Error error = make_error(ErrorCode::kDataLoss, "{} was lost in a restore, and has not been created again", source);
  const Timestamp now = session_.estimate_cluster_time();
  error.lost_ranges.push_back({source, std::min(parameters.start.timestamp, now), now});
  finish_planning(error);
}

void ReadPlanner::handle_layout(const std::string& path, Result<StoryLayout> layout) {
  if (!layout && (layout.error().code == ErrorCode::kExpired || layout.error().code == ErrorCode::kNotFound))
    session_.invalidate_story(path, specification_.pinned_story);
  if (layout) {
    if (specification_.pinned_story) {
      layout->expired_through = {};
      plan_.parameters.ignores_retention = true;
      layout->unknown_ranges.clear();
    }
    const bool is_chronicle = layout->story.path.ends_with('/') && !specification_.pinned_story;
    (is_chronicle ? plan_.registries : plan_.stories).push_back(std::move(*layout));
  } else if (layout.error().code == ErrorCode::kExpired && plan_.parameters.skips_expired) {
    plan_.deleted_paths.push_back(path);
  } else if (layout.error().code == ErrorCode::kNotFound && specification_.is_after_restore) {
    return handle_lost_source(path);
  } else {
    return finish_planning(layout.error());
  }
  if (!queued_paths_.empty()) resolve_next_path();
  if (--unresolved_path_count_ > 0) return;
  if (plan_.stories.empty() && plan_.registries.empty()) return plan_empty_read();
  if (specification_.pinned_story) next_refresh_index_ = plan_.stories.size();
  refresh_layouts();
  resolve_now();
}

void ReadPlanner::plan_empty_read() {
  const std::string& path = plan_.deleted_paths.front();
  if (specification_.is_after_restore)  // The read is a follow, and the chronicle may be lost.
    return finish_planning(make_error(ErrorCode::kExpired, "{} was deleted", path));
  // The reply has the cluster time.
  const ResolveStoryRequest request{.path = get_source_path(std::string(get_chronicle_name(path)))};
  session_.fetch_story_layout(
      request, plan_.parameters.timeout, scope_.bind([this, path](const Result<StoryLayout>& registry) {
        if (!registry) return finish_planning(registry.error());
        const Timestamp now = session_.estimate_cluster_time();
        const Result<void> valid = set_range(now);
        const bool has_ended = !valid || plan_.parameters.end <= now;
        finish_planning(has_ended ? valid : make_error(ErrorCode::kExpired, "{} was deleted", path));
      }));
}

StoryLayout& ReadPlanner::get_layout(size_t index) {
  return index < plan_.stories.size() ? plan_.stories[index] : plan_.registries[index - plan_.stories.size()];
}

void ReadPlanner::refresh_layouts() {
  const size_t layout_count = plan_.stories.size() + plan_.registries.size();
  while (next_refresh_index_ < layout_count && refresh_count_ < ReadUsage::kMaxRequestCount) {
    const size_t index = next_refresh_index_++;
    ++refresh_count_;
    const StoryLayout& layout = get_layout(index);
    if (!may_lack_unknown_range(layout, specification_, plan_.parameters.start.timestamp,
                                session_.estimate_cluster_time())) {
      start_layout_refresh(session_, layout, plan_.parameters.timeout,
                           refresh_scope_.bind(std::bind_front(&ReadPlanner::handle_refresh, this, index)));
      continue;
    }
    session_.call_coordinator(GetStoryRequest{layout.story.id}, plan_.parameters.timeout,
                              refresh_scope_.bind([this, index](const Result<GetStoryReply>& reply) {
                                if (reply || reply.error().code == ErrorCode::kNotFound)
                                  return handle_refresh(index, reply);
                                finish_planning(reply.error());
                              }));
  }
}

void ReadPlanner::handle_refresh(size_t index, const Result<GetStoryReply>& reply) {
  if (is_unanswered(reply)) return cancel_refresh();
  --refresh_count_;
  // A read of an empty range may send no other request that checks the token.
  if (!reply &&
      (reply.error().code == ErrorCode::kUnauthenticated || reply.error().code == ErrorCode::kPermissionDenied))
    return finish_planning(reply.error());
  StoryLayout& layout = get_layout(index);
  // A recovery has lost the story. A follow learns that from its keepers, but a replay may need none.
  const bool is_lost = !reply && reply.error().code == ErrorCode::kNotFound && specification_.wait;
  if (is_lost || (reply && !reply->layout)) {
    session_.invalidate_story(layout.story.path, layout.story.id);
    if (is_lost && specification_.requires_fresh_layouts) return finish_planning(reply.error());
    // The caller then resolves the path again.
    return finish_planning(make_error(ErrorCode::kExpired, "{} was deleted", layout.story.path));
  }
  if (reply) layout = session_.cache_layout(reply->layout->story.path, *reply->layout);
  refresh_layouts();
  finish_if_resolved();
}

void ReadPlanner::cancel_refresh() {
  for (const StoryLayout& registry : plan_.registries) {
    if (may_lack_unknown_range(registry, specification_, plan_.parameters.start.timestamp,
                               session_.estimate_cluster_time())) {
      return finish_planning(make_error(ErrorCode::kUnavailable,
                                        "no coordinator answers to confirm the lost ranges of {} after a restore",
                                        get_chronicle_name(registry.story.path)));
    }
  }
  refresh_scope_.cancel_callbacks();
  refresh_count_ = 0;
  finish_if_resolved();
}

void ReadPlanner::resolve_now() {
  if (!is_relative(specification_.start) && !is_relative(specification_.end)) {
    now_ = Timestamp();
    return finish_if_resolved();
  }
  now_resolver_ = std::make_unique<NowResolver>(
      session_, plan_.stories, plan_.registries, plan_.parameters.timeout, [this](const Result<Timestamp>& now) {
        if (!now) return finish_planning(now.error());
        session_.raise_min_timestamp(*now);
        plan_.parameters.barrier_indexes = now_resolver_->get_barrier_indexes();
        const bool returns_few_events =
            plan_.parameters.selection.mode != SelectionMode::kAll || plan_.parameters.summary;
        if (returns_few_events && specification_.wait > 0ns) now_resolver_->request_closes();
        now_ = *now;
        finish_if_resolved();
      });
}

void ReadPlanner::finish_if_resolved() {
  if (!now_ || refresh_count_ > 0) return;
  // A late layout or a late `now` must not use up the time that the range has to close.
  if (specification_.wait)
    plan_.parameters.wait_deadline = session_.get_runtime().get_monotonic_time() + *specification_.wait;
  finish_planning(set_range(*now_));
}

Result<void> ReadPlanner::set_range(Timestamp now) {
  Timestamp& start = plan_.parameters.start.timestamp;
  Timestamp& end = plan_.parameters.end;
  end = resolve_bound(specification_.end, now);
  if (specification_.cursor) return {};
  start =
      specification_.start ? resolve_bound(*specification_.start, now) : std::min(get_oldest_retained_time(end), end);
  plan_.parameters.starts_at_retained_times = !specification_.start && start < end;
  if (plan_.parameters.starts_at_retained_times && !specification_.wait) {
    FollowHistory& history = *plan_.parameters.follow_history;
    history = {.default_start_time = plan_.parameters.start_time, .named_stories = std::move(history.named_stories)};
  }
  // The caller's clock may be ahead of the cluster's, so a start after "now" selects an empty range.
  plan_.parameters.ends_at_now = is_relative(specification_.end) && end == now;
  if (plan_.parameters.ends_at_now) end = std::max(start, end);
  if (start > end) return make_error(ErrorCode::kInvalidArgument, "start={} is after end={}", start, end);
  return {};
}

Timestamp ReadPlanner::get_oldest_retained_time(Timestamp end) const {
  Timestamp oldest_retained = Timestamp::max();
  for (const auto* layouts : {&plan_.stories, &plan_.registries}) {
    for (const StoryLayout& layout : *layouts) {
      oldest_retained = std::min(
          oldest_retained, select_default_start(layout.story, layout.expired_through, layout.unknown_ranges, end));
    }
  }
  return oldest_retained;
}

void ReadPlanner::finish_planning(const Result<void>& result) {
  scope_.cancel_callbacks();
  refresh_scope_.cancel_callbacks();
  std::exchange(callback_, nullptr)(result ? Result<ReadPlan>(std::move(plan_)) : Result<ReadPlan>(result.error()));
}

}  // namespace storylog
