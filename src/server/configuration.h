// Assigns settings from text. An unknown key or a malformed value is kInvalidArgument.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "core/settings.h"

namespace storylog {

// `assignment` is "KEY=VALUE".
Result<void> apply_assignment(std::span<const Setting> settings, std::string_view assignment);

// A key's dots correspond to TOML tables. `path` appears in error messages.
Result<void> apply_toml(std::span<const Setting> settings, std::string_view document, std::string_view path);

std::string format_setting_value(const Setting& setting);

}  // namespace storylog
