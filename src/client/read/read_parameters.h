#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/read/read_position.h"
#include "core/time_set.h"
#include "runtime/runtime.h"
#include "schema/protocol/event_selection.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/summary_query.h"

namespace storylog {

// For each partition, an entry that follows every event that was acknowledged before the read began.
using BarrierIndexes = std::map<PartitionId, LogIndex>;

// What a follow knows of its stories across its scans, of which a restore starts another. A StorySet updates it.
struct FollowHistory {
  std::optional<MonotonicTime> default_start_time;        // When the follow began, if it has the default start.
  std::map<std::string, Timestamp> first_creation_times;  // Of the first opened story, by path.
  std::map<std::string, Timestamp> first_start_times;     // Where the read of that story began.
  // The last opened story of each named path, or no id if the follow has skipped that story as deleted.
  std::map<std::string, StoryId> named_stories;
  Timestamp running_time_end = Timestamp::max();  // The lowest of the layouts that the follow has used.
};

// What to read, with all time bounds resolved.
struct ReadParameters {
  ReadPosition start;
  Timestamp end = Timestamp::max();
  EventFilter filter;
  std::optional<Tier> tier;
  bool skips_expired = false;
  std::optional<MonotonicTime>
      wait_deadline;  // When a replay stops waiting for its range to close. Absent in a follow.
  Duration timeout{};
  uint32_t page_bytes = 0;
  BarrierIndexes barrier_indexes;  // Empty unless the read has resolved "now".
  bool skips_lost = false;
  EventSelection selection;
  MonotonicTime start_time;  // A layout that was requested since then is as good as a new one.
  uint32_t max_batch_bytes = UINT32_MAX;
  bool ignores_retention = false;         // The read may then have an expired event, and a later one with its id.
  bool starts_at_retained_times = false;  // Each story starts at its own oldest retained time.
  bool ends_at_now = false;               // Or at `start`, if that is later.
  TimeSet unselected_times;               // Mergers apply `selection` only between its ranges, to each gap separately.
  Task unreadable_range_observer;         // See RangeReader::set_unreadable_range_observer. May be empty.
  std::function<void(Timestamp)> loss_time_observer;  // See RangeReader::set_loss_time_observer. May be empty.
  std::function<void(Timestamp)> id_expiry_observer;  // See RangeReader::set_id_expiry_observer. May be empty.
  Task open_start_observer;  // Runs for each opened story whose acceptance window covers `start`. May be empty.
  std::shared_ptr<FollowHistory> follow_history;  // Null in a replay.
  FollowOrigin origin;                            // From the cursor of a resumed follow.
  std::optional<SummaryQuery> summary;            // See RangeReader::accept_partial_summaries.

  uint32_t get_batch_size_bytes() const { return std::min(page_bytes, max_batch_bytes); }
};

// Returns the size limit of a page that arrives compressed. Only a `page_bytes` below the default lowers it.
inline uint32_t get_large_page_bytes(uint32_t page_bytes) { return page_bytes >= kMiB ? kMaxPageBytes : page_bytes; }

inline Error make_expiry_error(std::string_view story_path, std::string_view cause) {
  return make_error(ErrorCode::kExpired, "story {} {}; use a later start, or skip_expired to omit that part",
                    story_path, cause);
}

}  // namespace storylog
