// zstd frames. A frame that was compressed with a dictionary needs the same one for decompression. Thread-safe.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "core/units.h"
#include "core/zstd_dictionary.h"
#include "storylog/result.h"

namespace storylog {

void append_zstd_frame(std::string& output, std::string_view content, const ZstdDictionary* dictionary = nullptr);

// Returns the size that the header of `frame` states, or a value above 2^63 if it is malformed or states none.
uint64_t get_zstd_content_size(std::string_view frame);

// Returns the size of the content, or kDataLoss if `frame` is malformed or `output` is too small.
Result<size_t> decompress_zstd_frame(std::string_view frame, std::span<char> output,
                                     const ZstdDictionary* dictionary = nullptr);
// Returns kDataLoss if `frame` is malformed or its content exceeds `max_content_bytes`.
Result<std::string> decompress_zstd_frame(std::string_view frame, size_t max_content_bytes = 256 * kMiB,
                                          const ZstdDictionary* dictionary = nullptr);

// Removes the first frame from `frames` and returns it, or returns kDataLoss if it is truncated.
Result<std::string_view> take_zstd_frame(std::string_view& frames);

}  // namespace storylog
