#pragma once

#include <cstdint>

#include "core/fields.h"

namespace storylog {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;

  bool operator==(const ByteRange&) const = default;

  STORYLOG_FIELDS((1, offset), (2, size_bytes))
};

}  // namespace storylog
