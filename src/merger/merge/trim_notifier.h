#pragma once

#include <map>
#include <set>

#include "merger/merger_context.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Sends published watermarks to keepers, in one request per partition at a time. A failed request is not repeated:
// the keeper goes on listing the shard, which produces the watermark again.
class TrimNotifier {
 public:
  explicit TrimNotifier(const MergerContext& context);

  // `merged_through` must come from the catalog. Timestamp::max() means that the story is deleted.
  void add_watermark(PartitionId partition, StoryId story, Timestamp merged_through);

 private:
  void send_watermarks();

  const MergerContext& context_;
  std::map<PartitionId, std::map<StoryId, Timestamp>> watermarks_;
  std::set<PartitionId> pending_partitions_;
  PeriodicTimer timer_;
};

}  // namespace storylog
