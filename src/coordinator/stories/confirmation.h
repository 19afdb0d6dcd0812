#pragma once

#include "core/running_time.h"
#include "runtime/runtime.h"

namespace storylog {

// Proves that the story cache has every creation, deletion and change of a retention that was committed before
// `start_time`, or before `running_time` was applied.
struct Confirmation {
  MonotonicTime start_time = MonotonicTime::min();
  RunningTime running_time;
};

}  // namespace storylog
