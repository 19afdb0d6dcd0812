#include "client/read/scan/reused_id_detector.h"

#include <algorithm>

#include "core/format.h"
#include "core/hash.h"
#include "core/operation_id.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kMaxIdCount = 400'000;
constexpr Duration kClockMargin = 250ms;

// A caller can choose an id of the generated form with any time, so the result is clamped to prevent overflows.
std::optional<Timestamp> parse_id_time(const Event& event) {
  const std::optional<GeneratedId> id = parse_generated_id(event.operation_id);
  if (!id) return std::nullopt;
  return std::clamp(id->time, Timestamp(), Timestamp(Duration::max() / 2));
}

}  // namespace

void UnrememberedEvents::add_event(const Event& event) {
  range = {std::min(range.start, event.timestamp), event.timestamp + 1ns};
  if (const std::optional<Timestamp> id_time = parse_id_time(event))
    max_id_lead = std::max(max_id_lead.value_or(Duration::min()), *id_time - event.timestamp);
}

Timestamp UnrememberedEvents::compute_min_original_time(const Event& event) const {
  const std::optional<Timestamp> id_time = parse_id_time(event);
  if (!id_time) return range.start;
  if (!max_id_lead || *id_time - *max_id_lead >= range.end) return Timestamp::max();
  return std::max(range.start, *id_time - *max_id_lead);
}

Duration compute_min_reuse_distance(const StoryDescriptor& story, Duration retention) {
  if (retention == Duration::max()) return retention;
  const Duration min_lifetime =
      std::max(retention, story.acceptance_window + kMinRetention / 2);  // See apply_retention.
  return min_lifetime - kClockMargin - story.acceptance_window;
}

Timestamp compute_min_new_timestamp(const StoryDescriptor& story, Timestamp cluster_time) {
  // A supplied timestamp may precede its append by the acceptance window.
  return cluster_time - story.acceptance_window - kClockMargin;
}

Error make_reused_id_error(const Event& event) {
  return make_error(ErrorCode::kExpired,
                    "an event of story {} has expired during the replay, and its operation_id={:?} was used again; "
                    "repeat the replay, or use a later start",
                    event.story, event.operation_id);
}

void ReusedIdDetector::add_story(const StoryLayout& layout, Timestamp cluster_time) {
  Story story;
  if (const Timestamp open_from = compute_min_new_timestamp(layout.story, cluster_time); open_from < end_)
    story.open_from = open_from;
  const std::optional<Duration> retention = layout.may_be_outdated ? kMinRetention : layout.retention;
  if (retention) story.min_distance = compute_min_reuse_distance(layout.story, *retention);
  if (!retention && !story.open_from) return;
  story.layout = std::make_shared<const StoryLayout>(layout);
  stories_.try_emplace(layout.story.path, std::move(story));
}

Result<std::vector<ReuseCandidates>> ReusedIdDetector::check_events(std::span<const Event> events) {
  std::vector<ReuseCandidates> candidates;
  if (stories_.empty()) return candidates;
  std::map<std::string_view, size_t> candidate_indexes;  // By path.
  for (const Event& event : events) {
    const auto entry = stories_.find(event.story);
    if (entry == stories_.end()) continue;
    Story& story = entry->second;
    if (story.may_reuse_id(event.timestamp, story.unremembered.range.start) &&
        event.timestamp - story.unremembered.compute_min_original_time(event) >
            compute_min_reuse_distance(story.layout->story, kMinRetention)) {
      const auto [index, is_new] = candidate_indexes.try_emplace(event.story, candidates.size());
      if (is_new) candidates.push_back({.layout = story.layout});
      candidates[index->second].unremembered = story.unremembered;
      candidates[index->second].events.push_back(event);
    }
    if (!record_id(story, event)) return make_reused_id_error(event);
  }
  return candidates;
}

bool ReusedIdDetector::record_id(Story& story, const Event& event) {
  const bool may_reuse_id = story.is_open(event.timestamp) || story.may_reuse_id(event.timestamp, story.first_time);
  const bool may_lose_id = end_ - event.timestamp > story.min_distance;
  bool remembers_id = false;
  if (may_lose_id || story.open_from) {
    story.first_time = std::min(story.first_time, event.timestamp);
    remembers_id = id_hashes_.size() < (may_lose_id ? kMaxIdCount : kMaxIdCount / 2);
    if (!remembers_id) story.unremembered.add_event(event);
  }
  if (!may_reuse_id && !remembers_id) return true;
  const uint64_t hash = compute_hash64(event.operation_id, compute_hash64(event.story));
  if (may_reuse_id && id_hashes_.contains(hash)) return false;
  if (remembers_id) id_hashes_.insert(hash);
  return true;
}

}  // namespace storylog
