#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace storylog {

// Synced bytes of a WAL file to copy into a buffer.
struct WalRange {
  std::shared_ptr<File> file;
  uint64_t file_offset = 0;
  uint32_t stored_size = 0;
  // If set, the stored bytes are compressed blocks, and the requested bytes start at this offset of their content.
  std::optional<uint32_t> content_offset;
  uint32_t size = 0;
  uint32_t checksum = 0;  // compute_hash32 of the requested bytes.
  size_t output_offset = 0;
};

struct WalRangeFailure {
  size_t range_index = 0;
  // kDataLoss if the file is too short or the bytes fail their checksum. Any other code says nothing about the bytes.
  Error error;
};

// Copies each range into `output`, with one read for ranges that are close together. Blocks.
std::vector<WalRangeFailure> read_wal_ranges(std::span<const WalRange> ranges, std::string& output);

}  // namespace storylog
