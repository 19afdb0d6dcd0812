#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog {

// Binds a configuration key to a field of an options struct, whose initial value is the default.
// Each options struct has a member `std::vector<Setting> list_settings()`.
struct Setting {
  std::string_view key;  // Such as "tiers.merge_after".
  std::variant<bool*, uint64_t*, double*, Duration*, std::string*, std::vector<std::string>*> field;
  std::string_view description;
  std::string_view range;  // The inclusive bounds of a number or duration, such as "1ms..1h". Empty if there are none.
};

}  // namespace storylog
