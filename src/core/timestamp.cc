#include "storylog/timestamp.h"

#include <date/date.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "core/format.h"

namespace storylog {
namespace {

using namespace std::chrono_literals;

struct DurationUnit {
  std::string_view suffix;
  Duration length;
};

constexpr std::array<DurationUnit, 7> kUnits = {
    {{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};
constexpr Duration kMaxDuration = 24h * 36525;
// Leaves three months below the limit of int64_t, so that adding a window or timeout cannot overflow.
constexpr date::sys_seconds kTimeLimit = date::sys_days(date::year(2262) / 1 / 1);

Error make_range_error(std::string_view text) {
  return make_error(ErrorCode::kInvalidArgument, "time {:?} is outside the years 1970 to 2261", text);
}

// In `pattern`, '0' stands for any digit, and '?' for any character.
bool matches_pattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char actual, char expected) {
    return expected == '0' ? actual >= '0' && actual <= '9' : expected == '?' || actual == expected;
  });
}

int parse_digits(std::string_view digits) {
  int number = 0;
  for (const char digit : digits) number = number * 10 + (digit - '0');
  return number;
}

// Plain JSON Lines call this once per event, where std::regex took longer than all other decoding.
Result<Timestamp> parse_rfc3339(std::string_view text) {
  const auto make_syntax_error = [text] {
    return make_error(ErrorCode::kInvalidArgument,
                      "time {:?} is neither RFC 3339 with an offset (2027-01-08T01:02:03Z) nor integer nanoseconds",
                      text);
  };
  constexpr std::string_view kPrefixPattern = "0000-00-00?00:00:00";
  constexpr std::string_view kFractionPattern = ".000000000";
  const size_t zone_index = text.find_first_of("Zz+-", kPrefixPattern.size());
  if (zone_index == std::string_view::npos) return make_syntax_error();
  const std::string_view fraction = text.substr(kPrefixPattern.size(), zone_index - kPrefixPattern.size());
  const std::string_view zone =
      text.substr(zone_index) == "Z" || text.substr(zone_index) == "z" ? "+00:00" : text.substr(zone_index);
  if (!matches_pattern(text.substr(0, kPrefixPattern.size()), kPrefixPattern) ||
      std::string_view("Tt ").find(text[10]) == std::string_view::npos || fraction == "." ||
      !matches_pattern(fraction, kFractionPattern.substr(0, fraction.size())) ||
      !(matches_pattern(zone, "+00:00") || matches_pattern(zone, "-00:00"))) {
    return make_syntax_error();
  }
  const auto get_number = [text](size_t index) { return parse_digits(text.substr(index, 2)); };
  const int zone_hours = parse_digits(zone.substr(1, 2));
  const int zone_minutes = parse_digits(zone.substr(4));
  if (get_number(11) > 23 || get_number(14) > 59 || get_number(17) > 60 || zone_hours > 23 || zone_minutes > 59)
    return make_syntax_error();
  const date::year_month_day day = date::year(parse_digits(text.substr(0, 4))) / get_number(5) / get_number(8);
  if (!day.ok()) return make_error(ErrorCode::kInvalidArgument, "time {:?} has a date that does not exist", text);
  const auto offset = (1h * zone_hours + 1min * zone_minutes) * (zone[0] == '-' ? -1 : 1);
  const date::sys_seconds seconds =
      date::sys_days(day) + 1h * get_number(11) + 1min * get_number(14) + 1s * get_number(17) - offset;
  if (seconds < date::sys_seconds() || seconds >= kTimeLimit) return make_range_error(text);
  Duration nanoseconds(fraction.empty() ? 0 : parse_digits(fraction.substr(1)));
  for (size_t size = fraction.size(); size < kFractionPattern.size(); ++size) nanoseconds *= 10;
  return seconds + nanoseconds;
}

}  // namespace

std::string format_timestamp(Timestamp timestamp) {
  const auto seconds = date::floor<std::chrono::seconds>(timestamp);
  const auto midnight = date::floor<date::days>(seconds);
  const date::year_month_day day(midnight);
  const date::hh_mm_ss<std::chrono::seconds> time(seconds - midnight);
  const Duration fraction = (timestamp.time_since_epoch() % 1s + 1s) % 1s;
  // JSON output calls this once per event, where fmt::format with seven padded fields would be the largest cost.
  std::string text = "0000-00-00T00:00:00.000000000Z";
  const auto write_digits = [&text](size_t end_index, uint32_t number) {
    for (; number > 0; number /= 10) text[--end_index] = static_cast<char>('0' + number % 10);
  };
  write_digits(4, static_cast<int>(day.year()));
  write_digits(7, static_cast<unsigned>(day.month()));
  write_digits(10, static_cast<unsigned>(day.day()));
  write_digits(13, time.hours().count());
  write_digits(16, time.minutes().count());
  write_digits(19, time.seconds().count());
  write_digits(29, fraction.count());
  return text;
}

Result<Timestamp> parse_timestamp(std::string_view text) {
  int64_t nanoseconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), nanoseconds);
  if (text.empty() || end != text.end()) return parse_rfc3339(text);
  if (error != std::errc() || nanoseconds < 0 || make_timestamp(nanoseconds) >= kTimeLimit)
    return make_range_error(text);
  return make_timestamp(nanoseconds);
}

std::string format_duration(Duration duration) {
  if (duration == 0s) return "0s";
  const auto* unit =
      std::ranges::find_if(kUnits, [&](const DurationUnit& candidate) { return duration % candidate.length == 0s; });
  return fmt::format("{}{}", duration / unit->length, unit->suffix);
}

Result<Duration> parse_duration(std::string_view text) {
  long double count = 0;
  // For long double, libstdc++ 12's from_chars reads past the end of its range, up to a null character.
  const std::string terminated_text(text);
  text = terminated_text;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed);
  const auto* unit = std::ranges::find(kUnits, std::string_view(end, text.end()), &DurationUnit::suffix);
  if (error != std::errc() || unit == kUnits.end() || !(count >= 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "duration {:?} is not a non-negative number with a unit (ns, us, ms, s, m, h or d)", text);
  }
  const long double nanoseconds = count * static_cast<long double>(unit->length.count());
  if (nanoseconds > static_cast<long double>(kMaxDuration.count())) {
    return make_error(ErrorCode::kInvalidArgument, "duration {:?} exceeds the limit of {}", text, kMaxDuration);
  }
  return Duration(std::llround(nanoseconds));
}

}  // namespace storylog
