#include "merger/merge/trim_notifier.h"

#include "core/coverage.h"
#include "merger/ids/id_notifier.h"
#include "schema/mirror_messages.h"

namespace storylog {

TrimNotifier::TrimNotifier(Tiers& tiers)
    : tiers_(tiers), timer_(tiers.runtime, 100ms, [this] {
        index_watermarks();
        protect_watermarks();
        send_watermarks();
      }) {}

void TrimNotifier::add_watermark(PartitionId partition, StoryWatermark watermark) {
  watermark.is_deleted = watermark.published_through == Timestamp::max();
  if (watermark.is_deleted) watermark.published_through = {};
  unindexed_watermarks_[partition][watermark.story] = watermark;
}

// A slow call may replace a later watermark with an earlier one, which has the effect of a failed request.
void TrimNotifier::index_watermarks() {
  if (unindexed_watermarks_.empty()) return;
  CatalogRecords records;
  for (const auto& [partition, stories] : unindexed_watermarks_) {
    for (const auto& [story, watermark] : stories) {
      if (CatalogRecordPointer record = tiers_.catalog.find_cached_record(story)) records[story] = std::move(record);
    }
  }
  notify_id_holders(tiers_, records, [this, watermarks = std::exchange(unindexed_watermarks_, {})] {
    merge_watermarks(watermarks, unprotected_watermarks_);
    protect_watermarks();
  });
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
