// Derives the statistics of packs and manifests. Performs no I/O.
#pragma once

#include "merger/read/memory_budget.h"
#include "merger/summary/statistics.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Each returns a whole object, kDataLoss if its input is damaged, or kOverloaded if `budget` has no room now.
Result<std::string> encode_pack_statistics(const Extent& pack, std::span<const EncodedSegment> segments,
                                           const MemoryBudget& budget = MemoryBudget());
// `children` are the objects of the manifest's `extents` that have events.
Result<std::string> encode_manifest_statistics(const Extent& manifest, std::span<const Extent> extents,
                                               std::span<const std::string> children,
                                               const MemoryBudget& budget = MemoryBudget());
std::string encode_omitted_statistics(const Extent& pack);

}  // namespace storylog
