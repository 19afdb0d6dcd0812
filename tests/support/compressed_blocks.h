#pragma once

#include <lz4.h>

#include <array>

#include "core/bytes.h"
#include "core/compressed_blocks.h"
#include "core/units.h"

namespace storylog {

// Compresses a log entry in the format of releases before 0.3.0.
inline void append_compressed_blocks(std::string& blocks, std::string_view content) {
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

}  // namespace storylog
