#pragma once

#include <map>
#include <set>
#include <vector>

#include "merger/tiers.h"
#include "runtime/periodic_timer.h"
#include "schema/keeper_control_messages.h"

namespace storylog {

// Sends published watermarks to keepers, in one request per partition at a time. A failed request is not repeated:
// the keeper goes on listing the shard, which produces the watermark again.
//
// A watermark first waits until the story's holders have indexed its ids, so that no lookup of a trimmed id waits for
// that: up to kIdRequestTimeout for both of them, and longer, but also for a limited time, for the first. It then waits
// for the coordinators' mirrors, so keepers never trim beyond a catalog that was recovered.
class TrimNotifier {
 public:
  explicit TrimNotifier(Tiers& tiers);

  // `watermark.published_through` must come from the catalog. Timestamp::max() means that the story is deleted.
  void add_watermark(PartitionId partition, StoryWatermark watermark);

 private:
  using Watermarks = std::map<PartitionId, std::map<StoryId, StoryWatermark>>;

  struct UnindexedWatermark {
    PartitionId partition;
    StoryWatermark watermark;
    MonotonicTime deadline;  // It waits for no later notification.
  };
  struct UnindexedStory {
    std::vector<UnindexedWatermark> watermarks;  // In the order of their arrival.
    MonotonicTime notification_time;             // When the holders are notified next.
  };

  static void merge_watermarks(const Watermarks& source, Watermarks& target);
  void index_watermarks();
  void release_indexed_watermarks(StoryId story, Timestamp indexed_through);
  void protect_watermarks();
  void send_watermarks();

  Tiers& tiers_;
  std::map<StoryId, UnindexedStory> unindexed_stories_;
  Watermarks unprotected_watermarks_;
  bool is_protecting_ = false;
  Watermarks watermarks_;
  std::set<PartitionId> pending_partitions_;
  PeriodicTimer timer_;
};

}  // namespace storylog
