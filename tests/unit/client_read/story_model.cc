#include "unit/client_read/story_model.h"

#include <algorithm>

#include "core/names.h"
#include "core/serialization.h"

namespace storylog {
namespace {

std::string get_registry_path(const std::string& path) { return std::string(get_chronicle_name(path)) + '/'; }

LogIndex get_index(Timestamp time) { return get_nanoseconds(time); }

Rejection make_not_open_rejection() { return {RejectionReason::kShardNotOpen, "the shard is not open"}; }

// Returns the position after the page.
template <typename Request>
StoryPosition select_page(const std::map<ModelEvent, Timestamp>& events, const Request& request, Timestamp end,
                          Timestamp view_time, std::string& records) {
  for (auto entry = events.lower_bound({request.position.timestamp}); entry != events.end(); ++entry) {
    const auto& [event, committed_at] = *entry;
    const EventView view{event.timestamp, event.operation_id, event.kind, "", event.payload};
    if (event.timestamp >= end) break;
    if (committed_at >= view_time || is_before(view, request.position)) continue;
    if (records.size() >= request.max_bytes) return get_position_before(view);
    if (matches_filter(request.filter, event.kind, "")) append_event_record(records, view);
  }
  return std::max(request.position, {end, {}});
}

// Like a keeper, omits the events that a kLast selection would not return for the range up to `end`.
ReadShardRequest skip_to_last_events(const std::map<ModelEvent, Timestamp>& events, ReadShardRequest request,
                                     Timestamp end, Timestamp view_time) {
  if (request.selection.mode != SelectionMode::kLast || !is_empty_filter(request.filter)) return request;
  uint64_t event_count = 0;
  for (auto entry = std::reverse_iterator(events.lower_bound({end})); entry != events.rend(); ++entry) {
    if (entry->second < view_time && ++event_count == request.selection.last_count)
      request.position = std::max(request.position, {entry->first.timestamp, {}});
  }
  return request;
}

}  // namespace

Timestamp StoryModel::Shard::get_highest_timestamp(Timestamp view_time) const {
  const auto last =
      std::find_if(events.rbegin(), events.rend(), [&](const auto& entry) { return entry.second < view_time; });
  return last == events.rend() ? inherited_highest : std::max(inherited_highest, last->first.timestamp);
}

ShardDescriptor StoryModel::add_shard(Shard shard) {
  const ShardId id{++last_id_};
  shard.partition = PartitionId{simulator_.get_random().draw_integer(1, kPartitionCount)};
  return {.id = id, .partition = shards_.emplace(id, std::move(shard)).first->second.partition};
}

void StoryModel::add_story(const std::string& path) {
  const StoryId id{++last_id_};
  story_ids_[path] = id;
  stories_[id].layout = {.story = {id, path, kWindow, simulator_.get_time()},
                         .shards = {add_shard({.story = id, .opened_at = simulator_.get_time()})}};
}

void StoryModel::register_story(const Story& story) {
  const StoryDescriptor& descriptor = story.layout.story;
  append_event(get_registry_path(descriptor.path), "",
               serialize_versioned(RegistryEntry{descriptor.id, descriptor.path, kWindow, story.is_deleted}));
}

void StoryModel::create_story(const std::string& path) {
  if (!story_ids_.contains(get_registry_path(path))) add_story(get_registry_path(path));
  add_story(path);
  register_story(get_story(path));
}

void StoryModel::delete_story(const std::string& path) {
  Story& story = get_story(path);
  replace_shards(path, 0, story.layout.shards.size(), 0);
  story.is_deleted = true;
  register_story(story);
}

Timestamp StoryModel::append_event(const std::string& path, const std::string& kind, const std::string& payload,
                                   std::optional<Timestamp> timestamp) {
  const Timestamp now = simulator_.get_time();
  Story& story = get_story(path);
  Shard& shard = shards_.at(simulator_.get_random().draw_element(story.layout.shards).id);
  const ModelEvent event{std::max({timestamp.value_or(now), now - kWindow, story.layout.story.created_at}), path,
                         fmt::format("{}-{}", simulator_.get_random().draw_integer(0, 9), ++last_id_), kind, payload};
  if (shard.opened_at <= now) story.events[event] = shard.events[event] = now;
  return event.timestamp;
}

void StoryModel::replace_shards(const std::string& path, size_t first_index, size_t source_count,
                                size_t successor_count, Duration open_delay) {
  const Timestamp now = simulator_.get_time();
  StoryLayout& layout = get_story(path).layout;
  const auto first = layout.shards.begin() + static_cast<ptrdiff_t>(first_index);
  const auto last = first + static_cast<ptrdiff_t>(source_count);
  if (std::any_of(first, last, [&](const auto& source) { return shards_.at(source.id).opened_at > now; })) return;

  Shard successor{.story = layout.story.id, .opened_at = now + open_delay};
  for (auto source = first; source != last; ++source) {
    const Timestamp highest_timestamp = shards_.at(source->id).get_highest_timestamp(Timestamp::max());
    successor.predecessors.push_back({*source, highest_timestamp});
    successor.inherited_highest = std::max(successor.inherited_highest, highest_timestamp);
  }
  ShardEnd end{.handoff_time = now - kWindow};
  while (end.successors.size() < successor_count) end.successors.push_back(add_shard(successor));
  for (auto source = first; source != last; ++source) {
    shards_.at(source->id).ended_at = now;
    shards_.at(source->id).end = end;
  }
  layout.shards.insert(layout.shards.erase(first, last), end.successors.begin(), end.successors.end());
}

void StoryModel::trim_story(const std::string& path, double probability) {
  Story& story = get_story(path);
  story.published_through = simulator_.get_time() - kWindow;
  for (auto& [id, shard] : shards_) {
    if (shard.story != story.layout.story.id || !simulator_.get_random().draw_bool(probability)) continue;
    const Timestamp trim_point = std::min(story.published_through, shard.get_highest_timestamp(Timestamp::max()) + 1ns);
    shard.trimmed_through = trim_point;
    std::erase_if(shard.predecessors,
                  [&](const auto& predecessor) { return predecessor.highest_timestamp < trim_point; });
  }
}

void StoryModel::expire_story(const std::string& path, Timestamp expired_through) {
  get_story(path).layout.expired_through = expired_through;
}

void StoryModel::remove_ended_shards() {
  std::erase_if(shards_, [](const auto& entry) { return entry.second.ended_at != Timestamp::max(); });
}

const StoryLayout* StoryModel::find_layout(const std::string& path) const {
  return story_ids_.contains(path) ? find_layout(story_ids_.at(path)) : nullptr;
}

const StoryLayout* StoryModel::find_layout(StoryId story) const {
  return stories_.at(story).is_deleted ? nullptr : &stories_.at(story).layout;
}

std::vector<ModelEvent> StoryModel::list_events(const std::string& prefix, Timestamp start, Timestamp end,
                                                const EventFilter& filter) const {
  std::vector<ModelEvent> events;
  for (const auto& [id, story] : stories_) {
    const std::string& path = story.layout.story.path;
    if (!path.starts_with(prefix) || path.ends_with('/') || story.is_deleted) continue;
    for (const auto& [event, committed_at] : story.events) {
      if (event.timestamp >= start && event.timestamp < end && matches_filter(filter, event.kind, "")) {
        events.push_back(event);
      }
    }
  }
  std::ranges::sort(events);
  return events;
}

ReadShardReply StoryModel::read_shard(const ReadShardRequest& request, Timestamp view_time,
                                      std::string& records) const {
  const auto entry = shards_.find(request.shard);
  if (entry == shards_.end() || entry->second.opened_at > view_time) return {.rejection = make_not_open_rejection()};
  const Shard& shard = entry->second;
  ReadShardReply reply{.trimmed_through = shard.trimmed_through, .closed_through = view_time - kWindow};
  reply.applied_index = get_index(view_time);
  reply.open_duration = kWindow;
  reply.highest_timestamp = shard.get_highest_timestamp(view_time);
  if (request.position.timestamp < shard.trimmed_through) return reply;
  if (shard.ended_at < view_time) {
    reply.closed_through = Timestamp::max();
    reply.shard_end = shard.end;
  }
  for (const ShardPredecessor& predecessor : shard.predecessors) {
    if (predecessor.highest_timestamp >= request.position.timestamp) reply.predecessors.push_back(predecessor);
  }
  const Timestamp end = request.includes_provisional ? request.end : std::min(request.end, reply.closed_through);
  reply.next_position =
      select_page(shard.events, skip_to_last_events(shard.events, request, end, view_time), end, view_time, records);
  return reply;
}

Result<ReadTierReply> StoryModel::read_tier(const ReadTierRequest& request, std::string& records) const {
  const Story& story = stories_.at(request.story);
  if (story.is_deleted || request.position.timestamp < story.layout.expired_through) {
    return Error{ErrorCode::kExpired, "the position has expired"};
  }
  if (request.tier && request.position.timestamp >= story.published_through) {
    return Error{ErrorCode::kNotFound, "the tier does not hold the position"};
  }
  const Timestamp end = std::min(request.end, story.published_through);
  return ReadTierReply{.next_position = select_page(story.events, request, end, Timestamp::max(), records)};
}

ResolveNowReply StoryModel::resolve_now(ShardId shard_id) const {
  const Timestamp now = simulator_.get_time();
  const auto entry = shards_.find(shard_id);
  if (entry == shards_.end() || entry->second.opened_at > now) return {.rejection = make_not_open_rejection()};
  if (entry->second.ended_at < now) {
    return {.rejection = Rejection{.reason = RejectionReason::kShardEnded, .shard_end = entry->second.end}};
  }
  return {.now = now, .cluster_time = now, .index = get_index(now)};
}

}  // namespace storylog
