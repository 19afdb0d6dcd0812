#include "core/compressed_blocks.h"

#include <lz4.h>

#include <array>

#include "core/bytes.h"
#include "core/format.h"
#include "core/units.h"

namespace storylog {
namespace {

struct BlockHeader {
  uint16_t content_size = 0;
  uint16_t stored_size = 0;
};

}  // namespace

void append_compressed_blocks(std::string& blocks, std::string_view content) {
  constexpr size_t kMaxBlockBytes = 63 * kKiB;
  std::array<char, LZ4_COMPRESSBOUND(kMaxBlockBytes)> buffer;
  for (size_t block_count = (content.size() + kMaxBlockBytes - 1) / kMaxBlockBytes; block_count > 0; --block_count) {
    const std::string_view block = content.substr(0, content.size() / block_count);
    const size_t size =
        LZ4_compress_default(block.data(), buffer.data(), static_cast<int>(block.size()), buffer.size());
    const std::string_view stored = size < block.size() ? std::string_view(buffer.data(), size) : block;
    blocks.append(view_bytes(static_cast<uint16_t>(block.size())));
    blocks.append(view_bytes(static_cast<uint16_t>(stored.size()))).append(stored);
    content.remove_prefix(block.size());
  }
}

Result<std::vector<BlockBoundary>> list_block_boundaries(std::string_view blocks, uint32_t max_content_bytes) {
  std::vector<BlockBoundary> boundaries(1);
  while (boundaries.back().stored_offset + sizeof(BlockHeader) <= blocks.size()) {
    const auto [content_offset, stored_offset] = boundaries.back();
    const auto header = load_value<BlockHeader>(&blocks[stored_offset]);
    if (header.content_size > max_content_bytes - content_offset) {
      return make_error(ErrorCode::kInvalidArgument, "compressed content exceeds the limit of {} bytes",
                        max_content_bytes);
    }
    boundaries.push_back({content_offset + header.content_size,
                          static_cast<uint32_t>(stored_offset + sizeof header + header.stored_size)});
  }
  if (boundaries.back().stored_offset != blocks.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the last block of {} compressed bytes is truncated", blocks.size());
  }
  return boundaries;
}

Result<std::string> decompress_blocks(std::string_view blocks, uint32_t max_content_bytes) {
  const auto boundaries = list_block_boundaries(blocks, max_content_bytes);
  if (!boundaries) return boundaries.error();
  std::string content(boundaries->back().content_offset, '\0');
  for (size_t index = 0; index + 1 < boundaries->size(); ++index) {
    const auto [content_offset, stored_offset] = (*boundaries)[index];
    const auto header = load_value<BlockHeader>(&blocks[stored_offset]);
    const std::string_view stored = blocks.substr(stored_offset + sizeof header, header.stored_size);
    if (header.stored_size == header.content_size) {
      stored.copy(&content[content_offset], stored.size());
    } else if (LZ4_decompress_safe(stored.data(), &content[content_offset], header.stored_size, header.content_size) !=
               header.content_size) {
      return make_error(ErrorCode::kInvalidArgument, "compressed block {} is malformed", index);
    }
  }
  return content;
}

}  // namespace storylog
