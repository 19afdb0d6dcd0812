#include "cli/read_options.h"

#include "core/tier_name.h"

namespace storylog::cli {

Result<void> parse_tier_option(const std::optional<std::string>& text, std::optional<Tier>& target) {
  if (!text) return {};
  const Result<void> parsed = parse_value(*text, target.emplace());
  if (!parsed) return make_error(ErrorCode::kInvalidArgument, "--tier: {}", parsed.error().message);
  return {};
}

}  // namespace storylog::cli
