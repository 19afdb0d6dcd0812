// Decides which extents of a story become packs and manifests. Performs no I/O. See docs/internals/packs.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "schema/pack_messages.h"

namespace storylog {

struct PackRules {
  uint64_t permanent_bytes = 0;
  std::optional<Duration> retention;
  // A pack starts at a merged extent that ends at or before the first, and takes those up to the second.
  Timestamp overdue_through;
  Timestamp lookahead_through;
  Timestamp shared_due_through;  // Like `overdue_through`, for the extents in shared objects.
  TimeRange urgent_range;        // The extents of shared objects that overlap it are due at once.
  // If set, first packs take as many sources as with the default `permanent_bytes` at least, which saves requests.
  bool is_archive_saturated = false;
};

// Returns whether an extent must not be a source, because it already is one, or is unreadable.
using ExtentFilter = std::function<bool(const Extent&)>;

// Returns disjoint plans, each of which one catalog update can publish. Every pack outranks its sources, and only
// manifests have permanent sources.
std::vector<PackPlan> plan_packs(const CatalogRecord& record, const PackRules& rules, const ExtentFilter& is_excluded);

// Returns whether `extent` is in an archive object that is no pack.
inline bool is_shared(const Extent& extent) { return extent.file && extent.is_archived() && !extent.is_pack(); }

// Returns the shortest range that contains both. An empty one does not count.
inline TimeRange join_ranges(const TimeRange& first, const TimeRange& second) {
  if (first.start >= first.end || second.start >= second.end) return first.start < first.end ? first : second;
  return {std::min(first.start, second.start), std::max(first.end, second.end)};
}

inline bool is_urgent(const Extent& extent, const TimeRange& urgent_range) {
  return is_shared(extent) && extent.start < urgent_range.end && urgent_range.start < extent.end;
}

// Returns the oldest manifest of an earlier release that is not excluded. Returns null while the record has enough
// extents of shared objects before it, which `is_unreadable` does not count.
const Extent* find_manifest_to_expand(const CatalogRecord& record, const ExtentFilter& is_unreadable);

}  // namespace storylog
