// Verifies and copies a segment with bounded memory, apart from its id sections and its index. Each part comes from any
// copy in which it is intact. Errors are those of SegmentFetcher::fetch_segment.
#pragma once

#include "merger/tiers.h"

namespace storylog {

inline bool needs_streaming(const MergerOptions& options, const Extent& extent) {
  return extent.level == 0 && extent.bytes.size_bytes > options.max_resident_segment_bytes;
}

// Verifies every checksum of a segment of any size.
void verify_stored_segment(Tiers& tiers, StoryId story, const Extent& extent, const Callback<void>& callback);

// Yields the verified segment, with its blocks on this merger's disk. It needs no free space if the merger has an
// intact copy.
void fetch_streamed_segment(Tiers& tiers, StoryId story, const Extent& extent,
                            const Callback<StreamedSegment>& callback);

}  // namespace storylog
