// The compressed form of the event records of an append request. It is one zstd frame of all records or, if a large
// batch has a rare kind, three frames, whose contents are
//
//   for each record, one byte: 1 if its kind is rare in the batch, else 0 | the other records | the rare records
//
// Keepers store the frames of records unchanged and pass them to readers, so a filter on a rare kind decompresses
// little.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "core/bytes.h"
#include "core/zstd_dictionary.h"
#include "storylog/result.h"

namespace storylog {

using RecordFrames = std::array<std::string_view, 2>;  // The second is empty if it is absent.

struct DecompressedBatch {
  SharedBytes records;
  SharedBytes record_frames;
  std::string frame_indexes;  // Of each record, in `record_frames`.
};

// Requires records that count_event_records accepts. With `dictionary`, the result is always one frame.
std::string compress_batch(std::string_view records, const ZstdDictionary* dictionary = nullptr);

// Returns kInvalidArgument if `batch` is malformed or its records exceed `max_record_bytes`. Safe on untrusted input.
Result<DecompressedBatch> decompress_batch(const SharedBytes& batch, size_t max_record_bytes,
                                           const ZstdDictionary* dictionary = nullptr);

// Returns kDataLoss unless `bytes` consists of one or two frames.
Result<RecordFrames> split_record_frames(std::string_view bytes);

}  // namespace storylog
