#pragma once

#include <functional>
#include <optional>
#include <string>

#include "merger/tiers.h"

namespace storylog {

// What a new manifest stores to make reads cheaper. Both parts are derived from its extents, and optional.
struct ManifestSummary {
  std::string run_table;
  std::optional<EncodedSegment> joined_copy;
};

// Reads the manifest's extents. It omits what they cannot supply, and everything if one of them is lost.
void summarize_manifest(Tiers& tiers, const Manifest& manifest, const std::function<void(ManifestSummary)>& callback);

// Adds the joined copy, if any, and then the manifest with `summary`.
void add_summarized_manifest(SegmentFileDraft& draft, Manifest manifest, ManifestSummary summary);

}  // namespace storylog
