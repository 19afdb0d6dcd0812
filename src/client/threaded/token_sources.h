#pragma once

#include <memory>
#include <string>

#include "rpc/token_source.h"
#include "storylog/result.h"

namespace storylog {

// Returns kUnauthenticated if `token` is malformed.
Result<std::shared_ptr<TokenSource>> create_fixed_token_source(const std::string& token);

// Reads the token from `path`, and blocks. If that is a regular file, a thread reads it again after each change, so a
// stalled file system delays no request. While the file is missing, unreadable or malformed, the last token stays.
Result<std::shared_ptr<TokenSource>> open_token_file(const std::string& path);

}  // namespace storylog
