#include "keeper/shards/window_widening.h"

#include "client/session.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::keeper {

bool widen_shard_window(const PartitionContext& partition, Proposer& proposer, ShardId shard) {
  if (!proposer.find_shard(shard)->story.is_window_narrow) return false;
  STORYLOG_COVER("keeper.window_widened");
  ShardRecord record = *proposer.find_shard(shard);
  // The time since the last entry is still open, so a first supplied timestamp in it can be accepted.
  const bool is_log_applied = partition.log.get_next_index() == partition.state.get_applied_index() + 1;
  record.widen_window(is_log_applied ? partition.state.get_clock() : partition.log.advance_clock());
  proposer.update_shard(std::move(record));
  return true;
}

void widen_story_window(const PartitionContext& partition, Proposer& proposer, ShardId shard) {
  constexpr Duration kCoordinatorTimeout = 1min;
  if (!widen_shard_window(partition, proposer, shard)) return;
  const StoryDescriptor& story = proposer.find_shard(shard)->story;
  partition.keeper.session.call_coordinator(
      WidenStoryWindowRequest{story.path, story.id}, kCoordinatorTimeout,
      [path = story.path](const Result<EmptyReply>& reply) {
        if (!reply)
          STORYLOG_LOG(kWarning, "cannot widen the window on all shards of story={:?}: {}", path, reply.error());
      });
}

}  // namespace storylog::keeper
