#pragma once

#include <optional>
#include <string>

#include "client/read/range_reader.h"

namespace storylog::keeper {

struct ClaimCondition {
  Timestamp start;
  EventFilter filter;
  std::string nonce;  // Of the call, whose own pending takes do not count.
  // Of the stored take, at which the range ends.
  std::optional<Timestamp> take_timestamp;
  std::string take_id;
  Duration close_timeout{};  // How long the read waits for that range to close.
};

// Reads once for an event that violates a take's condition. Destruction is allowed inside the callback.
class ConditionCheck {
 public:
  struct Outcome {
    bool is_stale = false;
    bool is_final = false;        // The whole range is, so the outcome cannot change.
    Timestamp unchanged_through;  // Unless `is_stale`, the final range below it has no such event.
    Duration close_delay{};       // From the end of the range until it is expected to be final.
  };

  // Reads up to the stored take, or without one up to now. With `layout`, it
  // needs no coordinator.
  ConditionCheck(Session& session, const std::string& story_path, ClaimCondition condition, Callback<Outcome> callback,
                 std::optional<StoryLayout> layout = std::nullopt);

 private:
  void read_next_batch();
  bool violates_condition(const Event& event) const;
  // Returns nothing if another batch is needed.
  std::optional<Result<Outcome>> evaluate_batch(const Result<EventBatch>& batch) const;

  const ClaimCondition condition_;
  Callback<Outcome> callback_;
  RangeReader reader_;
};

}  // namespace storylog::keeper
