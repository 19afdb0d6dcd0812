#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "client/read/read_context.h"
#include "client/read/reused_id_detector.h"

namespace storylog {

class RangeScan;

// Compares a batch with the earlier events of its replay whose ids the ReusedIdDetector has not remembered. It asks a
// coordinator which of those have expired, and looks up the batch's ids among them. That is possible until the mergers
// delete expired events; afterwards, the batch passes unchecked.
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
  // No event below `valid_through` has reused the id of an event from `expired_through` on.
  struct ExpiryBound {
    Timestamp expired_through;
    Timestamp valid_through;
  };

  std::optional<Timestamp> find_expiry_bound(const ReuseCandidates& candidates) const;
  void fetch_expiry_bound(size_t index, Task on_done);
  void start_next_lookup();
  void advance_lookup();

  ReadContext& context_;
  std::map<StoryId, ExpiryBound> expiry_bounds_;
  std::optional<EventBatch> batch_;
  bool has_passed_ = false;
  std::vector<ReuseCandidates> candidates_;         // Those of `batch_` that no lookup has taken.
  std::map<std::string_view, Timestamp> id_times_;  // Of the candidates that `scan_` looks up.
  std::unique_ptr<RangeScan> scan_;
  CallbackScope scope_;
};

}  // namespace storylog
