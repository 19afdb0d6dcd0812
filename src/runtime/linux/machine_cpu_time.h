#pragma once

#include "runtime/runtime.h"

namespace storylog::io {

// Implements Runtime::read_machine_cpu_time with /proc/stat.
MachineCpuTime read_machine_cpu_time();

}  // namespace storylog::io
