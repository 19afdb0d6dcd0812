// What the clients of one simulation sent and got back. Call times are true times; timestamps are cluster times.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/hash.h"
#include "schema/claim_event.h"
#include "schema/protocol/event_selection.h"
#include "storylog/claim.h"
#include "storylog/summary.h"

namespace storylog::simulation {

// The wall clocks of a restarted cluster may be wrong by this much, which is far longer than any simulation.
constexpr Duration kClockJump = std::chrono::days(8);

struct EventContent {
  std::string kind;
  std::string run_id;
  uint64_t payload_hash = 0;  // Payloads differ unless one call retries another.
  std::optional<ClaimEventType> claim_event_type{};
  std::string claim_id{};     // With `claim_event_type`.
  std::string claim_nonce{};  // Likewise.
  uint64_t claim_generation = 0;
  std::optional<Duration> started_lease{};  // Of a claim event that starts its lease.

  auto operator<=>(const EventContent&) const = default;
};

// Compares in the global order.
struct StoredEvent {
  Timestamp timestamp;
  std::string story;
  std::string operation_id;
  EventContent content;

  auto operator<=>(const StoredEvent&) const = default;
};

struct AppendCall {
  std::string story;
  std::string operation_id;  // A generated id is empty until the call returns.
  EventContent content;
  std::optional<Timestamp> supplied_timestamp;
  uint64_t ordered_writer = 0;  // Identifies the writer, or is zero if it does not keep the call order.
  Timestamp seen_through;       // The client had seen keeper stamps and complete ranges below it.
  Timestamp return_time = Timestamp::max();
  std::optional<Error> error = Error{ErrorCode::kOutcomeUnknown, "the call did not return"};
  Timestamp timestamp;  // Of the acknowledgement, or of the conflicting event.
  bool is_duplicate = false;
  // The event was appended again with its id horizon, as Writer::resend does. Only an acknowledgement replaces `error`.
  bool is_resent = false;
  std::optional<Error> resend_error;
  Timestamp resend_horizon{};
  Timestamp resend_return_time{};  // With `resend_error`.
  bool has_passed_id = false;      // Otherwise the library generated `operation_id`.
};

// A request to delete a story, which takes effect between the two times, if at all.
struct DeletionCall {
  std::string story;
  Timestamp call_time;
  Timestamp success_time = Timestamp::max();
};

struct ClaimOutcome {
  bool won = false;
  std::string owner;
  Timestamp timestamp;
};

// A claim without a lease or a condition.
struct UnleasedClaimCall {
  std::string story;
  std::string operation_id;
  std::string owner;  // Unique to the call.
  std::optional<ClaimOutcome> claim;
  std::optional<Error> error;
};

struct LeaseCall {
  size_t index = 0;
  std::string story;
  std::string operation_id;           // No other story has it.
  std::optional<ClaimAction> action;  // Absent for a listing.
  std::string owner;
  uint64_t generation = 0;
  std::optional<Duration> lease;
  std::optional<Timestamp> unchanged_since;
  std::vector<std::string> kinds;
  std::vector<std::string> run_ids;
  std::optional<std::string> payload;  // Of a take or a finish. Unique to the call.
  std::optional<std::string> result_kind;
  Duration timeout{};
  Timestamp call_time;
  Timestamp return_time = Timestamp::max();
  std::optional<ClaimStatus> status;
  bool won = false;
  bool stale = false;
  size_t leader_count = 1;  // See ClaimCall.
  bool has_unanswered_attempt = true;
  bool may_lose_cached_reply = false;  // A leader remembers so few that it may run a repeated renewal again.
  Error error{ErrorCode::kOutcomeUnknown, "the call did not return"};  // Applies if there is no status.
};

struct ReadEvent {
  StoredEvent event;
  bool is_provisional = false;
  Timestamp previous_complete_through;  // The highest that earlier batches of the read reported.
};

// A replay, or a follow including its resumptions from cursors.
struct ReadCall {
  std::vector<std::string> sources;
  EventFilter filter;
  Timestamp start;               // Zero for the oldest retained time.
  std::optional<Timestamp> end;  // Absent for a follow, and for a replay that ends now.
  bool is_follow = false;
  bool has_tier = false;
  bool skips_expired = false;
  bool skips_lost = false;
  EventSelection selection;
  Timestamp call_time;
  Timestamp return_time;  // Of the last batch or error; in cluster time, if that is ahead.
  std::vector<ReadEvent> events;
  Timestamp complete_through;
  std::vector<LostRange> lost_ranges;           // Of all batches.
  std::map<std::string, Timestamp> skip_times;  // When a batch or verdict first listed each skipped story.
  std::optional<Verdict> verdict;
  std::optional<Error> error;
};

constexpr const char* kSummarizedField = "value";

struct SummaryCall {
  std::string source;
  SummaryOptions options;  // The start is a Timestamp or absent.
  Timestamp call_time;
  Timestamp return_time;  // As in ReadCall.
  Result<Summary> result = Error{ErrorCode::kUnavailable, "the call did not return"};
};

// Each list is in call order. Adding a call keeps references to earlier ones valid.
struct History {
  std::deque<AppendCall> appends;
  std::deque<UnleasedClaimCall> claims;
  std::deque<LeaseCall> leases;
  std::deque<ReadCall> reads;
  std::deque<SummaryCall> summaries;
  std::map<uint64_t, double> field_values;           // Of kSummarizedField, by payload hash.
  std::map<std::string, Timestamp> deleted_stories;  // When each one's deletion was first requested, with any outcome.
  std::deque<DeletionCall> deletions;
  std::set<std::string> recreated_stories;      // Their explicit creation was requested.
  std::map<std::string, Duration> retentions;   // The shortest that was requested, by story.
  bool may_lose_data = false;                   // The damage exceeded the fault model.
  std::set<std::string> accepted_loss_stories;  // A lost claim of theirs may be won again.
  Timestamp last_read_time;  // With `may_lose_data`, the reads from this time on show what is not lost.
  // The last read started after all other calls, and is a complete, unfiltered replay of all stories that keep their
  // events.
  bool has_final_replay = false;

  bool has_clock_jumps = false;              // The cluster time may have moved by kClockJump.
  size_t restart_from_saved_time_count = 0;  // Each can advance the cluster time by kMaxSaveDelay.
  Duration total_clock_lag{};                // The time that stopped and slowed clocks of servers have missed.

  bool may_remove_events(const std::string& story) const {
    return deleted_stories.contains(story) || retentions.contains(story);
  }
};

}  // namespace storylog::simulation
