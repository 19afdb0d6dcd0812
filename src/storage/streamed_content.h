#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>

#include "core/units.h"
#include "storylog/result.h"

namespace storylog {

// A merger streams a larger segment or file. Only many events at one timestamp make one.
constexpr uint64_t kMaxResidentBytes = 128 * kMiB;

// Bytes that may be too many for the memory. They can be read repeatedly.
struct StreamedContent {
  static constexpr uint64_t kChunkBytes = 8 * kMiB;

  uint64_t size_bytes = 0;
  // Returns exactly the requested bytes. Blocks.
  std::function<Result<std::string>(uint64_t offset, uint64_t size_bytes)> read_range;

  Result<std::string> read_chunk(uint64_t offset) const {
    return read_range(offset, std::min(kChunkBytes, size_bytes - offset));
  }

  // Passes all bytes in order, and stops at the first error.
  Result<void> visit_chunks(const std::function<Result<void>(uint64_t offset, std::string_view chunk)>& visit) const {
    for (uint64_t offset = 0; offset < size_bytes; offset += kChunkBytes) {
      const Result<std::string> chunk = read_chunk(offset);
      if (auto visited = chunk ? visit(offset, *chunk) : chunk.error(); !visited) return visited;
    }
    return {};
  }
};

}  // namespace storylog
