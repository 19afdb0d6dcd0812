// A segment holds the events of one story's range [start, end): blocks, id sections, a run table, then a sealed
// SegmentIndex. Offsets are relative to the segment, so it can be copied between files. See
// docs/internals/formats/segment.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/fields.h"
#include "schema/catalog.h"
#include "schema/protocol/segment_block.h"

namespace storylog {

// The events from the previous row group's end up to `end`, sorted by kind and run id and cut into blocks.
struct RowGroup {
  Timestamp end;
  std::vector<SegmentBlock> blocks;

  STORYLOG_FIELDS((1, end), (2, blocks))
};

// Opaque bytes that index the operation ids of the events in [start, end).
struct IdSection {
  Timestamp start;
  Timestamp end;
  ByteRange bytes;
  uint64_t checksum = 0;

  STORYLOG_FIELDS((1, start), (2, end), (3, bytes), (4, checksum))
};

struct SegmentIndex {
  static constexpr uint8_t kFormatVersion = 1;

  StoryId story;
  Timestamp start;
  Timestamp end;
  Timestamp empty_through;  // The timestamp of the first event, or `end` if there is none.
  std::vector<RowGroup> row_groups;
  // In time order. A concatenation keeps the section of each original segment. Empty sections are omitted.
  std::vector<IdSection> id_sections;
  ByteRange run_table;  // May be empty, and is then derived from the blocks when it is needed.

  STORYLOG_FIELDS((1, story), (2, start), (3, end), (4, empty_through), (5, row_groups), (6, id_sections),
                  (7, run_table))
};

struct EncodedSegment {
  std::string bytes;
  uint32_t index_size_bytes = 0;
  SegmentIndex index;

  STORYLOG_FIELDS((1, bytes), (2, index_size_bytes), (3, index))
};

}  // namespace storylog
