#pragma once

#include "json/json.h"
#include "storylog/access.h"

namespace storylog {

// Returns the form that the command line and the HTTP API print.
json::object encode_token(const TokenDescription& token);

}  // namespace storylog
