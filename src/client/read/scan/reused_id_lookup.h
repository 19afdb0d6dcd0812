#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "client/read/read_context.h"
#include "client/read/scan/reused_id_detector.h"

namespace storylog {

class RangeScan;

// Compares a batch with the earlier events of its replay whose ids the ReusedIdDetector has not remembered. It asks a
// coordinator, or else a keeper, which of those may have expired, and looks up the batch's ids among them. If the
// mergers have deleted those events, the read ends with kExpired.
class ReusedIdLookup {
 public:
  explicit ReusedIdLookup(ReadContext& context);
  ~ReusedIdLookup();

  bool has_batch() const { return batch_.has_value(); }
  // Requires that has_batch is false. Fails the read if a candidate reuses an id, and otherwise schedules an update.
  void start_check(EventBatch batch, std::vector<ReuseCandidates> candidates);
  // Returns the batch once it has passed.
  std::optional<EventBatch> take_batch();

 private:
  // An event below `valid_through` can reuse only the id of one that is below `expired_through`, and more than
  // `min_distance` earlier.
  struct ExpiryBound {
    Timestamp valid_through;
    Timestamp expired_through = Timestamp::max();
    Duration min_distance{};
  };

  void fetch_expiry_bound(size_t index, const Task& on_done);
  void fetch_min_retention(size_t index, const ShardDescriptor& shard, Timestamp valid_through, const Task& on_done);
  // Removes the candidates at `index` that `bound` excludes, and keeps `bound` for later batches.
  void apply_expiry_bound(size_t index, ExpiryBound bound);
  void start_next_lookup();
  void advance_lookup();

  ReadContext& context_;
  std::map<StoryId, ExpiryBound> expiry_bounds_;
  std::map<ShardId, MonotonicTime> shard_retry_times_;  // After a failure of fetch_min_retention.
  std::optional<EventBatch> batch_;
  bool has_passed_ = false;
  std::vector<ReuseCandidates> candidates_;         // Those of `batch_` that no lookup has taken.
  std::map<std::string_view, Timestamp> id_times_;  // Of the candidates that `scan_` looks up.
  std::unique_ptr<RangeScan> scan_;
  CallbackScope scope_;
};

}  // namespace storylog
