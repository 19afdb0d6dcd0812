// An archive object consists almost wholly of bytes of merged files. A holder of those files therefore needs to receive
// only the rest of its upload copy. The checksum of the assembled copy is verified like that of any other.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "merger/files/segment_directory.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// By holder of the source files, in the order of their offsets in the new file.
using ReusedRangesByHolder = std::map<DiskId, std::vector<ReusedRange>>;

// Adds the blocks and id sections of the segment at `offset` of the new file. That segment has `joined_index`, and is
// the concatenation of `segments`, which are stored at `sources`.
void add_reused_ranges(ReusedRangesByHolder& ranges, uint64_t offset, const SegmentIndex& joined_index,
                       std::span<const EncodedSegment> segments, std::span<const SegmentFileEntry> sources);

// Returns the intersection of `ranges` with `part` of the new file.
std::vector<ReusedRange> clip_reused_ranges(std::span<const ReusedRange> ranges, ByteRange part);

// Returns the attachment of `request`: the bytes of `part` outside its reused ranges.
std::string omit_reused_ranges(const WriteFilePartRequest& request, std::string_view part);

// The inverse of omit_reused_ranges. Returns kDataLoss if a range cannot be read from `sources`. Blocks.
Result<std::string> assemble_file_part(const WriteFilePartRequest& request, std::string_view attachment,
                                       const SegmentDirectory& sources);

}  // namespace storylog
