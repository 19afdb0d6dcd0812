// Conversions between values and the text of command-line arguments and settings.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog {

// Each overload assigns `value`, or returns kInvalidArgument.
Result<void> parse_value(std::string_view text, bool& value);
// Accepts a decimal integer with an optional unit: B, KiB, MiB, GiB, TiB, PiB, kB, KB, MB, GB, TB or PB.
Result<void> parse_value(std::string_view text, uint64_t& value);
// Accepts finite numbers only.
Result<void> parse_value(std::string_view text, double& value);
Result<void> parse_value(std::string_view text, Duration& value);
Result<void> parse_value(std::string_view text, std::string& value);
// Accepts a comma-separated list, and ignores spaces around its elements.
Result<void> parse_value(std::string_view text, std::vector<std::string>& value);

template <typename T>
Result<void> parse_value(std::string_view text, std::optional<T>& value) {
  return parse_value(text, value.emplace());
}

// Each overload returns text that parse_value accepts.
std::string format_value(bool value);
std::string format_value(uint64_t value);
std::string format_value(double value);
std::string format_value(Duration value);
std::string format_value(const std::string& value);
std::string format_value(const std::vector<std::string>& value);

template <typename T>
std::string format_value(const std::optional<T>& value) {
  return value ? format_value(*value) : "";
}

}  // namespace storylog
