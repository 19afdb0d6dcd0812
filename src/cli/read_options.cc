#include "cli/read_options.h"

#include <map>

namespace storylog::cli {

Result<void> parse_tier_option(const std::optional<std::string>& text, std::optional<Tier>& target) {
  if (!text) return {};
  const std::map<std::string, Tier> tiers = {
      {"keeper", Tier::kKeeper}, {"merged", Tier::kMerged}, {"archive", Tier::kArchive}};
  if (!tiers.contains(*text)) {
    return make_error(ErrorCode::kInvalidArgument, "--tier: \"{}\" is not keeper, merged or archive", *text);
  }
  target = tiers.at(*text);
  return {};
}

}  // namespace storylog::cli
