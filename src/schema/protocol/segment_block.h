#pragma once

#include <cstdint>
#include <string>

#include "core/fields.h"
#include "schema/protocol/byte_range.h"

namespace storylog {

// The smallest and largest value of a field.
struct ValueBounds {
  std::string min;
  std::string max;

  STORYLOG_FIELDS((1, min), (2, max))
};

struct SegmentBlock {
  ByteRange bytes;
  uint64_t checksum = 0;
  uint32_t header_size_bytes = 0;  // Of the header frame, which precedes the payload frame.
  uint32_t event_count = 0;
  uint32_t record_bytes = 0;  // The size of the events as event records.
  ValueBounds kinds;
  ValueBounds run_ids;

  STORYLOG_FIELDS((1, bytes), (2, checksum), (3, header_size_bytes), (4, event_count), (5, record_bytes), (6, kinds),
                  (7, run_ids))
};

}  // namespace storylog
