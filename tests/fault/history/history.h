// What one recorder's clients sent and received. All times are cluster timestamps; no host clock is recorded.
// The default Timestamp means that a time is absent.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "fault/history/content.h"

namespace storylog::fault {

constexpr ErrorCode kSuccess{};
constexpr Tier kAnyTier{};
constexpr Timestamp kNoTimestamp{};

enum class AppendType : uint8_t {
  kGeneratedId,
  kChosenId,
  kShortTimeout,
  kAfterIdlePeriod,
  kNearWindow,      // Supplies a timestamp that may be inside the acceptance window.
  kOutsideWindow,   // Supplies a timestamp that is far outside it.
  kStoredRetry,     // Repeats an event that a read returned.
  kUnknownRetry,    // Repeats a call that ended in OUTCOME_UNKNOWN.
  kConflict,        // Sends new content with the id of an event that a read returned.
  kRefusedIdReuse,  // Sends new content with the id of a refused call.
  kClaim,
  kRacedId,    // Sends new content with an id that other writers send at the same time.
  kRacedCopy,  // Sends an event that the recorder's other clients send at the same time.
};

struct AppendRecord {
  AppendType type{};
  ContentId content_id = 0;
  std::string story;
  std::string operation_id;
  int64_t ordered_writer_id = 0;  // Zero unless an ordered writer made the call.
  Timestamp supplied_timestamp;
  Timestamp observed_timestamp;  // The highest keeper stamp or complete_through that the client had seen.

  ErrorCode error = kSuccess;
  std::string error_message;
  Timestamp timestamp;  // Of the acknowledgement, conflict or winning claim.
  bool is_duplicate = false;
  bool has_won = false;
  ContentId claim_owner = 0;

  bool has_new_id() const { return type <= AppendType::kOutsideWindow; }
  bool has_stored_id() const { return type == AppendType::kStoredRetry || type == AppendType::kConflict; }
  bool is_retry() const { return type == AppendType::kStoredRetry || type == AppendType::kUnknownRetry; }
  bool is_first_acknowledgement() const { return error == kSuccess && !is_duplicate; }
  bool is_refused() const { return error != kSuccess && error != ErrorCode::kOutcomeUnknown; }
  auto tie_fields() {
    return std::tie(type, content_id, story, operation_id, ordered_writer_id, supplied_timestamp, observed_timestamp,
                    error, error_message, timestamp, is_duplicate, has_won, claim_owner);
  }
};

struct ListedEvent {
  ContentId content_id = 0;
  Timestamp timestamp;

  auto tie_fields() { return std::tie(content_id, timestamp); }
};

// A final read replays one whole story after all of the recorder's appends have ended.
enum class ReadType : uint8_t { kReplay, kFollow, kResumedFollow, kFinal };

struct ReadRequest {
  ReadType type{};
  std::string paths;    // One chronicle, or stories separated by commas.
  std::string kind;     // The filter, unless empty.
  int64_t run_key = 0;  // The filter, unless zero.
  Tier tier = kAnyTier;
  Timestamp start;
  ContentId start_after = 0;  // If nonzero, the read resumes after this event, whose timestamp is `start`.
  Timestamp end;              // Absent for a follow, and for a replay that ends now.
  uint32_t page_bytes = 1 << 20;

  bool is_follow() const { return type == ReadType::kFollow || type == ReadType::kResumedFollow; }
  bool is_chronicle() const { return paths.find('/') == std::string::npos; }
  std::vector<std::string> split_paths() const;
};

// A read without a verdict failed or was cancelled, and has returned a prefix of its answer.
struct ReadRecord : ReadRequest {
  int64_t prior_append_count = 0;  // How many of the history's appends had ended when the read started.

  ErrorCode error = kSuccess;
  std::string error_message;
  Digest digest;                 // Of the final events.
  std::string first_late_event;  // Describes the first event below the complete_through of an earlier batch.
  Timestamp complete_through;
  bool has_verdict = false;
  bool is_complete = false;
  Timestamp verdict_end;
  Timestamp closes_at;
  int64_t provisional_count = 0;
  Timestamp first_provisional_timestamp;
  // For a final read, the events that this recorder created. Otherwise the last provisional events.
  std::vector<ListedEvent> listed_events;

  auto tie_fields() {
    return std::tie(type, paths, kind, run_key, tier, start, start_after, end, page_bytes, prior_append_count, error,
                    error_message, digest.event_count, digest.set_hash, digest.sequence_hash, first_late_event,
                    complete_through, has_verdict, is_complete, verdict_end, closes_at, provisional_count,
                    first_provisional_timestamp);
  }
};

struct History {
  std::vector<AppendRecord> appends;  // In the order in which they ended.
  std::vector<ReadRecord> reads;
};

// These return the type and outcome, such as "append.claim.OK" and "read.follow.UNAVAILABLE".
std::string format_outcome(const AppendRecord& append);
std::string format_outcome(const ReadRecord& read);

std::string format_record(const AppendRecord& append);
std::string format_record(const ReadRecord& read);

}  // namespace storylog::fault
