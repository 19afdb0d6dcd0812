#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/result.h"
#include "storylog/timestamp.h"

namespace storylog {

// Limit of a chronicle name, story name, operation id, kind and run id.
constexpr size_t kMaxNameBytes = 128;
constexpr size_t kMaxPayloadBytes = size_t{1} << 20;

// An event to append. The append call copies the viewed bytes before it returns.
struct NewEvent {
  std::string_view payload;
  std::string_view kind;
  std::string_view run_id;
  std::optional<std::string_view> operation_id;  // Generated if absent.
  std::optional<Timestamp> timestamp;            // Assigned by the keeper if absent.
  // For a retry: no earlier call has stored the event below this time. If the story has dropped ids above it, the
  // append fails with kExpired unless it is a duplicate. If absent, it follows from a generated `operation_id`.
  std::optional<Timestamp> id_horizon;
  // When the event happened. It affects no order, verdict or duplicate check. If absent, it is the time of the append
  // call on the host's clock, rounded down to a microsecond.
  std::optional<Timestamp> occurred_at;
};

// Confirms that an event is fsynced on two machines.
struct Acknowledgement {
  Timestamp timestamp;
  std::string operation_id;
  bool duplicate = false;  // The id was already stored, possibly by an earlier attempt of the same call.
};

// Every code except kOutcomeUnknown guarantees that the call added no event and never will. After kExpired, an earlier
// attempt may have stored an event that has expired since.
struct AppendError : Error {
  std::string operation_id;
  std::optional<Timestamp> timestamp;  // Of the original event, if one with different content has the id.
};

using AppendResult = Result<Acknowledgement, AppendError>;
using AppendCallback = std::function<void(AppendResult)>;

// Selects events whose kind is in `kinds` and whose run id is in `run_ids`. An empty list matches every value.
struct EventFilter {
  std::vector<std::string> kinds;
  std::vector<std::string> run_ids;
};

// The numeric values are part of the wire format.
enum class Tier : uint8_t { kKeeper = 1, kMerged = 2, kArchive = 3 };

// The result of reading the half-open range [start, end).
struct Verdict {
  bool complete = false;
  Timestamp start;
  Timestamp end;
  Timestamp complete_through;                // The events below it are final. Never exceeds `end`.
  std::optional<Timestamp> closes_at;        // If incomplete, when the range is expected to close.
  std::vector<std::string> overdue_keepers;  // Leaders that should already have closed a part of the range.
  std::vector<std::string> skipped_stories;  // Expired or deleted stories that the caller chose to omit.
  std::vector<LostRange> lost_ranges;        // Those that `skip_lost` has read across. With any, `complete` is false.
};

}  // namespace storylog
