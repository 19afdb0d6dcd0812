#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "keeper/ids/id_lookup.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Finds the retained events with some caller-chosen ids on a story's id owner, which is every method's `shard`.
class ClaimIdCheck {
 public:
  // `on_progress` runs when advance_check should be called again, and may destroy the check.
  ClaimIdCheck(PartitionContext& partition, const StoredShard& shard, const std::vector<std::string>& operation_ids,
               Task on_progress);

  // Yields true if find_original is exact until control returns to the event loop, and false while a request is
  // pending. Events below `cutoff` have expired. An error other than kDataLoss is transient, and the next call starts
  // again.
  Result<bool> advance_check(const StoredShard& shard, Timestamp cutoff);
  const IdRecord* find_original(const StoredShard& shard, size_t index) const {
    return check_.find_original(shard, check_.get_ids().at(index));
  }
  // Required in the entry that stores an event with one of the ids.
  void log_id_floor(const StoredShard& shard, Proposer& proposer) const {
    proposer.raise_id_times(shard, Timestamp(), check_.get_min_id_horizon(shard));
  }

 private:
  enum class State : uint8_t { kUnchecked, kLookingUp, kChecked, kFailed };

  void start_check(const StoredShard& shard);
  // Returns whether the check must start again, because an original has expired or another shard has registered an id.
  bool is_outdated(const StoredShard& shard, Timestamp cutoff);
  Result<void> check_lost_ids(const StoredShard& shard) const;

  PartitionContext& partition_;
  const Task on_progress_;
  State state_ = State::kUnchecked;
  IdCheck check_;
  Timestamp id_floor_;                // Just above the newest expired original.
  std::unique_ptr<IdLookup> lookup_;  // With kLookingUp.
  Error error_;                       // With kFailed.
};

// Returns the refusal of a change to a claim while a loss of events below `lost_through` is not accepted.
Error make_unaccepted_loss_error(const std::string& story_path, Timestamp lost_through);

}  // namespace storylog::keeper
