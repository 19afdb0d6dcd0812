#include "merger/merge/trim_notifier.h"

#include "core/coverage.h"
#include "merger/ids/id_notifier.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

// A keeper holds the published events and their ids in the meantime, so an index that is being rebuilt must not fill
// it.
constexpr Duration kMaxIndexWait = 20s;
constexpr Duration kNotificationRetryDelay = 500ms;

}  // namespace

TrimNotifier::TrimNotifier(Tiers& tiers)
    : tiers_(tiers), timer_(tiers.runtime, 100ms, [this] {
        index_watermarks();
        protect_watermarks();
        send_watermarks();
      }) {}

void TrimNotifier::add_watermark(PartitionId partition, StoryWatermark watermark) {
  watermark.is_deleted = watermark.published_through == Timestamp::max();
  if (watermark.is_deleted) watermark.published_through = {};
  const MonotonicTime now = tiers_.get_monotonic_time();
  const MonotonicTime deadline = watermark.has_pending_lost_events ? now : now + kMaxIndexWait;
  UnindexedStory& story = unindexed_stories_[watermark.story];
  story.watermarks.push_back({partition, watermark, deadline});
  story.notification_time = now;
}

void TrimNotifier::index_watermarks() {
  const MonotonicTime now = tiers_.get_monotonic_time();
  std::vector<StoryId> stories;
  CatalogRecords records;
  for (auto& [id, story] : unindexed_stories_) {
    if (story.notification_time > now) continue;
    story.notification_time = MonotonicTime::max();
    stories.push_back(id);
    if (CatalogRecordPointer record = tiers_.catalog.find_cached_record(id)) records[id] = std::move(record);
  }
  if (stories.empty()) return;
  notify_id_holders(tiers_, records, [this, stories](const IndexedTimes& times) {
    for (const StoryId story : stories)
      release_indexed_watermarks(story, times.contains(story) ? times.at(story) : Timestamp::max());
    protect_watermarks();
  });
}

void TrimNotifier::release_indexed_watermarks(StoryId story, Timestamp indexed_through) {
  const auto entry = unindexed_stories_.find(story);
  if (entry == unindexed_stories_.end()) return;
  auto& [watermarks, notification_time] = entry->second;
  const MonotonicTime now = tiers_.get_monotonic_time();
  auto end = watermarks.end();
  while (end != watermarks.begin() && end[-1].watermark.published_through > indexed_through && end[-1].deadline > now)
    --end;
  for (auto released = watermarks.begin(); released != end; ++released)
    unprotected_watermarks_[released->partition][story] = released->watermark;
  watermarks.erase(watermarks.begin(), end);
  notification_time = std::min(notification_time, now + kNotificationRetryDelay);
  if (watermarks.empty()) unindexed_stories_.erase(entry);
}

void TrimNotifier::merge_watermarks(const Watermarks& source, Watermarks& target) {
  for (const auto& [partition, stories] : source) {
    for (const auto& [story, watermark] : stories) target[partition][story] = watermark;
  }
}

void TrimNotifier::protect_watermarks() {
  if (unprotected_watermarks_.empty() || std::exchange(is_protecting_, true)) return;
  auto on_reply = [this, watermarks = std::exchange(unprotected_watermarks_, {})](const Result<EmptyReply>& reply) {
    is_protecting_ = false;
    if (!reply) return;
    merge_watermarks(watermarks, watermarks_);
    send_watermarks();
  };
  tiers_.session.call_coordinator(ProtectRevisionRequest{tiers_.catalog.get_highest_revision()}, kMergerCallTimeout,
                                  std::move(on_reply));
}

void TrimNotifier::send_watermarks() {
  for (auto& [partition, watermarks] : watermarks_) {
    if (!pending_partitions_.insert(partition).second) continue;
    TrimStoriesRequest request{partition};
    while (!watermarks.empty() && request.watermarks.size() < kMaxListedShardCount) {
      request.watermarks.push_back(watermarks.extract(watermarks.begin()).mapped());
    }
    STORYLOG_COVER("merger.trim_sent");
    tiers_.session.call_leader(
        partition, std::move(request), kMergerCallTimeout,
        [this, partition = partition](const Result<ControlReply>& /*reply*/) { pending_partitions_.erase(partition); });
  }
  std::erase_if(watermarks_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace storylog
