// The options and results of claims, which decide who does a piece of work.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storylog/event.h"

namespace storylog {

enum class ClaimState : uint8_t {
  kFree,      // Never won, or released.
  kHeld,      // Its owner has no lease, or one that is running.
  kExpired,   // The next claim call takes it over. Until then, its owner can still renew or finish it.
  kFinished,  // It is never won again.
};

struct ClaimStatus {
  std::string operation_id;
  ClaimState state = ClaimState::kFree;
  std::string owner;                    // Empty if the claim is free or released.
  uint64_t generation = 0;              // Rises with each win, and never repeats.
  Timestamp timestamp;                  // Of the winning call's event. The epoch if the claim is free.
  std::optional<Timestamp> expires_at;  // A lower bound, because a lease pauses while it cannot be renewed.
  std::string run_id;                   // Of the winning call.
  std::optional<std::string> payload;   // Of the winning call, while the story retains its event.
  std::optional<std::string> result;    // Of the call that finished the claim.
  // False if a lost range of the story may hide a later change, if the payload or result cannot be read, or
  // if a take with `unchanged_since` is pending.
  bool complete = true;
};

struct Claim : ClaimStatus {
  bool won = false;        // True for at most one claim call per generation, even among calls with the same owner.
  bool stale = false;      // The call lost only because of `unchanged_since`, and the claim can still be won.
  bool pool_full = false;  // The call lost only because its pool has no free slot.
};

struct ClaimList : std::vector<ClaimStatus> {
  // False if a claim may be missing or a status is incomplete, or if more claims than `limit` match.
  bool complete = true;
  // The list reflects every claim call before this time. The epoch if the story does not exist.
  Timestamp complete_through;
};

using ClaimResult = Result<Claim, AppendError>;
using ClaimCallback = std::function<void(ClaimResult)>;
using ClaimListResult = Result<ClaimList>;

struct ClaimOptions {
  // From the claim's event, and from each renewal. Without it, the claim never expires. It must be at least 500 ms
  // shorter than the story's retention.
  std::optional<Duration> lease;
  // The call wins only if the story has no event of `kinds` from this time up to the claim's own event.
  std::optional<Timestamp> unchanged_since;
  std::vector<std::string> kinds;  // If empty, every kind but claim-renewal counts.
  std::string run_id;
  std::optional<std::string> payload;
  Duration timeout = std::chrono::seconds(10);  // Applies to the decision, and again to reading a payload.
  std::vector<std::string> run_ids{};  // With `unchanged_since`, only the events of these runs count. If empty, all do.
  // The call wins only if fewer than `limit` other claims of this pool of the story are held. It needs a lease.
  std::string pool{};
  uint64_t limit = 0;
};

struct ClaimListOptions {
  std::vector<ClaimState> states{};             // If empty, every state matches.
  std::optional<uint64_t> limit{};              // Returns only the first this many claims.
  std::string after{};                          // Only higher ids match.
  Duration timeout = std::chrono::seconds(10);  // Applies to each request and read of the call.
};

// Identifies a winning call. Any process that knows it can renew, release or finish the claim.
struct ClaimHolder {
  std::string operation_id;
  std::string owner;
  uint64_t generation = 0;
  // If set, must equal ClaimStatus::timestamp.
  std::optional<Timestamp> timestamp{};

  bool operator==(const ClaimHolder&) const = default;
};

enum class ClaimAction : uint8_t { kTake, kRenew, kRelease, kFinish };

struct ClaimUpdate {
  ClaimAction action = ClaimAction::kRenew;  // Not kTake.
  std::optional<Duration> lease;             // For kRenew: replaces the claim's lease duration.
  std::optional<std::string> result;         // For kFinish.
  Duration timeout = std::chrono::seconds(10);
  // For kFinish: atomically also stores the result as an event of this kind, with the claim's run id.
  std::optional<std::string> kind{};
  // With `kind`, replaces the result as the payload of that event. A release can then have a `kind` too.
  std::optional<std::string> event_payload{};
};

}  // namespace storylog
