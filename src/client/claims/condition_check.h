#pragma once

#include <optional>
#include <string>

#include "client/claims/claim_step.h"
#include "client/read/range_reader.h"

namespace storylog::client {

// Looks for an event that violates the condition of a take. Destruction is allowed inside the callback.
class ConditionCheck {
 public:
  struct Outcome {
    bool is_stale = false;
    Timestamp unchanged_through;  // Unless `is_stale`, the final range below it has no such event.
  };

  // For a stored `take`, waits until the range up to its timestamp is final, so that every client gets the same
  // outcome. Otherwise reads up to now without waiting. Fails if the range does not close within `timeout`.
  ConditionCheck(Session& session, const std::string& story_path, const ClaimStep& take, Duration timeout,
                 Callback<Outcome> callback);

 private:
  void read_next_batch();
  bool violates_condition(const Event& event) const;
  // Returns nothing if another batch is needed.
  std::optional<Result<Outcome>> evaluate_batch(const Result<EventBatch>& batch) const;

  Session& session_;
  const std::string step_id_;
  const Timestamp take_timestamp_;
  const Timestamp unchanged_since_;
  const bool is_stored_;
  const Duration timeout_;
  Callback<Outcome> callback_;
  RangeReader reader_;
};

}  // namespace storylog::client
