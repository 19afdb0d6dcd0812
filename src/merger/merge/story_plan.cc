#include "merger/merge/story_plan.h"

#include <algorithm>

#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"

namespace storylog {
namespace {

constexpr Duration kReportTimeout = 4s;
constexpr Duration kPublishTimeout = 30s;
constexpr Duration kCopyConfirmationInterval = 5s;
constexpr size_t kMaxPendingRangeCount = 1024;  // Those of a hot story may all wait for tiers.archive_grace.
constexpr double kClusterSegmentsPerSecond = 300;
constexpr Duration kMaxMergeDelay = 1min;
constexpr double kMaxDelayedLogBytes = 64 * kMiB;  // One unpublished event retains all of the log after it.

}  // namespace

Duration compute_merge_delay(const std::vector<ShardDescription>& shards, size_t partition_count,
                             Duration merge_after) {
  using Seconds = std::chrono::duration<double>;
  double bytes_per_second = 1;
  for (const ShardDescription& shard : shards) {
    const Seconds duration = std::max<Duration>(shard.closed_through - shard.oldest_timestamp, 1s);
    bytes_per_second += static_cast<double>(shard.size_bytes) / duration.count();
  }
  const Seconds interval(std::min(static_cast<double>(shards.size() * partition_count) / kClusterSegmentsPerSecond,
                                  kMaxDelayedLogBytes / bytes_per_second));
  return std::clamp(std::chrono::round<Duration>(interval) - merge_after, 0ns, kMaxMergeDelay);
}

void StoryPlan::update_shard(const ShardDescription& shard, MonotonicTime now, Duration merge_delay) {
  Shard& entry = shards_[shard.shard.id] = {shard, now, merge_delay};
  // Only a failed build detects a deletion, so the build must not wait for a supplied timestamp in the future.
  if (shard.end && shard.end->successors.empty())
    entry.description.oldest_timestamp =
        std::min(shard.oldest_timestamp, std::max(shard.min_stamp, shard.closed_through));
}

bool StoryPlan::remove_stale_state(MonotonicTime now) {
  std::erase_if(shards_, [&](const auto& entry) { return now - entry.second.reported_at > kReportTimeout; });
  // An archived pending range needs no repair, and may wait for the grace period of an earlier one.
  const size_t removed_count = std::erase_if(pending_ranges_, [&](const auto& entry) {
    const PendingRange& pending_range = entry.second;
    return pending_range.extent && !pending_range.extent->is_archived() &&
           now - pending_range.copies_confirmed_at > kPublishTimeout;
  });
  return removed_count > 0;
}

// A publishable extent waits for etcd instead. Its timeout stops the story's builds until a write succeeds.
std::vector<Extent> StoryPlan::list_extents_to_confirm(MonotonicTime now) const {
  std::vector<Extent> extents;
  Timestamp publishable_through = merged_through_;
  for (const auto& [start, pending_range] : pending_ranges_) {
    if (!pending_range.extent) continue;
    if (start == publishable_through) {
      publishable_through = pending_range.end;
    } else if (!pending_range.extent->is_archived() &&
               now - pending_range.copies_confirmed_at >= kCopyConfirmationInterval) {
      extents.push_back(*pending_range.extent);
    }
  }
  return extents;
}

void StoryPlan::confirm_copies(const std::set<SegmentFileId>& files, MonotonicTime time) {
  for (auto& [start, pending_range] : pending_ranges_) {
    if (pending_range.extent && files.contains(pending_range.extent->file))
      pending_range.copies_confirmed_at = std::max(pending_range.copies_confirmed_at, time);
  }
}

std::optional<PendingRangeProposal> StoryPlan::propose_pending_range(uint64_t target_bytes) const {
  Timestamp start = merged_through_;
  auto next_pending_range = pending_ranges_.begin();
  for (; next_pending_range != pending_ranges_.end() && next_pending_range->first == start; ++next_pending_range) {
    start = next_pending_range->second.end;
  }
  const bool is_gap = next_pending_range != pending_ranges_.end();
  const Timestamp end = is_gap ? next_pending_range->first : get_mergeable_through();
  const Timestamp oldest_timestamp = std::min(estimate_oldest_timestamp(start), end);
  if (!is_gap && (oldest_timestamp == end || pending_ranges_.size() >= kMaxPendingRangeCount)) return std::nullopt;

  const uint64_t size_bytes = estimate_bytes(start, end);
  // Rounding down makes every pending range full. The last ones are at most twice the target, which a build still
  // accepts.
  const auto pending_range_count = static_cast<int64_t>(size_bytes / target_bytes);
  if (pending_range_count == 0)
    return PendingRangeProposal{start, end, oldest_timestamp, size_bytes, false, is_gap ? 0ns : get_merge_delay()};
  const Duration duration = std::max(1ns, (end - oldest_timestamp) / pending_range_count);
  return PendingRangeProposal{start, oldest_timestamp + duration, oldest_timestamp, size_bytes / pending_range_count,
                              true};
}

void StoryPlan::start_pending_range(const PendingRangeProposal& proposal, BuildId build) {
  const auto [pending_range, is_new] = pending_ranges_.emplace(proposal.start, PendingRange{proposal.end, build});
  const Timestamp free_from =
      pending_range == pending_ranges_.begin() ? merged_through_ : std::prev(pending_range)->second.end;
  STORYLOG_CHECK(is_new && free_from <= proposal.start, "the range from {} is planned or published", proposal.start);
}

void StoryPlan::set_unconfirmed_extent(Timestamp start, BuildId build, const Extent& extent) {
  const auto entry = pending_ranges_.find(start);
  if (entry == pending_ranges_.end() || entry->second.build != build) return;
  if (extent.start != start || extent.end <= start || extent.end > entry->second.end) return;
  entry->second.end = extent.end;
  entry->second.unconfirmed_extent = extent;
}

bool StoryPlan::drop_unconfirmed_extents() {
  if (has_pending_lost_events()) return false;
  const auto drop_extent = [this](const auto& entry) {
    if (!entry.second.unconfirmed_extent || entry.first < dropped_through_) return false;
    dropped_through_ = entry.second.end;
    return true;
  };
  return std::erase_if(pending_ranges_, drop_extent) > 0;
}

void StoryPlan::finish_pending_range(Timestamp start, BuildId build, const std::optional<Extent>& extent,
                                     MonotonicTime now) {
  const auto pending_range = pending_ranges_.find(start);
  if (pending_range == pending_ranges_.end() || pending_range->second.build != build) return;
  if (extent && extent->start == start && start < extent->end && extent->end <= pending_range->second.end) {
    pending_range->second = {extent->end, build, extent, now};
  } else {
    pending_ranges_.erase(pending_range);
  }
}

std::vector<Extent> StoryPlan::list_publishable_extents() const {
  std::vector<Extent> extents;
  for (const auto& [start, pending_range] : pending_ranges_) {
    if (!pending_range.extent || start != (extents.empty() ? merged_through_ : extents.back().end)) break;
    extents.push_back(*pending_range.extent);
    if (extents.size() == kMaxEditedExtentCount) break;
  }
  return extents;
}

bool StoryPlan::has_pending_lost_events() const {
  for (const auto& [id, shard] : shards_) {
    const TimeRange& lost_range = shard.description.lost_range;
    for (const auto& [start, pending_range] : pending_ranges_) {
      if (start >= lost_range.end) break;
      const std::optional<Extent>& extent =
          pending_range.extent ? pending_range.extent : pending_range.unconfirmed_extent;
      if (extent && !extent->is_lost && extent->end > lost_range.start) return true;
    }
  }
  return false;
}

std::set<PartitionId> StoryPlan::list_partitions() const {
  std::set<PartitionId> partitions;
  for (const auto& [id, shard] : shards_) partitions.insert(shard.description.shard.partition);
  return partitions;
}

void StoryPlan::advance_watermark(Timestamp merged_through, Timestamp lost_through, Timestamp last_loss_at) {
  last_loss_at_ = std::max(last_loss_at_, last_loss_at);
  lost_through_ = std::max(lost_through_, lost_through);
  merged_through_ = std::max(merged_through_, merged_through);
  pending_ranges_.erase(pending_ranges_.begin(), pending_ranges_.lower_bound(merged_through_));
}

std::set<PartitionId> StoryPlan::take_partitions_to_trim() {
  std::set<PartitionId> partitions;
  for (auto& [id, shard] : shards_) {
    if (shard.description.trimmed_through >= merged_through_) continue;
    shard.description.trimmed_through = merged_through_;
    partitions.insert(shard.description.shard.partition);
  }
  std::erase_if(shards_,
                [&](const auto& entry) { return entry.second.description.highest_timestamp < merged_through_; });
  return partitions;
}

Timestamp StoryPlan::get_mergeable_through() const {
  Timestamp highest_timestamp;
  Timestamp closed_through = Timestamp::max();
  for (const auto& [id, shard] : shards_) {
    const ShardDescription& description = shard.description;
    highest_timestamp = std::max(highest_timestamp, description.highest_timestamp);
    if (!description.end && description.state != ShardState::kImporting) {
      closed_through = std::min(closed_through, description.closed_through);
    }
  }
  return std::min(closed_through, highest_timestamp + 1ns);
}

Duration StoryPlan::get_merge_delay() const {
  Duration merge_delay = kMaxMergeDelay;
  for (const auto& [id, shard] : shards_) merge_delay = std::min(merge_delay, shard.merge_delay);
  return merge_delay;
}

Timestamp StoryPlan::estimate_oldest_timestamp(Timestamp start) const {
  Timestamp oldest_timestamp = Timestamp::max();
  for (const auto& [id, shard] : shards_) {
    if (shard.description.highest_timestamp < start) continue;
    oldest_timestamp = std::min(oldest_timestamp, std::max(start, shard.description.oldest_timestamp));
  }
  return oldest_timestamp;
}

// Assumes that each shard's events are spread evenly over its reported range.
uint64_t StoryPlan::estimate_bytes(Timestamp start, Timestamp end) const {
  double size_bytes = 0;
  for (const auto& [id, shard] : shards_) {
    const Timestamp shard_start = shard.description.oldest_timestamp;
    const Timestamp shard_end = shard.description.highest_timestamp + 1ns;
    const std::chrono::duration<double> overlap = std::min(end, shard_end) - std::max(start, shard_start);
    if (overlap > 0s)
      size_bytes += overlap / (shard_end - shard_start) * static_cast<double>(shard.description.size_bytes);
  }
  return static_cast<uint64_t>(size_bytes);
}

}  // namespace storylog
