// The options and results of reads.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "storylog/event.h"

namespace storylog {

// The cluster's time when a read starts, plus `offset`. It is above every keeper stamp acknowledged before then.
struct Now {
  Duration offset{};
};

using TimeBound = std::variant<Timestamp, Now>;

// Accepts the forms of parse_timestamp, "now", "now-DURATION" and "now+DURATION".
Result<TimeBound> parse_time_bound(std::string_view text);

struct ReplayOptions {
  std::optional<TimeBound> start;  // The oldest retained time if absent.
  TimeBound end = Now{};
  EventFilter filter;
  Duration wait = std::chrono::seconds(5);  // Waits for the range to close, if it is due to within this time.
  std::optional<Tier> tier;                 // Reads that tier alone, and fails unless it holds the whole range.
  bool skip_expired = false;
  Duration timeout = std::chrono::seconds(10);  // Fails with kUnavailable if a needed source is silent this long.
  uint32_t page_bytes = 1 << 20;
  bool skip_lost = false;  // Returns the surviving events of lost ranges, and lists the ranges, instead of kDataLoss.

  // At most one of these three may be set. Each selects among the events of the range that match `filter`.
  std::optional<uint64_t> last;                           // The last this many events.
  bool latest = false;                                    // The last event of each (story, run id, kind).
  std::optional<std::vector<std::string>> operation_ids;  // The events with these ids.

  // Unless it is empty, each payload is reduced to a JSON object with the members at these paths, such as "eval.loss".
  std::vector<std::string> fields;
};

struct FollowOptions {
  std::optional<TimeBound> start;  // The oldest retained time if both this and `cursor` are absent.
  std::optional<std::string> cursor;
  EventFilter filter;
  bool skip_expired = false;
  Duration timeout = std::chrono::seconds(60);
  uint32_t page_bytes = 1 << 20;
  bool skip_lost = false;
  std::vector<std::string> fields;
};

// When a follow with the default start began. Its cursors keep that, so that a resumed follow omits what had been
// deleted or had expired by then. Both times are the epoch in any other read.
struct FollowOrigin {
  Timestamp deleted_through;
  Timestamp running_time_end;  // The retentions had been applied at least until this time.

  bool operator==(const FollowOrigin&) const = default;
};

// A stored event. The batch that holds it owns the viewed bytes.
struct Event {
  Timestamp timestamp;
  std::string_view story;
  std::string_view operation_id;
  std::string_view kind;
  std::string_view run_id;
  std::string_view payload;
  bool provisional = false;  // At or above the verdict's complete_through, so other events may still precede it.
  std::optional<Timestamp> occurred_at;  // See NewEvent. Absent in the events of claims, and of releases before 0.5.0.
  FollowOrigin follow_origin{};          // For make_cursor.
};

// Returns a cursor that resumes directly after a final event.
std::string make_cursor(const Event& event);
// Returns a cursor that is equivalent to `start` = `complete_through`. EventBatch::cursor also keeps the default start.
std::string make_cursor(Timestamp complete_through);

// Consecutive events of a read. Copies share the bytes, and may be passed between threads.
struct EventBatch {
  std::vector<Event> events;
  // Every matching event below it is in this or an earlier batch, and is final.
  Timestamp complete_through;
  std::string cursor;              // Resumes after all final events of this and earlier batches.
  std::optional<Verdict> verdict;  // Set in the last batch of a replay.
  std::vector<std::shared_ptr<const void>> buffers;
  // With `skip_lost`, those found since the previous batch. Each is listed before complete_through enters it.
  std::vector<LostRange> lost_ranges;
  // The stories of which expired or deleted events were omitted since the previous batch. A follow lists these and
  // the lost ranges only in batches without events, so no event's cursor resumes beyond one that is not listed yet.
  std::vector<std::string> skipped_stories;
};

}  // namespace storylog
