#pragma once

#include <string_view>
#include <vector>

#include "runtime/network.h"

namespace storylog {

// Accepts "HOST:PORT[,HOST:PORT...]".
Result<std::vector<Address>> parse_endpoint(std::string_view endpoint);

}  // namespace storylog
