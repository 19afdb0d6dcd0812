#pragma once

#include <cstdint>
#include <string>

#include "schema/catalog.h"

namespace storylog {

// The smallest and largest value of a field.
struct ValueBounds {
  std::string min;
  std::string max;
};

struct SegmentBlock {
  ByteRange bytes;
  uint64_t checksum = 0;
  uint32_t header_size_bytes = 0;  // Of the header frame, which precedes the payload frame.
  uint32_t event_count = 0;
  uint32_t record_bytes = 0;  // The size of the events as event records.
  ValueBounds kinds;
  ValueBounds run_ids;
};

}  // namespace storylog
