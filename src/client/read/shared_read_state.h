#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace storylog {

// What the reads of one session share.
struct SharedReadState {
  std::unique_ptr<WorkerPool> decode_pool;  // Created for the first large page of segment blocks.
  size_t read_ahead_count = 0;              // Of SliceReadAhead objects.
};

}  // namespace storylog
