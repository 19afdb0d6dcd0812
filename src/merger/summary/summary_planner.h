#pragma once

#include <vector>

#include "merger/summary/statistics_reader.h"
#include "schema/protocol/tier_messages.h"

namespace storylog {

// An extent with events in a request's range: a segment to scan, or any pack whose statistics answer the request.
struct SummarySource {
  Extent extent;
  StatisticsPointer statistics;  // Null for a scan.
  SectionList sections;

  // Returns the CPU time that it takes, in bytes of large events that take as long to scan.
  uint64_t estimate_cost() const;
};

struct SummaryPlan {
  std::vector<SummarySource> sources;  // In time order. They have all events from the request's position up to `end`.
  Timestamp end;
};

// Plans a prefix of the request's range. It ends early at a limit of time or size, and before any extent that is lost,
// unreadable or in another tier than the request's. So it may be empty. Requires that `record` has the position.
void plan_summary(Tiers& tiers, StatisticsReader& statistics, const ReadTierRequest& request,
                  const CatalogRecord& record, std::function<void(SummaryPlan)> callback);

}  // namespace storylog
