#pragma once

#include <chrono>

namespace storylog {

using Duration = std::chrono::nanoseconds;

// Nanoseconds since the Unix epoch. A default-constructed value is the epoch, which precedes every event.
using Timestamp = std::chrono::time_point<std::chrono::system_clock, Duration>;

}  // namespace storylog
