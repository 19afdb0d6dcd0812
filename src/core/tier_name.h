#pragma once

#include <string_view>

#include "storylog/event.h"

namespace storylog {

// Accepts "keeper", "merged" and "archive", like the overloads in core/text_values.h.
Result<void> parse_value(std::string_view text, Tier& value);

}  // namespace storylog
