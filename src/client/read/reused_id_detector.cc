#include "client/read/reused_id_detector.h"

#include <algorithm>

#include "core/format.h"
#include "core/hash.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kMaxIdCount = 400'000;
constexpr Duration kClockMargin = 250ms;

}  // namespace

void ReusedIdDetector::add_story(const StoryLayout& layout, Timestamp cluster_time) {
  // A supplied timestamp may precede its append by the acceptance window.
  const Duration window = layout.story.acceptance_window;
  Story story;
  if (end_ - cluster_time > kClockMargin - window) story.open_from = cluster_time - window - kClockMargin;
  if (layout.retention) {
    const Duration min_lifetime = std::max(*layout.retention, window + kMinRetention / 2);  // See get_expired_through.
    story.min_distance = min_lifetime - kClockMargin - window;
  }
  if (layout.retention || story.open_from) stories_.try_emplace(layout.story.path, story);
}

Result<void> ReusedIdDetector::check_events(std::span<const Event> events) {
  if (stories_.empty()) return {};
  for (const Event& event : events) {
    const auto entry = stories_.find(event.story);
    if (entry == stories_.end()) continue;
    Story& story = entry->second;
    const bool may_reuse_id = event.timestamp >= story.open_from.value_or(Timestamp::max()) ||
                              event.timestamp - story.first_time > story.min_distance;
    const bool may_lose_id = end_ - event.timestamp > story.min_distance;
    const bool remembers_id = may_lose_id || (story.open_from && id_hashes_.size() < kMaxIdCount / 2);
    if (!may_reuse_id && !remembers_id) continue;
    const uint64_t hash = compute_hash64(event.operation_id, compute_hash64(event.story));
    if (may_reuse_id && id_hashes_.contains(hash)) {
      return make_error(ErrorCode::kExpired,
                        "an event of story {} has expired during the replay, and its operation_id={:?} was used again; "
                        "repeat the replay, or use a later start",
                        event.story, event.operation_id);
    }
    if (!remembers_id || id_hashes_.size() >= kMaxIdCount) continue;
    story.first_time = std::min(story.first_time, event.timestamp);
    id_hashes_.insert(hash);
  }
  return {};
}

}  // namespace storylog
