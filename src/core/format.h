// fmt::format, with formatters for the public value types.
#pragma once

#include <fmt/format.h>

#include <string_view>
#include <utility>

#include "storylog/result.h"
#include "storylog/timestamp.h"

template <>
struct fmt::formatter<storylog::Timestamp> : fmt::formatter<std::string_view> {
  auto format(storylog::Timestamp timestamp, format_context& context) const {
    return formatter<std::string_view>::format(storylog::format_timestamp(timestamp), context);
  }
};

template <>
struct fmt::formatter<storylog::Duration> : fmt::formatter<std::string_view> {
  auto format(storylog::Duration duration, format_context& context) const {
    return formatter<std::string_view>::format(storylog::format_duration(duration), context);
  }
};

template <>
struct fmt::formatter<storylog::Error> : fmt::formatter<std::string_view> {
  static auto format(const storylog::Error& error, format_context& context) {
    return fmt::format_to(context.out(), "{}: {}", storylog::get_error_name(error.code), error.message);
  }
};

namespace storylog {

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns `error` with "CONTEXT: " before its message.
inline Error add_error_context(Error error, std::string_view context) {
  error.message.insert(0, ": ").insert(0, context);
  return error;
}

}  // namespace storylog
