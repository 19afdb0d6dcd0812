#pragma once

#include <string>

#include "storage/segment/segment_index.h"

namespace storylog {

// Like verify_segment, but derives each damaged id section and a damaged run table from the events again, in place.
// It returns kDataLoss only if the index or a block is damaged, or if an id section has an earlier release's format
// and is damaged.
Result<EncodedSegment> verify_or_repair_segment(std::string bytes, StoryId story, const Extent& extent);

}  // namespace storylog
