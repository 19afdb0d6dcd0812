#pragma once

#include "core/time_set.h"
#include "merger/read/segment_cache.h"
#include "merger/tiers.h"
#include "schema/merger_messages.h"

namespace storylog {

// Counts a request's matching events backwards, to find where its last ones start. Without a filter, it reads only
// segment indexes.
struct LastEventSearch {
  ReadTierRequest request;                   // Its end is published, and moves back as the events are counted.
  TimeSet candidate_times;                   // They contain every matching event.
  Freshness freshness = Freshness::kCached;  // With kCurrent, an unreadable part counts as empty.
  MonotonicTime deadline;
  Timestamp readable_from;  // No extent below it is read.
};

// Yields a lower bound on the timestamps of the selected events. At the deadline or at `readable_from`, that is the
// request's position.
void find_start_of_last_events(Tiers& tiers, SegmentCache& segments, LastEventSearch search,
                               Callback<Timestamp> callback);

}  // namespace storylog
