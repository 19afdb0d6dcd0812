#pragma once

#include "schema/catalog.h"

namespace storylog {

inline Extent make_archived_extent(int64_t start_nanoseconds, int64_t end_nanoseconds, uint64_t file) {
  const Timestamp start = make_timestamp(start_nanoseconds);
  return {start, make_timestamp(end_nanoseconds), start, SegmentFileId{file}};
}

inline Extent make_merged_extent(int64_t start_nanoseconds, int64_t end_nanoseconds, uint64_t file) {
  Extent extent = make_archived_extent(start_nanoseconds, end_nanoseconds, file);
  extent.holders = {DiskId{1}, DiskId{2}};
  return extent;
}

}  // namespace storylog
