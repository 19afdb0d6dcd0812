#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "storylog/result.h"
#include "storylog/time_types.h"

namespace storylog {

constexpr Timestamp make_timestamp(int64_t nanoseconds) { return Timestamp(Duration(nanoseconds)); }
constexpr int64_t get_nanoseconds(Timestamp timestamp) { return timestamp.time_since_epoch().count(); }

// Returns RFC 3339 in UTC with nine fractional digits.
std::string format_timestamp(Timestamp timestamp);

// Accepts RFC 3339 with any offset, or integer nanoseconds. Times before 1970 or after 2261 are invalid.
Result<Timestamp> parse_timestamp(std::string_view text);

// Returns `duration` in the largest unit that represents it exactly, such as "15ms".
std::string format_duration(Duration duration);

// Accepts a non-negative decimal number followed by one of ns, us, ms, s, m, h and d, up to 100 years.
Result<Duration> parse_duration(std::string_view text);

}  // namespace storylog
