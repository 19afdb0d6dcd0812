// The compressed form of compacted log entries, and of those of releases before 0.3.0: a concatenation of independent
// blocks.
//
//   uint16 content size | uint16 stored size | an LZ4 block, or the content itself if the two sizes are equal
//
// Blocks can be copied from one sequence into another, and a part of the content can be read without the rest.
// The enclosing frame or file carries the format version and the checksum.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/result.h"

namespace storylog {

// The offsets at which a block starts.
struct BlockBoundary {
  uint32_t content_offset = 0;
  uint32_t stored_offset = 0;
};

void append_compressed_blocks(std::string& blocks, std::string_view content);

// Returns the start of each block and the end of the last, or kInvalidArgument if the last is truncated or the
// content exceeds `max_content_bytes`. Safe on untrusted input.
Result<std::vector<BlockBoundary>> list_block_boundaries(std::string_view blocks, uint32_t max_content_bytes);

// Fails like list_block_boundaries, and if a block is malformed. Safe on untrusted input.
Result<std::string> decompress_blocks(std::string_view blocks, uint32_t max_content_bytes);

}  // namespace storylog
