#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/format.h"
#include "storylog/read.h"

namespace storylog::cli {

// Sets `target` if `text` is present.
template <typename Target>
Result<void> parse_time_option(std::string_view name, const std::optional<std::string>& text, Target& target) {
  if (!text) return {};
  const Result<TimeBound> bound = parse_time_bound(*text);
  if (!bound) return make_error(ErrorCode::kInvalidArgument, "{}: {}", name, bound.error().message);
  target = *bound;
  return {};
}

// Sets `target` if `text` is present.
Result<void> parse_tier_option(const std::optional<std::string>& text, std::optional<Tier>& target);

}  // namespace storylog::cli
