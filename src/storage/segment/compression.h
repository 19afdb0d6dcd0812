// zstd frames. Thread-safe.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storylog/result.h"

namespace storylog {

void append_zstd_frame(std::string& output, std::string_view content);

// Returns the size of the content, or kDataLoss if `frame` is malformed or `output` is too small.
Result<size_t> decompress_zstd_frame(std::string_view frame, std::span<char> output);
// Returns kDataLoss if `frame` is malformed or its content exceeds 256 MiB.
Result<std::string> decompress_zstd_frame(std::string_view frame);

}  // namespace storylog
