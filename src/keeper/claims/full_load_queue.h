#pragma once

#include <optional>
#include <set>
#include <vector>

#include "keeper/state/partition_state.h"
#include "runtime/runtime.h"

namespace storylog::keeper {

// Lists, in repeated passes, the shards of a partition whose claims need a full load. Performs no I/O.
class FullLoadQueue {
 public:
  // Returns the next shard of the current pass, or nothing until the next pass is due.
  std::optional<ShardId> take_shard(const PartitionState& state, MonotonicTime now);
  // A load that fails may have read a whole story, so each pass that starts one doubles the delay before the next.
  void record_load() { has_started_load_ = true; }
  // Makes the next pass load the shard's claims even if a loss forbids their migration.
  void request_read_only_load(ShardId shard) { next_read_only_shards_.insert(shard); }
  bool needs_read_only_load(ShardId shard) const { return read_only_shards_.contains(shard); }
  // Starts a new pass at the next call.
  void reset_delay() { *this = {}; }

 private:
  static constexpr Duration kMinPassDelay = 2s;
  static constexpr Duration kMaxPassDelay = 1h;

  std::vector<ShardId> shards_;
  std::set<ShardId> read_only_shards_;  // Of the current pass.
  std::set<ShardId> next_read_only_shards_;
  std::optional<MonotonicTime> next_pass_time_ = MonotonicTime();  // Absent during a pass.
  Duration pass_delay_ = kMinPassDelay;
  bool has_started_load_ = false;
};

}  // namespace storylog::keeper
