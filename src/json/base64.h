// Padded base64 (RFC 4648, section 4), the representation of bytes in JSON.
#pragma once

#include <string>
#include <string_view>

#include "storylog/result.h"

namespace storylog {

std::string encode_base64(std::string_view bytes);

// Returns kInvalidArgument for any character outside the alphabet, and for wrong padding.
Result<std::string> decode_base64(std::string_view text);

}  // namespace storylog
