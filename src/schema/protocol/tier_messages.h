// Requests from clients to mergers. Any merger can answer for any story.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/public_fields.h"
#include "core/story_position.h"
#include "rpc/message.h"
#include "schema/protocol/event_selection.h"
#include "schema/protocol/event_totals.h"
#include "schema/protocol/segment_block.h"
#include "schema/protocol/story.h"
#include "schema/protocol/summary_query.h"

namespace storylog {

// The range from the previous slice's end, or from the end of the page, up to `end`.
struct TierSlice {
  Timestamp end;
  uint64_t estimated_bytes = 0;       // Of its event records.
  std::vector<NodeEndpoint> mergers;  // Those that serve it at the lowest cost. May be empty.

  STORYLOG_FIELDS((1, end), (2, estimated_bytes), (3, mergers))
};

struct ReadTierReply {
  // The attachment holds, in order, every matching event of the story in [request position, next_position).
  // All are final. No progress means that the position is not published yet.
  StoryPosition next_position;
  Timestamp merged_through;  // The lower tiers hold everything below it, as far as this merger knows.
  Timestamp archived_through;
  // If there are any, the attachment consists of these instead. They may hold events outside the page.
  std::vector<SegmentBlock> blocks;
  std::vector<TierSlice> slices;       // Some of what follows. If there are any, the merger does not read ahead.
  std::vector<TimeRange> lost_ranges;  // Those that overlap the page, if the request includes them.
  Timestamp ids_expired_through;       // Of the catalog record that has `merged_through`.
  // The merger is still working on the page, and the other fields are unset. Repeating the request at once keeps its
  // position in the queue.
  bool is_queued = false;

  STORYLOG_FIELDS((1, next_position), (2, merged_through), (3, archived_through), (4, blocks), (5, slices),
                  (6, lost_ranges), (7, ids_expired_through), (140, is_queued))
};

// Reads one page of a whole story (all shards) from the merged or archive tier. The merger reads ahead for a
// request that continues at `next_position`, but correctness never depends on that state.
// Errors: kExpired; kDataLoss, with the range, if no copy is intact; kNotFound if `tier` does not hold the position;
// kUnavailable or kOverloaded if another merger or a later attempt may succeed.
struct ReadTierRequest {
  static constexpr MethodId kMethod = 120;
  using Reply = ReadTierReply;

  StoryId story;
  StoryPosition position;
  Timestamp end;
  EventFilter filter;
  uint32_t max_bytes = kMiB;
  std::optional<Tier> tier;     // Reads from that tier alone. Every tier holds a closed range without events.
  bool accepts_slices = false;  // The caller would read a large remainder in concurrent slices.
  // Asks for the stored blocks of whole row groups, of which the first may exceed `max_bytes`. An oversized row
  // group is sent as event records nevertheless. Requires an empty filter and no selection.
  bool requests_blocks = false;
  bool includes_lost_ranges = false;  // Returns the surviving events of a lost range instead of kDataLoss.
  EventSelection selection;
  Duration queued_reply_delay{};  // Unless it is zero, a busy merger sends a reply with is_queued after this time.
  // The merger may replace the events of a page by one partial summary; see summary/partial_summary.h. Requires no
  // selection and no request for blocks.
  std::optional<SummaryQuery> summary;

  STORYLOG_FIELDS((1, story), (2, position), (3, end), (4, filter), (5, max_bytes), (6, tier), (7, accepts_slices),
                  (8, requests_blocks), (20, includes_lost_ranges), (40, selection), (140, queued_reply_delay),
                  (180, summary))
};

struct TierWatermarks {
  Timestamp merged_through;    // Every event below it is in the merged tier or the archive.
  Timestamp archived_through;  // Every event below it is in the archive. The epoch if no archive is configured.
  EventTotals totals;          // Of the retained events below `merged_through`.
  Timestamp deleted_through;   // The expired events below it may have been deleted.

  STORYLOG_FIELDS((1, merged_through), (2, archived_through), (10, totals), (205, deleted_through))
};

// The watermarks include the closed range without events that follows an idle story's last segment.
struct GetWatermarksRequest {
  static constexpr MethodId kMethod = 121;
  using Reply = TierWatermarks;

  StoryDescriptor story;
  Timestamp expired_through;  // That of the story's layout, which the catalog follows with a delay.

  STORYLOG_FIELDS((1, story), (10, expired_through))
};

}  // namespace storylog
