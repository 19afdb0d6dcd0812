// The events of a claim. docs/internals/claims.md specifies them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/claim.h"
#include "storylog/read.h"

namespace storylog::client {

using StepNumber = uint64_t;

// The steps up to this one are numbered consecutively. Each later number is a time in nanoseconds.
constexpr StepNumber kLastConsecutiveStep = 16;
// A take or renewal with such a number is renewed at once if its predecessor is older than this, and than its lease.
constexpr Duration kLateStepInterval = std::chrono::seconds(10);

struct ClaimStep {
  std::string claim_id;
  StepNumber number = 0;
  Timestamp timestamp;  // The keeper's stamp, once the step is stored.
  ClaimAction action = ClaimAction::kTake;
  std::string owner;
  uint64_t generation = 1;
  std::string run_id;
  std::optional<Duration> lease;
  std::optional<Timestamp> unchanged_since;  // Only a take has a condition.
  std::vector<std::string> kinds;
  StepNumber take_number = 0;  // Of the step that started the generation.
  Timestamp take_timestamp;
  std::optional<std::string> payload;  // The payload of a take, or the result of a finish.

  // Returns the only number that the following step can have. Requires that this step is stored.
  StepNumber compute_next_number() const;
};

std::string format_step_id(std::string_view claim_id, StepNumber number);

// Adds the multiples of each power of two from about 1 ms up: the last one at or before `time`, and the next
// `multiple_count` that are not after `end`. If a claim has two steps from `time` on, then one of its steps from
// `time` on has such a number or a consecutive one.
void add_step_numbers_around(Timestamp time, Timestamp end, uint64_t multiple_count, std::vector<StepNumber>& numbers);

// Returns the payload of the step's event.
std::string encode_step(const ClaimStep& step, std::string_view nonce);
// Returns nothing if `event` is not a step of a claim.
std::optional<ClaimStep> decode_step(const Event& event);

Result<void> validate_owner(std::string_view owner);

}  // namespace storylog::client
