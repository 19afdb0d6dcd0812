// A token is "slt_" and 256 random bits in hexadecimal. Its id is the start of its SHA-256 digest.
#pragma once

#include <string>
#include <string_view>

namespace storylog {

std::string generate_token();
// The result is hexadecimal.
std::string compute_token_digest(std::string_view token);
std::string get_token_id(std::string_view digest);

bool is_token(std::string_view text);
bool is_token_digest(std::string_view text);
bool is_token_id(std::string_view text);

}  // namespace storylog
