#include "core/text_values.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "core/format.h"
#include "core/units.h"

namespace storylog {
namespace {

struct SizeUnit {
  std::string_view suffix;
  uint64_t multiplier;
};

constexpr std::array<SizeUnit, 13> kSizeUnits = {{{"", 1},
                                                  {"B", 1},
                                                  {"KiB", kKiB},
                                                  {"MiB", kMiB},
                                                  {"GiB", kGiB},
                                                  {"TiB", 1024 * kGiB},
                                                  {"PiB", kMiB* kGiB},
                                                  {"kB", 1'000},
                                                  {"KB", 1'000},
                                                  {"MB", 1'000'000},
                                                  {"GB", 1'000'000'000},
                                                  {"TB", 1'000'000'000'000},
                                                  {"PB", 1'000'000'000'000'000}}};

}  // namespace

Result<void> parse_value(std::string_view text, bool& value) {
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not true or false", text);
  }
  value = text == "true";
  return {};
}

Result<void> parse_value(std::string_view text, uint64_t& value) {
  uint64_t number = 0;
  const auto [end, status] = std::from_chars(text.begin(), text.end(), number);
  std::string_view suffix(end, text.end());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  const auto* unit = std::ranges::find(kSizeUnits, suffix, &SizeUnit::suffix);
  if (status == std::errc::invalid_argument || unit == kSizeUnits.end()) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a non-negative integer or a size such as 64MiB", text);
  }
  if (status != std::errc() || number > std::numeric_limits<uint64_t>::max() / unit->multiplier) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' does not fit in 64 bits", text);
  }
  value = number * unit->multiplier;
  return {};
}

Result<void> parse_value(std::string_view text, double& value) {
  const auto [end, status] = std::from_chars(text.begin(), text.end(), value);
  if (status != std::errc() || end != text.end() || !std::isfinite(value)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a finite number", text);
  }
  return {};
}

Result<void> parse_value(std::string_view text, Duration& value) {
  const Result<Duration> duration = parse_duration(text);
  if (!duration) return duration.error();
  value = *duration;
  return {};
}

Result<void> parse_value(std::string_view text, std::string& value) {
  value = text;
  return {};
}

Result<void> parse_value(std::string_view text, std::vector<std::string>& value) {
  boost::split(value, text, [](char character) { return character == ','; });
  for (std::string& element : value) boost::trim(element);
  std::erase(value, "");
  return {};
}

std::string format_value(bool value) { return fmt::format("{}", value); }

std::string format_value(uint64_t value) {
  if (value == 0 || value % kMiB != 0) return fmt::to_string(value);
  return value % kGiB == 0 ? fmt::format("{}GiB", value / kGiB) : fmt::format("{}MiB", value / kMiB);
}

std::string format_value(double value) { return fmt::to_string(value); }

std::string format_value(Duration value) { return format_duration(value); }

std::string format_value(const std::string& value) { return value; }

std::string format_value(const std::vector<std::string>& value) { return fmt::format("{}", fmt::join(value, ",")); }

}  // namespace storylog
