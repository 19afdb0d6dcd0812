#pragma once

#include <string>

#include "core/time_set.h"
#include "merger/tiers.h"
#include "schema/merger_messages.h"

namespace storylog {

// What the catalog and the run tables say about the range from a request's position up to `end`.
struct ExtentScan {
  Timestamp end;
  // If the request has a filter or selects the latest events, each matching event is in one of these two.
  std::string run_table;
  TimeSet unlisted_times;
  // A scan must visit these, because it reports them: lost ranges, and events outside the request's tier.
  TimeSet reported_times;
  std::vector<Extent> listed_manifests;  // Those that end at or before `end`, and have a run table.
  MemoryReservationPointer memory;       // For a plan with the decoded `run_table`.
};

// Scans the request's range, or a prefix that is not empty if that takes until `deadline` or has very many runs.
// Requires that `record` has the request's position. With Freshness::kCurrent, unreadable extents are unlisted times.
// The extents below `readable_from` stay unlisted, except for manifests that may list a loss.
void scan_extents(Tiers& tiers, const JobOwner& owner, const ReadTierRequest& request, const CatalogRecord& record,
                  Freshness freshness, MonotonicTime deadline, Timestamp readable_from, Callback<ExtentScan> callback);

}  // namespace storylog
