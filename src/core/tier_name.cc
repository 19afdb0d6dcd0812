#include "core/tier_name.h"

#include <map>

#include "core/format.h"

namespace storylog {

Result<void> parse_value(std::string_view text, Tier& value) {
  const std::map<std::string_view, Tier> tiers = {
      {"keeper", Tier::kKeeper}, {"merged", Tier::kMerged}, {"archive", Tier::kArchive}};
  if (!tiers.contains(text))
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not keeper, merged or archive", text);
  value = tiers.at(text);
  return {};
}

}  // namespace storylog
