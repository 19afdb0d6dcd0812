// The events of a claim. docs/internals/claims.md specifies them.
#pragma once

#include <memory>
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
// No step but a checkpoint is stamped more than this after its ClaimStep::compute_anchor_time.
constexpr Duration kMaxAnchorLag = std::chrono::milliseconds(250);
// A story's retention must exceed a lease by this much: kMaxAnchorLag, and as much for the offset between clocks.
constexpr Duration kRetentionMargin = 2 * kMaxAnchorLag;

struct ClaimStep {
  std::string claim_id;
  StepNumber number = 0;
  Timestamp timestamp;         // The keeper's stamp, once the step is stored.
  bool is_checkpoint = false;  // The step only repeats the state in `previous`, and `action` is meaningless.
  ClaimAction action = ClaimAction::kTake;
  std::string owner;
  uint64_t generation = 1;
  std::string run_id;
  std::optional<Duration> lease;
  Duration lease_delay{};  // From the stamp until the lease starts, while a take's condition is undecided.
  std::optional<Timestamp> unchanged_since;  // Only a take has a condition.
  std::vector<std::string> kinds;
  StepNumber take_number = 0;  // Of the step that started the generation.
  Timestamp take_timestamp;
  std::optional<std::string> payload;  // The payload of a take, or the result of a finish.
  // In a checkpoint or a take with a condition, the step that determined the state before it, if any.
  std::shared_ptr<const ClaimStep> previous;
  // In step kLastConsecutiveStep, replaces `number` as the bound above which the next number lies.
  StepNumber number_base = 0;

  bool is_take() const { return !is_checkpoint && action == ClaimAction::kTake; }
  // Returns the only number that the following step can have. Requires that this step is stored.
  StepNumber compute_next_number() const;
  // Returns the latest expiry time at which a search is certain to find this stored step, or a later one.
  Timestamp compute_anchor_time() const;
};

// Returns the upper bound that `number` puts on its step's anchor time.
Timestamp compute_max_anchor_time(StepNumber number);

std::string format_step_id(std::string_view claim_id, StepNumber number);

// Adds the multiples of each power of two from about 1 ms up: the last one at or before `time`, and the next
// `multiple_count` that are not after `end`. If a claim has two steps from `time` on, then one of its steps from
// `time` on has such a number or a consecutive one.
void add_step_numbers_around(Timestamp time, Timestamp end, uint64_t multiple_count, std::vector<StepNumber>& numbers);

// Adds numbers of which a claim has a retained or a consecutive one, if the story has expired through any time in
// [min_expiry, max_expiry], and its newest step's anchor time is not below that time.
void add_anchor_numbers(Timestamp created_at, Timestamp min_expiry, Timestamp max_expiry,
                        std::vector<StepNumber>& numbers);

// Returns the payload of the step's event.
std::string encode_step(const ClaimStep& step, std::string_view nonce);
// Returns nothing if `event` is not a step of a claim.
std::optional<ClaimStep> decode_step(const Event& event);

Result<void> validate_owner(std::string_view owner);

}  // namespace storylog::client
