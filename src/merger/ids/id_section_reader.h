#pragma once

#include <memory>
#include <vector>

#include "merger/tiers.h"
#include "runtime/request_coalescer.h"
#include "storage/id_file/id_location.h"

namespace storylog {

using IdLocationsPointer = std::shared_ptr<const std::vector<IdLocation>>;

// Reads the id sections of published segments. Those of a lost archive object come from its summary.
class IdSectionReader {
 public:
  explicit IdSectionReader(Tiers& tiers) : tiers_(tiers) {}

  // Requires that `extent` is a segment with a file. The locations are not sorted.
  void read_ids(StoryId story, const Extent& extent, Callback<IdLocationsPointer> callback);

 private:
  void fetch_ids(StoryId story, const Extent& extent, const Callback<IdLocationsPointer>& callback);
  // Derives the ids from the events, if those are intact.
  void repair_sections(StoryId story, const Extent& extent, const Callback<IdLocationsPointer>& callback);
  // Yields `cause` if the summary is unreadable too.
  void read_summary(StoryId story, const Extent& extent, const Error& cause,
                    const Callback<IdLocationsPointer>& callback);

  Tiers& tiers_;
  // By file and offset, so the slices of a story on this merger share one fetch. Without the limits, a rebuild could
  // fill a slow merger's read queue until every read times out. A stalled archive delays no fetch from a merger.
  using Fetches = RequestCoalescer<std::pair<SegmentFileId, uint64_t>, IdLocationsPointer>;
  Fetches merged_fetches_{16};
  Fetches archive_fetches_{32};
};

}  // namespace storylog
