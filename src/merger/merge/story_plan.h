#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/runtime.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// The event record bytes that one segment file is planned to hold, unless the links are slow.
constexpr uint64_t kTargetBuildBytes = 16 * kMiB;

using BuildId = Identifier<struct BuildTag>;

struct PendingRangeProposal {
  Timestamp start;
  Timestamp end;
  Timestamp oldest_timestamp;  // Like the size, an estimate.
  uint64_t size_bytes = 0;
  bool fills_file = false;
  Duration merge_delay{};

  // A pending range may share a file from this time on, and is due tiers.merge_after later.
  Timestamp get_ready_time() const { return oldest_timestamp + merge_delay; }
};

// Each segment costs two metadata writes however small it is, so many active stories are merged less often. Returns
// the delay that keeps one of `partition_count` partitions within its share of the cluster's segment rate, as far as
// the size of its log permits. `shards` are its unpublished ones.
Duration compute_merge_delay(const std::vector<ShardDescription>& shards, size_t partition_count, Duration merge_after);

// Divides the unpublished range of one story into pending ranges, which are built in parallel and published in order.
// Performs no I/O. The keepers' reports only steer it: any division of the range is correct.
class StoryPlan {
 public:
  void update_shard(const ShardDescription& shard, MonotonicTime now, Duration merge_delay = {});
  // Removes shards that are no longer reported, and built pending ranges whose copies have long been unconfirmed:
  // nothing repairs those. Returns whether it removed a pending range.
  bool remove_stale_state(MonotonicTime now);
  // Returns the merged extents that wait for an earlier build, and whose copies are due for a confirmation.
  std::vector<Extent> list_extents_to_confirm(MonotonicTime now) const;
  // Records that both holders had `files` at `time`.
  void confirm_copies(const std::set<SegmentFileId>& files, MonotonicTime time);
  bool has_shards() const { return !shards_.empty(); }
  // Requires has_shards().
  const StoryDescriptor& get_story() const { return shards_.begin()->second.description.story; }
  uint64_t get_unpublished_bytes() const { return estimate_bytes(merged_through_, Timestamp::max()); }

  // Returns the earliest closed range that is in no pending range, if it may have events or lies before another pending
  // range. It has less than twice `target_bytes`.
  std::optional<PendingRangeProposal> propose_pending_range(uint64_t target_bytes = kTargetBuildBytes) const;
  void start_pending_range(const PendingRangeProposal& proposal, BuildId build);
  // `extent` waits for tiers.archive_grace, so its range stays unfinished. The part after it is proposed again.
  void set_unconfirmed_extent(Timestamp start, BuildId build, const Extent& extent);
  // Makes the ranges of the unconfirmed extents due again, each at most once, so that they cannot starve. Keeps all if
  // a shard has lost some of their events. Returns whether it dropped one.
  bool drop_unconfirmed_extents();
  // Unless `extent` is a prefix of the pending range, the range is proposed again. Does nothing if the pending range
  // was dropped meanwhile.
  void finish_pending_range(Timestamp start, BuildId build, const std::optional<Extent>& extent, MonotonicTime now);

  // Returns the built pending ranges that continue the watermark without a gap, as far as one update can publish them.
  std::vector<Extent> list_publishable_extents() const;
  // Returns whether a built pending range has events that a shard has lost since. It must not accept their ids again.
  bool has_pending_lost_events() const;
  std::set<PartitionId> list_partitions() const;
  void advance_watermark(Timestamp merged_through, Timestamp lost_through = {}, Timestamp last_loss_at = {});
  Timestamp get_lost_through() const { return lost_through_; }
  Timestamp get_last_loss_at() const { return last_loss_at_; }
  Timestamp get_watermark() const { return merged_through_; }
  // Returns the partitions that must be told the watermark, and removes the shards that it has passed.
  std::set<PartitionId> take_partitions_to_trim();

 private:
  struct Shard {
    ShardDescription description;
    MonotonicTime reported_at;
    Duration merge_delay{};
  };
  struct PendingRange {
    Timestamp end;
    BuildId build;
    std::optional<Extent> extent;
    MonotonicTime copies_confirmed_at;
    std::optional<Extent> unconfirmed_extent;
  };

  Timestamp get_mergeable_through() const;
  Duration get_merge_delay() const;
  Timestamp estimate_oldest_timestamp(Timestamp start) const;
  uint64_t estimate_bytes(Timestamp start, Timestamp end) const;

  std::map<ShardId, Shard> shards_;
  std::map<Timestamp, PendingRange> pending_ranges_;  // By start. Disjoint, and not below `merged_through_`.
  Timestamp merged_through_;
  Timestamp dropped_through_;  // The end of the last unconfirmed extent that was dropped.
  Timestamp lost_through_;
  Timestamp last_loss_at_;
};

}  // namespace storylog
